import { readFileSync } from 'node:fs';
import { beforeEach, expect, test, vi } from 'vitest';
import { expectFailure } from '../../../tools/testing/src/main/typescript/expect-failure.js';
import { decodeText, encodeText, type ClientOptions, type TenureClient } from '../src/index.js';
import { awaitRequest } from '../src/indexed-db.js';
import { decodeSuspendedWrites, encodeSuspendedWrites } from '../src/suspended-writes.js';
import type { QueueState } from '../src/write-queue.js';
import { HOUR_MILLIS } from './simulation/model-object.js';
import { OBJECT, SimulatedBrowser, type Page, type Tab } from './simulation/simulated-browser.js';
import type { StorageContent, StorageFault } from './simulation/simulated-storage.js';

const PARTITION = { ...OBJECT, principal: 'first' };
const CLIENT_OPTIONS = { urls: ['http://127.0.0.1:1'], ...OBJECT, token: 'first' };

let browser: SimulatedBrowser;

beforeEach(() => {
  browser = new SimulatedBrowser(1);
  return () => browser.restoreGlobals();
});

/** Returns a connected tab whose one confirmed write is in the stored mirror. */
async function openSyncedTab(options = {}): Promise<Tab> {
  const tab = await browser.openTab(options);
  await browser.waitFor(tab.client.send('a/first=1'));
  await browser.waitFor(tab.store.flush());
  return tab;
}

/** Returns whether the store has saved the writes. */
function sendAndFlush({ client, store }: Tab, ...payloads: string[]): Promise<boolean> {
  void Promise.allSettled(payloads.map((payload) => client.send(payload)));
  return browser.waitFor(store.flush());
}

function describeHeldWrites(client: TenureClient): string[] {
  return client
    .listHeldWrites()
    .map(({ payload, error }) => `${decodeText(payload)} ${error.code} ${error.outcome}`);
}

function listAppliedPayloads(): string[] {
  return browser.object.log.map(({ payload }) => payload);
}

function listUnsentObjects(principal = 'first') {
  return browser.waitFor(browser.openPage().library.OfflineStore.listUnsentObjects(principal));
}

async function countStoredEntries(options = {}): Promise<number> {
  browser.network.setOnline(false);
  return (await browser.openTab(options)).client.getMirror('a/').entries.size;
}

test('holds all writes after a long absence, through a crash, until they are decided', async () => {
  const author = await openSyncedTab();
  const unsent = Array.from({ length: 40 }, (_, index) => `a/${index}=unsent`);
  browser.network.blockSockets('upload');
  await sendAndFlush(author, 'a/sent=1');
  browser.network.setOnline(false);
  await sendAndFlush(author, ...unsent);
  author.crash();
  await browser.sleep(25 * HOUR_MILLIS);
  browser.network.setOnline(true);

  const second = await browser.openTab();
  await browser.waitUntil(() => second.client.listHeldWrites().length > 0);
  await browser.waitFor(second.client.send('a/later=1'));
  await browser.waitFor(second.store.flush());
  second.crash();
  const { client, store } = await browser.openTab();

  expect(describeHeldWrites(client)).toEqual([
    'a/sent=1 deduplication_expired unknown',
    ...unsent.map((payload) => `${payload} deduplication_expired refused`),
  ]);
  const writes = client.listHeldWrites();
  client.discardHeldWrites(writes.slice(0, 1));
  expect(() => client.resendHeldWrites(writes)).toThrow('writes[0] is repeated, or is not in');
  await browser.waitFor(Promise.all(client.resendHeldWrites(writes.slice(1))));
  await browser.waitFor(store.flush());
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/later=1', ...unsent]);
  expect(await listUnsentObjects()).toEqual([]);
});

/** Leaves a tab's sent write, and the write of its offline reload, in the store for 25 hours. */
async function leaveExpiredWrites(): Promise<void> {
  const author = await openSyncedTab();
  browser.network.blockSockets('upload');
  await sendAndFlush(author, 'a/note=created');
  browser.network.setOnline(false);
  author.crash();
  const reloaded = await browser.openTab();
  await sendAndFlush(reloaded, 'a/note=edited');
  reloaded.crash();
  await browser.sleep(25 * HOUR_MILLIS);
}

const EXPIRED_WRITES = [
  'a/note=created deduplication_expired unknown',
  'a/note=edited deduplication_expired refused',
];

test('holds the writes that reloaded tabs have queued behind an expired one', async () => {
  await leaveExpiredWrites();
  const tab = await browser.openTab();
  await sendAndFlush(tab, 'a/note=final');

  browser.network.setOnline(true);
  await browser.waitUntil(() => tab.client.pendingWriteCount === 0);

  expect(describeHeldWrites(tab.client)).toEqual([
    ...EXPIRED_WRITES,
    'a/note=final deduplication_expired refused',
  ]);
  await browser.waitFor(Promise.all(tab.client.resendHeldWrites(tab.client.listHeldWrites())));
  expect(listAppliedPayloads()).toEqual([
    'a/first=1',
    'a/note=created',
    'a/note=edited',
    'a/note=final',
  ]);
});

test("confirms another tab's applied write that is stored behind an expired one", async () => {
  const author = await openSyncedTab();
  browser.network.blockSockets('upload');
  await sendAndFlush(author, 'a/old=1');
  const other = await browser.openTab({ adoptsWrites: false });
  await browser.waitUntil(() => other.client.status === 'connected');
  author.crash();
  await browser.sleep(25 * HOUR_MILLIS);
  await browser.waitUntil(() => other.client.status === 'connected');
  browser.network.blockSockets('download');
  await sendAndFlush(other, 'a/applied=1');
  await browser.waitUntil(() => listAppliedPayloads().includes('a/applied=1'));
  other.crash();

  const { client } = await browser.openTab();
  await browser.waitUntil(() => client.pendingWriteCount === 0);

  expect(describeHeldWrites(client)).toEqual(['a/old=1 deduplication_expired unknown']);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/applied=1']);
});

/** Leaves a write that never arrived, and another tab's applied write whose Confirm was lost. */
async function leaveExpiredAndAppliedWrites<T>(endTab: (tab: Tab) => T): Promise<T[]> {
  const author = await openSyncedTab();
  browser.network.blockSockets('upload');
  await sendAndFlush(author, 'a/old=1');
  const other = await browser.openTab({ adoptsWrites: false });
  await browser.waitUntil(() => other.client.status === 'connected');
  const authorResult = endTab(author);
  await browser.sleep(13 * HOUR_MILLIS);
  await browser.waitUntil(() => other.client.status === 'connected');
  browser.network.blockSockets('download');
  await sendAndFlush(other, 'a/applied=1');
  await browser.waitUntil(() => listAppliedPayloads().includes('a/applied=1'));
  const results = [authorResult, endTab(other)];
  await browser.sleep(13 * HOUR_MILLIS);
  return results;
}

test('confirms an applied write of over 12 hours ago that is stored behind an expired one', async () => {
  await leaveExpiredAndAppliedWrites((tab) => tab.crash());

  const { client } = await browser.openTab();
  await browser.waitUntil(() => client.pendingWriteCount === 0);

  expect(describeHeldWrites(client)).toEqual(['a/old=1 deduplication_expired unknown']);
  expect(await client.resumedWrites[1]).toMatchObject({ position: { sequence: 2 } });
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/applied=1']);
});

test('confirms only the applied one of the resumed queues behind an expired one', async () => {
  const suspended = await leaveExpiredAndAppliedWrites(({ client }) => client.suspend());
  const { TenureClient } = browser.openPage().library;
  const options = { urls: ['http://127.0.0.1:1'], ...OBJECT, token: () => 'first' };
  const suspendUnsentWrite = (payload: string) => {
    const author = new TenureClient(options);
    author.send(payload).catch(() => undefined);
    return author.suspend();
  };
  const resume = suspended.toSpliced(1, 0, suspendUnsentWrite('a/before=1'));

  const client = new TenureClient({
    ...options,
    resume: [...resume, suspendUnsentWrite('a/after=1')],
  });
  client.send('a/own=1').catch(() => undefined);
  const heldCounts: number[] = [];
  client.on('held', (writes) => heldCounts.push(writes.length));
  await browser.waitUntil(() => client.pendingWriteCount === 0);

  expect(describeHeldWrites(client)).toEqual([
    'a/old=1 deduplication_expired unknown',
    'a/before=1 deduplication_expired unknown',
    'a/after=1 deduplication_expired unknown',
    'a/own=1 deduplication_expired refused',
  ]);
  expect(heldCounts).toEqual([4]);
  expect(await client.resumedWrites[2]).toMatchObject({ position: { sequence: 2 } });
  await browser.waitFor(client.send('a/new=1'));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/applied=1', 'a/new=1']);
});

test("a running tab holds an ended tab's expired writes, and sends its own", async () => {
  await leaveExpiredWrites();
  browser.storage.fault = 'unavailable';
  browser.network.setOnline(true);
  const { client } = await browser.openTab();
  await browser.waitUntil(() => client.status === 'connected');
  client.on('adopted', () => void client.send('a/own=1'));

  browser.storage.fault = 'none';
  await browser.waitUntil(
    () => client.listHeldWrites().length > 0 && client.pendingWriteCount === 0,
  );

  expect(describeHeldWrites(client)).toEqual(EXPIRED_WRITES);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/own=1']);
});

test('sends writes that were never sent after any absence', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/offline=1');
  author.crash();
  await browser.sleep(1000 * HOUR_MILLIS);
  browser.network.setOnline(true);

  await browser.waitFor(Promise.all((await browser.openTab()).client.resumedWrites));

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/offline=1']);
});

test('a running tab holds the adopted writes of a lost history, and keeps its own state', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/offline=1');
  browser.object.restart(1);
  author.freezeAll();
  browser.network.setOnline(true);
  const { client } = await browser.openTab({ loadsMirrors: false });
  await browser.waitFor(Promise.all([client.send('a/2=new'), client.send('a/3=new')]));

  author.crash();
  await browser.waitUntil(() => client.listHeldWrites().length > 0);

  expect(describeHeldWrites(client)).toEqual(['a/offline=1 history_diverged refused']);
  expect(client.getMirror('a/').entries.size).toBe(2);
});

test('a running tab adopts the writes of a tab that closes', async () => {
  const author = await openSyncedTab();
  browser.network.blockSockets('upload');
  const { client } = await browser.openTab();
  const adopted: string[] = [];
  client.on('adopted', (writes) =>
    adopted.push(...writes.map(({ payload }) => decodeText(payload))),
  );
  await sendAndFlush(author, 'a/orphan=1');

  author.crash();
  await browser.advanceTime(3000);

  expect(adopted).toEqual(['a/orphan=1']);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/orphan=1']);
});

test.each([true, false])(
  'saves everything again after a deletion (eviction %s)',
  async (isEviction) => {
    const author = await openSyncedTab();
    browser.network.setOnline(false);
    await sendAndFlush(author, 'a/before=1');

    browser.storage.deleteDatabase(isEviction);
    await browser.advanceTime(1000);
    expect(await listUnsentObjects()).toMatchObject([{ writeCount: 1 }]);
    expect(await sendAndFlush(author, 'a/after=1')).toBe(true);
    author.crash();

    const { client } = await browser.openTab();
    expect(client.listPendingPayloads().map(decodeText)).toEqual(['a/before=1', 'a/after=1']);
    expect(client.getMirror('a/').entries.size).toBe(1);
  },
);

