import { expect, onTestFinished, test, vi } from 'vitest';
import type { Destination } from '../src/destination.js';
import { TenureClient } from '../src/index.js';
import { Participants } from '../src/participants.js';
import { UrlSelector } from '../src/url-selector.js';
import {
  CLOSE,
  CONFIRM,
  createPosition,
  PRESENCE,
  READY,
  ROUTE,
  startClient,
  startServer,
  SUBSCRIPTION_TICKET,
  waitUntil,
  WELCOME,
  welcomeClient,
  type ScriptedConnection,
} from './scripted-server.js';

const [MESSAGE, MOVE] = [74, 82];
const TICKET = 42;

/** Returns a client behind one URL whose node has asked it to move, and the events since then. */
async function startMove(isLeaving: boolean) {
  const { server, client } = await startClient({ livenessTimeoutMillis: 3_600_000 });
  const first = await welcomeClient(server);
  first.sendFrame(PRESENCE, 9, 1, 'ada', 'red');
  await waitUntil(() => client.participants.size === 1);
  const events: string[] = [];
  client.on('status', ({ status }) => events.push(status));
  client.on('presence', ({ joined }) => events.push(`joined=${joined}`));
  client.on('message', (payload) => events.push(new TextDecoder().decode(payload)));
  first.sendFrame(MOVE, TICKET, Number(isLeaving));
  return { server, client, first, events, standby: await server.acceptConnection() };
}

async function activateStandby(standby: ScriptedConnection): Promise<void> {
  standby.sendFrame(READY);
  await waitUntil(() => standby.activations.length === 1);
}

function sendClose(connection: ScriptedConnection, code: string): void {
  connection.sendFrame(CLOSE, code, 1, 'closed by the test', 1);
}

async function waitForClose({ socket }: ScriptedConnection): Promise<void> {
  await waitUntil(() => socket.readyState === socket.CLOSED);
}

test('moves without a change of status or presence, and keeps the order of output', async () => {
  const { client, first, standby, events } = await startMove(false);
  expect(standby.offers).toContain('tenure.move');
  expect(standby.hellos[0]?.isStandby).toBe(true);
  expect(standby.moveTicket).toBe(TICKET);
  await activateStandby(standby);
  const answer = client.send('write');
  await waitUntil(() => first.sends.length === 1);

  standby.sendFrame(WELCOME, 7, createPosition(0), 'node-1', '');
  standby.sendFrame(PRESENCE, 9, 1, 'ada', 'red');
  standby.sendFrame(MESSAGE, 'later');
  await standby.completeRoundTrip();
  first.sendFrame(MESSAGE, 'earlier');
  sendClose(first, 'connection_replaced');
  await waitUntil(() => standby.sends.length === 1);
  standby.sendFrame(CONFIRM, 1, createPosition(1), '');

  await answer;
  expect(standby.activations).toEqual([7]);
  expect(events).toEqual(['earlier', 'later']);
  await waitForClose(first);
});

test.each([false, true])('keeps its socket if refused; activated: %s', async (isActivated) => {
  const { client, first, standby, events } = await startMove(false);
  if (isActivated) {
    await activateStandby(standby);
  }

  sendClose(standby, 'unavailable');
  await waitForClose(standby);

  const answer = client.send('write');
  await waitUntil(() => first.sends.length === 1);
  first.sendFrame(CONFIRM, 1, createPosition(1), '');
  await answer;
  expect(events).toEqual([]);
});

test.each([true, false])(
  'repeats a later Refresh on the new socket; answered before the move: %s',
  async (isAnsweredEarly) => {
    const pendingTokens: ((token: string | { token: string; expiresInMillis: number }) => void)[] =
      [];
    const firstTokens = [{ token: 'first', expiresInMillis: 200 }];
    const { server } = await startClient({
      livenessTimeoutMillis: 3_600_000,
      token: () => firstTokens.pop() ?? new Promise((resolve) => pendingTokens.push(resolve)),
    });
    const first = await welcomeClient(server);
    await waitUntil(() => pendingTokens.length === 1);
    pendingTokens[0]?.({ token: 'second', expiresInMillis: 2000 });
    await waitUntil(() => first.refreshedTokens.length === 1);
    first.sendFrame(MOVE, TICKET, 0);
    await waitUntil(() => pendingTokens.length === 2);
    pendingTokens[1]?.('standby');
    let standby = await server.acceptConnection();
    // A Refresh may open a standby of its own, which has no ticket.
    while (standby.moveTicket !== TICKET) {
      standby = await server.acceptConnection();
    }
    await activateStandby(standby);
    await waitUntil(() => pendingTokens.length === 3);
    if (isAnsweredEarly) {
      pendingTokens[2]?.('newer');
      await waitUntil(() => first.refreshedTokens.length === 2);
    }

    standby.sendFrame(WELCOME, 7, createPosition(0), 'node-1', '');
    sendClose(first, 'connection_replaced');
    await waitForClose(first);
    pendingTokens[2]?.('newer');

    await waitUntil(() => standby.refreshedTokens.includes('newer'));
    expect(standby.refreshedTokens).toEqual(['newer']);
  },
);

