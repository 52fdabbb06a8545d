package dev.tenure.core.storage.history;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.port.Bucket;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads the loss records and the loss reports.
 *
 * <p>Thread: the event loop.
 */
public record LossReader(HistoryStore store) {
  private static final int MAX_CONCURRENT_READS = 4;

  /** Reads all loss records, oldest first. */
  public void readLossRecords(Consumer<HistoryResult<List<LossRecord>>> callback) {
    Comparator<LossRecord> byTime = Comparator.comparingLong(LossRecord::timeMillis);
    this.<LossRecord>readKeys(
        key -> key.endsWith(LossRecord.KEY_SUFFIX),
        LossRecord::decode,
        HistoryResult.map(callback, records -> records.values().stream().sorted(byTime).toList()));
  }

  /** Reads the losses that clients and nodes have reported, by bucket key. */
  public void readLossReports(Consumer<HistoryResult<Map<String, LossReport>>> callback) {
    readKeys(key -> key.startsWith(LossReport.PREFIX), LossReport::decode, callback);
  }

  private <T> void readKeys(
      Predicate<String> keyFilter,
      BiFunction<String, byte[], T> decoder,
      Consumer<HistoryResult<Map<String, T>>> callback) {
    BucketClient bucket = store.getBucket();
    var bodiesByKey = new TreeMap<String, byte[]>();
    Supplier<Map<String, T>> decodeBodies =
        () -> {
          var valuesByKey = new TreeMap<String, T>();
          bodiesByKey.forEach((key, body) -> valuesByKey.put(key, decoder.apply(key, body)));
          return valuesByKey;
        };
    bucket.listAll(
        LossRecord.PREFIX,
        entries ->
            Countdown.runAll(
                entries.stream().map(Bucket.Entry::key).filter(keyFilter).toList(),
                MAX_CONCURRENT_READS,
                (key, onRead) ->
                    bucket.get(
                        key,
                        found -> {
                          found.ifPresent(value -> bodiesByKey.put(key, value.body()));
                          onRead.run();
                        }),
                () -> store.compute(decodeBodies, callback)));
  }
}