test.each(['quota', 'unavailable'] as const)('recovers by itself from %s', async (fault) => {
  const tab = await openSyncedTab();
  const events: string[] = [];
  tab.store.on('error', () => events.push('error'));
  tab.store.on('recovered', () => events.push('recovered'));
  browser.network.setOnline(false);
  browser.storage.fault = fault;
  expect(await sendAndFlush(tab, 'a/2=1')).toBe(false);
  await browser.advanceTime(600_000);

  browser.storage.fault = 'none';
  await browser.advanceTime(11_000);

  expect(events).toEqual(['error', 'recovered']);
  expect(await listUnsentObjects()).toMatchObject([{ writeCount: 1 }]);
  expect([...browser.storage.durabilities]).toEqual(['strict']);
  expect(browser.storage.persistenceRequestCount).toBe(1);
});

test('saves the writes when the mirror exceeds the quota', async () => {
  browser.storage.fault = 'mirrorQuota';
  const tab = await openSyncedTab();
  browser.network.setOnline(false);

  expect(await sendAndFlush(tab, 'a/2=1')).toBe(false);

  expect(await listUnsentObjects()).toMatchObject([{ writeCount: 1 }]);
});

test('does not repeat a write that was sent while its stored copy could not be updated', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/offline=1');
  browser.storage.fault = 'unavailable';
  browser.network.setOnline(true);
  await browser.waitUntil(() => author.client.pendingWriteCount === 0);
  author.crash();
  browser.storage.fault = 'none';
  await browser.sleep(25 * HOUR_MILLIS);

  await browser.openTab();
  await browser.advanceTime(3000);

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/offline=1']);
  expect(await listUnsentObjects()).toEqual([]);
});

test("keeps a user's writes while another is signed in", async () => {
  const { client } = await openSyncedTab();
  browser.network.setOnline(false);
  const answers = Promise.allSettled([client.send('a/offline=1')]);
  browser.signedInUser = 'second';
  browser.network.setOnline(true);

  expect(await browser.waitFor(answers)).toMatchObject([{ reason: { code: 'principal_changed' } }]);
  expect([client.status, client.getMirror('a/').entries.size]).toEqual(['closed', 0]);
  expect(await listUnsentObjects('second')).toEqual([]);

  browser.signedInUser = 'first';
  await browser.waitFor(Promise.all((await browser.openTab()).client.resumedWrites));
  expect(browser.object.log.at(-1)).toMatchObject({ payload: 'a/offline=1', principal: 'first' });
});

test.each(['unauthorized', 'forbidden', 'closed_4403', 'revoked'])(
  'erases the mirror but no write after %s',
  async (code) => {
    const author = await openSyncedTab();
    browser.network.setOnline(false);
    await sendAndFlush(author, 'a/offline=1');
    author.crash();
    browser.object.setRefusal('first', code);
    browser.network.setOnline(true);

    const refused = await browser.openTab();
    expect(refused.client.getMirror('a/').entries.size).toBe(1);
    await browser.advanceTime(1000);

    expect(refused.client.getMirror('a/').entries.size).toBe(0);
    expect(await countStoredEntries()).toBe(0);
    expect(await listUnsentObjects()).toMatchObject([{ writeCount: 1 }]);
  },
);

test("erases a deleted object, with every user's mirror, and hands the writes back", async () => {
  (await openSyncedTab()).crash();
  browser.signedInUser = 'second';
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/offline=1');

  browser.object.setRefusal('second', 'object_deleted');
  browser.network.setOnline(true);
  await browser.advanceTime(3000);

  expect(describeHeldWrites(tab.client)).toEqual(['a/offline=1 object_deleted refused']);
  expect(await listUnsentObjects('second')).toEqual([]);
  expect([await countStoredEntries(), await countStoredEntries({ principal: 'first' })]).toEqual([
    0, 0,
  ]);
});

test('loads no mirror if the application says so', async () => {
  (await openSyncedTab()).crash();

  expect([await countStoredEntries({ loadsMirrors: false }), await countStoredEntries()]).toEqual([
    0, 1,
  ]);
});

test('lists the objects with unsent writes, and discards those of ended tabs', async () => {
  browser.network.setOnline(false);
  const [ended, running] = [await browser.openTab(), await browser.openTab()];
  await sendAndFlush(ended, 'a/1=1', 'a/2=1');
  await sendAndFlush(running, 'a/3=1');
  await sendAndFlush(await browser.openTab({ name: 'b' }), 'a/4=1');
  ended.crash();
  expect(await listUnsentObjects()).toMatchObject([
    { ...OBJECT, writeCount: 3 },
    { name: 'b', writeCount: 1 },
  ]);

  await browser.waitFor(
    running.library.OfflineStore.discardUnsentWrites({ ...OBJECT, principal: 'first' }),
  );

  expect(await listUnsentObjects()).toMatchObject([{ writeCount: 1 }, { writeCount: 1 }]);
});

test('keeps its writes through a long deploy before its first Welcome', async () => {
  browser.object.setRefusal('first', 'unknown_type');
  const answer = (await browser.openTab()).client.send('a/1=1');
  await browser.advanceTime(600_000);

  browser.object.setRefusal('first', undefined);

  await browser.waitFor(answer);
  expect(listAppliedPayloads()).toEqual(['a/1=1']);
});

test('keeps its mirror and writes while the object is damaged', async () => {
  const { client } = await openSyncedTab();
  browser.object.setRefusal('first', 'corrupt_data');
  const answer = client.send('a/2=1');
  await browser.advanceTime(120_000);
  expect(client.getMirror('a/').entries.size).toBe(1);

  browser.object.setRefusal('first', undefined);

  await browser.waitFor(answer);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/2=1']);
});

test('continues after the object has forgotten a client whose stored copy is stale', async () => {
  const tab = await openSyncedTab();
  browser.network.blockSockets('upload');
  await sendAndFlush(tab, 'a/2=1', 'a/3=1');
  browser.storage.fault = 'unavailable';
  browser.storage.isLocalStorageFull = true;
  await browser.waitUntil(() => tab.client.pendingWriteCount === 0);
  await browser.sleep(25 * HOUR_MILLIS);

  await browser.waitFor(tab.client.send('a/4=1'));

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/2=1', 'a/3=1', 'a/4=1']);
});

test('sends no later write while the store has held writes as pending', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/earlier=1');
  browser.storage.fault = 'unavailable';
  browser.storage.isLocalStorageFull = true;
  browser.object.restart(1);
  browser.network.setOnline(true);
  await browser.waitUntil(() => author.client.listHeldWrites().length === 1);

  const answer = author.client.send('a/later=1');
  await browser.advanceTime(5000);
  expect(listAppliedPayloads()).toEqual([]);

  browser.storage.fault = 'none';
  await browser.waitFor(answer);
});

test.each([0, 2, 5, 10, 20])(
  'the next client resumes a write of a client that closed %i ms into a save',
  async (delayMillis) => {
    const { client, store, library } = await openSyncedTab();
    browser.network.setOnline(false);
    void store.flush();
    await browser.advanceTime(delayMillis);
    client.send('a/title=old').catch(() => undefined);
    client.close();
    browser.network.setOnline(true);

    const next = new library.TenureClient({
      urls: ['http://127.0.0.1:1'],
      ...OBJECT,
      token: 'first',
      store: await browser.waitFor(library.OfflineStore.open({ ...OBJECT, principal: 'first' })),
    });
    expect(next.resumedWrites).toHaveLength(1);
    await browser.waitFor(next.send('a/title=new'));

    expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/title=old', 'a/title=new']);
  },
);

test.each([0, 2, 5, 10, 20])(
  'a sign-out %i ms into a save leaves nothing in the database',
  async (delayMillis) => {
    const { client, store } = await openSyncedTab();
    browser.network.setOnline(false);
    client.send('a/unsent=1').catch(() => undefined);
    await browser.advanceTime(delayMillis);
    void store.flush();
    client.close();

    browser.storage.deleteDatabase(false);
    await browser.advanceTime(20_000);

    expect(await listUnsentObjects()).toEqual([]);
    expect(await countStoredEntries()).toBe(0);
  },
);

test.each([0, 2, 5, 10, 20].flatMap((delayMillis) => [0, 2].map((count) => [delayMillis, count])))(
  'keeps the writes of a page that is unloaded %i ms into a save, after %i saved ones',
  async (delayMillis, savedCount) => {
    const tab = await openSyncedTab();
    const saved = Array.from({ length: savedCount }, (_, index) => `a/saved=${index}`);
    browser.network.setOnline(false);
    await sendAndFlush(tab, ...saved);
    void tab.client.send('a/before=1');
    await browser.advanceTime(delayMillis);

    tab.dispatchEvent('pagehide');
    // As in a later listener of that event.
    void tab.client.send('a/during=1');
    await Promise.resolve();
    tab.crash();

    expect(await listUnsentObjects()).toHaveLength(1);
    browser.network.setOnline(true);
    const { client, store } = await browser.openTab();
    await browser.waitFor(client.send('a/after=1'));
    await browser.waitFor(store.flush());
    expect(listAppliedPayloads()).toEqual([
      'a/first=1',
      ...saved,
      'a/before=1',
      'a/during=1',
      'a/after=1',
    ]);
    expect(await listUnsentObjects()).toEqual([]);
  },
);

test('keeps the first mebibyte of the unsaved writes of a page that is unloaded', async () => {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  const payloads = [1, 2, 3].map((index) => `a/${index}=`.padEnd(400_000, '.'));
  [...payloads, 'a/later=1'].forEach((payload) => void tab.client.send(payload));

  tab.dispatchEvent('pagehide');
  tab.crash();

  browser.network.setOnline(true);
  await browser.waitFor((await browser.openTab()).client.send('a/last=1'));
  expect(listAppliedPayloads().map((payload) => payload.split('=')[0])).toEqual([
    'a/first',
    'a/1',
    'a/2',
    'a/last',
  ]);
});

test('keeps the write of a page that is unloaded as soon as its client exists', async () => {
  const tab = await browser.openTab();
  void tab.client.send('a/first=1');

  tab.dispatchEvent('pagehide');
  tab.crash();

  expect((await browser.openTab()).client.resumedWrites).toHaveLength(1);
});

test('a write that is resent just before an unload is not both held and pending', async () => {
  await leaveExpiredWrites();
  browser.network.setOnline(true);
  const tab = await browser.openTab();
  await browser.waitUntil(() => tab.client.pendingWriteCount === 0);
  await browser.waitFor(tab.store.flush());

  void Promise.allSettled(tab.client.resendHeldWrites(tab.client.listHeldWrites()));
  tab.dispatchEvent('pagehide');
  tab.crash();

  const { client } = await browser.openTab();
  expect([describeHeldWrites(client), client.pendingWriteCount]).toEqual([EXPIRED_WRITES, 0]);
});

test('a store that was failing at a sign-out does not save its mirror again', async () => {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  browser.storage.fault = 'unavailable';
  await sendAndFlush(tab, 'a/unsent=1');
  tab.client.close();
  await browser.advanceTime(100);

  browser.storage.deleteDatabase(false);
  browser.storage.fault = 'none';
  await browser.advanceTime(20_000);

  expect(await countStoredEntries()).toBe(0);
});

test('a client that may not write leaves stored writes to the next one', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/offline=1');
  author.crash();
  browser.network.setOnline(true);

  const viewer = await browser.openTab({ adoptsWrites: false });
  await browser.advanceTime(5000);

  expect([viewer.client.status, listAppliedPayloads()]).toEqual(['connected', ['a/first=1']]);
  expect((await browser.openTab()).client.resumedWrites).toHaveLength(1);
});

test("a sign-out erases that user's mirrors, and nobody's writes", async () => {
  (await openSyncedTab()).crash();
  browser.signedInUser = 'second';
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  tab.client.send('a/unsent=1').catch(() => undefined);
  tab.client.close();

  await browser.waitFor(tab.library.OfflineStore.eraseMirrors('second'));

  expect(await listUnsentObjects('second')).toMatchObject([{ writeCount: 1 }]);
  expect(await countStoredEntries()).toBe(0);
  expect(await countStoredEntries({ principal: 'first' })).toBe(1);
});

