import { TenureClient } from '@tenure/client';
import type { Browser } from 'playwright-core';
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from 'vitest';
import { ByteReader } from '../../../../../clients/typescript/src/bytes.js';
import { encodeCommand } from '../../../../../examples/whiteboard/src/main/page/commands.js';
import { encodeShape } from '../../../../../examples/whiteboard/src/main/page/shapes.js';
import { BoardTab, findChromium, launchChromium } from './board-tab.js';
import { DevCluster } from './dev-cluster.js';

function listFrameTypes(message: Uint8Array): number[] {
  const types: number[] = [];
  for (const reader = new ByteReader(message); reader.hasRemaining(); reader.readBytes()) {
    types.push(reader.readByte());
  }
  return types;
}

describe.skipIf(findChromium() === undefined)('the whiteboard page in Chromium', () => {
  const cluster = new DevCluster();
  let browser: Browser;

  beforeAll(async () => {
    await cluster.start();
    browser = await launchChromium();
  });

  afterAll(async () => {
    await cluster.stop();
    await browser.close();
  });

  async function openTab(
    nodeUrl: string | undefined,
    board: string,
    name: string,
  ): Promise<BoardTab> {
    const tab = await BoardTab.open(
      browser,
      `${nodeUrl ?? ''}/?${new URLSearchParams({ board, name }).toString()}`,
    );
    await tab.waitUntilConfirmed();
    return tab;
  }

  test('shares cursors, notes and votes, and shows markup as text', async () => {
    const markup = '<img src=x onerror=alert(1)>';
    const author = await openTab(cluster.urls[0], markup, markup);
    const reader = await openTab(cluster.urls[1], markup, 'reader');

    await author.addNote([400, 300], markup);
    await author.page.mouse.move(200, 200);
    await reader.page.locator('#confirmed-shapes .note button').click();

    await expect.poll(() => author.page.textContent('#confirmed-shapes .note button')).toBe('▲ 1');
    for (const selector of [
      '#board-name',
      '#confirmed-shapes .note p',
      '.cursor',
      '#participants',
    ]) {
      expect(await reader.page.textContent(selector)).toContain(markup);
    }
    expect(await reader.page.locator('img').count()).toBe(0);
    await author.page.close();
    await expect
      .poll(() => reader.page.locator('#participants li').allTextContents())
      .toEqual(['reader']);
  });

  test('sends no cursor to an empty room, and then a cursor with its stroke', async () => {
    const [SEND, EPHEMERAL] = [2, 4];
    const author = await openTab(cluster.urls[0], 'cursors', 'author');
    const messages: number[][] = [];
    author.page.on('websocket', (socket) =>
      socket.on('framesent', ({ payload }) => messages.push(listFrameTypes(Buffer.from(payload)))),
    );
    await author.page.clock.install();
    await author.page.reload();
    await author.waitUntilConfirmed();

    await author.drag('Pen', [300, 300], [400, 300]);
    await author.waitUntilConfirmed();
    await expect.poll(() => messages.flat()).toContain(SEND);
    expect(messages.flat()).not.toContain(EPHEMERAL);

    const reader = await openTab(cluster.urls[1], 'cursors', 'reader');
    await expect.poll(() => reader.page.locator('.cursor').count()).toBe(1);

    await author.page.clock.pauseAt((await author.page.evaluate(() => Date.now())) + 60_000);
    messages.length = 0;
    await author.page.mouse.move(300, 400);
    await author.page.mouse.down();
    await expect.poll(() => messages.flat()).toContain(SEND);
    messages.length = 0;
    for (let step = 1; step <= 10; step++) {
      await author.page.mouse.move(300 + 10 * step, 400, { steps: 3 });
      await author.page.clock.runFor(33);
    }
    const listCursorMessages = () => messages.filter((types) => types.includes(EPHEMERAL));
    await expect.poll(() => listCursorMessages().length).toBe(10);
    expect(listCursorMessages().filter((types) => !types.includes(SEND))).toEqual([]);
  });

  test('erases a stroke, which the history slider still shows', async () => {
    const tab = await openTab(cluster.urls[2], 'history', 'author');
    await tab.drag('Pen', [300, 300], [500, 300]);
    await tab.waitUntilConfirmed();
    const drawn = await tab.readStrokes('confirmed');
    const sequence = await tab.page.getAttribute('#history', 'max');
    expect(drawn).toHaveLength(1);

    await tab.drag('Eraser', [400, 200], [400, 400]);
    await expect.poll(() => tab.readStrokes('confirmed')).toEqual([]);
    const sliderBox = await tab.page.locator('#history').boundingBox();
    await tab.page.fill('#history', sequence ?? '');
    await expect.poll(() => tab.readStrokes('past')).toEqual(drawn);
    await tab.page.$eval(
      '#history-label',
      (label) => (label.textContent = 'Write 123456789 of 987654321'),
    );
    expect(await tab.page.locator('#history').boundingBox()).toEqual(sliderBox);
    expect(await tab.page.isDisabled('#width')).toBe(true);

    await tab.page.click('#go-live');
    expect(await tab.page.isEnabled('#width')).toBe(true);
    expect(tab.scriptErrors).toEqual([]);
  });

  test('shows the votes that wait for their confirmation', async () => {
    const tab = await openTab(cluster.urls[0], 'pending-votes', 'author');
    await tab.addNote([400, 300], 'idea');
    const button = tab.page.locator('#confirmed-shapes .note button');
    await button.waitFor();
    await tab.page.evaluate(() => void (WebSocket.prototype.send = () => undefined));

    await button.click();
    await button.click();

    expect(await button.textContent()).toBe('▲ 0 (+2 pending)');
    await tab.waitUntilSaved();
    await tab.page.reload();
    await expect.poll(() => button.textContent()).toBe('▲ 2');
  });

  test('keeps a note if Escape or Enter ends a composition', async () => {
    const { page } = await openTab(cluster.urls[0], 'composition', 'author');
    await page.getByText('Note', { exact: true }).click();
    await page.mouse.click(400, 300);
    await page.keyboard.insertText('会議');

    for (const key of ['Escape', 'Enter']) {
      await page.dispatchEvent('#note-editor', 'keydown', { key, isComposing: true });
      await page.dispatchEvent('#note-editor', 'keydown', { key, keyCode: 229 });
    }

    expect(await page.inputValue('#note-editor')).toBe('会議');
    expect(await page.isVisible('#note-editor')).toBe(true);
  });

  test('says that a board has not loaded while the bucket is down', async () => {
    await cluster.setBucketFaults({ outage: 'error' });
    onTestFinished(() => cluster.setBucketFaults({}));
    const { page } = await BoardTab.open(browser, `${cluster.urls[0] ?? ''}/?board=unopened`);

    await expect.poll(() => page.innerText('#loading')).toMatch(/^The board has not loaded: ./);
    expect(await page.isVisible('#loading')).toBe(true);

    await cluster.setBucketFaults({});
    await expect.poll(() => page.isVisible('#loading')).toBe(false);
  });

  test('does not say "Live" while the selected history loads', async () => {
    const tab = await openTab(cluster.urls[0], 'slow-history', 'author');
    await tab.drag('Pen', [300, 300], [500, 300]);
    await tab.waitUntilConfirmed();
    await tab.page.route(
      (url) => url.searchParams.has('at'),
      () => undefined,
    );

    await tab.page.fill('#history', '0');

    expect(await tab.page.textContent('#history-label')).toBe('Loading history');
    await tab.page.click('#go-live');
    expect(await tab.page.textContent('#history-label')).toBe('Live');
  });

  test('asks a failed node for history only once', async () => {
    const tab = await openTab(cluster.urls[0], 'failed-history', 'author');
    let failureCount = 0;
    await tab.page.route(
      (url) => url.origin === cluster.urls[0] && url.searchParams.has('at'),
      (route) => (failureCount++, route.abort()),
    );
    const sequences: string[] = [];
    for (const y of [300, 350, 400]) {
      await tab.drag('Pen', [300, y], [500, y]);
      await tab.waitUntilConfirmed();
      sequences.push((await tab.page.getAttribute('#history', 'max')) ?? '');
    }

    for (const index of [1, 0]) {
      await tab.page.fill('#history', sequences[index] ?? '');
      await expect.poll(() => tab.readStrokes('past')).toHaveLength(index + 1);
    }

    expect(failureCount).toBe(1);
  });

  test.for(['idle', 'busy'])(
    'sends the edits that were pending when the page was reloaded, with an IndexedDB that is %s',
    async (state) => {
      const tab = await openTab(cluster.urls[0], `reload-${state}`, 'author');
      await tab.page.evaluate(async (isBusy) => {
        WebSocket.prototype.send = () => undefined;
        if (isBusy) {
          // This transaction delays every save until the page ends.
          const request = indexedDB.open('tenure-client');
          await new Promise((resolve) => (request.onsuccess = resolve));
          const table = request.result.transaction('queues', 'readwrite').objectStore('queues');
          const repeatRequest = () => (table.count().onsuccess = repeatRequest);
          repeatRequest();
        }
      }, state === 'busy');
      await tab.drag('Pen', [300, 300], [500, 300]);
      const pending = await tab.readStrokes('pending');
      expect(pending).toHaveLength(1);

      await tab.page.reload();

      await expect.poll(() => tab.readStrokes('confirmed')).toEqual(pending);
      await tab.waitUntilConfirmed();
      expect(tab.scriptErrors).toEqual([]);
    },
  );

  test('shows a stroke from the edge of a phone to everyone, and pans and zooms', async () => {
    const desktop = await openTab(cluster.urls[0], 'view', 'desktop');
    const phone = await openTab(cluster.urls[1], 'view', 'phone');
    const stroke = desktop.page.locator('#confirmed-shapes .stroke');
    const measureStroke = () =>
      stroke.evaluate((path) => path.getBoundingClientRect().toJSON() as DOMRect);
    await phone.page.setViewportSize({ width: 390, height: 844 });
    await phone.drag('Move', [200, 650], [200, 300]);
    await phone.drag('Pen', [40, 640], [200, 660]);
    await phone.waitUntilConfirmed();
    await expect
      .poll(() => desktop.readStrokes('confirmed'))
      .toEqual(await phone.readStrokes('confirmed'));
    await expect.poll(async () => (await measureStroke()).bottom).toBeLessThan(700);

    await desktop.drag('Move', [600, 700], [600, 100]);
    await expect.poll(() => desktop.page.getAttribute('#show-all', 'class')).toBe('highlighted');
    await desktop.page.click('#show-all');
    const before = await measureStroke();
    await desktop.page.getByText('Pen', { exact: true }).click();
    await desktop.pinch([640, 400], 100, 200);

    await expect.poll(() => stroke.count()).toBe(1);
    await desktop.waitUntilConfirmed();
    expect((await measureStroke()).width / before.width).toBeCloseTo(2, 1);
    expect([...desktop.scriptErrors, ...phone.scriptErrors]).toEqual([]);
  });

  test('shows the longest note whole, and erases it at its lower edge', async () => {
    const tab = await openTab(cluster.urls[0], 'long-note', 'author');
    await tab.addNote([400, 150], 'Seven! '.repeat(40));
    await tab.waitUntilConfirmed();
    const text = tab.page.locator('#confirmed-shapes .note p');
    expect(await text.evaluate((element) => element.scrollHeight - element.clientHeight)).toBe(0);
    const bottom = await text.evaluate((element) => element.getBoundingClientRect().bottom);
    expect(bottom).toBeGreaterThan(350);

    await tab.drag('Eraser', [300, bottom], [450, bottom]);

    await expect.poll(() => text.count()).toBe(0);
  });

  test('erases a stroke where its curve is drawn, and keeps the note under it', async () => {
    const tab = await openTab(cluster.urls[0], 'curve', 'author');
    const { page } = tab;
    await tab.addNote([400, 250], 'note');
    await page.getByText('Pen', { exact: true }).click();
    await page.mouse.move(400, 260);
    await page.mouse.down();
    await page.mouse.move(480, 340);
    await page.mouse.move(560, 260);
    await page.mouse.up();
    await expect.poll(() => tab.readStrokes('confirmed')).toHaveLength(1);
    await tab.waitUntilConfirmed();

    // The curve's apex lies between the two straight segments.
    await tab.drag('Eraser', [480, 320]);

    await expect.poll(() => page.locator('#confirmed-shapes [data-id]').count()).toBe(1);
    expect(await tab.readStrokes('confirmed')).toEqual([]);
  });

  test('stacks a later stroke on top, whatever the clocks say', async () => {
    const first = await openTab(cluster.urls[0], 'stacking', 'first');
    const second = await openTab(cluster.urls[1], 'stacking', 'second');
    await second.page.clock.setSystemTime(Date.now() - 3_600_000);
    await first.drag('Pen', [300, 300], [500, 300]);
    await expect.poll(() => second.readStrokes('confirmed')).toHaveLength(1);
    await second.page.getByLabel('Blue').click();
    await second.drag('Pen', [400, 200], [400, 400]);

    for (const { page } of [first, second, await openTab(cluster.urls[2], 'stacking', 'third')]) {
      const readColors = () =>
        page.$$eval('#confirmed-shapes .stroke', (paths) =>
          paths.map((path) => path.getAttribute('stroke')),
        );
      await expect.poll(readColors).toEqual(['#1f2937', '#2563eb']);
    }
  });

  test('stores nothing of a stroke that is erased while it is being drawn', async () => {
    const author = await openTab(cluster.urls[0], 'erased', 'author');
    const eraser = await openTab(cluster.urls[1], 'erased', 'eraser');
    await author.page.mouse.move(300, 300);
    await author.page.mouse.down();
    await expect.poll(() => eraser.readStrokes('confirmed')).toHaveLength(1);
    // The author's next points cross the erasure on their way.
    const releaseSends = await author.page.evaluateHandle(() => {
      const send = Reflect.get(WebSocket.prototype, 'send');
      const heldSends: (() => void)[] = [];
      WebSocket.prototype.send = function (data) {
        heldSends.push(() => send.call(this, data));
      };
      return () => {
        WebSocket.prototype.send = send;
        heldSends.forEach((release) => release());
      };
    });
    await author.page.mouse.move(400, 300);
    await expect.poll(() => author.readStrokes('pending')).toHaveLength(1);
    await eraser.drag('Eraser', [300, 250], [300, 350]);
    await expect.poll(() => author.readStrokes('confirmed')).toEqual([]);

    await releaseSends.evaluate((release) => release());
    await author.page.mouse.move(500, 300, { steps: 10 });
    await author.page.mouse.up();

    await author.waitUntilConfirmed();
    const response = await fetch(`${cluster.urls[0] ?? ''}/objects/board/erased/shapes`);
    expect(await response.json()).toEqual({});
    expect(await author.page.isHidden('#notice')).toBe(true);
  });

  test('erases the strokes that it crosses among 10,000, and no others', async () => {
    const client = new TenureClient({ urls: cluster.urls, type: 'board', name: 'large' });
    onTestFinished(() => client.close());
    const writes = Array.from({ length: 10_000 }, (_, index) => {
      const [x, y] = [300 + 10 * (index % 100), 100 + 7 * Math.floor(index / 100)];
      const points = Array.from({ length: 48 }, (_, step) => ({ x: x + (step % 2), y: y + step }));
      const stroke = encodeShape({ kind: 'stroke', color: '#000000', width: 2, points });
      return client.send(encodeCommand('putShape', `stroke-${index}`, stroke));
    });
    await Promise.all(writes);
    const { owner } = await cluster.locateObject('board/large');
    const forwarderUrl = cluster.urls.find((url) => url !== owner.url);
    const tab = await openTab(forwarderUrl, 'large', 'author');
    const strokes = tab.page.locator('#confirmed-shapes .stroke');
    await expect.poll(() => strokes.count()).toBe(10_000);
    const ends = await tab.page
      .locator('#cursors')
      .evaluate((svg: SVGSVGElement) =>
        [250, 1350]
          .map((x) => new DOMPoint(x, 103).matrixTransform(svg.getScreenCTM() ?? {}))
          .map(({ x, y }) => [x, y] as const),
      );

    const dragMillis = await tab.drag('Eraser', ends[0] ?? [0, 0], ...ends.slice(1));
    console.info(`erasing took ${Math.round(dragMillis)} ms`);

    await tab.waitUntilConfirmed();
    await expect.poll(() => strokes.count()).toBe(9900);
  });

  /**
   * Starts an outage with one tab on a board's owner and one on another node. The load of the large
   * board can start a move, which an outage stalls, so this board must be too new to be moved.
   */
  async function startOutageWithTabs() {
    const MIN_RESIDENCE_MILLIS = 15_000;
    for (let attempt = 0; ; attempt++) {
      const [board, startMillis] = [`crash-${attempt}`, performance.now()];
      const { owner } = await cluster.locateObject(`board/${board}/shapes`);
      const survivorUrl = cluster.urls.find((url) => url !== owner.url);
      const tabs = await Promise.all([
        openTab(owner.url, board, 'first'),
        openTab(survivorUrl, board, 'second'),
      ]);
      await cluster.setBucketFaults({ outage: 'error' });
      if (performance.now() - startMillis < MIN_RESIDENCE_MILLIS) {
        return { board, owner, survivorUrl, tabs };
      }
      await cluster.setBucketFaults({});
    }
  }

  test('keeps every stroke when the owner and its disk are lost in a bucket outage', async () => {
    const { board, owner, survivorUrl, tabs } = await startOutageWithTabs();
    const [onOwner] = tabs;
    const drawInBothTabs = (y: number) =>
      Promise.all(
        tabs.map((tab, index) => tab.drag('Pen', [200, y + 20 * index], [500, y], [700, y + 50])),
      );

    await drawInBothTabs(200);
    await Promise.all(tabs.map((tab) => tab.waitUntilConfirmed()));
    await expect.poll(() => onOwner.readStrokes('confirmed')).toHaveLength(2);

    const openedInOutage = await BoardTab.open(browser, `${owner.url}/?board=inactive`);
    await openedInOutage.drag('Pen', [200, 200], [300, 300]);
    expect(await openedInOutage.readStrokes('pending')).toHaveLength(1);

    cluster.crashNodeAndWipeDisk(owner);
    await drawInBothTabs(400);
    const pending = (await Promise.all(tabs.map((tab) => tab.readStrokes('pending')))).flat();
    const expected = [...(await onOwner.readStrokes('confirmed')), ...pending].sort();
    expect(pending).toHaveLength(2);
    await cluster.setBucketFaults({});

    for (const tab of [...tabs, await openTab(survivorUrl, board, 'third')]) {
      await tab.waitUntilConfirmed();
      await expect.poll(() => tab.readStrokes('confirmed')).toEqual(expected);
      expect(await tab.readStrokes('pending')).toEqual([]);
      expect(cluster.getNode(await tab.page.textContent('#owner')).name).not.toBe(owner.name);
      expect(await tab.page.isHidden('#notice')).toBe(true);
      expect(tab.scriptErrors).toEqual([]);
    }
    await expect.poll(() => openedInOutage.readStrokes('confirmed')).toHaveLength(1);
    // The tab's own node is dead, so this is a cross-origin request.
    await onOwner.page.fill('#history', '1');
    await expect.poll(() => onOwner.readStrokes('past')).toHaveLength(1);
  });
});
