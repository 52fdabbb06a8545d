/** A transaction owns everything that happens in it. The commands are in `transaction-application`. */
import { decodeText, TenureClient, type ClientOptions } from '@tenure/client';
import { randomUUID } from 'node:crypto';
import { join } from 'node:path';
import { afterAll, beforeAll, beforeEach, describe, expect, onTestFinished, test } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { PlainClient } from './plain-client.js';

const PROJECT_DIRECTORY = join(import.meta.dirname, 'transaction-application');
const cluster = new DevCluster();
let objectName: string;

beforeAll(() => cluster.start(['--app', PROJECT_DIRECTORY]));
afterAll(() => cluster.stop());
beforeEach(() => void (objectName = randomUUID()));

function createUrl(path: string, user = 'ada', name = objectName): string {
  return `${cluster.urls[0] ?? ''}/objects/vault/${name}/${path}?token=${user}`;
}

async function request(...target: Parameters<typeof createUrl>): Promise<unknown> {
  return (await fetch(createUrl(...target), { method: 'POST' })).json();
}

async function connect(token: ClientOptions['token']) {
  const client = new TenureClient({ urls: cluster.urls, type: 'vault', name: objectName, token });
  onTestFinished(() => client.close());
  const messages: string[] = [];
  client.on('message', (payload) => messages.push(decodeText(payload)));
  const closed = new Promise((resolve) =>
    client.on('status', ({ status }) => status === 'closed' && resolve(status)),
  );
  // A client drops its mirrors when it is closed.
  const changedKeys: string[] = [];
  const mirror = client.getMirror('shared/');
  mirror.on('change', ({ keys }) => changedKeys.push(...keys));
  await mirror.waitUntilSynced();
  return { client, messages, closed, changedKeys };
}

async function openPlainSocket(): Promise<PlainClient> {
  const client = new PlainClient(createUrl(''));
  onTestFinished(() => client.socket.terminate());
  expect(await client.receive()).toBe('welcome');
  return client;
}

/** Returns once the request waits in the object. */
async function startPoll(user?: string): Promise<{ answer: Promise<unknown> }> {
  const answer = request('poll', user);
  await expect.poll(() => request('countWaiters')).toBe(1);
  return { answer };
}

/** Returns the principal of the write of each of `keys`. */
async function readAuthors(...keys: string[]): Promise<unknown[]> {
  // It waits until the bucket has the writes.
  await cluster.runBucketCommand('export', `vault/${objectName}`);
  const history = await cluster.runBucketCommand('history', `vault/${objectName}`, '--json');
  const records = JSON.parse(history) as { principal: string }[];
  return keys.map(
    (key) => records.find((record) => JSON.stringify(record).includes(`"${key}"`))?.principal,
  );
}

describe('a rollback', () => {
  test.each(['sync', 'async'])('(%s) drops deliveries, deletions and output', async (method) => {
    const { messages } = await connect('ada');
    const plain = await openPlainSocket();

    await request(`rollBackEffects/${method}`);

    await expect.poll(() => messages).toEqual(['before', 'after']);
    const plainMessages = [];
    while (plainMessages.at(-1) !== 'after') {
      plainMessages.push(await plain.receive());
    }
    expect(plainMessages.filter((text) => typeof text === 'string')).toEqual(['before', 'after']);
    await expect
      .poll(() => request('list', 'ada', `${objectName}-receiver`))
      .toEqual({ 'delivered/before': true, 'delivered/after': true });
  });

  test.each(['compression', 'zlib', 'timers', 'immediate', 'signal', 'file'])(
    'does not affect code that has awaited %s',
    async (source) => {
      expect(await request(`writeBesideRollback/${source}`)).toBeNull();

      expect(await request('list')).toEqual({ seen: 'committed' });
    },
  );

  test('fails the request of a callback that has joined the transaction', async () => {
    expect(await request('writeInCallback')).toMatchObject({ code: 'handler_failed' });

    expect(await request('list')).toEqual({});
  });

  test('fails a request that the transaction has woken', async () => {
    const { answer } = await startPoll();

    await request('wakeAndRollBack');

    expect(await answer).toMatchObject({ code: 'handler_failed' });
  });

  test('of a handler with writes fails the request that it has woken', async () => {
    const { client } = await connect('ada');
    const { answer } = await startPoll();

    await expect(client.send('wakeAndRefuse write')).rejects.toMatchObject({ code: 'not_now' });

    expect(await answer).toMatchObject({ code: 'handler_failed' });
    expect(await request('list')).toEqual({});
  });

  test('of a handler without writes keeps the write of the request that it has woken', async () => {
    const { client } = await connect('ada');
    const { answer } = await startPoll();

    await expect(client.send('wakeAndRefuse')).rejects.toMatchObject({ code: 'not_now' });

    expect([await answer, await request('list')]).toEqual(['none', { polled: true }]);
  });
});

