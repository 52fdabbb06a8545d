package dev.tenure.client;

/**
 * A write that failed without an answer of the object, and that its connection keeps until the
 * application resends or discards it. Each instance stands for one write, and equals only itself.
 */
public final class HeldWrite {
  private final byte[] payload;
  private final TenureException error;

  HeldWrite(byte[] payload, TenureException error) {
    this.payload = payload;
    this.error = error;
  }

  /** Returns a copy of the payload. */
  public byte[] getPayload() {
    return payload.clone();
  }

  /**
   * Returns the cause: {@link TenureException.Refused} if the write was never sent, and {@link
   * TenureException.OutcomeUnknown} if it may have been applied.
   */
  public TenureException getError() {
    return error;
  }

  long getByteCount() {
    return ObjectConnection.getCallBytes(payload);
  }
}
