/** Every test runs on both Cloudflare's workerd and Tenure, with the same expectation. */
import { once } from 'node:events';
import { createServer, type ServerResponse } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { setTimeout } from 'node:timers/promises';
import { gzipSync } from 'node:zlib';
import { afterAll, beforeAll, describe, expect, test } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { PlainClient } from './plain-client.js';
import { startWorkerd } from './workerd.js';

const PROJECT_DIRECTORY = join(import.meta.dirname, 'application');

function containing(text: string): unknown {
  return expect.stringContaining(text);
}

/** The functions of these names are in `application/src`. */
const SCENARIO_RESULTS: Record<string, unknown> = {
  cloneValues: {
    bytes: [1, 2],
    header: [0xff, 0x00, 0x4a, 0x53, 1, 65],
    object: [5, [1, 2], 'é\ud800'],
    others: [
      ['empty', ''],
      ['lone', '\ud800'],
      ['null', null],
      ['text', 'é😀'],
    ],
    functionError: containing('DataCloneError'),
    undefinedError: containing('TypeError'),
  },
  ownDecodedMemory: Array(2).fill([8, 3, 5, 8]),
  refuseHostObjects: { errors: Array(6).fill(containing('DataCloneError')), point: { x: 1 } },
  listKeys: {
    all: ['', 'a', 'b/1', 'b/2', 'b/3', 'b0', '\uffff', '😀'],
    prefix: ['b/1', 'b/2', 'b/3'],
    range: ['b/2', 'b/3'],
    after: ['b/2'],
    reversed: ['b/2', 'b/1'],
    last: ['😀', '\uffff'],
    empty: [],
    synchronous: [['a', 1]],
    deleted: [2, false, true],
  },
  rollBackTransactions: {
    errors: ['Error: sync', 'Error: async'],
    result: 'result',
    alarm: null,
    keys: ['before', 'committed', 'nested', 'outer'],
    rows: ['before', 'nested', 'outer'],
  },
  writeAfterRollback: { readRows: ['a'], keys: ['a', 'b', 'c'], rows: ['a', 'b', 'c'] },
  deleteAll: { keyCount: 0, alarm: null, tableError: containing('no such table: old') },
  convertSqlValues: [
    ['real', 1],
    ['real', 1.5],
    ['text', 'é\0😀'],
    ['text', ''],
    ['null', null],
    ['null', null],
    ['text', 'true'],
    ['blob', [1]],
    ['blob', []],
  ],
  readCursors: {
    hasWritten: true,
    hasSize: true,
    parts: [['a', 'b'], { a: 1, b: 'x' }, [2, 'y'], [{ a: 3, b: 'z' }]],
    altered: { a: 1, b: 'x', c: 7 },
    noRow: 'Error: Expected exactly one result from SQL query, but got no results.',
    manyRows: 'Error: Expected exactly one result from SQL query, but got multiple results.',
  },
  refuseSql: {
    errors: [
      containing('near "SELEC": syntax error'),
      containing('Wrong number of parameter bindings'),
      containing('UNIQUE constraint failed: parent.id: SQLITE_CONSTRAINT'),
      containing('FOREIGN KEY constraint failed: SQLITE_CONSTRAINT'),
      containing('transactionSync()'),
      containing('transactionSync()'),
      containing('SQLITE_AUTH'),
      containing('SQLITE_AUTH'),
      containing('SQLITE_AUTH'),
      containing('VACUUM'),
      containing('sqlite_dbpage'),
      containing('SQLITE_AUTH'),
    ],
    rows: [{ id: 1 }],
  },
  reloadDatabase: {
    isNewInstance: true,
    isEqual: true,
    check: '[["ok"]]',
    indexed: '[[100]]',
    found: '[[11]]',
    dropped: containing('no such table'),
  },
  rollBackStatistics: ['Error: rolled back', []],
  violateDeferredConstraint: { hasFailed: true, parents: '[]' },
  limitRecursion: [
    'no error',
    containing('LIKE or GLOB pattern too complex'),
    containing('Expression tree is too large (maximum depth 100)'),
    containing('too many terms in compound SELECT'),
  ],
  switchForeignKeys: [1, 1, 1, 1, 0, 1, 0, 1],
  quoteStrings: { value: 'text' },
  dropLargeTable: '[[1,"ok"]]',
  limitChangedRows: {
    deleted: [{ id: 2 }],
    rows: [
      [4, 'where'],
      [3, '; limit'],
      [1, 'where'],
    ],
  },
  passTextHeaders: [...Array<string>(3).fill('Zoë 小林'), 'application/json', true],
  inheritOptions: 404,
  omitEmptyBody: [204, 304],
  decodeStubResponse: Array(3).fill('content'),
  abortStubFetch: [containing('TimeoutError'), containing('AbortError')],
  followStubRedirects: [
    'http://target/moved,true,GET /moved,',
    'http://target/moved,true,POST /moved,body',
    'http://target/?redirect=302,false,,',
    containing('TypeError: Too many redirects'),
  ],
  waitForLongTimers: [false, 'Error: aborted'],
  fetchUnusualResponses: [
    '999 ok',
    ...Array<string>(4).fill('200 ok'),
    '204 ',
    ...Array<string>(3).fill('200 GET '),
    '200 DELETE body',
    '200 text',
  ],
  failFetch: ['Error: aborted', containing('TimeoutError'), true, true],
  useGlobals: {
    groups: { name: 'b' },
    disposed: ['deferred'],
    cookies: ['a=1', 'b=2'],
    headerError: containing('TypeError'),
    event: 'text',
    userAgent: 'string',
    span: [false, 'value'],
  },
  useCryptoExtensions: [[0x0c, 0xc1, 16], true, false, containing('TypeError')],
  callThroughExports: [1, 2, 3],
  disposeResult: { key: 1 },
  setAlarmOfField: 'fired',
  setEventTimeout: [null, 500],
  resolveIds: {
    counts: Array(8).fill(2),
    areHexadecimal: true,
    isEqual: [true, true],
    names: [null, '~named', 'b'],
    errors: Array(3).fill(containing('TypeError')),
  },
  callMethods: {
    types: 'a:Date,b:Map,c:Uint8Array,d:BigInt,e:Array',
    errors: [
      containing('"missing"'),
      containing('"field"'),
      containing('alarm'),
      containing('DataCloneError'),
    ],
  },
  keepCallOrder: ['initialized', ...Array(50).keys()],
  throwInHandlers: {
    rpc: ['RangeError: thrown after a write', true, true],
    fetch: 'Error: thrown by fetch',
    value: 'written',
    isSameInstance: true,
  },
  fetchStub: [201, 'PUT /a%20b?c', 'streamed', true],
  awaitStorage: 50,
  awaitTimer: 'finished',
  blockConcurrency: {
    log: ['initialized', 'section', 'continuation'],
    order: ['caller', 'first starts', 'first ends', 'second starts', 'second ends'],
  },
  resetInstance: { haveFailed: [true, true], instanceCount: 3, value: 'durable' },
  runTimers: ['number', 'tick', 'tick', 'tick'],
  retryAlarm: {
    isStored: true,
    alarms: [null, null],
    log: ['initialized', [0, false, null], [1, true, null], [0, false, null]],
  },
  streamFetch: ['first', 'second'],
};

