import { expect, test, vi } from 'vitest';
import { decodeText, LIMITS, RejectedError, TenureClient } from '../src/index.js';
import {
  ANSWER,
  CLOSE,
  CONFIRM,
  createPosition,
  DIVERGED,
  PRESENCE,
  QUERY_ERROR,
  REJECT,
  RETRY,
  startClient,
  startServer,
  STATE,
  SYNCED,
  waitUntil,
  WELCOME,
  welcomeClient,
  WINDOW,
} from './scripted-server.js';

test('pipelines offline writes and settles each with its own answer', async () => {
  const { server, client } = await startClient();
  const answers = Promise.allSettled([client.send('a'), client.send('b')]);
  const connection = await welcomeClient(server);
  await waitUntil(() => connection.sends.length === 2);

  connection.sendFrame(CONFIRM, 1, createPosition(2 ** 40), '');
  connection.sendFrame(CONFIRM, 1, createPosition(2 ** 40), '');
  connection.sendFrame(99, 'a frame of a newer revision');
  connection.sendFrame(REJECT, 2, createPosition(2 ** 40 + 1), 'invalid', 'no');

  expect(await answers).toMatchObject([
    { value: { position: createPosition(2 ** 40) } },
    { reason: new RejectedError('invalid', 'no', createPosition(2 ** 40 + 1)) },
  ]);
});

test('confirms a write whose reply was erased, and throws only if that is read', async () => {
  const { server, client } = await startClient();
  const answer = client.send('a');
  const connection = await welcomeClient(server);
  await waitUntil(() => connection.sends.length === 1);

  connection.sendFrame(CONFIRM, 1, createPosition(1), '', 1);

  const result = await answer;
  expect(result.isReplyErased).toBe(true);
  expect(result.position).toEqual(createPosition(1));
  expect(() => result.reply).toThrow('a purge has erased its reply');
});

test('continues the numbers and the position of a suspended client', async () => {
  const { server, client } = await startClient();
  const first = client.send('a');
  const second = client.send('é');
  const lost = await welcomeClient(server);
  await waitUntil(() => lost.sends.length === 2);
  lost.sendFrame(CONFIRM, 1, createPosition(1), '');
  await first;
  const rest = Promise.allSettled([second, client.send('never sent')]);

  const resume = client.suspend();

  const unknown = { reason: { code: 'client_closed', outcome: 'unknown' } };
  expect(await rest).toMatchObject([unknown, unknown]);
  await expect(startClient({ resume, name: 'b' })).rejects.toThrow('writes to board/a');
  const successor = await startClient({ resume });
  const connection = await welcomeClient(successor.server);
  await waitUntil(() => connection.sends.length === 2);
  expect(connection.hellos).toMatchObject([
    { clientId: lost.hellos[0]?.clientId, confirmedThrough: 1, lastPosition: createPosition(1) },
  ]);
  expect(connection.hellos[0]?.resendAgeMillis).toBeGreaterThan(0);
  expect(connection.sends).toMatchObject([
    { number: 2, text: 'é' },
    { number: 3, text: 'never sent' },
  ]);
  [2, 3].forEach((number) => connection.sendFrame(CONFIRM, number, createPosition(number), ''));
  expect(await Promise.all(successor.client.resumedWrites)).toHaveLength(2);
});

test('sends new writes under a new client id, after the resumed writes of version 1', async () => {
  const writes = [{ payload: btoa('a') }, { payload: btoa('b') }];
  const state = {
    clientId: 'old',
    confirmedThrough: 4,
    writes,
    objectId: 'board/a',
    position: createPosition(4),
  };
  const { server, client } = await startClient({ resume: JSON.stringify({ version: 1, state }) });
  const answers = Promise.allSettled([...client.resumedWrites, client.send('behind')]);
  const resumed = await welcomeClient(server);
  await waitUntil(() => resumed.sends.length === 2);
  resumed.sendFrame(CONFIRM, 5, createPosition(5), '');
  resumed.sendFrame(CLOSE, 'deduplication_expired', 1, 'no longer stored', 0);
  const own = await welcomeClient(server);
  const newAnswer = client.send('new');
  await waitUntil(() => own.sends.length === 1);
  own.sendFrame(CONFIRM, 1, createPosition(9), '');

  expect(resumed.hellos[0]?.clientId).toBe('old');
  expect(resumed.sends.map(({ text }) => text)).toEqual(['a', 'b']);
  expect(own.hellos[0]?.clientId).not.toBe('old');
  expect(own.sends).toEqual([{ number: 1, confirmedThrough: 0, text: 'new' }]);
  expect(await answers).toMatchObject([
    { value: { position: createPosition(5) } },
    { reason: { outcome: 'unknown' } },
    { reason: { code: 'deduplication_expired', outcome: 'refused' } },
  ]);
  expect(await newAnswer).toMatchObject({ position: createPosition(9) });
});

