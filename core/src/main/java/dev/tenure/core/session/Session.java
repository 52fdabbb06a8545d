package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner's end of one attached socket.
 *
 * <p>Invariant: {@code state} is what has passed the output gate. The frames that arrive before the
 * client's positions are checked (R15) are held, so that none of a diverged client runs.
 *
 * <p>Thread: the object's shard. Turns read the attachment, the principal and {@link #isEnded}, and
 * set the connection id, its order and {@code lastNumberAtOpen}.
 */
public final class Session implements SessionInput {
  public static final HostError REPLACED =
      HostError.of(ErrorCode.CONNECTION_REPLACED, "another socket of this client is connected");

  private static final long RETRY_AFTER_MILLIS = 50;
  private static final long HELD_FRAME_OVERHEAD_BYTES = 64;
  private static final int MAX_HELD_FRAME_COUNT = 2 * Limits.MAX_UNCONFIRMED_SENDS;

  final SessionWriter writer;
  final Relay relay;
  Roster.@Nullable Page rosterPage;

  private final SessionTable table;
  private final SessionHandler handler;
  private final Runnable removeFromCensus;
  private final long id;
  private final String path;
  private final String query;
  private final @Nullable String clientId;
  private final boolean acceptsErasedReplies;

  private volatile Principal principal;
  private volatile long connectionId;
  private volatile @Nullable OpenOrder openOrder;
  private volatile long lastNumberAtOpen;
  private @Nullable LongConsumer activationCallback;
  private @Nullable Runnable endListener;
  private ConnectionState state = ConnectionState.INITIAL;
  private List<ClientFrame.Mirror> mirrors = List.of();

  /** Until the first state, the prefixes to which an earlier socket or owner had subscribed. */
  private List<String> continuedPrefixes = List.of();

  /** No current subscription of the connection has started after this write. */
  private long subscribedSequence;

  /** That of the Hello, until the first state. A turn reads it. */
  private volatile @Nullable SubscriptionTicket ticket;

  private boolean isTicketUnfenced;

  private @Nullable ChargedQueue<ClientFrame> heldInput;
  private @Nullable EphemeralSender ephemerals;
  private boolean isAccepted;
  private boolean hasEndedSubscription;
  private volatile boolean isEnded;

  /** After a full mailbox, the Sends above this number are dropped until it arrives again. */
  private long resendNumber = Long.MAX_VALUE;

  /** The last number that a turn has asked for. It outlives the turns' runtime. */
  private long requestedNumber;

  Session(
      SessionTable table,
      SessionHandler handler,
      SessionAttachment attachment,
      SessionOutput output,
      Relay relay) {
    this.table = table;
    this.handler = handler;
    this.id = attachment.connectionId();
    this.path = attachment.path();
    this.query = attachment.query();
    this.clientId = attachment.hello() == null ? null : attachment.hello().clientId();
    this.acceptsErasedReplies =
        attachment.hello() != null && attachment.hello().acceptsErasedReplies();
    this.ticket =
        attachment.hello() == null
            ? null
            : SubscriptionTicket.tryDecode(attachment.hello().subscriptionTicket());
    this.principal = attachment.principal();
    this.relay = relay;
    heldInput =
        new ChargedQueue<>(
            table.context.memory(),
            MemoryPurpose.MAILBOX::selectBySize,
            Session::getHeapBytes,
            _ -> {});
    writer = new SessionWriter(table.context, table.objectId, output);
    removeFromCensus =
        table.context.census().addSocket(table.objectId, relay.getProcessId(), isPlain());
  }

