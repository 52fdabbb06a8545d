package dev.tenure.core.storage.run;

import com.github.luben.zstd.Zstd;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.wire.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Collects the entries of one {@link Block} at a time, and compresses it frame by frame. */
final class BlockBuilder {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int MAX_VARINT_BYTES = 3;

  private static final int MAX_KEPT_BYTES = 256 << 10;

  private final RunSession session;
  private final CRC32C checksum = new CRC32C();
  private ByteWriter content = new ByteWriter(0);
  private int[] keyHashes = {};
  private long reservedBytes;
  private int entryCount;
  private byte[] firstKey = {};
  private byte[] lastKey = {};
  private boolean hasInnerGap;
  private int compressedBytes;
  private int storedBytes;
  private @Nullable Extent extent;

  BlockBuilder(RunSession session) {
    this.session = session;
  }

  static int estimateEntryBytes(RunEntry entry) {
    return entry.key().length + entry.value().length() + Block.MAX_ENTRY_OVERHEAD_BYTES;
  }

  int getContentBytes() {
    return content.size();
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  /** Returns false if the session has failed. */
  boolean tryAddEntry(RunEntry entry) {
    if (!tryGrow(content.size() + estimateEntryBytes(entry))) {
      return false;
    }
    Block.writeEntry(content, entry);
    hasInnerGap |= entryCount > 0 && entry.followsDeletedGap();
    firstKey = entryCount == 0 ? entry.key() : firstKey;
    lastKey = entry.key();
    keyHashes[entryCount++] = BloomFilter.hashKey(lastKey);
    session.addWork(40 + entry.value().length() / 8);
    return true;
  }

  /** Appends the block to {@code part}. After DONE, {@link #getExtent} is where it is. */
  Step writeTo(PartBuilder part) {
    while (compressedBytes < content.size()) {
      if (session.shouldYield()) {
        return Step.YIELD;
      }
      if (!tryWriteFrame(part)) {
        return Step.FAILED;
      }
      if (compressedBytes == content.size()) {
        int offset = part.getSize() - storedBytes;
        extent =
            new Extent(offset, storedBytes, compressedBytes, entryCount, (int) checksum.getValue());
      }
    }
    return Step.DONE;
  }

  Extent getExtent() {
    return Objects.requireNonNull(extent);
  }

  /** Describes the written block of data. A key in a deleted gap has to pass its filter. */
  Span createSpan(boolean precedesDeletedGap) {
    byte[] filter = hasInnerGap || entryCount == 1 ? new byte[0] : BloomFilter.create(entryCount);
    for (int index = 0; filter.length > 0 && index < entryCount; index++) {
      BloomFilter.addKey(filter, keyHashes[index]);
    }
    return new Span(firstKey, lastKey, precedesDeletedGap, getExtent(), Slice.wrap(filter));
  }

  byte[] getFirstKey() {
    return firstKey;
  }

  void clear() {
    if (content.getBuffer().length > MAX_KEPT_BYTES) {
      close();
    }
    content.truncate(0);
    checksum.reset();
    entryCount = 0;
    hasInnerGap = false;
    compressedBytes = 0;
    storedBytes = 0;
    extent = null;
  }

  void close() {
    session.release(reservedBytes);
    reservedBytes = 0;
    content = new ByteWriter(0);
    keyHashes = new int[0];
  }

  private boolean tryGrow(int neededBytes) {
    int capacity = content.getBuffer().length;
    if (neededBytes <= capacity && entryCount < keyHashes.length) {
      return true;
    }
    int newCapacity = neededBytes <= capacity ? capacity : Math.max(neededBytes, 2 * capacity);
    int hashCount = Math.max(keyHashes.length, 2 * entryCount + 16);
    long byteCount = MemoryBudget.getArrayBytes(newCapacity) + (long) Integer.BYTES * hashCount;
    if (!session.tryReserve(byteCount)) {
      return false;
    }
    content.ensureCapacity(newCapacity);
    keyHashes = Arrays.copyOf(keyHashes, hashCount);
    session.release(reservedBytes);
    reservedBytes = byteCount;
    return true;
  }

  private boolean tryWriteFrame(PartBuilder part) {
    int inputBytes = Math.min(BlockDecoder.FRAME_BYTES, content.size() - compressedBytes);
    int maxFrameBytes = (int) Zstd.compressBound(inputBytes);
    byte[] buffer = part.tryGetScratch(MAX_VARINT_BYTES + maxFrameBytes);
    if (buffer == null) {
      return false;
    }
    int frameBytes =
        (int)
            Zstd.compressByteArray(
                buffer,
                MAX_VARINT_BYTES,
                maxFrameBytes,
                content.getBuffer(),
                compressedBytes,
                inputBytes,
                COMPRESSION_LEVEL);
    int start = MAX_VARINT_BYTES - ByteWriter.getVarintSize(frameBytes);
    ByteWriter.putVarint(buffer, start, frameBytes);
    var frame = new Slice(buffer, start, MAX_VARINT_BYTES + frameBytes - start);
    if (!part.tryAppend(frame)) {
      return false;
    }
    checksum.update(buffer, start, frame.length());
    compressedBytes += inputBytes;
    storedBytes += frame.length();
    session.addWork(5000 + 3L * inputBytes);
    return true;
  }
}
