package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectIdCodec;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.output.FeedTable;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.PeerProtocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * A gateway's end of its link to one incarnation, shared by all sessions and invocations that it
 * forwards there.
 *
 * <p>Invariant: work is either held, and has certainly not run, or sent and registered under an id
 * that is never reused on this link. When the link ends, all of it is handed back.
 *
 * <p>Thread: the shard.
 */
final class OutboundLink {
  private static final OwnerMessage[] MESSAGES = OwnerMessage.values();
  private static final int IDLE_TIMEOUT_TICKS = 300;

  /** A member that shuts down cleanly still answers what it received before its lease closed. */
  private static final int LINGER_TICKS = 3;

  private final Scheduler scheduler;
  private final Member owner;
  private final LinkStream stream;
  private final OwnerMonitor monitor;
  private final EventDecoder events;
  private final FeedTable feeds;
  private final Deque<RoutedWork> held = new ArrayDeque<>();
  private final Long2ObjectHashMap<LinkAttachment> attachments = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<RoutedInvocation> invocations = new Long2ObjectHashMap<>();
  private final BodyReceiver bodies;
  private final LinkBodies streamedBodies;
  private final boolean hasStreams;
  private long nextId = 1;
  private int idleTicks;
  private int revokedTicks;
  private boolean isRevoked;

  OutboundLink(RoutingContext context, Member owner, LinkStream stream, Runnable onRevoked) {
    this.scheduler = context.scheduler;
    this.owner = owner;
    this.stream = stream;
    events = new EventDecoder(context.output);
    feeds = context.createFeedTable();
    bodies = new BodyReceiver(stream, invocations);
    streamedBodies = new LinkBodies(context, stream);
    hasStreams = context.messenger.sharesProtocol(owner.peer(), PeerProtocol.V5);
    monitor = new OwnerMonitor(context, owner, stream, onRevoked);
  }

  Member getOwner() {
    return owner;
  }

  LinkStream getStream() {
    return stream;
  }

  OwnerMonitor getMonitor() {
    return monitor;
  }

  /** Whether the owner takes and returns streamed bodies. */
  boolean hasStreams() {
    return hasStreams;
  }

  void submit(RoutedWork work) {
    idleTicks = 0;
    if (held.isEmpty() && monitor.isResponding()) {
      work.forward(this);
    } else {
      held.addLast(work);
    }
  }

  /** Returns the id of the attachment. */
  long sendAttachment(GatewaySession session) {
    long id = nextId++;
    attachments.put(id, new LinkAttachment(stream, id, session, () -> attachments.remove(id)));
    ByteWriter writer = stream.beginMessage(GatewayMessage.ATTACH, id);
    LinkCodec.writeTarget(writer, session.objectId, session.getHints());
    LinkCodec.writeAttachment(writer, session.createAttachment());
    return id;
  }

  /** Whether the owner responds, and has yet to answer the attachment with {@code id}. */
  boolean isLookingUp(long id) {
    return attachments.containsKey(id) && monitor.isResponding();
  }

  /** Ends the owner's wait for a session that has closed before it was attached. */
  void cancelAttachment(long id) {
    LinkAttachment attachment = attachments.get(id);
    if (attachment != null) {
      attachment.handleClosed(false);
    }
  }

  void sendExpedite(ObjectId objectId) {
    if (!attachments.isEmpty()) {
      ObjectIdCodec.writeObjectId(objectId, stream.beginMessage(GatewayMessage.EXPEDITE, 0));
    }
  }

  void sendInvocation(RoutedInvocation routed) {
    long id = nextId++;
    invocations.put(id, routed);
    Invocation invocation = routed.getInvocation();
    boolean isStreaming =
        hasStreams && invocation instanceof Invocation.Http http && http.acceptsStream();
    ByteWriter writer =
        stream.beginMessage(
            isStreaming ? GatewayMessage.INVOKE_WITH_STREAMS : GatewayMessage.INVOKE, id);
    LinkCodec.writeTarget(writer, routed.objectId, routed.getHints());
    LinkCodec.writeInvocation(writer, invocation);
    if (isStreaming) {
      BodyStream body = routed.findBodyStream();
      writer.writeBoolean(body != null);
      if (body != null) {
        writer.writeLong(body.getLength());
        streamedBodies.addSender(id, body);
      }
    }
  }

  void handlePacket(LinkHeader header, ByteReader body) {
    stream.setOwnerId(header.ownerId());
    monitor.handlePacket(header);
    if (stream.acceptPacket(header, body)) {
      handleMessages(body);
    }
    streamedBodies.sendParts();
    if (!held.isEmpty()) {
      forwardHeldWork();
    }
  }

  private void forwardHeldWork() {
    SlicedVisit.start(
        scheduler,
        SlicedVisit.Pace.ACTION,
        Stream.generate(() -> monitor.isResponding() ? held.pollFirst() : null)
            .takeWhile(Objects::nonNull)
            .iterator(),
        work -> {
          if (!work.isFinished()) {
            work.forward(this);
          }
        },
        () -> {});
  }

