import { setImmediate } from 'node:timers';
import { setTimeout as waitForTimer } from 'node:timers/promises';
import { gzip } from 'node:zlib';
import type { Env } from './index.js';
import type { PauseSource } from './program.js';

type Pause = (ctx: DurableObjectState, env: Env, origin: string) => unknown;

export const PAUSES: Record<PauseSource, Pause> = {
  microtask: () => undefined,
  storage: ({ storage }) => storage.get('absent'),
  timer: () => scheduler.wait(3),
  immediate: () => new Promise((resolve) => setImmediate(() => resolve(0))),
  promiseTimer: () => waitForTimer(1),
  abortSignal: () =>
    new Promise((resolve) => {
      const signal = AbortSignal.timeout(1);
      // Node.js can collect a signal that only its own timer refers to.
      setTimeout(() => signal.aborted, 10);
      signal.addEventListener('abort', resolve);
    }),
  digest: () => crypto.subtle.digest('SHA-256', new Uint8Array(100)),
  compression: () =>
    new Response(new Blob(['text']).stream().pipeThrough(new CompressionStream('gzip'))).blob(),
  zlib: () => new Promise((resolve) => gzip('text', resolve)),
  blob: () => new Blob(['text']).arrayBuffer(),
  stub: (_ctx, env) => env.INTERPRETERS.getByName('idle').listReceived(),
  fetch: async (_ctx, _env, origin) => (await fetch(origin)).text(),
};
