package dev.tenure.client.protocol;

import dev.tenure.api.Position;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameValidator;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client side of tenure.v1 for one object, across any number of sockets. It does no I/O and
 * reads no clock, so the same class runs over Netty and in a simulation.
 *
 * <p>Invariant: each call gets exactly one result, and accepted writes get theirs in the order of
 * the calls. A write keeps its client id and number over all resends, so it is applied once (P6).
 * Calls are sent only after a Welcome, so a socket that is refused has carried none, all of them
 * run as the principal of the first Welcome, and none counts against the input that an admission
 * holds.
 *
 * <p>Thread: any single thread. The caller bounds the number of pending calls.
 */
public final class ClientSession {
  private record PendingQuery(ClientFrame.Query frame, Consumer<CallResult> callback) {}

  /** The code with which a session ends if a token belongs to another principal than the first. */
  public static final String PRINCIPAL_CHANGED = "principal_changed";

  /** After any other final error, the user may not be allowed to read what the mirrors hold. */
  private static final Set<ErrorCode> MIRROR_KEEPING_CODES =
      Set.of(
          ErrorCode.BAD_REQUEST,
          ErrorCode.PROTOCOL_ERROR,
          ErrorCode.TOO_LARGE,
          ErrorCode.LIMIT_EXCEEDED,
          ErrorCode.UNKNOWN_TYPE,
          ErrorCode.HANDLER_FAILED,
          ErrorCode.HANDLER_TIMEOUT,
          ErrorCode.CORRUPT_DATA);

  /** This many writes are worth a packet, and do not wait for the Window's interval. */
  private static final int FULL_BATCH_WRITE_COUNT = 8;

  private static final int INTERVALS_PER_EPHEMERAL = 8;

  private final SessionTransport transport;
  private final BatchPacer writePacer;
  private final BatchPacer ephemeralPacer;
  private final SessionListener listener;
  private final MirrorSet mirrors;
  private final LostPositions lostPositions = new LostPositions();
  private final VerifiedPositions verifiedPositions = new VerifiedPositions();
  private final Map<Long, PendingQuery> queries = new LinkedHashMap<>(4);
  private final Map<String, ClientFrame> latestEphemerals = new LinkedHashMap<>(4);
  private final ArrayDeque<ClientFrame> controlFrames = new ArrayDeque<>(4);

  private WriteQueue writes = new WriteQueue();
  private String clientId;

  /** The last id under which the object may have a connection of this client, or empty. */
  private String connectedClientId = "";

  /** Empty until a Welcome states it. */
  private String principalName = "";

  private Position lastPosition = Position.START;
  private ClientFrame.@Nullable Hello pendingHello;
  private @Nullable HostError terminalError;
  private long nextQueryId = 1;
  private long socketGeneration;
  private long intervalMillis;
  private byte[] subscriptionTicket = new byte[0];
  private boolean connected;
  private boolean welcomed;
  private boolean hasAnnouncedWrites;
  private boolean writesPaused;

  /**
   * Creates a disconnected session.
   *
   * @param retainsValues false to track only the mirrors' positions, not their entries
   */
  public ClientSession(
      SessionTransport transport, SessionListener listener, boolean retainsValues) {
    this.transport = transport;
    this.writePacer = new BatchPacer(transport, this::requestFlush);
    this.ephemeralPacer = new BatchPacer(transport, this::requestFlush);
    this.listener = listener;
    this.mirrors = new MirrorSet(retainsValues);
    this.clientId = transport.createClientId();
  }

  /** Queues a write, also while disconnected. {@code payload} must not be modified afterwards. */
  public void send(byte[] payload, Consumer<CallResult> callback) {
    send(payload, _ -> {}, callback);
  }

  /**
   * Also calls {@code onAbandoned} if the write fails without an answer: before its own {@code
   * callback}, and before that of any write that fails together with it.
   */
  public void send(byte[] payload, Consumer<HostError> onAbandoned, Consumer<CallResult> callback) {
    if (admitCall(payload, onAbandoned, callback)) {
      writes.add(payload, onAbandoned, callback);
      requestFlush();
    }
  }

  /** Queues a read-only call. It sees every write that was confirmed before this call. */
  public void query(byte[] payload, Consumer<CallResult> callback) {
    if (admitCall(payload, _ -> {}, callback)) {
      var frame = new ClientFrame.Query(nextQueryId++, payload);
      queries.put(frame.id(), new PendingQuery(frame, callback));
      if (welcomed) {
        controlFrames.add(frame);
      }
      requestFlush();
    }
  }

