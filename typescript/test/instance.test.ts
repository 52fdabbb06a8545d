/** One instance, with a stand-in for its node. */
import type { Socket } from 'node:net';
import { PassThrough } from 'node:stream';
import * as timers from 'node:timers';
import { setImmediate } from 'node:timers/promises';
import { inspect } from 'node:util';
import { brotliDecompressSync, gunzipSync } from 'node:zlib';
import { expect, onTestFinished, test, vi } from 'vitest';
import { expectFailure } from '../../tools/testing/src/main/typescript/expect-failure.js';
import {
  getCurrentContext,
  getCurrentSection,
  runGatedIo,
  runOutsideObject,
} from '../src/worker/input-gate.js';
import { Channel, FrameBlob } from '../src/worker/channel.js';
import { callAsPromise } from '../src/worker/conversions.js';
import { deleteObject, getConnections } from '../src/worker/modules/tenure-objects.js';
import { Instance, type ObjectClass } from '../src/worker/objects/instance.js';
import type { DurableObjectState } from '../src/worker/objects/object-state.js';
import type { ActivateMessage, Commit, WireSocket } from '../src/worker/protocol.js';
import { type Context, Section } from '../src/worker/section.js';
import { enqueueCheck } from '../src/worker/sql/check-queue.js';
import { Connection as SqlConnection } from '../src/worker/sql/connection.js';
import { Response } from '../src/worker/web/http.js';
import { runWhenAdmitted } from '../src/worker/web/promise.js';
import { createEarlierFile, damageIndex } from './earlier-file.js';
import type { NodeCopy } from './node-copy.js';

vi.mock('node:timers', { spy: true });

const EMPTY_BLOB = new FrameBlob(Buffer.alloc(0));

function activateInstance(
  objectClass: ObjectClass,
  options: Partial<ActivateMessage>,
  entries: [string, Uint8Array][] = [],
) {
  const channel = new Channel(new PassThrough() as unknown as Socket, () => undefined);
  const sendMessage = vi.spyOn(channel, 'sendMessage').mockReturnValue();
  const sendCommit = vi.spyOn(channel, 'sendCommit').mockReturnValue(1000);
  const instance = new Instance({
    objectClass,
    activation: { t: 'activate', g: 1, type: 'test', name: 'test', sockets: [], ...options },
    blob: EMPTY_BLOB,
    entries,
    channel,
    isAlarmDeletedWithAll: true,
    onClose: () => undefined,
  });
  return { instance, sendMessage, listCommits: () => sendCommit.mock.calls.flat() };
}

async function runPendingTasks(): Promise<void> {
  for (let count = 0; count < 10; count++) {
    await setImmediate();
  }
}

test('starts no event while its window of commits is full', async () => {
  const { instance, listCommits } = activateInstance(Object, { windowBytes: 10_000 });
  const countEvents = () => listCommits().filter(({ event }) => event !== undefined).length;
  for (let id = 1; id <= 100; id++) {
    instance.enqueueEvent({ id, kind: 'lost', socket: id }, EMPTY_BLOB);
  }
  await runPendingTasks();
  expect(countEvents()).toBeLessThanOrEqual(10);

  for (let round = 0; round < 100 && countEvents() < 100; round++) {
    instance.committer.handleRelease(listCommits().findLast((c) => c.wantsRelease)?.sequence ?? 0);
    await runPendingTasks();
  }

  expect(countEvents()).toBe(100);
});

test("runs another object's event between the long handlers of a busy object", async () => {
  let nowMillis = 0;
  const clockSpy = vi.spyOn(performance, 'now').mockImplementation(() => nowMillis);
  onTestFinished(() => clockSpy.mockRestore());
  const [busy, neighbor] = [activateInstance(Object, {}), activateInstance(Object, {})];
  const steps: string[] = [];

  for (let index = 0; index < 64; index++) {
    busy.instance.gate.enqueueEvent(() => {
      nowMillis += 20;
      steps.push('busy');
      if (index === 2) {
        // Like input from the node, it arrives between two iterations of the event loop.
        timers.setImmediate(() =>
          neighbor.instance.gate.enqueueEvent(() => steps.push('other'), {}),
        );
      }
    }, {});
  }

  await expect.poll(() => steps).toHaveLength(65);
  expect(steps.indexOf('other')).toBe(3);
});

