import { execFileSync } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { decodeText, TenureClient, type ClientOptions } from '@tenure/client';
import type { WebSocketRoute } from 'playwright-core';
import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest';
import { ByteReader } from '../../../../../clients/typescript/src/bytes.js';
import { readHello } from '../../../../../clients/typescript/test/scripted-server.js';
import { encodeCommand } from '../../../../../examples/whiteboard/src/main/page/commands.js';
import { BoardTab, findChromium, INSECURE_HOST, launchChromium } from './board-tab.js';
import { DevCluster, ROOT_DIRECTORY } from './dev-cluster.js';
import { ThrottlingProxy } from './throttling-proxy.js';

const KEY = 'a-signing-key-for-this-test-only-0123456789';
const HELLO = 1;
const INCREMENT = encodeCommand('incrementCounter', 'votes');
const cluster = new DevCluster();

beforeAll(() =>
  cluster.start([
    '--',
    '--allow-origin',
    '*',
    '--secret-file',
    `WHITEBOARD_KEY=${writeKeyFile(KEY)}`,
  ]),
);
afterAll(() => cluster.stop());

function writeKeyFile(key: string): string {
  const path = join(cluster.directory, `${key}.key`);
  writeFileSync(path, `${key}\n`);
  return path;
}

function signToken(board: string, role: string, lifetime = '1h', key = KEY): string {
  const script = join(ROOT_DIRECTORY, 'examples/whiteboard/sign-token.mjs');
  const scriptArguments = [script, writeKeyFile(key), `${role}-usér`, board, role, lifetime];
  return execFileSync(process.execPath, scriptArguments).toString().trim();
}

function connect(name: string, token: ClientOptions['token'], urls = cluster.urls): TenureClient {
  const client = new TenureClient({ urls, type: 'board', name, token });
  onTestFinished(() => client.close());
  return client;
}

test('applies the writes of two tabs that resume the same suspended state once each', async () => {
  const options = {
    urls: cluster.urls,
    type: 'board',
    name: 'tabs',
    token: signToken('tabs', 'editor'),
  };
  const original = new TenureClient(options);
  await original.send(INCREMENT);
  void Promise.allSettled([original.send(INCREMENT), original.send(INCREMENT)]);
  const resume = original.suspend();
  const runTab = async () => {
    const tab = new TenureClient({ ...options, resume });
    onTestFinished(() => tab.close());
    const answers = await Promise.all([...tab.resumedWrites, tab.send(INCREMENT)]);
    return [...answers, await tab.send(INCREMENT)].map(({ reply }) => decodeText(reply));
  };

  expect(await runTab()).toEqual(['2', '3', '4', '5']);
  expect(await runTab()).toEqual(['2', '3', '6', '7']);
});

test.for([
  ['no token', (): string => '', 'unauthorized'],
  [
    'a token signed with another key',
    () => signToken('a', 'editor', '1h', `other-${KEY}`),
    'unauthorized',
  ],
  ['an expired token', () => signToken('a', 'editor', '-1s'), 'unauthorized'],
  ['a token for another board', () => signToken('b', 'editor'), 'forbidden'],
] as const)('refuses %s', async ([, createToken, code]) => {
  await expect(connect('a', createToken()).send(INCREMENT)).rejects.toMatchObject({
    code,
    outcome: 'refused',
  });
});

test('stops reconnecting when the upgrade itself is refused', async () => {
  const client = connect('a', '', [`${cluster.urls[0] ?? ''}/wrong-prefix`]);
  await expect(client.send(INCREMENT)).rejects.toMatchObject({ code: 'upgrade_refused' });
});

test('a viewer follows the board but cannot change it', async () => {
  const token = signToken('shared', 'viewer');
  const viewer = connect('shared', token);
  await connect('shared', signToken('shared', 'editor')).send(INCREMENT);
  await expect(viewer.send(INCREMENT)).rejects.toMatchObject({ code: 'forbidden' });
  await expect.poll(() => viewer.getMirror('counter/').entries.size).toBe(1);

  const url = `${cluster.urls[0] ?? ''}/objects/board/shared/counters/votes`;
  const headers = { authorization: `Bearer ${token}` };
  expect((await fetch(url, { method: 'POST', headers })).status).toBe(403);
  expect(await (await fetch(url, { headers })).text()).toBe('1');
  expect((await fetch(url)).status).toBe(401);
});

