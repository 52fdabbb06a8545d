package dev.tenure.core.session;

import dev.tenure.api.ObjectId;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.wire.ServerFrame;
import org.jspecify.annotations.Nullable;

/**
 * The output of one session on its way to the gateway, where it waits for the client. Only
 * transfers stay here, because they are produced on demand.
 *
 * <p>Invariant: nothing is sent after the end.
 *
 * <p>Thread: the object's shard.
 */
final class SessionWriter {
  private final SessionContext context;
  private final ObjectId objectId;
  private final SessionOutput output;
  private @Nullable TransferQueue transfers;
  private @Nullable Runnable afterTransfers;
  private boolean isEnded;

  SessionWriter(SessionContext context, ObjectId objectId, SessionOutput output) {
    this.context = context;
    this.objectId = objectId;
    this.output = output;
  }

  void sendEvent(SessionEvent event) {
    if (!isEnded) {
      output.sendEvent(event);
    }
  }

  void sendFrame(ServerFrame frame, int payloadBytes) {
    sendEvent(new SessionEvent.Frame(EncodedFrame.encode(frame, payloadBytes, 0), false));
  }

  void addTransfer(Transfer transfer) {
    if (transfers == null) {
      transfers = new TransferQueue(context, objectId, output, this::handleTransfersDone);
    }
    transfers.addTransfer(transfer);
  }

  void handlePiecesTaken(int byteCount) {
    if (transfers != null) {
      transfers.handlePiecesTaken(byteCount);
    }
  }

  /** Runs {@code action} when no transfer is left, unless an earlier action waits for that. */
  void runAfterTransfers(Runnable action) {
    if (transfers == null) {
      action.run();
    } else if (afterTransfers == null) {
      afterTransfers = action;
    }
  }

  /** Abandons the transfers, and sends {@code lastEvent} unless the gateway needs none. */
  void end(@Nullable SessionEvent lastEvent) {
    isEnded = true;
    closeTransfers();
    if (lastEvent != null) {
      output.sendEvent(lastEvent);
    }
  }

  private void handleTransfersDone() {
    closeTransfers();
    if (afterTransfers != null) {
      afterTransfers.run();
    }
  }

  private void closeTransfers() {
    if (transfers != null) {
      transfers.close();
      transfers = null;
    }
  }
}
