import { execFile, spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { closeSync, copyFileSync, existsSync, openSync, readFileSync, rmSync } from 'node:fs';
import { join } from 'node:path';
import { hasPrivateNetwork } from './firewall.js';
import { sendHttpRequest } from './http.js';
import { logStep, waitUntil } from './wait.js';

export const LEASE_MILLIS = 8000;

export interface ClusterNode {
  name: string;
  /** Undefined while the node is stopped on purpose. */
  pid?: number;
  /** True while an exit is expected. */
  isStopping?: boolean;
  url: string;
  adminUrl: string;
  dataDir: string;
  peerPort: number;
  command: [string, ...string[]];
  /** Undefined for the first process, which is a child of `tenure dev`. */
  child?: ChildProcess;
}

interface ClusterFile {
  bucket: { url: string; endpoint: string };
  environment: Record<string, string>;
  nodes: ClusterNode[];
}

interface NodeStatus {
  ready: boolean;
  core: {
    diskId: string;
    objects: { residentCount: number };
    cluster: {
      impairment?: string;
      log?: { ensemble: string[]; uploadedEnd: number; committedEnd: number };
    };
  };
}

interface FleetStatus {
  leases: { state: string }[];
  neededDisks: { diskId: string }[];
}

/** The processes of one `tenure dev`, and those that replace its nodes. */
export class Cluster {
  readonly nodes: ClusterNode[];
  readonly errors: string[] = [];

  private constructor(
    readonly directory: string,
    private readonly dev: ChildProcess,
    private readonly file: ClusterFile,
    private readonly sparePort: number,
    readonly bundlePath?: string,
  ) {
    this.nodes = file.nodes;
    for (const node of this.nodes) {
      node.peerPort = Number(/--peer-listen[ =]\S*:(\d+)/.exec(node.command.join(' '))?.[1]);
      if (bundlePath) node.command.push('--app', bundlePath);
    }
  }

  /** Runs the TypeScript application at `bundlePath`, or without one the Java whiteboard. */
  static async startDev(
    directory: string,
    nodeCount: number,
    basePort: number,
    bundlePath?: string,
  ): Promise<Cluster> {
    // `tenure dev` restarts its nodes when their application changes, so it gets a copy.
    const copyPath = join(directory, 'dev-app.zip');
    if (bundlePath) copyFileSync(bundlePath, copyPath);
    const dev = spawnLogged(
      [
        ...['bin/tenure', 'dev', '--nodes', String(nodeCount), '--base-port', String(basePort)],
        ...(bundlePath ? ['--app', copyPath] : []),
        ...['--data-dir', directory, '--', '--lease-duration', `${LEASE_MILLIS}ms`],
        // The low delay target lets a load that one process can record cause throttling.
        ...['--idle-timeout', '2s', '--queue-delay-target', '5ms'],
      ],
      { TENURE_JAVA_OPTS: process.env.TENURE_JAVA_OPTS ?? '-Xmx2g' },
      join(directory, 'dev.log'),
    );
    process.on('exit', () => dev.kill());
    const path = join(directory, 'cluster.json');
    await waitUntil(`${path} exists`, () => {
      if (dev.exitCode !== null) throw new Error(`tenure dev failed; see ${directory}/dev.log`);
      return existsSync(path);
    });
    const file = JSON.parse(readFileSync(path, 'utf8')) as ClusterFile;
    const cluster = new Cluster(directory, dev, file, basePort + 10 * (nodeCount + 1), bundlePath);
    process.on('exit', () => {
      for (const node of file.nodes) cluster.signalNode(node, 'SIGKILL');
    });
    if (hasPrivateNetwork() || bundlePath) {
      // The firewall needs the group ids, which `tenure dev` does not set, and a deploy `bundlePath`.
      await cluster.killNodes(cluster.nodes);
      for (const node of cluster.nodes) cluster.startNode(node);
    }
    return cluster;
  }

  async stopDev(): Promise<void> {
    await this.killNodes(this.nodes);
    this.dev.kill();
    if (this.dev.exitCode === null) await once(this.dev, 'exit');
  }

  startNode(node: ClusterNode, ...options: string[]): void {
    logStep(`start ${node.name} on ${node.dataDir} ${options.join(' ')}`);
    const prefix = hasPrivateNetwork()
      ? ['setpriv', '--clear-groups', `--regid=${node.peerPort}`]
      : [];
    node.child = spawnLogged(
      [...prefix, ...node.command, '--data-dir', node.dataDir, ...options],
      this.file.environment,
      join(this.directory, `${node.name}.restarts.log`),
    );
    node.pid = node.child.pid;
  }

  /** Starts a second process for `node`, with its own ports, and expects it to exit with 1. */
  async runDuplicateNode(node: ClusterNode, dataDir: string): Promise<void> {
    logStep(`start a duplicate of ${node.name} on ${dataDir}`);
    const options = ['--listen', '--peer-listen', '--admin-listen'].flatMap((option, index) => [
      option,
      `127.0.0.1:${this.sparePort + index}`,
    ]);
    const child = spawnLogged(
      [...node.command, '--data-dir', dataDir, ...options],
      this.file.environment,
      join(this.directory, `${node.name}.duplicate.log`),
    );
    process.on('exit', () => child.kill('SIGKILL'));
    await waitUntil(`the duplicate of ${node.name} has exited`, () => child.exitCode !== null);
    if (child.exitCode !== 1) {
      this.errors.push(`the duplicate of ${node.name} exited with ${String(child.exitCode)}`);
    }
  }

  /** Returns the owner that a response of the board names, if one arrives. */
  async findOwner(boardName: string): Promise<ClusterNode | undefined> {
    const path = `/objects/board/${encodeURIComponent(boardName)}/counters/a`;
    const request = { method: 'GET', path, timeoutMillis: 5000 };
    const response = await sendHttpRequest(this.nodes[0]?.url ?? '', request);
    return this.nodes.find(({ name }) => name === response?.headers['tenure-owner']);
  }

  /** Returns why `node` has withdrawn, if its client port also reports that it is not ready. */
  async findImpairment({ url, adminUrl }: ClusterNode): Promise<string | undefined> {
    const request = { method: 'GET', path: '/ready', timeoutMillis: 5000 };
    if ((await sendHttpRequest(url, request))?.status !== 503) return undefined;
    return (await getJson<NodeStatus>(adminUrl, '/api/node'))?.core.cluster.impairment;
  }

  signalNode(node: ClusterNode, signal: NodeJS.Signals): void {
    if (node.pid === undefined) return;
    if (isRunning(node.pid)) process.kill(node.pid, signal);
    else if (!node.isStopping) this.reportExit(node);
  }

  async killNodes(nodes: ClusterNode[]): Promise<void> {
    await Promise.all(nodes.map((node) => this.stopNode(node, 'SIGKILL')));
  }

  /** Sends SIGTERM, after which the disk may be discarded. */
  async shutDownNode(node: ClusterNode): Promise<void> {
    await this.stopNode(node, 'SIGTERM');
    if (node.child && node.child.exitCode !== 0) {
      throw new Error(`${node.name} exited with ${String(node.child.exitCode)} after SIGTERM`);
    }
  }

  wipeDisk(node: ClusterNode): void {
    logStep(`wipe ${node.dataDir}`);
    rmSync(node.dataDir, { recursive: true, force: true });
  }

  async setBucketFaults(faults: object): Promise<void> {
    const body = JSON.stringify({ latencyProfile: 's3', ...faults });
    logStep(`bucket faults ${body}`);
    const response = await fetch(`${this.file.bucket.endpoint}/_faults`, { method: 'PUT', body });
    if (!response.ok) throw new Error(`faults ${body} are refused: ${await response.text()}`);
  }

  async waitUntilReady(nodes = this.nodes): Promise<void> {
    await waitUntil(`${nodes.map(({ name }) => name).join(', ')} are ready`, async () => {
      const statuses = await this.getStatuses();
      return nodes.every((node) => statuses[this.nodes.indexOf(node)]?.ready);
    });
  }

  /** Waits until no log depends on a disk that is gone, which renews the fault budget. */
  async waitUntilRepaired(): Promise<void> {
    await waitUntil('all logs are active and have full ensembles', async () => {
      const statuses = await this.getStatuses();
      const ensembleSize = Math.min(3, this.nodes.length);
      const isFull = (status?: NodeStatus) =>
        status?.ready && status.core.cluster.log?.ensemble.length === ensembleSize;
      if (!statuses.every(isFull)) return false;
      const fleet = await getJson<FleetStatus>(this.nodes[0]?.adminUrl ?? '', '/api/fleet');
      const diskIds = statuses.map((status) => status?.core.diskId);
      return (
        fleet?.leases.filter(({ state }) => state === 'ACTIVE').length === this.nodes.length &&
        fleet.neededDisks.every(({ diskId }) => diskIds.includes(diskId))
      );
    });
  }

  /** Waits until the bucket has every write that was committed before the call. */
  async waitUntilUploaded(): Promise<void> {
    await Promise.all(
      this.nodes.map(async ({ name, adminUrl }) => {
        let committedEnd: number | undefined;
        await waitUntil(`${name} has uploaded its log`, async () => {
          const log = (await getJson<NodeStatus>(adminUrl, '/api/node'))?.core.cluster.log;
          if (!log) return false;
          committedEnd = Math.min(committedEnd ?? Infinity, log.committedEnd);
          return log.uploadedEnd >= committedEnd;
        });
      }),
    );
  }

  async findNodeWithFewestObjects(): Promise<ClusterNode> {
    const statuses = await this.getStatuses();
    const counts = statuses.map((status) => status?.core.objects.residentCount ?? Infinity);
    const node = this.nodes[counts.indexOf(Math.min(...counts))];
    if (!node) throw new Error('the cluster has no nodes');
    return node;
  }

  getBucketUrl(): string {
    return this.file.bucket.url;
  }

  runBucketCommand(...commandArguments: string[]): Promise<string> {
    return this.runCommandOn(this.getBucketUrl(), commandArguments);
  }

  /** Runs a command that needs only a bucket, and returns its output also if it exits with 1. */
  runCommandOn(bucketUrl: string, commandArguments: string[]): Promise<string> {
    const { bucket, environment } = this.file;
    return new Promise((resolve, reject) => {
      execFile(
        this.nodes[0]?.command[0] ?? '',
        [...commandArguments, '--bucket', bucketUrl, '--endpoint', bucket.endpoint, '--json'],
        { env: { ...process.env, ...environment }, maxBuffer: 2 ** 29 },
        (error, output) => {
          if (error && output === '') reject(new Error(error.message));
          else resolve(output);
        },
      );
    });
  }

  async stopNode(node: ClusterNode, signal: NodeJS.Signals): Promise<void> {
    const pid = node.pid;
    if (pid === undefined) return;
    logStep(`${signal} ${node.name}`);
    this.signalNode(node, signal);
    node.isStopping = true;
    await waitUntil(`${node.name} has exited`, () => !isRunning(pid));
    node.isStopping = false;
    node.pid = undefined;
  }

  private getStatuses(): Promise<(NodeStatus | undefined)[]> {
    for (const node of this.nodes) {
      if (node.pid !== undefined && !isRunning(node.pid)) {
        this.reportExit(node);
        this.startNode(node);
      }
    }
    return Promise.all(this.nodes.map((node) => getJson<NodeStatus>(node.adminUrl, '/api/node')));
  }

  private reportExit(node: ClusterNode): void {
    this.errors.push(`${node.name} exited by itself with code ${String(node.child?.exitCode)}`);
    node.pid = undefined;
  }
}

async function getJson<T>(origin: string, path: string): Promise<T | undefined> {
  const response = await sendHttpRequest(origin, { method: 'GET', path, timeoutMillis: 10_000 });
  return response?.status === 200 ? (JSON.parse(response.body.toString()) as T) : undefined;
}

function spawnLogged(command: string[], environment: object, logPath: string): ChildProcess {
  const log = openSync(logPath, 'a');
  const child = spawn(command[0] ?? '', command.slice(1), {
    env: { ...process.env, ...environment },
    stdio: ['ignore', log, log],
  });
  closeSync(log);
  return child;
}

function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}
