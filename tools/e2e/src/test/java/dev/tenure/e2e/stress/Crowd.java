package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.e2e.gateway.RawConnection;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import javax.net.SocketFactory;

/**
 * Many clients with one behaviour, whose number, size and speed are drawn. Clients that stall keep
 * their connections until {@link #close}, so that the nodes can be measured while they hold them.
 */
final class Crowd implements AutoCloseable {
  private static final int MAX_PAYLOAD_BYTES = Limits.MAX_MESSAGE_BYTES - 1024;
  private static final int MAX_EPHEMERAL_BYTES = 16 << 10;
  private static final int STEPS_PER_SECOND = 10;
  private static final int MAX_TRANSFER_SECONDS = 8;
  private static final Set<Integer> EXPECTED_STATUS_CODES = Set.of(200, 408, 503, 504);
  private static final int MAX_TINY_WRITE_COUNT = 500_000;
  private static final int MAX_QUERY_COUNT = 256;
  private static final int IDLE_MESSAGE_BYTES = 60_000;

  /** The default buffer hides up to 128 KiB of reads from the node, which then sees a stall. */
  private static final int STEADY_RECEIVE_BUFFER_BYTES = 16 << 10;

  /** The header of a record of 1,792 bytes, and the start of its ClientHello. */
  private static final String HANDSHAKE_START = "\26\3\1\7\0\1\0\6\374\3\3";

  enum Behaviour {
    PLAIN_MESSAGES(600),
    FRAMED_MESSAGES(600),
    /** Messages that consist of as many frames as fit. */
    TINY_FRAMES(30),
    SLOW_UPLOADS(1500),
    STALLED_UPLOADS(3000),
    ABORTED_UPLOADS(300),
    LONG_HEADS(3000),
    MANY_HEADERS(1500),
    /** Requests whose responses are never read. */
    PIPELINED_REQUESTS(1000),
    SLOW_DOWNLOADS(400),
    STALLED_DOWNLOADS(400),
    /** Each has a prefix of its own, and never reads. */
    STALLED_SUBSCRIBERS(3000),
    EPHEMERAL_MESSAGES(600),
    /** A full window of Sends with large replies, on few objects. */
    UNCONFIRMED_REPLIES(40),
    /** Fewer such Sends, each client on an object of its own. */
    SCATTERED_REPLIES(100),
    /** Queries with large answers that are never read. */
    STALLED_ANSWERS(100),
    /** Transactions of very many writes of one byte. */
    TINY_WRITES(12),
    /** Large queries that do not wait for each other, and then a disconnection. */
    ABORTED_BURSTS(600),
    /** Each exchanges one large message, and then only stays connected. */
    IDLE_SOCKETS(4000),
    /** Connections that send only the start of a TLS handshake. */
    STALLED_HANDSHAKES(4000),
    TASKS(60),
    CALLS(60);

    final int maxClientCount;

    Behaviour(int maxClientCount) {
      this.maxClientCount = maxClientCount;
    }
  }

  private final Behaviour behaviour;
  private final List<LocalNode> nodes;
  private final SocketFactory sockets;
  private final String objectPrefix;
  private final int clientCount;
  private final int objectCount;
  private final int transferSteps;
  private final boolean isChunked;
  private final byte[] payload;
  private final Set<RawConnection> connections = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> outcomeCounts = new ConcurrentSkipListMap<>();
  private final AtomicInteger truncatedCount = new AtomicInteger();

