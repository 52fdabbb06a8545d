package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy applies with its continuation or not at all, and nothing treats a part of one as data. */
class CopyAtomicityTest {
  private static final int LARGE_KEY_COUNT = 12;

  private final ObjectFleet fleet = ObjectFleet.start(Copying::new);
  private boolean crashesInContinuation;

  private final class Copying extends ScriptedObject {
    Copying(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String[] words = toText(request.body()).split(" ", 2);
      return switch (words[0]) {
        case "copy-then" -> context.copyFrom(FIRST).respondWith(_ -> continueCopy(words[1]));
        case "copy-beside-failure" -> {
          var _ = context.copyFrom(FIRST);
          yield context.getHistory().readWrites(0, 1).respondWith(_ -> continueCopy("throw"));
        }
        case "count-keys" -> Response.text(200, "" + storage.getKeyCount());
        case "count-keys-at" ->
            context
                .getHistory()
                .readStateAtSequence(Long.parseLong(words[1]))
                .respondWith(state -> Response.text(200, "" + state.storage().getKeyCount()));
        case "describe-at" ->
            context
                .getHistory()
                .readStateAtSequence(Long.parseLong(words[1]))
                .respondWith(
                    state ->
                        Response.text(
                            200,
                            "%d keys, a=%s"
                                .formatted(
                                    state.storage().getKeyCount(),
                                    state.storage().get("a").map(ObjectFleet::toText).orElse(""))));
        default -> super.onRequest(request);
      };
    }

    @Override
    public void onOpen(Connection connection) {
      connection.subscribe("a");
    }

    private Response continueCopy(String script) {
      if (crashesInContinuation) {
        crashesInContinuation = false;
        fleet.findResidentOwner(SECOND).orElseThrow().kill();
      }
      runScript(ObjectFleet.toBytes(script), null);
      return Response.text(200, "" + storage.getKeyCount());
    }
  }

