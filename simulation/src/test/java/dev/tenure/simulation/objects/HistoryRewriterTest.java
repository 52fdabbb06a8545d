package dev.tenure.simulation.objects;

import static dev.tenure.simulation.objects.RandomHistory.ID;
import static dev.tenure.simulation.objects.RandomHistory.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryRewriter;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StoredReplies;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Cuts random histories at random sequences, and compares what is left with the list of records.
 */
class HistoryRewriterTest {
  @Property(tries = 150, seed = "1")
  void purgeLeavesNothingEarlierAndEverythingLater(@ForAll long seed) {
    RandomHistory model = RandomHistory.createSmall(seed);
    for (int round = 0; round < 3; round++) {
      model.addCheckpoints(25, 12);
      Set<String> earlierBlobs = Set.copyOf(model.access.listBlobs(ID));
      int earliestSequence = model.records.size();
      model.addCheckpoints(model.random.nextInt(25), 12);
      int sequence = model.random.nextInt(earliestSequence, model.records.size() + 1);

      replaceManifest(model, purgeThrough(model, sequence));

      assertThat(model.access.listBlobs(ID)).doesNotContainAnyElementsOf(earlierBlobs);
      assertThat(model.stored.head().manifest().getStart().sequence()).isEqualTo(sequence);
      checkStates(model, sequence, model.records.size());
    }
  }

  /** A purge may also end before the start of the history, which a retention has moved. */
  @Property(tries = 100, seed = "1")
  void purgeLeavesNoEarlierReplyInAnyState(@ForAll long seed) {
    RandomHistory model = RandomHistory.createSmall(seed);
    model.storesReplies = true;
    for (int round = 0; round < 3; round++) {
      model.addCheckpoints(5 + model.random.nextInt(30), 12);
      int sequence = model.random.nextInt(model.records.size() + 1);
      model.nextOperations.add(new Operation.EraseReplies(sequence));
      model.writeHead(model.stored.head().advance(model.upload(1), 1));
      model.addCheckpoints(model.random.nextInt(3), 12);

      replaceManifest(
          model,
          model.access.read(
              callback -> createRewriter(model).purgeThrough(sequence, true, callback)));
      model.addCheckpoints(model.random.nextInt(5), 12);

      int start = (int) model.stored.head().manifest().getStart().sequence();
      checkStates(model, start, model.records.size());
      for (int later = start; later <= model.records.size(); later += 7) {
        assertThat(StoredReplies.hasContent(readState(model, later), sequence)).isFalse();
      }
    }
  }

  @Property(tries = 150, seed = "1")
  void truncationKeepsEveryEarlierState(@ForAll long seed) {
    RandomHistory model = RandomHistory.createSmall(seed);
    model.addCheckpoints(50, 12);
    int firstSequence = model.random.nextBoolean() ? 0 : model.random.nextInt(model.records.size());
    int lastSequence = model.random.nextInt(firstSequence, model.records.size() + 1);
    replaceManifest(model, purgeThrough(model, firstSequence));

    Manifest truncated =
        model.access.read(callback -> createRewriter(model).truncateAfter(lastSequence, callback));
    Head head = model.stored.head();
    // Backups and restores store a truncated head only where no witness names the later writes.
    model.access.delete(HeadWitness.PREFIX + KEY);
    replaceHead(model, head.advance(truncated, 0).withNewEpoch(head.id(), null, 0));

    checkStates(model, firstSequence, lastSequence);
  }

  @Property(tries = 50, seed = "1")
  void retentionKeepsAPinnedStateUntilItIsUnpinnedOrPurged(@ForAll long seed) {
    RandomHistory model = RandomHistory.createSmall(seed);
    model.addCheckpoints(50, 12);
    Position first = model.records.get(10).position();
    Position second = model.records.get(40).position();
    var invented = new Position(1000, 20);

    retainAfter(model, 30, List.of(first, second, invented));
    retainAfter(model, 60, List.of(first, second));
    assertThat(readKeys(model, 11)).isEqualTo(model.replay(11));
    retainAfter(model, 70, List.of(second));
    assertThat(readKeys(model, 41)).isEqualTo(model.replay(41));
    assertThat(model.stored.head().manifest().pinned()).hasSize(1);
    checkStates(model, 70, model.records.size());
    assertThat(purgeThrough(model, 41).pinned()).hasSize(1);
    assertThat(purgeThrough(model, 42).pinned()).isEmpty();
  }

  @Property(tries = 1, seed = "1")
  void retentionFailsIfAPinnedStateDoesNotFitInMemory(@ForAll long seed) {
    RandomHistory model = RandomHistory.createSmall(seed);
    model.addCheckpoints(50, 12);
    Manifest shortened = purgeThrough(model, 30);
    HistoryRewriter rewriter = createRewriter(model);
    var failure =
        new HistoryResult.Failure<ObjectState>(HistoryResult.Cause.NO_MEMORY, "no memory");
    rewriter.setStateReader((_, callback) -> callback.accept(failure));

    HistoryResult<Manifest> result =
        model.access.read(
            callback ->
                rewriter.keepPins(
                    shortened,
                    List.of(model.records.get(10).position()),
                    kept -> callback.accept(new Success<>(kept))));

    assertThat(result).isEqualTo(failure.retype());
  }

  private static void checkStates(RandomHistory model, int firstSequence, int lastSequence) {
    assertThat(model.access.verify(ID)).isEqualTo(model.replay(lastSequence));
    assertThat(readKeys(model, firstSequence)).isEqualTo(model.replay(firstSequence));
    model
        .random
        .ints(10, firstSequence, lastSequence + 1)
        .forEach(
            sequence -> assertThat(readKeys(model, sequence)).isEqualTo(model.replay(sequence)));
  }

  private static Map<String, String> readKeys(RandomHistory model, long sequence) {
    return BucketAccess.toMap(readState(model, sequence));
  }

  private static ObjectState readState(RandomHistory model, long sequence) {
    return model.access.read(
        callback ->
            model.access.reader.readState(
                model.getHistory(), new HistoryPoint.AtSequence(sequence), callback));
  }

  private static void retainAfter(RandomHistory model, long sequence, List<Position> pins) {
    Manifest shortened = purgeThrough(model, sequence);
    replaceManifest(
        model,
        model.access.read(callback -> createRewriter(model).keepPins(shortened, pins, callback)));
  }

  private static Manifest purgeThrough(RandomHistory model, long sequence) {
    return model.access.read(
        callback -> createRewriter(model).purgeThrough(sequence, false, callback));
  }

  private static HistoryRewriter createRewriter(RandomHistory model) {
    Head head = model.stored.head();
    return new HistoryRewriter(
        new BlobUploader(model.access.store, model.config, KEY, head.revision()), head.manifest());
  }

  private static void replaceManifest(RandomHistory model, Manifest manifest) {
    replaceHead(model, model.stored.head().advance(manifest, 0));
  }

  private static void replaceHead(RandomHistory model, Head head) {
    model.writeHead(head);
    model.access.<HistoryCollector.Collected>read(
        callback ->
            new HistoryCollector(model.access.store)
                .collectGarbage(KEY, model.stored.head(), callback));
  }
}
