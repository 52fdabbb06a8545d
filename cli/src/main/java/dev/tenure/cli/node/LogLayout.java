package dev.tenure.cli.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import dev.tenure.api.ObjectId;
import dev.tenure.core.object.turn.CurrentObject;
import dev.tenure.node.config.NodeOptions.LogFormat;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/**
 * Formats an event as a line of text or as a JSON object.
 *
 * <p>Invariant: text from users, such as an object's name, cannot start a line of the log.
 */
final class LogLayout extends LayoutBase<ILoggingEvent> {
  static final String OBJECT_FIELD = "object";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\u2028\\u2029]");

  private static final Pattern PLACEHOLDER = Pattern.compile("(?:(\\w+)=)?\\{}");

  private final LogFormat format;
  private final String nodeName;

  LogLayout(LogFormat format, String nodeName) {
    this.format = format;
    this.nodeName = nodeName;
  }

  @Override
  public String doLayout(ILoggingEvent event) {
    return switch (format) {
      case TEXT -> formatText(event);
      case JSON -> formatJson(event);
    };
  }

  private static String formatText(ILoggingEvent event) {
    var line = new StringBuilder(TIME_FORMAT.format(event.getInstant()));
    line.append(' ').append(event.getLevel()).append(' ').append(getComponent(event));
    line.append(": ").append(event.getFormattedMessage());
    getFields(event)
        .forEach((key, value) -> line.append(' ').append(key).append('=').append(value));
    String stackTrace =
        ThrowableProxyUtil.asString(event.getThrowableProxy())
            .lines()
            .map(frame -> "    " + removeControlCharacters(frame) + "\n")
            .collect(Collectors.joining());
    return removeControlCharacters(line) + "\n" + stackTrace;
  }

  private String formatJson(ILoggingEvent event) {
    Map<String, String> object = new LinkedHashMap<>();
    object.put("time", TIME_FORMAT.format(event.getInstant()));
    object.put("level", event.getLevel().toString());
    object.put("node", nodeName);
    object.put("component", getComponent(event));
    object.put("message", event.getFormattedMessage());
    getFields(event).forEach(object::putIfAbsent);
    getNamedArguments(event).forEach(object::putIfAbsent);
    if (event.getThrowableProxy() != null) {
      object.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    return JsonMapper.shared().writeValueAsString(object) + "\n";
  }

  private static Map<String, String> getFields(ILoggingEvent event) {
    Map<String, String> fields = new LinkedHashMap<>();
    if (event.getKeyValuePairs() != null) {
      event.getKeyValuePairs().forEach(pair -> fields.put(pair.key, Objects.toString(pair.value)));
    }
    // The appender is synchronous, so this is the thread that logs.
    ObjectId objectId = CurrentObject.findId();
    if (objectId != null && !getNamedArguments(event).containsKey(OBJECT_FIELD)) {
      fields.putIfAbsent(OBJECT_FIELD, objectId.toString());
    }
    return fields;
  }

  /** Returns the arguments that the message's pattern names, as in {@code cause={}}. */
  private static Map<String, String> getNamedArguments(ILoggingEvent event) {
    Map<String, String> fields = new LinkedHashMap<>();
    Object[] arguments = Objects.requireNonNullElse(event.getArgumentArray(), new Object[0]);
    Matcher placeholder = PLACEHOLDER.matcher(String.valueOf(event.getMessage()));
    for (int index = 0; index < arguments.length && placeholder.find(); index++) {
      if (placeholder.group(1) != null) {
        fields.put(placeholder.group(1), String.valueOf(arguments[index]));
      }
    }
    return fields;
  }

  private static String getComponent(ILoggingEvent event) {
    return event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1);
  }

  private static String removeControlCharacters(CharSequence text) {
    return CONTROL_CHARACTER.matcher(text).replaceAll(" ");
  }
}