test.each(['running', 'frozen'])(
  'the last save of a %s tab does not undo a sign-out',
  async (state) => {
    const tab = await openSyncedTab();
    const { OfflineStore, TenureClient } = browser.openPage().library;
    const author = new TenureClient({ urls: ['http://127.0.0.1:1'], ...OBJECT, token: 'second' });
    await browser.waitFor(
      Promise.all(Array.from({ length: 200 }, (_, index) => author.send(`a/${index}=1`))),
    );
    await browser.waitUntil(() => tab.client.getMirror('a/').entries.size === 201);
    // The second save is requested while the first one writes the entries.
    void tab.store.flush();
    await browser.advanceTime(50);
    void tab.store.flush();
    tab.client.close();
    const resumeTab = state === 'frozen' ? tab.freeze() : undefined;

    await browser.waitFor(OfflineStore.eraseMirrors('first'));

    resumeTab?.();
    await browser.waitFor(tab.store.flush());
    expect(await countStoredEntries()).toBe(0);
  },
);

test('a sign-out does not wait for the transaction of a frozen tab', async () => {
  const tab = await openSyncedTab();
  const resumeTab = tab.freeze({ blocksCommits: true });
  tab.client.close();
  await browser.advanceTime(100);
  let hasSignedOut = false;

  const signOut = browser.openPage().library.OfflineStore.eraseMirrors('first');
  void signOut.then(() => (hasSignedOut = true));
  await browser.advanceTime(2000);

  await expectFailure('the sign-out still waits', () =>
    expect(hasSignedOut, 'the sign-out still waits').toBe(true),
  );
  resumeTab();
  await browser.waitFor(signOut);
  expect(await countStoredEntries()).toBe(0);
});

test.each(['resumes', 'ends'])(
  'completes the sign-out of a closed tab after a frozen tab %s',
  async (event) => {
    const tab = await openSyncedTab();
    const resumeTab = tab.freeze({ blocksCommits: true });
    tab.client.close();
    await browser.advanceTime(100);
    const page = browser.openPage();
    page.library.OfflineStore.eraseMirrors('first').catch(() => undefined);
    await browser.advanceTime(100);
    page.crash();

    if (event === 'resumes') {
      resumeTab();
      await browser.waitFor(tab.store.flush());
      // The next tab cannot complete the erasure in its place.
      browser.storage.clearLocalStorage();
    } else {
      tab.crash();
    }

    expect(await countStoredEntries()).toBe(0);
    browser.network.setOnline(true);
    await openSyncedTab();
    expect(await countStoredEntries()).toBe(1);
  },
);

test('stores the mirror again after the next sign-in', async () => {
  await browser.waitFor(browser.openPage().library.OfflineStore.eraseMirrors('first'));

  (await openSyncedTab()).crash();

  expect(await countStoredEntries()).toBe(1);
});

test('shows the stored mirror of a revoked user only until the last token expires', async () => {
  const token = () => ({ token: 'first', expiresInMillis: 60_000 });
  const tab = await openClient(browser.openPage(), { token });
  await browser.waitFor(tab.client.send('a/first=1'));
  await browser.advanceTime(70_000);
  tab.crash();
  browser.object.setRefusal('first', 'forbidden');
  expect(await countStoredEntries()).toBe(1);

  await browser.advanceTime(40_000);

  expect(await countStoredEntries()).toBe(0);
  expect(await countStoredEntries({ loadsMirrors: true })).toBe(1);
});

test('a later token does not extend the stored mirror of a prefix that it may not read', async () => {
  const token = () => ({ token: 'first', expiresInMillis: 60_000 });
  const author = await openClient(browser.openPage(), { token });
  await browser.waitFor(author.client.send('a/first=1'));
  await browser.waitFor(author.store.flush());
  author.crash();
  browser.object.setSubscriptions(['b/']);

  await openClient(browser.openPage(), { token });
  await browser.advanceTime(70_000);

  expect(await countStoredEntries()).toBe(0);
});

test('a closed client refuses to discard the held writes that its store keeps', async () => {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/offline=1');
  browser.object.restart(1);
  browser.network.setOnline(true);
  await browser.waitUntil(() => tab.client.listHeldWrites().length === 1);
  tab.client.close();

  expect(() => tab.client.discardHeldWrites(tab.client.listHeldWrites())).toThrow('is closed');
  expect(tab.client.listHeldWrites()).toHaveLength(1);
});

/** Returns a page whose first store has loaded an ended tab's write, and has no client. */
async function openPageWithUnusedStore() {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/note=created');
  author.crash();
  browser.network.setOnline(true);
  const { OfflineStore, TenureClient } = browser.openPage().library;
  const partition = { ...OBJECT, principal: 'first' };
  const openStore = () => browser.waitFor(OfflineStore.open(partition));
  return {
    unusedStore: await openStore(),
    openStore,
    discardWrites: () => browser.waitFor(OfflineStore.discardUnsentWrites(partition)),
    createClient: (store: Tab['store']) =>
      new TenureClient({ urls: ['http://127.0.0.1:1'], ...OBJECT, token: () => 'first', store }),
  };
}

test('a client continues the writes that an unused store of its page has loaded', async () => {
  const { unusedStore, openStore, createClient } = await openPageWithUnusedStore();

  const client = createClient(await openStore());

  expect(createClient(unusedStore).resumedWrites).toEqual([]);
  await browser.waitFor(client.send('a/note=edited'));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/note=created', 'a/note=edited']);
});

test.each(['first', 'second'])(
  'sends stored writes first after the client of the %s of two open stores has closed',
  async (closedStore) => {
    const { unusedStore, openStore, createClient } = await openPageWithUnusedStore();
    const secondStore = await openStore();
    const closed = createClient(closedStore === 'first' ? unusedStore : secondStore);
    closed.close();

    const client = createClient(closedStore === 'first' ? secondStore : unusedStore);
    const answer = new Promise((resolve) => {
      const unsubscribe = client.on('owner', () => {
        unsubscribe();
        resolve(client.send('a/note=edited'));
      });
    });
    await browser.waitFor(answer);

    expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/note=created', 'a/note=edited']);
  },
);

test('discards the writes that an unused store has loaded', async () => {
  const { unusedStore, discardWrites, createClient } = await openPageWithUnusedStore();

  await discardWrites();

  expect(await listUnsentObjects()).toEqual([]);
  expect(createClient(unusedStore).resumedWrites).toEqual([]);
});

test('a client continues the writes that a concurrent open has locked beside a running tab', async () => {
  const [running, ended] = [await openSyncedTab(), await browser.openTab()];
  browser.network.setOnline(false);
  await sendAndFlush(running, 'a/other=1');
  await sendAndFlush(ended, 'a/note=1');
  ended.crash();
  const { openStore, createClient } = createStoreFactory(browser.openPage());

  void openStore();
  // Without mirrors, this store has less to read than the first one.
  const client = await browser.waitFor(openStore({ loadsMirrors: false }).then(createClient));

  expect(client.resumedWrites).toHaveLength(1);
});

function createStoreFactory({ library }: Page) {
  return {
    openStore: (options = {}) =>
      library.OfflineStore.open({ ...OBJECT, principal: 'first', ...options }),
    createClient: (store: Tab['store']) =>
      new library.TenureClient({ urls: ['http://127.0.0.1:1'], ...OBJECT, token: 'first', store }),
  };
}

/** Opens a store, closes the client of `tab`, and returns the next client, which has one write. */
async function replaceClient(tab: Tab): Promise<TenureClient> {
  const { openStore, createClient } = createStoreFactory(tab);
  const store = await browser.waitFor(openStore());
  tab.client.close();
  const client = createClient(store);
  await sendAndFlush({ ...tab, client, store }, 'a/note=2');
  return client;
}

test("sends a closed client's writes first although a later store has locked them", async () => {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/note=1');
  const client = await replaceClient(tab);
  await browser.waitFor(createStoreFactory(tab).openStore());

  browser.network.setOnline(true);
  await browser.waitFor(client.send('a/note=3'));

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/note=1', 'a/note=2', 'a/note=3']);
});

test('holds its writes behind the expired ones of a client that closed after the open', async () => {
  const tab = await openSyncedTab();
  browser.network.blockSockets('upload');
  await sendAndFlush(tab, 'a/note=1');
  browser.network.setOnline(false);
  await browser.sleep(25 * HOUR_MILLIS);
  const client = await replaceClient(tab);

  browser.network.setOnline(true);
  await browser.waitUntil(() => client.listHeldWrites().length > 0);

  expect(describeHeldWrites(client)).toEqual([
    'a/note=1 deduplication_expired unknown',
    'a/note=2 deduplication_expired refused',
  ]);
});

test("a running client adopts an ended tab's writes that an unused store has locked", async () => {
  const [running, ended] = [await openSyncedTab(), await browser.openTab()];
  browser.network.setOnline(false);
  await sendAndFlush(ended, 'a/note=1');
  ended.crash();
  await browser.waitFor(createStoreFactory(running).openStore());

  browser.network.setOnline(true);

  await browser.advanceTime(60_000);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/note=1']);
});

/** Closes a client with one pending write, beside a connected client of the same page. */
async function closeClientBesideObserver() {
  const observer = await openSyncedTab();
  const factory = createStoreFactory(observer);
  const store = await browser.waitFor(factory.openStore());
  const client = factory.createClient(store);
  client.send('a/note=1').catch(() => {});
  client.close();
  return { observer, ...factory };
}

test('a connected client leaves the writes that the next store of its page has loaded', async () => {
  const { openStore, createClient } = await closeClientBesideObserver();
  const store = await browser.waitFor(openStore());
  await browser.advanceTime(1500);

  expect(createClient(store).resumedWrites).toHaveLength(1);
});

test("sends a closed client's writes first although a connected client has adopted them", async () => {
  const { observer, openStore, createClient } = await closeClientBesideObserver();
  await browser.waitUntil(() => observer.client.pendingWriteCount > 0);
  browser.network.setOnline(false);
  // The observer's reconnect delay grows, so the next client connects first.
  await browser.advanceTime(30_000);
  const store = await browser.waitFor(openStore());
  browser.network.setOnline(true);

  await browser.waitFor(createClient(store).send('a/note=2'));

  await browser.waitUntil(() => listAppliedPayloads().length > 2);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/note=1', 'a/note=2']);
});

test("sends an ended tab's writes first although another tab's unused store has locked them", async () => {
  await openPageWithUnusedStore();

  await browser.waitFor((await browser.openTab()).client.send('a/note=edited'));

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/note=created', 'a/note=edited']);
});

test('the late client of an unused store gets its writes, also while offline', async () => {
  const { unusedStore, createClient } = await openPageWithUnusedStore();

  browser.network.setOnline(false);
  await browser.advanceTime(60_000);

  const client = createClient(unusedStore);

  const writes = await browser.waitFor(new Promise((resolve) => client.on('adopted', resolve)));
  expect(writes).toHaveLength(1);
});

test('sends its writes after those that another tab has resumed', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/title=old');
  author.crash();
  const resumer = await browser.openTab();
  // The resumer's reconnect delay grows, so the next client connects first.
  await browser.advanceTime(30_000);
  const { openStore, createClient } = createStoreFactory(browser.openPage());
  const nextStore = await browser.waitFor(openStore());
  browser.network.setOnline(true);

  await browser.waitFor(createClient(nextStore).send('a/title=new'));

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/title=old', 'a/title=new']);
  await expect(resumer.client.resumedWrites[0]).resolves.toBeDefined();
});

