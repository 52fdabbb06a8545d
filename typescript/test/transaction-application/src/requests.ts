/** The commands of `fetch`. */
import { AsyncLocalStorage } from 'node:async_hooks';
import { stat } from 'node:fs/promises';
import { setImmediate as setNodeImmediate } from 'node:timers';
import * as timers from 'node:timers/promises';
import { promisify } from 'node:util';
import { getHeapStatistics } from 'node:v8';
import { gzip } from 'node:zlib';
import { broadcast, deleteObject, deliver, getConnections, RefusedError } from 'tenure:objects';
import { storeInvalidBatch } from './batch.js';
import type { Scope } from './index.js';

type Command = (scope: Scope, argument: string) => unknown;

/** Cloudflare has no such function, so its types lack it. */
interface Compiler {
  compile(bytes: Uint8Array): Promise<unknown>;
}

const currentUser = new AsyncLocalStorage<string>();

/** None of these settles its promise through the runtime. */
const SOURCES: Record<string, (() => Promise<unknown>) | undefined> = {
  compression: () =>
    new Response(new Response('text').body?.pipeThrough(new CompressionStream('gzip'))).blob(),
  zlib: () => promisify(gzip)('text'),
  timers: () => timers.setTimeout(1),
  immediate: () => new Promise((resolve) => setImmediate(resolve)),
  signal: () => new Promise((resolve) => AbortSignal.timeout(1).addEventListener('abort', resolve)),
  file: () => stat('.'),
};

/** Writes, and rolls back when `wait` has settled. */
function rollBackAfter({ storage }: DurableObjectState, wait: () => Promise<unknown>) {
  return storage.transaction(async (transaction) => {
    await transaction.put('balance', 'uncommitted');
    await wait();
    transaction.rollback();
  });
}

function emitEverything({ ctx, env }: Scope, text: string): void {
  deliver(ctx, env.VAULTS.idFromName(`${ctx.id.name ?? ''}-receiver`), text);
  broadcast(ctx, text);
  ctx.getWebSockets().forEach((socket) => socket.send(text));
}

