import type { Browser, Page } from 'playwright-core';
import { afterAll, beforeAll, describe, expect, test } from 'vitest';
import { findChromium, launchChromium } from './board-tab.js';
import { DevCluster } from './dev-cluster.js';

const TOKEN = 'an-admin-token-for-this-test';
const BOARD_NAME = '<img src=x onerror=alert(1)>';

describe.skipIf(findChromium() === undefined)('the admin page in Chromium', () => {
  const cluster = new DevCluster();
  const scriptErrors: Error[] = [];
  let browser: Browser;
  let page: Page;

  beforeAll(async () => {
    await cluster.start(['--nodes', '2', '--', '--admin-token', TOKEN]);
    browser = await launchChromium();
    page = await browser.newPage();
    page.on('pageerror', (error) => scriptErrors.push(error));
  });

  afterAll(async () => {
    await browser.close();
    await cluster.stop();
  });

  async function writeAndReadText(selector: string): Promise<string | null> {
    const path = `/objects/board/${encodeURIComponent(BOARD_NAME)}/counters/votes`;
    await fetch(cluster.getNode('node-1').url + path, { method: 'POST' });
    return page.textContent(selector);
  }

  test('asks for the token, then follows the fleet through a crash', async () => {
    await page.goto(cluster.getNode('node-1').adminUrl);
    await page.fill('#token', TOKEN);
    expect(await page.isVisible('main')).toBe(false);
    await page.click('#token-form button');
    await expect.poll(() => page.textContent('#summary')).toContain('2 of 2');

    await expect.poll(() => writeAndReadText('#objects')).toContain(BOARD_NAME);
    expect(await page.locator('img').count()).toBe(0);

    cluster.crashNodeAndWipeDisk(cluster.getNode('node-2'));
    await expect.poll(() => page.textContent('#summary')).toMatch(/ready1 of/);

    const getLoopDelayPath = () => page.getAttribute('[aria-label="Loop delay"] path.p99', 'd');
    const earlierPath = await getLoopDelayPath();
    await expect.poll(getLoopDelayPath).not.toBe(earlierPath);
    expect(await page.locator('[aria-label="Journal sync"] path').count()).toBe(3);
    expect(scriptErrors).toEqual([]);
  });
});
