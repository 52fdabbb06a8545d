package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.LogRepair;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.SimulatedBucket;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs the core's history classes against a simulated bucket, outside any node. */
public final class BucketAccess {
  final BucketStore bucket;
  final TrafficCounts traffic = new TrafficCounts();
  public final BucketFaults faults = new BucketFaults();
  public final HistoryStore store;
  final HistoryReader reader;
  public final BucketClient client;

  private final World world = new World(0, null);

  public BucketAccess(BucketStore bucket) {
    this.bucket = bucket;
    var process = new SimulatedProcess(world, "operator");
    var port = new SimulatedBucket(world, bucket, process, faults, traffic);
    client =
        new BucketClient(port, process, world.getRandom(), 64, BucketClient.Urgency.BACKGROUND);
    store = new HistoryStore(client, process, world.getRandom());
    reader = new HistoryReader(store);
  }

  public <T> T await(Consumer<Consumer<T>> operation) {
    var results = new ArrayList<T>();
    operation.accept(results::add);
    world.getQueue().runUntil(() -> !results.isEmpty(), Duration.ofHours(1).toNanos());
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  public void runOperation(BiConsumer<HistoryStore, Runnable> operation) {
    this.<Boolean>await(callback -> operation.accept(store, () -> callback.accept(true)));
  }

  public LogRepair.Outcome repairLog(IncarnationId incarnation) {
    return await(new LogRepair(client, store, incarnation)::declareLoss);
  }

  public <T> T read(Consumer<Consumer<HistoryResult<T>>> operation) {
    return switch (await(operation)) {
      case HistoryResult.Success<T>(T value) -> value;
      case HistoryResult.Failure<T> failure -> throw new AssertionError(failure.message());
    };
  }

  <T> HistoryResult.Failure<T> expectFailure(Consumer<Consumer<HistoryResult<T>>> operation) {
    HistoryResult<T> result = await(operation);
    assertThat(result).isInstanceOf(HistoryResult.Failure.class);
    return (HistoryResult.Failure<T>) result;
  }

  StoredHead readHead(ObjectId id) {
    return read(callback -> store.readHead(ObjectKey.of(id), callback));
  }

  /** Verifies the object, including its writes in segments, and returns its keys. */
  Map<String, String> verify(ObjectId id) {
    BucketHistories.StoredObject object =
        read(
            callback ->
                new BucketHistories(store, BucketHistories.Scope.createInMemory())
                    .readObject(ObjectKey.of(id), callback));
    return toMap(
        this.<ObjectState>read(
            callback -> HistoryVerifier.verify(store, object.history(), callback)));
  }

  List<String> listBlobs(ObjectId id) {
    return bucket.listKeys(HistoryKeys.getBlobPrefix(ObjectKey.of(id)));
  }

  void overwrite(String key, byte[] body) {
    bucket.replaceKeys(key, Map.of(key, body));
  }

  void delete(String key) {
    this.<String>await(callback -> client.delete(key, () -> callback.accept(key)));
  }

  static Map<String, String> toMap(StateView state) {
    var entries = new TreeMap<String, String>();
    state
        .scanPrefix("")
        .forEachRemaining(
            entry -> entries.put(entry.key(), new String(entry.value(), StandardCharsets.UTF_8)));
    return entries;
  }
}
