import { TenureClient } from '@tenure/client';
import type { Browser, BrowserContext, WebSocketRoute } from 'playwright-core';
import { afterAll, beforeAll, beforeEach, describe, expect, test } from 'vitest';
import { DIVERGED, encodeFrame } from '../../../../../clients/typescript/test/scripted-server.js';
import { BoardTab, findChromium, INSECURE_HOST, launchChromium } from './board-tab.js';
import { encodeCommand } from '../../../../../examples/whiteboard/src/main/page/commands.js';
import {
  encodeShape,
  getStackingLevel,
} from '../../../../../examples/whiteboard/src/main/page/shapes.js';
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
    await expect.poll(() => tab.page.textContent('#status')).toMatch(/confirmed|in another tab/);
    await tab.page.evaluate(() => {
      WebSocket.prototype.send = () => undefined;
    });
    await tab.drag('Pen', [300, 300], [500, 300]);
    const strokes = await tab.readStrokes('pending');
    expect(strokes).toHaveLength(1);
    return strokes;
  }

  /** Closes the tab once the store has all its pending edits. */
  async function closeWhenSaved(tab: BoardTab): Promise<void> {
    await tab.waitUntilSaved();
    await tab.page.close();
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

  test('continues a stroke whose first writes are held while it is drawn', async () => {
    const author = await openTab('held-stroke');
    await drawIntoDeadSocket(author);
    await closeWhenSaved(author);
    await context.clock.setSystemTime(Date.now() + 13 * 3_600_000);
    let isOnline = false;
    await context.routeWebSocket(/objects/, (route) =>
      isOnline ? route.connectToServer() : route.close(),
    );
    const tab = await openTab('held-stroke');
    const { page } = tab;
    await page.waitForSelector('#toolbar:enabled');
    await page.mouse.move(300, 400);
    await page.mouse.down();
    isOnline = true;
    await expect.poll(() => page.isVisible('#held-edits')).toBe(true);

    await page.mouse.move(600, 400, { steps: 3 });
    await page.mouse.up();

    const stroke = page.locator('#confirmed-shapes .stroke');
    // From the press to the release, within 50 pixels.
    await expect.poll(async () => (await stroke.boundingBox())?.width).toBeCloseTo(300, -2);
    await page.click('#resend-held');
    await expect.poll(() => tab.readStrokes('confirmed')).toHaveLength(3);
    expect(tab.scriptErrors).toEqual([]);
  });

  /** Returns a tab that holds the points of a blue stroke whose start the board has lost. */
  async function holdPointsOfLostStroke(board: string) {
    const routes: WebSocketRoute[] = [];
    let dropsMessages = false;
    const sendFilter = { isDropping: false, droppedCount: 0 };
    await context.routeWebSocket(/objects/, (route) => {
      const [SEND, PING, server] = [2, 6, route.connectToServer()];
      route.onMessage((message) => {
        if (sendFilter.isDropping && message[0] === SEND) {
          sendFilter.droppedCount++;
        } else if (!dropsMessages || message[0] === PING) {
          server.send(message);
        } else {
          routes.push(route);
        }
      });
    });
    const tab = await openTab(board);
    const { page } = tab;
    const stroke = page.locator('#confirmed-shapes .stroke');
    await tab.waitUntilConfirmed();
    await page.getByLabel('Blue').click();
    await page.mouse.move(300, 400);
    await page.mouse.down();
    const id = await stroke.getAttribute('data-id');
    await tab.waitUntilConfirmed();
    dropsMessages = true;
    await page.mouse.move(600, 400, { steps: 3 });
    await page.mouse.up();
    await fetch(`${cluster.urls[0] ?? ''}/objects/board/${board}/shapes/${id ?? ''}`, {
      method: 'DELETE',
    });
    await expect
      .poll(() => {
        routes
          .splice(0)
          .forEach((route) =>
            route.send(Buffer.from(encodeFrame(DIVERGED, { epoch: 0, sequence: 0 }))),
          );
        return page.isVisible('#held-edits');
      })
      .toBe(true);
    dropsMessages = false;
    await page.waitForSelector('#status[data-state=held]');
    return { tab, stroke, sendFilter };
  }

  test('keeps the resent points of a lost stroke if the page ends before the answers', async () => {
    const { tab, sendFilter } = await holdPointsOfLostStroke('lost-start-closed');
    sendFilter.isDropping = true;
    await tab.page.click('#resend-held');
    // A resent write is saved before its Send.
    await expect.poll(() => sendFilter.droppedCount).toBeGreaterThan(0);
    await tab.page.close();
    sendFilter.isDropping = false;

    const next = await openTab('lost-start-closed');
    await next.waitUntilConfirmed();

    const stroke = next.page.locator('#confirmed-shapes .stroke');
    await expect.poll(() => stroke.count()).toBe(1);
    expect((await stroke.boundingBox())?.width).toBeCloseTo(200, -2);
    expect(await stroke.getAttribute('stroke')).toBe('#2563eb');
    expect(next.scriptErrors).toEqual([]);
  });

  test('resends the held points of a stroke whose start the board has lost', async () => {
    const { tab, stroke } = await holdPointsOfLostStroke('lost-start');

    await tab.page.click('#resend-held');

    await tab.waitUntilConfirmed();
    await expect.poll(() => stroke.count()).toBe(1);
    // From the first held point to the release, within 50 pixels.
    expect((await stroke.boundingBox())?.width).toBeCloseTo(200, -2);
    expect(await stroke.getAttribute('stroke')).toBe('#2563eb');
    expect(tab.scriptErrors).toEqual([]);
  });

  test('keeps the points of a lost stroke held while their replacement is refused', async () => {
    // The page has no setting for the queue's limit.
    await context.route(/main\.js/, async (route) => {
      const response = await route.fetch();
      await route.fulfill({
        response,
        body: (await response.text()).replace(
          /maxPendingBytes ?\?\?/,
          '$& { valueOf: () => globalThis.isQueueFull ? 0 : Infinity } ??',
        ),
      });
    });
    const { tab, stroke } = await holdPointsOfLostStroke('full-queue');
    await tab.page.evaluate('globalThis.isQueueFull = true');

    await tab.page.click('#resend-held');

    await expect.poll(() => tab.page.textContent('#notice')).toContain('maxPendingBytes');
    await tab.page.evaluate('globalThis.isQueueFull = false');
    await tab.page.click('#resend-held');
    await expect.poll(() => stroke.count()).toBe(1);
  });

  test('stacks a replacement above its lost stroke after a reload', async () => {
    const { tab } = await holdPointsOfLostStroke('lost-start-level');
    await closeWhenSaved(tab);
    const next = await openTab('lost-start-level');

    await next.page.click('#resend-held');

    const id = await next.page.locator('#confirmed-shapes .stroke').getAttribute('data-id');
    expect(getStackingLevel(id ?? '')).toBe(2);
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

  test('sends the edits of two closed tabs on plain HTTP', async () => {
    const authors = [
      await openTab('closed', INSECURE_HOST),
      await openTab('closed', INSECURE_HOST),
    ];
    const strokes: string[] = [];
    for (const author of authors) {
      strokes.push(...(await drawIntoDeadSocket(author)));
    }
    await Promise.all(
      authors.flatMap(({ page }) => [
        page.waitForEvent('close'),
        page.close({ runBeforeUnload: true }),
      ]),
    );

    const tab = await openTab('closed', INSECURE_HOST);

    await expect.poll(() => tab.readStrokes('confirmed')).toEqual(strokes.sort());
  });

  test('sends the edits of a crashed tab on plain HTTP', async () => {
    const author = await openTab('crashed', INSECURE_HOST);
    const strokes = await drawIntoDeadSocket(author);
    await author.waitUntilSaved();
    const crash = author.page.waitForEvent('crash');
    (await context.newCDPSession(author.page)).send('Page.crash').catch(() => undefined);
    await crash;
    await author.page.close();

    const tab = await openTab('crashed', INSECURE_HOST);

    await tab.waitUntilConfirmed();
    expect(await tab.readStrokes('confirmed')).toEqual(strokes);
  });

  test('sends the edits that an earlier version of the page has left on plain HTTP', async () => {
    const tab = await openTab('suspended', INSECURE_HOST);
    const author = new TenureClient({ urls: cluster.urls, type: 'board', name: 'suspended' });
    const note = encodeShape({ kind: 'note', origin: { x: 0, y: 0 }, text: 'earlier' });
    author.send(encodeCommand('putShape', 'note', note)).catch(() => undefined);
    await tab.page.evaluate(
      (text) => localStorage.setItem('["board","suspended","anonymous"]1/000000/0.5', text),
      author.suspend(),
    );

    await tab.page.reload();

    expect(await tab.page.textContent('#confirmed-shapes .note p')).toBe('earlier');
  });

  test("counts another tab's unsent edits in the status", async () => {
    const [other, author] = [await openTab('two-tabs'), await openTab('two-tabs')];

    await drawIntoDeadSocket(author);

    await expect.poll(() => other.page.textContent('#status')).toMatch(/\d+ unsent in another tab/);
  });

  test('shows that the board is silent, and a pending note as faint', async () => {
    const tab = await openTab('silent');
    await tab.waitUntilConfirmed();
    await tab.page.evaluate(() => {
      // Only Pings reach the node, as if the board's owner were paused.
      const [PING, send] = [6, Reflect.get(WebSocket.prototype, 'send')];
      WebSocket.prototype.send = function (data) {
        if ((data as Uint8Array)[0] === PING) send.call(this, data);
      };
    });

    await expect.poll(() => tab.page.textContent('#history-label')).toBe('Not live');

    await tab.addNote([400, 300], 'pending');
    const note = tab.page.locator('#pending-shapes .note');
    expect(await note.evaluate((element) => getComputedStyle(element).opacity)).toBe('0.5');
  });

  test('keeps a long note whole, also across a reload while it is typed', async () => {
    const text = `a${'😀'.repeat(200)}`;
    const { page } = await openTab('draft');
    await page.waitForSelector('#toolbar:enabled');
    await page.getByText('Note', { exact: true }).click();
    await page.mouse.click(400, 300);
    await page.keyboard.insertText(text);
    expect(await page.inputValue('#note-editor')).toBe(text);

    await page.reload();

    await expect.poll(() => page.textContent('#status')).toBe('Note not sent yet');
    await page.keyboard.press('Enter');
    expect(await page.textContent('#confirmed-shapes .note p')).toBe(text);
  });

  test('keeps the note under a stroke that is erased twice', async () => {
    await context.clock.install();
    const [first, second] = [await openTab('eraser'), await openTab('eraser')];
    await first.waitUntilConfirmed();
    await first.addNote([400, 300], 'note');
    await first.drag('Pen', [430, 330]);
    await expect.poll(() => second.readStrokes('confirmed')).toHaveLength(1);
    await first.waitUntilConfirmed();
    await context.clock.pauseAt((await first.page.evaluate(() => Date.now())) + 60_000);

    for (const tab of [first, first, second]) {
      await tab.drag('Eraser', [430, 330]);
      await expect.poll(() => second.readStrokes('confirmed')).toEqual([]);
      expect(await tab.page.locator('#confirmed-shapes .note:not(.erasing)').count()).toBe(1);
    }

    await context.clock.fastForward(2000);
    await context.clock.resume();
    await second.drag('Eraser', [430, 330]);
    await expect.poll(() => first.page.locator('.note').count()).toBe(0);
  });

  test('shortens a long display name, and reports an invalid board name', async () => {
    const { page } = await BoardTab.open(
      context,
      `${cluster.urls[0] ?? ''}/?name=${'😀'.repeat(40)}`,
    );
    await expect.poll(() => page.textContent('#participants')).toBe(`${'😀'.repeat(31)}…`);

    const invalid = await openTab('..');
    await expect.poll(() => invalid.page.textContent('#status')).toBe('Disconnected');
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