/** Returns an offline tab that has resumed a write, and whose token provider does not answer. */
async function openBlockedResumer(): Promise<Tab & { resolveToken: (token: string) => void }> {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/title=old');
  author.crash();
  let resolveToken!: (token: string) => void;
  const token = new Promise<string>((resolve) => (resolveToken = resolve));
  const tab = await openClient(browser.openPage(), { token: () => token });
  browser.network.setOnline(true);
  return { ...tab, resolveToken };
}

test("keeps waiting for another tab's resumed write while its reads of the store fail", async () => {
  const resumer = await openBlockedResumer();
  const answer = (await browser.openTab()).client.send('a/title=new');
  browser.storage.fault = 'unavailable';
  await browser.advanceTime(20_000);

  browser.storage.fault = 'none';
  resumer.resolveToken('first');

  await browser.waitFor(answer);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/title=old', 'a/title=new']);
});

test.each([
  [200, ['a/title=old', 'a/title=new'], []],
  [5000, ['a/title=new'], ['a/title=old store_failed refused']],
])(
  'sends no older write after a newer one if the store fails for %i ms from the open',
  async (failureMillis, expectedPayloads, expectedHeldWrites) => {
    const author = await openSyncedTab();
    browser.network.setOnline(false);
    await sendAndFlush(author, 'a/title=old');
    author.crash();
    browser.network.setOnline(true);
    browser.storage.fault = 'unavailable';
    setTimeout(() => (browser.storage.fault = 'none'), failureMillis);

    const tab = await browser.openTab();
    await browser.waitFor(tab.client.send('a/title=new'));
    await browser.advanceTime(1000);
    tab.crash();
    await browser.advanceTime(failureMillis);
    const { client } = await browser.openTab();
    await browser.waitUntil(() => client.pendingWriteCount === 0);

    expect(listAppliedPayloads()).toEqual(['a/first=1', ...expectedPayloads]);
    expect(describeHeldWrites(client)).toEqual(expectedHeldWrites);
  },
);

test('takes over the write of a tab that cannot connect, which then does not repeat it', async () => {
  const resumer = await openBlockedResumer();

  await browser.waitFor((await browser.openTab()).client.send('a/title=new'));

  await browser.sleep(25 * HOUR_MILLIS);
  resumer.resolveToken('first');
  await browser.waitFor(resumer.client.send('a/last=1'));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/title=old', 'a/title=new', 'a/last=1']);
});

test('holds no write that is suspended after another tab has taken it over', async () => {
  const resumer = await openBlockedResumer();
  await browser.waitFor((await browser.openTab()).client.send('a/title=new'));

  const resume = resumer.client.suspend();
  const { library } = browser.openPage();
  const store = await browser.waitFor(library.OfflineStore.open(PARTITION));
  const client = new library.TenureClient({ ...CLIENT_OPTIONS, store, resume });
  await browser.waitFor(client.send('a/last=1'));

  expect(client.resumedWrites).toHaveLength(1);
  expect(client.listHeldWrites()).toEqual([]);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/title=old', 'a/title=new', 'a/last=1']);
  await browser.advanceTime(2000);
  expect(await listUnsentObjects()).toEqual([]);
});

test.each(['none', 'unavailable'] as const)(
  'a frozen tab does not repeat a write that was taken over a day ago, with the fault %s',
  async (fault) => {
    const frozen = await openBlockedResumer();
    const resumeTab = frozen.freezeAll();
    await browser.waitFor((await browser.openTab()).client.send('a/title=new'));
    await browser.sleep(25 * HOUR_MILLIS);

    browser.storage.fault = fault;
    resumeTab();
    frozen.resolveToken('first');
    await browser.advanceTime(20_000);
    browser.storage.fault = 'none';
    await browser.waitUntil(() => frozen.client.pendingWriteCount === 0);

    await expect(frozen.client.resumedWrites[0]).rejects.toMatchObject({ code: 'taken_over' });
    expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/title=old', 'a/title=new']);
    expect(await listUnsentObjects()).toEqual([]);
  },
);

test('takes over the writes that a frozen tab has resumed', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/resumed=1');
  author.crash();
  (await browser.openTab()).freeze();
  browser.network.setOnline(true);

  await browser.waitFor((await browser.openTab()).client.send('a/own=1'));

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/resumed=1', 'a/own=1']);
});

/** The library of 0.3.0 resumes a queue only if its lock is free. */
test('a frozen tab leaves the lock of its resumed writes to a tab of an earlier release', async () => {
  (await openBlockedResumer()).freezeAll();
  await browser.advanceTime(20_000);

  const { locks } = browser.storage.connectTab().globals.navigator as Navigator;
  const { held = [] } = await browser.waitFor(locks.query());

  const heartbeat = held.find(({ name }) => name?.startsWith('tenure-client/heartbeat/'));
  const resumedLockNames = heartbeat?.name?.split(' ').slice(1) ?? [];
  await expectFailure('the locks of resumed writes', () =>
    expect(resumedLockNames, 'the locks of resumed writes').toEqual([]),
  );
});

/** Opens two tabs together. The first resumes a write `delayMillis` after its `open`, and freezes. */
async function sendBesideFrozenTab(delayMillis: number): Promise<void> {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/resumed=1');
  author.crash();
  const { library, freeze } = browser.openPage();
  const store = await browser.waitFor(library.OfflineStore.open(PARTITION));
  const second = browser.openPage().library;
  const secondStore = second.OfflineStore.open(PARTITION);
  await browser.advanceTime(delayMillis);
  expect(new library.TenureClient({ ...CLIENT_OPTIONS, store }).resumedWrites).toHaveLength(1);
  freeze();
  const client = new second.TenureClient({
    ...CLIENT_OPTIONS,
    store: await browser.waitFor(secondStore),
  });
  browser.network.setOnline(true);
  await browser.waitFor(client.send('a/own=1'));
}

test.each([200, 700, 2000])(
  'takes over a write that a frozen tab has resumed %i ms after the start of the open',
  async (delayMillis) => {
    await sendBesideFrozenTab(delayMillis);

    expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/resumed=1', 'a/own=1']);
  },
);

/** Leaves a write that only localStorage has, and the network offline. */
async function leaveUnsavedWrite(): Promise<void> {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  void tab.client.send('a/unsaved=1');
  tab.dispatchEvent('pagehide');
  tab.crash();
  expect(await listUnsentObjects()).toHaveLength(1);
}

function discardUnsentWrites(): Promise<void> {
  return browser.waitFor(browser.openPage().library.OfflineStore.discardUnsentWrites(PARTITION));
}

test('does not send a discarded write that a browser crash restores in localStorage', async () => {
  await leaveUnsavedWrite();
  const restoreItems = browser.storage.snapshotLocalStorage();
  await discardUnsentWrites();

  restoreItems();

  browser.network.setOnline(true);
  expect(await listUnsentObjects()).toEqual([]);
  restoreItems();
  await browser.waitFor((await browser.openTab()).client.send('a/last=1'));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/last=1']);
});

test('a browser crash that undoes localStorage does not undo object_deleted', async () => {
  const tab = await openStaleTab();
  await leaveUnsavedWrite();
  const restoreItems = browser.storage.snapshotLocalStorage();
  await reportDeletion(tab);

  tab.crash();
  browser.storage.clearLocalStorage();
  restoreItems();

  const { client } = await browser.openTab();
  expect([client.pendingWriteCount, describeHeldWrites(client)]).toEqual([0, []]);
});

test('a browser crash right after object_deleted does not undo it', async () => {
  const tab = await openStaleTab();
  await leaveUnsavedWrite();
  const restoreItems = browser.storage.snapshotLocalStorage();
  tab.store.detach(true);
  tab.client.close();

  tab.crash();
  browser.storage.clearLocalStorage();
  restoreItems();

  const { client } = await browser.openTab();
  await expectFailure('the writes after the crash', () =>
    expect(client.pendingWriteCount, 'the writes after the crash').toBe(0),
  );
});

test('discards saved writes although the quota has no room for a tombstone', async () => {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/saved=1');
  tab.crash();
  browser.storage.fault = 'quota';

  await discardUnsentWrites();

  expect(await listUnsentObjects()).toEqual([]);
});

test('erases the writes in localStorage when the object is deleted', async () => {
  const { client, store } = await browser.openTab({ adoptsWrites: false });
  await leaveUnsavedWrite();

  store.detach(true);
  client.close();

  expect(await browser.waitFor(store.flush())).toBe(true);
  expect(await listUnsentObjects()).toEqual([]);
});

test("does not decode another principal's unsaved writes", async () => {
  await leaveUnsavedWrite();
  const decodeBase64 = vi.fn(atob);
  vi.stubGlobal('atob', decodeBase64);
  browser.signedInUser = 'second';
  browser.network.setOnline(true);

  await openSyncedTab();
  await browser.advanceTime(3000);

  expect(decodeBase64).not.toHaveBeenCalled();
});

test.each([0, 2, 5, 10])(
  'keeps the writes of a page that is unloaded %i ms into a save, and ends at a removal from localStorage',
  async (delayMillis) => {
    const tab = await openSyncedTab();
    browser.network.setOnline(false);
    void tab.client.send('a/note=1');
    await browser.advanceTime(delayMillis);
    void tab.client.send('a/note=2');
    browser.storage.onItemRemoved = tab.crash;

    tab.dispatchEvent('pagehide');
    await browser.advanceTime(1000);
    tab.crash();

    browser.network.setOnline(true);
    await browser.waitFor((await browser.openTab()).client.send('a/note=3'));
    expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/note=1', 'a/note=2', 'a/note=3']);
  },
);

test.each([0, 1])(
  'sends the writes of closed clients that exceed the quota, after %i saved ones',
  async (savedCount) => {
    const tab = await openSyncedTab();
    const saved = Array.from({ length: savedCount }, () => 'a/note=saved');
    const openClient = async () => {
      const store = await browser.waitFor(tab.library.OfflineStore.open(PARTITION));
      return { ...tab, store, client: new tab.library.TenureClient({ ...CLIENT_OPTIONS, store }) };
    };
    browser.network.setOnline(false);
    await sendAndFlush(tab, ...saved);
    browser.storage.fault = 'quota';
    await sendAndFlush(tab, 'a/note=1');
    tab.client.close();
    const second = await openClient();
    await sendAndFlush(second, 'a/note=2');
    second.client.close();
    browser.network.setOnline(true);

    const { client, store } = await openClient();
    await browser.waitFor(client.send('a/note=3'));

    expect(listAppliedPayloads()).toEqual([
      'a/first=1',
      ...saved,
      'a/note=1',
      'a/note=2',
      'a/note=3',
    ]);
    await browser.waitFor(store.flush());
    expect(await listUnsentObjects()).toEqual([]);
  },
);

/** Opens another client in `page`, on the store of the principal `first`. */
async function openClient(page: Page, options: Partial<ClientOptions> = {}): Promise<Tab> {
  const store = await browser.waitFor(page.library.OfflineStore.open(PARTITION));
  const client = new page.library.TenureClient({ ...CLIENT_OPTIONS, ...options, store });
  return { ...page, principal: PARTITION.principal, store, client };
}

/** Returns an offline tab whose store has `payloads` as held. The object has applied no write. */
async function openTabWithHeldWrites(...payloads: string[]): Promise<Tab> {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(tab, ...payloads);
  browser.object.restart(1);
  browser.network.setOnline(true);
  await browser.waitUntil(() => tab.client.listHeldWrites().length === payloads.length);
  browser.network.setOnline(false);
  await browser.waitFor(tab.store.flush());
  return tab;
}

