package dev.tenure.simulation.objects;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.RecordBuffer;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Writes one object's history through the real writer, and keeps every record as the model. */
final class RandomHistory {
  static final ObjectId ID = new ObjectId("note", "random");
  static final ObjectKey KEY = ObjectKey.of(ID);

  final BucketAccess access = new BucketAccess(new BucketStore(new World(0, null)));
  final List<WriteRecord> records = new ArrayList<>();
  final Random random;
  final HistoryConfig config;
  private final ObjectState state = new ObjectState();
  private long timeMillis = 1_000_000;
  StoredHead stored = StoredHead.ABSENT;
  int keyCount = 30;
  boolean storesReplies;

  /** Operations that the next record holds in place of random ones. */
  final List<Operation> nextOperations = new ArrayList<>();

  RandomHistory(long seed, HistoryConfig config) {
    this.random = new Random(seed);
    this.config = config;
  }

  /** Thresholds so small that a few hundred records give several index levels. */
  static RandomHistory createSmall(long seed) {
    var random = new Random(seed);
    return new RandomHistory(
        seed,
        new HistoryConfig(
            random.nextInt(200),
            0,
            100 + random.nextInt(400),
            200,
            100 + random.nextInt(1500),
            3,
            2 + random.nextInt(3),
            3));
  }

  History getHistory() {
    return new History(KEY, stored.head().manifest());
  }

  /** Starts a new epoch with some probability, and checkpoints up to {@code maxRecordCount}. */
  void addCheckpoints(int checkpointCount, int maxRecordCount) {
    for (int count = 0; count < checkpointCount; count++) {
      Head head = stored.head();
      if (head.epoch() == 0 || random.nextBoolean()) {
        writeHead(head.advance(head.manifest(), 0).withNewEpoch(ID, null, 0));
      }
      Manifest before = stored.head().manifest();
      writeHead(stored.head().advance(upload(random.nextInt(maxRecordCount + 1)), 1));
      new HistoryCollector(access.store)
          .deleteSupersededSnapshot(KEY, before, stored.head().manifest());
    }
  }

  /** Adds records to the model and uploads their blobs, without writing the head. */
  Manifest upload(int recordCount) {
    Head head = stored.head();
    var buffer = new RecordBuffer(head.manifest().getLast(), config.chunkBytes());
    for (int count = 0; count < recordCount; count++) {
      WriteRecord record = createRecord(head.epoch());
      records.add(record);
      state.apply(record);
      buffer.add(record, record.encode());
    }
    StateSnapshot snapshot =
        head.manifest().isSnapshotDue(buffer.getByteCount(), config) ? state.snapshot() : null;
    return access.await(
        callback ->
            new BlobUploader(access.store, config, KEY, head.revision())
                .appendRuns(
                    head.manifest(), buffer.getRuns(), snapshot, config.inlineBytes(), callback));
  }

  void writeHead(Head head) {
    HeadResult result =
        access.await(
            callback ->
                new HeadCommitter(access.store, KEY).commit(new Amendment(stored, head), callback));
    stored = ((Committed) result).stored();
  }

  Map<String, String> replay(long recordCount) {
    var replayed = new ObjectState();
    records.stream().limit(recordCount).forEach(replayed::apply);
    return BucketAccess.toMap(replayed);
  }

  private WriteRecord createRecord(long epoch) {
    // The clock sometimes steps back.
    timeMillis += random.nextInt(100) - 20;
    String key = "key-" + random.nextInt(keyCount);
    byte[] value = Long.toHexString(random.nextLong()).getBytes(StandardCharsets.UTF_8);
    Operation operation =
        switch (random.nextInt(5)) {
          case 0 -> new Operation.Delete(key);
          case 1 -> new Operation.Append(key, value);
          default -> new Operation.Put(key, value);
        };
    long sequence = records.size() + 1L;
    if (nextOperations.isEmpty()) {
      nextOperations.add(operation);
      if (storesReplies) {
        // Replies expire after 25 hours, or about 100 records.
        timeMillis += Duration.ofMinutes(15).toMillis();
        nextOperations.add(
            random.nextBoolean()
                ? new Operation.IdempotentRequest("request-" + sequence, value)
                : new Operation.ClientMessage(key, sequence, 0, value));
      }
    }
    List<Operation> operations = List.copyOf(nextOperations);
    nextOperations.clear();
    return new WriteRecord(new Position(epoch, sequence), timeMillis, "user", 1, operations);
  }
}
