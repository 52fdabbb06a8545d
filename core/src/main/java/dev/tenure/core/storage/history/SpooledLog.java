package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.log.segment.RecordSink;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The records of one log, by object. Each is spooled with the address of its predecessor, so the
 * heap holds one address for each object.
 *
 * <p>Thread: the event loop adds records, and afterwards any thread reads them.
 */
public final class SpooledLog implements RecordSink {
  private static final long NO_ADDRESS = -1;

  private final RecordSpool spool;
  private final Map<ObjectKey, Long> lastAddresses = new HashMap<>();

  public SpooledLog(RecordSpool spool) {
    this.spool = spool;
  }

  @Override
  public void addRecord(ObjectKey objectKey, byte[] record) {
    var item =
        new ByteWriter(Long.BYTES + record.length)
            .writeLong(lastAddresses.getOrDefault(objectKey, NO_ADDRESS));
    lastAddresses.put(objectKey, spool.append(item.writeRaw(record).toByteArray()));
  }

  @Override
  public void clear() {
    lastAddresses.clear();
  }

  /** Returns the records that have the epoch of {@code after} and a higher sequence. */
  List<byte[]> readTail(ObjectKey objectKey, Position after) {
    return readRecordsAfter(objectKey, after).stream()
        .takeWhile(record -> WriteRecord.peekPosition(record).epoch() == after.epoch())
        .toList();
  }

  /** An object's positions rise along a log, by epoch and then by sequence. */
  public List<byte[]> readRecordsAfter(ObjectKey objectKey, Position after) {
    var records = new ArrayList<byte[]>();
    long address = lastAddresses.getOrDefault(objectKey, NO_ADDRESS);
    while (address != NO_ADDRESS) {
      var reader = new ByteReader(spool.read(address));
      address = reader.readLong();
      byte[] record = reader.readRaw(reader.getRemaining());
      if (Positions.WRITE_ORDER.compare(WriteRecord.peekPosition(record), after) <= 0) {
        break;
      }
      records.add(record);
    }
    return records.reversed();
  }
}