test('does not hold a resent write again after its adoption from memory', async () => {
  const tab = await openTabWithHeldWrites('a/resent=1', 'a/held=1');
  browser.storage.fault = 'quota';
  void Promise.allSettled(tab.client.resendHeldWrites(tab.client.listHeldWrites().slice(0, 1)));
  tab.client.close();
  browser.network.setOnline(true);
  const { store } = await openClient(tab);
  await browser.waitUntil(() => listAppliedPayloads().includes('a/resent=1'));

  browser.storage.fault = 'none';
  expect(await browser.waitFor(store.flush())).toBe(true);
  tab.crash();

  const { client } = await browser.openTab();
  expect(describeHeldWrites(client)).toEqual(['a/held=1 history_diverged refused']);
});

test.each([
  ['discardHeldWrites', []],
  ['resendHeldWrites', ['a/unsaved=1']],
] as const)(
  'a browser crash that restores localStorage does not undo %s',
  async (method, resent) => {
    await leaveUnsavedWrite();
    const restoreItems = browser.storage.snapshotLocalStorage();
    browser.network.setOnline(true);
    const tab = await openClient(browser.openPage(), { principal: 'second', token: 'second' });
    await browser.waitUntil(() => tab.client.listHeldWrites().length === 1);
    void tab.client[method](tab.client.listHeldWrites());
    await browser.waitUntil(() => tab.client.pendingWriteCount === 0);
    expect(await browser.waitFor(tab.store.flush())).toBe(true);

    tab.crash();
    restoreItems();

    await browser.waitFor((await browser.openTab()).client.send('a/last=1'));
    expect(listAppliedPayloads()).toEqual(['a/first=1', ...resent, 'a/last=1']);
  },
);

/** Returns a tab that has seen a write of the current epoch, and that never reconnects. */
async function openStaleTab(): Promise<Tab> {
  const page = browser.openPage();
  const { OfflineStore, TenureClient } = page.library;
  const store = await browser.waitFor(OfflineStore.open({ ...PARTITION, adoptsWrites: false }));
  const tokens = ['first'];
  const token = () => tokens.pop() ?? new Promise<string>(() => undefined);
  const client = new TenureClient({ ...CLIENT_OPTIONS, token, store });
  await browser.waitFor(client.send('a/stale=1'));
  await browser.waitFor(store.flush());
  return { ...page, principal: PARTITION.principal, store, client };
}

/** Makes the calls to the store that `object_deleted` causes, also while offline. */
async function reportDeletion({ client, store }: Tab): Promise<void> {
  store.detach(true);
  client.close();
  expect(await browser.waitFor(store.flush())).toBe(true);
}

/** Saves a write to a reused name, calls `onSaved`, and gives another tab a late `object_deleted`. */
async function reportLateDeletion(onSaved?: (tab: Tab) => unknown): Promise<Tab> {
  const stale = await openStaleTab();
  browser.object.delete(false);
  const tab = await openSyncedTab({ loadsMirrors: false });
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/saved=1');
  await onSaved?.(tab);
  await reportDeletion(stale);
  return tab;
}

/** Ends `tab`, and loads its writes into another page's store that gets no client. */
async function replaceWithUnusedStore(tab: Tab): Promise<Page & Pick<Tab, 'store'>> {
  tab.crash();
  const page = browser.openPage();
  return { ...page, store: await browser.waitFor(page.library.OfflineStore.open(PARTITION)) };
}

/** Returns an offline tab that has saved a write, and has no position. */
async function openTabWithoutPosition(): Promise<Tab> {
  browser.network.setOnline(false);
  const tab = await browser.openTab({ loadsMirrors: false });
  await sendAndFlush(tab, 'a/offline=1');
  return tab;
}

test.each([0, 1])(
  'object_deleted erases the write of a tab that disconnected %i epochs earlier',
  async (epochCount) => {
    const disconnected = await openStaleTab();
    browser.network.setOnline(false);
    await sendAndFlush(disconnected, 'a/offline=1');
    if (epochCount > 0) {
      browser.object.restart(0);
    }
    browser.network.setOnline(true);

    await reportDeletion(await openSyncedTab());

    expect(await listUnsentObjects()).toEqual([]);
  },
);

test("object_deleted erases the write of the object's lost history, which has a higher sequence", async () => {
  const disconnected = await openStaleTab();
  await browser.waitFor(disconnected.client.send('a/second=1'));
  browser.network.setOnline(false);
  await sendAndFlush(disconnected, 'a/offline=1');
  browser.object.restart(2);
  browser.network.setOnline(true);
  const tab = await browser.openTab({ loadsMirrors: false });
  await browser.waitFor(tab.client.send('a/first=1'));

  await reportDeletion(tab);

  expect(await listUnsentObjects()).toEqual([]);
});

test("a disconnected tab does not save a deleted object's write again", async () => {
  const disconnected = await openStaleTab();
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(disconnected, 'a/offline=1');
  await reportDeletion(tab);

  await browser.waitFor(disconnected.store.flush());

  expect(await listUnsentObjects()).toEqual([]);
});

/** Deletes the object while another page's unused store has a write without a position. */
async function deleteBesideUnusedStore(): ReturnType<typeof replaceWithUnusedStore> {
  const page = await replaceWithUnusedStore(await openTabWithoutPosition());
  browser.network.setOnline(true);
  await reportDeletion(await openStaleTab());
  return page;
}

test("object_deleted holds a write of unknown generation that another tab's unused store has loaded", async () => {
  (await deleteBesideUnusedStore()).crash();

  const { client } = await browser.openTab();
  expect(describeHeldWrites(client)).toEqual(['a/offline=1 object_deleted refused']);
});

test("another tab's store that gets its client after object_deleted resumes no write", async () => {
  const { library, store } = await deleteBesideUnusedStore();

  const client = new library.TenureClient({ ...CLIENT_OPTIONS, store });

  expect(client.pendingWriteCount).toBe(0);
});

test("a late object_deleted keeps a write to the reused name in another tab's unused store", async () => {
  await reportLateDeletion(replaceWithUnusedStore);

  expect(await listUnsentObjects()).toHaveLength(1);
});

test("a late object_deleted keeps a later write without a position in another tab's unused store", async () => {
  const stale = await openStaleTab();
  await replaceWithUnusedStore(await openTabWithoutPosition());

  await reportDeletion(stale);

  expect(await listUnsentObjects()).toHaveLength(1);
});

test('a late object_deleted keeps an earlier queue without a position that has a later write', async () => {
  const author = await openTabWithoutPosition();
  const stale = await browser.openTab({ adoptsWrites: false });
  await sendAndFlush(author, 'a/later=1');
  await replaceWithUnusedStore(author);

  await reportDeletion(stale);

  expect(await listUnsentObjects()).toMatchObject([{ writeCount: 2 }]);
});

test("a repeated object_deleted keeps a write that follows one with the deleted object's position", async () => {
  const stale = await openStaleTab();
  const disconnected = await openStaleTab();
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await reportDeletion(tab);
  await sendAndFlush(disconnected, 'a/offline=1');
  disconnected.crash();
  await sendAndFlush(await browser.openTab({ loadsMirrors: false }), 'a/later=1');

  await reportDeletion(stale);

  expect(describeHeldWrites(disconnected.client)).toEqual(['a/offline=1 object_deleted refused']);
  expect(await listUnsentObjects()).toMatchObject([{ writeCount: 1 }]);
});

test('a tab that has not received object_deleted does not save the erased mirror again', async () => {
  const stale = await openStaleTab();
  await reportDeletion(await openSyncedTab());

  await browser.waitFor(stale.store.flush());

  expect(await countStoredEntries()).toBe(0);
});

test('a disconnected tab does not save an erased mirror of an earlier epoch again', async () => {
  const stale = await openStaleTab();
  browser.network.blockSockets('download');
  browser.object.restart(0);
  await reportDeletion(await openSyncedTab());

  await browser.waitFor(stale.store.flush());

  expect(await countStoredEntries()).toBe(0);
});

test('a tab with a delayed connection does not replace the mirror of a later epoch', async () => {
  const stale = await openStaleTab();
  browser.network.blockSockets('download');
  browser.object.restart(0);
  await openSyncedTab();

  await browser.waitFor(stale.store.flush());

  expect(await countStoredEntries()).toBe(2);
});

test("a store that is opened after object_deleted saves a restored object's mirror", async () => {
  await reportDeletion(await openSyncedTab());

  await openSyncedTab();

  expect(await countStoredEntries()).toBe(1);
});

/** Gives a tab with a stored mirror and write `object_deleted`, and calls `onClosed` in its handler. */
async function deleteWithStatusHandler(onClosed: (tab: Tab) => unknown): Promise<void> {
  const tab = await openSyncedTab();
  browser.network.blockSockets('upload');
  await sendAndFlush(tab, 'a/saved=1');
  await browser.advanceTime(600);
  tab.client.on('status', ({ status }) => {
    if (status === 'closed') {
      onClosed(tab);
    }
  });
  browser.object.setRefusal('first', 'object_deleted');
  await browser.waitUntil(() => tab.client.status === 'closed');
  await browser.advanceTime(1000);
  tab.crash();
}

test('the first transaction after object_deleted erases the mirror and the writes', async () => {
  await deleteWithStatusHandler((tab) => tab.freeze());

  expect(await listUnsentObjects()).toEqual([]);
  expect(await countStoredEntries()).toBe(0);
});

test('a navigation in the handler of object_deleted does not cancel the erasure', async () => {
  await deleteWithStatusHandler((tab) => {
    tab.dispatchEvent('pagehide');
    tab.crash();
  });

  expect(await countStoredEntries()).toBe(0);
});

test('a navigation in the handler of a revocation does not cancel the erasure', async () => {
  const tab = await openSyncedTab();
  tab.client.on('status', () => {
    tab.dispatchEvent('pagehide');
    tab.crash();
  });

  browser.object.setRefusal('first', 'closed_4403');
  await browser.waitUntil(() => tab.client.status === 'closed');

  expect(await countStoredEntries({ loadsMirrors: true })).toBe(0);
  browser.storage.clearLocalStorage();
  expect(await countStoredEntries()).toBe(0);
});

test('a disconnected tab does not save a revoked mirror again, and an admitted one does', async () => {
  const disconnected = await openStaleTab();
  browser.network.setOnline(false);
  await browser.waitUntil(() => disconnected.client.status === 'connecting');
  browser.network.setOnline(true);
  const tab = await openSyncedTab();
  browser.object.setRefusal('first', 'forbidden');
  await browser.waitUntil(() => tab.client.status === 'closed');
  await browser.advanceTime(1000);

  await browser.waitFor(disconnected.store.flush());

  expect(await countStoredEntries()).toBe(0);
  browser.object.setRefusal('first', undefined);
  browser.network.setOnline(true);
  await openSyncedTab();
  expect(await countStoredEntries()).toBe(2);
});

test("a tab that stayed connected saves its last write after another tab's refusal", async () => {
  const tab = await openSyncedTab();
  browser.object.setRefusal('expired', 'unauthorized');
  const refused = await openClient(browser.openPage(), { token: 'expired' });
  await browser.waitUntil(() => refused.client.status === 'closed');
  await browser.advanceTime(1000);

  tab.client
    .getMirror('a/')
    .on('change', () => void Promise.resolve().then(() => tab.client.close()));
  await browser.waitFor(Promise.allSettled([tab.client.send('a/second=1')]));
  await browser.waitFor(tab.store.flush());

  expect(await countStoredEntries()).toBe(2);
});