export const requests: Record<string, Command | undefined> = {
  list: ({ ctx }) => Object.fromEntries(ctx.storage.kv.list()),
  put: ({ ctx }, key) => ctx.storage.kv.put(key, true),
  fill({ ctx: { storage } }, key) {
    try {
      storage.kv.put(key, new Uint8Array(7 << 20));
      return 'stored';
    } catch (error) {
      return (error as RefusedError).code;
    }
  },
  writeTooManyPages({ ctx: { storage } }) {
    storage.sql.exec('CREATE TABLE large (value)');
    for (let count = 0; count < 20; count++) {
      storage.sql.exec('INSERT INTO large VALUES (randomblob(1e6))');
    }
  },
  deleteAll: ({ ctx }) => ctx.storage.deleteAll(),
  setAutoResponse: ({ ctx }) =>
    ctx.setWebSocketAutoResponse(new WebSocketRequestResponsePair('ping', 'pong')),
  readAutoResponseTimes: ({ ctx }) =>
    ctx.getWebSockets().map((socket) => ctx.getWebSocketAutoResponseTimestamp(socket)),
  writeAndRespond({ ctx }, kind) {
    ctx.storage.kv.put('written', true);
    if (kind === 'error') {
      throw new Error('x'.repeat(100_000));
    }
    const headers = { 'x-header': 'x'.repeat(kind === 'header' ? 40_000 : 1) };
    return new Response(new Uint8Array(2 << 20), { headers });
  },
  async download({ waiters }) {
    await new Promise<void>((resolve) => waiters.push(resolve));
    return new Response(new Uint8Array(8 << 20));
  },
  countWaiters: ({ waiters }) => waiters.length,
  async rollBackEffects(scope, method) {
    const { ctx } = scope;
    const fail = (): never => {
      emitEverything(scope, 'rolledBack');
      getConnections(ctx).forEach((connection) => connection.close(4000));
      ctx.getWebSockets().forEach((socket) => socket.close(4000));
      deleteObject(ctx);
      throw new Error('refused');
    };
    emitEverything(scope, 'before');
    try {
      if (method === 'sync') {
        ctx.storage.transactionSync(fail);
      }
      await ctx.storage.transaction(fail);
    } catch {
      emitEverything(scope, 'after');
    }
  },
  async writeBesideRollback({ ctx }, source) {
    let hasRolledBack = false;
    const rollback = rollBackAfter(ctx, () => scheduler.wait(50)).then(
      () => (hasRolledBack = true),
    );
    const write = async () => {
      for (let seen: unknown; !hasRolledBack;) {
        await SOURCES[source]?.();
        seen ??= ctx.storage.kv.get('balance');
        ctx.storage.kv.put('seen', seen ?? 'committed');
      }
    };
    await Promise.all([write(), rollback]);
  },
  writeInCallback({ ctx }) {
    const write = new Promise<void>((resolve) => {
      const writeInTransaction = () => {
        if (ctx.storage.kv.get('balance') === undefined) {
          setNodeImmediate(writeInTransaction);
        } else {
          ctx.storage.kv.put('seen', true);
          resolve();
        }
      };
      writeInTransaction();
    });
    return rollBackAfter(ctx, () => write).catch(String);
  },
  async awaitEarlierWork({ ctx }) {
    const work = SOURCES.zlib?.().then(() => undefined);
    await ctx.blockConcurrencyWhile(async () => work);
    return 'finished';
  },
  async importStream({ ctx: { storage } }) {
    const chunks = new Response(new Uint8Array(1 << 20)).body
      ?.pipeThrough(new CompressionStream('gzip'))
      .pipeThrough(new DecompressionStream('gzip'));
    const content = new Response(chunks).arrayBuffer();
    await storage.transaction(async () => storage.put('size', (await content).byteLength));
  },
  async incrementWithModule({ ctx: { storage } }) {
    const count = (await storage.get<number>('count')) ?? 0;
    await (WebAssembly as unknown as Compiler).compile(
      new Uint8Array([0, 0x61, 0x73, 0x6d, 1, 0, 0, 0]),
    );
    await storage.put('count', count + 1);
  },
  async incrementIn({ ctx: { storage } }, place) {
    const increment = async () =>
      storage.put('count', ((await storage.get<number>('count')) ?? 0) + 1);
    if (place === 'stream') {
      const chunks = new Response('text').body
        ?.pipeThrough(new CompressionStream('gzip'))
        .pipeThrough(new DecompressionStream('gzip'));
      await chunks?.pipeTo(new WritableStream({ write: increment }));
    } else if (place === 'immediate') {
      await new Promise((resolve) => setImmediate(() => resolve(increment())));
    } else if (place === 'callback') {
      await new Promise((resolve) => gzip('text', () => resolve(increment())));
    } else if (place === 'request') {
      await increment();
    } else {
      await storage.transaction(async (transaction) => {
        const count = (await transaction.get<number>('count')) ?? 0;
        await scheduler.wait(2);
        await transaction.put('count', count + 1);
      });
    }
  },
  async hashChunks({ ctx: { storage } }) {
    for (let index = 0; index < 14; index++) {
      await crypto.subtle.digest('SHA-256', new Uint8Array());
      await storage.put('chunk', new Uint8Array(1 << 20));
    }
  },
  callFailingMethod: ({ ctx, env }) =>
    env.VAULTS.get(ctx.id)
      .throwError()
      .catch(() => null),
  async poll({ ctx: { storage }, waiters }) {
    await new Promise<void>((resolve) => waiters.push(resolve));
    storage.kv.put('polled', true);
    waiters.splice(0).forEach((wake) => wake());
    return storage.kv.get('title') ?? 'none';
  },
  wake({ ctx, waiters }) {
    ctx.storage.kv.put('woken', true);
    waiters.splice(0).forEach((wake) => wake());
  },
  wakeAndRollBack: ({ ctx, waiters }, awaitsPoll) =>
    rollBackAfter(ctx, () => {
      waiters.splice(0).forEach((wake) => wake());
      return awaitsPoll === ''
        ? scheduler.wait(1)
        : new Promise<void>((wake) => waiters.push(wake));
    }),
  async pollAndIncrement({ ctx: { storage }, waiters }) {
    await new Promise<void>((resolve) => waiters.push(resolve));
    await storage.put('count', ((await storage.get<number>('count')) ?? 0) + 1);
    waiters.splice(0).forEach((wake) => wake());
  },
  /** The argument is `KIND,PAUSE`. */
  wakeAndIncrement({ ctx, env, waiters }, argument) {
    const { storage } = ctx;
    const [kind, pauseName = ''] = argument.split(',');
    const pauses: Record<string, (() => Promise<unknown>) | undefined> = {
      timer: () => scheduler.wait(400),
      nested: () => storage.transaction(() => scheduler.wait(400)),
      immediate: () => timers.setImmediate(),
      async compressedCalls() {
        const stub = env.VAULTS.getByName(`${ctx.id.name ?? ''}-receiver`);
        await stub.fetch('http://vault/respondCompressed');
        await stub.fetch('http://vault/respondCompressed');
      },
      async untracked() {
        waiters.push(() => undefined);
        while (waiters.length > 0) {
          await timers.setTimeout(10);
        }
      },
      async withReaction() {
        ctx.waitUntil(new Promise<void>((wake) => waiters.push(wake)));
        while (waiters.length > 0) {
          await timers.setTimeout(10);
        }
      },
      poll: () => new Promise<void>((wake) => waiters.push(wake)),
    };
    const increment = async () => {
      const count = (await storage.get<number>('count')) ?? 0;
      waiters.splice(0).forEach((wake) => wake());
      await pauses[pauseName]?.();
      await storage.put('count', count + (pauseName === 'poll' ? 2 : 1));
    };
    return kind === 'block' ? ctx.blockConcurrencyWhile(increment) : storage.transaction(increment);
  },
  /** Runs the next job of `awaitJob`, as a queue's consumer does. The argument is a key of `SOURCES`. */
  async consumeJob({ waiters }, source) {
    await new Promise<void>((wake) => waiters.push(wake));
    await SOURCES[source]?.();
    waiters.splice(0).forEach((wake) => wake());
  },
  /** Returns whether the job has completed within 2 s. The argument is `KIND,METHOD`. */
  awaitJob({ ctx, waiters }, argument) {
    const [kind, method] = argument.split(',');
    const runJob = async () => {
      await ctx.storage.get('count');
      waiters.splice(0).forEach((wake) => wake());
      const completion = new Promise<void>((resolve) => waiters.push(resolve));
      if (method === 'poll') {
        for (let pollCount = 0; pollCount < 200 && waiters.length > 0; pollCount++) {
          await scheduler.wait(10);
        }
      } else {
        // The gate does not track this timer, so it acts as in a plain `await`.
        await Promise.race([completion, timers.setTimeout(2000)]);
      }
      return waiters.length === 0;
    };
    return kind === 'block' ? ctx.blockConcurrencyWhile(runJob) : ctx.storage.transaction(runJob);
  },
  /** Answers with the status in the argument, or throws. */
  respondWithStatus(_scope, status) {
    if (status === 'throw') {
      throw new Error('thrown by fetch');
    }
    return new Response('text', { status: Number(status) });
  },
  storeInvalidBatch: ({ ctx }) =>
    ctx.storage.transaction(() => storeInvalidBatch(ctx, 'digest')).catch(() => 'rolled back'),
  /** Starts two computations and a write in a transaction that fails, and awaits them afterwards. */
  async initializeInFailure({ ctx: { storage } }) {
    const initializeKey = async () => {
      await crypto.subtle.digest(
        'SHA-256',
        await crypto.subtle.digest('SHA-256', new Uint8Array(1)),
      );
      await storage.put('key', 1);
    };
    let initialization: Promise<void> | undefined;
    const result = await storage
      .transaction(() =>
        Promise.all([(initialization = initializeKey()), Promise.reject(new Error('invalid'))]),
      )
      .catch(() => 'rolled back');
    await initialization;
    return result;
  },
  /** Increments "count" in a block, and in code of the same request that the block wakes. */
  async wakeOwnCode(scope) {
    await Promise.all([
      requests.pollAndIncrement?.(scope, ''),
      requests.wakeAndIncrement?.(scope, 'block,timer'),
    ]);
  },
  /** Outlasts the gate's grace period. */
  async respondCompressed() {
    await scheduler.wait(300);
    return new Response('text', { headers: { 'content-encoding': 'gzip' } });
  },
  async incrementWithDigest({ ctx: { storage } }) {
    const count = (await storage.get<number>('count')) ?? 0;
    await crypto.subtle.digest('SHA-256', new Uint8Array(1 << 20));
    await storage.put('count', count + 1);
  },
  readUsers({ ctx }, user) {
    const readUser = () => Promise.resolve(currentUser.getStore() ?? null);
    return Promise.all([
      readUser(),
      currentUser.run(user, () => ctx.storage.transaction(readUser)),
      currentUser.run(user, () => ctx.blockConcurrencyWhile(readUser)),
      currentUser.run(user, () => new Promise((resolve) => setTimeout(() => resolve(readUser())))),
    ]);
  },
  async checkPromises() {
    class Subclass extends Promise<void> {}
    const promise = scheduler.wait(1);
    const derived = Subclass.resolve().then();
    await derived;
    return [
      promise instanceof Promise && promise.constructor === Promise,
      Promise.resolve(promise) === promise,
      derived instanceof Subclass && !(promise instanceof Subclass),
    ];
  },
  async runManyTransactions({ ctx: { storage } }) {
    const startBytes = getHeapStatistics().used_heap_size;
    let maxBytes = startBytes;
    const write = (_: unknown, index: number) =>
      storage.transaction(async (transaction) => {
        await transaction.put(`key/${index}`, index);
        maxBytes = Math.max(maxBytes, index % 100 === 0 ? getHeapStatistics().used_heap_size : 0);
      });
    await Promise.all(Array.from({ length: 3000 }, write));
    return maxBytes - startBytes;
  },
  writeAndRefuse({ ctx }) {
    ctx.storage.kv.put('written', true);
    throw new RefusedError('forbidden', 'refused after a write');
  },
  async deleteAfterAwait({ ctx }, waitsAgain) {
    await scheduler.wait(1);
    deleteObject(ctx);
    if (waitsAgain !== '') {
      await scheduler.wait(20_000);
    }
    return 'deleted';
  },
  async writeAfterAwait({ ctx }) {
    await scheduler.wait(1);
    ctx.storage.kv.put('first', true);
    await SOURCES.zlib?.();
    ctx.storage.kv.put('second', true);
  },
};
