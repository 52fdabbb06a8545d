package dev.tenure.core.storage.history;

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
    var writer = new ByteWriter();
    Fields.writeList(
        writer, mergeAll(decodeAll(state.getSystemValue(KEY)), added), PurgeTime::write);
    return new Operation.SystemPut(KEY, writer.toByteArray());
  }

  public static List<PurgeTime> decodeAll(byte @Nullable [] value) {
    return value == null ? List.of() : Fields.readList(new ByteReader(value), PurgeTime::read);
  }

  /** Returns the times of both lists that no other one covers. */
  static List<PurgeTime> mergeAll(List<PurgeTime> stored, List<PurgeTime> added) {
    var times = new ArrayList<>(stored);
    for (PurgeTime time : added) {
      if (times.stream().noneMatch(other -> other.coversPurge(time))) {
        times.removeIf(time::coversPurge);
        times.add(time);
      }
    }
    return List.copyOf(times);
  }

  void write(ByteWriter writer) {
    writer.writeVarint(epoch).writeVarint(timeMillis);
  }

  static PurgeTime read(ByteReader reader) {
    return new PurgeTime(reader.readVarint(), reader.readVarint());
  }

  boolean coversWrite(WriteRecord.Stamp write) {
    return write.position().epoch() < epoch && write.timeMillis() <= timeMillis;
  }

  private boolean coversPurge(PurgeTime other) {
    return other.epoch <= epoch && other.timeMillis <= timeMillis;
  }
}
