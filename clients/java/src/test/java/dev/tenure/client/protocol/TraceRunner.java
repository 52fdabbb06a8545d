package dev.tenure.client.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/** Runs the inputs of one trace of clients/conformance on a {@link ClientSession}. */
final class TraceRunner implements SessionTransport, SessionListener {
  /** The first characters of frames, results and events, in the order of their output. */
  static final String OUTPUT_MARKERS = ">=!";

  /** In the order of their type codes, from that of Welcome. */
  private static final List<String> SERVER_FRAME_NAMES =
      splitWords(
          "Welcome Confirm Reject Retry Answer QueryError State Change Synced Message "
              + "EphemeralFrom Presence Diverged Pong Close Window");

  /** In the order of their tags, from 1. */
  private static final List<String> OPERATION_NAMES = splitWords("put append delete deleteRange");

  private static final long DIAL_TIMEOUT_MILLIS = 2000;
  private static final long NEVER = Long.MAX_VALUE;

  private final List<String> outputs = new ArrayList<>();
  private final TreeMap<Long, List<Runnable>> tasksByDueMillis = new TreeMap<>();
  private long monotonicMillis;
  private long suspendedMillis;
  private long dialAtMillis;
  private int clientIdCount;
  private int announcementCount;
  private boolean isFlushRequested;
  private final ClientSession session = new ClientSession(this, this, true);

  /** Returns the outputs of a line of input: frames, then results, then events. */
  List<String> runLine(String line) {
    outputs.clear();
    for (String input : line.split(" ; ", -1)) {
      List<String> words = splitWords(input);
      runInput(words.getFirst(), words.subList(1, words.size()));
      flushFrames();
    }
    outputs.sort(Comparator.comparingInt(output -> OUTPUT_MARKERS.indexOf(output.charAt(0))));
    return List.copyOf(outputs);
  }

  private void runInput(String command, List<String> operands) {
    String first = operands.isEmpty() ? "" : operands.getFirst();
    switch (command) {
      case "connect" -> openSocket();
      case "drop" -> {
        dialAtMillis = monotonicMillis;
        session.handleDisconnected("reset");
      }
      case "wait" -> advanceClock(Long.parseLong(first));
      case "suspend" -> suspendedMillis += Long.parseLong(first);
      case "send" ->
          operands.forEach(
              text -> session.send(text.getBytes(UTF_8), result -> recordResult(text, result)));
      case "query" -> session.query(first.getBytes(UTF_8), result -> recordResult(first, result));
      case "ephemeral" -> session.sendEphemeral(first, operands.get(1).getBytes(UTF_8));
      case "<" -> session.handleFrame(parseFrame(first, operands.subList(1, operands.size())));
      case "mirror" -> recordMirror(first);
      case "pings" -> outputs.add("= pings " + announcementCount);
      default -> throw new IllegalArgumentException("unknown input: command=" + command);
    }
  }

  private void openSocket() {
    long delayMillis = Math.max(1, dialAtMillis - monotonicMillis);
    if (delayMillis > DIAL_TIMEOUT_MILLIS) {
      outputs.add("! no dial");
      return;
    }
    if (delayMillis > 1) {
      outputs.add("! dialed after " + delayMillis + " ms");
    }
    advanceClock(delayMillis);
    dialAtMillis = NEVER;
    session.handleConnected("");
  }

  private void advanceClock(long durationMillis) {
    long endMillis = monotonicMillis + durationMillis;
    while (!tasksByDueMillis.isEmpty() && tasksByDueMillis.firstKey() <= endMillis) {
      monotonicMillis = tasksByDueMillis.firstKey();
      tasksByDueMillis.pollFirstEntry().getValue().forEach(Runnable::run);
      flushFrames();
    }
    monotonicMillis = endMillis;
  }

  private void flushFrames() {
    if (isFlushRequested) {
      isFlushRequested = false;
      for (ClientFrame frame = session.pollFrame(); frame != null; frame = session.pollFrame()) {
        if (frame instanceof ClientFrame.Ping ping) {
          announcementCount += ping.hasWaitingCalls() ? 1 : 0;
        } else {
          outputs.add("> " + formatFrame(frame));
        }
      }
    }
  }

