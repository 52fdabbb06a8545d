package dev.tenure.core.object.turn;

import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.core.session.ConnectionState;
import dev.tenure.core.session.LargeMessage;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Prefixes;
import dev.tenure.wire.ServerFrame;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Session} as handlers see it. Its changes commit and roll back with the transaction.
 *
 * <p>Thread: a turn. It reads only the session's immutable fields and its principal.
 */
final class HostedConnection implements Connection {
  private static final int MAX_TAG_COUNT = 32;
  private static final int MAX_ATTACHMENT_BYTES = 16 << 10;
  private static final int MAX_PRESENCE_BYTES = 4 << 10;
  private static final int MAX_CLOSE_REASON_BYTES = 123;

  /** The deferred admission of a connection, which holds its input. */
  interface Admission {
    boolean hasHeldInput();

    void holdInput(ObjectRuntime runtime, Work input);

    /** Queues the held input of a connection that is admitted. */
    void releaseInput(ObjectRuntime runtime);

    /** Runs {@code decision}, unless the socket has been refused, closed or replaced. */
    void runDecision(ObjectRuntime runtime, String handlerName, Consumer<DurableObject> decision);

    /**
     * Closes the socket unless it is admitted. {@code runtime} may be a rebuilt one, without it.
     */
    void refuse(ObjectRuntime runtime, Refusal refusal);

    /** Removes the connection without {@code onClose}, and drops its input. */
    void discardConnection(ObjectRuntime runtime);
  }

  private final ObjectRuntime runtime;

  /** Changes in a move, so an effect, which runs on the shard, must capture its value. */
  private Session session;

  private ConnectionState committedState;
  private ConnectionState state;
  private boolean isChanged;
  private @Nullable Effect pendingClose;
  private boolean isCloseCommitted;
  private boolean isResumable;
  private boolean needsSnapshot;
  private boolean isChangeLogged;
  private boolean hasSentMessage;

  /** Null unless the connection waits for its admission. */
  private @Nullable Admission admission;

  HostedConnection(ObjectRuntime runtime, Session session, ConnectionState committedState) {
    this.runtime = runtime;
    this.session = session;
    this.committedState = committedState;
    this.state = committedState;
  }

  /** Rebuilds a connection of an earlier runtime, whose gateway has a state to resume with. */
  static HostedConnection createCommitted(
      ObjectRuntime runtime, Session session, ConnectionState state, boolean isClosed) {
    var connection = new HostedConnection(runtime, session, state);
    connection.isResumable = !session.isPlain();
    connection.isCloseCommitted = isClosed;
    return connection;
  }

  @Override
  public long getId() {
    return session.getConnectionId();
  }

  @Override
  public Principal getPrincipal() {
    return session.getPrincipal();
  }

  @Override
  public Request getRequest() {
    return session.createRequest();
  }

  @Override
  public boolean isPlain() {
    return session.isPlain();
  }

  @Override
  public void send(byte[] payload) {
    sendMessage(payload, false);
  }

  @Override
  public void sendText(String text) {
    sendCopy(Bytes.countUtf8Bytes(text), () -> Codec.STRING.encode(text), true);
  }

  @Override
  public void close(int code, String reason) {
    if ((code < 1000 || code > 1003)
        && (code < 1007 || code > 1014)
        && (code < 3000 || code > 4999)) {
      throw new IllegalArgumentException(
          "close code must be 1000 to 1003, 1007 to 1014 or 3000 to 4999, got " + code);
    }
    Bytes.checkSize("the close reason", Codec.STRING.encode(reason).length, MAX_CLOSE_REASON_BYTES);
    if (!isClosed()) {
      joinTransaction(runtime.getTransaction());
      Session target = session;
      pendingClose = new Effect.Closing(target, () -> target.close(code, reason));
      Effect leave = _ -> target.leaveFanOut();
      if (isChangeLogged) {
        // The sender's Confirm follows, which on a live subscription implies all earlier Changes.
        Position position = runtime.getPosition();
        for (String prefix : committedState.prefixes()) {
          runtime.getTransaction().addRestriction(_ -> target.unsubscribe(prefix, position));
        }
      }
      // A plain socket gets no Changes, and has to get what was published before its close.
      if (!isPlain()) {
        runtime.getTransaction().addRestriction(leave);
      }
      runtime.getTransaction().addOutput(leave, 0);
      if (isResumable) {
        runtime.getFences().recordChange(getId());
      }
    }
  }

  @Override
  public void subscribe(String prefix) {
    if (isPlain()) {
      throw new IllegalStateException("a subscription needs the subprotocol tenure.v1");
    }
    Bytes.checkKey("the prefix", prefix);
    for (String other : state.prefixes()) {
      if (!other.equals(prefix) && Prefixes.overlap(other, prefix)) {
        throw new IllegalArgumentException(
            "prefix '%s' overlaps the subscription to '%s'".formatted(prefix, other));
      }
    }
    setState(
        state.withPrefixes(
            add(state.prefixes(), prefix, "subscriptions", Limits.MAX_SUBSCRIPTIONS)));
  }

