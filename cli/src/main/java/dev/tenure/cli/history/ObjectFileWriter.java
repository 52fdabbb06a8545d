package dev.tenure.cli.history;

import java.io.CharArrayWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;

/**
 * Writes the format of {@link ObjectFileReader}. Objects are encoded in parallel, except those too
 * large to buffer.
 *
 * <p>Thread: any.
 */
final class ObjectFileWriter implements Closeable {
  private static final int MAX_BUFFERED_STATE_BYTES = 8 << 20;

  private final Writer output;
  private long objectCount;

  /** The caller closes {@code output}. */
  ObjectFileWriter(Writer output) {
    this.output = output;
  }

  /** Returns the index of the object's line. */
  long writeObject(ExportLine object) {
    long stateBytes =
        object.beforeDeletion().getHeapBytes()
            + (object instanceof ExportLine.LiveObject live ? live.state().getByteSize() : 0);
    if (stateBytes > MAX_BUFFERED_STATE_BYTES) {
      return streamObject(object);
    }
    var line = new CharArrayWriter((int) (stateBytes * 3 / 2));
    encodeObject(object, line);
    return writeLine(line);
  }

  @Override
  public synchronized void close() {
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized long streamObject(ExportLine object) {
    encodeObject(object, output);
    return objectCount++;
  }

  private synchronized long writeLine(CharArrayWriter line) {
    try {
      line.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return objectCount++;
  }

  private static void encodeObject(ExportLine object, Writer target) {
    try (var encoder = new ObjectEncoder(target)) {
      encoder.writeObject(object);
    }
  }
}
