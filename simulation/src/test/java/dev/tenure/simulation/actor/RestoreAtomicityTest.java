package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Neither a mirror nor a state of the history has a part of a restore of several records. */
class RestoreAtomicityTest {
  private final ObjectFleet fleet = ObjectFleet.start(VersionedObject::new);
  private Position original;
  private long firstRestoreSequence;

  private static final class VersionedObject extends ScriptedObject {
    VersionedObject(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String[] words = toText(request.body()).split(" ", 2);
      if (words[0].equals("purge-before")) {
        context.getHistory().purgeBefore(Position.parse(words[1]));
        return Response.text(200, "");
      }
      if (!words[0].equals("read-at")) {
        return super.onRequest(request);
      }
      return context
          .getHistory()
          .readStateAtSequence(Long.parseLong(words[1]))
          .respondWith(
              state ->
                  Response.text(
                      200,
                      toText(state.storage().get("a").orElseThrow())
                          + toText(state.storage().get("z").orElseThrow())));
    }

    @Override
    public void onOpen(Connection connection) {
      connection.subscribe("a");
      connection.subscribe("z");
    }
  }

  @BeforeEach
  void writeTwoVersions() {
    original = writeVersion(1, 20);
    firstRestoreSequence = writeVersion(2, 8).sequence() + 1;
  }

  @Test
  void sendsASubscriberTheRestoredState() {
    TestSocket observer = fleet.connect(FIRST, "observer");
    observer.send("count-in-field");
    observer.frames.clear();

    restoreSequence(original.sequence());
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(observer.getFrames(ServerFrame.Change.class)).isEmpty();
    assertThat(observer.getFrames(ServerFrame.State.class))
        .flatExtracting(ServerFrame.State::entries)
        .map(entry -> toText(entry.value()))
        .containsExactly("1", "1");
    assertThat(observer.closeCode).isZero();
  }

  @Test
  void readsTheWholeRestoreAtItsFirstRecord() {
    assertThat(restoreSequence(original.sequence())).isGreaterThan(firstRestoreSequence);
    writeVersion(3, 0);

    assertThat(readVersions(firstRestoreSequence - 1)).isEqualTo("22");
    assertThat(readVersions(firstRestoreSequence)).isEqualTo("11");
  }

  @Test
  void restoresAPositionInsideARestore() {
    restoreSequence(original.sequence());
    writeVersion(3, 0);

    assertThat(readVersions(restoreSequence(firstRestoreSequence))).isEqualTo("11");
  }

  @Test
  void purgesBeforeAPositionInsideARestore() {
    var inside =
        new Position(original.epoch(), fleet.post(FIRST, "put added 1").position().sequence() + 1);
    long lastSequence = restoreSequence(original.sequence());

    fleet.post(FIRST, "purge-before " + inside);
    fleet.waitUntil(
        "the purge has ended",
        () -> fleet.readHead(FIRST).manifest().getStart().position().equals(inside));

    assertThat(readVersions(inside.sequence())).isEqualTo("11");
    assertThat(readVersions(lastSequence)).isEqualTo("11");
  }

  private Position writeVersion(int version, int paddingCount) {
    for (int index = 0; index < paddingCount; index++) {
      fleet.post(FIRST, "fill padding-%d %d".formatted(index, 200_000 + version));
    }
    return fleet.post(FIRST, "put a %d;put z %d".formatted(version, version)).position();
  }

  /** Returns the sequence of the restore's last record. */
  private long restoreSequence(long sequence) {
    var command = new ObjectCommand.Restore(new HistoryPoint.AtSequence(sequence));
    return ((ObjectCommand.Done) fleet.executeCommand(FIRST, command)).position().sequence();
  }

  private String readVersions(long sequence) {
    return fleet.get(FIRST, "read-at " + sequence).body();
  }
}
