package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.core.storage.state.WriteRecord.Stamp;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key of consecutive salvaged writes of one object and epoch. Its body never changes.
 *
 * @param recoveryEpoch the epoch of the recovery that copied the writes from a backup, or 0. No
 *     deletion below it covers them.
 * @param isDiscarded whether the blob has no records, and states that an operator has discarded
 *     these writes
 */
public record SalvageBlob(
    ObjectKey objectKey,
    long epoch,
    long firstSequence,
    long lastSequence,
    long recoveryEpoch,
    boolean isDiscarded) {
  public static final String PREFIX = "salvage/";

  private static final String DISCARDED_SUFFIX = ".discarded";
  private static final Pattern KEY_PATTERN =
      Pattern.compile(
          PREFIX + "([0-9a-f]{32})/N-N-N(?:-N)?([.]discarded)?".replace("N", "([0-9]{1,18})"));
  private static final Envelope ENVELOPE = new Envelope("salvage", "TNSV", 64 << 20);
  private static final int TARGET_BYTES = 1 << 20;

  /** {@code run} is an element of the result of {@link #splitIntoRuns}. */
  static SalvageBlob create(ObjectKey objectKey, List<byte[]> run, long recoveryEpoch) {
    Position first = WriteRecord.peekPosition(run.getFirst());
    long lastSequence = first.sequence() + run.size() - 1;
    return new SalvageBlob(
        objectKey, first.epoch(), first.sequence(), lastSequence, recoveryEpoch, false);
  }

  /** Returns the blobs that state that the writes at {@code positions} are discarded. */
  static List<SalvageBlob> createMarkers(ObjectKey objectKey, List<Position> positions) {
    return splitIntoRuns(positions, position -> position, _ -> 0).stream()
        .map(
            run ->
                new SalvageBlob(
                    objectKey,
                    run.getFirst().epoch(),
                    run.getFirst().sequence(),
                    run.getLast().sequence(),
                    0,
                    true))
        .toList();
  }

  /** Divides encoded {@code records} into runs that each fit one blob. */
  static List<List<byte[]>> splitIntoRuns(List<byte[]> records) {
    return splitIntoRuns(records, WriteRecord::peekPosition, record -> record.length);
  }

  private static <T> List<List<T>> splitIntoRuns(
      List<T> writes, Function<T, Position> getPosition, ToIntFunction<T> getByteCount) {
    var runs = new ArrayList<List<T>>();
    Position expected = Position.START;
    long byteCount = 0;
    for (T write : writes) {
      Position position = getPosition.apply(write);
      if (!position.equals(expected) || byteCount >= TARGET_BYTES) {
        runs.add(new ArrayList<>());
        byteCount = 0;
      }
      runs.getLast().add(write);
      byteCount += getByteCount.applyAsInt(write);
      expected = new Position(position.epoch(), position.sequence() + 1);
    }
    return runs;
  }

  /** The result is empty for a key that Tenure did not write. */
  public static Optional<SalvageBlob> parseKey(String key) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new SalvageBlob(
            ObjectKey.parse(matcher.group(1)),
            Long.parseLong(matcher.group(2)),
            Long.parseLong(matcher.group(3)),
            Long.parseLong(matcher.group(4)),
            Long.parseLong(Objects.requireNonNullElse(matcher.group(5), "0")),
            matcher.group(6) != null));
  }

  /**
   * Returns the encoded records, by object, of a blob or of a salvage segment of format 4 or lower.
   *
   * @throws MalformedDataException that names {@code key}, if {@code body} is damaged
   */
  public static Map<ObjectKey, List<byte[]>> decodeRecords(String key, byte[] body) {
    Optional<SalvageBlob> blob = parseKey(key);
    if (blob.isPresent()) {
      return Map.of(blob.get().objectKey, blob.get().decodeBody(body));
    }
    var index = new RecordIndex(Segment.decode(key, body).run().entries());
    var recordsByObject = new LinkedHashMap<ObjectKey, List<byte[]>>();
    index.getObjectKeys().forEach(object -> recordsByObject.put(object, index.getRecords(object)));
    return recordsByObject;
  }

  static byte[] encodeRecords(List<byte[]> records) {
    var writer = new ByteWriter();
    Fields.writeList(writer, records, (record, target) -> target.writeBytes(record));
    return ENVELOPE.wrap(writer, FormatVersion.ERASURE_LIMIT);
  }

  static String getPrefix(ObjectKey objectKey) {
    return PREFIX + objectKey + "/";
  }

  String getKey() {
    return getPrefix(objectKey)
        + (epoch + "-" + firstSequence + "-" + lastSequence)
        + (recoveryEpoch == 0 ? "" : "-" + recoveryEpoch)
        + (isDiscarded ? DISCARDED_SUFFIX : "");
  }

  List<byte[]> decodeBody(byte[] body) {
    return Fields.readList(ENVELOPE.unwrap(getKey(), body), ByteReader::readBytes);
  }

  boolean containsPosition(Position position) {
    return position.epoch() == epoch
        && position.sequence() >= firstSequence
        && position.sequence() <= lastSequence;
  }

  /** An erasure that does not cover this stamp covers no write of the blob. */
  Stamp getLowerBound() {
    return new Stamp(new Position(epoch, firstSequence), 0);
  }

  /** An erasure that covers this stamp covers every write of the blob. */
  Stamp getUpperBound() {
    return new Stamp(new Position(epoch, lastSequence), Long.MAX_VALUE);
  }
}
