import type { Failure } from './protocol.js';

const retryDelaysByError = new WeakMap<object, number>();

/** Has the properties by which Cloudflare's programs decide on a retry. */
export function createInvocationError(failure: Failure): Error {
  const { code, message, isRetryable = false, retryAfterMillis = 0 } = failure;
  const error = Object.assign(new Error(message), {
    code,
    remote: code === 'handler_failed',
    retryable: isRetryable,
    overloaded: code === 'overloaded',
  });
  if (isRetryable) {
    retryDelaysByError.set(error, retryAfterMillis);
  }
  return error;
}

/** Returns the `Retry-After` for a stub's retryable error, and undefined for any other exception. */
export function findRetryAfterSeconds(error: unknown): number | undefined {
  const delayMillis = retryDelaysByError.get(error as object);
  return delayMillis === undefined ? undefined : Math.max(1, Math.ceil(delayMillis / 1000));
}
