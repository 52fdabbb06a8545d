import type { Browser, Page, Route } from 'playwright-core';
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from 'vitest';
import { findChromium, launchChromium } from './board-tab.js';
import { DevCluster } from './dev-cluster.js';

const TOKEN = 'an-admin-token-for-this-test';
const METRICS_TOKEN = 'a-metrics-token-for-this-test';
const BOARD_NAME = '<img src=x onerror=alert(1)>';

describe.skipIf(findChromium() === undefined)('the admin page in Chromium', () => {
  const cluster = new DevCluster();
  const scriptErrors: Error[] = [];
  let browser: Browser;
  let page: Page;

  beforeAll(async () => {
    await cluster.start([
      '--',
      '--admin-token',
      TOKEN,
      '--metrics-token',
      METRICS_TOKEN,
      '--lease-duration',
      '15s',
    ]);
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

  test('lets the metrics token read counters and nothing else', async () => {
    const { adminUrl } = cluster.getNode('node-1');
    const send = (method: string, path: string, token = METRICS_TOKEN) =>
      fetch(adminUrl + path, { method, headers: { Authorization: `Bearer ${token}` } });

    expect((await send('GET', '/metrics')).status).toBe(200);
    expect((await send('GET', '/api/fleet')).status).toBe(403);
    expect((await send('GET', '/api/zones')).status).toBe(403);
    expect((await send('POST', '/api/drain')).status).toBe(403);
    expect(await (await send('GET', '/api/node', TOKEN)).text()).toContain('busiestObjects');
    expect(await (await send('GET', '/api/node')).text()).not.toMatch(
      /busiestObjects|schemaRefusals/,
    );
  });

  test('asks for the token, then shows a healthy fleet', async () => {
    await page.goto(cluster.getNode('node-1').adminUrl);
    await page.fill('#token', 'トークン');
    await page.click('#token-form button');
    expect(await page.locator('#token:invalid').count()).toBe(1);
    await page.fill('#token', ` ${TOKEN} `);
    expect(await page.isVisible('main')).toBe(false);
    await page.click('#token-form button');
    await expect.poll(() => page.textContent('#summary')).toContain('3 of 3');
    await expect.poll(() => page.isVisible('#problem')).toBe(false);

    await expect.poll(() => writeAndReadText('#objects')).toContain(BOARD_NAME);
    await page.click('#objects a');
    await expect.poll(() => page.textContent('#watched-object')).toMatch(/node-\didle/);
    expect(await page.inputValue('#object-form input')).toBe(`board/${BOARD_NAME}`);
    const earlierView = await page.textContent('#watched-object');
    await expect.poll(() => writeAndReadText('#watched-object')).not.toBe(earlierView);
    expect(await page.locator('img').count()).toBe(0);
    await page.fill('#object-form input', 'board/unused');
    await page.click('#object-form button');
    await expect
      .poll(() => page.textContent('#object-form'))
      .toContain('Not resident on any node. The bucket has no object of this name.');
    const viewUrl = `${cluster.getNode('node-1').adminUrl}/api/object-status?object=board/unused`;
    expect((await fetch(viewUrl)).status).toBe(401);

    const getLoopDelayPath = () => page.getAttribute('[aria-label="Loop delay"] path.p99', 'd');
    const earlierPath = await getLoopDelayPath();
    await expect.poll(getLoopDelayPath).not.toBe(earlierPath);
    expect(await page.locator('[aria-label="Journal sync"] path').count()).toBe(3);
    expect(scriptErrors).toEqual([]);
  });

  test('tells a stored object from a missing one, and from a bucket that is down', async () => {
    const readStoredState = async (object: string) => {
      const query = new URLSearchParams({ object }).toString();
      const response = await fetch(
        `${cluster.getNode('node-1').adminUrl}/api/object-status?${query}`,
        {
          headers: { Authorization: `Bearer ${TOKEN}` },
        },
      );
      return ((await response.json()) as { storedState: string }).storedState;
    };
    await expect
      .poll(() => readStoredState(`board/${BOARD_NAME}`))
      .toMatch(/has it through \d+\.\d+\.$/);

    const keyPrefix = 'dev/heads/';
    await cluster.setBucketFaults({ outage: 'error', keyPrefix });
    onTestFinished(() => cluster.setBucketFaults({}));

    expect(await readStoredState('board/unused')).toBe('The bucket could not be read.');
  });

  test('marks its data as stale while its own node does not answer', async () => {
    const blockedRoutes: Route[] = [];
    await page.route('**/api/*', (route) => void blockedRoutes.push(route));

    await expect.poll(() => page.textContent('#problem')).toContain('no answer within 2 s');
    await expect.poll(() => page.getAttribute('main', 'class')).toBe('stale');

    await page.unrouteAll();
    await Promise.allSettled(blockedRoutes.map((route) => route.continue()));
    await expect.poll(() => page.isVisible('#problem')).toBe(false);
  });

  test('reports a write outage, a crash during it, the pause, and the lost node', async () => {
    const { owner } = await cluster.locateObject('board/outage');
    const survivor = cluster.getNode(owner.name === 'node-1' ? 'node-2' : 'node-1');
    const pollText = (selector: string) => expect.poll(() => page.textContent(selector));
    const ownerRow = `#nodes tr:has-text("${owner.name}")`;
    await page.addInitScript(`sessionStorage.setItem('token', '${TOKEN}')`);
    await page.goto(survivor.adminUrl);

    await cluster.setBucketFaults({ outage: 'writes' });
    for (let index = 0; index < 16; index++) {
      const url = `${owner.url}/objects/board/outage/counters/votes`;
      expect((await fetch(url, { method: 'POST' })).ok).toBe(true);
    }
    cluster.crashNodeAndWipeDisk(owner);
    await pollText('#problem').toMatch(/writes to the bucket s3:\S+ fail \(HTTP status 5/);
    await pollText(ownerRow).toContain('no answer');
    expect(Number(await page.textContent(`${ownerRow} td:nth-child(8)`))).toBeGreaterThanOrEqual(
      16,
    );
    await pollText('#summary').toContain('ready0 of 3');
    await pollText('#problem').toContain('paused');

    await cluster.setBucketFaults({});
    await pollText('#leases').not.toContain(owner.name);
    await pollText('#summary').toContain('ready2 of 3');
    await pollText('#problem').toMatch(new RegExp(`^${owner.name}: down without[^:]*$`));
    expect(scriptErrors).toEqual([]);
  });
});
