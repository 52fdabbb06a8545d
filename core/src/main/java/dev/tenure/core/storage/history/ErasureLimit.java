package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;

/**
 * The writes of a name that deletions and purges have erased. No copy of one may be kept, also if
 * it appears later.
 *
 * <p>Invariant: the limit of a head, and that of a witness, only rises.
 *
 * @param deletedEpoch every write through this epoch is erased
 * @param purgedPosition every write through it, by epoch and then by sequence, is erased
 * @param purgeTimes none of them covers another
 */
public record ErasureLimit(long deletedEpoch, Position purgedPosition, List<PurgeTime> purgeTimes) {
  public static final ErasureLimit NONE = ofDeletion(0);

  public static ErasureLimit ofDeletion(long deletedEpoch) {
    return new ErasureLimit(deletedEpoch, Position.START, List.of());
  }

  public boolean covers(WriteRecord.Stamp write) {
    return write.position().epoch() <= deletedEpoch || isPurged(write);
  }

  public boolean isPurged(WriteRecord.Stamp write) {
    return isPurgedThrough(write.position())
        || purgeTimes.stream().anyMatch(time -> time.coversWrite(write));
  }

  /** Returns the lowest limit that includes both. */
  public ErasureLimit mergeWith(ErasureLimit other) {
    var merged =
        new ErasureLimit(
            Math.max(deletedEpoch, other.deletedEpoch),
            isPurgedThrough(other.purgedPosition) ? purgedPosition : other.purgedPosition,
            PurgeTime.mergeAll(purgeTimes, other.purgeTimes));
    // Resident objects share an unchanged limit.
    return merged.equals(this) ? this : merged;
  }

  /** Returns this limit without the purges through {@code lastEpoch} or its deleted epoch. */
  public ErasureLimit withoutPurgesThrough(long lastEpoch) {
    long epoch = Math.max(lastEpoch, deletedEpoch);
    return new ErasureLimit(
        deletedEpoch,
        purgedPosition.epoch() > epoch ? purgedPosition : Position.START,
        purgeTimes.stream().filter(time -> time.epoch() > epoch).toList());
  }

  /** Whether no component of {@code other} is above this limit. */
  public boolean includes(ErasureLimit other) {
    return mergeWith(other).equals(this);
  }

  void write(ByteWriter writer) {
    writer.writeVarint(deletedEpoch).writePosition(purgedPosition);
    Fields.writeList(writer, purgeTimes, PurgeTime::write);
  }

  static ErasureLimit read(ByteReader reader) {
    return new ErasureLimit(
        reader.readVarint(), reader.readPosition(), Fields.readList(reader, PurgeTime::read));
  }

  public boolean isPurgedThrough(Position position) {
    return position.epoch() == purgedPosition.epoch()
        ? position.sequence() <= purgedPosition.sequence()
        : position.epoch() < purgedPosition.epoch();
  }
}