  /** {@code scale} is the share of the behaviour's largest number of clients that may be drawn. */
  Crowd(
      Behaviour behaviour,
      List<LocalNode> allNodes,
      SocketFactory sockets,
      double scale,
      SplittableRandom random) {
    this.behaviour = behaviour;
    this.sockets = behaviour == Behaviour.STALLED_HANDSHAKES ? SocketFactory.getDefault() : sockets;
    // Replies are stored for a day, so each crowd has objects of its own.
    objectPrefix = "/objects/lobby/" + behaviour + "-" + random.nextInt(1 << 20) + "-";
    nodes =
        random.nextBoolean() ? allNodes : List.of(allNodes.get(random.nextInt(allNodes.size())));
    int maxCount = (int) Math.ceil(scale * behaviour.maxClientCount);
    clientCount = random.nextBoolean() ? maxCount : 1 + random.nextInt(maxCount);
    objectCount = StoreUser.drawSize(random, 30);
    transferSteps = StoreUser.drawSize(random, MAX_TRANSFER_SECONDS * STEPS_PER_SECOND);
    isChunked = random.nextBoolean();
    payload = createPayload(StoreUser.drawSize(random, MAX_PAYLOAD_BYTES));
  }

  /** All clients share it, so that the test's own heap stays small. */
  private byte[] createPayload(int size) {
    var frames = new ByteWriter();
    switch (behaviour) {
      case FRAMED_MESSAGES ->
          ClientFrameCodec.writeFrame(frames, new ClientFrame.Send(1, 0, new byte[size]));
      case ABORTED_BURSTS ->
          ClientFrameCodec.writeFrame(frames, new ClientFrame.Query(1, new byte[size]));
      case TINY_FRAMES -> {
        while (frames.size() < size) {
          ClientFrameCodec.writeFrame(frames, new ClientFrame.Ephemeral("c", new byte[0]));
        }
      }
      case EPHEMERAL_MESSAGES -> {
        for (int channel = 0; channel < 16; channel++) {
          ClientFrameCodec.writeFrame(
              frames,
              new ClientFrame.Ephemeral(
                  "" + channel, new byte[Math.min(size, MAX_EPHEMERAL_BYTES)]));
        }
      }
      default -> frames.writeRaw(new byte[size]);
    }
    return frames.toByteArray();
  }

