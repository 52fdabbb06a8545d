package dev.tenure.emulator.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An append-only file of {@link LogRecord}s after a magic number and a format version.
 *
 * <p>Thread: appends are serialized by the {@link ObjectStore}; any thread may read. No caller may
 * be interrupted, because that closes the channel for all.
 */
final class LogFile implements Closeable {
  interface RecordVisitor {
    /** {@code encoded} is the whole record, which starts at {@code offset} in the file. */
    void visit(LogRecord record, int offset, ByteBuffer encoded) throws IOException;
  }

  private static final int MAGIC = 0x544e5333;
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private final FileChannel channel;
  private volatile int size;

  LogFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, CREATE, READ, WRITE);
    if (channel.size() < HEADER_BYTES) {
      append(ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(FORMAT_VERSION).flip());
    }
    size = Math.toIntExact(channel.size());
  }

  /** Visits every complete record, and truncates an incomplete last one that a crash left. */
  void scan(RecordVisitor visitor) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    if (content.getInt() != MAGIC || content.getInt() != FORMAT_VERSION) {
      throw new IOException(path + " is not an emulator log of format version " + FORMAT_VERSION);
    }
    int offset = HEADER_BYTES;
    try {
      for (LogRecord record; (record = LogRecord.decode(content, offset)) != null; ) {
        visitor.visit(record, offset, content.slice(offset, record.getLength()));
        offset += record.getLength();
      }
    } catch (IOException e) {
      throw new IOException(path + ": " + e.getMessage(), e);
    }
    channel.truncate(offset);
    size = offset;
  }

  /** Returns the offset at which {@code bytes} were written. */
  int append(ByteBuffer bytes) throws IOException {
    int startOffset = size;
    int offset = startOffset;
    try {
      while (bytes.hasRemaining()) {
        offset += channel.write(bytes, offset);
      }
    } catch (IOException e) {
      // A shorter record must not be followed by the remainder of this one.
      channel.truncate(startOffset);
      throw e;
    }
    size = offset;
    return startOffset;
  }

  byte[] read(int offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, (long) offset + buffer.position()) < 0) {
        throw new EOFException(path + " ends before offset " + (offset + length));
      }
    }
    return bytes;
  }

  int getSize() {
    return size;
  }

  void sync() throws IOException {
    channel.force(false);
  }

  void delete() throws IOException {
    close();
    Files.delete(path);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
