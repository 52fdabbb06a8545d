import { TenureError } from './errors.js';
import type { ClientOptions } from './options.js';
import type { QueueState, WriteQueue } from './write-queue.js';

const ANONYMOUS = 'anonymous';

/**
 * Keeps a client with one principal. A token provider can change its user at any time, and the
 * object would then apply the pending writes as that user, without deduplication.
 */
export class PrincipalGuard {
  readonly configuredPrincipal: string | undefined;
  /** An object without access control calls everyone anonymous, whatever a fixed token says. */
  readonly #acceptsAnonymous: boolean;
  #boundPrincipal: string | undefined;

  constructor({ principal, store, token }: ClientOptions) {
    this.configuredPrincipal = principal ?? store?.principal;
    this.#acceptsAnonymous = typeof token !== 'function';
  }

  /** The principal of the first Welcome. */
  get boundPrincipal(): string | undefined {
    return this.#boundPrincipal;
  }

  get expectedPrincipal(): string | undefined {
    return this.#boundPrincipal ?? this.configuredPrincipal;
  }

  /**
   * Returns the principal of a stored queue. If its author had no Welcome and was configured like
   * this client, there is none yet: the object may admit both as anonymous.
   */
  resolvePrincipal({ principal, configuredPrincipal }: QueueState): string | undefined {
    const hasSameConfiguration = configuredPrincipal === this.configuredPrincipal;
    return principal ?? (hasSameConfiguration ? undefined : configuredPrincipal);
  }

  /** Earlier libraries read only `principal`, so it is set even if no Welcome has named it. */
  describeSuspendedQueue(queue: WriteQueue): Pick<QueueState, 'principal' | 'configuredPrincipal'> {
    const principal = queue.principal ?? this.#boundPrincipal;
    return principal === undefined
      ? { principal: this.configuredPrincipal, configuredPrincipal: this.configuredPrincipal }
      : { principal };
  }

  resolveSuspendedPrincipal(state: QueueState): string | undefined {
    return state.configuredPrincipal === undefined
      ? state.principal
      : this.resolvePrincipal({ ...state, principal: undefined });
  }

  /** Records the principal of a Welcome. Returns an error if it is not this client's. */
  bindClient(principal: string): TenureError | undefined {
    // A node of release 0.1.0 does not state it.
    if (principal === '') {
      return undefined;
    }
    if (principal === ANONYMOUS && this.#acceptsAnonymous) {
      this.#boundPrincipal ??= principal;
    }
    const error = findMismatch(this.expectedPrincipal, principal);
    if (error === undefined) {
      this.#boundPrincipal = principal;
    }
    return error;
  }

  /** Returns an error if `queue` was made or sent under another principal than this client's. */
  bindQueue(queue: WriteQueue): TenureError | undefined {
    queue.principal ??= this.#boundPrincipal;
    return findMismatch(queue.principal, this.#boundPrincipal);
  }
}

function findMismatch(expected: string | undefined, actual: string | undefined) {
  if (expected === undefined || actual === undefined || expected === actual) {
    return undefined;
  }
  const message = `the connection's principal is "${actual}", expected "${expected}"`;
  return new TenureError('principal_changed', 'refused', message);
}
