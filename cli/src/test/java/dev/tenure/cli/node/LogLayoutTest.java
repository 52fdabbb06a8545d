package dev.tenure.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import dev.tenure.node.config.NodeOptions.LogFormat;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class LogLayoutTest {
  private static final String USER_TEXT = "a\nforged \"line\"";

  @Test
  void startsNoLineWithTextFromAUser() {
    String text = new LogLayout(LogFormat.TEXT, "node-1").doLayout(createEvent());

    assertThat(text.lines().findFirst().orElseThrow()).contains("WARN Example: failed: a forged");
    assertThat(text.lines().skip(1)).isNotEmpty().allMatch(line -> line.startsWith("    "));
  }

  @Test
  void writesOneJsonObjectWithTheFields() {
    String text = new LogLayout(LogFormat.JSON, "node-1").doLayout(createEvent());

    assertThat(text).hasLineCount(1);
    JsonNode object = JsonMapper.shared().readTree(text);
    assertThat(object.get("message").asString()).isEqualTo("failed: " + USER_TEXT);
    assertThat(object.get("cause").asString()).isEqualTo(USER_TEXT);
    assertThat(object.get("exception").asString()).contains("IllegalStateException");
  }

  private static LoggingEvent createEvent() {
    var event =
        new LoggingEvent(
            "",
            new LoggerContext().getLogger("dev.tenure.Example"),
            Level.WARN,
            "failed: {}",
            new IllegalStateException(USER_TEXT),
            new Object[] {USER_TEXT});
    event.addKeyValuePair(new KeyValuePair("cause", USER_TEXT));
    return event;
  }
}
