/** Streamed bodies. The first group runs on both Cloudflare's workerd and Tenure. */
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { connect } from 'node:net';
import { join } from 'node:path';
import { json, text } from 'node:stream/consumers';
import { setTimeout } from 'node:timers/promises';
import { createBrotliDecompress, createGunzip } from 'node:zlib';
import { afterAll, beforeAll, describe, expect, test, vi } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { BALANCERS, startBalancer } from '../../tools/e2e/src/test/typescript/load-balancer.js';
import {
  BodyRecorder,
  checkPattern,
  generatePattern,
  openResponse,
  postPattern,
  receiveHead,
  startRequest,
} from './stream-client.js';
import { startWorkerd } from './workerd.js';

const PROJECT_DIRECTORY = join(import.meta.dirname, 'stream-application');
const MIB = 1 << 20;
const LARGE_BYTES = 9 * MIB + 7;
const ROUTES = ['entry', 'wrapped', 'piped', 'relayed'];

const cluster = new DevCluster();
let workerd: Awaited<ReturnType<typeof startWorkerd>>;
beforeAll(async () => {
  workerd = await startWorkerd(PROJECT_DIRECTORY, 1);
  await cluster.start(['--app', PROJECT_DIRECTORY]);
});
afterAll(() => Promise.all([cluster.stop(), workerd.stop()]));

async function readCount(origin: string, name: string, counter: string): Promise<number> {
  const counts: unknown = await (await fetch(`${origin}/counts/${name}`)).json();
  return (counts as Record<string, number>)[counter] ?? 0;
}

/** Returns the count once it has risen, and then stayed the same for a second. */
async function waitForFinalCount(origin: string, name: string, counter: string): Promise<number> {
  let previous = 0;
  const isFinal = async () => {
    const earlier = previous;
    previous = await readCount(origin, name, counter);
    return previous > 0 && previous === earlier;
  };
  await vi.waitUntil(isFinal, { timeout: 60_000, interval: 1000 });
  return previous;
}

describe.each([
  ['workerd', () => [workerd.url]],
  ['Tenure', () => cluster.urls],
])('on %s', (_, getOrigins) => {
  const getOrigin = () => getOrigins()[0] ?? '';

  test.each(ROUTES)('%s: large bodies arrive whole, through every node', async (route) => {
    const name = randomUUID();
    for (const origin of getOrigins()) {
      const url = `${origin}/${route}/${name}`;
      const download = await openResponse(`${url}/download?count=${LARGE_BYTES}`);
      expect(await checkPattern(download)).toBe(LARGE_BYTES);
      for (const headers of [{}, { 'content-length': LARGE_BYTES }]) {
        const response = await postPattern(`${url}/upload`, LARGE_BYTES, headers);
        expect(await json(response)).toBe(LARGE_BYTES);
      }
      expect(await json(await postPattern(`${url}/whole`, LARGE_BYTES))).toBe(LARGE_BYTES);
      expect(await checkPattern(await postPattern(`${url}/echo`, LARGE_BYTES))).toBe(LARGE_BYTES);
    }
  });

  test.each(ROUTES)('%s: each part of an open request gets its answer', async (route) => {
    const request = startRequest(`${getOrigin()}/${route}/${randomUUID()}/echo`, 'POST');
    request.write('a');
    const recorder = new BodyRecorder(await receiveHead(request));
    await expect.poll(() => recorder.text).toBe('a');
    request.write('b');
    await expect.poll(() => recorder.text).toBe('ab');
    request.end();
    await expect.poll(() => recorder.state).toBe('complete');
  });

  test.each(ROUTES)('%s: a disconnect stops the producer', async (route) => {
    const name = randomUUID();
    const recorder = new BodyRecorder(await openResponse(`${getOrigin()}/${route}/${name}/ticks`));
    await expect.poll(() => recorder.text).toContain('data: 2\n');
    recorder.body.destroy();
    await waitForFinalCount(getOrigin(), name, 'ticks');
  });

  test.each(ROUTES)('%s: a client that does not read stops the producer', async (route) => {
    const name = randomUUID();
    const response = await openResponse(`${getOrigin()}/${route}/${name}/download`);
    expect(await waitForFinalCount(getOrigin(), name, 'producedBytes')).toBeLessThan(32 * MIB);
    const other = await openResponse(`${getOrigin()}/${route}/${name}/download?count=${4 * MIB}`);
    expect(await checkPattern(other)).toBe(4 * MIB);
    response.destroy();
  });

  test.each([
    ['entry-socket', 'caller', '4000 by the caller'],
    ['entry-socket', 'close', '4001 by the object'],
    ['object-socket', 'caller', '4000 by the caller'],
    ['object-socket', 'close', '4001 by the object'],
  ])('%s: a WebSocket to an object works until its %s', async (route, ending, close) => {
    const name = randomUUID();
    const events: unknown = await (await fetch(`${getOrigin()}/${route}/${name}/${ending}`)).json();
    expect(events).toEqual([
      'welcome',
      '1 of 1 socket',
      '2 of 1 socket',
      'é',
      '300000 bytes',
      close,
    ]);
    await expect.poll(() => readCount(getOrigin(), name, `close ${close}`)).toBe(1);
  });

  test('a FixedLengthStream gives the Content-Length', async () => {
    const url = `${getOrigin()}/wrapped/${randomUUID()}/fixed?length=${MIB}&count=${MIB}`;
    const response = await openResponse(url);
    expect(response.headers['content-length']).toBe(String(MIB));
    expect(await checkPattern(response)).toBe(MIB);
  });

  test('a subscriber gets the events of other requests', async () => {
    const url = `${getOrigin()}/wrapped/${randomUUID()}`;
    const recorder = new BodyRecorder(await openResponse(`${url}/subscribe`));
    await fetch(`${url}/publish`);
    await fetch(`${url}/publish`);
    await expect.poll(() => recorder.text).toBe('data: 0\n\ndata: 1\n\ndata: 2\n\n');
    recorder.body.destroy();
  });
});

