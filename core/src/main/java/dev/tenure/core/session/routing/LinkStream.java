package dev.tenure.core.session.routing;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.output.OutputStage;
import dev.tenure.core.session.routing.LinkHeader.Kind;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of an ordered, exactly-once message stream over lossy peer frames. The messages of one
 * loop iteration form one segment. Segments are kept until they are acknowledged, and are sent
 * again from the first gap, so a broken connection or a change of path loses nothing.
 *
 * <p>Invariant: at most a window and one segment are in flight, which keeps the transport's queue
 * below its bound.
 *
 * <p>Thread: the shard.
 */
final class LinkStream {
  /** Both ends give a link up after this much silence on every path. */
  static final int SILENCE_TIMEOUT_TICKS = 150;

  private static final int SEGMENTS_PER_WINDOW = 16;
  private static final int MIN_SEGMENT_CAPACITY = 512;
  private static final int PROBE_AFTER_TICKS = 3;

  private record Segment(LinkHeader header, ByteWriter packet) {
    long getHeapBytes() {
      return MemoryBudget.getArrayBytes(packet.getBuffer().length);
    }
  }

  private final RoutingContext context;
  private final LinkTransport transport;
  private final boolean isGateway;
  private final long gatewayId;
  private final int windowBytes;
  private final ChargedQueue<Segment> inFlight;
  private final ChargedQueue<Segment> queued;
  private final Runnable flushTask = this::flush;
  private final OutputStage.Handle delayedFlush;
  private long ownerId;
  private LinkPath path;
  private boolean isClosed;

  private @Nullable Segment openSegment;
  private int messageStartIndex;
  private boolean isFlushRequested;

  private int segmentCapacity = MIN_SEGMENT_CAPACITY;
  private long createdSequence;
  private long transmittedSequence;
  private long inFlightBytes;
  private long backlogBytes;
  private long acknowledgedBytes;
  private int ticksWithoutProgress;

  private long receivedSequence;
  private long acknowledgedSequence;
  private long bytesSinceAcknowledgement;
  private boolean isGapReported;

  LinkStream(
      RoutingContext context,
      LinkTransport transport,
      LinkPath path,
      boolean isGateway,
      long gatewayId,
      long ownerId) {
    this.context = context;
    this.transport = transport;
    this.path = path;
    this.isGateway = isGateway;
    this.gatewayId = gatewayId;
    this.ownerId = ownerId;
    MemoryPurpose purpose = isGateway ? MemoryPurpose.REQUEST : MemoryPurpose.OUTPUT;
    inFlight = new ChargedQueue<>(context.memory, purpose, Segment::getHeapBytes);
    queued = new ChargedQueue<>(context.memory, purpose, Segment::getHeapBytes);
    windowBytes = context.config.linkWindowBytes();
    delayedFlush = context.output.stage().addProducer(this, this::flush);
  }

  /** Starts a message, which the caller completes before any other call. */
  ByteWriter beginMessage(Enum<?> tag, long id) {
    ByteWriter packet = writeMessageHeader(tag, id);
    if (!isFlushRequested) {
      isFlushRequested = true;
      context.scheduler.defer(flushTask);
    }
    return packet;
  }

  /**
   * Starts a message that is sent with the next one from {@link #beginMessage}, or in the next
   * frame.
   */
  ByteWriter beginDelayedMessage(Enum<?> tag, long id) {
    ByteWriter packet = writeMessageHeader(tag, id);
    delayedFlush.requestRun(OutputStage.Urgency.NEXT_FRAME);
    return packet;
  }

  /** Removes the message that the caller has begun and cannot complete. */
  void discardMessage() {
    Objects.requireNonNull(openSegment).packet().truncate(messageStartIndex);
  }

  private ByteWriter writeMessageHeader(Enum<?> tag, long id) {
    if (openSegment != null && openSegment.packet().size() >= getSegmentBytes()) {
      flush();
    }
    if (openSegment == null) {
      LinkHeader header = createHeader(Kind.DATA, ++createdSequence);
      openSegment = new Segment(header, header.write(new ByteWriter(segmentCapacity)));
    }
    messageStartIndex = openSegment.packet().size();
    return openSegment.packet().writeEnum(tag).writeVarint(id);
  }

  /** Returns the size of the segment that it has closed. */
  private int flush() {
    int size = openSegment == null ? 0 : openSegment.packet().size();
    if (openSegment != null && !isClosed) {
      delayedFlush.markFlushed();
      segmentCapacity = MIN_SEGMENT_CAPACITY + (size < getSegmentBytes() ? size : 0);
      backlogBytes += size;
      queued.addLast(openSegment);
      transmitQueued();
    }
    openSegment = null;
    isFlushRequested = false;
    return size;
  }

