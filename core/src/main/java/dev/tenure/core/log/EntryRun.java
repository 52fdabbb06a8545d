package dev.tenure.core.log;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/** Entries at consecutive offsets, in the one encoding of appends, journals and segments. */
public record EntryRun(long startOffset, List<LogEntry> entries) {
  private static final long MAX_OFFSET = 1L << 62;

  public long getEndOffset() {
    return startOffset + entries.size();
  }

  /** Returns an upper bound of the encoded size. */
  public int getWeight() {
    int weight = 16;
    for (LogEntry entry : entries) {
      weight += entry.getWeight();
    }
    return weight;
  }

  public long countRecords() {
    return entries.stream().mapToLong(LogEntry::countRecords).sum();
  }

  /** Returns the number of bytes that {@link #write} adds, which is the same on every heap. */
  public long getEncodedSize() {
    long size = ByteWriter.getVarintSize(startOffset);
    size += ByteWriter.getVarintSize(entries.size());
    for (LogEntry entry : entries) {
      size += ByteWriter.getVarintSize(entry.length()) + entry.length();
    }
    return size;
  }

  /** Returns a run that does not retain the buffer from which this one was read. */
  public EntryRun copyEntries() {
    var buffer = new byte[entries.stream().mapToInt(LogEntry::length).sum()];
    var copies = new ArrayList<LogEntry>(entries.size());
    int index = 0;
    for (LogEntry entry : entries) {
      System.arraycopy(entry.buffer(), entry.start(), buffer, index, entry.length());
      copies.add(new LogEntry(buffer, index, entry.length()));
      index += entry.length();
    }
    return new EntryRun(startOffset, copies);
  }

  public void write(ByteWriter writer) {
    writer.writeVarint(startOffset).writeVarint(entries.size());
    for (LogEntry entry : entries) {
      writer.writeVarint(entry.length()).writeRaw(entry.buffer(), entry.start(), entry.length());
    }
  }

  public static EntryRun read(ByteReader reader) {
    long startOffset = reader.readVarint();
    if (startOffset > MAX_OFFSET) {
      throw new MalformedDataException("log offset is out of range: " + startOffset);
    }
    int entryCount = reader.readLength();
    var entries = new ArrayList<LogEntry>(entryCount);
    for (int index = 0; index < entryCount; index++) {
      int length = reader.readLength();
      entries.add(new LogEntry(reader.getBuffer(), reader.skip(length), length));
    }
    return new EntryRun(startOffset, entries);
  }
}