  /** Replaces any unsent message of {@code channel}. Does nothing while disconnected. */
  public void sendEphemeral(String channel, byte[] payload) {
    if (connected) {
      latestEphemerals.put(channel, new ClientFrame.Ephemeral(channel, payload));
      requestFlush();
    }
  }

  /** Sends a Ping or a Refresh on the current socket. Does nothing while disconnected. */
  public void sendControlFrame(ClientFrame frame) {
    if (connected) {
      controlFrames.add(frame);
      requestFlush();
    }
  }

  /** Ends the session, and fails its pending calls with {@code error}. */
  public void close(HostError error) {
    if (terminalError != null) {
      return;
    }
    terminalError = error;
    transport.disconnect();
    resetSocketState();
    writes.failAll(error);
    var failure = new CallResult.Failed(error.withOutcome(Outcome.REFUSED));
    List.copyOf(queries.keySet()).forEach(id -> completeQuery(id, failure));
  }

  /** Reports that a socket has opened. */
  public void handleConnected(String token) {
    handleHelloSent();
    pendingHello = createHello(token, false, false, 0, 0);
  }

  /** Returns the Hello for a new socket. It is valid until the next frame is handled. */
  public ClientFrame.Hello createHello(
      String token, boolean isStandby, boolean isMovable, long moveTicket, long socketId) {
    return new ClientFrame.Hello(
        clientId,
        token,
        lastPosition,
        writes.getConfirmedThrough(),
        writes.getResendAgeMillis(transport.getTimeMillis()),
        mirrors.listPositions(),
        connectedClientId.equals(clientId) ? "" : connectedClientId,
        isStandby,
        isMovable,
        moveTicket,
        true,
        socketId,
        false,
        false,
        subscriptionTicket);
  }

  /** Like {@link #handleConnected}, for a socket on which the transport has sent the Hello. */
  public void handleHelloSent() {
    resetSocketState();
    connected = true;
    requestFlush();
  }

  /** Reports that the connection has moved to another socket, whose Welcome follows. */
  public void handleMoved() {
    var unsentEphemerals = new LinkedHashMap<>(latestEphemerals);
    handleHelloSent();
    latestEphemerals.putAll(unsentEphemerals);
  }

  /** Reports that the socket was lost. The transport reconnects by itself. */
  public void handleDisconnected(String reason) {
    boolean wasConnected = connected;
    resetSocketState();
    if (wasConnected) {
      listener.onDisconnected(reason);
    }
  }

  /** Reports a refusal that no retry can fix, in a Close frame or in the HTTP upgrade. */
  public void handleRefusal(HostError error) {
    if (MIRROR_KEEPING_CODES.stream().noneMatch(error::hasCode)) {
      mirrors.clear();
    }
    close(error);
    listener.onFailed(error);
  }

  /** Reports a frame that could not be decoded or was not expected. */
  public void handleProtocolViolation(String description) {
    listener.onProtocolViolation(description);
    reconnect(0, description);
  }

  /** Returns the next frame to write to the socket, or null. */
  public @Nullable ClientFrame pollFrame() {
    if (!connected) {
      return null;
    }
    ClientFrame frame = pendingHello;
    pendingHello = null;
    if (frame == null) {
      frame = controlFrames.poll();
    }
    if (frame == null && !welcomed && !hasAnnouncedWrites && getPendingCallCount() > 0) {
      hasAnnouncedWrites = true;
      frame = new ClientFrame.Ping(0, true);
    }
    return frame != null ? frame : pollPacedFrame();
  }

  private @Nullable ClientFrame pollPacedFrame() {
    if (writes.getWaitingCount() >= FULL_BATCH_WRITE_COUNT) {
      writePacer.release();
    }
    if (writePacer.isHolding()) {
      return null;
    }
    ClientFrame send = welcomed && !writesPaused ? writes.pollSend(transport) : null;
    if (send != null) {
      writePacer.recordFrame();
      return send;
    }
    if (!latestEphemerals.isEmpty() && !ephemeralPacer.isHolding()) {
      ephemeralPacer.recordFrame();
      return latestEphemerals.remove(latestEphemerals.keySet().iterator().next());
    }
    writePacer.finishBatch(intervalMillis);
    ephemeralPacer.finishBatch(INTERVALS_PER_EPHEMERAL * intervalMillis);
    return null;
  }

