/** A whole Wrangler project on a real node: its environment, settings and assets. */
import { randomBytes } from 'node:crypto';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { bindClasses, writeFiles } from './project-builder.js';

const cluster = new DevCluster();
const projectDirectory = mkdtempSync(join(tmpdir(), 'tenure-project-'));
/** Too large for the node's memory, and no multiple of a chunk. */
const VIDEO = randomBytes(17_000_001);

const SOURCE = `import { DurableObject, WorkflowEntrypoint } from 'cloudflare:workers';
    import { EmailMessage } from 'cloudflare:email';
    import net from 'node:net';
    globalThis.process = { env: {} };
    export class Flow extends WorkflowEntrypoint {}
    export class Reader extends DurableObject {
      fail() {
        console.warn('before the exception');
        throw new RangeError('thrown by the object');
      }
      async readAsset(url) {
        this.ctx.storage.sql.exec('CREATE TABLE IF NOT EXISTS t (a)');
        return (await this.env.ASSETS.fetch(url)).text();
      }
    }
    export default {
      async fetch(request, env, ctx) {
        switch (new URL(request.url).pathname) {
          case '/settings':
            return Response.json([env.STAGE, env.SKIP_AUTH, import.meta.url, net]);
          case '/unsupported':
            const uses = [
              async () => env.CACHE.get('key'),
              async () => new EmailMessage(),
              async () => new Flow(),
              async () => (await import('cloudflare:sockets')).connect('host:1'),
              async () => ctx.exports.default.fetch(request),
            ];
            return Response.json(await Promise.all(uses.map((use) => use().catch(String))));
          case '/failure':
            return ctx.exports.Reader.getByName('b').fail();
          case '/object':
            return new Response(await env.Reader.getByName('a').readAsset('http://assets/about.html'));
          case '/private/report.txt':
            return request.headers.has('x-user') ? env.ASSETS.fetch(request) : new Response(null, { status: 401 });
          default:
            return new Response('entry');
        }
      },
    };`;

beforeAll(async () => {
  writeFiles(projectDirectory, {
    'wrangler.json': {
      main: 'main.js',
      vars: { STAGE: 'development', SKIP_AUTH: 'true' },
      alias: { 'node:net': './net.js' },
      assets: {
        directory: 'public',
        binding: 'ASSETS',
        not_found_handling: 'single-page-application',
        run_worker_first: ['/private/*', '/settings', '/unsupported', '/failure', '/object'],
      },
      env: {
        production: {
          ...bindClasses('Reader'),
          vars: { STAGE: 'production' },
          define: { 'import.meta.url': '"file:///defined"', 'process.argv': '[]' },
          kv_namespaces: [{ binding: 'CACHE', id: '1' }],
        },
      },
    },
    'main.js': SOURCE,
    'net.js': 'export default "aliased";',
    'public/index.html': 'home',
    'public/about.html': 'about',
    'public/empty.css': '',
    'public/video.mp4': VIDEO,
    'public/private/report.txt': 'report',
    'public/_headers': '/about\n  X-Author: Zoë',
    'public/_redirects': '/old /about 301',
  });
  await cluster.start([
    '--nodes',
    '1',
    '--env',
    'production',
    '--app',
    projectDirectory,
    '--',
    '--log-format',
    'json',
  ]);
});
afterAll(async () => {
  await cluster.stop();
  rmSync(projectDirectory, { recursive: true });
});

function fetchPath(path: string, init?: RequestInit): Promise<Response> {
  return fetch(`${cluster.urls[0] ?? ''}${path}`, init);
}

async function describePath(path: string, init?: RequestInit): Promise<string> {
  const response = await fetchPath(path, init);
  return `${response.status} ${await response.text()}`;
}

test("the environment's settings reach the application, and not the runtime", async () => {
  expect(await describePath('/settings')).toBe(
    '200 ["production",null,"file:///defined","aliased"]',
  );
});

test('what Tenure lacks can be imported, and throws on use', async () => {
  expect(await (await fetchPath('/unsupported')).json()).toEqual(
    [
      'env.CACHE, a binding of kv_namespaces',
      'EmailMessage of cloudflare:email',
      'WorkflowEntrypoint of cloudflare:workers',
      'connect of cloudflare:sockets',
      'exports.default, which is no Durable Object class',
    ].map((name) => `Error: Tenure does not support ${name}`),
  );
});

test('an exception is one ERROR record, with its object and its line', async () => {
  const readRecords = () =>
    readFileSync(join(cluster.directory, 'node-1.log'), 'utf8')
      .split('\n')
      .filter((line) => line.includes('"application"'))
      .map((line): unknown => JSON.parse(line));

  await fetchPath('/failure');

  await expect.poll(readRecords).toMatchObject([
    { level: 'WARN', object: 'reader/b', message: 'before the exception' },
    {
      level: 'ERROR',
      object: 'reader/b',
      message: 'Uncaught RangeError: thrown by the object',
      exception: expect.stringMatching(/^ +at .*main\.js:9:/) as unknown,
    },
    { level: 'WARN', message: 'Uncaught in fetch(): from an object: thrown by the object' },
  ]);
});

test('the entry decides who gets a protected asset', async () => {
  expect(await describePath('/private/report.txt')).toBe('401 ');
  expect(await describePath('/private%2Freport.txt')).not.toContain('report');
  expect(await describePath('/private/report.txt', { headers: { 'x-user': 'ann' } })).toBe(
    '200 report',
  );
});

test.each([
  ['/about.html', '200 about'],
  ['/old', '200 about'],
  ['/board/1', '200 home'],
  ['/object', '200 about'],
])('answers %s with %s', async (path, expected) => {
  expect(await describePath(path)).toBe(expected);
});

test("gives the entry a write to an asset's path", async () => {
  expect(await describePath('/about', { method: 'POST' })).toBe('200 entry');
});

// A request with Authorization goes to the worker.
test.each<Record<string, string>>([{}, { authorization: 'Bearer token' }])(
  'serves and revalidates an asset with the headers %j',
  async (headers) => {
    const response = await fetchPath('/about', { headers });
    const etag = response.headers.get('etag') ?? '';

    expect(Object.fromEntries(response.headers)).toMatchObject({
      'content-type': 'text/html; charset=utf-8',
      'x-author': Buffer.from('Zoë').toString('latin1'),
    });
    expect(await response.text()).toBe('about');
    expect(await describePath('/empty.css', { headers })).toBe('200 ');
    const revalidation = { headers: { ...headers, 'if-none-match': `"other", W/${etag}` } };
    expect(await describePath('/about', revalidation)).toBe('304 ');
  },
);

test('serves a large asset from the disk', async () => {
  const head = await fetchPath('/video.mp4', { method: 'HEAD' });
  const body = Buffer.from(await (await fetchPath('/video.mp4')).arrayBuffer());

  expect(head.headers.get('content-length')).toBe(String(VIDEO.length));
  expect(body.equals(VIDEO)).toBe(true);
});
