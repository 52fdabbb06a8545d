package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.Member;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.storage.history.Fields;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * A gateway's end of its link to one incarnation, shared by all sessions and invocations that it
 * forwards there.
 *
 * <p>Invariant: work is either held, and has certainly not run, or sent and registered under an id
 * that is never reused on this link. When the link ends, all of it is handed back.
 *
 * <p>Thread: the loop.
 */
final class OutboundLink {
  private static final OwnerMessage[] MESSAGES = OwnerMessage.values();
  private static final int IDLE_TIMEOUT_TICKS = 300;

  /** A member that shuts down cleanly still answers what it received before its lease closed. */
  private static final int LINGER_TICKS = 3;

  private final Member owner;
  private final LinkStream stream;
  private final OwnerMonitor monitor;
  private final RelayReceiver relay;
  private final Deque<RoutedWork> held = new ArrayDeque<>();
  private final Long2ObjectHashMap<LinkAttachment> attachments = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<RoutedInvocation> invocations = new Long2ObjectHashMap<>();
  private final BodyReceiver bodies;
  private long nextId = 1;
  private int idleTicks;
  private int revokedTicks;
  private boolean isRevoked;

  OutboundLink(RoutingContext context, Member owner, LinkStream stream) {
    this.owner = owner;
    this.stream = stream;
    relay = new RelayReceiver(context.memory);
    bodies = new BodyReceiver(stream);
    monitor = new OwnerMonitor(context, owner, stream);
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

  void submit(RoutedWork work) {
    idleTicks = 0;
    if (held.isEmpty() && monitor.isResponding()) {
      work.forward(this);
    } else {
      held.addLast(work);
    }
  }

  void sendAttachment(GatewaySession session) {
    long id = nextId++;
    attachments.put(id, new LinkAttachment(this, id, session));
    ByteWriter writer = stream.beginMessage(GatewayMessage.ATTACH, id);
    LinkCodec.writeTarget(writer, session.objectId, session.getHints());
    LinkCodec.writeAttachment(writer, session.createAttachment());
  }

  void sendExpedite(ObjectId objectId) {
    if (!attachments.isEmpty()) {
      Fields.writeObjectId(objectId, stream.beginMessage(GatewayMessage.EXPEDITE, 0));
    }
  }

  void removeAttachment(long id) {
    attachments.remove(id);
  }

  void sendInvocation(RoutedInvocation routed) {
    long id = nextId++;
    invocations.put(id, routed);
    ByteWriter writer = stream.beginMessage(GatewayMessage.INVOKE, id);
    LinkCodec.writeTarget(writer, routed.objectId, routed.getHints());
    LinkCodec.writeInvocation(writer, routed.invocation);
  }

  void handlePacket(LinkHeader header, ByteReader body) {
    stream.setOwnerId(header.ownerId());
    monitor.handlePacket(header);
    if (stream.acceptPacket(header, body)) {
      handleMessages(body);
    }
    while (!held.isEmpty() && monitor.isResponding()) {
      RoutedWork work = held.removeFirst();
      if (!work.isFinished()) {
        work.forward(this);
      }
    }
  }

  private void handleMessages(ByteReader reader) {
    Object output = null;
    while (reader.hasRemaining()) {
      OwnerMessage message = reader.readEnum(MESSAGES);
      long id = reader.readVarint();
      switch (message) {
        case FRAME -> {
          output = LinkCodec.readFrame(reader);
          deliverOutput(id, output);
        }
        case GROUP_FRAME -> relay.sendToGroup(id, reader);
        case GROUP_JOIN ->
            findAttachment(reader.readVarint()).ifPresent(member -> relay.addMember(id, member));
        case GROUP_LEAVE -> relay.removeMember(id, reader.readVarint());
        case CACHE_PUT -> relay.putFrame(id, LinkCodec.readFrame(reader));
        case CACHED_FRAME -> deliverOutput(id, relay.readCachedFrame(reader));
        case CACHE_REMOVE -> relay.removeFrame(id);
        case PLAIN -> {
          output = LinkCodec.readPlainMessage(reader);
          deliverOutput(id, output);
        }
        case REPEAT -> {
          if (output == null) {
            throw new MalformedDataException("REPEAT follows no output: id=" + id);
          }
          deliverOutput(id, output);
        }
        case OUTCOME ->
            bodies.finishBody(
                id, LinkCodec.readOutcome(reader), outcome -> handleOutcome(id, outcome));
        case BODY_OFFER -> bodies.handleOffer(id, reader.readInt(), invocations);
        case BODY_PART -> bodies.handlePart(id, reader);
        case REDIRECT -> {
          Member member = Member.read(reader);
          removeUnstarted(id).ifPresent(work -> work.handleRedirect(member));
        }
        case LOOKUP_FAILED -> {
          HostError error = HostError.readFrom(reader);
          removeUnstarted(id).ifPresent(work -> work.handleLookupFailure(error));
        }
        case ATTACHED -> findAttachment(id).ifPresent(LinkAttachment::handleAttached);
        case PLAIN_ACKNOWLEDGED ->
            findSession(id).ifPresent(GatewaySession::acknowledgePlainMessage);
        case SAVE_STATE -> {
          byte[] state = reader.readBytes();
          findSession(id).ifPresent(session -> session.saveState(state));
        }
        case DETACH -> removeSession(id).ifPresent(this::detachSession);
        case FAIL -> {
          HostError error = HostError.readFrom(reader);
          removeSession(id).ifPresent(session -> session.fail(error));
        }
        case CLOSE -> {
          int statusCode = reader.readInt();
          String reason = reader.readString();
          removeSession(id).ifPresent(session -> session.close(statusCode, reason));
        }
      }
    }
  }

  /**
   * The session asks this owner again, which answers with its successor once it has released the
   * object. A search would read the head, and could claim the object before that successor.
   */
  private void detachSession(GatewaySession session) {
    session.handleDetached(false);
    if (!isRevoked) {
      session.context.owners.putOwner(session.objectId, owner);
    }
  }

  private void deliverOutput(long id, Object output) {
    LinkAttachment attachment = attachments.get(id);
    if (attachment == null) {
      return;
    }
    if (output instanceof EncodedFrame frame) {
      attachment.session.deliverFrame(frame);
    } else {
      attachment.session.deliverPlainMessage((PlainMessage) output);
    }
  }

  private void handleOutcome(long id, InvocationResult outcome) {
    RoutedInvocation routed = invocations.remove(id);
    if (routed != null) {
      routed.handleOutcome(outcome);
    }
  }

  private Optional<LinkAttachment> findAttachment(long id) {
    return Optional.ofNullable(attachments.get(id));
  }

  private Optional<GatewaySession> findSession(long id) {
    return findAttachment(id).map(attachment -> attachment.session);
  }

  private Optional<GatewaySession> removeSession(long id) {
    return Optional.ofNullable(attachments.remove(id)).map(attachment -> attachment.session);
  }

  private Optional<? extends RoutedWork> removeUnstarted(long id) {
    RoutedInvocation routed = invocations.remove(id);
    if (routed == null) {
      return removeSession(id);
    }
    routed.markNotRun();
    return Optional.of(routed);
  }

  /** Advances the timers, and returns whether the link should be closed. */
  boolean handleTick() {
    if (isRevoked) {
      stream.handleTick(false);
      return invocations.isEmpty() || ++revokedTicks > LINGER_TICKS;
    }
    monitor.handleTick();
    held.removeIf(RoutedWork::isFinished);
    if (monitor.isAtUnreachableStep()) {
      // The member may be only a placement target, and the next lookup avoids it.
      returnHeldWork();
    }
    if (++idleTicks % IDLE_TIMEOUT_TICKS == 0) {
      invocations.values().removeIf(RoutedWork::isFinished);
      if (held.isEmpty() && attachments.isEmpty() && invocations.isEmpty()) {
        return true;
      }
    }
    return monitor.getSilentTicks() >= LinkTable.SILENCE_TIMEOUT_TICKS
        || monitor.isLostToIsolation();
  }

  /** Hands back all work except invocations that cannot be repeated, which may yet be answered. */
  void handleRevoked() {
    isRevoked = true;
    returnSessions();
    interruptInvocations(routed -> routed.invocation.isRepeatable());
  }

  void close() {
    stream.close();
    relay.close();
    bodies.close();
    returnSessions();
    interruptInvocations(_ -> true);
  }

  private void returnHeldWork() {
    for (RoutedWork work; (work = held.pollFirst()) != null; ) {
      work.resetRetryDelay();
      work.retry();
    }
  }

  private void returnSessions() {
    returnHeldWork();
    List.copyOf(attachments.values()).forEach(attachment -> attachment.handleLinkEnded(isRevoked));
  }

  private void interruptInvocations(Predicate<RoutedInvocation> filter) {
    for (long id : List.copyOf(invocations.keySet())) {
      if (filter.test(Objects.requireNonNull(invocations.get(id)))) {
        handleOutcome(id, new InvocationResult.Interrupted());
      }
    }
  }
}