  @Override
  public void unsubscribe(String prefix) {
    HandlerTransaction transaction = runtime.getTransaction();
    if (state.prefixes().contains(prefix) && !isClosed()) {
      Position position = runtime.getPosition();
      Session target = session;
      transaction.addRestriction(_ -> target.unsubscribe(prefix, position));
      needsSnapshot = true;
    }
    setState(state.withPrefixes(remove(state.prefixes(), prefix)));
  }

  @Override
  public void addTag(String tag) {
    Bytes.checkKey("the tag", tag);
    setState(state.withTags(add(state.tags(), tag, "tags", MAX_TAG_COUNT)));
  }

  @Override
  public void removeTag(String tag) {
    setState(state.withTags(remove(state.tags(), tag)));
  }

  @Override
  public Set<String> getTags() {
    return Collections.unmodifiableSet(new LinkedHashSet<>(state.tags()));
  }

  @Override
  public void setAttachment(byte[] attachment) {
    setState(
        state.withAttachment(Bytes.copyWithin("the attachment", attachment, MAX_ATTACHMENT_BYTES)));
  }

  @Override
  public byte[] getAttachment() {
    return state.attachment().clone();
  }

  @Override
  public void setPresence(byte[] info) {
    setState(state.withPresence(Bytes.copyWithin("the presence", info, MAX_PRESENCE_BYTES)));
  }

  @Override
  public void setEphemeralAllowed(boolean allowed) {
    setState(state.withEphemeralAllowed(allowed));
  }

  void setEphemeralPrefix(byte[] prefix) {
    setState(state.withEphemeralPrefix(prefix));
  }

  void sendMessage(byte[] payload, boolean isText) {
    sendCopy(payload.length, payload::clone, isText);
  }

  private void sendCopy(long byteCount, Supplier<byte[]> copyPayload, boolean isText) {
    Bytes.checkSize("the message", byteCount, Limits.MAX_MESSAGE_BYTES);
    if (isClosed()) {
      return;
    }
    runtime.getTransaction().reserveOutput(byteCount);
    byte[] copy = copyPayload.get();
    if (isPlain()) {
      sendPlainFrame(EncodedFrame.wrapPlain(new PlainMessage(copy, isText)), copy.length);
    } else {
      addOutput(new Effect.Frame(session, new ServerFrame.Message(copy), copy.length), copy.length);
    }
  }

  /** {@code addedBytes} is 0 if the transaction already sends {@code frame} to another socket. */
  void sendPlainFrame(EncodedFrame frame, int addedBytes) {
    Session target = session;
    addOutput(_ -> target.sendPlainFrame(frame), addedBytes);
  }

  void sendLargeMessage(LargeMessage message) {
    Session target = session;
    addOutput(_ -> target.sendLargeMessage(message), 0);
  }

  private void addOutput(Effect effect, int byteCount) {
    if (!isClosed()) {
      if (isPending() && !runtime.getTransaction().isOpening(this)) {
        throw createEarlySendError();
      }
      hasSentMessage = true;
      runtime.getTransaction().addOutput(effect, byteCount);
    }
  }

  /**
   * Sets whether a change is logged with the current message, where {@link Resumption} finds it.
   */
  void setChangeLogged(boolean isLogged) {
    isChangeLogged = isLogged;
  }

  /** Sets a state that an earlier owner committed. */
  void restoreState(HandlerTransaction transaction, ConnectionState restored) {
    joinTransaction(transaction);
    state = restored;
  }

  /**
   * Fences the state that {@code onResume} started with. Its other changes need no fence: if they
   * are lost, the call has had no effect, and runs again.
   */
  void fenceResumedState(ConnectionState resumed) {
    if (isClosed()
        || !state.prefixes().containsAll(resumed.prefixes())
        || (runtime.getTransaction().hasSideEffects() && !state.hasSameContent(resumed))) {
      runtime.getFences().recordChange(getId());
    }
  }

  /** Continues on {@code successor}, whose subscriptions start when {@code transaction} commits. */
  void moveTo(Session successor, HandlerTransaction transaction) {
    session = successor;
    runtime.emit(actor -> actor.updateScriptPrincipal(successor));
    needsSnapshot = true;
    joinTransaction(transaction);
  }

  /** Ends the subscriptions, which start again with the state that {@code transaction} commits. */
  void restartSubscriptions(HandlerTransaction transaction) {
    if (isCloseCommitted || committedState.prefixes().isEmpty()) {
      return;
    }
    Position position = runtime.getPosition();
    Session target = session;
    for (String prefix : committedState.prefixes()) {
      runtime.emit(_ -> target.unsubscribe(prefix, position));
    }
    needsSnapshot = true;
    joinTransaction(transaction);
  }

