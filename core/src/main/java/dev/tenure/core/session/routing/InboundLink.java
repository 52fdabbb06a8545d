package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.ObjectDirectory.Hints;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.PeerProtocol;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayList;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * An owner's end of the link from one gateway. It runs what is forwarded on local objects, and
 * redirects the rest; it never forwards again.
 *
 * <p>Thread: the shard.
 */
final class InboundLink implements Relay {
  /** Fewer than pass before a client suspects its silent gateway. */
  private static final int RESPONSIVE_TICKS = 3;

  private static final GatewayMessage[] MESSAGES = GatewayMessage.values();

  /** The heap of an idle session at its owner, and of the objects around one header. */
  private static final int SESSION_BYTES = 2 << 10;

  private static final int HEADER_OVERHEAD_BYTES = 128;

  private static final long NO_FEED = -1;

  private final RoutingContext context;
  private final LinkStream stream;
  private final OutcomeSender outcomes;
  private final LinkBodies streamedBodies;
  private final EventEncoder events;
  private final TransferAdmission transfers;
  private final LinkQuota quota;
  private final ForwardedMemory sessionMemory;
  private final ForwardedMemory invocationMemory;
  private final Long2ObjectHashMap<SessionInput> sessions = new Long2ObjectHashMap<>();

  /** The sessions that read a feed. */
  private final Long2ObjectHashMap<LinkOutput> feedReaders = new Long2ObjectHashMap<>();

  /** The sessions that are being attached, and that neither end has ended. */
  private final LongHashSet attachingIds = new LongHashSet();

  /** The lookups that have no result yet, by the id of their session or invocation. */
  private final Long2ObjectHashMap<Lookup> lookups = new Long2ObjectHashMap<>();

  /** The last feed whose readers were detached, until a session joins any feed. */
  private long detachedFeedId = NO_FEED;

  private int silentTicks;

  InboundLink(RoutingContext context, LinkStream stream) {
    this.context = context;
    this.stream = stream;
    events = new EventEncoder(stream, context.memory);
    transfers = new TransferAdmission(stream, context.config.linkWindowBytes());
    quota = new LinkQuota(context, stream);
    streamedBodies = new LinkBodies(context, stream);
    outcomes = new OutcomeSender(stream, streamedBodies, context.memory);
    sessionMemory = new ForwardedMemory(context.memory, MemoryPurpose.CONNECTION);
    invocationMemory = new ForwardedMemory(context.memory, MemoryPurpose.REQUEST);
  }

  LinkStream getStream() {
    return stream;
  }

  void handlePacket(LinkPath path, LinkHeader header, ByteReader body) {
    silentTicks = 0;
    stream.setPath(path);
    if (stream.acceptPacket(header, body)) {
      while (body.hasRemaining()) {
        handleMessage(body.readEnum(MESSAGES), body.readVarint(), body);
      }
    }
    outcomes.sendBodyParts();
    streamedBodies.sendParts();
  }

  private void handleMessage(GatewayMessage message, long id, ByteReader reader) {
    switch (message) {
      case FRAME -> {
        ClientFrame frame = ClientFrameCodec.readFrame(reader);
        SessionInput session = sessions.get(id);
        if (session != null) {
          session.handleFrame(frame);
        }
      }
      case PLAIN -> {
        PlainMessage plain = LinkCodec.readPlainMessage(reader);
        findSession(id).ifPresent(session -> session.handlePlainMessage(plain));
      }
      case PRINCIPAL -> {
        Principal principal = LinkCodec.readPrincipal(reader);
        findSession(id).ifPresent(session -> session.handlePrincipalRefreshed(principal));
      }
      case PIECES_TAKEN -> {
        int byteCount = reader.readInt();
        findSession(id).ifPresent(session -> session.handlePiecesTaken(byteCount));
      }
      case CLOSE -> {
        boolean mayResume = reader.readBoolean();
        Optional<SessionInput> closed = findSession(id);
        removeSession(id);
        closed.ifPresent(session -> session.handleClosed(mayResume));
      }
      case ATTACH -> handleAttach(id, reader);
      case INVOKE -> handleInvoke(id, reader, false);
      case INVOKE_WITH_STREAMS -> handleInvoke(id, reader, true);
      case STREAM -> streamedBodies.handleMessage(id, reader);
      case EXPEDITE -> context.directory.expedite(LinkCodec.readObjectId(reader));
      case BODY_DECISION -> outcomes.handleDecision(id, reader.readBoolean());
    }
  }

  private Optional<SessionInput> findSession(long id) {
    return Optional.ofNullable(sessions.get(id));
  }