test.each([0, 3000])(
  'a tab without a Welcome holds its write if it connects %i ms after object_deleted',
  async (delayMillis) => {
    let resolveToken!: (token: string) => void;
    const token = new Promise<string>((resolve) => (resolveToken = resolve));
    const author = await openClient(browser.openPage(), { token: () => token });
    await sendAndFlush(author, 'a/offline=1');
    const connected = await openSyncedTab();
    browser.object.delete();
    await browser.waitUntil(() => connected.client.status === 'closed');
    await browser.advanceTime(delayMillis);

    resolveToken('first');

    await browser.waitUntil(() => author.client.status === 'connected');
    await browser.advanceTime(1000);
    expect(describeHeldWrites(author.client)).toEqual(['a/offline=1 object_deleted refused']);
    expect(listAppliedPayloads()).toEqual([]);
  },
);

/** Holds and discards the write of {@link leaveUnsavedWrite} in a tab, which then ends. */
async function discardHeldWriteWithFullQuota(): Promise<void> {
  browser.storage.fault = 'quota';
  browser.network.setOnline(true);
  const tab = await openClient(browser.openPage(), { principal: 'second', token: 'second' });
  await browser.waitUntil(() => tab.client.listHeldWrites().length === 1);
  await browser.waitFor(tab.store.flush());
  tab.client.discardHeldWrites(tab.client.listHeldWrites());
  await browser.waitFor(tab.store.flush());
  tab.crash();
}

test('a reload does not undo discardHeldWrites although the quota is full', async () => {
  await leaveUnsavedWrite();

  await discardHeldWriteWithFullQuota();

  expect(await listUnsentObjects()).toEqual([]);
});

test('a browser crash does not make a discarded write pending although the quota is full', async () => {
  await leaveUnsavedWrite();
  const restoreItems = browser.storage.snapshotLocalStorage();
  await discardHeldWriteWithFullQuota();

  restoreItems();

  const { client } = await browser.openTab();
  await browser.waitFor(client.send('a/last=1'));
  expect(describeHeldWrites(client)).toEqual(['a/unsaved=1 store_failed unknown']);
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/last=1']);
});

/** Makes the only stored header one of a library that records no `configuredPrincipal`. */
async function deleteConfiguredPrincipal(): Promise<void> {
  const database = await awaitRequest(browser.storage.factory.open('tenure-client'));
  const queues = database.transaction('queues', 'readwrite').objectStore('queues');
  const cursor = (await awaitRequest(queues.openCursor())) as IDBCursorWithValue;
  await awaitRequest(cursor.update({ ...cursor.value, configuredPrincipal: undefined }));
  database.close();
}

test.each(['IndexedDB', 'memory'])(
  'an adopter does not record its principal for a write without one, in %s',
  async (location) => {
    (await openTabWithoutPosition()).crash();
    await browser.waitFor(deleteConfiguredPrincipal());
    browser.storage.fault = location === 'memory' ? 'quota' : 'none';
    const adopter = await openClient(browser.openPage(), { principal: 'second', token: 'second' });
    adopter.client.close();
    await browser.waitFor(adopter.store.flush());
    browser.network.setOnline(true);

    await browser.waitFor((await openClient(adopter)).client.send('a/last=1'));

    expect(listAppliedPayloads()).toEqual(['a/offline=1', 'a/last=1']);
  },
);

test('a late object_deleted keeps the saved write of a running tab', async () => {
  (await reportLateDeletion()).crash();

  const { client } = await browser.openTab();
  expect(client.listPendingPayloads().map(decodeText)).toEqual(['a/saved=1']);
});

/** Returns a running tab whose saved write another tab's `object_deleted` has erased. */
async function eraseQueueOfRunningTab(): Promise<Tab> {
  const stale = await openStaleTab();
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/saved=1');
  await reportDeletion(stale);
  return tab;
}

test.each([
  ['keeps', reportLateDeletion],
  ['erases', eraseQueueOfRunningTab],
])(
  "an object_deleted that %s a running tab's queue does not void what it later leaves in localStorage",
  async (_, deleteObject) => {
    const tab = await deleteObject();
    browser.network.setOnline(true);
    await browser.waitUntil(() => tab.client.pendingWriteCount === 0);
    await browser.waitFor(tab.store.flush());
    browser.network.setOnline(false);

    void tab.client.send('a/unsaved=1');
    tab.dispatchEvent('pagehide');
    tab.crash();

    const { client } = await browser.openTab();
    expect(client.listPendingPayloads().map(decodeText)).toEqual(['a/unsaved=1']);
  },
);

test("a late object_deleted keeps an ended tab's write to the reused name", async () => {
  await reportLateDeletion((tab) => tab.crash());

  expect(await listUnsentObjects()).toHaveLength(1);
});

test("erases a deleted object's writes although the quota is full", async () => {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/offline=1');
  browser.storage.fault = 'quota';

  browser.object.setRefusal('first', 'object_deleted');
  browser.network.setOnline(true);
  await browser.waitUntil(() => tab.client.status === 'closed');
  await browser.waitFor(tab.store.flush());

  expect(await listUnsentObjects()).toEqual([]);
});

test.each(['IndexedDB', 'localStorage', 'memory'])(
  "holds the write of another principal's client that never connected, from %s",
  async (location) => {
    browser.network.setOnline(false);
    const author = await browser.openTab();
    browser.storage.fault = location === 'IndexedDB' ? 'none' : 'quota';
    await sendAndFlush(author, 'a/offline=1');
    author.client.close();
    if (location !== 'memory') {
      author.dispatchEvent('pagehide');
      author.crash();
    }
    browser.network.setOnline(true);

    const page = location === 'memory' ? author : browser.openPage();
    const { client } = await openClient(page, { principal: 'second', token: 'second' });
    await browser.waitFor(client.send('a/own=1'));

    expect(listAppliedPayloads()).toEqual(['a/own=1']);
    expect(client.listHeldWrites()).toMatchObject([{ error: { code: 'principal_changed' } }]);
  },
);

test('sends the write of a client that never connected to an object without access control', async () => {
  browser.network.setOnline(false);
  const author = await openClient(browser.openPage(), { token: 'anonymous' });
  await sendAndFlush(author, 'a/offline=1');
  author.crash();
  browser.network.setOnline(true);

  const { client } = await openClient(browser.openPage(), { token: 'anonymous' });
  await browser.waitFor(Promise.all(client.resumedWrites));

  expect(browser.object.log).toMatchObject([{ payload: 'a/offline=1', principal: 'anonymous' }]);
});

/** Returns an offline tab with one saved write, and one that has exceeded the quota. */
async function openTabWithFullQuota(): Promise<Tab> {
  const tab = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/saved=1');
  browser.storage.fault = 'quota';
  await sendAndFlush(tab, 'a/unsaved=1');
  return tab;
}

test('discards the writes of a closed client that exceed the quota', async () => {
  const tab = await openTabWithFullQuota();
  tab.client.close();

  await browser.waitFor(tab.library.OfflineStore.discardUnsentWrites(PARTITION));

  expect(await listUnsentObjects()).toEqual([]);
  browser.storage.fault = 'none';
  browser.network.setOnline(true);
  await browser.waitFor((await openClient(tab)).client.send('a/last=1'));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/last=1']);
});

test('another tab discards the writes of a closed client that exceed the quota', async () => {
  (await openTabWithFullQuota()).client.close();

  await discardUnsentWrites();

  expect(await listUnsentObjects()).toEqual([]);
});

test('deletes confirmed writes beside a held one although the quota is full', async () => {
  const tab = await openTabWithHeldWrites('a/held=1');
  await sendAndFlush(tab, 'a/saved=1', 'a/saved=2');
  browser.storage.fault = 'quota';

  browser.network.setOnline(true);
  await browser.waitUntil(() => tab.client.pendingWriteCount === 0);
  await browser.waitFor(tab.store.flush());

  expect(await listUnsentObjects()).toMatchObject([{ writeCount: 1 }]);
});

test('a running client adopts the writes of a closed one that exceed the quota', async () => {
  const tab = await openTabWithFullQuota();
  await openClient(tab);

  tab.client.close();
  browser.network.setOnline(true);
  await browser.advanceTime(60_000);

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/saved=1', 'a/unsaved=1']);
  expect(await listUnsentObjects()).toEqual([]);
});

test("neither adopts nor discards another principal's writes that exceed the quota", async () => {
  const tab = await openTabWithFullQuota();
  const { OfflineStore, TenureClient } = tab.library;
  const partition = { ...OBJECT, principal: 'second' };
  tab.client.close();
  browser.network.setOnline(true);

  await browser.waitFor(OfflineStore.discardUnsentWrites(partition));
  const store = await browser.waitFor(OfflineStore.open(partition));
  new TenureClient({ ...CLIENT_OPTIONS, token: 'second', store });
  await browser.advanceTime(5000);

  await browser.waitFor((await openClient(tab)).client.send('a/last=1'));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/saved=1', 'a/unsaved=1', 'a/last=1']);
});

/** Closes two clients of one page. The second one's write fits the quota, but must not be stored alone. */
async function closeUnsavedAndSavedClients(page = browser.openPage()): Promise<Page> {
  browser.network.setOnline(false);
  browser.storage.maxPayloadBytes = 'a/note=2'.length;
  for (const payload of ['a/note=large', 'a/note=2']) {
    const tab = await openClient(page);
    expect(await sendAndFlush(tab, payload)).toBe(false);
    tab.client.close();
  }
  browser.network.setOnline(true);
  return page;
}

test("sends a closed client's unsaved write before its successor's saved one", async () => {
  const { client } = await openClient(await closeUnsavedAndSavedClients());

  await browser.waitFor(client.send('a/note=3'));

  expect(listAppliedPayloads()).toEqual(['a/note=large', 'a/note=2', 'a/note=3']);
});

test('waits for an unsaved write that another client of its page has adopted', async () => {
  const observer = await openClient(browser.openPage());
  await closeUnsavedAndSavedClients(observer);
  await browser.waitFor(
    new Promise((resolve) => observer.client.on('adopted', resolve)).then(() =>
      browser.network.setOnline(false),
    ),
  );
  // The observer's reconnect delay grows, so the next client connects first.
  await browser.advanceTime(30_000);
  const { client } = await openClient(observer);
  browser.network.setOnline(true);

  await browser.waitFor(client.send('a/note=3'));

  expect(listAppliedPayloads()).toEqual(['a/note=large', 'a/note=2', 'a/note=3']);
});

test('adopts an unsaved write and its saved successor after their first adopter has closed', async () => {
  const adopter = await openClient(await closeUnsavedAndSavedClients());
  void adopter.client.send('a/note=3').catch(() => undefined);
  expect(adopter.client.resumedWrites).toHaveLength(2);
  adopter.client.close();

  await browser.waitFor((await openClient(adopter)).client.send('a/note=4'));

  expect(listAppliedPayloads()).toEqual(['a/note=large', 'a/note=2', 'a/note=3', 'a/note=4']);
});

test('a client that closes during an adoption and cannot save releases the ended queue', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/note=1');
  browser.storage.maxPayloadBytes = 0;
  const client = await replaceClient(author);
  client.on('owner', () => setTimeout(() => client.close(), 1));
  browser.network.setOnline(true);
  await browser.waitUntil(() => client.status === 'closed');

  await browser.waitFor((await openClient(author)).client.send('a/note=3'));

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/note=1', 'a/note=2', 'a/note=3']);
});

test("another tab does not send a saved write before its page's earlier unsaved one", async () => {
  await closeUnsavedAndSavedClients();

  await browser.openTab();
  await browser.advanceTime(5000);

  expect(listAppliedPayloads()[0]).not.toBe('a/note=2');
});

test('keeps the offline write of an object that is deleted and then recovered from a backup', async () => {
  const [author, stale] = [await openStaleTab(), await openStaleTab()];
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/offline=1');
  browser.object.deletedEpoch = 1;
  browser.object.restart(0);
  browser.network.setOnline(true);
  const tab = await openSyncedTab();

  author.crash();

  await browser.waitUntil(() => listAppliedPayloads().includes('a/offline=1'));
  await reportDeletion(stale);
  await expect(browser.waitFor(tab.client.send('a/last=1'))).resolves.toBeDefined();
});