test('holds the writes behind a resumed queue whose history is lost', async () => {
  const createQueue = (clientId: string) => ({
    clientId,
    confirmedThrough: 0,
    writes: [{ payload: btoa(clientId) }],
  });
  const queues = [{ ...createQueue('lost'), position: createPosition(9) }, createQueue('later')];
  const state = { queues, objectId: 'board/a', position: { epoch: 2, sequence: 5 } };
  const { server, client } = await startClient({ resume: JSON.stringify({ version: 3, state }) });
  void client.send('own').catch(() => undefined);

  (await server.acceptConnection()).sendFrame(DIVERGED, createPosition(4));
  await server.acceptConnection();

  const payloads = client.listHeldWrites().map(({ payload }) => decodeText(payload));
  expect(payloads).toEqual(['lost', 'later', 'own']);
});

test('reports a resumed write as unknown even if this client never sent it', async () => {
  const { client } = await startClient();
  void client.send('a').catch(() => undefined);
  const successor = await startClient({ resume: client.suspend() });
  successor.client.close();

  await expect(successor.client.resumedWrites[0]).rejects.toMatchObject({ outcome: 'unknown' });
});

test('resends unconfirmed writes in order, unchanged, to the next URL', async () => {
  const second = await startServer();
  const { server, client } = await startClient({}, [second.url]);
  const reusedBuffer = Uint8Array.of(98);
  const first = client.send('a');
  const rest = Promise.all([client.send(reusedBuffer), client.send('c')]);
  reusedBuffer[0] = 120;
  const lost = await welcomeClient(server);
  await waitUntil(() => lost.sends.length === 3);
  lost.sendFrame(CONFIRM, 1, createPosition(1), '');
  await first;
  server.stop();

  const connection = await welcomeClient(second.server);
  await waitUntil(() => connection.sends.length === 2);
  expect(connection.hellos[0]).toMatchObject({
    clientId: lost.hellos[0]?.clientId,
    confirmedThrough: 1,
    lastPosition: createPosition(1),
  });
  expect(connection.hellos[0]?.resendAgeMillis).toBeGreaterThan(0);
  expect(connection.sends).toEqual([
    { number: 2, confirmedThrough: 1, text: 'b' },
    { number: 3, confirmedThrough: 1, text: 'c' },
  ]);
  connection.sendFrame(CONFIRM, 2, createPosition(2), 'x');
  connection.sendFrame(CONFIRM, 3, createPosition(3), 'y');
  expect((await rest).map(({ reply }) => decodeText(reply))).toEqual(['x', 'y']);
});

test('keeps to the window, and resends from the number in a Retry', async () => {
  const { server, client } = await startClient();
  const windowSize = LIMITS.maxUnconfirmedSends;
  void Promise.allSettled(Array.from({ length: windowSize + 10 }, () => client.send('')));
  const connection = await welcomeClient(server);
  await waitUntil(() => connection.sends.length === windowSize);

  connection.sendFrame(RETRY, windowSize, 50, 'overloaded');
  connection.sendFrame(CONFIRM, 1, createPosition(1), '');
  await waitUntil(() => connection.sends.length === windowSize + 2);
  expect(connection.sends.slice(windowSize).map(({ number }) => number)).toEqual([
    windowSize,
    windowSize + 1,
  ]);
});

test('keeps to an announced window, beyond which trySend is refused', async () => {
  const { server, client } = await startClient();
  const connection = await welcomeClient(server);
  const first = client.trySend('first');
  await waitUntil(() => connection.sends.length === 1);
  connection.sendFrame(WINDOW, 1);
  connection.sendFrame(CONFIRM, 1, createPosition(1), '');
  await first;

  void Promise.allSettled([client.send('second'), client.send('third')]);
  await expect(client.trySend('shed')).rejects.toMatchObject({ code: 'overloaded' });
  await waitUntil(() => connection.sends.length === 2);
  connection.sendFrame(CONFIRM, 2, createPosition(2), '');
  await waitUntil(() => connection.sends.length === 3);
  expect(connection.sends[2]).toEqual({ number: 3, confirmedThrough: 2, text: 'third' });
});

