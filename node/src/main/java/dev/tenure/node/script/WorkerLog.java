package dev.tenure.node.script;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.spi.LoggingEventBuilder;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Enters a worker's output in the node's log. A call of {@code console} arrives as one line: a
 * separator, and JSON with {@code level}, {@code text} and perhaps {@code object}.
 */
final class WorkerLog {
  private static final Logger LOG = LoggerFactory.getLogger("application");
  private static final char RECORD_SEPARATOR = 0x1e;

  private WorkerLog() {}

  /** Presents the lines of a script's error as the log presents a stack trace. */
  @SuppressWarnings("OverrideThrowableToString") // The name of this class would be noise.
  private static final class ScriptError extends Exception {
    private static final long serialVersionUID = 1L;

    ScriptError(String text) {
      super(text, null, false, false);
    }

    @Override
    public String toString() {
      return String.valueOf(getMessage());
    }
  }

  /** Returns the text that {@code line} stands for. */
  static String logLine(String line) {
    int recordIndex = line.lastIndexOf(RECORD_SEPARATOR);
    if (recordIndex >= 0) {
      try {
        JsonNode record = JsonMapper.shared().readTree(line.substring(recordIndex + 1));
        String text = record.required("text").stringValue();
        line.substring(0, recordIndex).lines().forEach(prefix -> LOG.info("{}", prefix));
        logRecord(record, text);
        return text;
      } catch (JacksonException _) {
        // The application has written the separator itself.
      }
    }
    LOG.info("{}", line);
    return line;
  }

  private static void logRecord(JsonNode record, String text) {
    String level = record.path("level").asString("");
    if (!level.equals("error")) {
      Level lineLevel = level.equals("warn") ? Level.WARN : Level.INFO;
      text.lines().forEach(line -> startEvent(lineLevel, record).log("{}", line));
      return;
    }
    String[] parts = text.split("\n", 2);
    LoggingEventBuilder event = startEvent(Level.ERROR, record);
    (parts.length == 1 ? event : event.setCause(new ScriptError(parts[1]))).log("{}", parts[0]);
  }

  private static LoggingEventBuilder startEvent(Level level, JsonNode record) {
    LoggingEventBuilder event = LOG.atLevel(level);
    return record.has("object")
        ? event.addKeyValue("object", record.get("object").asString(""))
        : event;
  }
}
