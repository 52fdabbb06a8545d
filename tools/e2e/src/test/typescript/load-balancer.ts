import { spawn, spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { expect, type TestContext } from 'vitest';
import { findFreePortRange, ROOT_DIRECTORY } from './dev-cluster.js';
import type { StubNode } from './stub-node.js';

interface Balancer {
  readonly program: string;
  readonly configPath: string;
  readonly options: readonly string[];
  readonly wrapConfig: (config: string, directory: string) => string;
  /** Returns once the balancer acts on the current health of `node`. */
  readonly waitForCheck: (node: StubNode) => Promise<void>;
}

export const BALANCERS: Balancer[] = [
  {
    program: 'nginx',
    configPath: 'deploy/nginx/tenure.conf',
    options: ['-e', 'stderr', '-c'],
    wrapConfig: (config, directory) =>
      `daemon off; master_process off; pid ${directory}/nginx.pid;
       events { worker_connections 2000; }
       http { access_log off; ${config} }`,
    // It checks before each request.
    waitForCheck: () => Promise.resolve(),
  },
  {
    program: 'haproxy',
    configPath: 'deploy/haproxy/tenure.cfg',
    options: ['-db', '-n', '400', '-f'],
    wrapConfig: (config) => config,
    // A check starts only after the previous one has ended.
    waitForCheck: async (node) => {
      const expectedCount = node.checkCount + 2;
      await expect.poll(() => node.checkCount).toBeGreaterThanOrEqual(expectedCount);
    },
  },
];

/** Runs the shipped configuration with loopback addresses, until the test ends. */
export async function startBalancer(
  context: TestContext,
  { program, configPath, options, wrapConfig }: Balancer,
  parentDirectory: string,
  nodeUrls: string[],
  checkTimeoutSeconds?: number,
): Promise<{ url: string; readLogs: () => string }> {
  context.skip(spawnSync(program, ['-v']).error !== undefined, 'it is not installed');
  const directory = mkdtempSync(join(parentDirectory, program));
  const address = `127.0.0.1:${await findFreePortRange()}`;
  const config = readFileSync(join(ROOT_DIRECTORY, configPath), 'utf8')
    .replace(/:?8080/, address)
    .replaceAll('/var/log/nginx', directory)
    .replace(/(?<=timeout check |proxy_read_timeout )2(?=s)/, (seconds) =>
      String(checkTimeoutSeconds ?? seconds),
    )
    .replace(/node-(\d)\.example:7010/g, (_, number) => new URL(nodeUrls[number - 1] ?? '').host);
  const path = join(directory, 'config');
  writeFileSync(path, wrapConfig(config, directory));
  const child = spawn(program, [...options, path]);
  const exit = once(child, 'exit');
  let output = '';
  child.stderr.on('data', (chunk: Buffer) => (output += chunk.toString()));
  const readLogs = () =>
    output +
    readdirSync(directory)
      .filter((name) => name.endsWith('.log'))
      .map((name) => readFileSync(join(directory, name), 'utf8'))
      .join('');
  context.onTestFailed(() => console.error(readLogs().slice(-4000)));
  context.onTestFinished(async () => {
    child.kill();
    await exit;
  });
  const url = `http://${address}`;
  const fetchStatus = async () => (await fetch(`${url}/ready`)).status;
  await expect.poll(() => fetchStatus().catch(() => output)).toBe(200);
  return { url, readLogs };
}
