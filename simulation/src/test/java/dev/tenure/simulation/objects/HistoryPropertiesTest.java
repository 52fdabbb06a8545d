package dev.tenure.simulation.objects;

import static dev.tenure.simulation.objects.RandomHistory.ID;
import static dev.tenure.simulation.objects.RandomHistory.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryVerifier;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Compares the stored history with a list of records, over random thresholds and checkpoints. */
class HistoryPropertiesTest {
  @Property(tries = 60, seed = "1")
  void findsTheStateAtEveryPositionAndTime(@ForAll long seed) {
    RandomHistory model = createHistory(seed);
    BucketAccess access = model.access;
    History history = model.getHistory();

    assertThat(access.verify(ID)).isEqualTo(model.replay(model.records.size()));
    for (int count = 0; count < 20; count++) {
      WriteRecord record = model.records.get(model.random.nextInt(model.records.size()));
      assertThat(readKeys(model, new HistoryPoint.AtPosition(record.position())))
          .isEqualTo(model.replay(record.position().sequence()));
      long includedCount =
          model.records.stream()
              .takeWhile(each -> each.timeMillis() <= record.timeMillis())
              .count();
      assertThat(readKeys(model, new HistoryPoint.AtTime(record.timeMillis())))
          .isEqualTo(model.replay(includedCount));
    }
    var unused = new HistoryPoint.AtPosition(new Position(model.stored.head().epoch() + 1, 1));
    assertThat(
            access
                .<ObjectState>expectFailure(
                    callback -> access.reader.readState(history, unused, callback))
                .cause())
        .isEqualTo(HistoryResult.Cause.NOT_IN_HISTORY);
  }

  @Property(tries = 60, seed = "1")
  void findsTheSurvivingPositionWithinAndBeyondTheEpochTable(@ForAll long seed) {
    RandomHistory model = createHistory(seed);
    for (int count = 0; count < 60; count++) {
      var position =
          new Position(
              model.random.nextLong(model.stored.head().epoch() + 2),
              model.random.nextInt(model.records.size() + 5));
      Position expected =
          model.records.stream()
              .map(WriteRecord::position)
              .filter(
                  each ->
                      each.epoch() <= position.epoch() && each.sequence() <= position.sequence())
              .reduce(Position.START, (_, later) -> later);

      Position surviving =
          model.access.read(
              callback ->
                  model.access.reader.findSurvivingPosition(
                      model.getHistory(), position, callback));

      assertThat(surviving).isEqualTo(expected);
    }
  }

  @Property(tries = 60, seed = "1")
  void pagesThroughRecordsWithoutGapOrRepeat(@ForAll long seed) {
    RandomHistory model = createHistory(seed);
    int start = model.random.nextInt(model.records.size());
    var read = new ArrayList<WriteRecord>();
    while (start + read.size() < model.records.size()) {
      List<WriteRecord> page =
          model.access.read(
              callback ->
                  model.access.reader.readRecords(
                      model.getHistory(),
                      start + read.size(),
                      1 + model.random.nextInt(2000),
                      callback));
      assertThat(page).isNotEmpty();
      read.addAll(page);
    }
    assertThat(read.stream().map(WriteRecord::encode))
        .containsExactlyElementsOf(
            model.records.stream().skip(start).map(WriteRecord::encode).toList());
  }

  @Property(tries = 60, seed = "1")
  void keepsEverythingAfterTheRetentionCutAndDeletesTheRest(@ForAll long seed) {
    RandomHistory model = createHistory(seed);
    WriteRecord oldestNeeded = model.records.get(model.records.size() * 3 / 4);
    int blobCount = model.access.listBlobs(ID).size();
    var collector = new HistoryCollector(model.access.store);
    Optional<SnapshotRef> cut =
        model.access.read(
            callback ->
                collector.findRetentionCut(
                    model.getHistory(), oldestNeeded.timeMillis(), callback));
    Head head = model.stored.head();

    model.writeHead(head.advance(head.manifest().cutAt(cut.orElseThrow()), 0));
    collectGarbage(model, model.stored.head());

    assertThat(model.access.listBlobs(ID)).hasSizeLessThan(blobCount);
    model.addCheckpoints(10, 20);
    assertThat(model.access.verify(ID)).isEqualTo(model.replay(model.records.size()));
    assertThat(readKeys(model, new HistoryPoint.AtPosition(oldestNeeded.position())))
        .isEqualTo(model.replay(oldestNeeded.position().sequence()));
    var first = new HistoryPoint.AtPosition(model.records.getFirst().position());
    assertThat(
            model
                .access
                .<ObjectState>expectFailure(
                    callback -> model.access.reader.readState(model.getHistory(), first, callback))
                .cause())
        .isEqualTo(HistoryResult.Cause.EXPIRED);
  }

  /** The clock steps back after the oldest needed write, and a snapshot has that write's time. */
  @Test
  void keepsAWriteStampedAtTheRetentionLimit() {
    keepsEverythingAfterTheRetentionCutAndDeletesTheRest(5453);
  }

