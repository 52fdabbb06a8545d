package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import dev.tenure.api.RefusedException;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;

/**
 * Why a handler's transaction did not apply.
 *
 * @param status the HTTP status, which an application can choose
 * @param isDeliberate whether the handler refused its input, so that a retry is of no use
 */
public record Refusal(int status, HostError error, boolean isDeliberate) {

  static Refusal of(ErrorCode code, String message) {
    return of(HostError.of(code, message));
  }

  static Refusal of(HostError error) {
    return new Refusal(error.getHttpStatus(), error, false);
  }

  /** An exception's message may hold stored data or secrets, so only its class is passed on. */
  static Refusal fromThrowable(ObjectId objectId, String handlerName, Throwable thrown) {
    if (!(thrown instanceof RefusedException refused)) {
      return of(
          ErrorCode.HANDLER_FAILED,
          "%s of %s threw %s".formatted(handlerName, objectId, thrown.getClass().getName()));
    }
    String code = ApplicationException.truncate(String.valueOf(refused.getCode()));
    String message = ApplicationException.readMessage(refused);
    if (code.equals(ErrorCode.LIMIT_EXCEEDED.getCode())
        || code.equals(ErrorCode.TOO_LARGE.getCode())) {
      message = objectId + ": " + message;
    }
    var error = new HostError(code, Outcome.REFUSED, message, 0);
    return new Refusal(refused.getStatus(), error, !(refused instanceof HostRefusedException));
  }

  static Refusal readFrom(ByteReader reader) {
    return new Refusal((int) reader.readVarint(), HostError.readFrom(reader), true);
  }

  void writeTo(ByteWriter writer) {
    error.writeTo(writer.writeVarint(status));
  }

  /** Returns this refusal for a request of which an earlier part or attempt may have applied. */
  Refusal withUnknownOutcome() {
    return new Refusal(status, error.withOutcome(Outcome.UNKNOWN), isDeliberate);
  }

  /** A Close has no status, so a delay is what tells its client that the refusal is temporary. */
  Refusal forClose() {
    return (status == 429 || status == 503) && !error.isRetryable()
        ? new Refusal(status, error.withRetryAfterMillis(100), isDeliberate)
        : this;
  }
}