function createPlainSocket(id: number): WireSocket {
  const principal = { name: 'ada', claims: {} };
  return { id, isPlain: true, principal, path: '', query: '', tags: [], attachment: [0, 0] };
}

/** Returns the operations of `send`, which gets the functions that send to the sockets 1 to 4. */
async function listSendOperations(
  send: (sendTo: (text: string, ...ids: number[]) => void, state: DurableObjectState) => void,
): Promise<Commit['ops']> {
  function sendMessages(state: DurableObjectState) {
    send((text, ...ids) => ids.forEach((id) => state.getWebSockets()[id - 1]?.send(text)), state);
  }
  const { listCommits } = activateInstance(sendMessages as unknown as ObjectClass, {
    sockets: [1, 2, 3, 4].map(createPlainSocket),
  });
  await runPendingTasks();
  return listCommits().flatMap(({ ops }) => ops);
}

test.each([
  [[4, 3, 2, 1], [['publish', null, 'a']]],
  [[1, 3, 4], [['publish', 2, 'a']]],
  [[1, 3], [['send', [1, 3], 'a']]],
  [
    [1, 2, 2, 3],
    [
      ['send', [1, 2], 'a'],
      ['send', [2, 3], 'a'],
    ],
  ],
])('makes the sends of one message to the sockets %j the operations %j', async (ids, expected) => {
  expect(await listSendOperations((sendTo) => sendTo('a', ...ids))).toEqual(expected);
});

test('replaces the unpaired surrogates of a text, which UTF-8 cannot encode', async () => {
  const operations = await listSendOperations((sendTo) => sendTo('a\ud800', 1));

  expect(operations).toEqual([['send', 1, 'a\ufffd']]);
});

test('rolls back the part of a loop that is inside a failed transaction', async () => {
  const operations = await listSendOperations((sendTo, { storage }) => {
    sendTo('a', 1, 2);
    const sendAndFail = () => {
      sendTo('a', 3, 4);
      throw new Error('planned');
    };
    expect(() => storage.transactionSync(sendAndFail)).toThrow('planned');
    sendTo('a', 3);
  });

  expect(operations).toEqual([
    ['send', [1, 2], 'a'],
    ['send', 3, 'a'],
  ]);
});

const FILL_LARGE_TABLE = `
  CREATE TABLE t (id TEXT PRIMARY KEY, body);
  WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100)
  INSERT INTO t SELECT i, zeroblob(3000) FROM n`;

/** Activates an object whose constructor reads `copy`, and resolves to the rows or the error. */
async function readDatabase(copy: NodeCopy): Promise<unknown> {
  let commits: Commit[] = [];
  const result = await new Promise((resolve) => {
    function countRows({ storage }: DurableObjectState) {
      commits = listCommits();
      resolve(callAsPromise(() => storage.sql.exec('SELECT count(*) AS n FROM t').toArray()));
    }
    const objectClass = countRows as unknown as ObjectClass;
    const { listCommits } = activateInstance(objectClass, {}, copy.listEntries());
  }).catch(String);
  commits.forEach(({ ops }) => copy.applyOperations(ops));
  return result;
}