  private void transmitQueued() {
    while (!queued.isEmpty() && inFlightBytes < windowBytes) {
      Segment segment = queued.removeFirst();
      inFlight.addLast(segment);
      inFlightBytes += segment.packet().size();
      transmittedSequence = segment.header().sequence();
      markAcknowledged(segment.header().acknowledged());
      transport.send(path, segment.packet());
    }
  }

  /** Processes a header, and returns whether {@code body} holds the next messages. */
  boolean acceptPacket(LinkHeader header, ByteReader body) {
    releaseSegments(header.acknowledged());
    if (header.kind() == Kind.GAP) {
      context.events.recordEvent("link_retransmitted");
      inFlight.toList().forEach(segment -> transport.send(path, segment.packet()));
    }
    transmitQueued();
    if (header.kind() == Kind.DATA && header.sequence() == receivedSequence + 1) {
      receivedSequence++;
      bytesSinceAcknowledgement += body.getRemaining();
      if (bytesSinceAcknowledgement >= getSegmentBytes()) {
        sendControl(Kind.ACKNOWLEDGEMENT);
      }
      return true;
    }
    if (header.sequence() > receivedSequence && !isGapReported) {
      // Once per tick: the packets that are still on their way show the same gap.
      isGapReported = true;
      sendControl(Kind.GAP);
    } else if (header.kind() == Kind.PROBE) {
      sendControl(Kind.ACKNOWLEDGEMENT);
    }
    return false;
  }

  private void releaseSegments(long acknowledged) {
    while (!inFlight.isEmpty() && inFlight.getFirst().header().sequence() <= acknowledged) {
      int size = inFlight.removeFirst().packet().size();
      inFlightBytes -= size;
      backlogBytes -= size;
      acknowledgedBytes += size;
      ticksWithoutProgress = 0;
    }
  }

  /**
   * Sends a delayed acknowledgement, and a probe if {@code shouldProbe} or segments are overdue.
   */
  void handleTick(boolean shouldProbe) {
    isGapReported = false;
    if (!inFlight.isEmpty()) {
      ticksWithoutProgress++;
    }
    if (shouldProbe || isStalled()) {
      sendControl(Kind.PROBE);
    } else if (receivedSequence > acknowledgedSequence) {
      sendControl(Kind.ACKNOWLEDGEMENT);
    }
  }

  void sendControl(Kind kind) {
    markAcknowledged(receivedSequence);
    transport.send(path, createHeader(kind, transmittedSequence).write(new ByteWriter()));
  }

  void probePath(LinkPath candidate) {
    transport.send(candidate, createHeader(Kind.PATH_PROBE, 0).write(new ByteWriter()));
  }

  private void markAcknowledged(long sequence) {
    acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
    if (acknowledgedSequence == receivedSequence) {
      bytesSinceAcknowledgement = 0;
    }
  }

  private LinkHeader createHeader(Kind kind, long sequence) {
    return new LinkHeader(
        kind, isGateway, context.isPaused(), gatewayId, ownerId, sequence, receivedSequence);
  }

  /** Tells the other end, and discards everything that is written from now on. */
  void close() {
    sendControl(Kind.RESET);
    isClosed = true;
    delayedFlush.close();
    inFlight.close();
    queued.close();
  }

  /** Returns the size at which a segment is closed early, and at which one is acknowledged. */
  int getSegmentBytes() {
    return windowBytes / SEGMENTS_PER_WINDOW;
  }

  /** Returns the bytes that are written and not acknowledged. */
  long getBacklogBytes() {
    return backlogBytes + (openSegment == null ? 0 : openSegment.packet().size());
  }

  /** Returns the offset in the stream at which the backlog starts. */
  long getAcknowledgedBytes() {
    return acknowledgedBytes;
  }

  /** Whether messages are queued behind a full window. */
  boolean isCongested() {
    return !queued.isEmpty();
  }

  /** Whether an acknowledgement is overdue. */
  boolean isStalled() {
    return ticksWithoutProgress >= PROBE_AFTER_TICKS;
  }

  boolean isAwaitingAcknowledgement() {
    return !inFlight.isEmpty();
  }

  boolean isGateway() {
    return isGateway;
  }

  LinkPath getPath() {
    return path;
  }

  void setPath(LinkPath path) {
    this.path = path;
  }

  long getGatewayId() {
    return gatewayId;
  }

  long getOwnerId() {
    return ownerId;
  }

  void setOwnerId(long ownerId) {
    this.ownerId = ownerId;
  }
}
