package dev.tenure.core.cluster.recovery;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * A second key for each salvage segment, with the sorted {@link ObjectKey#high} of its objects. It
 * shows which objects a damaged segment does not hold.
 *
 * <p>Invariant: a rewrite of the segment only removes records, so the index is written once.
 * Thread: the event loop.
 */
public final class SalvageIndex {
  private static final String PREFIX = "salvage-indexes/";
  private static final Envelope ENVELOPE = new Envelope("salvage index", "TNSI", 64 << 20);

  /** A segment and its index, which any thread may encode. */
  public static final class Upload {
    private final byte[] segmentBody;
    private final long[] hashes;

    public Upload(Segment segment) {
      segmentBody = segment.encode();
      hashes = listHashes(segment);
    }

    /** Returns a segment with the encoded {@code records} of one object. */
    public static Upload create(
        IncarnationId incarnation, ObjectKey objectKey, List<byte[]> records) {
      var batch = new ByteWriter();
      records.forEach(record -> LogEntry.writeRecord(batch, objectKey, record));
      var run = new EntryRun(0, List.of(new LogEntry(batch.getBuffer(), 0, batch.size())));
      return new Upload(new Segment(incarnation, 0, Segment.Kind.DATA, run));
    }

    public void store(BucketClient bucket, String segmentKey, Runnable onStored) {
      new ConditionalWriter(bucket)
          .createOrRepair(
              segmentKey, segmentBody, _ -> storeHashes(bucket, segmentKey, hashes, onStored));
    }
  }

  private SalvageIndex() {}

  public static long[] listHashes(Segment segment) {
    return new RecordIndex(segment.run().entries())
        .getObjectKeys().stream().mapToLong(ObjectKey::high).sorted().toArray();
  }

  /** Creates the index of a segment, unless it has an intact one. */
  public static void storeHashes(
      BucketClient bucket, String segmentKey, long[] hashes, Runnable onStored) {
    var writer = new ByteWriter();
    LongStream.of(hashes).forEach(writer::writeLong);
    new ConditionalWriter(bucket)
        .createOrRepair(getKey(segmentKey), ENVELOPE.wrap(writer), _ -> onStored.run());
  }

  /** The result is empty if the index is missing or damaged. */
  public static void readHashes(
      BucketClient bucket, String segmentKey, Consumer<Optional<long[]>> callback) {
    bucket.get(
        getKey(segmentKey),
        found -> callback.accept(found.flatMap(stored -> decodeHashes(stored.body()))));
  }

  private static Optional<long[]> decodeHashes(byte[] body) {
    try {
      LongStream.Builder hashes = LongStream.builder();
      for (ByteReader reader = ENVELOPE.unwrap(PREFIX, body); reader.hasRemaining(); ) {
        hashes.add(reader.readLong());
      }
      return Optional.of(hashes.build().toArray());
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }

  private static String getKey(String segmentKey) {
    return PREFIX + segmentKey.substring(LossRecord.PREFIX.length());
  }
}
