package dev.tenure.e2e.stress;

import dev.tenure.e2e.gateway.RawConnection;
import dev.tenure.e2e.stress.StoreClient.Answer;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Reads a {@code tenure.v1} socket until its first Confirm or Synced, and keeps only the digest of
 * the state. The JDK's WebSocket is not used, because it can miss the end of a connection.
 */
final class StoreSocket {
  private static final int FINAL_FRAGMENT_BIT = 0x80;

  private final RawConnection connection;
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private final AtomicLong receivedBytes = new AtomicLong();
  private ByteWriter message = new ByteWriter();
  private long digest;
  private volatile String lastFrameType = "none";
  private volatile boolean isSent;

  private interface Step {
    void run() throws IOException;
  }

  StoreSocket(RawConnection connection) {
    this.connection = connection;
  }

  /** Sends a Hello and {@code frames} in one message, and reads nothing for {@code readDelay}. */
  CompletableFuture<Answer> startExchange(
      String target, List<ClientFrame> frames, Duration readDelay) {
    startStep(
        () -> {
          RawConnection.Reply reply = connection.requestUpgrade(target, RawConnection.FRAMED);
          if (reply.status() != 101) {
            throw new IOException("the upgrade is refused: " + reply);
          }
          startStep(() -> readAnswer(readDelay));
          connection.writeFrames(
              Stream.concat(Stream.of(RawConnection.createHello("")), frames.stream())
                  .toArray(ClientFrame[]::new));
          isSent = true;
        });
    return answer;
  }

  String describeProgress() {
    return "isSent=%s, receivedBytes=%d, lastFrameType=%s"
        .formatted(isSent, receivedBytes.get(), lastFrameType);
  }

  private void startStep(Step step) {
    Thread.startVirtualThread(
        () -> {
          try {
            step.run();
          } catch (IOException e) {
            answer.complete(Answer.createDisconnection(e));
          } catch (MalformedDataException e) {
            answer.complete(Answer.createFailure("malformed", e.toString()));
          }
        });
  }

  private void readAnswer(Duration readDelay) throws IOException {
    Polling.sleep(readDelay);
    while (!answer.isDone()) {
      RawConnection.WebSocketMessage fragment = connection.readMessage();
      switch (fragment.firstByte()) {
        case RawConnection.PING ->
            startStep(() -> connection.writeMessage(RawConnection.PONG, fragment.payload()));
        case RawConnection.CLOSE ->
            throw new IOException("close code " + ByteBuffer.wrap(fragment.payload()).getShort());
        default -> handleFragment(fragment);
      }
    }
  }

  private void handleFragment(RawConnection.WebSocketMessage fragment) {
    receivedBytes.addAndGet(fragment.payload().length);
    message.writeRaw(fragment.payload());
    if ((fragment.firstByte() & FINAL_FRAGMENT_BIT) != 0) {
      ServerFrameCodec.decodeAll(message.toByteArray()).forEach(this::handleFrame);
      message = new ByteWriter();
    }
  }

  private void handleFrame(ServerFrame frame) {
    lastFrameType = frame.getClass().getSimpleName();
    switch (frame) {
      case ServerFrame.State state ->
          digest =
              (state.first() ? 0 : digest)
                  + state.entries().stream()
                      .mapToLong(
                          entry -> Store.computeChecksum(entry.key(), List.of(entry.value())))
                      .sum();
      case ServerFrame.Synced _, ServerFrame.Confirm _ ->
          answer.complete(new Answer("ok", false, "" + digest, 0, ""));
      case ServerFrame.Retry retry ->
          answer.complete(Answer.createFailure(retry.code(), retry.toString()));
      case ServerFrame.Reject reject ->
          answer.complete(Answer.createFailure(reject.code(), reject.toString()));
      case ServerFrame.Close(HostError error) ->
          answer.complete(Answer.createFailure(error.code(), error.message()));
      default -> {}
    }
  }
}