  @Override
  public void handleFrame(ClientFrame frame) {
    if (isEnded) {
      return;
    }
    if (frame instanceof ClientFrame.Ephemeral ephemeral) {
      handleEphemeral(ephemeral);
    } else if (frame instanceof ClientFrame.Activate activate) {
      handleActivate(activate);
    } else if (heldInput != null) {
      holdFrame(heldInput, frame);
    } else if (frame instanceof ClientFrame.Send send) {
      handleSend(send);

    } else if (frame instanceof ClientFrame.Query request && !handler.offerQuery(this, request)) {
      writer.sendFrame(new ServerFrame.QueryError(request.id(), handler.createOverloadError()), 0);
    }
  }

  @Override
  public void handlePlainMessage(PlainMessage message) {
    if (isAccepted && state.isEphemeral(message)) {
      table.publishPlainEphemeral(this, message);
      acknowledgePlainMessage();
    } else if (!isEnded && !handler.offerPlainMessage(this, message)) {
      fail(handler.createOverloadError());
    }
  }

  @Override
  public void handlePrincipalRefreshed(Principal refreshed) {
    principal = refreshed;
    handler.handlePrincipalRefreshed(this);
  }

  @Override
  public void handlePiecesTaken(int byteCount) {
    writer.handlePiecesTaken(byteCount);
  }

  @Override
  public void handleClosed(boolean mayResume) {
    end(mayResume ? SessionEnd.LINK_LOST : SessionEnd.CLOSED, null);
  }

  /** Passes the {@code connectionId} of this standby socket's Activate to {@code callback}. */
  public void awaitActivation(LongConsumer callback) {
    activationCallback = callback;
  }

  public boolean isAwaitingActivation() {
    return activationCallback != null;
  }

  /** Replaces the task that runs when this session ends. */
  public void setEndListener(Runnable listener) {
    endListener = listener;
  }

  /** Queues the open with {@code offerOpen}, and then the frames that were held. */
  public void open(BooleanSupplier offerOpen, List<ClientFrame.Mirror> validMirrors) {
    ChargedQueue<ClientFrame> held = heldInput;
    if (isEnded || held == null) {
      return;
    }
    if (!offerOpen.getAsBoolean()) {
      fail(handler.createOverloadError().withOutcome(Outcome.UNKNOWN));
      return;
    }
    heldInput = null;
    mirrors = validMirrors;
    held.drain(this::handleFrame);
  }

  public void accept(Position position) {
    if (isEnded) {
      return;
    }
    isAccepted = true;
    if (!isPlain()) {
      writer.sendFrame(
          new ServerFrame.Welcome(
              connectionId,
              position,
              table.context.node().cluster().getLocalPeer().name(),
              table.context.ownerUrl(),
              principal.name(),
              handler.getDeletedEpoch()),
          0);
    }
    table.handleAccepted(this);
    if (ephemerals != null) {
      // Deferred, because the transaction that accepts the session may also forbid them.
      table.context.scheduler().defer(this::publishHeldEphemerals);
    }
  }

  /**
   * Makes a committed change visible. {@code snapshot} is the state for new subscriptions, and
   * {@code savedPosition} is null if the connection cannot resume.
   */
  public void applyState(
      ConnectionState newState, StateSnapshot snapshot, @Nullable Position savedPosition) {
    if (!isAccepted()) {
      return;
    }
    ConnectionState oldState = state;
    state = newState;
    if (savedPosition != null) {
      saveState(savedPosition);
    }
    if (!Arrays.equals(newState.ephemeralPrefix(), oldState.ephemeralPrefix())) {
      boolean getsEphemerals = newState.ephemeralPrefix().length > 0;
      writer.sendEvent(new SessionEvent.PrefixesChanged(getsEphemerals ? List.of("") : List.of()));
    }
    if (hasEndedSubscription || !newState.prefixes().equals(oldState.prefixes())) {
      hasEndedSubscription = false;
      Subscriptions subscriptions = table.getSubscriptions();
      subscriptions.replacePrefixes(
          writer, oldState.prefixes(), newState.prefixes(), snapshot.getPosition());
      List<String> added =
          newState.prefixes().stream()
              .filter(prefix -> !oldState.prefixes().contains(prefix))
              .toList();
      OptionalLong interrupted =
          table.interruptedSubscriptions.removeEntry(this, newState.prefixes());
      if (!continuedPrefixes.containsAll(added)) {
        subscribedSequence =
            interrupted.orElseGet(
                () -> redeemTicket(newState.prefixes()).orElse(snapshot.getPosition().sequence()));
      }
      subscriptions.synchronizePrefixes(
          writer, added, mirrors, subscribedSequence, snapshot, this::fail);
      // After any State, none of the client's mirrors is live until its next Synced.
      newState.prefixes().stream()
          .filter(oldState.prefixes()::contains)
          .forEach(
              prefix ->
                  writer.sendFrame(new ServerFrame.Synced(prefix, snapshot.getPosition()), 0));
    }
    if (ticket != null && newState.prefixes().isEmpty()) {
      forgetSubscriptions();
    }
    ticket = null;
    mirrors = List.of();
    continuedPrefixes = List.of();
    if (!Arrays.equals(newState.presence(), oldState.presence())) {
      table.announcePresence(this, newState.presence());
    }
  }