  @Property(tries = 150, seed = "1")
  void namesTheBucketObjectThatIsDamagedMissingOrMisplaced(@ForAll long seed) {
    RandomHistory model = createHistory(seed);
    collectGarbage(model, model.stored.head());
    List<String> keys = model.access.listBlobs(ID);
    int index = model.random.nextInt(keys.size());
    String key = keys.get(index);
    byte[] body = model.access.bucket.getBody(key).clone();

    switch (model.random.nextInt(4)) {
      case 0 -> model.access.delete(key);
      case 1 -> model.access.overwrite(key, Arrays.copyOf(body, model.random.nextInt(body.length)));
      case 2 ->
          model.access.overwrite(
              key, model.access.bucket.getBody(keys.get((index + 1) % keys.size())));
      default -> {
        body[model.random.nextInt(body.length)] ^= (byte) (1 << model.random.nextInt(8));
        model.access.overwrite(key, body);
      }
    }

    HistoryResult.Failure<ObjectState> failure =
        model.access.expectFailure(
            callback -> HistoryVerifier.verify(model.access.store, model.getHistory(), callback));
    assertThat(failure.cause()).isEqualTo(HistoryResult.Cause.DAMAGED);
    assertThat(failure.message()).contains(key);
  }

  @Test
  void keepsTheUploadsOfAPausedWriter() {
    RandomHistory model = createHistory(1);
    Head beforePause = model.stored.head();
    Manifest uploaded = model.upload(100);

    collectGarbage(model, beforePause);
    model.writeHead(beforePause.advance(uploaded, 1));
    collectGarbage(model, beforePause);

    assertThat(model.access.verify(ID)).isEqualTo(model.replay(model.records.size()));
  }

  @Test
  void deletesTheUploadsOfAWriterThatLostTheHead() {
    RandomHistory model = createHistory(1);
    Head head = model.stored.head();
    collectGarbage(model, head);
    List<String> referenced = model.access.listBlobs(ID);
    model.upload(100);
    assertThat(model.access.listBlobs(ID)).hasSizeGreaterThan(referenced.size());

    model.writeHead(head.advance(head.manifest(), 0).withNewEpoch(ID, null, 0));
    collectGarbage(model, model.stored.head());

    assertThat(model.access.listBlobs(ID)).isEqualTo(referenced);
  }

  @Test
  void boundsTheHeadAndTheReadsOfALongHistory() {
    var model = new RandomHistory(1, new HistoryConfig(0, 0, 1 << 20, 1 << 20, 2000, 8, 16, 32));
    model.addCheckpoints(10_000, 4);
    BucketAccess access = model.access;

    assertThat(access.bucket.getBody(HistoryKeys.getHeadKey(KEY))).hasSizeLessThan(3000);
    access.traffic.resetCounts();
    access.<ObjectState>read(
        callback -> access.reader.readLatestState(model.getHistory(), callback));
    assertThat(access.traffic.getBucketRequestCounts().get("GET history")).isLessThanOrEqualTo(10);
    access.traffic.resetCounts();
    access.<HistoryReader.Prefix>read(
        callback ->
            access.reader.findPrefix(
                model.getHistory(),
                new HistoryPoint.AtTime(model.records.get(500).timeMillis()),
                callback));
    assertThat(access.traffic.getBucketRequestCounts()).isEqualTo(Map.of("GET history", 4L));
  }

  @Test
  void uploadsOnlyTheChangesOfALargeStateAndLeavesNoGarbage() {
    var model = new RandomHistory(1, new HistoryConfig(0, 0, 1 << 20, 20_000, 2000, 2, 16, 32));
    model.keyCount = 20_000;
    model.addCheckpoints(10, 5000);
    var uploadedBytes = new AtomicLong();
    model.access.bucket.addObserver(
        (key, _, body) ->
            uploadedBytes.addAndGet(key.contains(".snapshot.") && body != null ? body.length : 0));

    model.addCheckpoints(120, 40);

    SnapshotRef latest = model.stored.head().manifest().snapshot();
    assertThat(latest.parent()).isNotNull();
    assertThat(uploadedBytes)
        .as("about 40 compressed snapshots, more than one chain holds")
        .hasValueLessThan(latest.byteCount());
    List<String> keys = model.access.listBlobs(ID);
    collectGarbage(model, model.stored.head());
    assertThat(model.access.listBlobs(ID)).isEqualTo(keys);
    assertThat(model.access.verify(ID)).isEqualTo(model.replay(model.records.size()));
    assertThat(readKeys(model, new HistoryPoint.AtPosition(model.records.getLast().position())))
        .isEqualTo(model.replay(model.records.size()));
  }

  private static RandomHistory createHistory(long seed) {
    RandomHistory model = RandomHistory.createSmall(seed);
    model.addCheckpoints(60, 20);
    return model;
  }

  private static Map<String, String> readKeys(RandomHistory model, HistoryPoint point) {
    return BucketAccess.toMap(
        model.access.<ObjectState>read(
            callback -> model.access.reader.readState(model.getHistory(), point, callback)));
  }

  private static void collectGarbage(RandomHistory model, Head head) {
    model.access.<HistoryCollector.Collected>read(
        callback -> new HistoryCollector(model.access.store).collectGarbage(KEY, head, callback));
  }
}
