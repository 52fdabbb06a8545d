package dev.tenure.simulation.check;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.ReachableBlobs;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads objects from the bucket alone. It runs in a world of its own, so a read takes no time and
 * draws no random number in the simulation that it inspects.
 */
public final class BucketInspector {
  private final World world = new World(0, null);
  private final BucketStore store;
  private final HistoryStore histories;
  private final HistoryReader reader;

  public BucketInspector(BucketStore store) {
    this.store = store;
    var process = new SimulatedProcess(world, "inspector");
    var bucket =
        new SimulatedBucket(world, store, process, new BucketFaults(), new TrafficCounts());
    var client =
        new BucketClient(bucket, process, world.getRandom(), 64, BucketClient.Urgency.BACKGROUND);
    this.histories = new HistoryStore(client, process, world.getRandom());
    this.reader = new HistoryReader(histories);
  }

  public HeadWitness readWitness(ObjectKey objectKey) {
    return await(callback -> HeadWitness.read(histories, objectKey, callback));
  }

  Head readHead(ObjectKey objectKey) {
    byte[] body = store.findBody(HistoryKeys.getHeadKey(objectKey));
    return body == null ? Head.ABSENT : Head.decode(objectKey, body);
  }

  /** Returns the keys that {@code head} reaches, or none if a page of its index is damaged. */
  Set<String> listBlobs(ObjectKey objectKey, Head head) {
    HistoryResult<ReachableBlobs> result =
        await(
            callback -> ReachableBlobs.findBlobs(histories, objectKey, head.manifest(), callback));
    return result instanceof HistoryResult.Success<ReachableBlobs>(ReachableBlobs blobs)
        ? blobs.getKeys()
        : Set.of();
  }

  /** Restores the latest state, from the latest snapshot and the records after it. */
  ObjectState restoreState(ObjectKey objectKey, Head head) {
    var history = new History(objectKey, head.manifest());
    return awaitResult(head, callback -> reader.readLatestState(history, callback));
  }

  ObjectState restoreStateAt(ObjectKey objectKey, Head head, long sequence) {
    var history = new History(objectKey, head.manifest());
    var point = new HistoryPoint.AtSequence(sequence);
    return awaitResult(head, callback -> reader.readState(history, point, callback));
  }

  List<WriteRecord> readRecords(ObjectKey objectKey, Head head, long afterSequence) {
    var history = new History(objectKey, head.manifest());
    return awaitResult(
        head, callback -> reader.readRecords(history, afterSequence, Long.MAX_VALUE, callback));
  }

  private <T> T await(Consumer<Consumer<T>> operation) {
    var results = new ArrayList<T>();
    operation.accept(results::add);
    world.getQueue().runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1).toNanos());
    return results.getFirst();
  }

  private <T> T awaitResult(Head head, Consumer<Consumer<HistoryResult<T>>> operation) {
    return switch (await(operation)) {
      case HistoryResult.Success<T>(T value) -> value;
      case HistoryResult.Failure<T> failure ->
          throw new Violation("P5", "cannot restore %s: %s", head.id(), failure.message());
    };
  }
}
