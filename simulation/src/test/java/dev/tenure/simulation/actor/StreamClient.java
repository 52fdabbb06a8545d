package dev.tenure.simulation.actor;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;

/** One HTTP request with streams, which takes the part of a client's connection. */
final class StreamClient implements BodyStream.Producer {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final long READ_NANOS = 100_000;

  private final World world;
  private final SimulatedNode gateway;
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();
  private BodyStream upload;
  private long uploadBytes;
  private long sentBytes;
  private long chunkDelayNanos = READ_NANOS;
  private boolean isSending;
  private boolean isPaused;
  InvocationResult.Final outcome;
  BodyStream.Part lastPart;

  StreamClient(ObjectFleet fleet, SimulatedNode gateway) {
    world = fleet.world;
    this.gateway = gateway;
  }

  /** Byte number {@code offset} of every test body is {@code offset % 251}. */
  static byte[] createPattern(long offset, int length) {
    var bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) ((offset + index) % 251);
    }
    return bytes;
  }

  StreamClient withUpload(long byteCount) {
    uploadBytes = byteCount;
    var budget = gateway.getCore().getContext().memory().getBudget();
    upload = new BodyStream(budget, MemoryPurpose.UPLOAD, BodyStream.UNKNOWN_LENGTH, this);
    return this;
  }

  StreamClient withChunkDelay(Duration delay) {
    chunkDelayNanos = delay.toNanos();
    return this;
  }

  StreamClient pauseReading() {
    isPaused = true;
    return this;
  }

  StreamClient send(ObjectId objectId, String method, String path) {
    var request =
        new Invocation.Http(
            Principal.ANONYMOUS,
            method,
            path,
            "",
            List.of(),
            new byte[0],
            null,
            null,
            upload,
            true);
    gateway.submitRequest(objectId, request, this::handleOutcome);
    return this;
  }

  private void handleOutcome(InvocationResult.Final result) {
    outcome = result;
    BodyStream body = result.findStream();
    if (upload != null) {
      upload.abortAfterResponse(body);
    }
    if (body != null) {
      body.tryOpen(() -> world.schedule(READ_NANOS, this::readParts));
      readParts();
    } else if (result instanceof InvocationResult.Answered answered) {
      received.writeBytes(answered.body());
      lastPart = new BodyStream.End();
    } else {
      lastPart = new BodyStream.Failure(result.toString());
    }
  }

  void resumeReading() {
    isPaused = false;
    readParts();
  }

  /** A paused client takes its first part, so that the window has grown. */
  private void readParts() {
    BodyStream body = outcome.findStream();
    while (lastPart == null && !(isPaused && received.size() > BodyStream.MAX_WINDOW_BYTES)) {
      switch (body.read(CHUNK_BYTES)) {
        case null -> {
          return;
        }
        case BodyStream.Data(byte[] bytes, int offset, int length) ->
            received.write(bytes, offset, length);
        case BodyStream.Part part -> lastPart = part;
      }
    }
  }

  @Override
  public void handleCredit(int byteCount) {
    if (!isSending) {
      isSending = true;
      world.schedule(chunkDelayNanos, this::sendChunk);
    }
  }

  @Override
  public void handleCancel(String reason) {}

  private void sendChunk() {
    int length =
        (int) Math.min(Math.min(CHUNK_BYTES, upload.getCreditBytes()), uploadBytes - sentBytes);
    upload.write(createPattern(sentBytes, length));
    sentBytes += length;
    isSending = false;
    if (sentBytes == uploadBytes) {
      upload.end();
    } else if (upload.isWritable() && upload.getCreditBytes() > 0) {
      handleCredit(0);
    }
  }

  void disconnect() {
    (outcome == null ? upload : outcome.findStream()).abort("the client has disconnected");
  }

  boolean isComplete() {
    return lastPart instanceof BodyStream.End;
  }

  byte[] getBytes() {
    return received.toByteArray();
  }

  String getText() {
    return ObjectFleet.toText(getBytes());
  }
}