test('checks large databases of an earlier release between the tasks of others, without a write', async () => {
  const copies = [0, 1, 2, 3].map(() => createEarlierFile(FILL_LARGE_TABLE));
  const querySpy = vi.spyOn(SqlConnection.prototype, 'query');
  const countChecks = () => querySpy.mock.calls.filter(([sql]) => sql.includes('integrity')).length;
  // Each check takes 100 ms.
  const clockSpy = vi.spyOn(performance, 'now').mockImplementation(() => countChecks() * 100);
  onTestFinished(() => [querySpy, clockSpy].forEach((spy) => spy.mockRestore()));
  const encodeFiles = () =>
    copies.map((copy) =>
      Buffer.concat(copy.listEntries().map(([, page]) => page)).toString('base64'),
    );
  const initialFiles = encodeFiles();
  const smallCopy = createEarlierFile('CREATE TABLE t (a)');
  // Restore the mark of a checked file.
  smallCopy.overwriteValue('\0sql/00000000', 68, Uint8Array.of(0));

  const reads = copies.map(readDatabase);
  await reads[0];
  expect(await readDatabase(smallCopy)).toEqual([{ n: 0 }]);
  expect(countChecks()).toBeLessThan(copies.length);

  expect(await Promise.all(reads)).toEqual(Array(copies.length).fill([{ n: 100 }]));
  expect(countChecks()).toBe(copies.length);
  // Any write of a page makes the salvaged writes of its database inapplicable.
  expect(encodeFiles().filter((file) => !initialFiles.includes(file)).length).toBe(0);
});

test('known issue: an object that runs no SQL does not wait for the check of its database', () =>
  expectFailure('checks before the constructor', async () => {
    const entries = createEarlierFile(FILL_LARGE_TABLE).listEntries();
    const querySpy = vi.spyOn(SqlConnection.prototype, 'query');
    onTestFinished(() => querySpy.mockRestore());

    await new Promise<void>((resolve) => {
      function signalConstruction() {
        resolve();
      }
      activateInstance(signalConstruction as unknown as ObjectClass, {}, entries);
    });

    const checks = querySpy.mock.calls.filter(([sql]) => sql.includes('integrity'));
    expect(checks.length, 'checks before the constructor').toBe(0);
  }));

test('runs short checks without a pause between them', async () => {
  const clockSpy = vi.spyOn(performance, 'now').mockReturnValue(0);
  onTestFinished(() => clockSpy.mockRestore());
  const check = vi.fn();

  const firstCheck = new Promise<void>((resolve) => enqueueCheck(resolve));
  Array.from({ length: 20 }, () => enqueueCheck(check));
  await firstCheck;

  expect(check).toHaveBeenCalledTimes(20);
});

test('a large damaged database gives a clear error in each activation', async () => {
  const copy = createEarlierFile(FILL_LARGE_TABLE);
  damageIndex(copy);

  expect(await readDatabase(copy)).toMatch(/is damaged.*tenure restore/);
  expect(await readDatabase(copy)).toMatch(/is damaged.*tenure restore/);
});

test('lists the oldest connection first, in whatever order they have resumed', async () => {
  let listedIds: number[] = [];
  function listConnections(state: DurableObjectState) {
    listedIds = getConnections(state).map(({ id }) => id);
  }
  const createSocket = (id: number, openOrder: [number, number]): WireSocket => ({
    id,
    openOrder,
    isPlain: false,
    principal: { name: 'ada', claims: {} },
    path: '',
    query: '',
    tags: [],
    attachment: [0, 0],
  });

  activateInstance(listConnections as unknown as ObjectClass, {
    sockets: [createSocket(1, [8, 1]), createSocket(2, [7, 5]), createSocket(3, [7, 2])],
  });
  await runPendingTasks();

  expect(listedIds).toEqual([3, 2, 1]);
});

test('ends if an alarm has not settled after 15 minutes', async () => {
  class Sleeper {
    alarm(): Promise<void> {
      return new Promise(() => undefined);
    }
  }
  vi.spyOn(console, 'error').mockReturnValue();
  const { instance, sendMessage } = activateInstance(Sleeper, { alarm: 1 });
  instance.enqueueEvent({ id: 1, kind: 'alarm', time: 1, retryCount: 0 }, EMPTY_BLOB);
  await runPendingTasks();
  const { calls } = vi.mocked(timers.setTimeout).mock;

  calls.find(([, delayMillis]) => delayMillis === 15 * 60_000)?.[0]();
  await runPendingTasks();

  expect(sendMessage).toHaveBeenCalledWith(expect.objectContaining({ t: 'abort' }));
});

