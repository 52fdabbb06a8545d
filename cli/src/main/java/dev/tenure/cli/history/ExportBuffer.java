package dev.tenure.cli.history;

import dev.tenure.core.model.ObjectKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Collects the lines of an export in a file, where a cut can still replace that of any object.
 *
 * <p>Thread: any, with one call at a time for each object.
 */
final class ExportBuffer {
  private static final long NO_LINE = -1;
  private static final int BLOCK_BYTES = 1 << 20;

  private final FileChannel file;
  private final ObjectFileWriter writer;

  /** By the high half of the key. */
  private final Long2LongHashMap lineIndexes = new Long2LongHashMap(NO_LINE);

  private final LongHashSet deletedHashes = new LongHashSet();
  private final LongHashSet replacedIndexes = new LongHashSet();

  /** The caller closes {@code file}, which is empty. */
  ExportBuffer(FileChannel file) {
    this.file = file;
    this.writer = new ObjectFileWriter(Channels.newWriter(file, StandardCharsets.UTF_8));
  }

  /** Adds the line of an object that has none. */
  void addLine(ObjectKey key, ExportLine line) {
    long lineIndex = writer.writeObject(line);
    synchronized (this) {
      lineIndexes.put(key.high(), lineIndex);
      if (line instanceof ExportLine.DeletedName) {
        deletedHashes.add(key.high());
      }
    }
  }

  synchronized void removeLine(ObjectKey key) {
    deletedHashes.remove(key.high());
    long lineIndex = lineIndexes.remove(key.high());
    if (lineIndex != NO_LINE) {
      replacedIndexes.add(lineIndex);
    }
  }

  /** Leaves only the current lines in the file, and returns the number of objects. */
  synchronized long finishFile() throws IOException {
    writer.close();
    if (!replacedIndexes.isEmpty()) {
      removeReplacedLines();
    }
    return (long) lineIndexes.size() - deletedHashes.size();
  }

  private void removeReplacedLines() throws IOException {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    long readOffset = 0;
    long lineIndex = 0;
    file.position(0);
    while (file.read(block.clear(), readOffset) > 0) {
      readOffset += block.position();
      int keptCount = 0;
      for (block.flip(); block.hasRemaining(); ) {
        byte value = block.get();
        if (!replacedIndexes.contains(lineIndex)) {
          block.put(keptCount++, value);
        }
        lineIndex += value == '\n' ? 1 : 0;
      }
      for (block.position(0).limit(keptCount); block.hasRemaining(); ) {
        file.write(block);
      }
    }
    file.truncate(file.position());
  }
}
