package dev.tenure.simulation.workload;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Connection;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Response;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptCommit.Target;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.object.turn.ScriptObject;
import dev.tenure.core.session.SessionTable;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Execution;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Ledger} as a script, which runs ahead of the host on its own copy of the state. It has
 * one alarm, and no calls or tasks.
 *
 * <p>Invariant: a database page holds the marker too. Only its changed bytes are written, so it
 * differs from the marker if a write is applied to another state than it was made on.
 */
public final class ScriptLedger {
  private static final String PAGE_KEY = Operation.DATABASE_PREFIX + "0";
  private static final byte[] EMPTY = new byte[0];

  /** The way to the host. */
  interface Output {
    void sendCommit(ScriptCommit commit);

    /** Ends the instance after its commits. */
    void abort();
  }

  private final Checker checker;
  private final UUID processId;
  private final ObjectId objectId;
  private final Position position;
  private final Output output;
  private final Map<String, byte[]> entries = new TreeMap<>();
  private final Set<Long> socketIds = new HashSet<>();

  /** By event id, the responses that wait for the release of their request's first commit. */
  private final Map<Long, Response> delayedResponses = new HashMap<>();

  private List<Consumer<Target>> operations = new ArrayList<>();
  private boolean needsRestoreEvent;
  private boolean hasAborted;
  private boolean hasDeletedObject;

  ScriptLedger(
      Checker checker,
      UUID processId,
      ObjectId objectId,
      StateSnapshot state,
      List<ScriptEvent.Socket> sockets,
      Output output) {
    this.checker = checker;
    this.processId = processId;
    this.objectId = objectId;
    this.position = state.getPosition();
    this.output = output;
    state.scan("", null, false).forEachRemaining(entry -> entries.put(entry.key(), entry.value()));
    sockets.forEach(socket -> socketIds.add(socket.id()));
    needsRestoreEvent = RestoreNotices.findOldest(state) != null;
  }

  /** {@code loops} returns the loop of an object's shard in the process. */
  public static Application createApplication(
      World world,
      Checker checker,
      UUID processId,
      TypeOptions options,
      Function<ObjectId, SimulatedProcess> loops) {
    var host = new SimulatedScriptHost(world, checker, processId, loops);
    return Application.of(
        new ObjectDefinition(
            Ledger.TYPE,
            1,
            new ScriptObject.Factory(_ -> host),
            new AccessRule.Public(),
            null,
            options));
  }

  void handleEvent(long eventId, ScriptEvent event, long nowMillis) {
    if (hasAborted) {
      return;
    } else if (!Arrays.equals(entries.getOrDefault(PAGE_KEY, EMPTY), readMarker())) {
      throw new Violation("P3", "the database of %s differs from its keys", objectId);
    } else if (hasDeletedObject) {
      // A real script would continue, and the host has to refuse that.
      operations.add(_ -> checker.reportInHandler("P6", "a commit follows the deletion"));
      commit(eventId, new ScriptCommit.Result(Response.bytes(200, EMPTY), EMPTY, null));
      return;
    }
    checkOrder(event);
    switch (event) {
      case ScriptEvent.Http(var request) -> handleRequest(eventId, request, nowMillis);
      case ScriptEvent.Alarm _ -> handleAlarm(eventId, nowMillis);
      case ScriptEvent.Open(var socket, _) -> {
        socketIds.add(socket.id());
        if (!socket.isPlain()) {
          addSocketOperation(socket.id(), connection -> connection.subscribe(""));
        }
        commit(eventId, null);
      }
      case ScriptEvent.Close(var socket, _) -> {
        socketIds.remove(socket.id());
        commit(eventId, null);
      }
      // The reset of an earlier instance is closing this socket.
      case ScriptEvent.Plain(long socketId, _) when !socketIds.contains(socketId) ->
          commit(eventId, null);
      case ScriptEvent.Plain(long socketId, PlainMessage message) -> {
        byte[] payload = message.payload();
        byte[] marker =
            payload.length == 0 ? readMarker() : execute(Command.decode(payload), nowMillis);
        var reply = new PlainMessage(Ledger.encodeMessage(true, marker, position), false);
        operations.add(target -> target.sendMessage(new long[] {socketId}, reply));
        commit(eventId, null);
      }
      case ScriptEvent.Send(_, _, byte[] payload) ->
          handleSend(eventId, Command.decode(payload), nowMillis);
      case ScriptEvent.Query _ ->
          commit(eventId, new ScriptCommit.Result(null, readMarker(), null));
      case ScriptEvent.Delivery(_, byte[] payload) -> {
        Command command = Command.decode(payload);
        Execution cause = checker.getExecution((int) command.number());
        checker.recordHandlerObservation(
            new Observation("the script of " + objectId, cause, null, List.of(), null));
        execute(command, nowMillis);
        commit(eventId, null);
      }
      case ScriptEvent.Restored _, ScriptEvent.ConnectionLost _ -> commit(eventId, null);
    }
  }

  void handleReleased(long eventId) {
    Response response = delayedResponses.remove(eventId);
    if (!hasAborted) {
      commit(eventId, new ScriptCommit.Result(response, EMPTY, null));
    }
  }

  private void checkOrder(ScriptEvent event) {
    boolean isInOrder =
        switch (event) {
          case ScriptEvent.Send(long socketId, _, _) -> socketIds.contains(socketId);
          case ScriptEvent.Query(long socketId, _, _) -> socketIds.contains(socketId);
          case ScriptEvent.ConnectionLost(long socketId) -> !socketIds.contains(socketId);
          default -> true;
        };
    if (!isInOrder || (needsRestoreEvent && !(event instanceof ScriptEvent.Restored))) {
      throw new Violation("protocol", "the script of %s cannot handle %s", objectId, event);
    }
    needsRestoreEvent = false;
  }