  private void handleAttach(long id, ByteReader reader) {
    ObjectId objectId = LinkCodec.readObjectId(reader);
    Hints hints = LinkCodec.readHints(reader);
    int startIndex = reader.getIndex();
    SessionAttachment attachment = LinkCodec.readAttachment(reader);
    long claimBytes = (long) attachment.principal().claims().size() * HEADER_OVERHEAD_BYTES;
    long byteCount = SESSION_BYTES + claimBytes + reader.getIndex() - startIndex;
    if (!tryAdmit(sessionMemory, id, objectId, byteCount)) {
      return;
    }
    attachingIds.add(id);
    locate(
        id,
        objectId,
        hints,
        endpoint -> {
          if (attachingIds.contains(id)) {
            stream.beginMessage(OwnerMessage.ATTACHED, id);
            var output = new LinkOutput(id);
            output.input = endpoint.attachSession(attachment, output, this);
            if (attachingIds.remove(id)) {
              sessions.put(id, output.input);
            }
          }
        });
  }

  /** Ends a session whose own output fills the link, so that the others keep their link. */
  private final class LinkOutput implements SessionOutput {
    private final long id;

    /** An upper bound of this session's frames in the link's backlog. */
    private long backlogBytes;

    /** Null until {@code attachSession} returns. */
    private @Nullable SessionInput input;

    private long feedId = NO_FEED;
    private boolean isEnded;

    LinkOutput(long id) {
      this.id = id;
    }

    @Override
    public void sendEvent(SessionEvent event) {
      if (isEnded) {
        return;
      }
      if (event instanceof SessionEvent.Frame(EncodedFrame frame, boolean isShared) && !isShared) {
        if (frame.getType() == ServerFrameCodec.ANSWER && lacksRoomForAnswer(frame)) {
          refuseQuery(frame.getNumber());
          return;
        }
        backlogBytes = Math.min(backlogBytes, stream.getBacklogBytes());
        if (context.output.isOverLimit(backlogBytes, false)) {
          endSession(new SessionEvent.Failed(context.reportSlowReader(backlogBytes)));
          return;
        }
        backlogBytes += frame.getLength();
      } else if (event instanceof SessionEvent.FeedJoined joined) {
        feedId = joined.feedId();
        feedReaders.put(id, this);
        detachedFeedId = NO_FEED;
      } else if (event instanceof SessionEvent.FeedLeft) {
        feedReaders.remove(id);
      } else if (event instanceof SessionEvent.TransferPiece(SessionEvent.Frame piece)) {
        transfers.recordPiece(piece.frame().getLength());
      } else if (event instanceof SessionEvent.End) {
        isEnded = true;
        removeSession(id);
      }
      if (event instanceof SessionEvent.Frame(EncodedFrame frame, boolean _)
          && !quota.tryAdd(this, frame.getLength())) {
        detachSession();
      } else {
        events.sendEvent(id, event);
      }
    }

    @Override
    public boolean isCongested() {
      return isEnded || !transfers.tryAdmit(id);
    }

    private boolean lacksRoomForAnswer(EncodedFrame answer) {
      MemoryBudget budget = context.memory.getBudget();
      return answer.getLength() > MemoryBudget.MAX_SMALL_BYTES
          && (stream.getBacklogBytes() > 2L * context.config.maxBacklogBytes()
              || (transfers.isLinkCongested() && budget.isUnderPressure()));
    }

    /** A Query only reads, so its answer can be replaced with a retryable error. */
    private void refuseQuery(long queryId) {
      HostError error =
          context.memory.getBudget().createRefusal("too many answers wait for the client's node");
      sendEvent(
          new SessionEvent.Frame(
              EncodedFrame.encode(new ServerFrame.QueryError(queryId, error)), false));
    }

    /** Has the effect on this session that a reset of the link has on all. */
    private void detachSession() {
      context.events.recordEvent("link_quota_exceeded");
      endSession(new SessionEvent.Detached());
    }

    private void endSession(SessionEvent.End end) {
      boolean mayResume = end instanceof SessionEvent.Detached;
      context.scheduler.defer(() -> Objects.requireNonNull(input).handleClosed(mayResume));
      sendEvent(end);
    }
  }

  @Override
  public boolean isResponsive() {
    return silentTicks < RESPONSIVE_TICKS;
  }

  @Override
  public boolean carriesPlainFrames() {
    return context.messenger.sharesProtocol(stream.getPath().peer(), PeerProtocol.V5);
  }

  @Override
  public UUID getProcessId() {
    return stream.getPath().peer().processId();
  }

  @Override
  public void publishFrame(long feedId, EncodedFrame frame, long excludedId) {
    if (frame.isEphemeral() && stream.isCongested()) {
      return;
    }
    if (!quota.tryAdd(feedId, frame.getLength())) {
      detachReaders(feedId);
      return;
    }
    ByteWriter writer =
        frame.isEphemeral()
            ? stream.beginDelayedMessage(OwnerMessage.FEED_FRAME, feedId)
            : stream.beginMessage(OwnerMessage.FEED_FRAME, feedId);
    frame.writeTo(writer);
    writer.writeVarint(excludedId);
  }