test("erases no ended tab's write after object_deleted from a node that states no generation", async () => {
  browser.object.statesDeletedEpoch = false;

  await reportLateDeletion((tab) => tab.crash());

  const { client } = await browser.openTab();
  expect(describeHeldWrites(client)).toEqual(['a/saved=1 object_deleted refused']);
  expect(client.getMirror('a/').entries.size).toBe(0);
});

test('without Web Locks, resumes the write of a crashed tab and not that of a running one', async () => {
  browser.storage.hasWebLocks = false;
  const [running, crashed] = [await openSyncedTab(), await browser.openTab()];
  browser.network.setOnline(false);
  await sendAndFlush(running, 'a/running=1');
  await sendAndFlush(crashed, 'a/crashed=1');

  crashed.crash();

  const { client } = await browser.openTab();
  expect(client.listPendingPayloads().map(decodeText)).toEqual(['a/crashed=1']);
});

test('a frozen tab that has lost its lease sends none of those writes after a day', async () => {
  browser.storage.hasWebLocks = false;
  const frozen = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(frozen, 'a/saved=1');
  const resumeTab = frozen.freezeAll();
  browser.network.setOnline(true);
  await browser.waitFor(Promise.all((await browser.openTab()).client.resumedWrites));
  await browser.sleep(25 * HOUR_MILLIS);

  resumeTab();
  await sendAndFlush(frozen, 'a/unsaved=1');

  await browser.waitFor(frozen.client.send('a/last=1'));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/saved=1', 'a/last=1']);
  expect(describeHeldWrites(frozen.client)).toEqual(['a/unsaved=1 taken_over unknown']);
});

test('a discard just after a freeze reaches the tab that has taken over the write', async () => {
  browser.storage.hasWebLocks = false;
  const frozen = await openTabWithHeldWrites('a/discarded=1', 'a/kept=1');
  const resumeTab = frozen.freezeAll();
  const holder = await browser.openTab();
  expect(holder.client.listHeldWrites()).toHaveLength(2);
  resumeTab();

  frozen.client.discardHeldWrites(frozen.client.listHeldWrites().slice(0, 1));

  expect(await browser.waitFor(frozen.store.flush())).toBe(true);
  await browser.waitFor(holder.store.flush());
  expect(describeHeldWrites(holder.client)).toEqual([]);
  [holder, frozen].forEach((tab) => tab.crash());
  const { client } = await browser.openTab();
  expect(describeHeldWrites(client)).toEqual(['a/kept=1 taken_over unknown']);
});

test('no tab sends a write that is discarded after a takeover and an eviction', async () => {
  browser.storage.hasWebLocks = false;
  const frozen = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(frozen, 'a/discarded=1');
  const resumeTab = frozen.freezeAll();
  const holder = await browser.openTab();
  expect(holder.client.pendingWriteCount).toBe(1);
  await browser.waitFor(holder.store.flush());
  const resumeHolder = holder.freezeAll();
  await browser.waitFor(
    new Promise<void>((resolve) => browser.storage.deleteDatabase(true, resolve)),
  );
  resumeTab();
  await browser.waitFor(frozen.store.flush());
  expect(describeHeldWrites(frozen.client)).toEqual(['a/discarded=1 taken_over unknown']);

  frozen.client.discardHeldWrites(frozen.client.listHeldWrites());
  expect(await browser.waitFor(frozen.store.flush())).toBe(true);
  resumeHolder();
  browser.network.setOnline(true);

  await browser.waitFor(holder.client.send('a/last=1'));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/last=1']);
});

test('a discard after a freeze cannot undo a resend by the tab that has taken over', async () => {
  browser.storage.hasWebLocks = false;
  const frozen = await openTabWithHeldWrites('a/held=1');
  const resumeTab = frozen.freezeAll();
  browser.network.setOnline(true);
  const { client } = await browser.openTab();
  await browser.waitFor(Promise.all(client.resendHeldWrites(client.listHeldWrites())));
  resumeTab();

  frozen.client.discardHeldWrites(frozen.client.listHeldWrites());

  await browser.waitFor(frozen.store.flush());
  expect(listAppliedPayloads().filter((payload) => payload === 'a/held=1')).toHaveLength(1);
  expect(await listUnsentObjects()).toEqual([]);
});

test.each(['none', 'quota'] as const)(
  "no tab saves a deleted object's data again if localStorage is full, with the fault %s",
  async (fault) => {
    const disconnected = await openStaleTab();
    const tab = await openSyncedTab();
    browser.network.setOnline(false);
    await sendAndFlush(disconnected, 'a/offline=1');
    browser.storage.isLocalStorageFull = true;
    browser.storage.fault = fault;
    await reportDeletion(tab);
    browser.storage.fault = 'none';

    await browser.waitFor(disconnected.store.flush());

    await browser.advanceTime(2000);
    expect(await listUnsentObjects()).toEqual([]);
    await browser.waitFor(disconnected.store.flush());
    expect(describeHeldWrites(disconnected.client)).toEqual(['a/offline=1 object_deleted refused']);
    expect(await listUnsentObjects()).toEqual([]);
    expect(await countStoredEntries()).toBe(0);
  },
);

test('keeps the data of other tabs if a tab ends before any storage has its deletion', async () => {
  const disconnected = await openStaleTab();
  browser.network.setOnline(false);
  await sendAndFlush(disconnected, 'a/offline=1');
  browser.network.setOnline(true);
  browser.storage.isLocalStorageFull = true;

  await deleteWithStatusHandler((tab) => tab.crash());

  await browser.waitFor(disconnected.store.flush());
  expect(await listUnsentObjects()).toHaveLength(1);
});

test('a recovery from a backup does not bring back the writes that object_deleted has erased', async () => {
  const [author, connected] = [await openStaleTab(), await openSyncedTab()];
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/offline=1');
  await reportDeletion(connected);

  browser.object.deletedEpoch = 1;
  browser.object.restart(0);
  browser.network.setOnline(true);

  await openSyncedTab();
  await browser.waitUntil(() => author.client.status === 'closed');
  expect(await listUnsentObjects()).toEqual([]);
  expect(describeHeldWrites(author.client)).toEqual(['a/offline=1 object_deleted refused']);
});

// The file has the database and the localStorage that the library of commit 4cbd8af1 has written.
test("opens an earlier library's mirror, and its held, saved and unsaved writes", async () => {
  browser.object.restart(0);
  await browser.waitFor(
    new (browser.openPage().library.TenureClient)(CLIENT_OPTIONS).send('a/first=1'),
  );
  const content = JSON.parse(
    readFileSync(`${import.meta.dirname}/earlier-store.json`, 'utf8'),
    (_, value: { utf8?: string }) => (value.utf8 === undefined ? value : encodeText(value.utf8)),
  ) as StorageContent;
  await browser.waitFor(browser.storage.writeContent(content));

  const { client } = await browser.openTab();

  expect([...client.getMirror('a/').entries]).toEqual([['a/first', encodeText('1')]]);
  expect(describeHeldWrites(client)).toEqual(['a/held=1 history_diverged refused']);
  await browser.waitFor(Promise.all(client.resumedWrites));
  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/saved=1', 'a/appended=1', 'a/unsaved=1']);
});

test('stores the writes of the resume option, and sends them once if it is repeated', async () => {
  browser.network.setOnline(false);
  const author = new (browser.openPage().library.TenureClient)(CLIENT_OPTIONS);
  author.send('a/suspended=1').catch(() => undefined);
  const resume = author.suspend();
  const first = await openClient(browser.openPage(), { resume });
  await browser.waitFor(first.store.flush());
  first.crash();
  expect(await listUnsentObjects()).toMatchObject([{ writeCount: 1 }]);
  browser.network.setOnline(true);

  const { client } = await openClient(browser.openPage(), { resume });

  expect(await browser.waitFor(Promise.all(client.resumedWrites))).toHaveLength(1);
  expect(listAppliedPayloads()).toEqual(['a/suspended=1']);
});

/** Returns the string of a tab that has saved the write `a/saved=1`, and nothing after `prepare`. */
async function suspendWithFailingStore(prepare: (tab: Tab) => unknown): Promise<string> {
  const tab = await openSyncedTab();
  browser.network.blockSockets('upload');
  await sendAndFlush(tab, 'a/saved=1');
  const restoreItems = browser.storage.snapshotLocalStorage();
  browser.storage.fault = 'unavailable';
  await prepare(tab);
  browser.network.setOnline(false);
  await sendAndFlush(tab, 'a/unsaved=1', 'a/unsaved=2');
  const resume = tab.client.suspend();
  tab.crash();
  browser.storage.clearLocalStorage();
  restoreItems();
  browser.storage.fault = 'none';
  return resume;
}

test.each([
  ['is a prefix', []],
  ['has only answered writes', ['a/answered=1']],
])('stores and sends all writes of a string whose stored copy %s', async (_, answered) => {
  const resume = await suspendWithFailingStore(async ({ client }) => {
    for (const payload of answered) {
      browser.network.setOnline(false);
      browser.network.setOnline(true);
      await browser.waitFor(client.send(payload));
    }
  });
  const tab = await openClient(browser.openPage(), { resume });
  await browser.waitFor(tab.store.flush());
  tab.crash();

  browser.network.setOnline(true);
  await browser.waitFor((await browser.openTab()).client.send('a/last=1'));

  expect(tab.client.resumedWrites).toHaveLength(3);
  expect(listAppliedPayloads()).toEqual([
    'a/first=1',
    'a/saved=1',
    ...answered,
    'a/unsaved=1',
    'a/unsaved=2',
    'a/last=1',
  ]);
});

test('holds all held writes of a string whose stored copy is shorter, once', async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/saved=1');
  browser.storage.fault = 'unavailable';
  await sendAndFlush(author, 'a/unsaved=1');
  browser.object.restart(1);
  browser.network.setOnline(true);
  await browser.waitUntil(() => author.client.listHeldWrites().length === 2);
  const resume = author.client.suspend();
  author.crash();
  browser.storage.fault = 'none';

  for (let round = 0; round < 2; round++) {
    const tab = await openClient(browser.openPage(), { resume });
    await browser.waitFor(tab.store.flush());

    const payloads = tab.client.listHeldWrites().map(({ payload }) => decodeText(payload));
    expect(payloads).toEqual(['a/saved=1', 'a/unsaved=1']);
    expect(await listUnsentObjects()).toMatchObject([{ writeCount: 2 }]);
    tab.crash();
  }
});

test("follows an ended client's write that two tabs have resumed, one from its string", async () => {
  const author = await openSyncedTab();
  browser.network.setOnline(false);
  await sendAndFlush(author, 'a/title=old');
  const resume = author.client.suspend();
  await browser.waitFor(author.store.flush());
  author.crash();
  const token = () => new Promise<string>(() => undefined);
  await openClient(browser.openPage(), { token });
  const resumer = await openClient(browser.openPage(), { token, resume });
  await browser.waitFor(resumer.store.flush());
  browser.network.setOnline(true);

  await browser.waitFor((await browser.openTab()).client.send('a/title=new'));

  expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/title=old', 'a/title=new']);
});