  /** Some writes answer only after their release, as a handler that awaits {@code fetch} does. */
  private void handleRequest(long eventId, Invocation.Http request, long nowMillis) {
    Command command = request.method().equals("GET") ? null : Command.decode(request.body());
    var response =
        Response.bytes(200, command == null ? readMarker() : execute(command, nowMillis));
    if (command != null && command.kind() == Command.Kind.SET_ALARM) {
      delayedResponses.put(eventId, response);
      sendCommit(eventId, null, eventId);
    } else {
      commit(eventId, new ScriptCommit.Result(response, EMPTY, null));
    }
  }

  /** Half of the refusals follow a write, and therefore end the instance. */
  private void handleSend(long eventId, Command command, long nowMillis) {
    if (command.kind() != Command.Kind.REFUSE) {
      commit(eventId, new ScriptCommit.Result(null, execute(command, nowMillis), null));
      return;
    }
    var refusal = new RefusedException(Ledger.REFUSAL_CODE, HexFormat.of().formatHex(readMarker()));
    commit(eventId, new ScriptCommit.Result(null, EMPTY, refusal));
    if (command.number() % 2 == 0) {
      hasAborted = true;
      output.abort();
    }
  }

  /** Applies one missing follow-up of a {@code SET_ALARM}, and sets the alarm again. */
  private void handleAlarm(long eventId, long nowMillis) {
    Execution last = checker.resolveMarker(objectId, readMarker(), position);
    operations.add(target -> target.getContext().deleteAlarm(ScriptHost.ALARM_NAME));
    for (Execution write = last; !write.isRoot(); write = write.getParent()) {
      Command followUp = Ledger.getFollowUpCommand(write);
      if (write.getCommand().kind() == Command.Kind.SET_ALARM
          && last.findLast(followUp::equals) == null) {
        execute(followUp, nowMillis);
        setAlarm(nowMillis + 1);
        break;
      }
    }
    commit(eventId, new ScriptCommit.Result(null, EMPTY, null));
  }

  private byte[] execute(Command command, long nowMillis) {
    Execution execution = checker.recordExecution(objectId, position, entries, command, processId);
    byte[] marker = execution.createMarker();
    operations.add(target -> execution.recordTime(target.getContext().getTime()));
    writePage(marker);
    putValue(Execution.MARKER_KEY, marker);
    putValue("item/" + execution.getId() % Ledger.ITEM_COUNT, new byte[command.paddingBytes()]);
    execution.recordState(entries);
    if (execution.getId() % 3 == 0) {
      byte[] message = Ledger.encodeMessage(false, marker, position);
      operations.add(target -> target.getContext().broadcast(message));
    } else if (execution.getId() % 3 == 1) {
      var message = new PlainMessage(Ledger.encodeMessage(false, marker, position), false);
      operations.add(target -> target.publishPlainMessage(message, SessionTable.NO_CONNECTION));
    }
    switch (command.kind()) {
      case WRITE -> {}
      case SET_ALARM -> setAlarm(nowMillis + command.argument());
      case SEND -> {
        byte[] payload = Ledger.getOutboxCommand(execution).encode();
        operations.add(
            target -> target.getContext().send(Ledger.getObjectId(command.argument()), payload));
      }
      case DELETE -> {
        hasDeletedObject = true;
        checker.getRequestedEdits().addDeletion(objectId);
        operations.add(target -> target.getContext().deleteObject());
      }
      case REFUSE, CALL, START_TASK ->
          throw new IllegalArgumentException("a script cannot execute " + command.kind());
    }
    return marker;
  }

  private void writePage(byte[] page) {
    byte[] oldPage = entries.put(PAGE_KEY, page);
    if (oldPage == null) {
      putValue(PAGE_KEY, page);
      return;
    }
    int offset = Arrays.mismatch(oldPage, page);
    byte[] changedBytes = Arrays.copyOfRange(page, offset, page.length);
    operations.add(
        target -> {
          byte[] stored = target.getContext().getStorage().get(PAGE_KEY).orElse(EMPTY);
          if (!Arrays.equals(stored, oldPage)) {
            checker.reportInHandler("P3", "a commit applies to another state than it was made on");
          }
          target.overwriteValue(PAGE_KEY, offset, changedBytes);
        });
  }

  private void putValue(String key, byte[] value) {
    entries.put(key, value);
    operations.add(target -> target.getContext().getStorage().put(key, value));
  }

  private void setAlarm(long timeMillis) {
    Instant time = Instant.ofEpochMilli(timeMillis);
    operations.add(target -> target.getContext().setAlarm(ScriptHost.ALARM_NAME, time));
  }

  private void addSocketOperation(long socketId, Consumer<Connection> operation) {
    operations.add(
        target -> {
          Connection connection = target.findConnection(socketId);
          if (connection != null) {
            operation.accept(connection);
          }
        });
  }

  private byte[] readMarker() {
    return entries.getOrDefault(Execution.MARKER_KEY, EMPTY);
  }

  private void commit(long eventId, ScriptCommit.@Nullable Result result) {
    sendCommit(eventId, result, 0);
  }

  private void sendCommit(
      long eventId, ScriptCommit.@Nullable Result result, long releaseSequence) {
    boolean isBusy = !delayedResponses.isEmpty();
    output.sendCommit(
        new ScriptCommit(
            eventId,
            Principal.SYSTEM,
            operations,
            result,
            releaseSequence,
            isBusy,
            0,
            0,
            100L * operations.size()));
    operations = new ArrayList<>();
  }
}
