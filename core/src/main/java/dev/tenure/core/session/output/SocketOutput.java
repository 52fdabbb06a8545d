package dev.tenure.core.session.output;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.FrameWeigher;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.output.OutputStage.Urgency;
import dev.tenure.wire.ServerFrameCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one socket has yet to send: a position in its object's feed, and the events that concern it
 * alone. Frames are pulled a chunk at a time, when the {@link OutputStage} and the client allow.
 *
 * <p>Invariant: an event takes effect after the entries that the feed had when it arrived, and
 * before the rest, so a write's Change precedes its Confirm.
 *
 * <p>Thread: the socket's shard.
 */
public final class SocketOutput implements OutputStage.Producer, Feed.Consumer {
  /** Stands for the time that an entry or an event takes whatever its size. */
  private static final int STEP_COST_BYTES = 64;

  private static final int EVENT_WEIGHT = 64;

  /** The part of the backlog's bound that an ending attachment still delivers. */
  private static final int DRAIN_DIVISOR = 8;

  /** The part of the backlog's bound that the answers to Queries may take. */
  private static final int QUERY_ANSWER_DIVISOR = 4;

  /** The session of the socket. A call may end the attachment, or close this output. */
  public interface Listener {
    /** Queues a frame of this socket's own, or a Presence of its feed, in the socket. */
    void deliverFrame(EncodedFrame frame);

    /** Changes through {@code position} were queued in the socket. */
    void handleChangesDelivered(Position position);

    void handlePiecesTaken(int byteCount);

    /** An Answer was discarded, because earlier ones wait for the client. */
    default void handleAnswerDiscarded(long queryId, int answerBytes) {}

    default void handleAnswerAdmitted(long queryId) {}

    /** The output before {@code end} is queued in the socket. */
    void handleEndReached(SessionEvent.End end);

    /** The client is too far behind, and its output was discarded. */
    void handleOverflow(long backlogBytes);
  }

  /** {@code feedOffset} is where the feed ended when {@code event} arrived. */
  private record QueuedEvent(SessionEvent event, long feedOffset, long sampleStartNanos) {}

  private static final FrameWeigher<QueuedEvent> EVENT_WEIGHER =
      new FrameWeigher<>(queued -> queued.event().findFrame());
  private static final FrameWeigher<SessionEvent> TRANSFER_WEIGHER =
      new FrameWeigher<>(SessionEvent::findFrame);

  private final OutputContext context;
  private final OutputSocket socket;
  private final Listener listener;
  private final OutputStage.Handle handle;
  private final long connectionId;
  private final boolean isPlain;
  private final ChargedQueue<QueuedEvent> events;

  /** The pieces and ends of transfers. */
  private final ChargedQueue<SessionEvent> transferEvents;

  private Feed.@Nullable Reader reader;
  private List<String> prefixes = List.of();
  private long eventBytes;
  private long queryAnswerBytes;
  private int answerCount;
  private boolean isClosed;

  /** The starts of the oldest samples that were pulled since the last write. */
  private long confirmStartNanos = DelaySampler.NOT_SAMPLED;

  private long changeStartNanos = DelaySampler.NOT_SAMPLED;

  public SocketOutput(
      OutputContext context,
      OutputSocket socket,
      Listener listener,
      ObjectId objectId,
      long connectionId,
      boolean isPlain) {
    this.context = context;
    this.socket = socket;
    this.listener = listener;
    this.connectionId = connectionId;
    this.isPlain = isPlain;
    events = new ChargedQueue<>(context.memory(), MemoryPurpose.SOCKET, EVENT_WEIGHER);
    transferEvents = new ChargedQueue<>(context.memory(), MemoryPurpose.SOCKET, TRANSFER_WEIGHER);
    handle = context.stage().addProducer(objectId, this);
  }

  /** Starts to read a feed of {@code feeds}, once for each attachment. */
  public void joinFeed(FeedTable feeds, long feedId) {
    leaveFeed();
    reader = feeds.addReader(feedId, this);
  }

  /** Queues an event that is ordered with the feed, or that belongs to a transfer. */
  public void addEvent(SessionEvent event) {
    if (event instanceof SessionEvent.Frame(EncodedFrame frame, boolean _)
        && frame.getType() == ServerFrameCodec.ANSWER
        && !tryAdmitAnswer(frame)) {
      return;
    }
    EncodedFrame added = event.findFrame();
    if (context.isOverLimit(eventBytes, isBlocked())
        || (added != null && context.lacksRoomFor(added))) {
      handleOverflow(eventBytes);
      return;
    }
    countEvent(event, 1);
    if (event instanceof SessionEvent.TransferPiece
        || event instanceof SessionEvent.TransferEnded) {
      transferEvents.addLast(event);
      requestRun(Urgency.BULK);
    } else {
      long sampleStartNanos =
          event instanceof SessionEvent.Frame(EncodedFrame frame, boolean _)
              ? context.delays().startSample(frame)
              : DelaySampler.NOT_SAMPLED;
      events.addLast(
          new QueuedEvent(event, reader == null ? 0 : reader.getEndOffset(), sampleStartNanos));
      requestRun(getUrgency(event));
    }
  }