describe('the input gate', () => {
  test('admits no event while an object awaits crypto.subtle', async () => {
    await Promise.all(Array.from({ length: 30 }, () => request('incrementWithDigest')));

    expect(await request('list')).toEqual({ count: 30 });
  });

  test("keeps each request's AsyncLocalStorage", async () => {
    const users = Array.from({ length: 30 }, (_, index) => `user${index}`);

    const answers = await Promise.all(users.map((user) => request(`readUsers/${user}`)));

    expect(answers).toEqual(users.map((user) => [null, user, user, user]));
  });

  test('lets blockConcurrencyWhile await earlier work of its event', async () => {
    expect(await request('awaitEarlierWork')).toBe('finished');
  });

  test('keeps the identities and subclasses of promises', async () => {
    expect(await request('checkPromises')).toEqual([true, true, true]);
  });

  test('runs 3,000 concurrent transactions in little memory', async () => {
    expect(await request('runManyTransactions')).toBeLessThan(100 << 20);
  });
});

describe('a handler', () => {
  test('may use deleteAll, transaction and crypto.subtle', async () => {
    const { client } = await connect('ada');
    await client.send('put old');

    await client.send('replaceAll');

    expect(await request('list')).toEqual({ first: 1, second: 2 });
  });

  test.each([
    'replaceAllAndThrow',
    'waitInTransaction',
    'violateDeferredKey',
    'violateWithRollback',
    'abortWithSecret',
  ])('that runs %s is rejected once, and changes nothing', async (command) => {
    const { client } = await connect('ada');

    const [, failure] = await Promise.all([
      client.send('put first'),
      client.send(command).catch((error: unknown) => error),
      client.send('put second'),
    ]);

    expect(failure).toMatchObject({ code: 'handler_failed' });
    expect(await request('list')).toMatchObject({ 'shared/first': {}, 'shared/second': {} });
    expect(await request('list')).not.toHaveProperty('first');
  });

  test.each(['throwSecret', 'abortWithSecret'])('that runs %s tells no client', async (command) => {
    const { client } = await connect('ada');
    const { answer } = await startPoll('bob');

    const messages = [await client.send(command).catch(String), JSON.stringify(await answer)];

    expect(messages).toEqual(Array(2).fill(expect.stringContaining("see the node's log")));
    expect(JSON.stringify(messages)).not.toContain('hunter2');
  });
});

describe('a connection', () => {
  test.each([
    ['closeAndPut', []],
    ['unsubscribeAndPut', []],
    ['putAndClose', ['shared/notice']],
  ])('gets only the writes before its revocation in %s', async (command, expectedKeys) => {
    const [ada, bob] = [await connect('ada'), await connect('bob')];

    await ada.client.send(`${command} bob`);
    await bob.closed;

    expect(bob.changedKeys).toEqual(expectedKeys);
  });

  test('is excepted from a broadcast to its tag', async () => {
    const [ada, bob] = [await connect('ada'), await connect('bob')];

    await ada.client.send('broadcastToOthers first');
    await bob.client.send('broadcastToOthers second');

    await expect.poll(() => ada.messages.at(-1)).toBe('second');
    expect([ada.messages, bob.messages]).toEqual([['second'], ['first']]);
  });
});

describe('a request', () => {
  test('that writes and then throws a refusal has an unknown outcome', async () => {
    expect(await request('writeAndRefuse')).toMatchObject({ status: 403, outcome: 'unknown' });

    expect(await request('list')).toEqual({ written: true });
  });

  test('that deletes its object after an await gets its response', async () => {
    expect(await request('deleteAfterAwait')).toBe('deleted');
  });

  test('that goes on after deleting its object learns of the deletion', async () => {
    expect(JSON.stringify(await request('deleteAfterAwait/again'))).toContain('was deleted');
  });

  test('has its writes recorded under its principal, whatever resumes it', async () => {
    await request('writeAfterAwait', 'ada');
    const { answer } = await startPoll('bob');
    await request('wake', 'eve');
    await answer;

    const authors = await readAuthors('first', 'second', 'polled', 'woken');

    expect(authors).toEqual(['ada', 'ada', 'bob', 'eve']);
  });
});