  /** Processes a frame of the current socket. */
  public void handleFrame(ServerFrame frame) {
    switch (frame) {
      case ServerFrame.Confirm(long number, Position position, byte[] reply, boolean isErased) ->
          completeWrite(
              number,
              position,
              isErased
                  ? new CallResult.ReplyErased(position)
                  : new CallResult.Success(position, reply));
      case ServerFrame.Change change -> {
        observePosition(change.position());
        if (!mirrors.applyChange(change)) {
          // Prefixes catch up together, from the oldest of their positions.
          listener.onSkippedChange(change);
          return;
        }
      }
      case ServerFrame.EphemeralFrom _,
          ServerFrame.Message _,
          ServerFrame.Presence _,
          ServerFrame.Ready _,
          ServerFrame.Move _,
          ServerFrame.Route _,
          ServerFrame.Pong _ -> {}
      case ServerFrame.Reject(long number, Position position, String code, String message) ->
          completeWrite(
              number,
              position,
              new CallResult.Rejected(position, new HostError(code, Outcome.REFUSED, message, 0)));
      case ServerFrame.Welcome welcome -> {
        if (!tryAttach(welcome)) {
          return;
        }
      }
      case ServerFrame.SubscriptionTicket(byte[] ticket) -> {
        subscriptionTicket = ticket;
        return;
      }
      case ServerFrame.Retry retry -> pauseWrites(retry);
      case ServerFrame.Window(long size, long newIntervalMillis) -> {
        intervalMillis = newIntervalMillis;
        writes.setWindowSize(size);
        requestFlush();
      }
      case ServerFrame.Answer(long id, Position position, byte[] reply) -> {
        observePosition(position);
        completeQuery(id, new CallResult.Success(position, reply));
      }
      case ServerFrame.QueryError(long id, HostError error) -> handleQueryError(id, error);
      case ServerFrame.State piece -> {
        observePosition(piece.position());
        if (!mirrors.applyState(piece)) {
          handleProtocolViolation("State without a first piece: prefix=" + piece.prefix());
        }
      }
      case ServerFrame.Synced synced -> {
        observePosition(synced.position());
        if (!mirrors.applySynced(synced)) {
          handleProtocolViolation("Synced without a State: prefix=" + synced.prefix());
        }
      }
      case ServerFrame.Diverged(Position survivingPosition) -> handleDiverged(survivingPosition);
      case ServerFrame.Close(HostError error) -> handleClose(error);
    }
    listener.onFrame(frame);
  }

  /** Returns the mirror of {@code prefix}, or null until its first State is complete. */
  public @Nullable Mirror findMirror(String prefix) {
    return mirrors.find(prefix);
  }

  /** Returns the highest position that this client has seen. */
  public Position getLastPosition() {
    return lastPosition;
  }

  /** Returns whether a divergence of this session has removed {@code position} from the history. */
  public boolean isLost(Position position) {
    return lostPositions.contains(position);
  }

  /** Returns whether the object has shown {@code position} to be in its history. */
  public boolean isVerified(Position position) {
    return verifiedPositions.contains(position);
  }

  /** Records that the object has confirmed {@code position} on another socket. */
  public void markVerified(Position position) {
    verifiedPositions.add(position);
  }

  /** Returns why the session has ended, or null if it has not. */
  public @Nullable HostError getTerminalError() {
    return terminalError;
  }

  public boolean hasPendingWrites() {
    return writes.size() > 0;
  }

  public int getPendingCallCount() {
    return writes.size() + queries.size();
  }

  /** Returns whether a new write would wait because the node takes no more at present. */
  public boolean isThrottled() {
    return writesPaused || writes.isWindowFull();
  }

  /** Returns whether the current socket is attached to the object. */
  public boolean isAttached() {
    return welcomed;
  }

  private boolean admitCall(
      byte[] payload, Consumer<HostError> onRefused, Consumer<CallResult> callback) {
    HostError error = terminalError;
    if (error == null && payload.length > Limits.MAX_MESSAGE_BYTES) {
      error = ClientFrameValidator.findViolation(new ClientFrame.Query(0, payload));
    }
    if (error != null) {
      HostError refusal = error.withOutcome(Outcome.REFUSED);
      onRefused.accept(refusal);
      callback.accept(new CallResult.Failed(refusal));
    }
    return error == null;
  }