  /** Tells the gateway that the current state is that of {@code position}. */
  public void saveState(Position position) {
    if (isAccepted && !isPlain()) {
      writer.sendEvent(
          new SessionEvent.StateSaved(
              new SavedConnection(connectionId, position, state, openOrder, lastNumberAtOpen)
                  .encode()));
    }
  }

  /** Ends a subscription after the write at {@code position}, ahead of {@link #applyState}. */
  public void unsubscribe(String prefix, Position position) {
    List<String> oldPrefixes = state.prefixes();
    if (isAccepted() && oldPrefixes.contains(prefix)) {
      hasEndedSubscription = true;
      state =
          state.withPrefixes(oldPrefixes.stream().filter(other -> !other.equals(prefix)).toList());
      table.getSubscriptions().replacePrefixes(writer, oldPrefixes, state.prefixes(), position);
    }
  }

  /** Ends all output but the session's own, ahead of {@link #close}. */
  public void leaveFanOut() {
    if (isAccepted) {
      isAccepted = false;
      table.interruptedSubscriptions.addEntry(this, state.prefixes(), subscribedSequence);
      table.removeReader(this);
      writer.sendEvent(new SessionEvent.FeedLeft());
    }
  }

  /** Closes a socket whose client has a newer one, after the output that is already queued. */
  public void retire() {
    leaveFanOut();
    table.hideFromJoiners(this);
    writer.runAfterTransfers(() -> fail(REPLACED));
  }

  /** Entitles this session to all changes since {@code saved}. Precedes {@link #applyState}. */
  public void continueSubscriptions(SavedConnection saved) {
    continuedPrefixes = saved.state().prefixes();
    subscribedSequence = saved.position().sequence();
  }

  /** Returns the Hello's ticket, whose signature is not checked yet. */
  public @Nullable SubscriptionTicket getTicket() {
    return ticket;
  }

  /** Notes that the ticket's connection has not changed since. Precedes {@link #applyState}. */
  public void markTicketUnfenced() {
    isTicketUnfenced = true;
  }

  /** Returns where the subscription to {@code prefixes} began, if the ticket shows that. */
  private OptionalLong redeemTicket(List<String> prefixes) {
    SubscriptionTicket presented = ticket;
    if (presented == null || !isTicketUnfenced) {
      return OptionalLong.empty();
    }
    PeerProfiles.Profile issuer =
        table.context.node().cluster().getProfiles().findProfile(presented.issuerId());
    var subject =
        new SubscriptionTicket.Subject(table.objectId, principal.name(), getClientId(), prefixes);
    if (issuer == null
        || table.context.scheduler().getWallMillis() >= presented.expiresMillis()
        || presented.position().epoch() <= handler.getDeletedEpoch()
        || !table.interruptedSubscriptions.acceptsTicket(this)
        || !presented.isSignedFor(issuer.ticketKey(), subject)) {
      return OptionalLong.empty();
    }
    table.context.events().recordEvent("subscription_ticket_redeemed");
    return OptionalLong.of(presented.position().sequence());
  }

