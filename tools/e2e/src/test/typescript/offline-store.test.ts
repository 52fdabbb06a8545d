import { execFile } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { promisify } from 'node:util';
import type { OfflineStore, TenureClient } from '@tenure/client';
import type { Browser, BrowserContext, Page } from 'playwright-core';
import { afterAll, beforeAll, beforeEach, describe, expect, test } from 'vitest';
import { findChromium, launchChromium } from './board-tab.js';
import { DevCluster, findFreePortRange, TENURE_COMMAND } from './dev-cluster.js';
import { openLibraryPage } from './library-page.js';

/** The page's global variables. */
declare const client: TenureClient;
declare const store: OfflineStore;

describe.skipIf(findChromium() === undefined)('the offline store in Chromium', () => {
  const cluster = new DevCluster();
  let browser: Browser;
  let context: BrowserContext;
  let nodeUrl: string;
  let closedUrl: string;
  let boardCount = 0;
  let name: string;

  beforeAll(async () => {
    await cluster.start(['--nodes', '1']);
    browser = await launchChromium();
    nodeUrl = cluster.urls[0] ?? '';
    closedUrl = `http://127.0.0.1:${await findFreePortRange()}`;
  });

  beforeEach(async () => {
    name = `board-${++boardCount}`;
    context = await browser.newContext();
    return () => context.close();
  });

  afterAll(async () => {
    await cluster.stop();
    await browser.close();
  });

  async function openTab(network: 'online' | 'offline', principal = 'anonymous'): Promise<Page> {
    const page = await openLibraryPage(context, nodeUrl);
    const urls = [network === 'online' ? nodeUrl : closedUrl];
    await page.evaluate(
      async (options) => {
        const store = await tenure.OfflineStore.open(options);
        Object.assign(window, { store, client: new tenure.TenureClient({ ...options, store }) });
      },
      { urls, type: 'board', name, principal },
    );
    if (network === 'online') {
      await page.evaluate(async () => {
        await Promise.allSettled(client.resumedWrites);
        await client.getMirror('counter/').waitUntilSynced();
      });
    }
    return page;
  }

  /** Queues increments of the counter `id`, and returns whether the store has saved them. */
  function queueIncrements(page: Page, id: string, count = 1): Promise<boolean> {
    return page.evaluate(
      ({ id, count }) => {
        void Promise.allSettled(Array.from({ length: count }, () => client.send(`\x04\x01${id}`)));
        return store.flush();
      },
      { id, count },
    );
  }

  async function waitUntilConfirmed(page: Page): Promise<void> {
    await page.waitForFunction(() => client.pendingWriteCount === 0, null, { polling: 20 });
    await page.evaluate(() => store.flush());
  }

  function readCounters(page: Page): Promise<Record<string, string>> {
    return page.evaluate(() =>
      Object.fromEntries(
        Array.from(
          client.getMirror('counter/').entries,
          ([key, value]) => [key.slice(-1), tenure.decodeText(value)] as const,
        ),
      ),
    );
  }

  function readResumedReplies(page: Page): Promise<string[]> {
    return page.evaluate(async () =>
      (await Promise.all(client.resumedWrites)).map(({ reply }) => tenure.decodeText(reply)),
    );
  }

  async function crashTab(page: Page): Promise<void> {
    const crash = page.waitForEvent('crash');
    (await context.newCDPSession(page)).send('Page.crash').catch(() => undefined);
    await crash;
    await page.close();
  }

  test("erases a deleted object's data in all tabs, and keeps that of its successor", async () => {
    const online = await openTab('online');
    await queueIncrements(online, 'a');
    await waitUntilConfirmed(online);
    const offline = await openTab('offline');
    await queueIncrements(offline, 'a');
    const adminOption = `--admin-url=${cluster.nodes[0]?.adminUrl ?? ''}`;

    await promisify(execFile)(TENURE_COMMAND, ['delete', adminOption, `board/${name}`]);

    await expect.poll(() => offline.evaluate(() => client.status)).toBe('closed');
    const readRecord = () =>
      online.evaluate((key) => localStorage.getItem(key), `tenure-client/deleted/board/${name}`);
    const record = await readRecord();
    expect(record).toMatch(/"generation":\d/);
    const successor = await openTab('online');
    expect(
      await successor.evaluate(() => client.resumedWrites.length + client.listHeldWrites().length),
    ).toBe(0);
    await queueIncrements(successor, 'b');
    await waitUntilConfirmed(successor);
    expect(await readCounters(await openTab('offline'))).toEqual({ b: '1' });
    // A Welcome with the deleted object's generation would have withdrawn the record.
    expect(await readRecord()).toEqual(record);
  });

  test('restores the mirror offline after a crash, and later applies each edit once', async () => {
    const first = await openTab('online');
    await queueIncrements(first, 'a');
    await waitUntilConfirmed(first);
    await crashTab(first);

    const second = await openTab('offline');
    expect(await readCounters(second)).toEqual({ a: '1' });
    await queueIncrements(second, 'a', 2);
    await crashTab(second);
    const third = await openTab('offline');
    await queueIncrements(third, 'b');
    expect(await third.evaluate(() => client.listPendingPayloads().length)).toBe(3);
    await third.evaluate(() => client.close());

    const fourth = await openTab('online');
    expect(await readResumedReplies(fourth)).toEqual(['2', '3', '1']);
    expect(await readCounters(fourth)).toEqual({ a: '3', b: '1' });
  });

  test('loses nothing when a tab crashes while it sends a backlog beyond the window', async () => {
    const writeCount = 10_000;
    const offline = await openTab('offline');
    await queueIncrements(offline, 'a', writeCount);
    await crashTab(offline);
    const sender = await openLibraryPage(context, nodeUrl);
    await sender.evaluate(
      async (options) => {
        const store = await tenure.OfflineStore.open(options);
        const { resumedWrites } = new tenure.TenureClient({ ...options, store });
        await resumedWrites[0];
        // From here on the disk is stalled, so the confirmations are not saved.
        IDBObjectStore.prototype.getAllKeys = () => ({}) as IDBRequest<IDBValidKey[]>;
        await resumedWrites[4095];
      },
      { urls: [nodeUrl], type: 'board', name, principal: 'anonymous' },
    );
    await crashTab(sender);

    const successor = await openTab('online');

    expect((await readResumedReplies(successor)).at(-1)).toBe(String(writeCount));
  });

  test('adopts no write of a running tab or of another principal, and each once', async () => {
    const author = await openTab('offline');
    await queueIncrements(author, 'a');
    const bystander = await openTab('online');
    expect(await readResumedReplies(bystander)).toEqual([]);
    // A connected tab would adopt the write a second after the crash, ahead of the new ones.
    await bystander.close();
    await crashTab(author);
    expect(await readResumedReplies(await openTab('online', 'other'))).toEqual([]);

    const tabs = await Promise.all([openTab('online'), openTab('online')]);

    expect((await Promise.all(tabs.map(readResumedReplies))).flat()).toEqual(['1']);
  });

  test("a client takes over the writes of its page's unused store", async () => {
    const page = await openTab('offline');
    await queueIncrements(page, 'a');

    await page.evaluate(
      async (options) => {
        client.close();
        await tenure.OfflineStore.open(options);
        const store = await tenure.OfflineStore.open(options);
        Object.assign(window, { store, client: new tenure.TenureClient({ ...options, store }) });
      },
      { urls: [nodeUrl], type: 'board', name, principal: 'anonymous' },
    );

    expect(await readResumedReplies(page)).toEqual(['1']);
  });

  test('keeps one exact mirror while several tabs write', async () => {
    const tabs = await Promise.all([openTab('online'), openTab('online'), openTab('online')]);
    await Promise.all(
      tabs.map(async (tab) => {
        for (const id of 'abcdefghijabc') {
          await queueIncrements(tab, id);
        }
        await waitUntilConfirmed(tab);
      }),
    );
    await Promise.all(tabs.map((tab) => tab.close()));

    const stored = await readCounters(await openTab('offline'));

    expect(stored).toMatchObject({ a: '6', j: '3' });
    expect(stored).toEqual(await readCounters(await openTab('online', 'other')));
  });

  test('opens the database of version 1 whole', async () => {
    // The library of 879ae66 wrote it in Chromium, against another cluster.
    const path = join(import.meta.dirname, '../resources/offline-store-version-1.json');
    const loader = await openLibraryPage(context, nodeUrl);
    await loader.evaluate(
      async (text) => {
        const { tables } = JSON.parse(text, (_, value: { bytes?: number[] }) =>
          value.bytes ? Uint8Array.from(value.bytes) : value,
        ) as { tables: Record<string, [IDBValidKey, unknown][]> };
        const request = indexedDB.open('tenure-client', 1);
        request.onupgradeneeded = () => {
          for (const [tableName, rows] of Object.entries(tables)) {
            const table = request.result.createObjectStore(tableName);
            rows.forEach(([key, value]) => table.put(value, key));
          }
        };
        await new Promise((resolve) => (request.onsuccess = resolve));
        request.result.close();
      },
      readFileSync(path, 'utf8'),
    );

    name = 'unvisited';
    expect(await readResumedReplies(await openTab('online'))).toEqual(['1']);
    name = 'visited';
    const offline = await openTab('offline');
    expect(await readCounters(offline)).toEqual({ a: '2' });
    await crashTab(offline);
    const online = await openTab('online');
    const heldWrites = await online.evaluate(() =>
      client
        .listHeldWrites()
        .map(({ payload, error }) => `${tenure.decodeText(payload).slice(2)} ${error.outcome}`),
    );
    // A tab of version 1 may have sent all of them since the upgrade.
    expect(heldWrites).toEqual(['b unknown', 'c unknown', 'd unknown']);
  });

  test('saves its writes again after the browser has cleared the site data', async () => {
    const tab = await openTab('offline');
    await queueIncrements(tab, 'a');
    const session = await context.newCDPSession(tab);

    await session.send('Storage.clearDataForOrigin', {
      origin: nodeUrl,
      storageTypes: 'indexeddb',
    });

    await expect.poll(() => tab.evaluate(() => store.flush())).toBe(true);
    await queueIncrements(tab, 'a');
    await crashTab(tab);
    expect(await readResumedReplies(await openTab('online'))).toEqual(['1', '2']);
  });

  test('continues without the store after a failed save', async () => {
    const tab = await openTab('online');
    await tab.evaluate(() => {
      IDBObjectStore.prototype.put = () => {
        throw new DOMException('the disk is full', 'QuotaExceededError');
      };
    });

    expect(await queueIncrements(tab, 'a', 2)).toBe(false);

    await waitUntilConfirmed(tab);
    expect(await readCounters(tab)).toEqual({ a: '2' });
  });
});
