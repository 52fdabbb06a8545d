package dev.tenure.client;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;

/** The failure of a call. The subclass says whether a write may have been applied. */
public abstract sealed class TenureException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String code;

  private TenureException(HostError error) {
    super(error.code() + ": " + error.message());
    this.code = error.code();
  }

  static TenureException fromFailure(HostError error) {
    return error.outcome() == Outcome.UNKNOWN ? new OutcomeUnknown(error) : new Refused(error);
  }

  /** Returns the code of an {@link ErrorCode}, or one that the application chose. */
  public String getCode() {
    return code;
  }

  /** The object's handler threw or refused the write. It changed nothing. */
  public static final class Rejected extends TenureException {
    private static final long serialVersionUID = 1L;

    Rejected(HostError error) {
      super(error);
    }
  }

  /** The call was not applied, and never will be. */
  public static final class Refused extends TenureException {
    private static final long serialVersionUID = 1L;

    private Refused(HostError error) {
      super(error);
    }
  }

  /** The write may or may not have been applied. Read the object to find out. */
  public static final class OutcomeUnknown extends TenureException {
    private static final long serialVersionUID = 1L;

    private OutcomeUnknown(HostError error) {
      super(error);
    }
  }
}