  /** Takes over the subscriptions of {@code predecessor}, and its presence without a frame. */
  public void inheritConnection(Session predecessor) {
    continuedPrefixes = predecessor.state.prefixes();
    subscribedSequence = predecessor.subscribedSequence;
    table.context.census().recordMove(table.objectId, relay.getProcessId());
    byte[] presence = predecessor.state.presence();
    if (presence != null) {
      state = state.withPresence(presence);
      table.addToRoster(this);
    }
  }

  public void requestResend(long number) {
    requestedNumber = number;
    sendRetry(number);
  }

  /** Asks for the Send {@code expectedNumber} once, however many later ones have arrived. */
  public void reportGap(long expectedNumber) {
    if (expectedNumber != requestedNumber) {
      requestResend(expectedNumber);
    }
  }

  /** Closes the socket after the output that is already queued. */
  public void close(int code, String reason) {
    leaveFanOut();
    forgetSubscriptions();
    writer.runAfterTransfers(() -> end(SessionEnd.CLOSED, new SessionEvent.Closed(code, reason)));
  }

  /** Closes the socket at once. Answers that were still queued leave their outcome unknown. */
  public void fail(HostError error) {
    end(SessionEnd.FAILED, new SessionEvent.Failed(error));
    if (!error.isRetryable()) {
      forgetSubscriptions();
    }
  }

  /** Makes the client's next socket a new subscriber. */
  public void forgetSubscriptions() {
    table.interruptedSubscriptions.forgetClient(this);
  }

  public void endAsDiverged(Position survivingPosition) {
    EncodedFrame frame = EncodedFrame.encode(new ServerFrame.Diverged(survivingPosition));
    end(SessionEnd.CLOSED, new SessionEvent.Frame(frame, false));
  }

  /** Ends this attachment of a socket that lives on. */
  public void detach() {
    end(SessionEnd.DETACHED, new SessionEvent.Detached());
  }

  /** Returns the id of the socket, by which routing knows it. */
  public long getId() {
    return id;
  }

  /** Returns the id that the application and the clients see, which outlives a move. */
  public long getConnectionId() {
    return connectionId;
  }

  public OpenOrder getOpenOrder() {
    return Objects.requireNonNull(openOrder, "the session has no connection");
  }

  /**
   * Precedes {@link #accept}. Without {@code order}, the connection is the last of {@code epoch}.
   */
  public void setConnection(long connectionId, @Nullable OpenOrder order, long epoch) {
    this.connectionId = connectionId;
    if (openOrder == null) {
      openOrder = order != null ? order : new OpenOrder(epoch, table.openCount.incrementAndGet());
    }
  }

  /** Returns the client's last applied Send as of this socket's open, or 0. */
  public long getLastNumberAtOpen() {
    return lastNumberAtOpen;
  }

  public void setLastNumberAtOpen(long number) {
    lastNumberAtOpen = number;
  }

  public String getClientId() {
    return Objects.requireNonNull(clientId, "a plain socket has no client id");
  }

  public boolean acceptsErasedReplies() {
    return acceptsErasedReplies;
  }

  public boolean isPlain() {
    return clientId == null;
  }

  boolean isAccepted() {
    return isAccepted;
  }

  public boolean isEnded() {
    return isEnded;
  }

  public Principal getPrincipal() {
    return principal;
  }

  ConnectionState getState() {
    return state;
  }

  /** Sends a frame that has passed the output gate. */
  public void sendFrame(ServerFrame frame, int payloadBytes) {
    // The client does not repeat a refused Send whose earlier copy is answered.
    if ((frame instanceof ServerFrame.Confirm confirm && confirm.number() == resendNumber)
        || (frame instanceof ServerFrame.Reject reject && reject.number() == resendNumber)) {
      resendNumber++;
    }
    writer.sendFrame(frame, payloadBytes);
  }