test.each(['a:b', 'a@b'])('logs no token of a request whose Host is %s', async (host) => {
  const logError = vi.spyOn(console, 'error').mockReturnValue();
  const { instance, listCommits } = activateInstance(Object, {});
  const url = `http://${host}/?token=hunter2`;
  const request = { method: 'GET', url, headers: [], body: [0, 0] as const };
  const principal = { name: 'ada', claims: {} };

  instance.enqueueEvent({ id: 1, kind: 'request', request, principal }, EMPTY_BLOB);
  await runPendingTasks();

  expect(listCommits()[0]?.results[0]?.failure?.code).toBe('bad_request');
  expect(inspect(logError.mock.calls)).not.toContain('hunter2');
});

test("refuses storage to a callback of Node.js inside another event's transaction", async () => {
  const { instance } = activateInstance(Object, {});
  instance.gate.enqueueEvent(() => {
    void instance.gate.runExclusively('transaction', () => new Promise(() => undefined));
  }, {});
  await runPendingTasks();

  expect(() => runOutsideObject(() => instance.store.get('key'))).toThrow('exclusive access');
  instance.committer.close('the test has ended');
});

test.each([
  ['identity', (body: Uint8Array) => body],
  ['gzip', gunzipSync],
  ['br', brotliDecompressSync],
])(
  'sends a large %s response with the deletion that would otherwise drop it',
  async (encoding, decode) => {
    class Download {
      constructor(readonly state: DurableObjectState) {}

      fetch(): Response {
        deleteObject(this.state);
        return new Response(new Uint8Array(2 << 20), { headers: { 'content-encoding': encoding } });
      }
    }
    const { instance, listCommits } = activateInstance(Download, {});
    const request = { method: 'GET', url: 'http://object/', headers: [], body: [0, 0] as const };
    const principal = { name: 'ada', claims: {} };

    instance.enqueueEvent({ id: 1, kind: 'request', request, principal }, EMPTY_BLOB);

    const findDeletion = () => listCommits().find(({ ops }) => ops.length > 0);
    await expect.poll(findDeletion).toBeDefined();
    const bodies = findDeletion()?.results.flatMap(({ response }) => response?.body ?? []);
    expect(bodies?.map((body) => decode(body).length)).toEqual([2 << 20]);
  },
);

test("runs another user's woken code before the section that follows the wake-up", async () => {
  const { instance } = activateInstance(Object, {});
  const { gate } = instance;
  const steps: string[] = [];
  const follower = { section: new Section(gate, 'root'), origin: { principalName: 'bob' } };
  gate.enqueueEvent(() => Object.assign(follower, { section: getCurrentSection() }), {});

  gate.enqueueEvent(
    () => {
      void gate.runExclusively('block', async () => {
        steps.push('section starts');
        await runPendingTasks();
        steps.push('section ends');
      });
      runWhenAdmitted((step) => steps.push(step), 'woken', follower);
    },
    { principalName: 'ada' },
  );

  await expect.poll(() => steps).toEqual(['woken', 'section starts', 'section ends']);
});

test('runs woken code that a transaction with a timer awaits', async () => {
  const { gate } = activateInstance(Object, {}).instance;
  let result: unknown;

  gate.enqueueEvent(() => {
    const consumer = { section: getCurrentSection() as Section, origin: {} };
    void gate.runExclusively('transaction', async (section) => {
      const release = section.trackIo();
      result = await runWhenAdmitted(String, 'done', consumer);
      release();
    });
  }, {});

  await expect.poll(() => result).toBe('done');
});

test('holds woken code for as long as a transaction that has read awaits its timer', async () => {
  const { gate, store } = activateInstance(Object, {}).instance;
  const steps: string[] = [];

  gate.enqueueEvent(() => {
    const waiter = { section: getCurrentSection() as Section, origin: {} };
    void gate.runExclusively('transaction', async (section) => {
      const release = section.trackIo();
      store.get('count');
      gate.enqueueReaction(() => steps.push('woken'), waiter);
      await new Promise((resolve) => timers.setTimeout(resolve, 600));
      steps.push('transaction ends');
      release();
    });
  }, {});

  await expect.poll(() => steps, { timeout: 20_000 }).toEqual(['transaction ends', 'woken']);
});

