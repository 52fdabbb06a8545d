import { execFile, execFileSync, spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer, type Server } from 'node:net';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { promisify } from 'node:util';
import { afterEach, vi } from 'vitest';

export const ROOT_DIRECTORY = resolve(import.meta.dirname, '../../../../..');
export const TENURE_COMMAND = join(ROOT_DIRECTORY, 'bin/tenure');

/** `dev` uses ports up to this distance from its base port, for three nodes. */
const PORT_COUNT = 40;

export interface DevNode {
  readonly name: string;
  readonly pid: number;
  readonly url: string;
  readonly adminUrl: string;
  readonly dataDir: string;
}

interface ClusterFile {
  readonly bucket: { readonly url: string; readonly endpoint: string };
  readonly environment: Record<string, string>;
  readonly nodes: readonly DevNode[];
}

async function runTenure(commandLine: string[], environment = {}): Promise<string> {
  const options = { env: { ...process.env, ...environment }, maxBuffer: Infinity };
  return (await promisify(execFile)(TENURE_COMMAND, commandLine, options)).stdout;
}

/** Runs `tenure dev` as a user does, and injects faults through what `cluster.json` describes. */
export class DevCluster {
  readonly directory = mkdtempSync(join(tmpdir(), 'tenure-web-'));
  #process: ChildProcess | undefined;
  #output = '';
  #keepsLogs = true;

  /** Registers a hook, so it must run while the tests are collected. */
  constructor() {
    afterEach(({ task }) => {
      this.#keepsLogs ||= task.result?.state === 'fail';
    });
  }

  get nodes(): readonly DevNode[] {
    return this.#readClusterFile().nodes;
  }

  get urls(): string[] {
    return this.nodes.map(({ url }) => url);
  }

  async start(devArguments: string[] = [], maxHeapSize = '1g'): Promise<void> {
    const basePort = String(await findFreePortRange());
    const child = spawn(
      TENURE_COMMAND,
      ['dev', '--data-dir', this.directory, '--base-port', basePort, ...devArguments],
      { env: { ...process.env, TENURE_JAVA_OPTS: `-Xmx${maxHeapSize}` } },
    );
    this.#process = child;
    for (const stream of [child.stdout, child.stderr]) {
      stream.on('data', (chunk: Buffer) => (this.#output += chunk.toString()));
    }
    await vi.waitUntil(
      () => {
        if (child.exitCode !== null) {
          throw new Error(`tenure dev exited with code ${child.exitCode}:\n${this.#output}`);
        }
        return existsSync(join(this.directory, 'cluster.json'));
      },
      { timeout: 170_000 },
    );
    this.#keepsLogs = false;
  }

  getNode(name: string | null | undefined): DevNode {
    const node = this.nodes.find((candidate) => candidate.name === name);
    if (node === undefined) {
      throw new Error(`the cluster has no node named ${String(name)}`);
    }
    return node;
  }

  /** Activates the object at `objectPath`, and returns its owner and its position. */
  async locateObject(objectPath: string): Promise<{ owner: DevNode; position: string | null }> {
    for (const url of this.urls) {
      const response = await fetch(`${url}/objects/${objectPath}`).catch(() => undefined);
      if (response?.headers.has('tenure-owner')) {
        const owner = this.getNode(response.headers.get('tenure-owner'));
        return { owner, position: response.headers.get('tenure-position') };
      }
    }
    throw new Error(`no node answered for ${objectPath}:\n${this.#output}`);
  }

  /** Adds up the values of `series`, which includes its labels, on all nodes. */
  async sumMetric(series: string): Promise<number> {
    let sum = 0;
    for (const { adminUrl } of this.nodes) {
      const lines = (await (await fetch(`${adminUrl}/metrics`)).text()).split('\n');
      const sample = lines.find((line) => line.startsWith(`${series} `));
      if (sample === undefined) {
        throw new Error(`${adminUrl} has no series ${series}`);
      }
      sum += Number(sample.slice(series.length));
    }
    return sum;
  }

  crashNodeAndWipeDisk(node: DevNode): void {
    process.kill(node.pid, 'SIGKILL');
    rmSync(node.dataDir, { recursive: true, maxRetries: 10 });
  }

  /** Kills the Node.js processes in which the nodes run TypeScript objects. */
  killWorkers(): void {
    const parents = this.nodes.map(({ pid }) => pid).join();
    const pids = execFileSync('pgrep', ['-P', parents], { encoding: 'utf8' }).trim().split('\n');
    pids.forEach((pid) => process.kill(Number(pid), 'SIGKILL'));
  }

  /** Runs a `tenure` command on the cluster's bucket, and returns its output. */
  async runBucketCommand(...commandLine: string[]): Promise<string> {
    const { bucket, environment } = this.#readClusterFile();
    const options = ['--bucket', bucket.url, '--endpoint', bucket.endpoint];
    return runTenure([...commandLine, ...options], environment);
  }

  /** Runs a `tenure` command on the first running node's admin port, and returns its output. */
  runAdminCommand(...commandLine: string[]): Promise<string> {
    const node = this.nodes.find(({ dataDir }) => existsSync(dataDir));
    return runTenure([...commandLine, '--admin-url', node?.adminUrl ?? '']);
  }

  async setBucketFaults(faults: object): Promise<void> {
    const url = `${this.#readClusterFile().bucket.endpoint}/_faults`;
    const response = await fetch(url, { method: 'PUT', body: JSON.stringify(faults) });
    if (!response.ok) {
      throw new Error(`PUT ${url} answered with status ${response.status}`);
    }
  }

  /** Keeps the directory if the start or a test has failed. */
  async stop(): Promise<void> {
    if (this.#process?.exitCode === null) {
      this.#process.kill('SIGTERM');
      await once(this.#process, 'exit');
    }
    if (!this.#keepsLogs) {
      rmSync(this.directory, { recursive: true, force: true });
    }
  }

  #readClusterFile(): ClusterFile {
    return JSON.parse(readFileSync(join(this.directory, 'cluster.json'), 'utf8')) as ClusterFile;
  }
}

/**
 * Returns the first of `PORT_COUNT` free ports. They lie below the ephemeral ports, which an outgoing
 * connection could take at any time. A socket on the port after them reserves them against
 * concurrent test files, until this process ends.
 */
export async function findFreePortRange(): Promise<number> {
  for (let basePort = 28_000; basePort < 32_000; basePort += PORT_COUNT + 1) {
    if ((await bindPort(basePort + PORT_COUNT))?.unref() !== undefined) {
      const ports = Array.from({ length: PORT_COUNT }, (_, index) => basePort + index);
      if ((await Promise.all(ports.map(isPortFree))).every(Boolean)) {
        return basePort;
      }
    }
  }
  throw new Error(`found no ${PORT_COUNT} consecutive free ports from 28000`);
}

async function isPortFree(port: number): Promise<boolean> {
  const server = await bindPort(port);
  if (server !== undefined) {
    await once(server.close(), 'close');
  }
  return server !== undefined;
}

function bindPort(port: number): Promise<Server | undefined> {
  return new Promise((resolve) => {
    const server = createServer().on('error', () => resolve(undefined));
    server.listen(port, '127.0.0.1', () => resolve(server));
  });
}