test('Request and Response behave as on workerd', async () => {
  const describeClasses = async (origin?: string): Promise<unknown> =>
    (await fetch(`${origin}/classes`)).json();
  expect(await describeClasses(cluster.urls[0])).toEqual(await describeClasses(workerd.url));
});

describe('on Tenure', () => {
  /** Returns an object's URL on a node that is not its owner. */
  async function createRemoteObject() {
    const name = randomUUID();
    const { owner } = await cluster.locateObject(`peer/${name}`);
    const origin = cluster.urls.find((url) => url !== owner.url) ?? '';
    return { name, owner, origin, url: `${origin}/objects/peer/${name}` };
  }

  async function subscribe(url: string): Promise<BodyRecorder> {
    const recorder = new BodyRecorder(await openResponse(`${url}/subscribe`));
    await expect.poll(() => recorder.text).toMatch(/^data: \d+\n\n$/);
    return recorder;
  }

  test('/objects/ streams in both directions', async () => {
    const { url } = await createRemoteObject();
    expect(await checkPattern(await postPattern(`${url}/echo`, LARGE_BYTES))).toBe(LARGE_BYTES);
  });

  test.each(ROUTES)(
    '%s: an error of the producer leaves the response incomplete',
    async (route) => {
      const url = `${cluster.urls[0]}/${route}/${randomUUID()}`;
      const recorder = new BodyRecorder(await openResponse(`${url}/ticks?count=2`));
      await expect.poll(() => recorder.state).toBe('incomplete');
      expect(recorder.text).toMatch(/^data: 1\n\n/);
      await expect(
        checkPattern(await openResponse(`${url}/fixed?length=9&count=8`)),
      ).rejects.toThrow();
    },
  );

  test.each(ROUTES)('%s: an upload that ends early fails its reader', async (route) => {
    const [origin = '', name] = [cluster.urls[0], randomUUID()];
    const request = startRequest(`${origin}/${route}/${name}/upload`, 'POST');
    [...generatePattern(1000)].forEach((chunk) => request.write(chunk));
    await expect.poll(() => readCount(origin, name, 'receivedBytes')).toBe(1000);
    request.destroy();
    await expect.poll(() => readCount(origin, name, 'failedUploads')).toBe(1);
  });

  test.each([
    ['gzip', createGunzip],
    ['br', createBrotliDecompress],
  ])('events in %s do not wait for later ones', async (encoding, createDecoder) => {
    for (const route of ['wrapped', 'piped']) {
      const url = `${cluster.urls[0]}/${route}/${randomUUID()}/ticks?encoding=${encoding}`;
      const response = await openResponse(url);
      const recorder = new BodyRecorder(response.pipe(createDecoder()));
      await expect.poll(() => recorder.text).toMatch(/^data: 1\n\ndata: 2\n\n/);
      response.destroy();
    }
  });

  test.each(['entry', 'wrapped'])('%s: an outbound fetch streams both bodies', async (route) => {
    const [origin = '', name] = [cluster.urls[0], randomUUID()];
    const url = `${origin}/${route}/${randomUUID()}/proxy?target=${origin}/wrapped/${name}`;
    expect(await checkPattern(await postPattern(`${url}/echo`, LARGE_BYTES))).toBe(LARGE_BYTES);
    const headers = { 'content-length': LARGE_BYTES };
    expect(await json(await postPattern(`${url}/length`, LARGE_BYTES, headers))).toBe(LARGE_BYTES);

    const request = startRequest(`${url}/upload`, 'POST');
    [...generatePattern(1000)].forEach((chunk) => request.write(chunk));
    await expect.poll(() => readCount(origin, name, 'receivedBytes')).toBe(1000);
    request.destroy();
    await expect.poll(() => readCount(origin, name, 'failedUploads')).toBe(1);
  });

  test.for(BALANCERS)(
    '$program neither buffers nor completes a body',
    async (balancer, context) => {
      const origin = (await startBalancer(context, balancer, cluster.directory, cluster.urls)).url;
      const name = randomUUID();
      const url = `${origin}/wrapped/${name}`;
      const upload = startRequest(`${url}/upload`, 'POST');
      [...generatePattern(LARGE_BYTES)].forEach((chunk) => upload.write(chunk));
      await expect.poll(() => readCount(origin, name, 'receivedBytes')).toBe(LARGE_BYTES);
      expect(await json(await receiveHead(upload.end()))).toBe(LARGE_BYTES);

      const recorder = await subscribe(url);
      await fetch(`${url}/reset`);
      await expect.poll(() => recorder.state).toBe('incomplete');
    },
  );

  test('a silent stream is cancelled when its client closes the connection', async () => {
    const { name, origin, url } = await createRemoteObject();
    (await subscribe(url)).body.destroy();
    await expect.poll(() => readCount(origin, name, 'subscribers')).toBe(0);
  });

  test('a source that never waits leaves time for other requests', async () => {
    const { url } = await createRemoteObject();
    const recorder = new BodyRecorder(await openResponse(`${url}/empty-chunks`));
    expect(await (await fetch(`${url}/publish`)).json()).toBe(1);
    expect(recorder.state).toBe('open');
    recorder.body.destroy();
  });

  test('a HEAD request cancels the producer', async () => {
    const { name, origin, url } = await createRemoteObject();
    expect((await fetch(`${url}/download`, { method: 'HEAD' })).status).toBe(200);
    await expect.poll(() => readCount(origin, name, 'cancellations')).toBe(1);
    const throughStub = await fetch(`${origin}/wrapped/${name}/download`, { method: 'HEAD' });
    expect(throughStub.status).toBe(200);
    await expect.poll(() => readCount(origin, name, 'cancellations')).toBe(2);
  });

  test('a refusal needs no body, and no 100 Continue precedes it', async () => {
    const { url } = await createRemoteObject();
    const headers = { expect: '100-continue', 'content-length': 5000 * MIB };
    const refused = startRequest(`${url}/refuse`, 'POST', headers);
    const onContinue = vi.fn();
    refused.on('continue', onContinue);
    const response = await receiveHead(refused);
    expect([response.statusCode, response.headers.connection]).toEqual([403, 'close']);
    expect(onContinue).not.toHaveBeenCalled();
    const accepted = startRequest(`${url}/upload`, 'POST', headers);
    await once(accepted, 'continue');
    accepted.destroy();
  });

  test('a connection serves further requests after an unread chunked body', async () => {
    const { origin, name } = await createRemoteObject();
    const socket = connect(Number(new URL(origin).port), '127.0.0.1');
    const recorder = new BodyRecorder(socket);
    const formatHead = (line: string) => `${line}\r\nHost: localhost\r\n`;
    socket.write(
      `${formatHead(`POST /wrapped/${name}/refuse HTTP/1.1`)}Transfer-Encoding: chunked\r\n\r\n`,
    );
    await expect.poll(() => recorder.text).toContain('refused without reading');
    socket.write(
      `1\r\na\r\n0\r\n\r\n${formatHead(`GET /wrapped/${name}/download?count=3 HTTP/1.0`)}\r\n`,
    );
    await expect.poll(() => recorder.state).toBe('complete');
    expect(recorder.text).toMatch(/ 200 OK\r\n.*\r\n\r\n...$/s);
  });

  test('a request with an Idempotency-Key has complete bodies', async () => {
    const { name, origin, url } = await createRemoteObject();
    const headers = { 'idempotency-key': 'key' };
    for (let attempt = 0; attempt < 2; attempt++) {
      expect(await checkPattern(await postPattern(`${url}/download?count=9`, 1, headers))).toBe(9);
    }
    expect(await readCount(origin, name, 'producedBytes')).toBe(9);
    const large = await postPattern(`${url}/upload`, LARGE_BYTES, headers);
    expect(large.statusCode).toBe(413);
    expect(await text(large)).toContain('with an Idempotency-Key');
  });

  test('a body that does not fit in the worker is refused when it is read whole', async () => {
    const { url, origin } = await createRemoteObject();
    for (const target of [url, `${origin}/entry/name`, `${origin}/wrapped/name`]) {
      const response = await postPattern(`${target}/whole`, MIB, { 'content-length': 5000 * MIB });
      expect(response.statusCode).toBe(413);
      expect(await text(response)).toContain('--worker-memory');
    }
  });

  test.each(['entry-socket', 'object-socket'])('%s: a reset closes with 1006', async (route) => {
    const response = await fetch(`${cluster.urls[0]}/${route}/${randomUUID()}/reset`);
    expect(((await response.json()) as string[]).at(-1)).toBe('1006 ');
  });

  test('a chunk waits for the transaction that has written it', async () => {
    const { url } = await createRemoteObject();
    const recorder = await subscribe(url);
    const startMillis = performance.now();
    const transaction = fetch(`${url}/transact`);
    await once(recorder.body, 'data');
    expect(performance.now() - startMillis).toBeGreaterThan(1000);
    await transaction;
    await expect.poll(() => recorder.text).toBe('data: 0\n\nxx');
    recorder.body.destroy();
  });

  test('an event waits until its write is durable', async () => {
    const { name, owner } = await createRemoteObject();
    const url = `${owner.url}/objects/peer/${name}`;
    const recorder = await subscribe(url);
    const others = cluster.nodes.filter(({ pid }) => pid !== owner.pid);
    await cluster.setBucketFaults({ outage: 'error' });
    others.forEach(({ pid }) => process.kill(pid, 'SIGSTOP'));
    const publication = fetch(`${url}/publish`);
    try {
      await setTimeout(500);
      expect(recorder.text).toBe('data: 0\n\n');
    } finally {
      others.forEach(({ pid }) => process.kill(pid, 'SIGCONT'));
      await cluster.setBucketFaults({});
    }
    await publication;
    await expect.poll(() => recorder.text).toBe('data: 0\n\ndata: 1\n\n');
    recorder.body.destroy();
  });

  test('a reset, the end of the worker and a failover each leave the response incomplete', async () => {
    const { owner, url } = await createRemoteObject();
    const faults = [
      () => void fetch(`${url}/reset`),
      () => cluster.killWorkers(),
      () => cluster.crashNodeAndWipeDisk(owner),
    ];
    for (const injectFault of faults) {
      const recorder = await subscribe(url);
      injectFault();
      await expect.poll(() => recorder.state).toBe('incomplete');
    }
  });
});