  private boolean tryAttach(ServerFrame.Welcome welcome) {
    if (principalName.isEmpty()) {
      principalName = welcome.principal();
    } else if (!welcome.principal().isEmpty() && !welcome.principal().equals(principalName)) {
      String message =
          "the connection belongs to the principal '%s', but its token is that of '%s'"
              .formatted(principalName, welcome.principal());
      handleRefusal(new HostError(PRINCIPAL_CHANGED, Outcome.REFUSED, message, 0));
      return false;
    }
    if (!welcomed) {
      queries.values().forEach(query -> controlFrames.add(query.frame()));
    }
    welcomed = true;
    connectedClientId = clientId;
    observePosition(welcome.position());
    mirrors.restartSubscriptions();
    requestFlush();
    return true;
  }

  private void completeWrite(long number, Position position, CallResult result) {
    long expectedNumber = writes.getConfirmedThrough() + 1;
    if (number < expectedNumber) {
      return;
    }
    if (number > expectedNumber || number > writes.getSentThrough()) {
      handleProtocolViolation(
          "answer out of order: number=%d, expectedNumber=%d, sentThrough=%d"
              .formatted(number, expectedNumber, writes.getSentThrough()));
      return;
    }
    observePosition(position);
    if (result instanceof CallResult.Success) {
      mirrors.markConfirmed(position);
    }
    writes.completeNext(result);
    if (writes.getWaitingCount() > 0) {
      requestFlush();
    }
  }

  private void pauseWrites(ServerFrame.Retry retry) {
    if (retry.fromNumber() <= writes.getConfirmedThrough()) {
      reconnect(0, "the object has forgotten the answered write " + retry.fromNumber());
      return;
    }
    writes.rewindTo(retry.fromNumber());
    if (!writesPaused) {
      writesPaused = true;
      scheduleOnSocket(
          retry.retryAfterMillis(),
          () -> {
            writesPaused = false;
            requestFlush();
          });
    }
  }

  private void completeQuery(long id, CallResult result) {
    PendingQuery query = queries.remove(id);
    if (query != null) {
      query.callback().accept(result);
    }
  }

  private void handleQueryError(long id, HostError error) {
    PendingQuery query = queries.get(id);
    if (query != null && error.isRetryable()) {
      scheduleOnSocket(error.retryAfterMillis(), () -> sendControlFrame(query.frame()));
    } else {
      completeQuery(id, new CallResult.Failed(error));
    }
  }

  private void handleDiverged(Position survivingPosition) {
    String message =
        "position %s is not in the object's history, which continues from %s"
            .formatted(lastPosition, survivingPosition);
    lostPositions.recordDivergence(lastPosition, survivingPosition);
    verifiedPositions.clear();
    verifiedPositions.add(survivingPosition);
    lastPosition = Position.START;
    mirrors.clear();
    replaceClientId(HostError.of(ErrorCode.HISTORY_DIVERGED, message));
    listener.onDiverged(survivingPosition);
  }

  private void handleClose(HostError error) {
    if (error.hasCode(ErrorCode.DEDUPLICATION_EXPIRED)) {
      replaceClientId(error);
    } else if (error.isRetryable()) {
      reconnect(error.retryAfterMillis(), error.code() + ": " + error.message());
    } else {
      handleRefusal(error);
    }
  }

  /** Fails all pending writes, the unsent ones too, as they may depend on the earlier ones. */
  private void replaceClientId(HostError error) {
    WriteQueue abandoned = writes;
    writes = new WriteQueue();
    clientId = transport.createClientId();
    reconnect(0, error.message());
    abandoned.failAll(error);
  }

  private void reconnect(long minimumDelayMillis, String reason) {
    transport.reconnect(minimumDelayMillis);
    handleDisconnected(reason);
  }

  private void resetSocketState() {
    socketGeneration++;
    connected = false;
    welcomed = false;
    hasAnnouncedWrites = false;
    writesPaused = false;
    intervalMillis = 0;
    writePacer.release();
    ephemeralPacer.release();
    pendingHello = null;
    controlFrames.clear();
    latestEphemerals.clear();
    mirrors.restartSubscriptions();
    writes.rewindTo(0);
    writes.setWindowSize(Limits.MAX_UNCONFIRMED_SENDS);
  }

  private void scheduleOnSocket(long delayMillis, Runnable task) {
    long generation = socketGeneration;
    transport.schedule(
        delayMillis,
        () -> {
          if (generation == socketGeneration) {
            task.run();
          }
        });
  }

  private void observePosition(Position position) {
    lostPositions.recordPositionInHistory(position);
    verifiedPositions.add(position);
    if (position.sequence() > lastPosition.sequence()) {
      lastPosition = position;
    }
  }

  private void requestFlush() {
    if (connected) {
      transport.requestFlush();
    }
  }
}
