package dev.tenure.core.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.session.output.ManualScheduler;
import dev.tenure.core.storage.history.ReadPipeline.Step;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The caller of a build releases its reservation at the first failure, while other reads hang. */
class FailedBuildTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Consumer<Bucket.GetResult>> pendingReads = new ArrayList<>();
  private final HistoryStore store =
      new HistoryStore(
          new BucketClient(
              new HangingBucket(), scheduler, random, 8, BucketClient.Urgency.BACKGROUND),
          scheduler,
          random);

  @Test
  void freesThePartialState() {
    var snapshot = new SnapshotRef(new BlobId(1, 1), new Mark(new Position(1, 1), 0), 2, 1000);
    var plan = RestorePlan.fromSnapshot(store, ObjectKey.of(new ObjectId("test", "a")), snapshot);
    List<WeakReference<Object>> references =
        Stream.of("state", "decoder")
            .map(name -> FieldSupport.extraction().fieldValue(name, Object.class, plan))
            .map(WeakReference::new)
            .toList();
    var results = new ArrayList<HistoryResult<?>>();
    plan.buildState(results::add);
    scheduler.runFor(Duration.ofMillis(10));

    pendingReads.removeFirst().accept(new Bucket.Absent());
    System.gc();

    assertThat(results).singleElement().isInstanceOf(HistoryResult.Failure.class);
    assertThat(references).allMatch(reference -> reference.refersTo(null));
    assertThat(pendingReads).hasSize(1);
  }

  @Test
  void reportsAFailureOnlyAfterTheTaskThatUsesTheState() {
    var events = new ArrayList<String>();
    var fetches = new ArrayList<Consumer<HistoryResult<Runnable>>>();
    List<Step> steps = List.of(Step.of(() -> events.add("task")), new Step(1, fetches::add));
    ReadPipeline.runSteps(
        store, steps, () -> 0, result -> events.add(result.getClass().getSimpleName()));

    fetches.getFirst().accept(new HistoryResult.Failure<>(HistoryResult.Cause.DAMAGED, "missing"));
    scheduler.runFor(Duration.ofMillis(10));

    assertThat(events).containsExactly("task", "Failure");
  }

  private final class HangingBucket implements Bucket {
    @Override
    public void get(String key, Consumer<GetResult> callback) {
      pendingReads.add(callback);
    }

    @Override
    public void putConditionally(
        String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {}

    @Override
    public void list(String prefix, String startAfter, Consumer<ListResult> callback) {}

    @Override
    public void delete(String key, Consumer<DeleteResult> callback) {}
  }
}
