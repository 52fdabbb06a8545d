package dev.tenure.cli.common;

import dev.tenure.core.storage.history.RecordSpool;
import dev.tenure.node.disk.FileOperations;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest records in a buffer, and the others in a temporary file that has no name. A
 * failure of that file is reported by {@link #findFailure}, because the loop cannot throw.
 *
 * <p>Thread: any.
 */
final class FileSpool implements RecordSpool, AutoCloseable {
  private final int bufferBytes;
  private final ByteWriter buffer = new ByteWriter();
  private @Nullable FileChannel file;
  private long fileBytes;
  private boolean isClosed;
  private volatile @Nullable IOException failure;

  FileSpool(int bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  @Override
  public synchronized long append(byte[] bytes) {
    if (buffer.size() > 0 && buffer.size() + bytes.length > bufferBytes) {
      flushBuffer();
    }
    long address = fileBytes + buffer.size();
    buffer.writeInt(bytes.length).writeRaw(bytes);
    return address;
  }

  @Override
  public synchronized byte[] read(long address) {
    try {
      return readBytes(
          address + Integer.BYTES, new ByteReader(readBytes(address, Integer.BYTES)).readInt());
    } catch (IOException e) {
      failure = Objects.requireNonNullElse(failure, e);
      throw new MalformedDataException(describeFailure(e));
    }
  }

  Optional<String> findFailure() {
    return Optional.ofNullable(failure).map(FileSpool::describeFailure);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A read of a log may outlast its spool. */
  private void flushBuffer() {
    try {
      if (!isClosed && failure == null) {
        if (file == null) {
          file =
              FileChannel.open(
                  Files.createTempFile("tenure-logs-", ".partial", FileOperations.PRIVATE_FILE),
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE);
        }
        Channels.newOutputStream(file).write(buffer.getBuffer(), 0, buffer.size());
      }
    } catch (IOException e) {
      failure = e;
    }
    fileBytes += buffer.size();
    buffer.truncate(0);
  }

  private byte[] readBytes(long address, int length) throws IOException {
    if (address >= fileBytes) {
      int start = (int) (address - fileBytes);
      return Arrays.copyOfRange(buffer.getBuffer(), start, start + length);
    }
    var bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (file == null || file.read(bytes, address + bytes.position()) < 0) {
        throw new EOFException("no record at address " + address);
      }
    }
    return bytes.array();
  }

  private static String describeFailure(IOException cause) {
    return "cannot keep the nodes' logs in %s; TENURE_JAVA_OPTS=-Djava.io.tmpdir=DIRECTORY moves them: %s"
        .formatted(System.getProperty("java.io.tmpdir"), cause);
  }
}
