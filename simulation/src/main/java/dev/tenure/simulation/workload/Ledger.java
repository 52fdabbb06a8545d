package dev.tenure.simulation.workload;

import dev.tenure.api.Alarm;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.KeyRange;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Storage;
import dev.tenure.core.actor.Application;
import dev.tenure.core.actor.ObjectDefinition;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Execution;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The simulated application. Each write stores the marker of its {@link Execution} under {@link
 * Execution#MARKER_KEY} and answers with it, so every answer, broadcast and mirror identifies one
 * exact state.
 */
public final class Ledger implements DurableObject {
  static final String REFUSAL_CODE = "refused";
  private static final String TYPE = "ledger";
  private static final int ITEM_COUNT = 7;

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
        ObjectDefinition.of(TYPE, context -> new Ledger(context, checker, processId)));
  }

  public static ObjectId getObjectId(int index) {
    return new ObjectId(TYPE, Integer.toString(index));
  }

  /** Returns the command that the alarm set by {@code execution} applies. */
  public static Command getAlarmCommand(Execution execution) {
    return Command.createWrite("alarm-" + execution.getId(), 1);
  }

  /** Returns the command that {@code execution} sends through the outbox. */
  public static Command getOutboxCommand(Execution execution) {
    return Command.createWrite("outbox-" + execution.getObjectId().name(), execution.getId());
  }

  @Override
  public void onOpen(Connection connection) {
    connection.subscribe("");
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    message.reply(execute(Command.decode(message.payload())));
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
    execute(Command.decode(payload));
  }

  private byte[] readMarker() {
    return context.getStorage().get(Execution.MARKER_KEY).orElse(new byte[0]);
  }

  private byte[] execute(Command command) {
    byte[] parentMarker = readMarker();
    Execution execution =
        checker.recordExecution(context.getId(), readEntries(), command, processId);
    writeEntries(execution);
    execution.recordState(readEntries());
    if (execution.getId() % 3 == 0) {
      context.broadcast(execution.createMarker());
    }
    switch (command.kind()) {
      case WRITE -> {}
      case REFUSE ->
          throw new RefusedException(REFUSAL_CODE, HexFormat.of().formatHex(parentMarker));
      case SET_ALARM ->
          context.setAlarm(
              getAlarmCommand(execution).origin(),
              context.getTime().plusMillis(command.argument()));
      case SEND ->
          context.send(getObjectId(command.argument()), getOutboxCommand(execution).encode());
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
