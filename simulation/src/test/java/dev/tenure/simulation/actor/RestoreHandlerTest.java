package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.KeyRange;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.Restore;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The keys that a type keeps out of a restore, and its {@code onRestore}. */
class RestoreHandlerTest {
  private static final TypeOptions OPTIONS =
      new TypeOptions(List.of("role/", "access/user/", "access/", "access0"), true, false);

  /** The ways in which an owner applies a restore. */
  enum Mode {
    SINGLE_RECORD,
    SEVERAL_RECORDS,
    HIBERNATING,
    EXCEEDING_MEMORY
  }

  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActorConfig.createDefault(),
          new ObjectDefinition("test", 1, Restoring::new, null, null, OPTIONS));
  private final List<Restore> restores = new ArrayList<>();
  private String restoreScript = "append calls x";
  private boolean isMigrationEndless;

  private final class Restoring extends ScriptedObject {
    Restoring(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      connection.subscribe("title");
    }

    @Override
    public void onMigrate(int fromVersion) {
      if (isMigrationEndless) {
        context.continueMigration();
      }
    }

    @Override
    public void onRestore(Restore restore) {
      runScript(toBytes(restoreScript), null);
      restores.add(restore);
    }

    @Override
    String runScript(byte[] script, Connection connection) {
      if (!ObjectFleet.toText(script).equals("get")) {
        return super.runScript(script, connection);
      }
      var entries = new ArrayList<String>();
      for (var entry : storage.list(new KeyRange("", "~"))) {
        entries.add(entry.key() + "=" + ObjectFleet.toText(entry.value()));
      }
      return String.join(" ", entries);
    }
  }

  @ParameterizedTest
  @EnumSource(Mode.class)
  void keepsTheKeysAndCallsTheHandlerOnce(Mode mode) {
    if (mode == Mode.EXCEEDING_MEMORY) {
      fleet.fleet.getNodes().forEach(SimulatedNode::kill);
      fleet.fleet.setMemoryBudgetBytes(64 << 20);
      fleet.fleet.getNodes().forEach(SimulatedNode::start);
      fleet.waitUntilSettled();
    }
    fillBallast(mode, 500_000);
    Position source =
        fleet
            .post(FIRST, "put access/revoked 1;put role/a old;put a old;put title good")
            .position();
    fillBallast(mode, 500_001);
    fleet.post(FIRST, "put a new;put b new;put role/a new;put title mistake;put z new");
    Position previous =
        fleet.post(FIRST, "remove access/revoked;put access/z 1;put access0 1").position();
    if (mode == Mode.HIBERNATING) {
      hibernateObject();
    }

    restoreState(source);

    String expected = "a=old access/z=1 access0=1 calls=x role/a=new title=good";
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo(expected);
    assertThat(fleet.getEventCount("state_dropped_for_history"))
        .isEqualTo(mode == Mode.HIBERNATING || mode == Mode.EXCEEDING_MEMORY ? 1 : 0);
    fleet.restartOwner(FIRST);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo(expected);
    assertThat(restores).containsExactly(new Restore(source, previous));
  }

  @Test
  void keepsTheSchemaVersionOfKeptKeysInARestoreOfTheEmptyState() {
    fleet.post(FIRST, "put role/a 1;put title mistake");

    restoreState(Position.START);

    assertThat(fleet.readHead(FIRST).schemaVersion()).isEqualTo(1);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("calls=x role/a=1");
  }

  @Test
  void callsTheHandlerWithoutAClientAfterACrashOfAllNodes() {
    restoreScript = "send second append index x";
    restoreState(fleet.post(FIRST, "put title good").position());
    fleet.fleet.getNodes().forEach(SimulatedNode::kill);
    assertThat(restores).isEmpty();
    fleet.fleet.getNodes().forEach(SimulatedNode::start);
    fleet.runFor(Duration.ofMinutes(2));

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("index=x");
  }

  @Test
  void callsTheHandlerOfEachOfTwoRestoresOnItsOwnState() {
    Position first = fleet.post(FIRST, "put title first;put calls a").position();
    Position second = fleet.post(FIRST, "put title second;put calls b").position();

    restoreState(first);
    restoreState(second);

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("calls=bx title=second");
    assertThat(restores).extracting(Restore::source).containsExactly(first, second);
  }

  @Test
  void servesNothingAndRefusesARestoreUntilTheHandlerHasSucceeded() {
    Position first = fleet.post(FIRST, "put title first").position();
    Position second = fleet.post(FIRST, "put title second").position();
    restoreScript = "throw";
    restoreState(first);
    checkRefusal(second);
    assertThat(fleet.get(FIRST, "get").body()).startsWith("handler_failed: onRestore");
    fleet.runFor(Duration.ofMinutes(5));

    restoreScript = "append calls x";
    fleet.runFor(Duration.ofMinutes(1));

    assertThat(restores).extracting(Restore::source).containsExactly(first);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("calls=x title=first");
  }

  @Test
  void undoesARestoreWhoseMigrationNeverEndsOnlyByForce() {
    Position migrated = restoreIntoAnEndlessMigration();
    checkRefusal(migrated);

    assertThat(executeRestore(migrated, true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("calls=x title=new");
    assertThat(restores).containsExactly(new Restore(migrated, migrated));
  }

  @Test
  void callsTheHandlerOnItsOwnStateAfterAMigrationOfSixSeconds() {
    checkHandlerAfterMigration(Duration.ofSeconds(6));
  }

  @Test
  void callsTheHandlerOnItsOwnStateAfterAMigrationOfFortySeconds() {
    checkHandlerAfterMigration(Duration.ofSeconds(40));
  }

  private void checkHandlerAfterMigration(Duration duration) {
    Position migrated = restoreIntoAnEndlessMigration();
    fleet.fleet.getWorld().schedule(duration.toNanos(), () -> isMigrationEndless = false);

    restoreState(migrated);

    assertThat(fleet.get(FIRST, "get").body())
        .as("the calls after the second restore")
        .isEqualTo("calls=x title=new");
  }

  /** Returns the position before that restore. */
  private Position restoreIntoAnEndlessMigration() {
    Position old = fleet.post(FIRST, "put title old").position();
    var definition = new ObjectDefinition("test", 2, Restoring::new, null, null, OPTIONS);
    fleet.fleet.setApplicationFactory(_ -> Application.of(definition));
    fleet.fleet.getNodes().forEach(SimulatedNode::kill);
    fleet.fleet.getNodes().forEach(SimulatedNode::start);
    Position migrated = fleet.post(FIRST, "put title new").position();
    isMigrationEndless = true;
    fleet.fleet.getNodes().forEach(node -> node.getLoop().setSlowTurnRate(0.01));
    restoreState(old);
    return migrated;
  }

  @Test
  void showsNoSubscriberTheStateBeforeTheHandler() {
    fleet.post(FIRST, "fill title-ballast 100000");
    Position source = fleet.post(FIRST, "put title secret").position();
    Position mirrored = fleet.post(FIRST, "put title public").position();
    restoreScript = "put title redacted";
    restoreState(source);

    var mirror = new ClientFrame.Mirror("title", mirrored);
    TestSocket socket =
        fleet.connect(FIRST, new ClientFrame.Hello("client", "", mirrored, 0, 0, List.of(mirror)));
    socket.waitFor(ServerFrame.Synced.class);

    assertThat(socket.buffers.stream().map(bytes -> new String(bytes, ISO_8859_1)))
        .anyMatch(text -> text.contains("redacted"))
        .noneMatch(text -> text.contains("secret"));
  }

  private void fillBallast(Mode mode, int valueBytes) {
    int valueCount =
        switch (mode) {
          case SINGLE_RECORD -> 0;
          case SEVERAL_RECORDS, HIBERNATING -> 5;
          case EXCEEDING_MEMORY -> 48;
        };
    for (int index = 0; index < valueCount; index++) {
      assertThat(fleet.post(FIRST, "fill ~" + index + " " + valueBytes).status()).isEqualTo(200);
      fleet.runFor(Duration.ofSeconds(1));
    }
  }

  private void hibernateObject() {
    fleet.connect(FIRST, "client");
    fleet.runFor(Duration.ofSeconds(5));
    MemoryBudget budget = fleet.findOwner(FIRST).getCore().getContext().memory().getBudget();
    budget.requestEviction(budget.getMaxStateBytes());
    fleet.waitUntil("the object hibernates", () -> fleet.getEventCount("object_hibernated") > 0);
  }

  private void restoreState(Position position) {
    assertThat(executeRestore(position, false)).isInstanceOf(ObjectCommand.Done.class);
  }

  private void checkRefusal(Position position) {
    assertThat(executeRestore(position, false))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("give --force"));
  }

  private ObjectCommand.Result executeRestore(Position position, boolean isForced) {
    return fleet.executeCommand(
        FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(position), isForced));
  }
}
