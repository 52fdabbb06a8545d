/** Versions of an application that run beside each other. */
import { execFile } from 'node:child_process';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { promisify } from 'node:util';
import { afterAll, expect, test } from 'vitest';
import { DevCluster, TENURE_COMMAND } from '../../tools/e2e/src/test/typescript/dev-cluster.js';

const cluster = new DevCluster();
const projectDirectory = mkdtempSync(join(tmpdir(), 'tenure-project-'));
afterAll(async () => {
  await cluster.stop();
  rmSync(projectDirectory, { recursive: true });
});

/** A request makes its worker hold 320 MiB, and ends once the limits have been adjusted. */
function createSource(version: number): string {
  return `let retained;
    export class Holder {
      async fetch() {
        retained ??= new Uint8Array(320 << 20).fill(1);
        await scheduler.wait(1500);
        return new Response('version ${version}');
      }
    }
    export default { fetch: () => new Response('version ${version}') };`;
}

function writeProject(version: number): void {
  const settings = {
    main: 'main.js',
    migrations: [{ tag: 'v1', new_classes: ['Holder'] }],
    tenure: { classes: { Holder: { access: 'public' } } },
  };
  writeFileSync(join(projectDirectory, 'wrangler.json'), JSON.stringify(settings));
  writeFileSync(join(projectDirectory, 'main.js'), createSource(version));
}

/** Returns the bundle's path. */
async function buildVersion(version: number, name: string, ...options: string[]): Promise<string> {
  writeProject(version);
  const path = join(cluster.directory, name);
  await promisify(execFile)(TENURE_COMMAND, [
    'build',
    projectDirectory,
    '--output',
    path,
    ...options,
  ]);
  return path;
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

test("the memory of one version's worker does not lower the limit of another's", async () => {
  writeProject(1);
  // The two workers share 640 MiB, and each is assured 320 MiB.
  const javaOptions = `512m -Dtenure.processMemoryBytes=${2 ** 31}`;
  await cluster.start(['--nodes', '1', '--app', projectDirectory], javaOptions);
  const readText = async (path: string) => (await fetch(`${cluster.urls[0] ?? ''}${path}`)).text();
  expect(await readText('/objects/holder/a')).toBe('version 1');

  writeProject(2);
  await expect.poll(() => readText('/')).toBe('version 2');

  expect(await readText('/objects/holder/b')).toBe('version 2');
});
