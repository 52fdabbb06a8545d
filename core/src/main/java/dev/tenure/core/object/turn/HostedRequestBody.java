package dev.tenure.core.object.turn;

import dev.tenure.api.Pending;
import dev.tenure.api.RequestBody;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives a Java object the body of one request, whether that is complete or streamed.
 *
 * <p>Thread: a turn calls the interface, and the shard owns the mutable fields.
 */
final class HostedRequestBody implements RequestBody {
  private final ObjectRuntime runtime;
  private final @Nullable BodyStream stream;
  private final long length;
  private byte[] unreadBytes;
  private @Nullable PendingResult<byte[]> pendingRead;
  private boolean isOpened;

  HostedRequestBody(ObjectRuntime runtime, Invocation.Http request) {
    this.runtime = runtime;
    stream = request.bodyStream();
    unreadBytes = request.body();
    length = stream == null ? unreadBytes.length : stream.getLength();
  }

  @Override
  public OptionalLong getLength() {
    return length == BodyStream.UNKNOWN_LENGTH ? OptionalLong.empty() : OptionalLong.of(length);
  }

  @Override
  public Pending<byte[]> readChunk() {
    return PendingResult.start(runtime, 0, this::startRead);
  }

  private void startRead(ActorHandle actor, PendingResult<byte[]> read) {
    BodyStream source = stream;
    if (source == null) {
      // The request keeps its array for the fingerprint of an idempotency key.
      deliverChunk(actor, read, unreadBytes.clone());
      unreadBytes = Bytes.EMPTY;
      return;
    }
    Runnable resume = () -> continueRead(actor, source);
    isOpened = isOpened || source.tryOpen(() -> actor.getScheduler().execute(resume));
    if (isOpened && pendingRead == null) {
      pendingRead = read;
      resume.run();
    } else {
      read.fail(actor, HostError.of(ErrorCode.HANDLER_FAILED, "the body has another reader"));
    }
  }

  /** Takes all that has arrived, because each chunk costs a transaction. */
  private void continueRead(ActorHandle actor, BodyStream source) {
    PendingResult<byte[]> read = pendingRead;
    if (read == null) {
      return;
    }
    int maxBytes = Math.clamp(source.getBufferedBytes(), 1, BodyStream.MAX_WINDOW_BYTES);
    var chunk = new ByteWriter(maxBytes);
    BodyStream.Part part = source.read(maxBytes);
    while (part instanceof BodyStream.Data(byte[] bytes, int offset, int byteCount)) {
      chunk.writeRaw(bytes, offset, byteCount);
      part = source.read(maxBytes - chunk.size());
    }
    if (chunk.size() > 0 || part instanceof BodyStream.End) {
      pendingRead = null;
      deliverChunk(actor, read, chunk.size() == maxBytes ? chunk.getBuffer() : chunk.toByteArray());
    } else if (part instanceof BodyStream.Failure(String reason)) {
      pendingRead = null;
      read.fail(actor, HostError.of(ErrorCode.UNAVAILABLE, "the body is incomplete: " + reason));
    }
  }

  private static void deliverChunk(ActorHandle actor, PendingResult<byte[]> read, byte[] chunk) {
    var reservation = new Reservation(actor.getMemory().getBudget(), MemoryPurpose.REPLY);
    reservation.resizeTo(MemoryBudget.getArrayBytes(chunk.length));
    read.succeed(actor, () -> chunk, reservation);
  }
}