/** Runs `start` during a transaction that has written, and returns the order of its result and the end. */
async function runDuringTransaction(
  isSameEvent: boolean,
  start: (gate: Instance['gate'], recordStep: () => void) => void,
): Promise<string[]> {
  const { gate, store } = activateInstance(Object, {}).instance;
  const origin = {};
  const steps: string[] = [];
  gate.enqueueEvent(() => {
    const other = { section: getCurrentSection() as Section, origin: isSameEvent ? origin : {} };
    void gate.runExclusively('transaction', async () => {
      store.put('count', Uint8Array.of(1));
      await new Promise<void>((resolve) => {
        const run = () => {
          start(gate, () => steps.push('other work'));
          runOutsideObject(() => timers.setTimeout(resolve, 100));
        };
        const enqueueWork = () => gate.enqueueReaction(run, other);
        // A reaction is woken if it is enqueued in a task, and otherwise earlier work.
        if (isSameEvent) {
          timers.setTimeout(enqueueWork, 1);
        } else {
          enqueueWork();
        }
      });
      steps.push('transaction ends');
    });
  }, origin);
  await expect.poll(() => steps, { timeout: 20_000 }).toHaveLength(2);
  return steps;
}

const startSection = (gate: Instance['gate'], run: () => void) =>
  void gate.runExclusively('transaction', run);

test.each([
  ['earlier work', true],
  ['woken code', false],
])('starts no section of %s inside a transaction', async (_name, isSameEvent) => {
  const steps = await runDuringTransaction(isSameEvent, startSection);

  expect(steps).toEqual(['transaction ends', 'other work']);
});

test('continues no timer of earlier work inside a transaction', async () => {
  const steps = await runDuringTransaction(true, (_gate, recordStep) => {
    const context = getCurrentContext() as Context;
    context.section.gate.enqueueTask(recordStep, context);
  });

  expect(steps).toEqual(['transaction ends', 'other work']);
});

test("sends no call of woken code that could reveal a transaction's writes", async () => {
  const steps = await runDuringTransaction(
    false,
    (_gate, recordStep) => void runGatedIo(() => callAsPromise(recordStep)),
  );

  expect(steps).toEqual(['transaction ends', 'other work']);
});

test('lets a transaction await a section of the code that it has woken', async () => {
  const steps = await runDuringTransaction(false, startSection);

  await expectFailure('the first step', () =>
    expect(steps[0], 'the first step').toBe('other work'),
  );
});

test('lets no earlier work write during a transaction after a computation', async () => {
  const { gate, store } = activateInstance(Object, {}).instance;
  const origin = {};
  let outcome: unknown;

  gate.enqueueEvent(() => {
    const sibling = { section: getCurrentSection() as Section, origin };
    void gate.runExclusively('transaction', async () => {
      store.get('count');
      await new Promise<void>((resolve) => {
        const write = () => {
          outcome = callAsPromise(() => store.put('count', Uint8Array.of(1))).catch(String);
          resolve();
        };
        const compute = () => new Promise((done) => timers.setTimeout(done, 20));
        const continueWork = () => void gate.startComputation(compute, sibling)?.then(write);
        timers.setImmediate(() => gate.enqueueReaction(continueWork, sibling));
      });
    });
  }, origin);

  await expect.poll(() => outcome).toContain('earlier work of this event');
});

test.each(['block', 'transaction'] as const)(
  "lets no earlier work of its event write between a %s's read and write",
  async (kind) => {
    const { gate, store } = activateInstance(Object, {}).instance;
    const origin = {};
    let outcome: unknown;

    gate.enqueueEvent(() => {
      const sibling = { section: getCurrentSection() as Section, origin };
      void gate.runExclusively(kind, async () => {
        store.get('count');
        await new Promise<void>((resolve) => {
          const write = () => {
            outcome = callAsPromise(() => store.put('count', Uint8Array.of(1))).catch(String);
            resolve();
          };
          timers.setImmediate(() => gate.enqueueReaction(write, sibling));
        });
      });
    }, origin);

    await expect.poll(() => outcome).toContain('earlier work of this event');
  },
);