test('holds writes and cursors for an announced interval, unless a batch is full', async () => {
  const { server, client } = await startClient();
  const connection = await welcomeClient(server);
  const first = client.send('first');
  await waitUntil(() => connection.sends.length === 1);
  connection.sendFrame(WINDOW, 100, 3_600_000);
  connection.sendFrame(CONFIRM, 1, createPosition(1), '');
  await first;
  const sendWrites = (count: number) =>
    void Promise.allSettled(Array.from({ length: count }, () => client.send('')));

  client.sendEphemeral('cursor', 'sent');
  sendWrites(1);
  await waitUntil(() => connection.sends.length === 2);
  client.sendEphemeral('cursor', 'held');
  sendWrites(7);
  const pingCount = connection.pingIds.length;
  await waitUntil(() => connection.pingIds.length > pingCount);
  expect(connection.sends).toHaveLength(2);

  sendWrites(1);
  await waitUntil(() => connection.sends.length === 10);
  expect(connection.ephemerals).toEqual([['cursor', 'sent']]);
});

test('refuses oversized writes and a full queue without consuming a number', async () => {
  const { server, client } = await startClient({ maxPendingBytes: 1000 });
  await expect(client.send(new Uint8Array(LIMITS.maxMessageBytes + 1))).rejects.toMatchObject({
    code: 'too_large',
    outcome: 'refused',
  });
  await expect(client.send(new Uint8Array(1000))).rejects.toMatchObject({ code: 'queue_full' });
  void client.send('a').catch(() => undefined);
  const connection = await welcomeClient(server);
  await waitUntil(() => connection.sends[0]?.number === 1);
});

test('on divergence fails writes, empties mirrors and takes a new client id', async () => {
  const { server, client } = await startClient();
  const events: unknown[] = [];
  client.on('diverged', (event) => events.push(event));
  const sent = client.send('a');
  const before = await welcomeClient(server);
  before.sendFrame(STATE, 'k/', createPosition(9), 1, 1, 1, 'k/1', 'v');
  before.sendFrame(SYNCED, 'k/', createPosition(9));
  await client.getMirror('k/').waitUntilSynced();
  await waitUntil(() => before.sends.length === 1);
  before.socket.terminate();

  const diverging = await server.acceptConnection();
  expect(diverging.hellos[0]?.mirrors).toEqual([['k/', createPosition(9)]]);
  const answers = Promise.allSettled([sent, client.send('never sent')]);
  diverging.sendFrame(DIVERGED, createPosition(4));

  expect(await answers).toMatchObject([
    { reason: { code: 'history_diverged', outcome: 'unknown' } },
    { reason: { code: 'history_diverged', outcome: 'refused' } },
  ]);
  expect(events).toEqual([
    { survivingPosition: createPosition(4), lastPosition: createPosition(9) },
  ]);
  expect(client.getMirror('k/').entries.size).toBe(0);
  const [hello] = (await server.acceptConnection()).hellos;
  expect(hello).toMatchObject({ lastPosition: { sequence: 0 }, confirmedThrough: 0, mirrors: [] });
  expect(hello?.clientId).not.toBe(before.hellos[0]?.clientId);
});

test('closes for good on an error that is not retryable', async () => {
  const { server, client } = await startClient();
  const answers = Promise.allSettled([
    client.send('a'),
    client.query('q'),
    client.getMirror('').waitUntilSynced(),
  ]);
  (await server.acceptConnection()).sendFrame(CLOSE, 'unauthorized', 0, 'bad token', 0);
  const failure = { reason: { code: 'unauthorized', outcome: 'refused' } };
  expect(await answers).toMatchObject([failure, failure, failure]);
  expect(client.status).toBe('closed');
  await expect(client.send('b')).rejects.toMatchObject(failure.reason);
});

test('repeats a query after a retryable error and after a malformed message', async () => {
  const { server, client } = await startClient();
  const answer = client.query('q');
  const first = await welcomeClient(server);
  await waitUntil(() => first.queries.length === 1);
  first.sendFrame(QUERY_ERROR, 1, 'overloaded', 0, 'busy', 1);
  await waitUntil(() => first.queries.length === 2);
  first.socket.send(Uint8Array.of(ANSWER, 0));
  const second = await welcomeClient(server);
  await waitUntil(() => second.queries.length === 1);
  second.sendFrame(ANSWER, 1, createPosition(1), 'found');
  expect(decodeText((await answer).reply)).toBe('found');
});

test('fails a query at its deadline', async () => {
  const { client } = await startClient({ queryTimeoutMillis: 1 });
  await expect(client.query('q')).rejects.toMatchObject({ code: 'deadline_exceeded' });
});

