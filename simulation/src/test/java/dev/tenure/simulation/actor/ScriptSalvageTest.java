package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.KeyRange;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Response;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.object.turn.ScriptObject;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.port.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Salvage of a script's SQL pages, of its alarm's run, and of a request of several transactions.
 */
class ScriptSalvageTest {
  private static final String PAGE_KEY = Operation.DATABASE_PREFIX + "00000000";

  private final ObjectFleet objects =
      new ObjectFleet(
          1,
          ActorConfig.createDefault(),
          ObjectDefinition.of("test", new ScriptObject.Factory(_ -> new CommandHost())));

  private String alarmCommands = "append runs;cancel";

  /** Runs a request's commands, with one transaction for each part between slashes. */
  private final class CommandHost implements ScriptHost {
    @Override
    public Instance activate(
        ObjectId id, StateSnapshot state, List<ScriptEvent.Socket> sockets, Listener listener) {
      return new Instance() {
        @Override
        public void sendEvent(long eventId, ScriptEvent event) {
          if (event instanceof ScriptEvent.Http(var http)) {
            sendCommits(listener, eventId, http.principal(), toText(http.body()));
          } else {
            sendCommits(listener, eventId, Principal.SYSTEM, alarmCommands);
          }
        }

        @Override
        public void reportReleased(long releaseSequence) {}

        @Override
        public void discard() {}
      };
    }

    @Override
    public long getQuarantineEndMillis(ObjectId id) {
      return 0;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"clear", "delete-object"})
  void erasesNoNewerRow(String erasure) {
    objects.post(FIRST, "create");
    loseAndContinue(() -> objects.post(FIRST, erasure), () -> objects.post(FIRST, "row 0"));

    assertThat(applySalvage(false).toString()).contains("would overwrite a newer change");
  }

  @Test
  void appliesPagesToAnUnchangedDatabase() {
    objects.post(FIRST, "create");
    loseAndContinue(
        () -> List.of("row 0", "row 2").forEach(row -> objects.post(FIRST, row)),
        () -> objects.post(FIRST, "append key"));
    Position last = SalvageSegments.listKeptRecords(objects).getLast().position();

    var lastOnly = new ObjectCommand.ApplySalvage(true, List.of(new PositionRange(last, last)));
    assertThat(objects.executeCommand(FIRST, lastOnly).toString()).contains("may have diverged");
    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(readValue(PAGE_KEY)).isEqualTo("x.x");
  }

  @Test
  void appliesNoPageToAChangedDatabase() {
    objects.post(FIRST, "create");
    loseAndContinue(() -> objects.post(FIRST, "row 0"), () -> objects.post(FIRST, "row 1"));

    assertThat(applySalvage(true).toString()).contains("may have diverged");

    assertThat(readValue(PAGE_KEY)).isEqualTo(".x.");
  }

  @Test
  void skipsTheRunOfAnAlarmThatHasFiredAgain() {
    objects.post(FIRST, "alarm");
    loseAndContinue(() -> objects.runFor(Duration.ofSeconds(2)), () -> objects.get(FIRST, ""));
    assertThat(SalvageSegments.listKeptRecords(objects)).isNotEmpty();

    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(readValue("runs")).isEqualTo("x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"append runs/cancel", "cancel/append runs"})
  void repeatsNoTransactionOfAnAlarmThatHasFiredAgain(String commands) {
    alarmCommands = commands;
    objects.post(FIRST, "alarm");
    loseAndContinue(() -> objects.runFor(Duration.ofSeconds(2)), () -> objects.get(FIRST, ""));

    assertThat(applySalvage(false).toString()).contains("may be a part of the run of an alarm");
    assertThat(applySalvage(true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(readValue("runs")).isEqualTo("x");
  }

  @Test
  void appliesAWriteThatCancelsAnAlarmWhichHasFiredSince() {
    objects.post(FIRST, "alarm");
    loseAndContinue(
        () -> objects.post(FIRST, "/system;cancel;append paid/"), () -> objects.get(FIRST, ""));

    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(List.of(readValue("runs"), readValue("paid"))).containsOnly("x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "append first/append middle/append last",
        "append first;append middle;append last"
      })
  void repeatsNoTransactionOfAResentRequest(String repetition) {
    objects.post(FIRST, "create");
    loseAndContinue(
        () -> objects.request(FIRST, "POST", "append first/append middle/append last", "key", null),
        () -> objects.request(FIRST, "POST", repetition, "key", null));

    assertThat(applySalvage(false).toString()).contains("may be a part of a request");
    assertThat(applySalvage(true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(Stream.of("first", "middle", "last").map(this::readValue)).containsOnly("x");
    assertThat(SalvageSegments.listKeptRecords(objects)).hasSize(1);
  }

  @Test
  void runsAnImportedAlarmOfAnyName() {
    var batch =
        new OperationBatch(
            ObjectImporter.PRINCIPAL, List.of(new Operation.SetAlarm("expire", 1, new byte[0])));
    objects.importObject(
        new ObjectImporter.Source(FIRST, 1, Position.START, List.of(batch), AppliedWork.NONE));

    objects.get(FIRST, "");
    objects.runFor(Duration.ofSeconds(2));

    assertThat(readValue("runs")).isEqualTo("x");
  }

  private void loseAndContinue(Runnable lostWrites, Runnable newerWrites) {
    DataDirectory disk = objects.loseWrites(FIRST, lostWrites);
    newerWrites.run();
    objects.returnDisk(disk);
    objects.runFor(Duration.ofSeconds(20));
  }

  private ObjectCommand.Result applySalvage(boolean isForced) {
    return objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(isForced));
  }

  private String readValue(String key) {
    objects.get(FIRST, "");
    return toText(objects.findActor(FIRST).getOwned().getState().getValue(key));
  }

  private void sendCommits(
      ScriptHost.Listener listener, long eventId, Principal principal, String commands) {
    String[] parts = commands.split("/", -1);
    SimulatedProcess loop = objects.findResidentOwner(FIRST).orElseThrow().getLoop(FIRST);
    for (int index = 0; index < parts.length; index++) {
      boolean isLast = index == parts.length - 1;
      var commit =
          new ScriptCommit(
              index == 0 || isLast ? eventId : ScriptCommit.NO_EVENT,
              parts[index].startsWith("system") ? Principal.SYSTEM : principal,
              Stream.of(parts[index].split(";"))
                  .<Consumer<ScriptCommit.Target>>map(
                      command -> target -> runCommand(target, command.split(" ")))
                  .toList(),
              isLast ? new ScriptCommit.Result(Response.text(200, ""), new byte[0], null) : null,
              0,
              false,
              0,
              0,
              100);
      loop.post((index + 1) * 1_000_000L, () -> listener.handleCommit(commit));
    }
  }

  private static void runCommand(ScriptCommit.Target target, String[] words) {
    ObjectContext context = target.getContext();
    switch (words[0]) {
      case "create" -> context.getStorage().put(PAGE_KEY, toBytes("..."));
      case "row" -> target.overwriteValue(PAGE_KEY, Long.parseLong(words[1]), toBytes("x"));
      case "append" -> context.getStorage().append(words[1], toBytes("x"));
      case "clear" -> context.getStorage().deleteRange(KeyRange.ALL);
      case "delete-object" -> context.deleteObject();
      case "alarm" -> context.setAlarm(ScriptHost.ALARM_NAME, context.getTime().plusSeconds(4));
      case "cancel" -> context.deleteAlarm(ScriptHost.ALARM_NAME);
      default -> {}
    }
  }
}
