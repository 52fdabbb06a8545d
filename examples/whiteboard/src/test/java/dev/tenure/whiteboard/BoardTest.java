package dev.tenure.whiteboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Codec;
import dev.tenure.testkit.TestConnection;
import dev.tenure.testkit.TestHost;
import dev.tenure.testkit.TestObject;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoardTest {
  private final TestObject board = TestHost.start(Board.class).getObject("board", "a");

  @Test
  void servesShapesAndTheirHistoryOverHttp() {
    long sequence = board.sendRequest("PUT", "/shapes/%22a%2F", "one").position().sequence();
    assertThat(board.sendRequest("GET", "/shapes/%22a%2F").getText()).isEqualTo("one");
    board.sendRequest("DELETE", "/shapes/%22a%2F");
    board.forceFailover();

    assertThat(board.sendRequest("GET", "/shapes/%22a%2F").status()).isEqualTo(404);
    assertThat(board.sendRequest("GET", "/shapes").getText()).isEqualTo("{}");
    assertThat(board.sendRequest("GET", "/shapes?at=" + sequence).getText())
        .isEqualTo("{\"\\\"a/\":\"b25l\"}");
  }

  @Test
  void appliesCommandsToTheSameStateAsHttp() {
    TestConnection connection = board.connect();
    connection.send(encodeCommand(Command.PUT_SHAPE, "12"));
    connection.send(encodeCommand(Command.APPEND_TO_SHAPE, "3"));
    board.sendRequest("POST", "/counters/x");

    assertThat(connection.send(encodeCommand(Command.INCREMENT_COUNTER, "")).getText())
        .isEqualTo("2");
    assertThat(connection.query(encodeCommand(Command.GET_SHAPE, "")).payload())
        .containsExactly(1, '1', '2', '3');
    assertThat(connection.readMirror("shape/")).containsOnlyKeys("shape/x");
    connection.send(encodeCommand(Command.DELETE_SHAPE, ""));
    assertThat(connection.query(encodeCommand(Command.GET_SHAPE, "")).payload()).containsExactly(0);
  }

  @Test
  void appliesAllCommandsOfATransaction() {
    TestConnection connection = board.connect();

    connection.send(HexFormat.of().parseHex("07" + "00000003010178" + "00000003010179"));

    assertThat(connection.readMirror("shape/")).containsOnlyKeys("shape/x", "shape/y");
  }

  @Test
  void replacesOnlyAMissingShape() {
    TestConnection connection = board.connect();

    connection.send(HexFormat.of().parseHex("090178" + "010179"));
    connection.send(HexFormat.of().parseHex("090179" + "01017a"));

    assertThat(connection.readMirror("shape/")).containsOnlyKeys("shape/y");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "01",
        "0100",
        "010278",
        "0101ff",
        "050178",
        "ff0178",
        "090178",
        "090178030179",
        "07",
        "07ffffffff",
        "0700000004010178",
        "070000000301017800000003050178"
      })
  void refusesAMalformedWrite(String payloadHex) {
    TestConnection connection = board.connect();
    assertThatThrownBy(() -> connection.send(HexFormat.of().parseHex(payloadHex)))
        .hasMessageContaining("bad_request");
    assertThat(connection.readMirror("shape/")).isEmpty();
  }

  @Test
  void admitsNobodyUnlessConfigured() {
    var builder = TestHost.builder(Board.class).setSetting("tenure.allow-anonymous", "false");
    assertThatThrownBy(() -> builder.start().getObject("board", "a").connect())
        .hasMessageContaining("WHITEBOARD_KEY");
    TestObject publicBoard =
        builder.setSetting("whiteboard.access", "public").start().getObject("board", "a");
    assertThat(publicBoard.sendRequest("GET", "/counters/x").getText()).isEqualTo("0");
  }

  /** Encodes a command for the id "x". */
  private static byte[] encodeCommand(int operation, String body) {
    return Codec.STRING.encode(Character.toString(operation) + (char) 1 + "x" + body);
  }
}
