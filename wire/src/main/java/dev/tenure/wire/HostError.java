package dev.tenure.wire;

/**
 * An error as clients see it, in a frame or in a problem document.
 *
 * @param code an {@link ErrorCode}'s code, or one that the application chose
 * @param retryAfterMillis the minimum delay before a retry; 0 if a retry cannot succeed
 */
public record HostError(String code, Outcome outcome, String message, long retryAfterMillis) {
  private static final long DEFAULT_RETRY_AFTER_MILLIS = 100;
  private static final int APPLICATION_ERROR_STATUS = 400;

  /** Creates an error with the outcome of {@code code} and, if retryable, the default delay. */
  public static HostError of(ErrorCode code, String message) {
    return new HostError(
        code.getCode(),
        code.getOutcome(),
        message,
        code.isRetryable() ? DEFAULT_RETRY_AFTER_MILLIS : 0);
  }

  public static HostError readFrom(ByteReader reader) {
    return new HostError(
        reader.readString(),
        reader.readBoolean() ? Outcome.UNKNOWN : Outcome.REFUSED,
        reader.readString(),
        reader.readVarint());
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeString(code)
        .writeBoolean(outcome == Outcome.UNKNOWN)
        .writeString(message)
        .writeVarint(retryAfterMillis);
  }

  public HostError withOutcome(Outcome newOutcome) {
    return new HostError(code, newOutcome, message, retryAfterMillis);
  }

  public HostError withRetryAfterMillis(long delayMillis) {
    return new HostError(code, outcome, message, delayMillis);
  }

  public boolean hasCode(ErrorCode errorCode) {
    return code.equals(errorCode.getCode());
  }

  public boolean isRetryable() {
    return retryAfterMillis > 0;
  }

  public int getHttpStatus() {
    return ErrorCode.findByCode(code)
        .map(ErrorCode::getHttpStatus)
        .orElse(APPLICATION_ERROR_STATUS);
  }
}