test.skipIf(findChromium() === undefined)(
  'the page disables the tools of a viewer, and explains a refusal',
  async () => {
    const browser = await launchChromium();
    onTestFinished(() => browser.close());
    const pageUrl = `${cluster.urls[0] ?? ''}/?board=page`;
    const viewer = await BoardTab.open(browser, `${pageUrl}#token=${signToken('page', 'viewer')}`);
    await expect.poll(() => viewer.page.textContent('#status')).toBe('View only');
    expect(await viewer.page.isDisabled('#width')).toBe(true);
    const stranger = await BoardTab.open(browser, pageUrl);
    await expect.poll(() => stranger.page.textContent('#notice')).toContain('token is missing');
  },
);

test('applies no pending write as the user who signs in next', async () => {
  const [first, second] = [signToken('users', 'editor'), signToken('users', 'viewer')];
  const original = connect('users', first);
  await original.send(INCREMENT);
  void original.send(INCREMENT).catch(() => undefined);
  const options = { urls: cluster.urls, type: 'board', name: 'users', token: () => second };
  const client = new TenureClient({
    ...options,
    principal: 'editor-usér',
    resume: original.suspend(),
  });

  await expect(client.resumedWrites[0]).rejects.toMatchObject({ code: 'principal_changed' });

  expect([client.status, client.listHeldWrites().length]).toEqual(['closed', 1]);
});

test.skipIf(findChromium() === undefined)(
  'the page shows the stored board offline, but not to an expired token',
  async () => {
    const browser = await launchChromium();
    onTestFinished(() => browser.close());
    const context = await browser.newContext();
    const openTab = (lifetime: string) =>
      BoardTab.open(
        context,
        `${cluster.urls[0] ?? ''}/?board=stored#token=${signToken('stored', 'editor', lifetime)}`,
      );
    const readStoredStrokes = async (lifetime: string) => {
      const tab = await openTab(lifetime);
      await tab.page.waitForSelector('#toolbar:enabled');
      return tab.readStrokes('confirmed');
    };
    const author = await openTab('1h');
    await author.drag('Pen', [300, 300], [500, 300]);
    await author.waitUntilConfirmed();
    await context.routeWebSocket(/objects/, (socket) => socket.close());

    await expect.poll(() => readStoredStrokes('1h')).toHaveLength(1);
    expect(await readStoredStrokes('-1s')).toEqual([]);
    await author.page.evaluate(
      (token) => (location.hash = `token=${token}`),
      signToken('stored', 'viewer'),
    );
    await author.page.waitForSelector('#toolbar:disabled');
  },
);

test.skipIf(findChromium() === undefined)(
  'the page keeps a note that is submitted with an expired token',
  async () => {
    const browser = await launchChromium();
    onTestFinished(() => browser.close());
    const createHash = (lifetime: string) => `#token=${signToken('note', 'editor', lifetime)}`;
    const pageUrl = `${cluster.urls[0] ?? ''}/?board=note${createHash('1h')}`;
    const { page } = await BoardTab.open(browser, pageUrl);
    const replaceToken = async (lifetime: string) => {
      await page.evaluate((hash) => history.replaceState(null, '', hash), createHash(lifetime));
      await page.reload();
    };
    await page.waitForSelector('#toolbar:enabled');
    await page.getByText('Note', { exact: true }).click();
    await page.mouse.click(400, 300);
    await page.keyboard.insertText('minutes');
    await replaceToken('-1s');
    await expect.poll(() => page.textContent('#status')).toContain('Disconnected');

    await page.keyboard.press('Enter');

    expect(await page.isVisible('#note-editor')).toBe(true);
    expect(await page.textContent('#status')).toBe('Disconnected, 1 unsent');
    await replaceToken('1h');
    await expect.poll(() => page.textContent('#status')).toBe('Note not sent yet');
    await page.keyboard.press('Enter');
    expect(await page.textContent('#confirmed-shapes .note p')).toBe('minutes');
  },
);