test('asks the balancer for another node if it returns to the one that is leaving', async () => {
  const { server, standby } = await startMove(true);

  sendClose(standby, 'unavailable');

  expect((await server.acceptConnection()).offers).toContain('tenure.attempt-1');
});

test('reconnects if the new socket is lost after the old one was replaced', async () => {
  const { server, first, standby } = await startMove(false);
  await activateStandby(standby);
  sendClose(first, 'connection_replaced');
  await waitForClose(first);

  standby.socket.terminate();

  expect((await server.acceptConnection()).hellos[0]?.isStandby).toBe(false);
});

test('leaves a silent node for the successor in its route, and wakes its other clients', async () => {
  const { server, url } = await startServer();
  const connectClient = async (name: string) => {
    const options = { urls: [url], type: 'board', name, livenessTimeoutMillis: 3_600_000 };
    const client = new TenureClient(options);
    onTestFinished(() => client.close());
    const connection = await welcomeClient(server);
    connection.sendFrame(ROUTE, 'node-1', 2, 'node-1', 0, `heir-of-${name}`, 0);
    connection.sendFrame(SUBSCRIPTION_TICKET, `ticket-of-${name}`);
    await connection.completeRoundTrip();
    await connection.completeRoundTrip();
    connection.answersPings = false;
    return client;
  };
  const writer = await connectClient('a');
  // On its own, it would suspect the node only after a fifth of its timeout.
  const viewer = await connectClient('b');

  writer.send('write').catch(() => undefined);
  const hedge = await server.acceptConnection();
  expect(hedge.offers).toContain('tenure.node-heir-of-a');
  expect(hedge.subscriptionTicket).toBe('ticket-of-a');
  hedge.sendFrame(READY);
  hedge.sendFrame(WELCOME, 8, createPosition(0), 'heir-of-a', '');

  const idleHedge = await server.acceptConnection();
  expect(idleHedge.offers).toContain('tenure.node-heir-of-b');
  await idleHedge.completeRoundTrip();
  expect(idleHedge.hasWaitingCalls).toBe(false);
  viewer.send('write').catch(() => undefined);
  await waitUntil(() => idleHedge.hasWaitingCalls);
});

test('moves only to a preferred URL, unless its node is leaving', () => {
  const urls = [0, 1, 2, 3, 4].map((index) => `http://127.0.0.1:700${index}`);
  const selector = new UrlSelector({ urls, urlOrder: 'listed', type: 'board', name: 'a' });
  const [first, second] = [selector.selectNext(undefined, 0), selector.selectNext(undefined, 0)];
  const listPorts = (current: Destination, isLeaving: boolean) =>
    selector.listDestinations(current, { isLeaving }).map(({ url }) => url.port);

  expect(listPorts(first, false)).toEqual([]);
  expect(listPorts(second, false)).toEqual(['7000']);
  expect(listPorts(second, true)).toEqual(['7000', '7002', '7003', '7004']);
});

test('removes only the participants that a new owner does not announce in time', () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const changes: [number, boolean][] = [];
  const participants = new Participants(({ connectionId }, joined) =>
    changes.push([connectionId, joined]),
  );
  const announce = (connectionId: number) =>
    participants.update({ connectionId, principal: 'ada', info: new Uint8Array(1) }, true);
  [1, 2].forEach(announce);
  changes.length = 0;

  participants.awaitAnnouncements();
  vi.advanceTimersByTime(2500);
  announce(1);
  expect(changes).toEqual([]);
  vi.runAllTimers();

  expect(changes).toEqual([[2, false]]);
});
