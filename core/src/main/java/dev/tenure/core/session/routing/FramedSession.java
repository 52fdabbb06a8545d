package dev.tenure.core.session.routing;

import dev.tenure.api.Position;
import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.admission.AdmissionWindow;
import dev.tenure.core.session.admission.InputBudget;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrame.Hello;
import dev.tenure.wire.ClientFrame.Query;
import dev.tenure.wire.ClientFrame.Send;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.PeerProtocol;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A {@code tenure.v1} socket, which outlives its owners.
 *
 * <p>Invariant: every accepted Send is held until its Confirm, Reject or Retry has been delivered,
 * and each attachment receives the held Sends first and in order. The object's deduplication makes
 * that safe (R16).
 *
 * <p>Thread: the shard.
 */
final class FramedSession extends GatewaySession {
  private static final int MAX_UNANSWERED_QUERIES = 256;
  private static final long NO_RETRY = Long.MAX_VALUE;

  /**
   * A session without a write for this long leaves a failover's first seconds to the objects that
   * clients wait for. It reattaches after a random delay, or with its next Send or Query.
   */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MIN_IDLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);
  private static final long MAX_IDLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  /**
   * After 2.5 s with only Pongs a client opens sockets to other nodes, unless a Window has an
   * interval. Each would repeat the lookup, and often replace this socket.
   */
  private static final long SLOW_LOOKUP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ChargedQueue<Send> sends = createInputQueue(Send::payload);
  private final ChargedQueue<Query> queries = createInputQueue(Query::payload);

  /** Null while none of {@link #queries} has had its answer discarded. */
  private @Nullable DeferredQueries deferredQueries;

  private final String clientId;
  private final boolean acceptsErasedReplies;
  private final MirrorTracker mirrors;
  private final boolean acceptsPresenceDeltas;
  private final SocketMobility mobility;

  /** Null if the client accepts no subscription tickets. */
  private final @Nullable TicketIssuer ticketIssuer;

  /** That of the Hello, until the first Welcome. */
  private byte @Nullable [] presentedTicket;

  /** Whether the current attachment has sent a Synced. */
  private boolean isSynced;

  private Position lastPosition;
  private long confirmedThrough;

  /** The age that the client reported for its resends, until the first answer to a Send. */
  private long initialResendAgeMillis;

  /** When the session last had an answer, or had nothing to wait for. */
  private long waitingSinceNanos;

  /** After a Retry, later Sends that were already on their way are dropped until this one. */
  private long retryFromNumber = NO_RETRY;

  /** The last unanswered Send that a former owner may have applied, or 0. A Retry keeps it. */
  private long interruptedThrough;

  private boolean isWelcomed;

  /** Whether the client has announced calls that it sends after its first Welcome. */
  private boolean hasWaitingCalls;

  /** The Hello's optional fields, and the Activate, are repeated to each owner until a Welcome. */
  private final String previousClientId;

  private final boolean isStandby;
  private final long moveTicket;
  private final long socketId;
  private ClientFrame.@Nullable Activate activation;

  /** Null until the client is limited, is refused, or meets an overloaded shard. */
  private @Nullable ClientPacer pacer;

  /** When {@link #lastPosition} last advanced, or the session started. */
  private long lastWriteNanos;

  /** When the session started, or last lost its owner. */
  private long detachedSinceNanos;

  /** Whether the Window has an interval because of a slow lookup. */
  private boolean hasSlowLookup;

  private @Nullable Cancellable idleReattachment;

  /** Null until a client that accepts presence deltas gets a Presence. */
  private @Nullable PresenceFilter presenceFilter;

  FramedSession(
      RoutingContext context,
      LinkTable links,
      SessionRequest request,
      Hello hello,
      ClientSocket socket) {
    super(context, links, request, socket);
    clientId = hello.clientId();
    acceptsErasedReplies = hello.acceptsErasedReplies();
    acceptsPresenceDeltas = hello.acceptsPresenceDeltas();
    previousClientId = hello.previousClientId();
    isStandby = hello.isStandby();
    moveTicket = hello.moveTicket();
    socketId = hello.socketId();
    mobility = new SocketMobility(context, objectId, hello, this::sendGatewayFrame);
    presentedTicket = hello.subscriptionTicket();
    ticketIssuer = presentedTicket == null ? null : new TicketIssuer();
    mirrors = new MirrorTracker(hello.mirrors());
    lastPosition = hello.lastPosition();
    lastWriteNanos = context.scheduler.getMonotonicNanos();
    detachedSinceNanos = lastWriteNanos;
    confirmedThrough = hello.confirmedThrough();
    initialResendAgeMillis = Math.min(hello.resendAgeMillis(), Long.MAX_VALUE / 2);
  }

  @Override
  public void handleFrame(ClientFrame frame) {
    if (isFinished()) {
      return;
    }
    switch (frame) {
      case Send send -> handleSend(send);
      case ClientFrame.Ephemeral ephemeral -> {
        announceWindow();
        if (pacer == null || pacer.tryAdmitEphemeral(ephemeral.channel())) {
          forwardIfAttached(frame);
        }
      }
      case Query query -> handleQuery(query);
      case ClientFrame.Ping ping -> handlePing(ping);
      case ClientFrame.Activate activate when isStandby && activation == null -> {
        activation = activate;
        forwardIfAttached(activate);
      }
      case Hello _, ClientFrame.Refresh _, ClientFrame.Activate _ ->
          fail(
              HostError.of(
                  ErrorCode.PROTOCOL_ERROR, "unexpected " + frame.getClass().getSimpleName()));
    }
  }

  @Override
  public void handlePlainMessage(PlainMessage message) {
    fail(HostError.of(ErrorCode.PROTOCOL_ERROR, "tenure.v1 messages must hold binary frames"));
  }

  private void handlePing(ClientFrame.Ping ping) {
    sendGatewayFrame(new ServerFrame.Pong(ping.id()));
    renewTicket();
    if (!ping.hasWaitingCalls()) {
      hasSlowLookup =
          (isWelcomed || !isStandby)
              && hasHealthyLookup()
              && context.scheduler.getMonotonicNanos() - detachedSinceNanos >= SLOW_LOOKUP_NANOS;
    }
    announceWindow();
    if (ping.hasWaitingCalls() && !hasWaitingCalls && !isWelcomed) {
      hasWaitingCalls = true;
      expediteLookup();
      endIdleDelay();
    }
  }

  private void handleSend(Send send) {
    if (send.number() > retryFromNumber) {
      return;
    }
    retryFromNumber = NO_RETRY;
    if (!tryAdmit(send.payload())) {
      refuseSend(send);
      return;
    }
    // The client's count includes the Sends that have not reached the shard.
    long outstandingCount = Math.max(send.number() - send.confirmedThrough(), sends.size() + 1);
    countRequest(send.number(), outstandingCount, sends.size());
    announceWindow();
    confirmedThrough = Math.max(confirmedThrough, send.confirmedThrough());
    sends.addLast(send);
    forwardIfAttached(send);
    expediteAttachment();
  }

  /** The first frame of a standby socket has to be Ready. */
  private void announceWindow() {
    if (pacer != null
        || hasSlowLookup
        || window.getSize() < AdmissionWindow.MAX_SIZE
        || (context.admission.getIntervalMillis() > 0 && (isWelcomed || !isStandby))) {
      getOrCreatePacer().announceWindow(window.getSize(), hasSlowLookup);
    }
  }

  private void refuseSend(Send send) {
    long retryAfterMillis = getOrCreatePacer().drawRetryAfterMillis();
    sendGatewayFrame(
        new ServerFrame.Retry(send.number(), retryAfterMillis, ErrorCode.OVERLOADED.getCode()));
    releaseRefused(send.number());
  }

  private ClientPacer getOrCreatePacer() {
    if (pacer == null) {
      pacer = new ClientPacer(context, this::sendGatewayFrame);
    }
    return pacer;
  }

  private void handleQuery(Query query) {
    if (!tryAdmit(query.payload())) {
      sendGatewayFrame(new ServerFrame.QueryError(query.id(), InputBudget.EXHAUSTED));
      return;
    }
    queries.addLast(query);
    forwardIfAttached(query);
    expediteAttachment();
  }

  private boolean tryAdmit(byte[] payload) {
    if (sends.isEmpty() && queries.isEmpty()) {
      waitingSinceNanos = context.scheduler.getMonotonicNanos();
    }
    return context.admission.tryAdmitInput(
        payload, () -> isStalledOrPipelining() || hasUnchargedCopy(payload));
  }

  /** An attachment may copy all held input to a link at once, which cannot refuse it. */
  private boolean hasUnchargedCopy(byte[] payload) {
    return getUpstream() == null && payload.length > MemoryBudget.MAX_SMALL_BYTES;
  }

  private boolean isStalledOrPipelining() {
    return sends.size() + queries.size() >= MemoryBudget.MAX_UNPIPELINED_COUNT
        || getWaitNanos() > InputBudget.STALL_NANOS;
  }

  private long getWaitNanos() {
    return context.scheduler.getMonotonicNanos() - waitingSinceNanos;
  }

  private void markAnswered() {
    if (!sends.isEmpty() || !queries.isEmpty()) {
      waitingSinceNanos = context.scheduler.getMonotonicNanos();
    }
  }

  private void forwardIfAttached(ClientFrame frame) {
    SessionInput upstream = getUpstream();
    if (upstream != null) {
      upstream.handleFrame(frame);
    }
  }

  @Override
  public void deliverFrame(EncodedFrame frame) {
    if (frame.getType() == ServerFrameCodec.DIVERGED && !isWelcomed && interruptedThrough > 0) {
      // Diverged before the first Welcome states that no Send of this socket was run.
      fail(HostError.of(ErrorCode.OUTCOME_UNKNOWN, "the owner was lost during the handshake"));
      return;
    }
    if (frame.getType() == ServerFrameCodec.PRESENCE && acceptsPresenceDeltas && !isFinished()) {
      deliverPresence(frame);
      return;
    }
    super.deliverFrame(
        frame.getType() == ServerFrameCodec.WELCOME && presenceFilter != null
            ? presenceFilter.handleWelcome(frame)
            : frame);
    advancePosition(frame.getPosition());
    switch (frame.getType()) {
      case ServerFrameCodec.CHANGE -> mirrors.handleChange(frame.getPosition());
      case ServerFrameCodec.CONFIRM, ServerFrameCodec.REJECT -> releaseAnswered(frame.getNumber());
      case ServerFrameCodec.RETRY -> releaseRefused(frame.getNumber());
      case ServerFrameCodec.ANSWER, ServerFrameCodec.QUERY_ERROR -> {
        releaseQuery(frame.getNumber());
        if (deferredQueries != null) {
          deferredQueries.finishRepeat(frame.getNumber());
          context.scheduler.defer(this::repeatDeferredQueries);
        }
      }
      case ServerFrameCodec.STATE -> mirrors.handleState(frame.getPrefix());
      case ServerFrameCodec.SYNCED -> {
        mirrors.handleSynced(frame.getPrefix(), frame.getPosition());
        isSynced = true;
        renewTicket();
      }
      case ServerFrameCodec.WELCOME -> {
        if (!isFinished()) {
          mobility.handleWelcome(getOwner());
        }
        isWelcomed = true;
        presentedTicket = null;
        hasWaitingCalls = false;
        resetRetryDelay();
        if (hasSlowLookup) {
          hasSlowLookup = false;
          announceWindow();
        }
      }
      case ServerFrameCodec.DIVERGED ->
          close(CloseCodes.NORMAL, ErrorCode.HISTORY_DIVERGED.getCode());
      default -> {}
    }
  }

  /** An owner of protocol 4 does not fence every subscription that it ends. */
  private void renewTicket() {
    byte[] savedState = getSavedState();
    if (ticketIssuer != null
        && savedState != null
        && isSynced
        && getUpstream() != null
        && getOwner().speaksProtocol(PeerProtocol.V5)) {
      ServerFrame ticket =
          ticketIssuer.issueIfDue(context, objectId, getPrincipal(), clientId, savedState);
      if (ticket != null) {
        sendGatewayFrame(ticket);
      }
    }
  }

  private void deliverPresence(EncodedFrame frames) {
    if (presenceFilter == null) {
      presenceFilter = new PresenceFilter(context, objectId, this::sendGatewayFrame);
    }
    EncodedFrame changed = presenceFilter.selectChanges(frames);
    if (changed != null) {
      super.deliverFrame(changed);
    }
  }

  @Override
  public void handleAnswerDiscarded(long queryId, int answerBytes) {
    context.events.recordEvent("response_deferred");
    if (deferredQueries == null) {
      deferredQueries = new DeferredQueries();
    }
    deferredQueries.add(queryId, answerBytes);
  }

  @Override
  public void handleAnswerAdmitted(long queryId) {
    if (deferredQueries != null) {
      deferredQueries.finishRepeat(queryId);
    }
  }

  private void repeatDeferredQueries() {
    if (deferredQueries == null || deferredQueries.isEmpty()) {
      deferredQueries = null;
    } else {
      deferredQueries
          .takeRepeatable(queries.toList(), getAnswerRoomBytes())
          .forEach(this::forwardIfAttached);
    }
  }

  @Override
  public void handleChangesDelivered(Position position) {
    advancePosition(position);
    mirrors.handleChange(position);
  }

  private void advancePosition(Position position) {
    if (position.sequence() > lastPosition.sequence()) {
      lastPosition = position;
      lastWriteNanos = context.scheduler.getMonotonicNanos();
    }
  }

  private void releaseAnswered(long number) {
    initialResendAgeMillis = 0;
    // The client does not repeat a refused Send whose earlier copy is answered.
    retryFromNumber = Math.max(retryFromNumber, number + 1);
    if (number >= interruptedThrough) {
      interruptedThrough = 0;
    }
    while (!sends.isEmpty() && sends.getFirst().number() <= number) {
      sends.removeFirst();
    }
    markAnswered();
    window.handleAnswered(number);
    announceWindow();
    if (pacer != null) {
      pacer.handleAnswered();
    }
  }

  /** A queue was full. The window shrinks, so that the client does not resend all it has. */
  private void releaseRefused(long fromNumber) {
    retryFromNumber = Math.min(retryFromNumber, fromNumber);
    while (!sends.isEmpty() && sends.getLast().number() >= fromNumber) {
      sends.removeLast();
    }
    window.discardSamples();
    window.limitSize(sends.size() / 2);
    announceWindow();
  }

  private void releaseQuery(long id) {
    if (queries.removeFirstMatch(query -> query.id() == id) != null) {
      markAnswered();
    }
  }

  @Override
  Hello createHello() {
    long resendAgeMillis = initialResendAgeMillis;
    if (!sends.isEmpty()) {
      resendAgeMillis += getWaitNanos() / 1_000_000;
    }
    return new Hello(
        clientId,
        "",
        lastPosition,
        confirmedThrough,
        resendAgeMillis,
        mirrors.suspendMirrors(),
        isWelcomed ? "" : previousClientId,
        isStandby && !isWelcomed,
        false,
        moveTicket,
        acceptsErasedReplies,
        socketId,
        false,
        false,
        getOwner().speaksProtocol(PeerProtocol.V5) ? presentedTicket : null);
  }

  @Override
  void forwardHeldInput(SessionInput target) {
    deferredQueries = null;
    if (activation != null && !isWelcomed) {
      target.handleFrame(activation);
    }
    // A local object can end the attachment inside the call, which delivers its queued answers.
    for (Send send : sends.toList()) {
      if (retryFromNumber == NO_RETRY || send.number() < retryFromNumber) {
        target.handleFrame(send);
      }
    }
    queries.toList().forEach(target::handleFrame);
  }

  @Override
  void handleOwnerChanged(boolean isFailover) {
    context.events.recordEvent("session_reattached");
    isSynced = false;
    detachedSinceNanos = context.scheduler.getMonotonicNanos();
    if (!sends.isEmpty()) {
      interruptedThrough = Math.max(interruptedThrough, sends.getLast().number());
    }
    if (isFailover && isIdle()) {
      long delayNanos = context.random.nextLong(MIN_IDLE_DELAY_NANOS, MAX_IDLE_DELAY_NANOS);
      idleReattachment = context.scheduler.schedule(delayNanos, this::endIdleDelay);
    } else {
      retry();
    }
  }

  private boolean isIdle() {
    return sends.isEmpty()
        && queries.isEmpty()
        && !hasWaitingCalls
        && context.scheduler.getMonotonicNanos() - lastWriteNanos > IDLE_NANOS;
  }

  /** A client that resends has calls pending, even before they arrive on this socket. */
  @Override
  boolean isUrgent() {
    return !sends.isEmpty() || !queries.isEmpty() || hasWaitingCalls || initialResendAgeMillis > 0;
  }

  @Override
  boolean isResuming() {
    return lastPosition.sequence() > 0;
  }

  private void expediteAttachment() {
    if (sends.size() + queries.size() == 1) {
      expediteLookup();
    }
    endIdleDelay();
  }

  private void endIdleDelay() {
    if (idleReattachment != null) {
      idleReattachment.cancel();
      idleReattachment = null;
      retry();
    }
  }

  @Override
  boolean isInputWindowFull() {
    return exceedsWindow(sends.size()) || queries.size() >= MAX_UNANSWERED_QUERIES;
  }

  @Override
  void handleEnded() {
    mobility.handleEnded();
    if (presenceFilter != null) {
      presenceFilter.close();
      presenceFilter = null;
    }
    sends.close();
    queries.close();
    deferredQueries = null;
  }

  @Override
  void reportFailure(HostError error) {
    mobility.handleFailure(error);
    // An earlier owner may have applied the unanswered Sends, whatever the current one says.
    boolean mayBeApplied = !sends.isEmpty() || interruptedThrough > 0;
    sendGatewayFrame(
        new ServerFrame.Close(mayBeApplied ? error.withOutcome(Outcome.UNKNOWN) : error));
  }
}