test.skipIf(findChromium() === undefined).for(['127.0.0.1', INSECURE_HOST])(
  'the page keeps the rest of a stroke during which its token is refused, on %s',
  async (hostname) => {
    const browser = await launchChromium();
    onTestFinished(() => browser.close());
    const origin = (cluster.urls[0] ?? '').replace('127.0.0.1', hostname);
    const pageUrl = `${origin}/?board=${hostname}#token=${signToken(hostname, 'editor')}`;
    const tab = await BoardTab.open(browser, pageUrl);
    const { page } = tab;
    // The test ends the socket at a chosen point, and the next Hello has an invalid token.
    const routes: WebSocketRoute[] = [];
    let isTokenValid = true;
    // A held write is resent without deduplication, so the board must not have applied it.
    let dropsSecondStroke = hostname === INSECURE_HOST;
    await page.routeWebSocket(/objects/, (route) => {
      const server = route.connectToServer();
      routes.push(route);
      route.onMessage((message) => {
        const text = Buffer.from(message).toString('latin1');
        if (dropsSecondStroke && isTokenValid && text.includes('00000002-')) {
          return;
        }
        server.send(Buffer.from(isTokenValid ? text : text.replace('eyJ', 'xxx'), 'latin1'));
      });
    });
    await page.reload();
    await tab.waitUntilConfirmed();
    await tab.drag('Pen', [300, 300], [600, 300]);
    await tab.waitUntilConfirmed();
    await page.mouse.move(300, 300);
    await page.mouse.down();
    await page.mouse.move(400, 300);
    isTokenValid = false;
    await Promise.all(routes.map((route) => route.close()));
    await expect.poll(() => page.textContent('#status')).toContain('Disconnected');

    await page.mouse.move(600, 300, { steps: 2 });
    await page.mouse.up();

    await expect.poll(() => page.textContent('#notice')).toContain('The rest of the edit is saved');
    dropsSecondStroke = false;
    isTokenValid = true;
    await page.reload();
    await expect
      .poll(async () => {
        const strokes = await tab.readStrokes('confirmed');
        return [strokes.length, new Set(strokes).size];
      })
      .toEqual([2, 1]);
  },
);

/** Opens a connected tab whose token the test can make invalid. */
async function openRefusableTab(hostname: string, board: string) {
  const browser = await launchChromium();
  onTestFinished(() => browser.close());
  const origin = (cluster.urls[0] ?? '').replace('127.0.0.1', hostname);
  const tab = await BoardTab.open(
    browser,
    `${origin}/?board=${board}#token=${signToken(board, 'editor')}`,
  );
  const { page } = tab;
  const routes: WebSocketRoute[] = [];
  /** Those of the Hellos since the last reload. */
  const clientIds = new Set<string>();
  let isTokenValid = true;
  await page.routeWebSocket(/objects/, (route) => {
    const server = route.connectToServer();
    routes.push(route);
    route.onMessage((message) => {
      const reader = new ByteReader(Buffer.from(message));
      if (reader.readByte() === HELLO) {
        clientIds.add(readHello(new ByteReader(reader.readBytes())).clientId);
      }
      const text = Buffer.from(message).toString('latin1');
      server.send(Buffer.from(isTokenValid ? text : text.replace('eyJ', 'xxx'), 'latin1'));
    });
  });
  const reloadWithValidToken = async () => {
    isTokenValid = true;
    clientIds.clear();
    await page.reload();
  };
  const refuseToken = async () => {
    isTokenValid = false;
    await Promise.all(routes.map((route) => route.close()));
    await expect.poll(() => page.textContent('#status')).toContain('Disconnected');
  };
  await reloadWithValidToken();
  await tab.waitUntilConfirmed();
  return { tab, page, clientIds, refuseToken, reloadWithValidToken };
}

test.skipIf(findChromium() === undefined).for(['127.0.0.1', INSECURE_HOST])(
  'the page keeps an eraser drag during which its token is refused, on %s',
  async (hostname) => {
    const { tab, page, clientIds, refuseToken, reloadWithValidToken } = await openRefusableTab(
      hostname,
      `eraser-${hostname}`,
    );
    for (const y of [300, 350, 500]) {
      await tab.drag('Pen', [300, y], [600, y]);
    }
    await expect.poll(() => tab.readStrokes('confirmed')).toHaveLength(3);
    await tab.waitUntilConfirmed();
    await page.getByText('Eraser', { exact: true }).click();
    await page.mouse.move(450, 270);
    await page.mouse.down();
    await page.mouse.move(450, 380);
    await refuseToken();

    await page.mouse.up();

    await expect.poll(() => page.textContent('#notice')).toContain('The rest of the edit is saved');
    await reloadWithValidToken();
    await expect.poll(() => tab.readStrokes('confirmed')).toHaveLength(1);
    await tab.waitUntilConfirmed();
    // One for the whole drag, and the page's own.
    expect(clientIds.size).toBeLessThanOrEqual(2);
  },
);

