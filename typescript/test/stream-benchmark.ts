/**
 * Measures streamed bodies on three local nodes: the first byte, the rate, and the memory of the
 * workers. A node has a heap of 1 GiB.
 * Every byte count and a sample of the bytes are checked. From the repository's root:
 *
 *     npx esbuild typescript/test/stream-benchmark.ts --bundle --platform=node --format=esm |
 *       MIB=1024 BASE_PORT=7000 node --input-type=module
 */
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { json } from 'node:stream/consumers';
import { setTimeout } from 'node:timers/promises';
import { checkPattern, openResponse, postPattern } from './stream-client.js';

const BODY_BYTES = Number(process.env.MIB ?? 1024) * 2 ** 20;
const WARM_UP_BYTES = 256 << 20;
const FIRST_BYTE_COUNT = 200;

interface DevNode {
  name: string;
  pid: number;
  url: string;
}

/** Returns the largest private memory among the processes `pids`. */
function readPrivateMib(pids: (number | string)[]): number {
  const readKib = (pid: number | string) =>
    Number(/RssAnon:\s*(\d+)/.exec(readFileSync(`/proc/${pid}/status`, 'utf8'))?.[1]);
  return Math.round(Math.max(...pids.map(readKib)) / 1024);
}

async function measureRate(transfer: (byteCount: number) => Promise<unknown>): Promise<string> {
  await transfer(WARM_UP_BYTES);
  const startMillis = performance.now();
  const byteCount = await transfer(BODY_BYTES);
  if (byteCount !== BODY_BYTES) {
    throw new Error(`expected ${BODY_BYTES} bytes, got ${JSON.stringify(byteCount)}`);
  }
  return `${Math.round(BODY_BYTES / 1000 / (performance.now() - startMillis))} MB/s`;
}

/** Each sample includes a new connection. */
async function measureFirstByte(url: string): Promise<string> {
  const samples: number[] = [];
  for (let index = 0; index < 2 * FIRST_BYTE_COUNT; index++) {
    const startMillis = performance.now();
    const response = await openResponse(`${url}/download`);
    await once(response, 'data');
    samples.push(performance.now() - startMillis);
    response.destroy();
  }
  const sorted = samples.slice(FIRST_BYTE_COUNT).sort((left, right) => left - right);
  const formatShare = (share: number) => sorted[Math.floor(share * sorted.length)]?.toFixed(1);
  return `p50 ${formatShare(0.5)} ms, p99 ${formatShare(0.99)} ms`;
}

async function measureRoutes(nodes: DevNode[]): Promise<void> {
  const ownerName = (await fetch(`${nodes[0]?.url}/objects/peer/a`)).headers.get('tenure-owner');
  const owner = nodes.find(({ name }) => name === ownerName);
  const other = nodes.find(({ name }) => name !== ownerName);
  const routes = {
    entry: `${owner?.url}/uncounted/a`,
    'local object': `${owner?.url}/wrapped/a`,
    'remote object': `${other?.url}/wrapped/a`,
  };
  const parents = nodes.map(({ pid }) => pid).join();
  const workers = execFileSync('pgrep', ['-P', parents], { encoding: 'utf8' }).trim().split('\n');
  const workerMib = [readPrivateMib(workers)];
  const sampler = setInterval(() => workerMib.push(readPrivateMib(workers)), 200).unref();
  for (const [name, url] of Object.entries(routes)) {
    const download = await measureRate(async (byteCount) =>
      checkPattern(await openResponse(`${url}/download?count=${byteCount}`)),
    );
    const upload = await measureRate(async (byteCount) =>
      json(await postPattern(`${url}/upload`, byteCount, { 'content-length': byteCount })),
    );
    const firstByte = await measureFirstByte(url);
    console.log(`${name}: download ${download}, upload ${upload}, first byte ${firstByte}`);
  }
  clearInterval(sampler);
  console.log(`MiB of a worker: ${workerMib[0]} at first, ${Math.max(...workerMib)} at most`);
}

const directory = mkdtempSync(join(tmpdir(), 'tenure-streams-'));
const options = ['--data-dir', directory, '--base-port', process.env.BASE_PORT ?? '7000'];
const dev = spawn(
  'bin/tenure',
  ['dev', ...options, '--app', 'typescript/test/stream-application'],
  {
    env: { ...process.env, TENURE_JAVA_OPTS: '-Xmx1g' },
    stdio: 'ignore',
  },
);
try {
  const clusterPath = join(directory, 'cluster.json');
  while (!existsSync(clusterPath) && dev.exitCode === null) {
    await setTimeout(100);
  }
  await measureRoutes(
    (JSON.parse(readFileSync(clusterPath, 'utf8')) as { nodes: DevNode[] }).nodes,
  );
} finally {
  if (dev.kill()) {
    await once(dev, 'exit');
  }
  rmSync(directory, { recursive: true });
}
