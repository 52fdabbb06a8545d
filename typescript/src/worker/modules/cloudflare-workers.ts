/** The module `cloudflare:workers`. */
import { trackEntryWork } from '../entry-work.js';
import { getCurrentSection } from '../input-gate.js';
import { reportUncaught } from '../uncaught.js';

/** The worker fills it before the application loads. */
export const env: Record<string, unknown> = {};

export class DurableObject<State = unknown> {
  constructor(
    protected readonly ctx: State,
    protected readonly env: unknown,
  ) {}
}

/** Only as the default export. */
export class WorkerEntrypoint {
  constructor(
    protected readonly ctx: unknown,
    protected readonly env: unknown,
  ) {}
}

/** Libraries extend it, but an RPC cannot pass its instances. */
export class RpcTarget {
  readonly [Symbol.toStringTag] = 'RpcTarget';
}

/** Keeps the current object in memory, or the entry's worker running, until `promise` settles. */
export function waitUntil(promise: unknown): void {
  const owner = getCurrentSection()?.gate.owner;
  const release = owner?.retain();
  void (owner ? Promise.resolve(promise) : trackEntryWork(promise))
    .catch((error: unknown) => reportUncaught('Uncaught in waitUntil()', error, owner))
    .finally(release);
}