test.skipIf(findChromium() === undefined)(
  'the page keeps the note under a stroke that a refusal hides from the eraser',
  async () => {
    const { tab, page, refuseToken, reloadWithValidToken } = await openRefusableTab(
      INSECURE_HOST,
      'hidden-stroke',
    );
    await tab.addNote([400, 300], 'note');
    await tab.drag('Pen', [480, 330]);
    await tab.waitUntilConfirmed();
    // The eraser would still find the stroke where it has just left the pending layer.
    await reloadWithValidToken();
    await expect.poll(() => tab.readStrokes('confirmed')).toHaveLength(1);
    await tab.waitUntilConfirmed();
    await page.getByText('Eraser', { exact: true }).click();
    await page.mouse.move(420, 330);
    await page.mouse.down();
    await page.waitForSelector('.note.erasing');
    await refuseToken();

    await page.mouse.move(480, 330);
    await page.mouse.up();

    await reloadWithValidToken();
    await expect.poll(() => page.locator('#confirmed-shapes [data-id]').count()).toBe(2);
    expect(await page.isHidden('#held-edits')).toBe(true);
  },
);

test.skipIf(findChromium() === undefined)(
  'the page passes the edits of a refused client to the next page on plain HTTP',
  async () => {
    const { tab, page, refuseToken, reloadWithValidToken } = await openRefusableTab(
      INSECURE_HOST,
      'discard',
    );
    await page.evaluate((helloType) => {
      const send = Reflect.get(WebSocket.prototype, 'send');
      WebSocket.prototype.send = function (data) {
        if ((data as Uint8Array)[0] === helloType) send.call(this, data);
      };
    }, HELLO);
    await page.mouse.move(300, 300);
    await page.mouse.down();
    await refuseToken();
    await page.mouse.move(400, 300);
    await page.mouse.up();

    await expect.poll(() => page.textContent('#notice')).toContain('The rest of the edit is saved');
    await reloadWithValidToken();
    await tab.waitUntilConfirmed();
    expect(await tab.readStrokes('confirmed')).toHaveLength(1);
  },
);

test('confirms a write whose upload outlasts its token', async () => {
  const proxy = await ThrottlingProxy.start(cluster.urls[0] ?? '', 100_000);
  const provideToken = () => ({
    token: signToken('upload', 'editor', '4s'),
    expiresInMillis: 1000,
  });
  const client = new TenureClient({
    urls: [proxy.url],
    type: 'board',
    name: 'upload',
    token: provideToken,
    parameters: { subscribe: 'false' },
  });
  onTestFinished(() => client.close());

  // The upload takes 10 s. If a stall lets a token expire, the client repeats it.
  const answer = await client.send(encodeCommand('putShape', 'image', new Uint8Array(1_000_000)));

  expect(answer.position.sequence).toBeGreaterThan(0);
});

test('refreshed tokens carry pipelined writes through expiry and a crash, each once', async () => {
  const observer = connect('busy', signToken('busy', 'viewer'));
  await observer.query(encodeCommand('getCounter', 'votes'));
  const owner = cluster.getNode(observer.owner?.name);
  let tokenCount = 0;
  const provideToken = () => {
    tokenCount++;
    return { token: signToken('busy', 'editor', '4s'), expiresInMillis: 1000 };
  };
  const editor = connect('busy', provideToken, [owner.url, ...cluster.urls]);
  await expect.poll(() => tokenCount).toBeGreaterThan(6);

  const answers = Array.from({ length: 20_000 }, () => editor.send(INCREMENT));
  await answers[1000];
  cluster.crashNodeAndWipeDisk(owner);

  const values = (await Promise.all(answers)).map(({ reply }) => Number(decodeText(reply)));
  expect(values).toEqual(values.map((_, index) => index + 1));
  await expect
    .poll(() => [...observer.getMirror('counter/').entries.values()].map(decodeText))
    .toEqual(['20000']);
});
