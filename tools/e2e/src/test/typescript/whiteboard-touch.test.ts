import { TenureClient } from '@tenure/client';
import type { Browser } from 'playwright-core';
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from 'vitest';
import { BoardTab, findChromium, launchChromium, type Coordinates } from './board-tab.js';
import { DevCluster } from './dev-cluster.js';

const NOTE_CENTER: Coordinates = [150, 340];

/** Sends touch events with chosen timestamps, so that no test depends on the machine's speed. */
type SendTouches = (
  type: 'touchStart' | 'touchMove' | 'touchEnd' | 'touchCancel',
  fingers: Coordinates[],
  delayMillis?: number,
) => Promise<void>;

describe.skipIf(findChromium() === undefined)('the whiteboard page on a phone', () => {
  const cluster = new DevCluster();
  let browser: Browser;

  beforeAll(async () => {
    await cluster.start(['--nodes', '1']);
    browser = await launchChromium();
  });

  afterAll(async () => {
    await cluster.stop();
    await browser.close();
  });

  async function openBoardWithNote(board: string) {
    const tab = await BoardTab.open(browser, `${cluster.urls[0] ?? ''}/?board=${board}`, {
      viewport: { width: 390, height: 844 },
      hasTouch: true,
      isMobile: true,
    });
    const { page } = tab;
    const session = await page.context().newCDPSession(page);
    let timestamp = Date.now() / 1000;
    const sendTouches: SendTouches = async (type, fingers, delayMillis = 20) => {
      timestamp += delayMillis / 1000;
      const touchPoints = fingers.map(([x, y], id) => ({ id, x, y }));
      await session.send('Input.dispatchTouchEvent', { type, touchPoints, timestamp });
    };
    const selectTool = (tool: string) => page.getByText(tool, { exact: true }).click();
    const drag = async (tool: string, start: Coordinates, ...rest: Coordinates[]) => {
      await selectTool(tool);
      await sendTouches('touchStart', [start], 1000);
      for (const finger of rest) {
        await sendTouches('touchMove', [finger], 200);
      }
      await sendTouches('touchEnd', []);
    };
    const countShapes = (kind: string) => page.locator(`#confirmed-shapes .${kind}`).count();
    await tab.waitUntilConfirmed();
    await drag('Note', [80, 300]);
    await expect.poll(() => page.locator('#note-editor:focus').count()).toBe(1);
    await page.keyboard.insertText('note');
    await page.keyboard.press('Enter');
    await expect.poll(() => countShapes('note')).toBe(1);
    return { tab, page, sendTouches, selectTool, drag, countShapes };
  }

  test('makes no write in a pinch with any tool', async () => {
    const { tab, page, sendTouches, selectTool, drag } = await openBoardWithNote('pinch');
    const locateCenter = async (selector: string): Promise<Coordinates> => {
      const box = await page.locator(`#confirmed-shapes .note ${selector}`).boundingBox();
      return box ? [box.x + box.width / 2, box.y + box.height / 2] : [NaN, NaN];
    };

    for (const tool of ['Pen', 'Eraser', 'Note']) {
      await selectTool(tool);
      for (const target of ['p', 'button']) {
        // The first finger rests, or moves a little, before the second arrives.
        for (const [delayMillis, offset] of [
          [1000, 2],
          [100, 20],
          [600, 30],
        ] as const) {
          const [x, y] = await locateCenter(target);
          const first: Coordinates = [x, y + offset];
          await sendTouches('touchStart', [[x, y]], 1000);
          await sendTouches('touchMove', [first], delayMillis);
          await sendTouches('touchStart', [first, [x, y + 150]]);
          await sendTouches('touchMove', [first, [x, y + 155]]);
          await sendTouches('touchEnd', []);
        }
      }
      await sendTouches('touchStart', [await locateCenter('p')], 1000);
      await sendTouches('touchCancel', []);
      expect(await page.isHidden('#note-editor')).toBe(true);
    }
    await drag('Pen', await locateCenter('button'));

    // Writes are applied in order, so the vote is the second write only if no pinch made one.
    await expect.poll(() => page.textContent('#confirmed-shapes .note button')).toBe('▲ 1');
    await tab.waitUntilConfirmed();
    expect(await page.textContent('#position')).toMatch(/\.2$/);
    expect(await page.locator('.stroke, .erasing').count()).toBe(0);
    expect(tab.scriptErrors).toEqual([]);
  });

  test('undoes the stroke of a pinch whose second finger is late', async () => {
    const { sendTouches, selectTool, countShapes } = await openBoardWithNote('late-pinch');
    await selectTool('Pen');
    await sendTouches('touchStart', [[100, 500]], 1000);
    await sendTouches('touchMove', [[100, 580]], 600);
    await expect.poll(() => countShapes('stroke')).toBe(1);

    await sendTouches('touchStart', [
      [100, 580],
      [200, 580],
    ]);
    await sendTouches('touchMove', [
      [100, 580],
      [260, 580],
    ]);
    await sendTouches('touchEnd', []);

    await expect.poll(() => countShapes('stroke')).toBe(0);
    expect(await countShapes('note')).toBe(1);
  });

  test('keeps a stroke straight while people join and the header grows', async () => {
    const { tab, page, sendTouches, selectTool } = await openBoardWithNote('join');
    const boardBox = await page.locator('#board').boundingBox();
    await selectTool('Pen');
    await sendTouches('touchStart', [[50, 500]], 1000);
    await sendTouches('touchMove', [[150, 500]], 600);

    for (const displayName of ['First guest', 'Second guest', 'Third guest', 'Fourth guest']) {
      const client = new TenureClient({
        urls: cluster.urls,
        type: 'board',
        name: 'join',
        parameters: { displayName },
      });
      onTestFinished(() => client.close());
    }
    await expect.poll(() => page.locator('#participants li').count()).toBe(5);
    expect(await page.locator('#board').boundingBox()).toEqual(boardBox);
    await page.locator('#status').evaluate(async (status) => {
      status.style.height = '90px';
      await new Promise((resolve) => new ResizeObserver(resolve).observe(status));
    });
    await sendTouches('touchMove', [[250, 500]]);
    await sendTouches('touchEnd', []);

    await tab.waitUntilConfirmed();
    const stroke = page.locator('#confirmed-shapes .stroke');
    expect(await stroke.evaluate((path: SVGPathElement) => path.getBBox().height)).toBe(0);
  });

  test('votes once with each tool but the eraser, and repeatedly from the keyboard', async () => {
    const { tab, page, selectTool } = await openBoardWithNote('votes');
    const button = page.locator('#confirmed-shapes .note button');
    for (const tool of ['Pen', 'Note', 'Move']) {
      await selectTool(tool);
      await button.tap();
      await button.click();
    }
    await button.focus();
    await page.keyboard.press('Enter');
    await tab.waitUntilConfirmed();

    await page.keyboard.press('Space');

    await tab.waitUntilConfirmed();
    expect(await button.textContent()).toBe('▲ 8');

    await selectTool('Eraser');
    await button.click();

    await expect.poll(() => button.count()).toBe(0);
    await page.click('#undo');
    await expect.poll(() => button.textContent()).toBe('▲ 8');
  });

  test('keeps the note under an eraser that narrowly misses a stroke', async () => {
    const { tab, drag, countShapes } = await openBoardWithNote('miss');
    const [x, y] = NOTE_CENTER;
    await drag('Pen', [x - 50, y], [x + 20, y]);

    await drag('Eraser', [x, y - 6]);
    await drag('Eraser', [x, y - 15]);
    await tab.waitUntilConfirmed();
    expect([await countShapes('stroke'), await countShapes('note')]).toEqual([1, 1]);
    await drag('Eraser', [x, y]);

    await expect.poll(() => countShapes('stroke')).toBe(0);
    expect(await countShapes('note')).toBe(1);
  });

  test('ignores an undo during a stroke, and knows the shortcut of a Cyrillic layout', async () => {
    const { tab, page, selectTool, countShapes } = await openBoardWithNote('shortcut');
    await selectTool('Pen');
    await page.mouse.move(50, 500);
    await page.mouse.down();
    await page.mouse.move(150, 550, { steps: 3 });
    await page.keyboard.press('Control+z');
    await page.mouse.up();
    await tab.waitUntilConfirmed();
    await expect.poll(() => countShapes('stroke')).toBe(1);
    expect(await countShapes('note')).toBe(1);

    await page.dispatchEvent('body', 'keydown', { key: 'я', code: 'KeyZ', ctrlKey: true });

    await expect.poll(() => countShapes('stroke')).toBe(0);
  });

  test('saves a note at the edge of the screen where its input was', async () => {
    const { page, drag, countShapes } = await openBoardWithNote('edge');
    await drag('Note', [360, 500]);
    await expect.poll(() => page.locator('#note-editor:focus').count()).toBe(1);
    const inputBox = await page.locator('#note-editor').boundingBox();
    await page.keyboard.insertText('edge');
    await page.keyboard.press('Enter');

    await expect.poll(() => countShapes('note')).toBe(2);
    const noteBox = await page
      .locator('#confirmed-shapes .note', { hasText: 'edge' })
      .boundingBox();
    expect(Math.abs((noteBox?.x ?? NaN) - (inputBox?.x ?? NaN))).toBeLessThan(3);
  });

  test("undoes and redoes its own edits, and no other tab's", async () => {
    const { tab, page, drag, countShapes } = await openBoardWithNote('undo');
    const other = await BoardTab.open(browser, page.url());
    const expectCounts = (...counts: [strokes: number, notes: number]) =>
      expect
        .poll(async () => [await countShapes('stroke'), await countShapes('note')])
        .toEqual(counts);
    await page.click('#confirmed-shapes .note button');
    await drag('Pen', [50, 500], [150, 550], [250, 500]);
    await other.drag('Pen', [600, 500], [650, 520]);
    await drag('Eraser', NOTE_CENTER);
    await expectCounts(2, 0);
    await Promise.all([tab.waitUntilConfirmed(), other.waitUntilConfirmed()]);
    const strokes = await other.readStrokes('confirmed');

    await page.getByLabel('Undo').tap();
    await expectCounts(2, 1);
    expect(await page.textContent('#confirmed-shapes .note button')).toBe('▲ 1');
    await page.keyboard.press('Control+z');
    await page.keyboard.press('Control+z');
    await expectCounts(1, 0);
    expect(await page.isDisabled('#undo')).toBe(true);
    await page.keyboard.press('Control+Shift+z');
    await page.getByLabel('Redo').tap();

    await expectCounts(2, 1);
    await expect.poll(() => other.readStrokes('confirmed')).toEqual(strokes);
    expect(tab.scriptErrors).toEqual([]);
  });

  test('erases a stroke on a note, then the note, but not a stroke under it', async () => {
    const { tab, drag, countShapes } = await openBoardWithNote('eraser');
    const [x, y] = NOTE_CENTER;
    await drag('Pen', [x - 50, y], [x - 20, y], [x + 20, y], [x + 50, y]);
    await expect.poll(() => countShapes('stroke')).toBe(1);

    await drag('Eraser', [x, y - 20], [x, y + 20]);
    await expect.poll(() => countShapes('stroke')).toBe(0);
    await tab.waitUntilConfirmed();
    expect(await countShapes('note')).toBe(1);

    await drag('Pen', NOTE_CENTER);
    await tab.addNote([x - 20, y - 20], 'upper');
    await expect.poll(() => countShapes('note')).toBe(2);
    await drag('Eraser', NOTE_CENTER);
    await expect.poll(() => tab.page.locator('.note p').allTextContents()).toEqual(['note']);
    await tab.waitUntilConfirmed();
    expect(await countShapes('stroke')).toBe(1);
  });
});