function formatResponse(head: string, body: Buffer = Buffer.from('ok'), length = body.length) {
  const text = `HTTP/1.1 ${head}\r\nconnection: close\r\ncontent-length: ${length}\r\n\r\n`;
  return Buffer.concat([Buffer.from(text), body]);
}

const RAW_RESPONSES: Record<string, Buffer> = {
  '/raw/status': formatResponse('999 Denied'),
  '/raw/reason': formatResponse('200 Принято'),
  '/raw/header': formatResponse(`200 OK\r\nx-large: ${'a'.repeat(40_000)}`),
  '/raw/continue': formatResponse('100 Continue\r\n\r\nHTTP/1.1 200 OK'),
  '/raw/gzip': formatResponse('200 OK\r\ncontent-encoding: gzip', gzipSync('ok')),
  '/raw/empty': formatResponse('204 No Content\r\ncontent-encoding: gzip', Buffer.of()),
  '/raw/redirect': formatResponse('302 Found\r\nlocation: /echo'),
  '/raw/short-gzip': formatResponse(
    '200 OK\r\ncontent-encoding: gzip',
    gzipSync('ok').subarray(0, -9),
  ),
  '/raw/short': formatResponse('200 OK', Buffer.from('ok'), 3),
};

let streamingResponse: ServerResponse | undefined;
const origin = createServer((request, response) => {
  const rawResponse = RAW_RESPONSES[request.url ?? ''];
  if (rawResponse !== undefined) {
    request.socket.end(rawResponse);
  } else if (request.url === '/echo') {
    response.write(`${request.method ?? ''} ${request.headers.authorization ?? ''}`);
    request.pipe(response);
  } else if (request.url === '/stream') {
    streamingResponse = response;
    request.pipe(response, { end: false });
  } else if (request.url !== '/silent') {
    streamingResponse?.end('second');
    response.end();
  }
});
const getOriginPort = () => (origin.address() as AddressInfo).port;
const cluster = new DevCluster();