  private void detachReaders(long feedId) {
    if (feedId != detachedFeedId) {
      detachedFeedId = feedId;
      feedReaders.values().stream()
          .filter(reader -> reader.feedId == feedId)
          .toList()
          .forEach(LinkOutput::detachSession);
    }
  }

  private void handleInvoke(long id, ByteReader reader, boolean hasStreams) {
    ObjectId objectId = LinkCodec.readObjectId(reader);
    Hints hints = LinkCodec.readHints(reader);
    int startIndex = reader.getIndex();
    Invocation invocation =
        hasStreams ? readStreamingRequest(id, reader) : LinkCodec.readInvocation(reader);
    long pairCount =
        invocation instanceof Invocation.Http http
            ? http.headers().size() + http.principal().claims().size()
            : 0;
    long byteCount =
        MemoryBudget.getArrayBytes(reader.getIndex() - startIndex)
            + (1 + pairCount) * HEADER_OVERHEAD_BYTES;
    if (tryAdmit(invocationMemory, id, objectId, byteCount)) {
      locate(
          id,
          objectId,
          hints,
          endpoint ->
              endpoint.invoke(
                  invocation,
                  outcome -> {
                    invocationMemory.release(id);
                    outcomes.send(id, outcome);
                  }));
    }
  }

  private Invocation readStreamingRequest(long id, ByteReader reader) {
    if (!(LinkCodec.readInvocation(reader) instanceof Invocation.Http http)) {
      throw new MalformedDataException("a call cannot have streams: id=" + id);
    }
    return http.withStreams(
        reader.readBoolean() ? streamedBodies.addReceiver(id, reader.readLong()) : null);
  }

  private boolean tryAdmit(ForwardedMemory memory, long id, ObjectId objectId, long byteCount) {
    HostError refusal = memory.tryReserve(id, objectId, byteCount);
    if (refusal != null) {
      context.events.recordEvent("forwarded_work_refused");
      streamedBodies.endRequest(id);
      refusal.writeTo(stream.beginMessage(OwnerMessage.LOOKUP_FAILED, id));
    }
    return refusal == null;
  }

  private void locate(long id, ObjectId objectId, Hints hints, Consumer<ObjectEndpoint> action) {
    cancelLookup(id);
    var lookup = new Lookup(id, action);
    lookups.put(id, lookup);
    lookup.waiter = context.directory.findOrLocate(objectId, hints, lookup);
  }

  private void cancelLookup(long id) {
    Lookup lookup = lookups.remove(id);
    if (lookup != null) {
      lookup.waiter.cancel();
    }
  }

  private final class Lookup implements EndpointDirectory.Callback {
    private final long id;
    private final Consumer<ObjectEndpoint> action;
    private Cancellable waiter = Cancellable.NONE;

    Lookup(long id, Consumer<ObjectEndpoint> action) {
      this.id = id;
      this.action = action;
    }

    @Override
    public void handleLocal(ObjectEndpoint endpoint) {
      lookups.remove(id);
      action.accept(endpoint);
    }

    @Override
    public void handleRedirect(Member member) {
      member.write(beginRefusal(OwnerMessage.REDIRECT));
    }

    @Override
    public void handleLookupFailure(HostError error) {
      error.writeTo(beginRefusal(OwnerMessage.LOOKUP_FAILED));
    }

    private ByteWriter beginRefusal(OwnerMessage message) {
      removeSession(id);
      invocationMemory.release(id);
      streamedBodies.endRequest(id);
      return stream.beginMessage(message, id);
    }
  }

  private void removeSession(long id) {
    cancelLookup(id);
    attachingIds.remove(id);
    sessions.remove(id);
    feedReaders.remove(id);
    transfers.removeSession(id);
    sessionMemory.release(id);
  }

  /** Advances the timers, and returns whether the link should be closed. */
  boolean handleTick() {
    events.handleTick();
    stream.handleTick(false);
    return ++silentTicks >= LinkStream.SILENCE_TIMEOUT_TICKS;
  }

  void close() {
    lookups.values().forEach(lookup -> lookup.waiter.cancel());
    lookups.clear();
    stream.close();
    outcomes.close();
    streamedBodies.close("the client's node has failed, or cannot be reached");
    SlicedVisit.start(
        context.scheduler,
        SlicedVisit.Pace.ACTION,
        new ArrayList<>(sessions.values()).iterator(),
        session -> session.handleClosed(true),
        () -> {
          events.close();
          sessionMemory.releaseAll();
        });
    invocationMemory.releaseAll();
  }
}
