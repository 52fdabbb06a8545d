package dev.tenure.core.session.endpoint;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import java.util.function.Consumer;

/**
 * Reads a streamed request body into one array, for a node or a bundle that has no streams.
 *
 * <p>Thread: the loop of {@code scheduler}, which also runs exactly one of the callbacks.
 */
public final class BodyCollector {
  /** The writer doubles its array, and the result is a copy. */
  private static final int COPY_COUNT = 3;

  private final BodyStream stream;
  private final MemoryBudget budget;
  private final Reservation reservation;
  private final String receiver;
  private final Consumer<byte[]> onBody;
  private final Consumer<HostError> onError;
  private final ByteWriter body = new ByteWriter();

  private BodyCollector(
      BodyStream stream,
      MemoryBudget budget,
      String receiver,
      Consumer<byte[]> onBody,
      Consumer<HostError> onError) {
    this.stream = stream;
    this.budget = budget;
    this.reservation = new Reservation(budget, MemoryPurpose.UPLOAD);
    this.receiver = receiver;
    this.onBody = onBody;
    this.onError = onError;
  }

  /**
   * {@code receiver} names what cannot take a stream, for the error of a body that is too large.
   */
  public static void collectBody(
      BodyStream stream,
      Scheduler scheduler,
      MemoryBudget budget,
      String receiver,
      Consumer<byte[]> onBody,
      Consumer<HostError> onError) {
    var collector = new BodyCollector(stream, budget, receiver, onBody, onError);
    if (stream.tryOpen(() -> scheduler.execute(collector::readParts))) {
      collector.readParts();
    } else {
      collector.fail(HostError.of(ErrorCode.UNAVAILABLE, "an earlier attempt has read the body"));
    }
  }

  private void readParts() {
    while (true) {
      long knownBytes = Math.max(stream.getLength(), body.size());
      if (knownBytes > Limits.MAX_MESSAGE_BYTES) {
        String message =
            "the body has at least %d bytes; the limit is %d, because %s takes no streamed bodies"
                .formatted(knownBytes, Limits.MAX_MESSAGE_BYTES, receiver);
        fail(HostError.of(ErrorCode.TOO_LARGE, message));
        return;
      }
      switch (stream.read(Limits.MAX_MESSAGE_BYTES)) {
        case null -> {
          return;
        }
        case BodyStream.Data(byte[] bytes, int offset, int length) -> {
          long byteCount = COPY_COUNT * ((long) body.size() + length);
          if (!reservation.tryGrowTo(byteCount)) {
            fail(budget.createRefusal("the request", MemoryPurpose.UPLOAD, byteCount));
            return;
          }
          body.writeRaw(bytes, offset, length);
        }
        case BodyStream.End _ -> {
          onBody.accept(body.toByteArray());
          reservation.release();
          return;
        }
        case BodyStream.Failure(String reason) -> {
          fail(HostError.of(ErrorCode.UNAVAILABLE, "the body is incomplete: " + reason));
          return;
        }
      }
    }
  }

  private void fail(HostError error) {
    reservation.release();
    stream.abort(error.message());
    onError.accept(error);
  }
}
