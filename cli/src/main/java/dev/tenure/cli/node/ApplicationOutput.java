package dev.tenure.cli.node;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.turn.CurrentObject;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each line that a handler or a task prints to a standard stream. Other output passes through.
 *
 * <p>Invariant: a line holds the text of one object. Thread: any.
 */
final class ApplicationOutput extends OutputStream {
  private static final int MAX_LINE_BYTES = 16 << 10;

  private record Line(ObjectId objectId, ByteArrayOutputStream bytes) {}

  private final Logger logger;
  private final PrintStream original;

  @SuppressWarnings("ThreadLocalUsage") // There is one instance for each standard stream.
  private final ThreadLocal<@Nullable Line> pendingLine = new ThreadLocal<>();

  private ApplicationOutput(String loggerName, PrintStream original) {
    this.logger = LoggerFactory.getLogger(loggerName);
    this.original = original;
  }

  static void captureStandardStreams() {
    System.setOut(
        new PrintStream(new ApplicationOutput("stdout", System.out), true, StandardCharsets.UTF_8));
    System.setErr(
        new PrintStream(new ApplicationOutput("stderr", System.err), true, StandardCharsets.UTF_8));
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    ObjectId objectId = CurrentObject.findId();
    Line line = pendingLine.get();
    if (line != null && !line.objectId().equals(objectId)) {
      logLine(line);
      line = null;
    }
    if (objectId == null) {
      original.write(bytes, offset, length);
      original.flush();
      return;
    }
    if (line == null) {
      line = new Line(objectId, new ByteArrayOutputStream());
      pendingLine.set(line);
    }
    for (int index = offset; index < offset + length; index++) {
      boolean startsCharacter = (bytes[index] & 0xc0) != 0x80;
      if (bytes[index] == '\n'
          || line.bytes().size() >= MAX_LINE_BYTES + (startsCharacter ? 0 : 3)) {
        logLine(line);
      }
      if (bytes[index] != '\n') {
        line.bytes().write(bytes[index]);
      }
    }
  }

  private void logLine(Line line) {
    if (line.bytes().size() > 0) {
      String text = line.bytes().toString(StandardCharsets.UTF_8);
      line.bytes().reset();
      logger.atInfo().addKeyValue(LogLayout.OBJECT_FIELD, line.objectId()).log("{}", text);
    }
  }
}