test.each(['connects', 'ends', 'stays unconnected'])(
  "a string's write follows the stored one of a tab that %s",
  async (behavior) => {
    const resumer = await openBlockedResumer();
    const author = await browser.openTab();
    await sendAndFlush(author, 'a/title=new');
    const resume = author.client.suspend();
    await browser.waitFor(author.store.flush());
    author.crash();
    const { client } = await openClient(browser.openPage(), { resume });
    await browser.waitUntil(() => client.status === 'connected');
    await browser.advanceTime(500);

    if (behavior === 'connects') {
      resumer.resolveToken('first');
    } else if (behavior === 'ends') {
      resumer.crash();
    }
    await browser.waitFor(client.send('a/last=1'));

    expect(listAppliedPayloads()).toEqual(['a/first=1', 'a/title=old', 'a/title=new', 'a/last=1']);
    expect(client.listHeldWrites()).toEqual([]);
  },
);

test.each([true, false])(
  'sends nothing ahead of or alone behind a write that exceeds localStorage: resumes=%s',
  async (resumes) => {
    browser.network.setOnline(false);
    browser.storage.fault = 'quota';
    const payloads = [`a/old=${'x'.repeat(1_100_000)}`, 'a/new=1'];
    let resume: string[] = [];
    for (const payload of payloads) {
      const tab = await browser.openTab({}, resume);
      await sendAndFlush(tab, payload);
      tab.dispatchEvent('pagehide');
      resume = [tab.client.suspend()];
      tab.crash();
    }
    browser.storage.fault = 'none';
    browser.network.setOnline(true);

    const { client } = await browser.openTab({}, resumes ? resume : []);
    await browser.waitFor(client.send('a/last=1'));

    const keys = listAppliedPayloads().map((payload) => payload.split('=')[0]);
    expect(keys).toEqual(resumes ? ['a/old', 'a/new', 'a/last'] : ['a/last']);
    expect(client.listHeldWrites()).toEqual([]);
  },
);

/** Returns the strings of two successive offline tabs. The first has the storage fault `firstFault`. */
async function suspendTwoTabs(firstFault: StorageFault): Promise<string[]> {
  browser.network.setOnline(false);
  const resume: string[] = [];
  for (const [payload, fault] of [
    ['a/old=1', firstFault],
    ['a/new=1', 'none'],
  ] as const) {
    const tab = await browser.openTab();
    browser.storage.fault = fault;
    await sendAndFlush(tab, payload);
    resume.push(tab.client.suspend());
    tab.crash();
    browser.storage.fault = 'none';
  }
  browser.network.setOnline(true);
  return resume;
}

test.each([
  ['only the second', 'quota', false],
  ['both, and the array is reversed', 'none', true],
] as const)('keeps the order of two strings if the store has %s', async (_, fault, isReversed) => {
  const resume = await suspendTwoTabs(fault);

  const { client } = await browser.openTab({}, isReversed ? resume.reverse() : resume);
  await browser.waitFor(client.send('a/last=1'));

  expect(listAppliedPayloads()).toEqual(['a/old=1', 'a/new=1', 'a/last=1']);
});

test("sends an unstored string after its predecessor although the array's next string is older", async () => {
  browser.network.setOnline(false);
  const oldest = await browser.openTab();
  await sendAndFlush(oldest, 'a/oldest=1');
  await browser.advanceTime(100);
  const predecessor = await browser.openTab();
  await sendAndFlush(predecessor, 'a/predecessor=1');
  predecessor.crash();
  const adopter = await browser.openTab();
  const successor = await browser.openTab();
  browser.storage.fault = 'quota';
  await sendAndFlush(successor, 'a/successor=1');
  const resume = [successor.client.suspend(), oldest.client.suspend()];
  [successor, oldest, adopter].forEach((tab) => tab.crash());
  browser.storage.fault = 'none';
  browser.network.setOnline(true);

  await browser.openTab({}, resume);
  await browser.advanceTime(30_000);

  const payloads = listAppliedPayloads().filter((payload) => payload !== 'a/oldest=1');
  expect(payloads).toHaveLength(2);
  await expectFailure('the log', () =>
    expect(payloads, 'the log').toEqual(['a/predecessor=1', 'a/successor=1']),
  );
});

/** Returns two tabs that have resumed one string of three held writes. The first has discarded one. */
async function discardInFirstTab(): Promise<[first: Tab, second: Tab]> {
  // The writes of another principal's string are held.
  const { TenureClient } = browser.openPage().library;
  const author = new TenureClient({ ...CLIENT_OPTIONS, token: 'other', principal: 'other' });
  void Promise.allSettled(['a/0=1', 'a/1=1', 'a/2=1'].map((payload) => author.send(payload)));
  const resume = [author.suspend()];
  const [second, first] = [await browser.openTab({}, resume), await browser.openTab({}, resume)];
  await browser.waitUntil(() =>
    [first, second].every(({ client }) => client.listHeldWrites().length === 3),
  );
  first.client.discardHeldWrites(first.client.listHeldWrites().slice(0, 1));
  await browser.waitFor(first.store.flush());
  return [first, second];
}

test.each([true, false])(
  'forgets the held writes of a string that one of two tabs has decided; it resumes its own: %s',
  async (resumes) => {
    const [first, second] = await discardInFirstTab();
    first.dispatchEvent('pagehide');
    const remaining = [first.client.suspend()];
    first.crash();
    const reloaded = await browser.openTab({}, resumes ? remaining : []);
    await browser.waitFor(reloaded.store.flush());
    await browser.waitFor(second.store.flush());
    second.dispatchEvent('pagehide');
    await browser.sleep(100);
    second.crash();

    const { client, store } = reloaded;
    await browser.waitFor(Promise.all(client.resendHeldWrites(client.listHeldWrites())));
    expect(await browser.waitFor(store.flush())).toBe(true);
    await browser.advanceTime(5000);

    expect(describeHeldWrites(client)).toEqual([]);
    expect(await listUnsentObjects()).toEqual([]);
    expect(listAppliedPayloads()).toEqual(['a/1=1', 'a/2=1']);
  },
);

test('forgets a discarded write of a string although the other tab saves last', async () => {
  const tabs = await discardInFirstTab();
  await browser.waitFor(tabs[1].store.flush());
  tabs.forEach((tab) => tab.crash());

  const { client } = await browser.openTab();

  await expectFailure('the held writes', () =>
    expect(client.listHeldWrites(), 'the held writes').toHaveLength(2),
  );
});

/** Returns the held writes of a tab whose stored write has been applied from an unsaved `suspend()`. */
async function holdSuspendedWrite(): Promise<string[]> {
  browser.network.setOnline(false);
  const author = await browser.openTab();
  await sendAndFlush(author, 'a/old=1');
  const resume = author.client.suspend();
  author.crash();
  browser.storage.isLocalStorageFull = false;
  browser.network.setOnline(true);
  const { TenureClient } = browser.openPage().library;
  await browser.waitFor(Promise.all(new TenureClient({ ...CLIENT_OPTIONS, resume }).resumedWrites));

  browser.storage.fault = 'unavailable';
  const { client } = await browser.openTab();
  await browser.waitFor(client.send('a/new=1'));
  browser.storage.fault = 'none';
  await browser.waitUntil(() => client.listHeldWrites().length > 0);
  const descriptions = describeHeldWrites(client);
  client.discardHeldWrites(client.listHeldWrites());
  return descriptions;
}

test('holds no write as refused whose suspend() IndexedDB has not saved', async () => {
  expect(await holdSuspendedWrite()).toEqual(['a/old=1 store_failed unknown']);

  await browser.advanceTime(5000);
  expect(browser.storage.listItemKeys()).not.toContainEqual(expect.stringContaining('/suspended/'));
});

test('holds no write as refused whose suspend() localStorage has not saved either', async () => {
  browser.storage.isLocalStorageFull = true;
  const descriptions = await holdSuspendedWrite();

  await expectFailure('the outcome', () =>
    expect(descriptions, 'the outcome').toEqual(['a/old=1 store_failed unknown']),
  );
});

const HOLD_CAUSE = { code: 'store_failed', message: 'the store has failed' };

/** Returns the string of a tab that had other copies of the queues of `text`. */
function replaceQueues(
  text: string,
  replace: (queues: readonly QueueState[]) => QueueState[],
): string {
  const state = decodeSuspendedWrites(text, `${OBJECT.type}/${OBJECT.name}`);
  return encodeSuspendedWrites({ ...state, queues: replace(state.queues) });
}

test('keeps the stored order of a write that is held only in a string', async () => {
  const [, text = ''] = await suspendTwoTabs('none');
  const resume = replaceQueues(text, (queues) => [
    ...queues.slice(1).map((queue) => ({ ...queue, holdCause: HOLD_CAUSE })),
    ...queues.slice(0, 1),
  ]);

  const { client } = await browser.openTab({}, [resume]);
  await browser.waitFor(client.send('a/last=1'));

  expect(listAppliedPayloads()).toEqual(['a/old=1', 'a/new=1', 'a/last=1']);
});

test("sends an ended tab's writes although a shorter copy of them is held", async () => {
  browser.network.setOnline(false);
  const author = await browser.openTab();
  await sendAndFlush(author, 'a/0=1', 'a/1=1');
  const text = author.client.suspend();
  author.crash();
  const adopter = await browser.openTab();
  const resume = replaceQueues(text, (queues) =>
    queues.map((queue) => ({
      ...queue,
      writes: queue.writes.slice(0, 1),
      highestNumber: 1,
      holdCause: HOLD_CAUSE,
    })),
  );
  const { client } = await browser.openTab({}, [resume]);
  adopter.crash();
  browser.network.setOnline(true);

  void client.send('a/last=1').catch(() => undefined);
  await browser.advanceTime(30_000);

  await expectFailure('the log', () =>
    expect(listAppliedPayloads(), 'the log').toContain('a/last=1'),
  );
});

test('without Web Locks, sends a string of which another tab has resumed the middle', async () => {
  browser.storage.hasWebLocks = false;
  browser.network.setOnline(false);
  const { TenureClient } = browser.openPage().library;
  let resume: string[] = [];
  for (const payload of ['a/0=1', 'a/1=1', 'a/2=1']) {
    const author = new TenureClient({ ...CLIENT_OPTIONS, resume });
    void author.send(payload).catch(() => undefined);
    resume = [author.suspend()];
  }
  browser.network.setOnline(true);
  await openSyncedTab();
  const token = () => new Promise<string>(() => undefined);
  const first = await openClient(browser.openPage(), { token, resume });
  await browser.waitFor(first.store.flush());
  const middle = resume.map((text) => replaceQueues(text, (queues) => queues.slice(1, 2)));
  const second = await browser.openTab({}, middle);
  await browser.waitFor(first.store.flush());
  first.crash();
  // The first tab that polls after the lease has expired is the one without writes.
  await browser.advanceTime(2500);
  const resumeSecond = second.freezeAll();
  await browser.advanceTime(1700);
  resumeSecond();

  await browser.advanceTime(30_000);

  await expectFailure('the log', () => expect(listAppliedPayloads(), 'the log').toContain('a/2=1'));
});

test("keeps a string's record beside the prefix that an unload has left in localStorage", async () => {
  browser.network.setOnline(false);
  const author = await browser.openTab();
  browser.storage.fault = 'quota';
  await sendAndFlush(author, 'a/small=1', `a/large=${'x'.repeat(1_100_000)}`);
  author.dispatchEvent('pagehide');
  const resume = [author.client.suspend()];
  author.crash();
  browser.storage.fault = 'none';
  const { client, store } = await browser.openTab();
  await browser.waitFor(store.flush());
  const resumer = await browser.openTab({}, resume);
  await browser.waitFor(resumer.store.flush());
  resumer.crash();
  expect(client.pendingWriteCount).toBe(1);

  browser.network.setOnline(true);
  await browser.advanceTime(30_000);

  const keys = listAppliedPayloads().map((payload) => payload.split('=')[0]);
  expect(keys).toEqual(['a/small', 'a/large']);
});
