/** Versions of an application that run beside each other, and the memory of their workers. */
import { execFile } from 'node:child_process';
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { promisify } from 'node:util';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { DevCluster, TENURE_COMMAND } from '../../tools/e2e/src/test/typescript/dev-cluster.js';

const cluster = new DevCluster();
const projectDirectory = mkdtempSync(join(tmpdir(), 'tenure-project-'));
beforeAll(async () => {
  writeProject(1);
  // The two workers share 640 MiB, and each is assured 320 MiB.
  const javaOptions = `512m -Dtenure.processMemoryBytes=${2 ** 31}`;
  await cluster.start(['--nodes', '1', '--app', projectDirectory], javaOptions);
});
afterAll(async () => {
  await cluster.stop();
  rmSync(projectDirectory, { recursive: true });
});

/** A plain request makes its worker hold 320 MiB, and ends once the limits have been adjusted. */
function createSource(version: number): string {
  return `let retained;
    export class Holder {
      constructor(ctx) {
        this.ctx = ctx;
      }

      async fetch(request) {
        if (request.url.endsWith('/fill')) {
          this.ctx.storage.sql.exec('CREATE TABLE IF NOT EXISTS t (a); INSERT INTO t VALUES (randomblob(1e6))');
          return new Response(String(process.pid));
        } else if (request.url.endsWith('/abort')) {
          this.ctx.abort();
        }
        retained ??= new Uint8Array(320 << 20).fill(1);
        await scheduler.wait(1500);
        return new Response('version ${version}');
      }
    }
    export default { fetch: () => new Response('version ${version}') };`;
}

function writeProject(version: number, directory = projectDirectory): void {
  mkdirSync(directory, { recursive: true });
  const settings = {
    main: 'main.js',
    migrations: [{ tag: 'v1', new_classes: ['Holder'] }],
    tenure: { classes: { Holder: { access: 'public' } } },
  };
  writeFileSync(join(directory, 'wrangler.json'), JSON.stringify(settings));
  writeFileSync(join(directory, 'main.js'), createSource(version));
}

/** Returns the bundle's path. */
async function buildVersion(version: number, name: string, ...options: string[]): Promise<string> {
  const directory = join(cluster.directory, 'built');
  writeProject(version, directory);
  const path = join(cluster.directory, name);
  await promisify(execFile)(TENURE_COMMAND, ['build', directory, '--output', path, ...options]);
  return path;
}

async function readText(path: string): Promise<string> {
  return (await fetch(`${cluster.urls[0] ?? ''}${path}`)).text();
}

test('a share for further code takes no object back to the base', async () => {
  const first = await buildVersion(1, 'first.zip');
  const second = await buildVersion(2, 'second.zip', '--base', first, '--percent', '50');

  await buildVersion(2, 'lowered.zip', '--base', second, '--percent', '10');
  await buildVersion(3, 'replaced.zip', '--base', second, '--percent', '50');
  await expect(buildVersion(3, 'third.zip', '--base', second, '--percent', '10')).rejects.toThrow(
    '40 percent would return to its older code',
  );
});

test.runIf(process.platform === 'linux')(
  'a worker returns the memory of a discarded database',
  async () => {
    let pid = '';
    for (let megabyteCount = 0; megabyteCount < 100; megabyteCount++) {
      pid = await readText('/objects/holder/large/fill');
    }
    const readResidentBytes = () =>
      Number(/RssAnon:\s*(\d+)/.exec(readFileSync(`/proc/${pid}/status`, 'utf8'))?.[1]) * 1024;
    const filledBytes = readResidentBytes();

    await readText('/objects/holder/large/abort');

    await expect.poll(readResidentBytes).toBeLessThan(filledBytes - 80e6);
  },
);

test("the memory of one version's worker does not lower the limit of another's", async () => {
  expect(await readText('/objects/holder/a')).toBe('version 1');

  writeProject(2);
  await expect.poll(() => readText('/')).toBe('version 2');

  expect(await readText('/objects/holder/b')).toBe('version 2');
});