  public void sendPlainFrame(EncodedFrame frame) {
    writer.sendEvent(new SessionEvent.Frame(frame, false));
  }

  /** Later output waits until the client has read {@code message}. */
  public void sendLargeMessage(LargeMessage message) {
    if (!isEnded) {
      var lost = HostError.of(ErrorCode.UNAVAILABLE, "the object was reset during a message");
      writer.addTransfer(
          new MessageTransfer(message, table.context.limits().pieceBytes(), () -> fail(lost)));
    }
  }

  public void acknowledgePlainMessage() {
    writer.sendEvent(new SessionEvent.PlainAcknowledged());
  }

  public Request createRequest() {
    return new Request("GET", path, query, Map.of(), new byte[0]);
  }

  private void handleActivate(ClientFrame.Activate activate) {
    LongConsumer callback = activationCallback;
    activationCallback = null;
    if (callback != null) {
      callback.accept(activate.connectionId());
    }
  }

  private void handleEphemeral(ClientFrame.Ephemeral frame) {
    if (ephemerals == null) {
      ephemerals = new EphemeralSender(table.context.memory());
    }
    if (!ephemerals.tryUseChannel(frame.channel())) {
      String message =
          "a connection uses at most %d ephemeral channels"
              .formatted(EphemeralSender.MAX_CHANNEL_COUNT);
      fail(HostError.of(ErrorCode.LIMIT_EXCEEDED, message).withOutcome(Outcome.UNKNOWN));
    } else if (isAccepted) {
      ephemerals.dropHeldFrame(frame.channel());
      table.publishEphemeral(this, frame);
    } else {
      ephemerals.holdFrame(frame);
    }
  }

  private void publishHeldEphemerals() {
    if (ephemerals != null) {
      ephemerals.takeHeldFrames().forEach(frame -> table.publishEphemeral(this, frame));
    }
  }

  private void handleSend(ClientFrame.Send send) {
    if (send.number() > resendNumber || isEnded) {
      return;
    }
    if (handler.offerSend(this, send)) {
      resendNumber = Long.MAX_VALUE;
    } else {
      resendNumber = send.number();
      sendRetry(resendNumber);
    }
  }

  private void sendRetry(long number) {
    var retry = new ServerFrame.Retry(number, RETRY_AFTER_MILLIS, ErrorCode.OVERLOADED.getCode());
    writer.sendFrame(retry, 0);
  }

  /** The gateway's reservation does not cover {@code frame}, because it may be another node's. */
  private void holdFrame(ChargedQueue<ClientFrame> held, ClientFrame frame) {
    if (held.size() < MAX_HELD_FRAME_COUNT && held.hasRoomFor(frame)) {
      held.addLast(frame);
    } else {
      fail(handler.createOverloadError());
    }
  }

  private static long getHeapBytes(ClientFrame frame) {
    return HELD_FRAME_OVERHEAD_BYTES
        + switch (frame) {
          case ClientFrame.Send send -> send.payload().length;
          case ClientFrame.Query request -> request.payload().length;
          default -> 0;
        };
  }

  private void end(SessionEnd cause, @Nullable SessionEvent lastEvent) {
    if (isEnded) {
      return;
    }
    isEnded = true;
    try {
      writer.end(lastEvent);
    } finally {
      leaveTable(cause);
    }
  }

  private void leaveTable(SessionEnd cause) {
    leaveFanOut();
    publishHeldEphemerals();
    removeFromCensus.run();
    table.remove(this);
    if (endListener != null) {
      table.context.scheduler().defer(endListener);
    }
    if (heldInput == null) {
      handler.handleEnded(this, cause);
    } else {
      heldInput.close();
    }
  }
}