  void checkNothingSent() {
    if (hasSentMessage) {
      throw createEarlySendError();
    }
  }

  void awaitAdmission(Admission deferred) {
    admission = deferred;
  }

  /** Ends a deferral. The state so far becomes visible when {@code transaction} commits. */
  void completeAdmission(HandlerTransaction transaction) {
    if (admission != null) {
      admission.releaseInput(runtime);
      admission = null;
      needsSnapshot = true;
      joinTransaction(transaction);
    }
  }

  @Nullable Admission getAdmission() {
    return admission;
  }

  boolean isPending() {
    return admission != null;
  }

  boolean isOpen() {
    return !isClosed() && !isPending();
  }

  Session getSession() {
    return session;
  }

  ConnectionState getState() {
    return state;
  }

  ConnectionMarks.Mark getMark() {
    return new ConnectionMarks.Mark(getId(), isPlain());
  }

  boolean hasMoved() {
    return getId() != session.getId();
  }

  boolean hasUncommittedState() {
    return state.revision() != committedState.revision();
  }

  boolean isClosed() {
    return isCloseCommitted || pendingClose != null;
  }

  /** Closes the socket with a host error, and skips its remaining messages. */
  void fail(Refusal refusal) {
    isCloseCommitted = true;
    Session target = session;
    runtime.emit(new Effect.Closing(target, () -> target.fail(refusal.error())));
  }

  /** Runs after the transaction's record is applied, so that a new subscription includes it. */
  void commit() {
    if (admission != null) {
      commitPending(admission);
      return;
    }
    if (pendingClose != null) {
      // A handler may subscribe before the check that makes it close the socket.
      List<String> oldPrefixes = committedState.prefixes();
      state = state.withPrefixes(state.prefixes().stream().filter(oldPrefixes::contains).toList());
    }
    boolean hasNewPrefixes = needsSnapshot || !state.prefixes().equals(committedState.prefixes());
    needsSnapshot = false;
    StateSnapshot snapshot = hasNewPrefixes ? runtime.getState().snapshot() : StateSnapshot.EMPTY;
    var position = new Position(runtime.getEpoch(), runtime.getState().getPosition().sequence());
    isResumable = !isPlain() && pendingClose == null;
    runtime.emit(new StateChanged(session, state, snapshot, isResumable ? position : null));
    committedState = state;
    isChanged = false;
    if (pendingClose != null) {
      runtime.getOutput().addTrailing(pendingClose);
      pendingClose = null;
      isCloseCommitted = true;
    }
  }

  void rollBack() {
    state = committedState;
    pendingClose = null;
    isChanged = false;
  }

  /** The shard learns nothing of a pending connection, except for its close. */
  private void commitPending(Admission deferred) {
    committedState = state;
    isChanged = false;
    if (pendingClose != null) {
      deferred.discardConnection(runtime);
      // The prepare step is skipped, because the committed connections do not list this one.
      Effect close = pendingClose;
      runtime.getOutput().addTrailing(actor -> close.release(actor));
      pendingClose = null;
    }
  }

  private IllegalStateException createEarlySendError() {
    return new IllegalStateException(
        "connection %d is not admitted yet: send in the decision of admitWith".formatted(getId()));
  }

  private void setState(ConnectionState newState) {
    HandlerTransaction transaction = runtime.getTransaction();
    if (!isClosed()) {
      runtime.getMemory().checkConnectionGrowth(state.getByteCount(), newState.getByteCount());
      if (isResumable && !newState.prefixes().containsAll(state.prefixes())) {
        runtime.getFences().recordEndedSubscription(getId());
      }
      restoreState(transaction, newState);
      // The socket from before a move may resume after a logged change is confirmed and dropped.
      if (isResumable && (!isChangeLogged || hasMoved())) {
        runtime.getFences().recordChange(getId());
      }
    }
  }

  private void joinTransaction(HandlerTransaction transaction) {
    if (!isChanged) {
      transaction.addChangedConnection(this);
      isChanged = true;
    }
  }

  /**
   * Marks a connection that has left the runtime, to which a handler may still hold a reference.
   */
  void markRemoved() {
    isCloseCommitted = true;
  }

  private static List<String> add(List<String> values, String value, String subject, int maxCount) {
    var extended = new TreeSet<>(values);
    extended.add(value);
    if (extended.size() > maxCount) {
      throw new HostRefusedException(
          ErrorCode.LIMIT_EXCEEDED, "a connection has at most %d %s".formatted(maxCount, subject));
    }
    return List.copyOf(extended);
  }

  private static List<String> remove(List<String> values, String value) {
    return values.stream().filter(other -> !other.equals(value)).toList();
  }

  private record StateChanged(
      Session session,
      ConnectionState state,
      StateSnapshot snapshot,
      @Nullable Position savedPosition)
      implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      actor.getConnections().put(session, state);
    }

    @Override
    public void release(ActorHandle actor) {
      session.applyState(state, snapshot, savedPosition);
    }
  }
}
