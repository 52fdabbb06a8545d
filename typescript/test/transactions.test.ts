/** A transaction owns everything that happens in it. The commands are in `transaction-application`. */
import { decodeText, TenureClient, type ClientOptions } from '@tenure/client';
import { randomUUID } from 'node:crypto';
import { join } from 'node:path';
import { afterAll, beforeAll, beforeEach, describe, expect, onTestFinished, test } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { expectFailure } from '../../tools/testing/src/main/typescript/expect-failure.js';
import { PlainClient } from './plain-client.js';

const PROJECT_DIRECTORY = join(import.meta.dirname, 'transaction-application');
const cluster = new DevCluster();
let objectName: string;

beforeAll(() => cluster.start(['--app', PROJECT_DIRECTORY, '--', '--max-object-state', '32MiB']));
afterAll(() => cluster.stop());
beforeEach(() => void (objectName = randomUUID()));

function createUrl(path: string, user = 'ada', name = objectName): string {
  return `${cluster.urls[0] ?? ''}/objects/vault/${name}/${path}?token=${user}`;
}

async function request(...target: Parameters<typeof createUrl>): Promise<unknown> {
  return (await fetch(createUrl(...target), { method: 'POST' })).json();
}

function createClient(token: ClientOptions['token'], parameters = {}): TenureClient {
  const options = { urls: cluster.urls, type: 'vault', name: objectName, token, parameters };
  const client = new TenureClient(options);
  onTestFinished(() => client.close());
  return client;
}

async function connect(token: ClientOptions['token']) {
  const client = createClient(token);
  const messages: string[] = [];
  client.on('message', (payload) => messages.push(decodeText(payload)));
  const closed = new Promise((resolve) =>
    client.on('status', ({ status, error }) => status === 'closed' && resolve(error)),
  );
  // A client drops its mirrors when it is closed.
  const changedKeys: string[] = [];
  const mirror = client.getMirror('shared/');
  mirror.on('change', ({ keys }) => changedKeys.push(...keys));
  await mirror.waitUntilSynced();
  return { client, messages, closed, changedKeys };
}

async function queryJson(client: TenureClient, command: string): Promise<unknown> {
  return JSON.parse(decodeText((await client.query(command)).reply));
}

async function openPlainSocket(): Promise<PlainClient> {
  const client = new PlainClient(createUrl(''));
  onTestFinished(() => client.socket.terminate());
  expect(await client.receive()).toBe('welcome');
  return client;
}

async function readInstanceId(): Promise<unknown> {
  return (await openPlainSocket()).exchange('');
}

/** Checks that another user's socket has the same instance after `action` as before. */
async function keepInstance(action: () => Promise<void>): Promise<void> {
  const plain = await openPlainSocket();
  const instanceId = await plain.exchange('');
  await action();
  expect(await plain.exchange('')).toBe(instanceId);
}

function countFailures(): Promise<number> {
  return cluster.sumMetric('tenure_handler_failures_total');
}

