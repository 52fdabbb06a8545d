import type { Position } from './position.js';

/** `refused`: the request was not applied and never will be. `unknown`: it may have been. */
export type Outcome = 'refused' | 'unknown';

/** An error of the host or of this library. `code` is stable; `message` is for people. */
export class TenureError extends Error {
  override readonly name: string = 'TenureError';

  constructor(
    readonly code: string,
    readonly outcome: Outcome,
    message: string,
    /** 0 if a retry cannot succeed. */
    readonly retryAfterMillis = 0,
  ) {
    super(message);
  }

  /** Returns this error as it applies to a request with the given outcome. */
  withOutcome(outcome: Outcome): TenureError {
    return new TenureError(this.code, outcome, this.message, this.retryAfterMillis);
  }
}

/** The object's handler threw or refused the write. Nothing was applied. */
export class RejectedError extends TenureError {
  override readonly name = 'RejectedError';

  constructor(
    code: string,
    message: string,
    /** The position of the record that holds the rejection. */
    readonly position: Position,
  ) {
    super(code, 'refused', message);
  }
}
