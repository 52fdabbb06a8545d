package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.BucketHistories;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.CutHold;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.history.HoldKeys;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes erase an object while a backup holds it (R20). */
class HoldTest {
  private static final ObjectKey KEY = ObjectKey.of(FIRST);

  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();
  private final BucketAccess backup = new BucketAccess(bucket);
  private List<String> originalBlobs;

  @BeforeEach
  void storeBlobs() {
    objects.post(FIRST, "fill large 100000");
    objects.runFor(Duration.ofMinutes(2));
    originalBlobs = bucket.listKeys(HistoryKeys.BLOB_PREFIX);
    assertThat(originalBlobs).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"purge", "delete-object", "force"})
  void keepsTheHistoryUntilTheHoldIsReleased(String erasure) {
    Position confirmed = objects.post(FIRST, "put key confirmed").position();
    CutHold hold = acquireHold();

    eraseObject(erasure);
    assertThat(objects.post(FIRST, "put key later").status()).isEqualTo(200);
    eraseObject("purge");

    assertThat(readValue(hold, "key")).isEqualTo("confirmed");
    assertThat(readObject(hold).history().findSurvivingPosition(confirmed)).isEqualTo(confirmed);
    releaseHold(hold);
    checkErasedWithin(Duration.ofSeconds(65));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheHistoryFromBeforeAnOperatorsRequest(boolean isDeletion) {
    Position confirmed = objects.post(FIRST, "put key confirmed").position();
    CutHold hold = acquireHold();

    ObjectCommand command =
        isDeletion
            ? new ObjectCommand.RequestDeletion()
            : new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE));
    assertThat(objects.executeCommand(FIRST, command)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(readValue(hold, "key")).isEqualTo("confirmed");
    assertThat(readObject(hold).history().getLast().position()).isEqualTo(confirmed);
    releaseHold(hold);
    checkErasedWithin(Duration.ofSeconds(65));
  }

  @ParameterizedTest
  @ValueSource(strings = {"put key later;purge", "send second put key value;delete-object"})
  void marksARequestOfAHandlerInTheFirstSecondOfTheHold(String script) {
    CutHold hold = acquireHold();
    runWithRenewals(Duration.ofMillis(750));

    Position request = objects.post(FIRST, script).position();
    objects.runFor(Duration.ofSeconds(5));

    assertThat(isLateRequest(hold, request)).isTrue();
    releaseHold(hold);
    checkErasedWithin(Duration.ofSeconds(65));
  }

  @Test
  @ExpectedFailure(message = "whether the request is marked")
  void marksARequestOfAHandlerBeforeTheFirstRenewal() {
    CutHold hold = acquireHold();
    runWithRenewals(Duration.ofMillis(100));

    Position request = objects.post(FIRST, "put key later;purge").position();
    objects.runFor(Duration.ofMillis(100));
    runWithRenewals(Duration.ofSeconds(5));

    assertThat(isLateRequest(hold, request)).as("whether the request is marked").isTrue();
  }

  @Test
  void keepsAHoldWhileTheStoreAcceptsWritesForThreeSecondsOfEachMinute() {
    CutHold hold = acquireHold();
    runWithRenewals(Duration.ofSeconds(20));

    for (int minute = 0; minute < 5; minute++) {
      backup.faults.unwritablePrefix = null;
      runWithRenewals(Duration.ofSeconds(3));
      backup.faults.unwritablePrefix = HoldKeys.PREFIX;
      runWithRenewals(Duration.ofSeconds(7));
      runWithRenewals(Duration.ofSeconds(50));
    }

    assertThat(backup.<Boolean>await(hold::checkIntact)).isTrue();
  }

  @Test
  void marksOnlyTheFirstRequestOfAnActivationForEachHold() {
    for (int holdCount = 1; holdCount <= 2; holdCount++) {
      acquireHold();
      runWithRenewals(Duration.ofSeconds(2));

      for (int index = 0; index < 3; index++) {
        eraseObject("put key " + index + ";purge");
      }

      assertThat(bucket.listKeys(HoldKeys.PREFIX + "requests/")).hasSize(holdCount);
    }
  }

  @Test
  void doesNotMarkAnEarlierRequestWhoseListingIsDelayed() {
    objects.setUnavailablePrefix(HoldKeys.PREFIX);
    Position request = objects.post(FIRST, "purge").position();
    CutHold hold = acquireHold();
    runWithRenewals(Duration.ofSeconds(3));

    objects.setUnavailablePrefix(null);
    objects.runFor(Duration.ofSeconds(10));

    assertThat(readObject(hold).isHeld()).isTrue();
    assertThat(isLateRequest(hold, request)).isFalse();
  }

  @Test
  void keepsADeletedObjectWithoutAnOwnerUntilTheLastHoldEnds() {
    CutHold first = acquireHold();
    CutHold second = acquireHold();
    eraseObject("force");

    releaseHold(first);
    runWithRenewals(Duration.ofMinutes(10));

    assertThat(backup.await(second::checkIntact)).isTrue();
    assertThat(readValue(second, "large")).hasSize(100_000);
    releaseHold(second);
    checkErasedWithin(Duration.ofSeconds(65));
  }

  @Test
  void finishesTheErasureAfterAnAbandonedHoldWhichStaysEnded() {
    CutHold hold = acquireHold();
    eraseObject("delete-object");
    assertThat(bucket.listKeys(HistoryKeys.BLOB_PREFIX)).containsAll(originalBlobs);

    checkErasedWithin(Duration.ofMinutes(3));

    runWithRenewals(Duration.ofMinutes(1));
    assertThat(backup.await(hold::checkIntact)).isFalse();
  }

  @Test
  void keepsAWriteThatIsConfirmedBetweenTheCheckpointOfAPurgeAndTheHold() {
    objects.setUnavailablePrefix(HoldKeys.PREFIX);
    eraseObject("purge");
    objects.post(FIRST, "put key confirmed");
    CutHold hold = acquireHold();

    objects.setUnavailablePrefix(null);
    objects.runFor(Duration.ofSeconds(5));

    assertThat(readValue(hold, "key")).isEqualTo("confirmed");
  }

  @Test
  void keepsNoHeadThatASuccessorHasReplaced() {
    Head stale = objects.readHead(FIRST);
    objects.post(FIRST, "put key confirmed");
    CutHold hold = acquireHold();

    backup.<Boolean>await(
        callback ->
            new HeldHeads(backup.store).preserveFinalHead(KEY, stale, () -> callback.accept(true)));
    eraseObject("purge");

    assertThat(readValue(hold, "key")).isEqualTo("confirmed");
  }

  private CutHold acquireHold() {
    return backup
        .<Optional<CutHold>>await(callback -> CutHold.acquire(backup.store, 1, callback))
        .orElseThrow();
  }

  private boolean isLateRequest(CutHold hold, Position request) {
    return backup.await(callback -> hold.checkLateRequest(KEY, request, callback));
  }

  private void releaseHold(CutHold hold) {
    backup.<Boolean>await(callback -> hold.release(() -> callback.accept(true)));
  }

  /** The backup has a clock of its own, which otherwise stands still. */
  private void runWithRenewals(Duration duration) {
    Duration step = Collections.min(List.of(duration, Duration.ofSeconds(10)));
    for (long count = duration.dividedBy(step); count > 0; count--) {
      backup.<Boolean>await(
          callback ->
              backup.store.getScheduler().schedule(step.toNanos(), () -> callback.accept(true)));
      objects.runFor(step);
    }
  }

  private void eraseObject(String erasure) {
    if (erasure.equals("force")) {
      assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()))
          .isInstanceOf(ObjectCommand.Done.class);
    } else {
      objects.post(FIRST, erasure);
    }
    objects.runFor(Duration.ofSeconds(5));
  }

  private StoredObject readObject(CutHold hold) {
    return backup.read(
        callback ->
            new BucketHistories(
                    backup.store,
                    BucketHistories.Scope.createInMemory(),
                    SegmentReader.NO_WAIT,
                    hold)
                .readObject(KEY, callback));
  }

  private String readValue(CutHold hold, String key) {
    StoredObject object = readObject(hold);
    assertThat(object.isHeld()).isTrue();
    ObjectState state =
        backup.read(callback -> HistoryVerifier.verify(backup.store, object.history(), callback));
    return ObjectFleet.toText(state.scanPrefix(key).next().value());
  }

  private void checkErasedWithin(Duration timeout) {
    objects.runFor(timeout);
    assertThat(bucket.listKeys(HoldKeys.PREFIX)).isEmpty();
    assertThat(bucket.listKeys(HistoryKeys.BLOB_PREFIX)).doesNotContainAnyElementsOf(originalBlobs);
  }
}
