package dev.tenure.testkit;

import dev.tenure.api.Codec;
import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An HTTP response whose head has arrived, and whose body the client reads as it comes. */
public final class TestStream {
  private final TestCluster cluster;
  private final int status;
  private final Map<String, String> headers = new LinkedHashMap<>();
  private final Position position;
  private final @Nullable BodyStream stream;
  private final BooleanSupplier isGatewayRunning;
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();
  private BodyStream.@Nullable Part lastPart;

  TestStream(TestCluster cluster, InvocationResult.Answered answer) {
    this.cluster = cluster;
    status = answer.status();
    answer.headers().forEach(header -> headers.put(header.getKey(), header.getValue()));
    position = answer.position();
    stream = answer.bodyStream();
    isGatewayRunning = cluster.watchGateway();
    received.writeBytes(answer.body());
    BodyStream source = stream;
    if (source != null && source.tryOpen(() -> readParts(source))) {
      readParts(source);
    } else {
      lastPart = new BodyStream.End();
    }
  }

  private void readParts(BodyStream source) {
    BodyStream.Part part = source.read(Integer.MAX_VALUE);
    while (part instanceof BodyStream.Data(byte[] bytes, int offset, int length)) {
      received.write(bytes, offset, length);
      part = source.read(Integer.MAX_VALUE);
    }
    lastPart = part;
  }

  public int getStatus() {
    return status;
  }

  public Map<String, String> getHeaders() {
    return headers;
  }

  /** Returns what has arrived since the last call. */
  public byte[] takeBytes() {
    cluster.deliverOutput();
    byte[] bytes = received.toByteArray();
    received.reset();
    return bytes;
  }

  public String takeText() {
    return Codec.STRING.decode(takeBytes());
  }

  /** Whether the response has neither ended nor failed. */
  public boolean isOpen() {
    cluster.deliverOutput();
    return !hasEnded();
  }

  /** Waits for the rest of the body. Throws {@link CallFailedException} if it is incomplete. */
  public TestResponse readToEnd() {
    cluster.waitUntil("the response has ended", this::hasEnded);
    if (lastPart instanceof BodyStream.End) {
      return new TestResponse(status, headers, received.toByteArray(), position);
    }
    String reason =
        lastPart instanceof BodyStream.Failure failure ? failure.reason() : "its node has ended";
    throw new CallFailedException(
        HostError.of(ErrorCode.OUTCOME_UNKNOWN, "the response is incomplete: " + reason));
  }

  /** Closes the client's connection. */
  public void disconnect() {
    if (stream != null) {
      stream.abort("the client has disconnected");
      cluster.deliverOutput();
    }
  }

  private boolean hasEnded() {
    return lastPart != null || !isGatewayRunning.getAsBoolean();
  }
}
