package dev.tenure.core.object.turn;

import dev.tenure.api.Connection;
import dev.tenure.api.Environment;
import dev.tenure.api.History;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Pending;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RequestBody;
import dev.tenure.api.ResponseStream;
import dev.tenure.api.Storage;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.salvage.AlarmRuns;
import dev.tenure.core.session.SessionTable;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.Limits;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ObjectContext} of one runtime. Each call becomes a part of the current transaction.
 *
 * <p>Thread: a turn.
 */
public final class HandlerContext implements ObjectContext {
  private final ObjectRuntime runtime;
  private final Environment environment;
  private final Storage storage;
  private @Nullable History history;

  public HandlerContext(ObjectRuntime runtime, Environment environment) {
    this.runtime = runtime;
    this.environment = environment;
    this.storage = new TransactionalStorage(runtime);
  }

  @Override
  public ObjectId getId() {
    return runtime.getObjectId();
  }

  @Override
  public Storage getStorage() {
    return storage;
  }

  @Override
  public Environment getEnvironment() {
    return environment;
  }

  @Override
  public Position getPosition() {
    return runtime.getHandlerState().getPosition();
  }

  @Override
  public Instant getTime() {
    return Instant.ofEpochMilli(runtime.getOutput().getTimeMillis());
  }

  @Override
  public Principal getPrincipal() {
    return runtime.getTransaction().getPrincipal();
  }

  @Override
  public List<Connection> getConnections() {
    return findConnections(null);
  }

  @Override
  public List<Connection> getConnections(String tag) {
    return findConnections(Objects.requireNonNull(tag, "tag"));
  }

  @Override
  public int getConnectionCount() {
    runtime.getTransaction().checkStateIntact();
    return (int) runtime.getConnections().stream().filter(each -> !each.isClosed()).count();
  }

  @Override
  public void broadcast(byte[] payload) {
    broadcast(payload, (sessions, copy) -> sessions.broadcast(copy, SessionTable.NO_CONNECTION));
  }

  @Override
  public void broadcastToTag(String tag, byte[] payload) {
    Objects.requireNonNull(tag, "tag");
    broadcastToTag(tag, SessionTable.NO_CONNECTION, payload);
  }

  @Override
  public void broadcastExcept(Connection excluded, byte[] payload) {
    long excludedId =
        excluded instanceof HostedConnection hosted
            ? hosted.getSession().getId()
            : excluded.getId();
    if (excludedId < 0) {
      throw new IllegalArgumentException("connection id must be >= 0, got " + excludedId);
    }
    broadcast(payload, (sessions, copy) -> sessions.broadcast(copy, excludedId));
  }

  @Override
  public void setAlarm(String name, Instant time) {
    int nameBytes = Bytes.checkKey("the alarm's name", name);
    long timeMillis = Math.clamp(time.toEpochMilli(), 0, WakeUpEntry.MAX_TIME_MILLIS);
    if (runtime.getHandlerState().getAlarm(name) == null) {
      checkHostTables();
      runtime.getMemory().checkGrowth(2L * nameBytes);
      if (!(runtime.getRunningWork() instanceof AlarmWork)) {
        runtime.recordSetAlarm();
      }
    }
    markScriptRun(name);
    runtime
        .getTransaction()
        .apply(new Operation.SetAlarm(name, timeMillis, Bytes.EMPTY), nameBytes);
  }

  @Override
  public Optional<Instant> getAlarm(String name) {
    return Optional.ofNullable(runtime.getHandlerState().getAlarm(name))
        .map(alarm -> Instant.ofEpochMilli(alarm.timeMillis()));
  }

  @Override
  public void deleteAlarm(String name) {
    if (runtime.getHandlerState().getAlarm(name) != null) {
      int nameBytes = Bytes.checkKey("the alarm's name", name);
      HandlerTransaction transaction = runtime.getTransaction();
      markScriptRun(name);
      if (!transaction.hasWrites() && transaction.getPrincipal().equals(Principal.SYSTEM)) {
        transaction.apply(AlarmRuns.CANCELLATION_MARK, 0);
      }
      transaction.apply(new Operation.DeleteAlarm(name), nameBytes);
    }
  }

  /** A script's run ends with the transaction that removes or replaces its alarm. */
  private void markScriptRun(String name) {
    Operation.SetAlarm alarm = runtime.getHandlerState().getAlarm(name);
    Work work = runtime.getRunningWork();
    if (alarm != null
        && alarm.timeMillis() <= runtime.getOutput().getTimeMillis()
        && work != null
        && work.mayContinueAlarm()
        && runtime.getTransaction().getPrincipal().equals(Principal.SYSTEM)) {
      runtime.getTransaction().apply(AlarmRuns.createRunMark(name), 0);
    }
  }