  @ParameterizedTest
  @CsvSource({"0, throw", "0, refuse", "12, throw", "12, put z 1;refuse"})
  void appliesNoCopyIfItsContinuationFails(int largeKeyCount, String script) {
    fillSource(largeKeyCount);

    assertThat(fleet.post(SECOND, "copy-then " + script).status()).isIn(418, 500);

    assertThat(countKeys()).isZero();
    assertThat(fleet.post(SECOND, "copy-then put z 1").body()).isEqualTo("" + (largeKeyCount + 2));
    fleet.restartOwner(SECOND);
    assertThat(countKeys()).isEqualTo(largeKeyCount + 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void showsSubscribersNothingOfACopyThatFails(int largeKeyCount) {
    fillSource(largeKeyCount);
    TestSocket observer = fleet.connect(SECOND, "observer");
    observer.waitFor(ServerFrame.Synced.class);

    fleet.post(SECOND, "copy-then throw");
    Position position = fleet.post(SECOND, "put a 2").position();

    assertThat(observer.waitFor(ServerFrame.Change.class).position()).isEqualTo(position);
    assertThat(observer.getFrames(ServerFrame.State.class)).hasSize(1);
  }

  @Test
  void showsASubscriberThatResumesNothingOfACopyThatFailed() {
    fillSource(1);
    Position before = fleet.post(SECOND, "clear").position();
    fleet.post(SECOND, "copy-then throw");
    // Many small keys make the state longer than the missed changes.
    fleet.post(
        SECOND,
        IntStream.range(0, 60_000).mapToObj(index -> "put " + index + " 1").collect(joining(";")));

    var mirrors = List.of(new ClientFrame.Mirror("a", before));
    TestSocket socket =
        fleet.connect(SECOND, new ClientFrame.Hello("resuming", "", before, 0, 0, mirrors));
    socket.waitFor(ServerFrame.Synced.class);

    assertThat(fleet.getEventCount("subscription_read_changes")).isEqualTo(1);
    assertThat(socket.getFrames(ServerFrame.Change.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"put z 1", "get"})
  void sendsSubscribersALargeCopyAsOneState(String continuation) {
    fillSource(3);
    TestSocket observer = fleet.connect(SECOND, "observer");
    observer.send("subscribe large");
    observer.frames.clear();

    Position position = fleet.post(SECOND, "copy-then " + continuation).position();

    ServerFrame.Synced synced =
        observer.waitFor(ServerFrame.Synced.class, each -> each.prefix().equals("large"));
    assertThat(synced.position()).isEqualTo(position);
    assertThat(observer.getFrames(ServerFrame.Change.class)).isEmpty();
    assertThat(observer.getFrames(ServerFrame.State.class))
        .flatExtracting(ServerFrame.State::entries)
        .hasSize(4);
    Position later = fleet.post(SECOND, "put large-0 1").position();
    assertThat(observer.waitFor(ServerFrame.Change.class).position()).isEqualTo(later);
  }

  @Test
  void doesNotReportARefusalWhileACopyOfTheRequestGoesOn() {
    fillSource(0);
    var outcomes = new ArrayList<InvocationResult.Final>();
    var http =
        new Invocation.Http(
            Principal.named("user"),
            "POST",
            "/",
            "",
            List.of(),
            ObjectFleet.toBytes("copy-beside-failure"),
            null,
            null);

    fleet.findOwner(SECOND).submitRequest(SECOND, http, outcomes::add);
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(countKeys()).isEqualTo(1);
    assertThat(((InvocationResult.Failed) outcomes.getFirst()).error().outcome())
        .isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void keepsARestoreThatFollowsAnInterruptedCopy() {
    fillSource(LARGE_KEY_COUNT);
    Position position = fleet.post(SECOND, "put precious 1").position();
    fleet.post(SECOND, "clear");
    interruptCopy();

    assertThat(restore(new HistoryPoint.AtPosition(position)))
        .isInstanceOf(ObjectCommand.Done.class);

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("precious=1");
  }

  @Test
  void readsAndRestoresAPositionInsideACopyAsEmpty() {
    fillSource(LARGE_KEY_COUNT);
    fleet.post(SECOND, "copy-then put z 1");

    assertThat(fleet.get(SECOND, "count-keys-at 3").body()).isEqualTo("0");
    assertThat(restore(new HistoryPoint.AtSequence(3))).isInstanceOf(ObjectCommand.Done.class);
    assertThat(countKeys()).isZero();
  }

  @Test
  void salvagesACopyThatFitsInOneDelivery() {
    fillSource(3);

    fleet.returnDisk(fleet.loseWrites(SECOND, () -> fleet.post(SECOND, "copy-then put z 1")));

    assertThat(countKeys()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"refuse", "throw"})
  void salvagesTheWritesAfterAFailedCopyWithAKey(String continuation) {
    fillSource(3);

    fleet.returnDisk(
        fleet.loseWrites(
            SECOND,
            () -> {
              fleet.post(SECOND, "copy-then " + continuation);
              fleet.post(SECOND, "append later 1");
            }));

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("later=1");
  }

  @Test
  void salvagesTwoCopiesThatTogetherExceedOneDelivery() {
    fillSource(5);

    fleet.returnDisk(
        fleet.loseWrites(
            SECOND,
            () -> {
              fleet.post(SECOND, "copy-then put first 1");
              fleet.post(SECOND, "clear");
              fleet.post(SECOND, "copy-then put second 1");
              fleet.post(SECOND, "put later 1");
            }));

    assertThat(countKeys()).isEqualTo(8);
  }

  @Test
  void keepsALargerSalvagedCopyForTheOperatorWhoAppliesItWhole() {
    fillSource(LARGE_KEY_COUNT);

    fleet.returnDisk(fleet.loseWrites(SECOND, () -> fleet.post(SECOND, "copy-then put z 1")));

    assertThat(countKeys()).isZero();
    applySalvage();
    assertThat(countKeys()).isEqualTo(LARGE_KEY_COUNT + 2);
  }

  /** The first copy fits in one record, and the second does not. */
  @ParameterizedTest
  @ValueSource(ints = {3, LARGE_KEY_COUNT})
  void showsNoPartOfAWriteThatTheOperatorSalvages(int largeKeyCount) {
    fillSource(largeKeyCount);
    DataDirectory disk =
        fleet.loseWrites(
            SECOND,
            () -> {
              fleet.post(SECOND, "copy-then append a 2;put z 1");
              fleet.post(SECOND, "append a 3;put later 1");
            });
    long sequence = fleet.post(SECOND, "put newer 1").position().sequence();
    fleet.returnDisk(disk);
    TestSocket observer = fleet.connect(SECOND, "observer");
    observer.send("count-in-field");

    applySalvage();
    fleet.runFor(Duration.ofSeconds(5));

    String afterCopy = (largeKeyCount + 3) + " keys, a=12";
    String afterAppend = (largeKeyCount + 4) + " keys, a=123";
    List<String> states = listStatesFrom(sequence);
    assertThat(states.stream().distinct()).containsExactly("1 keys, a=", afterCopy, afterAppend);
    assertThat(observer.getFrames(ServerFrame.Change.class))
        .map(change -> change.operations().size())
        .isEqualTo(largeKeyCount == LARGE_KEY_COUNT ? List.of() : List.of(2, 1));

    long firstPieceSequence = sequence + states.indexOf(afterCopy);
    var purge = new ObjectCommand.Purge(new HistoryPoint.AtSequence(firstPieceSequence));
    assertThat(fleet.executeCommand(SECOND, purge)).isInstanceOf(ObjectCommand.Done.class);
    assertThat(listStatesFrom(firstPieceSequence).stream().distinct())
        .containsExactly(afterCopy, afterAppend);
  }

  @Test
  void salvagesNoPartOfAnInterruptedCopy() {
    fillSource(LARGE_KEY_COUNT);

    fleet.returnDisk(fleet.loseWrites(SECOND, this::interruptCopy));

    assertThat(countKeys()).isZero();
    applySalvage();
    assertThat(countKeys()).isZero();
  }

  @Test
  void doesNotApplyTheSalvagedRollbackOfACopyToNewerKeys() {
    fillSource(3);
    DataDirectory disk =
        fleet.loseWrites(
            SECOND,
            () -> {
              fleet.post(SECOND, "copy-then throw");
              fleet.post(SECOND, "put lost 1");
            });
    fleet.post(SECOND, "put newer 1");

    fleet.returnDisk(disk);
    applySalvage();

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("lost=1 newer=1");
  }

  /** Leaves the leading pieces of a copy at the end of the history. */
  private void interruptCopy() {
    SimulatedNode owner = fleet.findOwner(SECOND);
    crashesInContinuation = true;
    fleet.submit(SECOND, "POST", "copy-then put z 1", null, null);
    fleet.waitUntil("the owner has crashed", () -> !owner.isRunning());
    fleet.runFor(Duration.ofSeconds(3));
  }

  private void fillSource(int largeKeyCount) {
    fleet.post(FIRST, "put a 1");
    for (int index = 0; index < largeKeyCount; index++) {
      fleet.post(FIRST, "fill large-" + index + " 1100000");
    }
  }

  private ObjectCommand.Result restore(HistoryPoint point) {
    return fleet.executeCommand(SECOND, new ObjectCommand.Restore(point));
  }

  private void applySalvage() {
    assertThat(fleet.executeCommand(SECOND, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOf(ObjectCommand.Done.class);
  }

  /** Describes the states from {@code sequence} to the end of the history. */
  private List<String> listStatesFrom(long sequence) {
    return LongStream.rangeClosed(sequence, fleet.get(SECOND, "count-keys").position().sequence())
        .mapToObj(each -> fleet.get(SECOND, "describe-at " + each).body())
        .toList();
  }

  private int countKeys() {
    return Integer.parseInt(fleet.get(SECOND, "count-keys").body());
  }
}
