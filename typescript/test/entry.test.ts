/** The entry on real nodes: its locale, its clients' addresses, and its work across a deploy and a stop. */
import { once } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { get, type IncomingMessage } from 'node:http';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { BALANCERS, startBalancer } from '../../tools/e2e/src/test/typescript/load-balancer.js';

/** Longer than the 10 s for which any replaced worker goes on. */
const DEPLOY_WORK_MILLIS = 16_000;

const cluster = new DevCluster();
const projectDirectory = mkdtempSync(join(tmpdir(), 'tenure-project-'));

function writeProject(version: number): void {
  const settings = {
    main: 'main.js',
    vars: { TZ: 'Asia/Tokyo' },
    durable_objects: { bindings: [{ name: 'COUNTERS', class_name: 'Counter' }] },
    migrations: [{ tag: 'v1', new_classes: ['Counter'] }],
  };
  writeFileSync(join(projectDirectory, 'wrangler.json'), JSON.stringify(settings));
  writeFileSync(
    join(projectDirectory, 'main.js'),
    `import { DurableObject } from 'cloudflare:workers';
    export class Counter extends DurableObject {
      add(amount) {
        const { kv } = this.ctx.storage;
        kv.put('count', (kv.get('count') ?? 0) + amount);
        return kv.get('count');
      }
    }
    export default {
      async fetch(request, env, ctx) {
        const [, route, name, delayMillis] = new URL(request.url).pathname.split('/');
        const counter = env.COUNTERS.getByName(name);
        if (route === 'count') {
          return Response.json(await counter.add(0));
        } else if (route === 'date') {
          return new Response(new Date('2027-01-09T23:30Z').toLocaleDateString());
        } else if (route === 'client') {
          return new Response(request.headers.get('cf-connecting-ip') + ' ' + request.url.split(':')[0]);
        } else if (route === 'header') {
          return new Response(request.headers.get(name));
        } else if (route === 'later') {
          ctx.waitUntil(scheduler.wait(Number(delayMillis)).then(() => counter.add(1)));
        }
        return new Response('version ${version}');
      },
    };`,
  );
}

async function readText(path: string, nodeIndex = 0): Promise<string> {
  return (await fetch(`${cluster.urls[nodeIndex] ?? ''}${path}`)).text();
}

beforeAll(async () => {
  writeProject(1);
  vi.stubEnv('TZ', 'Europe/Berlin').stubEnv('LANG', 'de_DE.UTF-8');
  await cluster.start(['--app', projectDirectory]);
});
afterAll(async () => {
  await cluster.stop();
  rmSync(projectDirectory, { recursive: true });
});

test("dates do not depend on the machine's time zone or language", async () => {
  expect(await readText('/date')).toBe('1/9/2027');
});

async function describeClient(url: string): Promise<string> {
  const headers = {
    'cf-connecting-ip': '192.0.2.1',
    'x-forwarded-for': '192.0.2.2',
    'x-forwarded-proto': 'https',
  };
  const request = get(`${url}/client`, { headers, localAddress: '127.0.0.9' });
  const [response] = (await once(request, 'response')) as [IncomingMessage];
  return text(response);
}

test('only a trusted proxy can name the address and the scheme of a client', async () => {
  const url = cluster.urls[0] ?? '';
  const headers = { 'x-forwarded-for': '192.0.2.2', 'x-forwarded-proto': 'https' };

  expect(await (await fetch(`${url}/client`, { headers })).text()).toBe('192.0.2.2 https');
  expect(await describeClient(url)).toBe('127.0.0.9 http');
});

test.each([
  ['tenure-client-address', '127.0.0.1'],
  ['x-real-ip', '127.0.0.1'],
  ['x-forwarded-proto', 'http'],
])('replaces a forged %s', async (name, expected) => {
  const response = await fetch(`${cluster.urls[0] ?? ''}/header/${name}`, {
    headers: { [name]: '192.0.2.1' },
  });

  expect(await response.text()).toBe(expected);
});

test.for(BALANCERS)(
  "$program passes the client's address and scheme",
  async (balancer, context) => {
    const { url } = await startBalancer(context, balancer, cluster.directory, cluster.urls);

    expect(await describeClient(url)).toBe('127.0.0.9 http');
  },
);

test('waitUntil work outlasts a deploy', async () => {
  expect(await readText(`/later/deploy/${DEPLOY_WORK_MILLIS}`)).toBe('version 1');

  writeProject(2);

  await expect.poll(() => readText('/')).toBe('version 2');
  await expect.poll(() => readText('/count/deploy')).toBe('1');
});

test('a stopping node completes the waitUntil work of every request that it has answered', async () => {
  const isAnswered = () =>
    readText('/later/stop/1500', 2).then(
      (body) => body.startsWith('version'),
      () => false,
    );
  let answerCount = Number(await isAnswered());

  process.kill(cluster.getNode('node-3').pid, 'SIGTERM');
  while (await isAnswered()) {
    answerCount++;
  }

  expect(answerCount).toBeGreaterThan(0);
  await expect.poll(async () => Number(await readText('/count/stop'))).toBe(answerCount);
});