test('retries a failing token provider, and refreshes a token before it expires', async () => {
  let callCount = 0;
  const { server } = await startClient({
    token: () => {
      if (++callCount === 1) {
        throw new Error('login service is down');
      }
      return { token: `token-${callCount}`, expiresInMillis: 10 };
    },
  });
  const connection = await welcomeClient(server);
  await waitUntil(() => connection.refreshedTokens.length > 0);
  expect([connection.hellos[0]?.token, connection.refreshedTokens[0]]).toEqual([
    'token-2',
    'token-3',
  ]);
});

test('coalesces ephemeral messages, and forgets participants when disconnected', async () => {
  const { server, client } = await startClient();
  const connection = await welcomeClient(server);
  connection.sendFrame(PRESENCE, 8, 1, 'editor', 'info');
  await waitUntil(() => client.participants.get(8)?.principal === 'editor');
  client.sendEphemeral('cursor', 'old');
  client.sendEphemeral('cursor', 'new');
  await waitUntil(() => connection.ephemerals.length > 0);
  expect(connection.ephemerals).toEqual([['cursor', 'new']]);
  server.stop();
  await waitUntil(() => client.participants.size === 0);
});

test.each([0, 1])(
  'forgets participants after a Welcome unless it retains them: %d',
  async (flag) => {
    const { server, client } = await startClient({ livenessTimeoutMillis: 3_600_000 });
    const connection = await welcomeClient(server);
    connection.sendFrame(PRESENCE, 8, 1, 'editor', 'info');
    connection.sendFrame(WELCOME, 7, createPosition(0), 'node-2', '', 'user', 0, flag);
    connection.sendFrame(PRESENCE, 9, 1, 'viewer', 'info');
    await waitUntil(() => client.participants.has(9));

    vi.advanceTimersByTime(4000);

    expect([...client.participants.keys()]).toEqual(flag === 1 ? [8, 9] : [9]);
  },
);

test('sends a cursor in the message of a write of the same tick', async () => {
  const { server, client } = await startClient();
  const connection = await welcomeClient(server);
  await waitUntil(() => client.status === 'connected');
  const frameCounts: number[][] = [];
  connection.socket.on('message', () =>
    frameCounts.push([connection.sends.length, connection.ephemerals.length]),
  );

  client.sendEphemeral('cursor', '1');
  client.send('a').catch(() => undefined);
  await waitUntil(() => connection.sends.length === 1);
  client.send('b').catch(() => undefined);
  client.sendEphemeral('cursor', '2');
  await waitUntil(() => connection.ephemerals.length === 2);

  expect(frameCounts.filter(([sendCount, cursorCount]) => sendCount !== cursorCount)).toEqual([]);
  expect(frameCounts.at(-1)).toEqual([2, 2]);
});

test('encodes the name in the URL, and refuses options that cannot form one', async () => {
  const { server } = await startClient({ name: 'a/b é?', parameters: { x: '1&2' } });
  expect((await server.acceptConnection()).path).toBe('/objects/board/a%2Fb%20%C3%A9%3F?x=1%262');
  const valid = { urls: ['http://127.0.0.1:1'], type: 'board', name: 'a' };
  expect(() => new TenureClient({ ...valid, urls: ['localhost:1'] })).toThrow('must start with');
  expect(() => new TenureClient({ ...valid, name: '..' })).toThrow('name must not be');
  expect(() => new TenureClient({ ...valid, type: 'A/b' })).toThrow('type must match');
});

test('moves to the owner with its unconfirmed writes', async () => {
  const owner = await startServer();
  const { server, client } = await startClient({ moveToOwner: true });
  const answer = client.send('a');
  (await server.acceptConnection()).sendFrame(WELCOME, 7, createPosition(0), 'owner', owner.url);

  const connection = await owner.server.acceptConnection();
  connection.sendFrame(WELCOME, 8, createPosition(0), 'owner', owner.url);
  await waitUntil(() => connection.sends.length === 1);
  connection.sendFrame(CONFIRM, 1, createPosition(1), '');

  expect(await answer).toMatchObject({ position: createPosition(1) });
});

test('stays at a configured URL after a move to the owner has failed', async () => {
  const owner = await startServer();
  const { server, client } = await startClient({ moveToOwner: true });
  (await server.acceptConnection()).sendFrame(WELCOME, 7, createPosition(0), 'owner', owner.url);
  (await owner.server.acceptConnection()).socket.terminate();

  (await server.acceptConnection()).sendFrame(WELCOME, 8, createPosition(0), 'owner', owner.url);

  await waitUntil(() => client.status === 'connected');
  expect(client.owner).toEqual({ name: 'owner', url: owner.url });
});