  private void recordMirror(String prefix) {
    var text = new StringBuilder("= mirror");
    Mirror mirror = session.findMirror(prefix);
    if (mirror != null) {
      mirror.getEntries().forEach((key, value) -> text.append(" " + key + "=" + decodeText(value)));
    }
    outputs.add(text.toString());
  }

  private void recordResult(String text, CallResult result) {
    String description =
        switch (result) {
          case CallResult.Success(Position position, byte[] reply) ->
              "ok %s \"%s\"".formatted(position, decodeText(reply));
          case CallResult.ReplyErased(Position position) -> "erased " + position;
          case CallResult.Rejected(Position position, HostError error) ->
              "rejected " + position + " " + error.code();
          case CallResult.Failed(HostError error) ->
              "failed " + error.code() + " " + error.outcome().name().toLowerCase(Locale.ROOT);
        };
    outputs.add("= " + text + " " + description);
  }

  private static String formatFrame(ClientFrame frame) {
    return switch (frame) {
      case ClientFrame.Hello hello -> formatHello(hello);
      case ClientFrame.Send send ->
          "Send %d %s confirmed=%d"
              .formatted(send.number(), decodeText(send.payload()), send.confirmedThrough());
      case ClientFrame.Query(long id, byte[] payload) -> "Query " + id + " " + decodeText(payload);
      case ClientFrame.Ephemeral(String channel, byte[] payload) ->
          "Ephemeral " + channel + " " + decodeText(payload);
      default -> frame.toString();
    };
  }

  private static String formatHello(ClientFrame.Hello hello) {
    var text = new StringBuilder("Hello " + hello.clientId() + " last=" + hello.lastPosition());
    text.append(" confirmed=" + hello.confirmedThrough() + " age=" + hello.resendAgeMillis());
    for (ClientFrame.Mirror mirror : hello.mirrors()) {
      text.append(" mirror=" + mirror.prefix() + "@" + mirror.position());
    }
    if (!hello.previousClientId().isEmpty()) {
      text.append(" previous=" + hello.previousClientId());
    }
    return text.toString();
  }

  private static ServerFrame parseFrame(String name, List<String> fields) {
    var body = new ByteWriter();
    for (String field : fields) {
      String text = field.replaceFirst("^\\w+=", "");
      if (text.startsWith("\"")) {
        body.writeString(text.substring(1, text.length() - 1));
      } else if (text.equals("true") || text.equals("false")) {
        body.writeBoolean(Boolean.parseBoolean(text));
      } else if (OPERATION_NAMES.contains(text)) {
        body.writeByte(1 + OPERATION_NAMES.indexOf(text));
      } else if (text.contains(".")) {
        body.writePosition(Position.parse(text));
      } else {
        body.writeVarint(Long.parseLong(text));
      }
    }
    int typeCode = ServerFrameCodec.WELCOME + SERVER_FRAME_NAMES.indexOf(name);
    byte[] message = new ByteWriter().writeByte(typeCode).writeBytes(body).toByteArray();
    return ServerFrameCodec.decodeAll(message).getFirst();
  }

  private static List<String> splitWords(String text) {
    return List.of(text.split(" ", -1));
  }

  private static String decodeText(byte[] bytes) {
    return new String(bytes, UTF_8);
  }

  @Override
  public long getTimeMillis() {
    return monotonicMillis + suspendedMillis;
  }

  @Override
  public String createClientId() {
    return "c" + ++clientIdCount;
  }

  @Override
  public void requestFlush() {
    isFlushRequested = true;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    tasksByDueMillis
        .computeIfAbsent(monotonicMillis + delayMillis, _ -> new ArrayList<>())
        .add(task);
  }

  @Override
  public void reconnect(long minimumDelayMillis) {
    outputs.add("! disconnect");
    dialAtMillis = monotonicMillis + minimumDelayMillis;
  }

  @Override
  public void disconnect() {
    outputs.add("! disconnect");
    dialAtMillis = NEVER;
  }

  @Override
  public void onDiverged(Position survivingPosition) {
    outputs.add("! diverged " + survivingPosition);
  }

  @Override
  public void onFailed(HostError error) {
    outputs.add("! failed " + error.code());
  }
}