  @Override
  public void send(ObjectId target, byte[] payload) {
    long id = runtime.getHandlerState().getNextOutboxId();
    var order = new Position(runtime.getEpoch(), id);
    addToOutbox(
        new OutboxEntry.Delivery(
            id, target, runtime.getClusterId(), order, checkMessage(payload), false));
  }

  @Override
  public UUID startTask(String name, byte[] payload) {
    if (runtime.getDefinition().taskRunner() == null) {
      throw new IllegalStateException(
          "type " + getId().type() + " has no task runner: set @ObjectType(tasks = ...)");
    }
    Bytes.checkKey("the task's name", name);
    long id = runtime.getHandlerState().getNextOutboxId();
    UUID taskId = createTaskId(id);
    addToOutbox(new OutboxEntry.OutsideTask(id, taskId, name, checkMessage(payload)));
    return taskId;
  }

  @Override
  public Pending<byte[]> call(ObjectId target, byte[] payload) {
    return CallWork.startCall(runtime, Objects.requireNonNull(target), checkMessage(payload));
  }

  @Override
  public RequestBody getRequestBody() {
    return runtime
        .getTransaction()
        .getRequestScope()
        .getBody(request -> new HostedRequestBody(runtime, request));
  }

  @Override
  public ResponseStream streamResponse() {
    return createResponseStream(BodyStream.UNKNOWN_LENGTH);
  }

  @Override
  public ResponseStream streamResponse(long length) {
    if (length < 0) {
      throw new IllegalArgumentException("length must be >= 0, got " + length);
    }
    return createResponseStream(length);
  }

  @Override
  public History getHistory() {
    if (history == null) {
      history = new OwnHistory(runtime, new VisibleRecords());
    }
    return history;
  }

  @Override
  public Pending<Position> copyFrom(ObjectId source) {
    return ObjectCopy.start(runtime, source);
  }

  @Override
  public void continueMigration() {
    runtime.getTransaction().continueMigration();
  }

  @Override
  public void deleteObject() {
    runtime.getTransaction().deleteObject();
  }

  void broadcastToTag(String tag, long excludedSessionId, byte[] payload) {
    broadcast(payload, (sessions, copy) -> sessions.broadcastToTag(copy, tag, excludedSessionId));
  }

  ObjectRuntime getRuntime() {
    return runtime;
  }

  private ResponseStream createResponseStream(long length) {
    var created = new HostedResponseStream(runtime, length);
    runtime.getTransaction().getRequestScope().setHandlerStream(created.getStream());
    runtime.getInstanceHolder().getGeneration().hasStreamedResponses = true;
    return created;
  }

  private List<Connection> findConnections(@Nullable String tag) {
    runtime.getTransaction().checkStateIntact();
    runtime.getFences().recordLookup(tag);
    return runtime.getConnections().stream()
        .filter(connection -> !connection.isClosed())
        .filter(connection -> tag == null || connection.getState().tags().contains(tag))
        .map(Connection.class::cast)
        .toList();
  }

  private void broadcast(byte[] payload, BiConsumer<SessionTable, byte[]> sender) {
    runtime.getTransaction().reserveOutput(checkMessage(payload).length);
    byte[] copy = payload.clone();
    runtime
        .getTransaction()
        .addOutput(actor -> sender.accept(actor.getSessions(), copy), copy.length);
  }

  /** {@code outboxId} restarts after a deletion or a declared loss, and the epoch does not. */
  private UUID createTaskId(long outboxId) {
    var writer = new ByteWriter().writeUuid(runtime.getClusterId()).writeString(getId().toString());
    writer.writeVarint(runtime.getEpoch()).writeVarint(outboxId);
    return UUID.nameUUIDFromBytes(writer.toByteArray());
  }

  private void addToOutbox(OutboxEntry entry) {
    checkHostTables();
    // The outbox keeps a second copy.
    runtime.getMemory().checkGrowth(2L * entry.payload().length);
    runtime.getTransaction().reserveWrite(entry.payload().length);
    byte[] encoded = entry.encode();
    runtime
        .getTransaction()
        .apply(new Operation.AddOutboxEntry(entry.id(), encoded), encoded.length);
  }

  private void checkHostTables() {
    if (!runtime.getHostTableLimit().admitsSchedule()) {
      throw new HostRefusedException(
          ErrorCode.LIMIT_EXCEEDED,
          "alarms, outbox and deduplication state exceed their limit of %d bytes"
              .formatted(runtime.getConfig().maxObjectStateBytes()));
    }
  }

  private static byte[] checkMessage(byte[] payload) {
    Bytes.checkSize("the message", payload.length, Limits.MAX_MESSAGE_BYTES);
    return payload;
  }
}