test.each([
  ['ada', 1],
  ['bob', 0],
])(
  'resumes the write of a client without a Welcome as anonymous if configured alike: %s',
  async (principal, pendingCount) => {
    const { client } = await startClient({ principal: 'ada' });
    void client.send('a').catch(() => undefined);

    const successor = await startClient({ principal, resume: client.suspend() });
    const connection = await successor.server.acceptConnection();
    connection.sendFrame(WELCOME, 7, createPosition(0), 'node-1', '', 'anonymous');

    await waitUntil(() => connection.sends.length + successor.client.listHeldWrites().length > 0);
    expect(successor.client.pendingWriteCount).toBe(pendingCount);
  },
);

test('holds the writes of a closed client, and passes them on through suspend', async () => {
  const { server, client } = await startClient();
  void client.send('a').catch(() => undefined);
  (await server.acceptConnection()).sendFrame(CLOSE, 'unauthorized', 0, 'bad token', 0);
  await waitUntil(() => client.status === 'closed');
  expect(() => client.resendHeldWrites(client.listHeldWrites())).toThrow('bad token');
  expect(client.listHeldWrites()).toMatchObject([{ error: { outcome: 'refused' } }]);

  const successor = await startClient({ resume: client.suspend(), maxPendingBytes: 400 });

  expect(successor.client.pendingWriteCount).toBe(0);
  await expect(successor.client.send('b')).rejects.toThrow('0 pending and 1 held writes');
  void Promise.allSettled(successor.client.resendHeldWrites(successor.client.listHeldWrites()));
  const connection = await welcomeClient(successor.server);
  await waitUntil(() => connection.sends[0]?.text === 'a');
});

test.each([
  [{}, ['ada', 'bob'], 'closed'],
  [{}, ['anonymous', 'bob'], 'closed'],
  [{ principal: 'ada' }, ['bob'], 'closed'],
  [{ principal: 'ada' }, ['ada', 'anonymous'], 'closed'],
  [{ principal: 'ada', token: () => '' }, ['anonymous'], 'closed'],
  [{ principal: 'ada' }, ['anonymous', 'anonymous'], 'connected'],
  [{ principal: 'ada' }, ['', 'ada'], 'connected'],
])('with %o, Welcomes for %j leave the client %s', async (options, principals, expected) => {
  const { server, client } = await startClient(options);
  let ownerCount = 0;
  client.on('owner', () => ownerCount++);
  const connection = await server.acceptConnection();

  principals.forEach((name) => connection.sendFrame(WELCOME, 7, createPosition(0), 'n', '', name));

  await waitUntil(() => ownerCount === principals.length || client.status === 'closed');
  expect(client.status).toBe(expected);
});

test("does not send another principal's resumed writes", async () => {
  const { client } = await startClient({ principal: 'ada' });
  void client.send('a').catch(() => undefined);
  const successor = await startClient({ resume: client.suspend() });
  const connection = await successor.server.acceptConnection();

  connection.sendFrame(WELCOME, 7, createPosition(0), 'node-1', '', 'bob');

  await expect(successor.client.resumedWrites[0]).rejects.toMatchObject({
    code: 'principal_changed',
  });
  await successor.server.acceptConnection();
  expect(connection.sends).toEqual([]);
});

test('continues a resumed queue past a dropped outcome, and past a full reply window', async () => {
  const original = await startClient();
  void Promise.allSettled(['a', 'b'].map((payload) => original.client.send(payload)));
  const { server, client } = await startClient({ resume: original.client.suspend() });
  const connection = await welcomeClient(server);
  await waitUntil(() => connection.sharedSendCount === 2);

  connection.sendFrame(REJECT, 1, { epoch: 0, sequence: 0 }, 'deduplication_expired', '');
  for (const sendCount of [3, 4]) {
    connection.sendFrame(RETRY, 2, 1, 'overloaded');
    await waitUntil(() => connection.sends.length === sendCount);
  }
  connection.sendFrame(CONFIRM, 2, createPosition(2), '');

  expect(connection.sends.map(({ confirmedThrough }) => confirmedThrough)).toEqual([0, 0, 0, 1]);
  expect(await Promise.allSettled(client.resumedWrites)).toMatchObject([
    { reason: { code: 'deduplication_expired', outcome: 'unknown' } },
    { value: { position: createPosition(2) } },
  ]);
});
