import { once } from 'node:events';
import { createServer, type AddressInfo, type Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { expect, onTestFinished, test, vi } from 'vitest';
import { expectFailure } from '../../../tools/testing/src/main/typescript/expect-failure.js';
import { ByteWriter } from '../src/bytes.js';
import { FrameAssembler } from '../src/frame-assembler.js';
import { TenureClient, TenureError, type ClientOptions } from '../src/index.js';
import { RefusalPolicy } from '../src/refusal-policy.js';
import { readServerFrames } from '../src/server-frames.js';
import * as standbyRefresh from '../src/standby-refresh.js';
import { computeScore, UrlSelector } from '../src/url-selector.js';
import {
  CLOSE,
  CONFIRM,
  createPosition,
  PONG,
  READY,
  startClient,
  startServer,
  waitUntil,
  WELCOME,
  welcomeClient,
  type ScriptedConnection,
} from './scripted-server.js';

const URLS = Array.from({ length: 6 }, (_, index) => `http://127.0.0.1:700${index}`);
const OBJECT = { type: 'board', name: 'plan' };

async function confirmFirstWrite(connection: ScriptedConnection): Promise<void> {
  await waitUntil(() => connection.sends.length === 1);
  connection.sendFrame(CONFIRM, 1, createPosition(1), '');
}

/** Returns a connected client whose node has stopped answering, and the server of its next URL. */
async function startClientOfSilentNode(livenessTimeoutMillis = 3_600_000) {
  const second = await startServer();
  const { server, client } = await startClient({ livenessTimeoutMillis }, [second.url]);
  const silent = await welcomeClient(server);
  await waitUntil(() => client.status === 'connected');
  // The Pong for the Ping after the Welcome ends a transfer, so the server must still send it.
  await silent.completeRoundTrip();
  silent.answersPings = false;
  // A Pong that arrives after a large write has started shows that the node is not yet silent.
  await silent.completeRoundTrip();
  const errorCodes: unknown[] = [];
  client.on('status', ({ error }) => errorCodes.push(error?.code));
  return { client, silent, errorCodes, secondServer: second.server };
}

test('waits for the Pongs of a starting node although its timeout is shorter', async () => {
  const { server, client } = await startClient({ livenessTimeoutMillis: 1000 });
  const held = await server.acceptConnection();
  held.answersPings = false;
  await held.completeRoundTrip();
  const errorCodes: unknown[] = [];
  client.on('status', ({ error }) => errorCodes.push(error?.code));

  held.sendFrame(PONG, 0);
  await held.completeRoundTrip();
  vi.advanceTimersByTime(1500);
  expect(errorCodes).toEqual([]);

  vi.advanceTimersByTime(2000);
  expect(errorCodes).toContain('connection_timeout');
});

test('computes the scores of the specification', () => {
  expect(computeScore('https://A.example.com', 'board/plan')).toBe(2936642335);
  expect(computeScore('ws://127.0.0.1:7010/base/', 'board/a/b é+')).toBe(1765443631);
});

test('tries the URLs by descending score, and starts each round with the first', () => {
  const selector = new UrlSelector({ urls: URLS, ...OBJECT });
  const ports = URLS.toSorted(
    (left, right) => computeScore(right, 'board/plan') - computeScore(left, 'board/plan'),
  ).map((url) => new URL(url).port);

  const ranks = Array.from({ length: 9 }, () =>
    ports.indexOf(selector.selectNext(undefined, 0).url.port),
  );

  expect(ranks).toEqual([0, 1, 2, 0, 3, 4, 0, 5, 1]);
});

test('draws no delay for the first reconnection with a pending write', async () => {
  const { server, client } = await startClient({ maxReconnectDelayMillis: 5000 });
  const first = await welcomeClient(server);
  const answer = client.send('a');
  await waitUntil(() => first.sends.length === 1);
  const random = vi.spyOn(Math, 'random').mockReturnValue(0.5);
  const timers = vi.spyOn(globalThis, 'setTimeout');
  onTestFinished(() => {
    random.mockRestore();
    timers.mockRestore();
  });
  let delayMillis: number | undefined;
  client.on('status', ({ error }) => {
    delayMillis = error === undefined ? delayMillis : timers.mock.lastCall?.[1];
  });

  first.socket.terminate();
  await confirmFirstWrite(await welcomeClient(server));

  await answer;
  expect(delayMillis).toBe(0);
});

/** Returns the URL of a node whose handshakes stay queued, and adds its connections to `sockets`. */
async function startSaturatedNode(sockets: Socket[]): Promise<string> {
  const server = createServer((socket) => sockets.push(socket.on('error', () => undefined)));
  onTestFinished(() => {
    sockets.forEach((socket) => socket.destroy());
    server.close();
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test('makes few connections while the handshakes of all nodes are queued', async () => {
  const sockets: Socket[] = [];
  const urls = await Promise.all([1, 2, 3].map(() => startSaturatedNode(sockets)));
  await startClient({ urls });

  const deadlineMillis = performance.now() + 8000;
  await waitUntil(() => sockets.length > 3 || performance.now() > deadlineMillis);

  await expectFailure('connections in 8 s', () =>
    expect(sockets.length, 'connections in 8 s').toBeLessThanOrEqual(3),
  );
});

test('opens no hedge beside a queued handshake after three rounds of refusals', async () => {
  const sockets: Socket[] = [];
  const urls = [await startSaturatedNode(sockets), await startSaturatedNode(sockets)];
  await startClient({ urls, livenessTimeoutMillis: 3_600_000 });
  const refusalCount = 8;
  for (let index = 0; index < refusalCount; index++) {
    await waitUntil(() => sockets.length > index);
    sockets[index]?.destroy();
  }
  await waitUntil(() => sockets.length > refusalCount);

  const deadlineMillis = performance.now() + 8000;
  await waitUntil(() => performance.now() > deadlineMillis);

  expect(sockets).toHaveLength(refusalCount + 1);
});

test('sends no frame before a large Hello', async () => {
  const { server } = await startClient({ token: 't'.repeat(8192) });

  const connection = await server.acceptConnection();

  expect(connection.frameTypeCodes[0]).toBe(1);
  expect(connection.hellos[0]?.token).toHaveLength(8192);
});

test.each([1, 100_000])('moves a write of %i bytes off a silent node', async (byteCount) => {
  const { client, secondServer, errorCodes } = await startClientOfSilentNode();
  const answer = client.send('a'.repeat(byteCount));

  const hedge = await welcomeClient(secondServer);
  await confirmFirstWrite(hedge);

  await answer;
  expect(hedge.offers).toContain('tenure.attempt-1');
  expect(errorCodes).toEqual(['connection_timeout', undefined]);
});

/** Returns a client with a write that its node does not answer, and the control on that node. */
async function startClientOfStalledNode() {
  const second = await startServer();
  const { server, client } = await startClient({ livenessTimeoutMillis: 4000 }, [second.url]);
  const stalled = await welcomeClient(server);
  await waitUntil(() => client.status === 'connected');
  const errorCodes: unknown[] = [];
  client.on('status', ({ error }) => errorCodes.push(error?.code));
  const answer = client.send('a');
  const control = await server.acceptConnection();
  return { answer, stalled, control, errorCodes, secondServer: second.server };
}

test('moves a write off a node that answers only Pings', async () => {
  const { answer, control, errorCodes, secondServer } = await startClientOfStalledNode();

  await confirmFirstWrite(await welcomeClient(secondServer));

  await answer;
  expect(control.hellos[0]?.isStandby).toBe(true);
  expect(errorCodes).toEqual(['connection_timeout', undefined]);
});

test('stays with a slow object that its node reaches', async () => {
  const { answer, stalled, control, errorCodes } = await startClientOfStalledNode();

  control.sendFrame(READY);
  await waitUntil(() => control.socket.readyState === control.socket.CLOSED);
  await confirmFirstWrite(stalled);

  await answer;
  expect(control.activations).toEqual([]);
  expect(errorCodes).toEqual([]);
});

test('activates a hedge once, after its Ready', async () => {
  const { client, silent, secondServer } = await startClientOfSilentNode();
  const answer = client.send('a');
  const hedge = await secondServer.acceptConnection();
  expect([silent, hedge].map(({ hellos }) => hellos[0]?.isStandby)).toEqual([false, true]);

  hedge.sendFrame(READY);
  hedge.sendFrame(READY);
  await waitUntil(() => hedge.activations.length > 0);
  hedge.sendFrame(WELCOME, 8, createPosition(0), 'node-1', '');
  await confirmFirstWrite(hedge);

  await answer;
  expect(hedge.activations).toEqual([0]);
});

test('announces a write that waits for the Welcome, and does not send it', async () => {
  const { server, client } = await startClient();
  const connection = await server.acceptConnection();
  expect(connection.hasWaitingCalls).toBe(false);

  client.send('a').catch(() => undefined);

  await waitUntil(() => connection.hasWaitingCalls);
  expect(connection.sends).toEqual([]);
});

test('names its previous client id until a Welcome for the next', async () => {
  const { server } = await startClient();
  const first = await welcomeClient(server);
  first.sendFrame(CLOSE, 'deduplication_expired', 1, 'too old', 0);
  const second = await welcomeClient(server);
  second.sendFrame(CLOSE, 'connection_replaced', 1, 'replaced', 1);
  const third = await server.acceptConnection();

  expect(second.hellos[0]?.previousClientId).toBe(first.hellos[0]?.clientId);
  expect(third.hellos[0]?.previousClientId).toBe('');
});

test('keeps the first socket if it answers before the second is ready', async () => {
  const { client, silent, secondServer, errorCodes } = await startClientOfSilentNode();
  const answer = client.send('a');
  const hedge = await secondServer.acceptConnection();

  await confirmFirstWrite(silent);

  await answer;
  await waitUntil(() => hedge.socket.readyState === hedge.socket.CLOSED);
  expect([hedge.sends, hedge.activations]).toEqual([[], []]);
  expect(errorCodes).toEqual([]);
});

test('continues on the second socket when the first times out', async () => {
  // Without jitter on both sockets, the unanswered hedge is replaced before that timeout.
  const random = vi.spyOn(Math, 'random').mockReturnValue(0.99);
  onTestFinished(() => random.mockRestore());
  const { client, secondServer, errorCodes } = await startClientOfSilentNode(1500);
  const answer = client.send('a');
  const hedge = await secondServer.acceptConnection();
  await waitUntil(() => errorCodes.includes('connection_timeout'));

  hedge.sendFrame(WELCOME, 7, createPosition(0), 'node-2', '');
  await confirmFirstWrite(hedge);

  expect(await answer).toMatchObject({ position: createPosition(1) });
});

test('an idle client delays its reconnect, but only until its next write', async () => {
  const { server, client } = await startClient();
  const lost = await welcomeClient(server);
  await waitUntil(() => client.status === 'connected');
  const clock = vi.spyOn(performance, 'now').mockReturnValue(performance.now() + 60_000);
  onTestFinished(() => clock.mockRestore());
  lost.socket.terminate();
  const reconnection = welcomeClient(server);
  expect(await Promise.race([reconnection, sleep(300, 'delayed')])).toBe('delayed');

  const answer = client.send('a');
  await confirmFirstWrite(await reconnection);

  expect(await answer).toMatchObject({ position: createPosition(1) });
});

test('keeps its writes through a 404, an unknown type and an expired token', async () => {
  const { server, url } = await startServer();
  server.refusalStatuses.push(404);
  let tokenCount = 0;
  const client = new TenureClient({ urls: [url], ...OBJECT, token: () => `t${++tokenCount}` });
  onTestFinished(() => client.close());
  const answer = client.send('a');

  for (const code of ['unknown_type', 'unauthorized']) {
    (await server.acceptConnection()).sendFrame(CLOSE, code, 0, 'refused', 0);
  }
  const connection = await welcomeClient(server);
  await confirmFirstWrite(connection);

  await answer;
  expect(connection.hellos[0]?.token).toBe('t4');
  expect(connection.offers).toContain('tenure.attempt-1');
});

test.each<[string, ClientOptions['token'], boolean, number]>([
  ['forbidden', () => 't', true, 0],
  ['unauthorized', 'fixed', true, 0],
  ['unauthorized', () => 't', false, 10],
  ['unauthorized', () => 't', true, 60],
  ['unknown_type', '', false, 11],
  ['unknown_type', '', true, 1000],
  ['upgrade_refused', '', false, 0],
  ['upgrade_refused', '', true, 1000],
])('retries %s (token %s, attached %s) for %i s', (code, token = '', wasAttached, expected) => {
  const policy = new RefusalPolicy({ urls: URLS, ...OBJECT, token });
  const error = new TenureError(code, 'refused', '');
  const context = { hasBeenAttached: wasAttached, hasPendingWrites: false };
  let seconds = 0;
  while (seconds < 1000 && policy.recordRefusal(error, context, seconds * 1000)) {
    seconds++;
  }
  expect(seconds).toBe(expected);
});

test.each(['unknown_type', 'handler_failed', 'handler_timeout', 'corrupt_data'])(
  'retries %s without a limit while writes are pending, even before the first Welcome',
  (code) => {
    const policy = new RefusalPolicy({ urls: URLS, ...OBJECT });
    const error = new TenureError(code, 'refused', '');
    const context = { hasBeenAttached: false, hasPendingWrites: true };
    for (let seconds = 0; seconds < 1000; seconds++) {
      expect(policy.recordRefusal(error, context, seconds * 1000)).toBe(true);
    }
  },
);

test('fails a write to a type that every node has refused for a day', async () => {
  const policy = new RefusalPolicy({ urls: URLS, ...OBJECT });
  const error = new TenureError('unknown_type', 'refused', '');
  const context = { hasBeenAttached: false, hasPendingWrites: true };
  let isRetried = true;
  for (let seconds = 0; isRetried && seconds < 86_400; seconds += 5) {
    isRetried = policy.recordRefusal(error, context, seconds * 1000);
  }

  await expectFailure('the write still waits', () =>
    expect(isRetried, 'the write still waits').toBe(false),
  );
});

/** Returns a client whose token provider has been asked for the second token. */
async function startRefreshingClient(isWelcomed = true) {
  const pendingTokens: ((token: string) => void)[] = [];
  const firstTokens = [{ token: 'first', expiresInMillis: 60_000 }];
  const { server, client } = await startClient({
    livenessTimeoutMillis: 3_600_000,
    token: () => firstTokens.pop() ?? new Promise((resolve) => pendingTokens.push(resolve)),
  });
  const connection = await (isWelcomed ? welcomeClient(server) : server.acceptConnection());
  const advanceTime = async (millis: number) => {
    // The steps are shorter than a silence that causes a hedge.
    for (let elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 100) {
      await connection.completeRoundTrip();
      await connection.completeRoundTrip();
      vi.advanceTimersByTime(100);
    }
  };
  while (pendingTokens.length === 0) {
    await advanceTime(100);
  }
  const openStandby = vi.spyOn(standbyRefresh, 'openRefreshStandby');
  onTestFinished(() => openStandby.mockRestore());
  /** Supplies the second token, and returns the tokens of the standbys of the next 2 s. */
  const refreshToken = async () => {
    pendingTokens[0]?.('second');
    await waitUntil(() => connection.refreshedTokens.includes('second'));
    await advanceTime(2000);
    return openStandby.mock.calls.map(([, target, refresh]) => {
      expect(target.socketId).toBe(connection.socketId);
      expect(connection.refreshNumbers).toEqual([1]);
      expect(refresh.number).toBe(1);
      return refresh.token;
    });
  };
  return { client, connection, refreshToken };
}

test.each([
  ['repeats a Refresh on a standby behind a backlog of small writes', false, ['second']],
  ['opens no standby for a Refresh that the node has read', true, []],
])('%s', async (_, answersPings, expected) => {
  const { client, connection, refreshToken } = await startRefreshingClient();
  // Without Pongs, the client gets no sign that the node has read the writes.
  connection.answersPings = answersPings;
  // Each is a message of its own.
  for (let count = 1; count <= 16; count++) {
    client.send('x'.repeat(2000)).catch(() => undefined);
    await waitUntil(() => connection.sends.length === count);
  }

  expect(await refreshToken()).toEqual(expected);
});

test('opens no standby for the Refresh of a socket without a Welcome', async () => {
  const { connection, refreshToken } = await startRefreshingClient(false);
  connection.answersPings = false;

  expect(await refreshToken()).toEqual([]);
});

test.each([1, 2, 3, 100, 301, 1000])('joins frames from messages of %i bytes', (messageBytes) => {
  const stream = new ByteWriter();
  for (const id of [1, 2, 3]) {
    stream.writeByte(PONG).writeBytes(new Uint8Array(id * 100).fill(id));
  }
  const assembler = new FrameAssembler();
  const frames = [];
  for (let index = 0; index < stream.size; index += messageBytes) {
    const message = stream.getBytes().slice(index, index + messageBytes);
    frames.push(...readServerFrames(assembler.addMessage(message)));
  }
  expect(frames).toEqual([1, 2, 3].map((id) => ({ type: 'pong', id })));
  expect(assembler.hasIncompleteFrame).toBe(false);
});

test.each([
  [1, 'tenure.attempt-1'],
  [3, undefined],
])('after %i refused upgrades, offers %s', async (refusalCount, expected) => {
  const { server } = await startClient();
  server.refusalStatuses.push(...Array<number>(refusalCount).fill(503));

  const { offers } = await server.acceptConnection();

  expect(/tenure\.attempt-\d+/.exec(offers)?.[0]).toBe(expected);
});

test('reports a refused upgrade in a Node that has a global WebSocket', async () => {
  vi.stubGlobal('WebSocket', vi.fn());
  onTestFinished(() => void vi.unstubAllGlobals());
  const { server, client } = await startClient();
  server.refusalStatuses.push(403);

  await expect(client.send('a')).rejects.toMatchObject({ code: 'upgrade_refused' });
});
