import type { Browser, BrowserContext } from 'playwright-core';
import { afterAll, beforeAll, beforeEach, describe, expect, test } from 'vitest';
import { BoardTab, findChromium, INSECURE_HOST, launchChromium } from './board-tab.js';
import { DevCluster } from './dev-cluster.js';

describe.skipIf(findChromium() === undefined)("the whiteboard's unsent edits in Chromium", () => {
  const cluster = new DevCluster();
  let browser: Browser;
  let context: BrowserContext;

  beforeAll(async () => {
    await cluster.start(['--nodes', '1', '--', '--allow-origin', '*']);
    browser = await launchChromium();
  });

  beforeEach(async () => {
    context = await browser.newContext();
    return () => context.close();
  });

  afterAll(async () => {
    await cluster.stop();
    await browser.close();
  });

  function openTab(board: string, hostname = '127.0.0.1'): Promise<BoardTab> {
    const url = Object.assign(new URL(cluster.urls[0] ?? ''), { hostname });
    url.searchParams.set('board', board);
    return BoardTab.open(context, url.href);
  }

  /** Draws a stroke whose Sends are lost, and returns the tab's pending strokes. */
  async function drawIntoDeadSocket(tab: BoardTab): Promise<string[]> {
    await tab.waitUntilConfirmed();
    await tab.page.evaluate(() => {
      WebSocket.prototype.send = () => undefined;
    });
    await tab.drag('Pen', [300, 300], [500, 300]);
    const strokes = await tab.readStrokes('pending');
    expect(strokes).toHaveLength(1);
    return strokes;
  }

  /** Closes the tab once the store has all its pending edits. */
  async function closeWhenSaved({ page }: BoardTab): Promise<void> {
    const pendingCount = Number(/\d+/.exec((await page.textContent('#status')) ?? '')?.[0]);
    const countStoredWrites = async () => {
      const request = indexedDB.open('tenure-client');
      await new Promise((resolve) => (request.onsuccess = resolve));
      const count = request.result.transaction('writes').objectStore('writes').count();
      await new Promise((resolve) => (count.onsuccess = resolve));
      request.result.close();
      return count.result;
    };
    await expect.poll(() => page.evaluate(countStoredWrites)).toBe(pendingCount);
    await page.close();
  }

  test('offers the edits of a long absence, and sends them on request', async () => {
    const author = await openTab('absence');
    const strokes = await drawIntoDeadSocket(author);
    await closeWhenSaved(author);
    await context.clock.setSystemTime(Date.now() + 13 * 3_600_000);

    const tab = await openTab('absence');

    await expect.poll(() => tab.page.textContent('#status')).toMatch(/edits? not delivered/);
    expect(await tab.page.textContent('#held-edits')).toContain('away for too long');
    await tab.page.click('#resend-held');
    await tab.waitUntilConfirmed();
    expect(await tab.readStrokes('confirmed')).toEqual(strokes);
    expect(await tab.page.isHidden('#held-edits')).toBe(true);
    expect(tab.scriptErrors).toEqual([]);
  });

  test("sends a closed tab's edits from a tab that is open", async () => {
    const [other, author] = [await openTab('adoption'), await openTab('adoption')];
    const strokes = await drawIntoDeadSocket(author);

    await closeWhenSaved(author);

    await expect.poll(() => other.readStrokes('confirmed')).toEqual(strokes);
    await other.waitUntilConfirmed();
    expect(other.scriptErrors).toEqual([]);
  });

  test('links to a board that has unsent edits', async () => {
    const board = '<b>left</b> & forgotten';
    const author = await openTab(board);
    const strokes = await drawIntoDeadSocket(author);
    await closeWhenSaved(author);
    const tab = await openTab('another');

    await tab.page.getByRole('link', { name: board }).click();

    await expect.poll(() => tab.readStrokes('confirmed')).toEqual(strokes);
  });

  test('warns for as long as the store fails', async () => {
    const tab = await openTab('quota');
    await tab.waitUntilConfirmed();
    const repairStore = await tab.page.evaluateHandle(() => {
      const put = Reflect.get(IDBObjectStore.prototype, 'put');
      IDBObjectStore.prototype.put = () => {
        throw new DOMException('the disk is full', 'QuotaExceededError');
      };
      return () => void (IDBObjectStore.prototype.put = put);
    });

    await tab.drag('Pen', [300, 300], [500, 300]);

    await expect.poll(() => tab.page.isVisible('#store-warning')).toBe(true);
    expect(await tab.page.textContent('#store-warning')).toContain('the disk is full');
    await repairStore.evaluate((repair) => repair());
    await expect.poll(() => tab.page.isHidden('#store-warning')).toBe(true);
  });

  test('keeps pending edits across a reload on plain HTTP', async () => {
    const tab = await openTab('plain', INSECURE_HOST);
    expect(await tab.page.evaluate(() => isSecureContext)).toBe(false);
    const strokes = await drawIntoDeadSocket(tab);

    await tab.page.reload();

    await expect.poll(() => tab.readStrokes('confirmed')).toEqual(strokes);
    expect(tab.scriptErrors).toEqual([]);
  });
});
