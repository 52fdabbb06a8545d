package dev.tenure.core.storage.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Holds the records that a command has read from logs. Thread: one appends, and any reads. */
public interface RecordSpool {
  /** Returns the address of {@code bytes}, which is not negative. */
  long append(byte[] bytes);

  byte[] read(long address);

  static RecordSpool createInMemory() {
    List<byte[]> items = Collections.synchronizedList(new ArrayList<>());
    return new RecordSpool() {
      @Override
      public long append(byte[] bytes) {
        items.add(bytes);
        return items.size() - 1L;
      }

      @Override
      public byte[] read(long address) {
        return items.get(Math.toIntExact(address));
      }
    };
  }
}