  /**
   * The first Answer in the queue is never discarded, so Queries make progress. The length of
   * {@code answer} does not count, because smaller answers would then starve a large one.
   */
  private boolean tryAdmitAnswer(EncodedFrame answer) {
    if (getAnswerRoomBytes() < 0) {
      listener.handleAnswerDiscarded(answer.getNumber(), answer.getLength());
      return false;
    }
    listener.handleAnswerAdmitted(answer.getNumber());
    return true;
  }

  /** Returns the bytes that Answers may add before a further one is discarded, or their excess. */
  public long getAnswerRoomBytes() {
    return context.maxBacklogBytes() / QUERY_ANSWER_DIVISOR - queryAnswerBytes;
  }

  /** Sends a frame that does not depend on the object's output, ahead of it. */
  public void sendAhead(EncodedFrame frame) {
    socket.queueFrame(frame);
    requestRun(Urgency.ANSWER);
  }

  /** Continues after the socket has become writable. */
  public void resume() {
    requestRun(answerCount > 0 ? Urgency.ANSWER : Urgency.BULK);
  }

  /** Ends the attachment's output. The socket still gets a bounded part of what is ready. */
  public void drain() {
    pullFrames(Math.max(1, context.maxBacklogBytes() / DRAIN_DIVISOR));
    discard();
    resume();
  }

  /** Ends all output. The socket sends what it has queued by itself. */
  public void close() {
    discard();
    isClosed = true;
    handle.close();
  }

  @Override
  public void requestRun(Urgency urgency) {
    boolean isPaced = urgency == Urgency.NEXT_FRAME || urgency == Urgency.BUSY_FEED;
    boolean skipsPacing = isPlain && isPaced && !context.stage().getPacer().pacesPlainSockets();
    handle.requestRun(skipsPacing ? Urgency.BULK : urgency);
  }

  /** Ends the wait of paced output, because a plain protocol may answer with a broadcast. */
  public void handleMessageAcknowledged() {
    if (handle.isAwaitingFrame() && reader != null && reader.hasEntryFor(connectionId)) {
      handle.requestRun(Urgency.BULK);
    }
  }

  @Override
  public long getConnectionId() {
    return connectionId;
  }

  @Override
  public boolean isBlocked() {
    return !socket.isWritable() || isWaitingForPiece();
  }

  @Override
  public void handleOverflow(long backlogBytes) {
    discard();
    listener.handleOverflow(backlogBytes);
  }

  @Override
  public int produceOutput() {
    if (!socket.isWritable()) {
      return STEP_COST_BYTES;
    }
    int queuedBytes = socket.getQueuedBytes();
    long pulledBytes = pullFrames(OutputSocket.CHUNK_BYTES - queuedBytes);
    if (isClosed) {
      return OutputStage.SEND_COST_BYTES;
    }
    // The content of a frame costs nothing until its chunks are copied.
    int costBytes =
        Math.clamp(
            pulledBytes - (socket.getQueuedBytes() - queuedBytes),
            0,
            OutputStage.ITERATION_COST_BYTES);
    if (socket.getQueuedBytes() > 0) {
      costBytes += OutputStage.SEND_COST_BYTES + socket.writeChunk();
      finishSamples();
    }
    if (socket.isWritable() && (socket.getQueuedBytes() > 0 || hasReadyOutput())) {
      resume();
    }
    return STEP_COST_BYTES + costBytes;
  }

  private void finishSamples() {
    context.delays().finishSample(true, confirmStartNanos);
    context.delays().finishSample(false, changeStartNanos);
    confirmStartNanos = DelaySampler.NOT_SAMPLED;
    changeStartNanos = DelaySampler.NOT_SAMPLED;
  }

  private boolean hasReadyOutput() {
    return hasEvents() ? !isWaitingForPiece() : reader != null && !reader.isAtEnd();
  }

  /** Most runs have no event, and then need not load the queue from memory. */
  private boolean hasEvents() {
    return eventBytes > 0 && !events.isEmpty();
  }

  private boolean isWaitingForPiece() {
    return hasEvents()
        && events.getFirst().event() instanceof SessionEvent.TransferStarted
        && transferEvents.isEmpty();
  }

