/** What Tenure adds to Cloudflare's API, and where it differs. */
import { decodeText, TenureClient } from '@tenure/client';
import { once } from 'node:events';
import { readdirSync, readFileSync } from 'node:fs';
import { createServer, request, type IncomingMessage } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { expectFailure } from '../../tools/testing/src/main/typescript/expect-failure.js';
import { PlainClient } from './plain-client.js';

const PROJECT_DIRECTORY = join(import.meta.dirname, 'tenure-application');
const cluster = new DevCluster();

function isStopped(pid: number): boolean {
  return readdirSync(`/proc/${pid}/task`).every((threadId) =>
    readFileSync(`/proc/${pid}/task/${threadId}/stat`, 'utf8').includes(') T '),
  );
}

beforeAll(() =>
  cluster.start(['--app', PROJECT_DIRECTORY, '--', '--setting', 'GREETING=from the node']),
);
afterAll(() => cluster.stop());

function connect(name: string, parameters: Record<string, string> = {}): TenureClient {
  const client = new TenureClient({ urls: cluster.urls, type: 'ledger', name, parameters });
  onTestFinished(() => client.close());
  return client;
}

async function queryLedger(client: TenureClient): Promise<unknown> {
  return JSON.parse(decodeText((await client.query('')).reply));
}

function readLog(client: TenureClient): string {
  return decodeText(client.getMirror('log').entries.get('log') ?? new Uint8Array());
}

function fetchLedger(path: string): Promise<Response> {
  return fetch(`${cluster.urls[0] ?? ''}/objects/ledger/${path}`);
}

async function openPlainSocket(name: string, url = cluster.urls[0]): Promise<PlainClient> {
  const client = new PlainClient(`${url ?? ''}/objects/ledger/${name}`);
  onTestFinished(() => client.socket.terminate());
  expect(await client.receive()).toBe('welcome');
  return client;
}

test('relays the messages with an ephemeral prefix between nodes, as text and as bytes', async () => {
  const sender = await openPlainSocket('cursors');
  const viewer = await openPlainSocket('cursors', cluster.urls[1]);
  for (const client of [sender, viewer]) {
    expect(await client.exchange('relay é')).toBe('relaying');
  }

  sender.socket.send('é 1,2');
  expect(await viewer.receive()).toBe('é 1,2');
  viewer.socket.send(Buffer.from('é'));
  expect(await sender.receive()).toEqual([0xc3, 0xa9]);
});

test.each([
  ['throw', 'handler_failed'],
  ['refuse', 'not_now'],
  ['wait', 'handler_failed'],
])('"%s" rolls back keys, rows, output, attachments and fields', async (command, code) => {
  const listener = connect(command, { tag: 'listener' });
  const messages: string[] = [];
  listener.on('message', (payload) => messages.push(decodeText(payload)));
  await queryLedger(listener);
  const writer = connect(command);
  expect(decodeText((await writer.send('write a')).reply)).toBe('stored a');

  await expect(writer.send(`${command} b`)).rejects.toMatchObject({ code });

  expect(await queryLedger(writer)).toEqual({
    rows: ['a'],
    attachment: 'a',
    unstoredWriteCount: 0,
    listenerCount: 1,
  });
  await writer.send('write c');
  await expect.poll(() => [readLog(listener), messages.at(-1)]).toEqual(['a;c;', 'c']);
  expect(messages).toEqual(['a', 'c']);
});

test('a refusal before the first write rolls back the changes of plain sockets', async () => {
  const client = await openPlainSocket('dismiss');

  await expect(connect('dismiss').send('dismiss')).rejects.toMatchObject({ code: 'not_now' });

  expect(await client.exchange('')).toBe('accepted');
});

test.each([0, 1])(
  'sends large texts in order and before a close, through node %i',
  async (index) => {
    const client = await openPlainSocket('large', cluster.urls[index]);
    const text = 'é😀a'.repeat(5_000_000);

    client.socket.send('5000000');

    for (const expected of [text, 'between', text.slice(1)]) {
      expect((await client.receive()) === expected).toBe(true);
    }
    expect(await client.closed).toBe('4000 sent');
  },
);

test('closes a socket whose large message has ended with its worker', async () => {
  const client = await openPlainSocket('interrupted');
  client.socket.once('message', () => {
    client.socket.pause();
    cluster.killWorkers();
    client.socket.resume();
  });

  await client.exchange('12000000');

  expect(await client.receive()).toBe('between');
  await expect(client.receive()).rejects.toThrow(/closed before a message: 101[23]/);
});

test('fails a query that writes', async () => {
  const client = connect('query');

  await expect(client.query('write')).rejects.toMatchObject({ code: 'handler_failed' });

  expect(await queryLedger(client)).toMatchObject({ rows: [] });
});

test('delivers a message of the outbox', async () => {
  const receiver = connect('receiver');

  await connect('sender').send('deliver receiver');

  await expect.poll(() => readLog(receiver)).toBe('delivered by sender;');
});

test('fails a request whose write is refused, although it is not awaited', async () => {
  expect((await fetchLedger('oversized/oversized')).status).toBe(500);
});