  /** Each client repeats its visit until {@code endNanos}, unless it stalls. */
  void runUntil(long endNanos) {
    StoreUser.runConcurrently(
        clientCount,
        // A virtual thread can wait seconds for a carrier, and a steady reader must not pause.
        behaviour == Behaviour.SLOW_DOWNLOADS ? Thread.ofPlatform() : Thread.ofVirtual(),
        index -> {
          boolean isStalled = false;
          while (!isStalled && System.nanoTime() - endNanos < 0) {
            Polling.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(1000)));
            isStalled = runVisit(index);
          }
        });
  }

  /** Returns the number of steady readers that got a 200 but not its whole body. */
  int getTruncatedCount() {
    return truncatedCount.get();
  }

  /** Returns whether the client stalls. */
  private boolean runVisit(int index) {
    RawConnection connection = null;
    String outcome = "disconnected";
    try {
      LocalNode node = nodes.get(index % nodes.size());
      connection =
          behaviour == Behaviour.SLOW_DOWNLOADS
              ? RawConnection.connect(node, sockets, STEADY_RECEIVE_BUFFER_BYTES)
              : RawConnection.connect(node, sockets);
      connections.add(connection);
      outcome = actOn(connection, objectPrefix + index / 3 % objectCount, index);
    } catch (IOException _) {
      // The node has dropped the client, or was killed.
    }
    outcomeCounts.merge(outcome, 1, Integer::sum);
    boolean isStalled = outcome.equals("stalled");
    if (connection != null && !isStalled) {
      closeConnection(connection);
    }
    return isStalled;
  }

  private String actOn(RawConnection connection, String object, int index) throws IOException {
    String download = "GET " + object + "/download/0/" + payload.length;
    return switch (behaviour) {
      case PLAIN_MESSAGES -> sendMessage(connection, object, false);
      case FRAMED_MESSAGES, TINY_FRAMES -> sendMessage(connection, object, true);
      case SLOW_UPLOADS -> {
        uploadBytes(connection, object, payload.length, transferSteps);
        connection.writeText(isChunked ? "0\r\n\r\n" : "");
        yield readStatus(connection);
      }
      case STALLED_UPLOADS, ABORTED_UPLOADS -> {
        // The kernel takes this much, so the client does not block while the node waits for credit.
        uploadBytes(connection, object, Math.min(payload.length - 1, 60_000), 1);
        yield behaviour == Behaviour.STALLED_UPLOADS ? "stalled" : "aborted";
      }
      case LONG_HEADS ->
          openAndStall(
              connection, object + "?q=" + "q".repeat(15_000), "Cookie: " + "c".repeat(31_000));
      case MANY_HEADERS -> openAndStall(connection, object, "a:b\r\n".repeat(6000) + "a:b");
      case PIPELINED_REQUESTS -> {
        connection.writeText(
            (download + " HTTP/1.1\r\n\r\n").repeat(60_000 / download.length() / 2));
        yield "stalled";
      }
      case SLOW_DOWNLOADS -> downloadSteadily(connection, download);
      case STALLED_DOWNLOADS -> {
        connection.writeRequest(download, "");
        yield "stalled";
      }
      case STALLED_SUBSCRIBERS ->
          index % 100 == 0
              ? postCommand(connection, object + "/put/1/")
              : openAndStall(connection, object + "?user=" + index);
      case EPHEMERAL_MESSAGES -> {
        String outcome = openAndStall(connection, object);
        connection.writeMessage(
            RawConnection.BINARY, outcome.equals("stalled") ? payload : new byte[0]);
        yield outcome;
      }
      case UNCONFIRMED_REPLIES -> sendForReplies(connection, object, Limits.MAX_UNCONFIRMED_SENDS);
      case SCATTERED_REPLIES -> sendForReplies(connection, objectPrefix + index, 512);
      case STALLED_ANSWERS ->
          openAndSend(
              connection,
              object + "?reply=" + 2 * payload.length,
              MAX_QUERY_COUNT,
              id -> new ClientFrame.Query(id, new byte[0]));
      case TINY_WRITES -> {
        int writeCount = Math.min(payload.length, MAX_TINY_WRITE_COUNT);
        connection.writeRequest("POST " + object + "/tiny/" + writeCount + "/1", "");
        int statusCode = connection.readReplyHead().status();
        // A node whose states are full refuses their growth.
        yield statusCode == 422 ? "422" : describeStatus(statusCode);
      }
      case ABORTED_BURSTS -> {
        String outcome = openAndStall(connection, object);
        for (int count = 0; count < 3 && outcome.equals("stalled"); count++) {
          connection.writeMessage(RawConnection.BINARY, payload);
        }
        yield outcome.replace("stalled", "aborted");
      }
      case IDLE_SOCKETS ->
          openAndSend(
              connection,
              object + "?reply=" + IDLE_MESSAGE_BYTES,
              1,
              id -> new ClientFrame.Query(id, new byte[IDLE_MESSAGE_BYTES]));
      case STALLED_HANDSHAKES -> {
        connection.writeText(HANDSHAKE_START);
        yield "stalled";
      }
      case TASKS -> postCommand(connection, object + "/task/2/");
      case CALLS -> postCommand(connection, object + "/call/14/");
    };
  }

  /** A Pong shows that the node has read the message before it. */
  private String sendMessage(RawConnection connection, String object, boolean isFramed)
      throws IOException {
    int statusCode =
        connection.requestUpgrade(object, isFramed ? RawConnection.FRAMED : "Accept: */*").status();
    if (statusCode != 101) {
      return describeStatus(statusCode);
    }
    if (isFramed) {
      connection.writeFrames(RawConnection.createHello(""));
    }
    connection.writeMessage(
        isChunked ? RawConnection.BINARY & 0x0f : RawConnection.BINARY, payload);
    if (isChunked) {
      connection.writeMessage(0x80, new byte[0]);
    }
    connection.writeMessage(RawConnection.PING, new byte[0]);
    int firstByte;
    do {
      firstByte = connection.readMessage().firstByte();
    } while (firstByte != RawConnection.PONG && firstByte != RawConnection.CLOSE);
    return firstByte == RawConnection.PONG ? "read" : "closed";
  }

  private void uploadBytes(RawConnection connection, String object, int byteCount, int stepCount)
      throws IOException {
    connection.writeText(
        "POST %s/upload/0/0 HTTP/1.1\r\n%s\r\n\r\n"
            .formatted(
                object,
                isChunked ? "Transfer-Encoding: chunked" : "Content-Length: " + payload.length));
    int stepBytes = Math.ceilDiv(byteCount, stepCount);
    for (int offset = 0; offset < byteCount; offset += stepBytes) {
      int length = Math.min(stepBytes, byteCount - offset);
      connection.writeText(isChunked ? Integer.toHexString(length) + "\r\n" : "");
      connection.writeBytes(payload, offset, length);
      connection.writeText(isChunked ? "\r\n" : "");
      Polling.sleep(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
    }
  }

  private String downloadSteadily(RawConnection connection, String request) throws IOException {
    connection.writeRequest(request, "");
    String outcome = readStatus(connection);
    if (outcome.equals("200")) {
      truncatedCount.incrementAndGet();
      int stepBytes = Math.ceilDiv(payload.length, transferSteps);
      for (int offset = 0; offset < payload.length; offset += stepBytes) {
        connection.skipBytes(Math.min(stepBytes, payload.length - offset));
        Polling.sleep(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
      }
      truncatedCount.decrementAndGet();
    }
    return outcome;
  }

  private static String openAndStall(RawConnection connection, String target, String... headers)
      throws IOException {
    String[] framedHeaders = Arrays.copyOf(headers, headers.length + 1);
    framedHeaders[headers.length] = RawConnection.FRAMED;
    int statusCode = connection.requestUpgrade(target, framedHeaders).status();
    if (statusCode != 101) {
      return describeStatus(statusCode);
    }
    connection.writeFrames(RawConnection.createHello(""));
    return "stalled";
  }

  private String sendForReplies(RawConnection connection, String object, int sendCount)
      throws IOException {
    return openAndSend(
        connection,
        object + "?reply=" + Math.min(payload.length, Limits.MAX_REPLY_BYTES),
        sendCount,
        number -> new ClientFrame.Send(number, 0, new byte[0]));
  }

  /** Sends the frames with the numbers from 1 to {@code frameCount}, and stalls. */
  private static String openAndSend(
      RawConnection connection, String target, int frameCount, IntFunction<ClientFrame> createFrame)
      throws IOException {
    String outcome = openAndStall(connection, target);
    if (outcome.equals("stalled")) {
      connection.writeFrames(
          IntStream.rangeClosed(1, frameCount).mapToObj(createFrame).toArray(ClientFrame[]::new));
    }
    return outcome;
  }

  private String postCommand(RawConnection connection, String pathWithoutSize) throws IOException {
    connection.writeRequest("POST " + pathWithoutSize + payload.length, "");
    return readStatus(connection);
  }

  private static String readStatus(RawConnection connection) throws IOException {
    return describeStatus(connection.readReplyHead().status());
  }

  private static String describeStatus(int statusCode) {
    assertThat(statusCode).isIn(EXPECTED_STATUS_CODES);
    return "" + statusCode;
  }

  private void closeConnection(RawConnection connection) {
    connections.remove(connection);
    try {
      connection.close();
    } catch (IOException _) {
      // It is closed either way.
    }
  }

  @Override
  public void close() {
    connections.forEach(this::closeConnection);
  }

  @Override
  public String toString() {
    return "%s: %d clients on %d nodes and %d objects, %d bytes in %d steps%s: %s"
        .formatted(
            behaviour,
            clientCount,
            nodes.size(),
            objectCount,
            payload.length,
            transferSteps,
            isChunked ? ", chunked" : "",
            outcomeCounts);
  }
}
