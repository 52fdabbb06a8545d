package dev.tenure.client;

import dev.tenure.api.Position;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.ClientSession;
import dev.tenure.client.transport.SessionDriver;
import dev.tenure.client.transport.TransportOptions;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameValidator;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A connection to one object that outlives sockets, nodes and owners.
 *
 * <p>Invariant: writes are applied once each, in the order of the {@link #send} calls. A pending
 * write that gets no answer is held until the application resends or discards it.
 *
 * <p>Thread: any thread may call it. Futures complete on the connection's I/O thread, so their
 * dependent actions must not block.
 */
public final class ObjectConnection implements AutoCloseable {
  /** Approximates the heap that a pending call takes beyond its payload. */
  private static final int CALL_OVERHEAD_BYTES = 192;

  /** Ends the wait for an I/O thread whose listener waits for the caller. */
  private static final long CLOSE_TIMEOUT_MILLIS = 5000;

  private static final HostError THROTTLED =
      HostError.of(ErrorCode.OVERLOADED, "the node accepts no more writes on this connection now");

  private final EventLoop eventLoop;
  private final ListenerAdapter adapter;
  private final SessionDriver driver;
  private final ClientSession session;
  private final long maxPendingBytes;
  private final Consumer<ObjectConnection> onClosed;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final Map<String, byte[]> latestEphemerals = new ConcurrentHashMap<>();
  private final MirrorReads mirrorReads;
  private final HeldWrites heldWrites = new HeldWrites();
  private final Promise<Boolean> closePromise;
  private volatile boolean isCloseRequested;
  private volatile boolean isEnded;
  private boolean isHoldReportDue;

  ObjectConnection(
      EventLoop eventLoop,
      TransportOptions options,
      String requestTarget,
      ObjectListener listener,
      long maxPendingBytes,
      Consumer<ObjectConnection> onClosed) {
    this.eventLoop = eventLoop;
    this.maxPendingBytes = maxPendingBytes;
    this.onClosed = onClosed;
    this.closePromise = eventLoop.newPromise();
    this.adapter = new ListenerAdapter(listener, this::handleProgress, eventLoop);
    this.driver = new SessionDriver(eventLoop, options, requestTarget, adapter, true);
    this.session = driver.getSession();
    this.mirrorReads = new MirrorReads(driver);
  }

  /**
   * Sends a write without waiting for earlier ones. While offline it is queued, and the future
   * waits. Cancelling the future does not withdraw the write.
   *
   * @return completes when the write is durable, or fails with a {@link TenureException}
   */
  public CompletableFuture<Reply> send(byte[] payload) {
    return submitCall(payload, isEnded ? session::send : this::queueWrite);
  }

  /**
   * Like {@link #send}, but fails at once with a retryable {@code overloaded} error if the write
   * would have to wait for an overloaded node. Later writes are sent all the same.
   */
  public CompletableFuture<Reply> trySend(byte[] payload) {
    return isEnded ? send(payload) : submitCall(payload, this::sendUnlessThrottled);
  }

  private void sendUnlessThrottled(byte[] payload, Consumer<CallResult> callback) {
    if (session.isThrottled()) {
      callback.accept(new CallResult.Failed(THROTTLED));
    } else {
      queueWrite(payload, callback);
    }
  }

  /**
   * Returns the writes that failed without an answer of the object, in the order of the calls.
   * After {@link #close} it waits until the I/O thread has held the pending ones, unless it is
   * called on one of the client's I/O threads.
   */
  public List<HeldWrite> listHeldWrites() {
    if (isCloseRequested && !isOnIoThread()) {
      closePromise.awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS);
    }
    return heldWrites.listAll();
  }

  private boolean isOnIoThread() {
    for (EventExecutor executor : Objects.requireNonNullElse(eventLoop.parent(), eventLoop)) {
      if (executor.inEventLoop()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Sends {@code writes} as new writes, in the given order. One whose outcome was unknown may then
   * be applied twice.
   *
   * @throws IllegalArgumentException if one is repeated or is not held
   * @throws IllegalStateException if the connection has ended; the writes stay held
   */
  public List<CompletableFuture<Reply>> resendHeldWrites(List<HeldWrite> writes) {
    if (isEnded) {
      throw new IllegalStateException("the connection has ended; send the payloads on a new one");
    }
    heldWrites.removeAll(writes);
    var futures = new ArrayList<CompletableFuture<Reply>>();
    for (HeldWrite write : writes) {
      // No limit refuses it, because it only moves from one queue to another.
      pendingBytes.addAndGet(write.getByteCount());
      futures.add(startCall(write.getPayload(), this::queueWrite));
    }
    return futures;
  }

  /**
   * Forgets {@code writes}.
   *
   * @throws IllegalArgumentException if one is repeated or is not held
   */
  public void discardHeldWrites(List<HeldWrite> writes) {
    heldWrites.removeAll(writes);
  }

  /** Calls a read-only handler, which sees every write that was confirmed before this call. */
  public CompletableFuture<Reply> query(byte[] payload) {
    return submitCall(payload, session::query);
  }

  /** Sends {@code payload} to the other connections, unless a later one replaces it first. */
  public void sendEphemeral(String channel, byte[] payload) {
    requireValid(new ClientFrame.Ephemeral(channel, payload));
    if (latestEphemerals.put(channel, payload.clone()) == null) {
      execute(
          () -> {
            byte[] latest = latestEphemerals.remove(channel);
            if (latest != null) {
              session.sendEphemeral(channel, latest);
            }
          });
    }
  }

  /** Extends the current socket's authorization. New sockets use the client's token supplier. */
  public void refreshToken(String token) {
    requireValid(new ClientFrame.Refresh(token));
    execute(() -> driver.sendRefresh(token));
  }

  /**
   * Returns the connections that have announced presence, in no order; none while disconnected. A
   * change of node or owner does not change them.
   */
  public List<ServerFrame.Presence> listParticipants() {
    return adapter.listParticipants();
  }

  /** Returns a copy of the local mirror of {@code prefix}, as soon as there is one. */
  public CompletableFuture<MirrorSnapshot> readMirror(String prefix) {
    return readMirror(prefix, Position.START);
  }

  /**
   * Returns a copy of the local mirror once it includes {@code minimumPosition}, which must be that
   * of a write that this connection sent, or that changed a subscribed key. The value arrays are
   * shared, and must not be modified. Fails with {@code history_diverged} if that write is lost or
   * deleted. For a position that this connection cannot verify from those it has seen, the read
   * asks the object, and so waits while offline.
   */
  public CompletableFuture<MirrorSnapshot> readMirror(String prefix, Position minimumPosition) {
    var result = new CompletableFuture<MirrorSnapshot>();
    if (!execute(() -> mirrorReads.addRead(prefix, minimumPosition, result))) {
      result.completeExceptionally(createClosedException());
    }
    return result;
  }

  /** Closes the socket. Pending writes fail and are held, the sent ones with an unknown outcome. */
  @Override
  public void close() {
    isEnded = true;
    isCloseRequested = true;
    onClosed.accept(this);
    Runnable task =
        () -> {
          driver.close();
          closePromise.trySuccess(true);
          mirrorReads.completeReads();
        };
    if (!execute(task)) {
      closePromise.trySuccess(true);
    }
  }

  void start() {
    execute(driver::start);
  }

  static long getCallBytes(byte[] payload) {
    return (long) payload.length + CALL_OVERHEAD_BYTES;
  }

  private CompletableFuture<Reply> submitCall(
      byte[] payload, BiConsumer<byte[], Consumer<CallResult>> call) {
    long callBytes = getCallBytes(payload);
    String message;
    if (pendingBytes.addAndGet(callBytes) > maxPendingBytes) {
      message =
          "a payload of %d bytes would exceed maxPendingBytes=%d"
              .formatted(payload.length, maxPendingBytes);
    } else if (heldWrites.getByteCount() > maxPendingBytes) {
      message =
          "the held writes exceed maxPendingBytes=%d; resend or discard them"
              .formatted(maxPendingBytes);
    } else {
      return startCall(payload.clone(), call);
    }
    pendingBytes.addAndGet(-callBytes);
    return CompletableFuture.failedFuture(
        TenureException.fromFailure(HostError.of(ErrorCode.OVERLOADED, message)));
  }

  /** Takes ownership of {@code payload}, which {@code pendingBytes} already includes. */
  private CompletableFuture<Reply> startCall(
      byte[] payload, BiConsumer<byte[], Consumer<CallResult>> call) {
    var future = new CompletableFuture<Reply>();
    Consumer<CallResult> callback =
        result -> {
          pendingBytes.addAndGet(-getCallBytes(payload));
          completeFuture(future, result);
        };
    if (!execute(() -> call.accept(payload, callback))) {
      pendingBytes.addAndGet(-getCallBytes(payload));
      future.completeExceptionally(createClosedException());
    }
    return future;
  }

  private void queueWrite(byte[] payload, Consumer<CallResult> callback) {
    session.send(
        payload,
        error -> {
          // An oversized write could never be resent.
          if (payload.length <= Limits.MAX_MESSAGE_BYTES) {
            holdWrite(payload, error);
          }
        },
        callback);
  }

  private void holdWrite(byte[] payload, HostError error) {
    heldWrites.add(new HeldWrite(payload, TenureException.fromFailure(error)));
    if (!isHoldReportDue) {
      // One report for all writes that fail together.
      isHoldReportDue = true;
      execute(
          () -> {
            isHoldReportDue = false;
            adapter.reportHeldWrites(heldWrites.listAll());
          });
    }
  }

  private static void completeFuture(CompletableFuture<Reply> future, CallResult result) {
    switch (result) {
      case CallResult.Success(Position position, byte[] reply) ->
          future.complete(new Reply(position, reply));
      case CallResult.ReplyErased(Position position) ->
          future.complete(new Reply(position, new byte[0], true));
      case CallResult.Rejected(Position _, HostError error) ->
          future.completeExceptionally(new TenureException.Rejected(error));
      case CallResult.Failed(HostError error) ->
          future.completeExceptionally(TenureException.fromFailure(error));
    }
  }

  private void handleProgress() {
    if (session.getTerminalError() != null) {
      isEnded = true;
    }
    mirrorReads.completeReads();
  }

  /** Returns false if the client's threads have stopped. */
  private boolean execute(Runnable task) {
    try {
      eventLoop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  private static TenureException createClosedException() {
    return TenureException.fromFailure(
        HostError.of(ErrorCode.SHUTTING_DOWN, "the client is closed").withOutcome(Outcome.REFUSED));
  }

  private static void requireValid(ClientFrame frame) {
    HostError error = ClientFrameValidator.findViolation(frame);
    if (error != null) {
      throw new IllegalArgumentException(error.message());
    }
  }
}
