import type { TenureError } from './errors.js';
import type { ClientOptions } from './options.js';

/** A client that has never been attached is probably misconfigured, and should fail soon. */
const FIRST_ATTACHMENT_GRACE_MILLIS = 10_000;
const TOKEN_GRACE_MILLIS = 60_000;
const MIN_REFUSAL_COUNT = 4;
/** Refusals that depend on one node's code, on a service that its handlers call, or on a repair. */
export const DEPLOYMENT_CODES = [
  'unknown_type',
  'handler_failed',
  'handler_timeout',
  'corrupt_data',
];

export interface RefusalContext {
  /** Whether this client, or one that it continues, has had a Welcome. */
  readonly hasBeenAttached: boolean;
  readonly hasPendingWrites: boolean;
}

/**
 * Decides whether an error that one node calls final closes the client. Another node, a new token
 * or a later attempt may still succeed, and closing stops the queued writes.
 */
export class RefusalPolicy {
  readonly #options: ClientOptions;
  #refusalCount = 0;
  #firstRefusalMillis = 0;

  constructor(options: ClientOptions) {
    this.#options = options;
  }

  recordWelcome(): void {
    this.#refusalCount = 0;
  }

  /** Records an error that is not retryable, and returns whether to connect again. */
  recordRefusal(
    { code }: TenureError,
    { hasBeenAttached, hasPendingWrites }: RefusalContext,
    nowMillis: number,
  ): boolean {
    const isDeploymentError = DEPLOYMENT_CODES.includes(code);
    if (
      isDeploymentError
        ? hasBeenAttached || hasPendingWrites
        : hasBeenAttached && code === 'upgrade_refused'
    ) {
      return true;
    }
    const canReplaceToken = code === 'unauthorized' && typeof this.#options.token === 'function';
    if (!isDeploymentError && !canReplaceToken) {
      return false;
    }
    if (this.#refusalCount++ === 0) {
      this.#firstRefusalMillis = nowMillis;
    }
    const graceMillis = hasBeenAttached ? TOKEN_GRACE_MILLIS : FIRST_ATTACHMENT_GRACE_MILLIS;
    // Twice as many attempts as nodes reach every node.
    const minCount = code === 'unknown_type' ? 2 * this.#options.urls.length : 0;
    return (
      nowMillis - this.#firstRefusalMillis < graceMillis ||
      this.#refusalCount < Math.max(MIN_REFUSAL_COUNT, minCount)
    );
  }
}
