/** The commands of `onMessage` and `onQuery`. */
import { broadcast, getConnections, RefusedError, type Connection } from 'tenure:objects';
import { storeInvalidBatch } from './batch.js';
import type { Scope } from './index.js';

type Handler = (scope: Scope, argument: string, connection: Connection) => unknown;

function putShared({ storage }: DurableObjectState, name: string): void {
  storage.kv.put(`shared/${name}`, Uint8Array.of(1));
}

function findConnection(ctx: DurableObjectState, name: string): Connection | undefined {
  return getConnections(ctx).find(({ principal }) => principal.name === name);
}

export const handlers: Record<string, Handler | undefined> = {
  put: ({ ctx }, name) => putShared(ctx, name),
  listRoles: ({ ctx }) => getConnections(ctx).map(({ principal }) => principal.claims.role),
  closeAndPut({ ctx }, name) {
    findConnection(ctx, name)?.close(4403, 'revoked');
    putShared(ctx, 'secret');
  },
  unsubscribeAndPut({ ctx }, name) {
    const connection = findConnection(ctx, name);
    connection?.unsubscribe('shared/');
    putShared(ctx, 'secret');
    connection?.close(4403, 'revoked');
  },
  putAndClose({ ctx }, name) {
    ctx.storage.sql.exec('CREATE TABLE revocations (name)');
    putShared(ctx, 'notice');
    findConnection(ctx, name)?.close(4403, 'revoked');
  },
  closeAndSend({ ctx }, name) {
    const connection = findConnection(ctx, name);
    connection?.send('before');
    connection?.close(4403, 'revoked');
    connection?.send('after');
    connection?.subscribe('other/');
    broadcast(ctx, 'after');
    broadcast(ctx, 'after', { tag: 'member' });
  },
  closeSelf(_scope, _argument, connection) {
    connection.close(4000, 'requested');
    return 'closing';
  },
  switchPrefix({ ctx }, _argument, connection) {
    connection.subscribe('other/');
    connection.unsubscribe('shared/');
    putShared(ctx, 'secret');
    ctx.storage.kv.put('other/key', Uint8Array.of(1));
  },
  closeAndRefuse({ ctx }, name) {
    const connection = findConnection(ctx, name);
    connection?.unsubscribe('shared/');
    connection?.close(4403, 'revoked');
    throw new RefusedError('not_now', 'refused');
  },
  callAndRefuse({ ctx, env }, key) {
    const stub = env.VAULTS.getByName(`${ctx.id.name ?? ''}-receiver`);
    stub.fetch(`http://vault/put/${key}`).catch(() => undefined);
    if (key === 'refused') {
      throw new RefusedError('not_now', 'refused');
    }
  },
  append({ ctx: { storage } }, text) {
    storage.kv.put('log', [...(storage.kv.get<string[]>('log') ?? []), text]);
  },
  selectOptimized: ({ ctx }) => ctx.storage.sql.exec('SELECT 1 AS is_optimized').toArray(),
  replyWith({ ctx }, length) {
    putShared(ctx, 'replied');
    return 'x'.repeat(Number(length));
  },
  subscribeTo(_scope, prefixes, connection) {
    prefixes.split(',').forEach((prefix) => connection.subscribe(prefix));
  },
  sendTooMuch({ ctx }, _argument, connection) {
    putShared(ctx, 'sent');
    for (let index = 0; index < 17; index++) {
      connection.send(new Uint8Array(4 << 20).fill(index));
    }
  },
  fillDatabase: ({ ctx: { storage } }) =>
    void storage.sql.exec(
      'CREATE TABLE blobs AS SELECT randomblob(2e6) FROM json_each(?)',
      '[1,2,3,4,5,6,7]',
    ),
  startBackgroundWork({ ctx }) {
    const digest = crypto.subtle.digest('SHA-256', new Uint8Array());
    ctx.waitUntil(digest.then(() => ctx.storage.put('hashed', true)));
    ctx.waitUntil(
      ctx.storage.transaction(async (transaction) => {
        await scheduler.wait(1);
        await transaction.put('waited', true);
      }),
    );
  },
  wakeAndRefuse({ ctx, waiters }, argument) {
    if (argument === 'write') {
      ctx.storage.kv.put('title', 'rolled back');
    }
    waiters.splice(0).forEach((wake) => wake());
    throw new RefusedError('not_now', 'refused');
  },
  storeInvalidBatch: ({ ctx }, step) => storeInvalidBatch(ctx, step),
  throwSecret() {
    throw new TypeError('the password is hunter2');
  },
  abortWithSecret: ({ ctx }) => ctx.abort('the password is hunter2'),
  async replaceAll({ ctx: { storage } }) {
    await storage.deleteAll();
    await Promise.all([
      storage.transaction((transaction) => transaction.put('first', 1)),
      storage.transaction(async (transaction) => {
        await transaction.put('rolledBack', 1);
        transaction.rollback();
      }),
    ]);
    await crypto.subtle.digest('SHA-256', new Uint8Array());
    await storage.put('second', 2);
  },
  async replaceAllAndThrow(scope, argument, connection) {
    await handlers.replaceAll?.(scope, argument, connection);
    throw new Error('thrown after deleteAll');
  },
  waitInTransaction: ({ ctx: { storage } }) =>
    storage.transaction(async () => {
      await storage.put('first', 1);
      await scheduler.wait(1);
    }),
  broadcastToOthers: ({ ctx }, text, connection) =>
    broadcast(ctx, text, { tag: 'member', except: connection }),
  violateDeferredKey: ({ ctx: { storage } }) =>
    void storage.sql.exec(`CREATE TABLE parent (id INTEGER PRIMARY KEY);
      CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
      INSERT INTO child VALUES (1)`),
  violateWithRollback: ({ ctx: { storage } }) =>
    void storage.sql.exec(`CREATE TABLE parent (id INTEGER PRIMARY KEY);
      INSERT OR ROLLBACK INTO parent VALUES (1), (1)`),
};
