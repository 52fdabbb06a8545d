/** The module `cloudflare:workers`. */
import { trackEntryWork } from '../entry-work.js';
import { getCurrentSection } from '../input-gate.js';
import { reportUncaught } from '../uncaught.js';
import { createUnsupportedModule } from './unsupported.js';

/** The worker fills it before the application loads. */
export const env: Record<string, unknown> = {};

/** Has the namespace of each class, also of one without a binding. */
const namespaces: Record<string, unknown> = {};
export { namespaces as exports };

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

/** Records nothing, like Cloudflare's spans in a request that is not sampled. */
const untracedSpan = {
  isTraced: false,
  ...Object.fromEntries(
    'setAttribute setAttributes setStatus addEvent addLink addLinks recordException end'
      .split(' ')
      .map((name) => [name, (): object => untracedSpan]),
  ),
};

function runInSpan(
  _name: unknown,
  callback: (...values: unknown[]) => unknown,
  ...rest: unknown[]
) {
  return callback(untracedSpan, ...rest);
}

export const tracing = {
  enterSpan: runInSpan,
  startActiveSpan: runInSpan,
  startSpan: () => untracedSpan,
  getActiveSpan: () => undefined,
  withActiveSpan: (
    _span: unknown,
    callback: (...values: unknown[]) => unknown,
    ...rest: unknown[]
  ) => callback(...rest),
};

export const {
  abortIsolate,
  cache,
  restore,
  RpcPromise,
  RpcProperty,
  RpcStub,
  ServiceStub,
  withEnv,
  withEnvAndExports,
  withExports,
  WorkflowEntrypoint,
} = createUnsupportedModule('cloudflare:workers');