  private void handleMessages(ByteReader reader) {

    while (reader.hasRemaining()) {
      OwnerMessage message = reader.readEnum(MESSAGES);
      long id = reader.readVarint();
      switch (message) {
        case SESSION_EVENT -> handleSessionEvent(id, events.readEvent(reader));
        case FEED_FRAME ->
            feeds.publishFrame(id, EncodedFrame.readFrom(reader), reader.readVarint());
        case CACHE_REMOVE -> events.removeFrame(id);
        case OUTCOME ->
            bodies.finishBody(
                id, LinkCodec.readOutcome(reader), outcome -> handleOutcome(id, outcome));
        case STREAMED_OUTCOME -> {
          if (!(LinkCodec.readOutcome(reader) instanceof InvocationResult.Answered answered)) {
            throw new MalformedDataException("a streamed outcome is no answer: id=" + id);
          }
          handleOutcome(id, answered.withStream(streamedBodies.addReceiver(id, reader.readLong())));
        }
        case STREAM -> streamedBodies.handleMessage(id, reader);
        case BODY_OFFER -> bodies.handleOffer(id, reader.readInt());
        case BODY_PART -> bodies.handlePart(id, reader);
        case REDIRECT -> {
          Member member = Member.read(reader);
          removeUnstarted(id).ifPresent(work -> work.handleRedirect(member));
        }
        case LOOKUP_FAILED -> {
          HostError error = HostError.readFrom(reader);
          removeUnstarted(id).ifPresent(work -> work.handleLookupFailure(error));
        }
        case ATTACHED ->
            Optional.ofNullable(attachments.get(id))
                .ifPresent(attachment -> attachment.handleAttached(feeds));
      }
    }
  }

  private void handleSessionEvent(long id, SessionEvent event) {
    LinkAttachment attachment =
        event instanceof SessionEvent.End ? attachments.remove(id) : attachments.get(id);
    if (attachment == null) {
      return;
    }
    attachment.handleEvent(event);
    if (event instanceof SessionEvent.Detached && !isRevoked) {
      // The session asks this owner again, which answers with its successor once it has released
      // the object. A search would read the head, and could claim the object before that successor.
      attachment.session.context.owners.putOwner(attachment.session.objectId, owner);
    }
  }

  private void handleOutcome(long id, InvocationResult outcome) {
    RoutedInvocation routed = invocations.remove(id);
    if (outcome.findStream() == null) {
      streamedBodies.endRequest(id);
    }
    if (routed == null) {
      outcome.discard();
    } else {
      routed.handleOutcome(outcome);
    }
  }

  private Optional<? extends RoutedWork> removeUnstarted(long id) {
    RoutedInvocation routed = invocations.remove(id);
    if (routed == null) {
      return Optional.ofNullable(attachments.remove(id)).map(attachment -> attachment.session);
    }
    streamedBodies.endRequest(id);
    routed.markNotRun();
    return Optional.of(routed);
  }

  /** Advances the timers, and returns whether the link should be closed. */
  boolean handleTick() {
    if (isRevoked) {
      stream.handleTick(false);
      return (invocations.isEmpty() && streamedBodies.isEmpty()) || ++revokedTicks > LINGER_TICKS;
    }
    monitor.handleTick();
    held.removeIf(RoutedWork::isFinished);
    if (monitor.isAtUnreachableStep()) {
      // The member may be only a placement target, and the next lookup avoids it.
      returnHeldWork();
    }
    if (++idleTicks % IDLE_TIMEOUT_TICKS == 0) {
      invocations.values().removeIf(RoutedWork::isFinished);
      if (held.isEmpty()
          && attachments.isEmpty()
          && invocations.isEmpty()
          && streamedBodies.isEmpty()) {
        return true;
      }
    }
    return monitor.getSilentTicks() >= LinkStream.SILENCE_TIMEOUT_TICKS
        || monitor.isLostToWithdrawal();
  }

  /** Hands back all work except invocations that cannot be repeated, which may yet be answered. */
  void handleRevoked() {
    isRevoked = true;
    returnSessions();
    interruptInvocations(routed -> routed.getInvocation().isRepeatable());
  }

  void close() {
    stream.close();
    events.close();
    streamedBodies.close("the object's node has failed, or cannot be reached");
    returnSessions();
    interruptInvocations(_ -> true);
  }

  private void returnHeldWork() {
    var returned = new ArrayList<>(held);
    held.clear();
    SlicedVisit.forEach(
        scheduler,
        returned,
        work -> {
          work.resetRetryDelay();
          work.retry();
        });
  }

  /** Until its slice, a session holds its input as it does for a silent owner. */
  private void returnSessions() {
    returnHeldWork();
    SlicedVisit.forEach(
        scheduler,
        new ArrayList<>(attachments.keySet()),
        id -> {
          LinkAttachment attachment = attachments.get(id);
          if (attachment != null) {
            attachment.handleLinkEnded(isRevoked);
          }
        });
  }

  private void interruptInvocations(Predicate<RoutedInvocation> filter) {
    for (long id : List.copyOf(invocations.keySet())) {
      if (filter.test(Objects.requireNonNull(invocations.get(id)))) {
        handleOutcome(id, new InvocationResult.Interrupted());
      }
    }
  }
}
