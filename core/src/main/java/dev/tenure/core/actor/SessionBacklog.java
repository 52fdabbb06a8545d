package dev.tenure.core.actor;

import dev.tenure.core.endpoint.ChangeRun;
import dev.tenure.core.endpoint.PlainMessage;
import dev.tenure.core.endpoint.SessionOutput;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The output of one session that has passed the gate, and waits for a transfer or a slow reader.
 *
 * <p>Invariant: output leaves in order, so the Changes that follow a snapshot wait behind its
 * transfer, and a write's Change precedes its Confirm. A session that falls too far behind is
 * closed, and its client resumes from its mirror.
 *
 * <p>Thread: the loop.
 */
final class SessionBacklog {
  private static final int FRAME_OVERHEAD_BYTES = 64;

  /** What a session may hold even when the backlogs of the node are at their limit. */
  private static final int GUARANTEED_BYTES = 32 << 10;

  /** Bounds what one flush sends before other work on the loop gets its turn. */
  private static final int MAX_PIECES_PER_FLUSH = 4;

  private final Actor actor;
  private final Session session;
  private final SessionOutput output;
  private @Nullable ArrayDeque<Item> items;
  private long byteCount;
  private long ownBytes;
  private boolean isFlushScheduled;
  private boolean hasSkippedEphemeral;

  enum Progress {
    DONE,
    /** A piece was sent, and another is ready. */
    MORE,
    /** The transfer calls {@link SessionBacklog#flush} when it can continue. */
    WAITING
  }

  /** Output that is produced piece by piece, as the client reads it. */
  interface Transfer {
    Progress sendPiece(SessionOutput output);
  }

  /** {@code ownBytes} is this session's share of a frame that others hold too. */
  private record Item(Transfer transfer, int byteCount, int ownBytes) {}

  SessionBacklog(Actor actor, Session session, SessionOutput output) {
    this.actor = actor;
    this.session = session;
    this.output = output;
  }

  void sendFrame(ServerFrame frame, int payloadBytes) {
    sendSharedFrame(frame, payloadBytes, 1);
  }

  void sendSharedFrame(ServerFrame frame, int payloadBytes, int receiverCount) {
    if (isReady()) {
      output.sendFrame(frame);
    } else {
      enqueue(() -> output.sendFrame(frame), payloadBytes, receiverCount);
    }
  }

  void sendChanges(ChangeRun run, int payloadBytes, int receiverCount) {
    if (isReady()) {
      output.sendChanges(run);
    } else {
      enqueue(() -> output.sendChanges(run), payloadBytes, receiverCount);
    }
  }

  void sendPlainMessage(PlainMessage message, int receiverCount) {
    if (isReady()) {
      output.sendPlainMessage(message);
    } else {
      enqueue(() -> output.sendPlainMessage(message), message.payload().length, receiverCount);
    }
  }

  void acknowledgePlainMessage() {
    if (!session.isEnded()) {
      output.acknowledgePlainMessage();
    }
  }

  /**
   * Sends at once or skips. After a skip, the latest frames are sent when the client catches up.
   */
  void sendEphemeral(ServerFrame frame) {
    if (isReady()) {
      output.sendFrame(frame);
    } else {
      hasSkippedEphemeral = true;
    }
  }

  /** Runs {@code action} after the output that is queued now. */
  void addAction(Runnable action) {
    if (items == null) {
      action.run();
    } else {
      enqueue(action, 0, 1);
    }
  }

  void addTransfer(Transfer transfer) {
    boolean wasEmpty = items == null;
    enqueue(new Item(transfer, FRAME_OVERHEAD_BYTES, FRAME_OVERHEAD_BYTES));
    if (wasEmpty) {
      flush();
    }
  }

  void flush() {
    int pieceCount = 0;
    while (items != null && output.isWritable()) {
      ArrayDeque<Item> queue = items;
      Item item = queue.element();
      Progress progress = item.transfer().sendPiece(output);
      if (progress == Progress.WAITING || session.isEnded()) {
        return;
      } else if (progress == Progress.DONE) {
        byteCount -= item.byteCount();
        addOwnBytes(-item.ownBytes());
        queue.remove();
        if (queue.isEmpty()) {
          items = null;
        }
      } else if (++pieceCount == MAX_PIECES_PER_FLUSH) {
        scheduleFlush();
        return;
      }
    }
    if (hasSkippedEphemeral && isReady()) {
      hasSkippedEphemeral = false;
      actor.getSessions().getRelay().sendLatest(session);
    }
  }

  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      actor
          .getHost()
          .getScheduler()
          .schedule(
              0,
              () -> {
                isFlushScheduled = false;
                flush();
              });
    }
  }

  boolean isEmpty() {
    return items == null;
  }

  void discard() {
    items = null;
    addOwnBytes(-ownBytes);
  }

  private void addOwnBytes(long difference) {
    ownBytes += difference;
    actor.getHost().getCounters().backlogBytes += difference;
  }

  private boolean isReady() {
    return items == null && !session.isEnded() && output.isWritable();
  }

  private void enqueue(Runnable action, int payloadBytes, int receiverCount) {
    Transfer transfer =
        _ -> {
          action.run();
          return Progress.DONE;
        };
    enqueue(
        new Item(
            transfer,
            payloadBytes + FRAME_OVERHEAD_BYTES,
            payloadBytes / receiverCount + FRAME_OVERHEAD_BYTES));
  }

  private void enqueue(Item item) {
    if (session.isEnded()) {
      return;
    }
    ActorConfig config = actor.getHost().getConfig();
    boolean isNodeFull = actor.getHost().getCounters().backlogBytes > config.maxNodeMailboxBytes();
    if (byteCount > config.maxBacklogBytes() || (isNodeFull && ownBytes > GUARANTEED_BYTES)) {
      actor.getHost().recordEvent("slow_reader_dropped");
      String message = "the client is %d bytes behind".formatted(byteCount);
      session.fail(HostError.of(ErrorCode.SLOW_READER, message));
      return;
    }
    if (items == null) {
      items = new ArrayDeque<>();
    }
    items.add(item);
    byteCount += item.byteCount();
    addOwnBytes(item.ownBytes());
  }
}
