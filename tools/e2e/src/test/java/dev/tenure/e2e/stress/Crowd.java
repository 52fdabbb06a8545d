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
    STALLED_SUBSCRIBERS(1500),
    EPHEMERAL_MESSAGES(600),
    TASKS(60),
    CALLS(60);

    final int maxClientCount;

    Behaviour(int maxClientCount) {
      this.maxClientCount = maxClientCount;
    }
  }

  private final Behaviour behaviour;
  private final List<LocalNode> nodes;
  private final int clientCount;
  private final int objectCount;
  private final int transferSteps;
  private final boolean isChunked;
  private final byte[] payload;
  private final Set<RawConnection> connections = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> outcomeCounts = new ConcurrentSkipListMap<>();
  private final AtomicInteger truncatedCount = new AtomicInteger();

  /** {@code scale} is the share of the behaviour's largest number of clients that may be drawn. */
  Crowd(Behaviour behaviour, List<LocalNode> allNodes, double scale, SplittableRandom random) {
    this.behaviour = behaviour;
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
      connection = RawConnection.connect(nodes.get(index % nodes.size()));
      connections.add(connection);
      outcome = actOn(connection, "/objects/lobby/" + behaviour + index / 3 % objectCount, index);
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