/** Returns once the request waits in the object. */
async function startPoll(user?: string, command = 'poll'): Promise<{ answer: Promise<unknown> }> {
  const answer = request(command, user);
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

  test('does not affect a request that the transaction has woken', async () => {
    const { answer } = await startPoll();

    expect(await request('wakeAndRollBack')).toBeNull();

    expect([await answer, await request('list')]).toEqual(['none', { polled: true }]);
  });

  test('fails a request that the transaction has woken and awaited', async () => {
    const { answer } = await startPoll();

    await request('wakeAndRollBack/awaitsPoll');

    expect(await answer).toMatchObject({ code: 'handler_failed' });
  });

  test('keeps the instance after the transaction has awaited a request that it has woken', async () => {
    const { answer } = await startPoll();
    const instanceId = await readInstanceId();

    await Promise.all([request('wakeAndRollBack/awaitsPoll'), answer]);

    await expectFailure('the instance', async () =>
      expect(await readInstanceId(), 'the instance').toBe(instanceId),
    );
  });

  test('of too many SQL pages keeps the instance', async () => {
    const instanceId = await readInstanceId();

    expect(await request('writeTooManyPages')).toHaveProperty('code');

    await expectFailure('the instance', async () =>
      expect(await readInstanceId(), 'the instance').toBe(instanceId),
    );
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
  test.each(['Digest', 'Module'])('admits no event while an object awaits a %s', async (kind) => {
    await Promise.all(Array.from({ length: 30 }, () => request(`incrementWith${kind}`)));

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

  test('lets a transaction await a stream that its event has started', async () => {
    await request('importStream');

    expect(await request('list')).toEqual({ size: 1 << 20 });
  });

  test.each([
    ['stream', 'transaction'],
    ['immediate', 'transaction'],
    ['callback', 'request'],
  ])('loses no update of a %s beside a %s', async (...places) => {
    const incrementRepeatedly = async (place: string) => {
      for (let count = 0; count < 15; count++) {
        expect(await request(`incrementIn/${place}`)).toBeNull();
      }
    };

    await Promise.all([...places, ...places, ...places].map(incrementRepeatedly));

    expect(await request('list')).toEqual({ count: 90 });
  });

  test('ends a transaction at crypto.subtle', async () => {
    expect(await request('hashChunks')).toBeNull();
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

  test('may query a column whose name resembles a pragma', async () => {
    const { client } = await connect('ada');

    expect(await queryJson(client, 'selectOptimized')).toEqual([{ is_optimized: 1 }]);
  });

  test('ends before the work that it does not await', async () => {
    const { client } = await connect('ada');

    await client.query('startBackgroundWork');

    await expect.poll(() => request('list')).toEqual({ hashed: true, waited: true });
  });

  test('that throws is counted, and one that refuses is not', async () => {
    const { client } = await connect('ada');
    const plain = await openPlainSocket();
    const startCount = await countFailures();

    await request('writeAndRefuse');
    await client.send('wakeAndRefuse').catch(String);
    await request('writeAndRespond/error');
    await request('callFailingMethod');
    await plain.exchange('throw');
    await client.send('throwSecret').catch(String);
    await client.send('abortWithSecret').catch(String);

    await expect.poll(countFailures).toBe(startCount + 5);
  });

  test('that refuses makes no call', async () => {
    const { client } = await connect('ada');

    await expect(client.send('callAndRefuse refused')).rejects.toMatchObject({ code: 'not_now' });
    await client.send('callAndRefuse accepted');

    await expect
      .poll(() => request('list', 'ada', `${objectName}-receiver`))
      .toEqual({ accepted: true });
  });

  test('runs pipelined writes in order, around refusals and exceptions', async () => {
    const { client } = await connect('ada');
    const numbers = Array.from({ length: 300 }, (_, index) => String(index));

    const writes = numbers.map((number, index) => {
      if (index % 50 === 0) {
        client.send(index % 100 === 0 ? 'throwSecret' : 'wakeAndRefuse').catch(() => undefined);
      }
      return client.send(`append ${number}`);
    });
    await Promise.all(writes);

    expect(await request('list')).toEqual({ log: numbers });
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

  test('that only listens has the claims of its refreshed token', async () => {
    let role = 'admin';
    await connect(() => ({ token: `bob:${role}`, expiresInMillis: 1500 }));
    const { client } = await connect('ada:owner');
    expect(await queryJson(client, 'listRoles')).toEqual(['admin', 'owner']);

    role = 'viewer';

    await expect.poll(() => queryJson(client, 'listRoles')).toEqual(['viewer', 'owner']);
  });

  test('gets no message after its close, and learns the code and the reason', async () => {
    const [ada, bob] = [await connect('ada'), await connect('bob')];

    await ada.client.send('closeAndSend bob');

    expect(await bob.closed).toMatchObject({
      code: 'closed_4403',
      message: expect.stringContaining('revoked') as unknown,
    });
    expect(bob.messages).toEqual(['before']);
    await expect.poll(() => request('list')).toEqual({ 'closed/bob': false });
  });

  test('gets the confirmation of the message that closes it, and later ones do not run', async () => {
    const { client } = await connect('ada');

    const [closing, later] = await Promise.allSettled([
      client.send('closeSelf'),
      client.send('put later'),
    ]);

    expect([closing.status, later.status]).toEqual(['fulfilled', 'rejected']);
    await expect.poll(() => request('list')).toEqual({ 'closed/ada': false });
  });

  test('keeps the other prefixes of a write that follows an unsubscribe', async () => {
    const { client, changedKeys } = await connect('ada');

    await client.send('switchPrefix');

    await expect.poll(() => [...client.getMirror('other/').entries.keys()]).toEqual(['other/key']);
    expect(changedKeys).toEqual([]);
  });

  test('stays open and subscribed if its revocation is rolled back', async () => {
    const [ada, bob] = [await connect('ada'), await connect('bob')];

    await expect(ada.client.send('closeAndRefuse bob')).rejects.toMatchObject({ code: 'not_now' });
    await bob.client.send('put later');

    await expect.poll(() => bob.changedKeys).toEqual(['shared/later']);
  });

  test('that onOpen refuses gets no state, runs no message, and has no onClose', async () => {
    const { client } = await connect('ada');
    await client.send('put secret');
    const refused = createClient('bob', { refused: '' });
    const mirror = refused.getMirror('shared/');
    let resetCount = 0;
    mirror.on('reset', () => (resetCount += mirror.entries.size));

    await expect(refused.send('put refused')).rejects.toMatchObject({ code: 'forbidden' });

    expect([resetCount, await queryJson(client, 'listRoles')]).toEqual([0, ['']]);
    expect(Object.keys((await request('list')) as object)).toEqual(['shared/secret']);
  });

  test('keeps its tags and subscriptions in the next instance', async () => {
    const [ada, bob] = [await connect('ada'), await connect('bob')];
    await expect(ada.client.send('throwSecret')).rejects.toThrow();

    await ada.client.send('broadcastToOthers first');
    await ada.client.send('put later');

    await expect.poll(() => [bob.messages, bob.changedKeys]).toEqual([['first'], ['shared/later']]);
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

describe('the access rule', () => {
  test.each([
    ['', 401],
    ['ada:banned', 403],
    ['ada:broken', 500],
    ['ada:surrogate', 500],
    ['ada:huge', 500],
  ])('refuses the token "%s" with %i, and affects nobody else', async (token, status) => {
    await keepInstance(async () => {
      const response = await fetch(createUrl('put/key', token), { method: 'POST' });

      expect(response.status).toBe(status);
      expect(await response.text()).not.toContain('hunter2');
    });

    expect(await request('list')).toEqual({});
  });

  test.each([
    ['expires', 'bob:expiring', undefined],
    ['is banned at a refresh', 'bob', 1500],
  ])('ends the connection of a principal that %s', async (_name, firstToken, expiresInMillis) => {
    let token = firstToken;
    await connect(() => (expiresInMillis === undefined ? token : { token, expiresInMillis }));

    token = 'bob:banned';

    await expect.poll(() => request('list')).toEqual({ 'closed/bob': false });
  });
});

describe('the instance outlasts', () => {
  test('more pipelined replies than a client may leave unconfirmed', () =>
    keepInstance(async () => {
      const { client } = await connect('ada');
      await client.send('replyWith 1');

      await Promise.all(Array.from({ length: 400 }, () => client.send('replyWith 65000')));
    }));

  test.each([
    ['body', { 'idempotency-key': 'key' }, 413],
    ['header', {}, 413],
    ['error', {}, 500],
  ])('an oversized %s after a write, which stays', async (kind, headers, status) => {
    await keepInstance(async () => {
      const url = createUrl(`writeAndRespond/${kind}`);
      const response = await fetch(url, { method: 'POST', headers });

      expect(await response.json()).toMatchObject({ status, outcome: 'unknown' });
    });

    expect(await request('list')).toEqual({ written: true });
  });

  test('more large responses at once than the node queues', () =>
    keepInstance(async () => {
      const download = async () =>
        (await (await fetch(createUrl('download'))).arrayBuffer()).byteLength;
      const downloads = Array.from({ length: 20 }, download);
      await expect.poll(() => request('countWaiters')).toBe(20);

      await request('wake');

      expect(await Promise.all(downloads)).toEqual(Array(20).fill(8 << 20));
    }));

  test('a write beyond the limit of the state', () =>
    keepInstance(async () => {
      const answers = [];
      for (const path of ['a', 'b', 'c', 'd', 'e', 'a'].map((key) => `fill/${key}`)) {
        answers.push(await request(path));
      }
      await request('deleteAll');
      answers.push(await request('fill/e'));

      expect(answers.map((answer) => answer === 'stored' || answer)).toEqual([
        true,
        true,
        true,
        true,
        'limit_exceeded',
        true,
        true,
      ]);
    }));

  test('a subscription beyond the limit', () =>
    keepInstance(async () => {
      const { client } = await connect('ada');
      const prefixes = Array.from({ length: 63 }, (_, index) => `${index}/`);
      await client.send(`subscribeTo ${prefixes.join()}`);

      await expect(client.send('subscribeTo last/')).rejects.toMatchObject({
        code: 'limit_exceeded',
      });
    }));
});

describe('a plain socket', () => {
  test.each([
    ['subscribeTo shared/overlapping', 'handler_failed'],
    ['sendTooMuch', 'handler_failed'],
    ['violateDeferredKey', 'handler_failed'],
    ['fillDatabase', 'too_large'],
  ])("outlasts another client's %s", async (command, code) => {
    const plain = await openPlainSocket();
    const { client } = await connect('ada');

    await expect(client.send(command)).rejects.toMatchObject({ code });

    expect(await plain.exchange('')).toBeTypeOf('string');
    expect(await request('list')).toEqual({});
  });

  test('is listed during its webSocketClose, and not afterwards', async () => {
    const [leaving] = [await openPlainSocket(), await openPlainSocket()];

    leaving.socket.close();

    await expect.poll(() => request('list')).toEqual({ socketCountInClose: 2 });
    expect(await request('readAutoResponseTimes')).toEqual([null]);
  });

  test('keeps the automatic response and its time through deleteAll and a new instance', async () => {
    const plain = await openPlainSocket();
    const { client } = await connect('ada');
    await request('setAutoResponse');
    await request('deleteAll');
    expect(await plain.exchange('ping')).toBe('pong');
    const times = await request('readAutoResponseTimes');

    await expect(client.send('throwSecret')).rejects.toThrow();

    expect(times).toEqual([expect.any(String)]);
    expect(await request('readAutoResponseTimes')).toEqual(times);
    expect(await plain.exchange('ping')).toBe('pong');
  });
});

describe.each(['transaction', 'block'])('woken code in a %s that has read', (kind) => {
  async function incrementTwice(pauseName: string): Promise<unknown[]> {
    const { answer } = await startPoll('ada', 'pollAndIncrement');
    return Promise.all([request(`wakeAndIncrement/${kind},${pauseName}`), answer]);
  }

  test.each(['timer', 'nested', 'immediate', 'poll', 'compressedCalls'])(
    'loses no update: %s',
    async (pauseName) => {
      expect(await incrementTwice(pauseName)).toEqual([null, null]);

      expect(await request('list')).toEqual({ count: 2 });
    },
  );

  test('loses no update if it also resumes unrelated work of that callback', async () => {
    const outcomes = await incrementTwice('withReaction');
    const successCount = outcomes.filter((outcome) => outcome === null).length;
    const { count = 0 } = (await request('list')) as { count?: number };

    await expectFailure('the count', () => expect(count, 'the count').toBe(successCount));
  });

  test('fails the write that follows its own during long I/O of Node.js', async () => {
    const [outcome] = await incrementTwice('untracked');

    expect(outcome).toMatchObject({ code: 'handler_failed' });
    expect(await request('list')).toEqual(kind === 'block' ? { count: 1 } : {});
  });
});

describe.each(['transaction', 'block'])("a %s can wait for another event's job", (kind) => {
  test.each([
    ['that compresses', 'compression', 'await'],
    ['by polling', 'none', 'poll'],
  ])('%s', async (_name, source, method) => {
    const { answer } = await startPoll('ada', `consumeJob/${source}`);

    const [isCompleted] = await Promise.all([request(`awaitJob/${kind},${method}`), answer]);

    expect(isCompleted).toBeTypeOf('boolean');
    await expectFailure('the completion', () => expect(isCompleted, 'the completion').toBe(true));
  });
});

test.each([
  ['201', 201, 'applied'],
  ['409', 409, 'applied'],
  ['throw', 500, 'unknown'],
])('a purge keeps the status and outcome of a keyed request: %s', async (kind, status, outcome) => {
  const sendRequest = async () => {
    const options = { method: 'POST', headers: { 'idempotency-key': 'key' } };
    const response = await fetch(createUrl(`respondWithStatus/${kind}`), options);
    return { status: response.status, text: await response.text() };
  };
  const first = await sendRequest();
  expect(first.status).toBe(status);
  expect(await sendRequest()).toEqual(first);

  await cluster.runAdminCommand('purge', `vault/${objectName}`, '--before', 'now');

  const problem: unknown = JSON.parse((await sendRequest()).text);
  expect(problem).toMatchObject({ code: 'reply_erased', originalStatus: status, outcome });
});

describe('a batch with an invalid item stores no other item', () => {
  test.each(['digest', 'nested'])('in a handler whose items await: %s', async (step) => {
    const { client } = await connect('ada');

    const answer = client.send(`storeInvalidBatch ${step}`);

    await expect(answer).rejects.toMatchObject({ code: 'invalid_item', outcome: 'refused' });
    expect(await request('list')).toEqual({});
  });

  test('in a transaction', async () => {
    await keepInstance(async () => expect(await request('storeInvalidBatch')).toBe('rolled back'));

    const entries = await request('list');
    await expectFailure('the entries', () => expect(entries, 'the entries').toEqual({}));
  });
});

test('a failed transaction keeps the write of an initialization that outlasts it', async () => {
  await keepInstance(async () => expect(await request('initializeInFailure')).toBe('rolled back'));

  expect(await request('list')).toEqual({ key: 1 });
});

test('a block loses no update of code of its own event that it wakes', async () => {
  expect(await request('wakeOwnCode')).toBeNull();
  const entries = await request('list');

  await expectFailure('the count', () => expect(entries, 'the count').toEqual({ count: 2 }));
});
