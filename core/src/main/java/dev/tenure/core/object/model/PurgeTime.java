package dev.tenure.core.object.model;

import dev.tenure.core.storage.history.Fields;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A purge before {@code timeMillis} that was requested in {@code epoch}. It covers the lost writes
 * from before that time, whose positions may be unknown until a disk returns. It covers none of its
 * own epoch, whose later writes can be lost too.
 */
public record PurgeTime(long epoch, long timeMillis) {
  /** Holds the purge times that no other one covers. */
  public static final String KEY = "purged-times";

  /** Returns the operation that adds {@code added} to the purge times of {@code state}. */
  public static Operation.SystemPut createOperation(StateView state, List<PurgeTime> added) {
    var times = new ArrayList<>(decodeAll(state.getSystemValue(KEY)));
    for (PurgeTime time : added) {
      if (times.stream().noneMatch(stored -> stored.coversPurge(time))) {
        times.removeIf(time::coversPurge);
        times.add(time);
      }
    }
    var writer = new ByteWriter();
    Fields.writeList(
        writer,
        times,
        (time, target) -> target.writeVarint(time.epoch).writeVarint(time.timeMillis));
    return new Operation.SystemPut(KEY, writer.toByteArray());
  }

  public static List<PurgeTime> decodeAll(byte @Nullable [] value) {
    return value == null
        ? List.of()
        : Fields.readList(
            new ByteReader(value),
            reader -> new PurgeTime(reader.readVarint(), reader.readVarint()));
  }

  /**
   * Whether every write through {@code lostEpoch} precedes the time. An epoch is at least the time
   * of its claim, and only the start of a later one bounds the times of its writes.
   */
  public boolean followsEpoch(long lostEpoch) {
    return lostEpoch < epoch && epoch <= timeMillis;
  }

  boolean coversWrite(WriteRecord.Stamp write) {
    return write.position().epoch() < epoch && write.timeMillis() <= timeMillis;
  }

  private boolean coversPurge(PurgeTime other) {
    return other.epoch <= epoch && other.timeMillis <= timeMillis;
  }
}