  /** Queues frames until their length and the cost of selecting them reach {@code maxBytes}. */
  private long pullFrames(long maxBytes) {
    long pulledBytes = 0;
    while (pulledBytes < maxBytes && !isClosed) {
      QueuedEvent next = hasEvents() ? events.getFirst() : null;
      pulledBytes +=
          pullFeed(next == null ? Long.MAX_VALUE : next.feedOffset(), maxBytes - pulledBytes);
      if (next == null || pulledBytes >= maxBytes || isWaitingForPiece()) {
        break;
      }
      pulledBytes += STEP_COST_BYTES + applyEvent(takeEvent());
    }
    if (reader != null) {
      reader.finishReading();
    }
    return pulledBytes;
  }

  private long pullFeed(long limitOffset, long maxBytes) {
    long pulledBytes = 0;
    Position lastChange = null;
    FeedEntry entry;
    while (reader != null
        && pulledBytes < maxBytes
        && (entry = reader.readEntry(limitOffset)) != null) {
      pulledBytes += STEP_COST_BYTES + entry.estimateFilterCost(prefixes);
      EncodedFrame frame =
          isPlain ? entry.selectPlainMessage(!prefixes.isEmpty()) : entry.selectFrame(prefixes);
      if (frame != null && entry.excludedId != connectionId) {
        if (frame.getType() == ServerFrameCodec.PRESENCE) {
          listener.deliverFrame(frame);
        } else {
          socket.queueFrame(frame);
        }
        changeStartNanos = Math.min(changeStartNanos, entry.sampleStartNanos);
        pulledBytes += frame.getLength();
        lastChange = frame.getType() == ServerFrameCodec.CHANGE ? frame.getPosition() : lastChange;
      }
    }
    if (lastChange != null) {
      listener.handleChangesDelivered(lastChange);
    }
    return pulledBytes;
  }

  private SessionEvent takeEvent() {
    SessionEvent event = events.getFirst().event();
    if (event instanceof SessionEvent.TransferStarted) {
      SessionEvent part = transferEvents.removeFirst();
      countEvent(part, -1);
      if (part instanceof SessionEvent.TransferPiece) {
        return part;
      }
    }
    confirmStartNanos = Math.min(confirmStartNanos, events.removeFirst().sampleStartNanos());
    countEvent(event, -1);
    return event;
  }

  /** Returns the number of bytes that it has queued in the socket. */
  private int applyEvent(SessionEvent event) {
    switch (event) {
      case SessionEvent.Frame(EncodedFrame frame, boolean _) -> {
        listener.deliverFrame(frame);
        return frame.getLength();
      }
      case SessionEvent.TransferPiece(SessionEvent.Frame piece) -> {
        listener.handlePiecesTaken(piece.frame().getLength());
        return applyEvent(piece);
      }
      case SessionEvent.PrefixesChanged(List<String> newPrefixes) ->
          prefixes = reader == null ? newPrefixes : reader.sharePrefixes(newPrefixes);
      case SessionEvent.FeedLeft _ -> leaveFeed();
      case SessionEvent.End end -> listener.handleEndReached(end);
      default -> {}
    }
    return 0;
  }

  private void discard() {
    events.drain(queued -> countEvent(queued.event(), -1));
    transferEvents.drain(event -> countEvent(event, -1));
    leaveFeed();
  }

  private void leaveFeed() {
    Feed.Reader left = reader;
    reader = null;
    prefixes = List.of();
    if (left != null) {
      left.close();
    }
  }

  private void countEvent(SessionEvent event, int sign) {
    eventBytes += (long) sign * EVENT_WEIGHT;
    answerCount += getUrgency(event) == Urgency.ANSWER ? sign : 0;
    EncodedFrame frame = event.findFrame();
    if (frame != null) {
      // The owner bounds the pieces, by waiting until they are taken.
      eventBytes += event instanceof SessionEvent.Frame ? (long) sign * frame.getLength() : 0;
      if (frame.getType() == ServerFrameCodec.ANSWER) {
        queryAnswerBytes += (long) sign * frame.getLength();
      }
    }
  }

  private static Urgency getUrgency(SessionEvent event) {
    if (!(event instanceof SessionEvent.Frame(EncodedFrame frame, boolean isShared))) {
      return Urgency.BULK;
    }
    return switch (frame.getType()) {
      case ServerFrameCodec.MESSAGE, ServerFrameCodec.PRESENCE -> Urgency.NEXT_FRAME;
      case ServerFrameCodec.STATE, ServerFrameCodec.SYNCED -> Urgency.BULK;
      default -> isShared ? Urgency.BULK : Urgency.ANSWER;
    };
  }
}