beforeAll(() => once(origin.listen(0, '127.0.0.1'), 'listening'));
afterAll(() => origin.close());

async function startTenure() {
  await cluster.start(['--app', PROJECT_DIRECTORY]);
  return { url: cluster.urls[0] ?? '', stop: () => cluster.stop() };
}

describe.each([
  {
    name: 'workerd',
    start: () => startWorkerd(PROJECT_DIRECTORY, getOriginPort()),
    // It has no other trigger than 10 s without an event.
    dropIdleInstances: () => setTimeout(11_000),
  },
  {
    name: 'Tenure',
    start: startTenure,
    dropIdleInstances: () => Promise.resolve().then(() => cluster.killWorkers()),
  },
])('on $name', ({ start, dropIdleInstances }) => {
  let server: Awaited<ReturnType<typeof start>>;
  const clients: PlainClient[] = [];

  beforeAll(async () => {
    server = await start();
  });
  afterAll(async () => {
    clients.forEach(({ socket }) => socket.terminate());
    await server.stop();
  });

  function connect(path: string, protocol?: string): PlainClient {
    const client = new PlainClient(server.url + path, protocol);
    clients.push(client);
    return client;
  }

  async function joinRoom(path: string, protocol?: string): Promise<PlainClient> {
    const client = connect(`/rooms/${path}`, protocol);
    expect(await client.receive()).toBe('welcome');
    return client;
  }

  async function describeSocket(client: PlainClient): Promise<{ instanceId: string }> {
    return JSON.parse(String(await client.exchange('describe'))) as { instanceId: string };
  }

  test.each(Object.keys(SCENARIO_RESULTS))('scenario %s', async (name) => {
    const url = `${server.url}/scenarios/${name}?origin=http://127.0.0.1:${getOriginPort()}`;

    expect(await (await fetch(url)).json()).toEqual(SCENARIO_RESULTS[name]);
  });

  test('passes a request and its response through the entry', async () => {
    const body = new Uint8Array(300_000).map((_, index) => index);
    const init = { method: 'POST', headers: { 'x-echo': 'value' }, body };

    const response = await fetch(`${server.url}/targets/http?a=%20`, init);

    expect(response.status).toBe(201);
    expect(response.headers.get('x-request')).toBe('POST /targets/http?a=%20');
    expect(response.headers.get('x-echo')).toBe('value');
    expect(response.headers.getSetCookie()).toEqual(['a=1', 'b=2']);
    expect(Buffer.from(await response.arrayBuffer()).equals(body)).toBe(true);
  });

  test('sends a header as UTF-8, and passes a path with a malformed escape', async () => {
    const encoded = Buffer.from('Zoë 小林').toString('latin1');

    const response = await fetch(`${server.url}/targets/text/%ff%`, {
      headers: { 'x-echo': encoded },
    });

    expect(response.headers.get('x-echo')).toBe(encoded);
  });

  test.each(['gzip', 'br', 'manual'])('applies the content encoding %s once', async (name) => {
    const init = { headers: { 'accept-encoding': 'gzip, br' } };

    const response = await fetch(`${server.url}/targets/encoded?encoding=${name}`, init);

    expect([response.headers.has('content-encoding'), await response.text()]).toEqual([
      true,
      'content',
    ]);
  });

  test.each([
    ['HEAD', '3000'],
    ['GET', '0'],
  ])('answers %s without a body with the length %s', async (method, length) => {
    const response = await fetch(`${server.url}/targets/length?length=3000`, { method });

    expect(response.headers.get('content-length')).toBe(length);
  });

  test('answers an exception of the entry with 500', async () => {
    const response = await fetch(`${server.url}/exception`);

    expect([response.status, await response.text()]).toEqual([500, 'Internal Server Error']);
  });

  test('lets the entry explain a refusal on a socket', async () => {
    const client = connect('/refusal');

    expect([await client.receive(), await client.closed]).toEqual(['hello', '4001 refused']);
  });

  test('selects the subprotocol of the response', async () => {
    expect((await joinRoom('protocol', 'chat')).socket.protocol).toBe('chat');
  });

  test('copies a binary message when it is sent', async () => {
    expect(await (await joinRoom('binary')).exchange(Uint8Array.of(1, 2, 3))).toEqual([3, 2, 1]);
  });

  test('selects sockets by tag', async () => {
    const [red, blue] = [await joinRoom('tags?tag=red'), await joinRoom('tags?tag=blue')];

    red.socket.send('broadcast blue');

    expect(await blue.receive()).toBe('broadcast blue');
    expect(await red.exchange('broadcast')).toBe('broadcast');
  });

  test('keeps the socket, its output and the instance after an exception', async () => {
    const client = await joinRoom('exception');
    const description = await describeSocket(client);

    expect(await client.exchange('throw')).toBe('before the exception');

    expect(await describeSocket(client)).toEqual(description);
  });

  test('reports the close of a client', async () => {
    const observer = await joinRoom('close?tag=observer');

    (await joinRoom('close?name=ann')).socket.close(4002, 'done');
    expect(await observer.receive()).toBe('ann 4002 done');
    (await joinRoom('close?listener')).socket.close(4003, 'left');
    expect(await observer.receive()).toBe('4003 left');

    expect(await describeSocket(observer)).toMatchObject({ socketCount: 1 });
  });

  test('closes a socket, and refuses to send on it', async () => {
    const observer = await joinRoom('closing?tag=observer');
    const client = await joinRoom('closing?name=ann');

    client.socket.send('close');

    expect(await client.closed).toBe('4000 requested');
    expect(await observer.receive()).toBe(
      "2 TypeError: Can't call WebSocket send() after close().",
    );
    expect(await observer.receive()).toBe('ann 4000 requested');
  });

  test('dispatches messages to event listeners', async () => {
    const client = await joinRoom('listeners?listener');

    expect([await client.exchange('text'), await client.exchange(Uint8Array.of(1))]).toEqual([
      'String',
      'Blob',
    ]);
  });

  test('gives the next instance its sockets, attachments, tags and automatic response', async () => {
    const client = await joinRoom('hibernating?name=ann&tag=a&tag=b');
    const first = await describeSocket(client);

    let second = first;
    while (second.instanceId === first.instanceId) {
      await dropIdleInstances();
      expect(await client.exchange('ping')).toBe('pong');
      second = await describeSocket(client);
    }

    expect(second).toEqual({
      instanceId: second.instanceId,
      attachment: { name: 'ann', since: '1970-01-01T00:00:00.000Z' },
      tags: ['a', 'b'],
      socketCount: 1,
    });
  });

  test.each(['party', 'hibernating-party'])('runs partyserver as %s', async (party) => {
    const path = `/parties/${party}/lobby`;
    const [ann, bob] = [connect(`${path}?_pk=ann`), connect(`${path}?_pk=bob`)];
    expect(await ann.receive()).toBe('{"greeting":"ann in lobby"}');
    expect(await bob.receive()).toBe('{"greeting":"bob in lobby"}');

    ann.socket.send('hi');
    expect(await bob.receive()).toBe('ann: hi');
    ann.socket.close(1000);
    expect(await bob.receive()).toBe('ann left');

    expect(await (await fetch(server.url + path)).json()).toEqual([{ text: 'hi' }]);
  });
});