test('a purge erases the words of a deleted FTS5 row', async () => {
  const runSql = async (text: string): Promise<unknown> =>
    (await fetchLedger(`search/sql?text=${encodeURIComponent(text)}`)).json();
  const hasWord = async (...options: string[]) => {
    const text = await cluster.runBucketCommand('export', 'ledger/search', ...options);
    const { entries } = JSON.parse(text) as { entries: { base64?: string }[] };
    return entries.some(({ base64 = '' }) => Buffer.from(base64, 'base64').includes('secretive'));
  };
  await runSql(
    "CREATE VIRTUAL TABLE f USING fts5 (body); INSERT INTO f VALUES ('a'), ('secretive')",
  );
  await runSql('DELETE FROM f WHERE rowid = 2');
  await expect.poll(() => hasWord()).toBe(true);

  const position = (await fetchLedger('search')).headers.get('tenure-position') ?? '';
  await cluster.runAdminCommand('purge', 'ledger/search', '--before', position);
  expect(await hasWord()).toBe(false);
  const isInHistory = await hasWord('--at', position);
  await expectFailure('at the position', () => expect(isInHistory, 'at the position').toBe(false));

  await cluster.runAdminCommand('purge', 'ledger/search', '--before', 'now');

  expect(await hasWord()).toBe(false);
  await expect(hasWord('--at', position)).rejects.toThrow();
  expect(await runSql("SELECT * FROM f ('a')")).toEqual([{ body: 'a' }]);
  await expect(
    cluster.runAdminCommand('purge', 'ledger/absent', '--before', 'now'),
  ).rejects.toThrow();
});

test.each([
  ['storeHeaders', 'DataCloneError'],
  ['storeException', 'DataCloneError'],
  ['limitWithoutRowId', 'no such column'],
])('%s works as on Cloudflare', async (name, knownError) => {
  const result = await (await fetchLedger(`${name}/difference?name=${name}`)).text();

  await expectFailure(knownError, () => expect(result, result).toBe('works'));
});

test('close() without a code sends none', async () => {
  const client = await openPlainSocket('codeless');

  client.socket.send('close');

  const closure = await client.closed;
  await expectFailure('1000', () => expect(closure).toBe('1005 '));
});

test.each(
  ['/settings', '/objects/ledger/invalid'].flatMap((path) => [
    ['TRACE', path, 'localhost'],
    ['CONNECT', path, 'localhost'],
    ['GET', path, 'localhost:99999'],
  ]),
)('%s %s with the Host %s is a bad request', async (method, path, host) => {
  const outgoing = request(`${cluster.urls[0] ?? ''}${path}`, { method, headers: { host } }).end();

  const [response] = (await once(outgoing, method === 'CONNECT' ? 'connect' : 'response')) as [
    IncomingMessage,
  ];

  response.destroy();
  expect(response.statusCode).toBe(400);
});

test.each([
  ['/throw', 'events_total{event="entry_failed"}', ['now', 'timer', 'waitUntil', 'promise']],
  ['/objects/ledger/throwing/throw', 'handler_failures_total', ['timer', 'waitUntil', 'promise']],
])('counts the uncaught exceptions of %s', async (path, series, sources) => {
  const startCount = await cluster.sumMetric(`tenure_${series}`);

  for (const [index, source] of sources.entries()) {
    await (await fetch(`${cluster.urls[0] ?? ''}${path}?source=${source}`)).text();

    await expect.poll(() => cluster.sumMetric(`tenure_${series}`)).toBe(startCount + index + 1);
  }
});

test('maps stack traces to the sources, and lets a setting override a variable', async () => {
  const sourcePath = join(PROJECT_DIRECTORY, 'src/index.ts');
  const lineIndex = readFileSync(sourcePath, 'utf8')
    .split('\n')
    .findIndex((line) => line.includes("'marker'"));

  expect(await (await fetchLedger('trace')).json()).toEqual({
    greeting: 'from the node',
    stack: expect.stringContaining(`${sourcePath}:${lineIndex + 1}:`) as unknown,
  });
});

test('applies define, alias and rules to a minified WorkerEntrypoint', async () => {
  expect(await (await fetch(`${cluster.urls[0] ?? ''}/settings`)).json()).toEqual({
    greeting: 'from the node',
    defined: 42,
    aliased: 'the alias',
    text: 'main',
    data: [0, 255, 10],
    answer: 42,
  });
});

test('sends an outbound request only after the write before it is durable', async () => {
  const { owner } = await cluster.locateObject('ledger/gated');
  const others = cluster.nodes.filter(({ pid }) => pid !== owner.pid);
  const signalOthers = (signal: string) => others.forEach(({ pid }) => process.kill(pid, signal));
  let isDurabilityPossible = false;
  const origin = createServer((_request, response) => response.end(String(isDurabilityPossible)));
  await once(origin.listen(0, '127.0.0.1'), 'listening');
  onTestFinished(() => void origin.close());
  const originUrl = `http://127.0.0.1:${(origin.address() as AddressInfo).port}`;
  // An earlier request has loaded Node's HTTP client, so an ungated one would arrive at once.
  const url = `${owner.url}/objects/ledger/gated/notify?url=${originUrl}`;
  await (await fetch(url)).text();
  const countCalls = () =>
    readFileSync(join(cluster.directory, `${owner.name}.log`), 'utf8').split('calling fetch')
      .length - 1;

  await cluster.setBucketFaults({ outage: 'hang' });
  signalOthers('SIGSTOP');
  let response: Promise<Response>;
  try {
    // The signal stops each thread only when it next runs, and until then it can acknowledge.
    await expect.poll(() => others.every(({ pid }) => isStopped(pid))).toBe(true);
    response = fetch(url);
    await expect.poll(countCalls, { interval: 200 }).toBe(2);
  } finally {
    isDurabilityPossible = true;
    signalOthers('SIGCONT');
    await cluster.setBucketFaults({});
  }

  expect(await (await response).text()).toBe('true');
});
