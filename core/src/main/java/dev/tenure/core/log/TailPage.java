package dev.tenure.core.log;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive records of an object's tail.
 *
 * @param nextRecordBytes 0 if the tail ends here; otherwise a lower bound of the next record's
 *     size, which is exact if {@code records} is empty
 */
public record TailPage(List<byte[]> records, int nextRecordBytes) {
  /** The end of a tail, and every page of a log that has been drained. */
  public static final TailPage END = new TailPage(List.of(), 0);

  /**
   * Selects the records that fit in {@code maxBytes}.
   *
   * @param isComplete whether the tail ends with {@code candidates}
   */
  public static TailPage select(List<byte[]> candidates, long maxBytes, boolean isComplete) {
    long byteCount = 0;
    for (int index = 0; index < candidates.size(); index++) {
      byteCount += candidates.get(index).length;
      if (byteCount > maxBytes) {
        return new TailPage(
            List.copyOf(candidates.subList(0, index)), candidates.get(index).length);
      }
    }
    return new TailPage(candidates, isComplete ? 0 : 1);
  }

  public static long sumLengths(List<byte[]> records) {
    return records.stream().mapToLong(record -> record.length).sum();
  }

  public static TailPage read(ByteReader reader) {
    int nextRecordBytes = reader.readInt();
    var records = new ArrayList<byte[]>();
    while (reader.hasRemaining()) {
      records.add(reader.readBytes());
    }
    return new TailPage(records, nextRecordBytes);
  }

  /** Writes the page as the end of a message. */
  public ByteWriter write(ByteWriter writer) {
    writer.writeInt(nextRecordBytes);
    records.forEach(writer::writeBytes);
    return writer;
  }

  public boolean isLast() {
    return nextRecordBytes == 0;
  }
}
