package dev.tenure.simulation.workload;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Alarm;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.KeyRange;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Storage;
import dev.tenure.api.Task;
import dev.tenure.api.TaskResult;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Execution;
import dev.tenure.simulation.check.Observation;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The simulated application. Each write stores the marker of its {@link Execution} under {@link
 * Execution#MARKER_KEY} and answers with it, so every answer, broadcast and mirror identifies one
 * exact state.
 */
public final class Ledger implements DurableObject {
  static final String REFUSAL_CODE = "refused";
  static final String TYPE = "ledger";
  static final int ITEM_COUNT = 7;

  private final ObjectContext context;
  private final Checker checker;
  private final UUID processId;

  private Ledger(ObjectContext context, Checker checker, UUID processId) {
    this.context = context;
    this.checker = checker;
    this.processId = processId;
  }

  public static Application createApplication(Checker checker, UUID processId) {
    return Application.of(
        new ObjectDefinition(
            TYPE,
            1,
            context -> new Ledger(context, checker, processId),
            new AccessRule.Public(),
            task -> runTask(checker, task)));
  }

  public static ObjectId getObjectId(int index) {
    return new ObjectId(TYPE, Integer.toString(index));
  }

  /** Returns the command that the alarm, the task or the call of {@code execution} ends with. */
  public static Command getFollowUpCommand(Execution execution) {
    return Command.createWrite("follow-up-" + execution.getId(), 1);
  }

  /** Returns the command that {@code execution} sends through the outbox. */
  public static Command getOutboxCommand(Execution execution) {
    return Command.createWrite("outbox-" + execution.getObjectId().name(), execution.getId());
  }

  /** Decodes a broadcast or a plain reply, after the flag that tells the two apart. */
  static Execution readExecution(Checker checker, ObjectId objectId, ByteReader reader) {
    return checker.resolveMarker(objectId, reader.readBytes(), reader.readPosition());
  }

  @Override
  public void onOpen(Connection connection) {
    if (!connection.isPlain()) {
      connection.subscribe("");
    }
  }

  /** An empty message is a read. */
  @Override
  public void onMessage(Connection connection, Message message) {
    byte[] marker =
        message.payload().length == 0 ? readMarker() : execute(Command.decode(message.payload()));
    message.reply(
        connection.isPlain() ? encodeMessage(true, marker, context.getPosition()) : marker);
  }

  @Override
  public byte[] onQuery(Connection connection, byte[] payload) {
    return readMarker();
  }

  @Override
  public Response onRequest(Request request) {
    boolean isRead = request.method().equals("GET");
    return Response.bytes(200, isRead ? readMarker() : execute(Command.decode(request.body())));
  }

  @Override
  public void onAlarm(Alarm alarm) {
    execute(Command.createWrite(alarm.name(), 1));
  }

  @Override
  public void onDelivery(ObjectId sender, byte[] payload) {
    executeReceived(payload);
  }

  @Override
  public byte[] onCall(ObjectId caller, byte[] payload) {
    return executeReceived(payload);
  }

  @Override
  public void onTaskResult(TaskResult result) {
    execute(Command.createWrite(result.task().name(), 1));
  }

  /** The first attempt of some tasks fails. */
  private static byte[] runTask(Checker checker, Task task) {
    Execution cause = checker.resolveMarker(task.objectId(), task.payload(), Position.START);
    checker.recordHandlerObservation(new Observation("a task", cause, null, List.of(), null));
    checker.checkTaskId(task.id(), cause);
    if (cause.getId() % 3 == 0 && task.attempt() == 1) {
      throw new IllegalStateException("the first attempt of task " + task.name() + " fails");
    }
    return new byte[0];
  }

  /** Applies another object's command, whose number is the id of the execution that sent it. */
  private byte[] executeReceived(byte[] payload) {
    Command command = Command.decode(payload);
    observe(checker.getExecution((int) command.number()), List.of(), null);
    return execute(command);
  }

  private void startCall(Execution execution, ObjectId target) {
    Command command = Command.createWrite("call-" + execution.getId(), execution.getId());
    List<Execution> expected = checker.getObservedLeaves(target);
    context
        .call(target, command.encode())
        .whenDone(
            marker -> {
              observe(checker.resolveMarker(target, marker, Position.START), expected, command);
              execute(getFollowUpCommand(execution));
            },
            failure -> {
              if (!failure.isOutcomeUnknown()) {
                checker.recordRefusal(command);
              }
            });
  }

  private void observe(Execution seen, List<Execution> expected, @Nullable Command command) {
    checker.recordHandlerObservation(
        new Observation("a handler of " + context.getId(), seen, null, expected, command));
  }

  static byte[] encodeMessage(boolean isReply, byte[] marker, Position position) {
    return new ByteWriter()
        .writeBoolean(isReply)
        .writeBytes(marker)
        .writePosition(position)
        .toByteArray();
  }

  private byte[] readMarker() {
    return context.getStorage().get(Execution.MARKER_KEY).orElse(new byte[0]);
  }

  private byte[] execute(Command command) {
    byte[] parentMarker = readMarker();
    Execution execution =
        checker.recordExecution(
            context.getId(), context.getPosition(), readEntries(), command, processId);
    execution.recordTime(context.getTime());
    writeEntries(execution);
    execution.recordState(readEntries());
    if (execution.getId() % 3 == 0) {
      context.broadcast(encodeMessage(false, execution.createMarker(), context.getPosition()));
    }
    switch (command.kind()) {
      case WRITE -> {}
      case REFUSE ->
          throw new RefusedException(REFUSAL_CODE, HexFormat.of().formatHex(parentMarker));
      case SET_ALARM ->
          context.setAlarm(
              getFollowUpCommand(execution).origin(),
              context.getTime().plusMillis(command.argument()));
      case SEND ->
          context.send(getObjectId(command.argument()), getOutboxCommand(execution).encode());
      case CALL -> startCall(execution, getObjectId(command.argument()));
      case START_TASK ->
          context.startTask(getFollowUpCommand(execution).origin(), execution.createMarker());
      case DELETE -> {
        checker.getRequestedEdits().addDeletion(context.getId());
        context.deleteObject();
      }
    }
    return execution.createMarker();
  }

  private void writeEntries(Execution execution) {
    Storage storage = context.getStorage();
    int id = execution.getId();
    var padding = new byte[execution.getCommand().paddingBytes()];
    Arrays.fill(padding, (byte) id);
    storage.put(Execution.MARKER_KEY, execution.createMarker());
    storage.append("trail", new byte[] {(byte) (id & 0x7f)});
    storage.put("item/" + id % ITEM_COUNT, padding);
    if (id % 5 == 0) {
      storage.delete("item/" + (id + 1) % ITEM_COUNT);
    } else if (id % 23 == 0) {
      storage.deleteRange(new KeyRange("item/2", "item/5"));
    }
  }

  private Map<String, byte[]> readEntries() {
    var entries = new TreeMap<String, byte[]>();
    context.getStorage().list("").forEach(entry -> entries.put(entry.key(), entry.value()));
    return entries;
  }
}
