import { buildSync } from 'esbuild';
import { randomBytes } from 'node:crypto';
import { mkdirSync, writeFileSync } from 'node:fs';
import type { Peer } from '../load/measure-peer.ts';
import { fetchText, HOST, MODULES_DIRECTORY, retryUntilSuccess, type Servers } from '../servers.ts';
import { startMinio } from './minio.ts';

const CONFIGURATION = `
using Workerd = import "/workerd/workerd.capnp";

const boards :Workerd.Worker = (
  compatibilityDate = "2026-01-01",
  modules = [(name = "board", esModule = embed "board.js")],
  bindings = [(name = "boards", durableObjectNamespace = "Board")],
  durableObjectStorage = (localDisk = "do-storage"),
  durableObjectNamespaces = [
    (className = "Board", uniqueKey = "boards", enableSql = true, preventEviction = true),
  ],
);

const config :Workerd.Config = (
  sockets = [(name = "clients", service = "boards", http = ())],
  services = [
    (name = "boards", worker = .boards),
    (name = "do-storage", disk = (writable = true)),
    (name = "internet", network = (allow = [])),
  ],
);
`;

function writeWorker(servers: Servers, sourceName = 'workerd-board.ts'): void {
  buildSync({
    entryPoints: [`${import.meta.dirname}/${sourceName}`],
    bundle: true,
    format: 'esm',
    outfile: `${servers.dataDirectory}/board.js`,
  });
  writeFileSync(`${servers.dataDirectory}/boards.capnp`, CONFIGURATION);
}

/** Returns the client port. */
async function startInstance(
  servers: Servers,
  index: number,
  modeOption: string,
  environment: Record<string, string>,
): Promise<number> {
  const name = `workerd-${index}`;
  const port = 8780 + index;
  mkdirSync(`${servers.dataDirectory}/${name}`);
  servers.startServer(
    name,
    [
      `${MODULES_DIRECTORY}/@cloudflare/workerd-linux-64/bin/workerd`,
      'serve',
      'boards.capnp',
      '--experimental',
      `--socket-addr=clients=${HOST}:${port}`,
      `--directory-path=do-storage=${servers.dataDirectory}/${name}`,
      modeOption,
    ],
    environment,
  );
  await retryUntilSuccess(() => fetchText(`http://${HOST}:${port}/ready-${index}`));
  return port;
}

/** One process on all cores, with no replication. */
export async function startWorkerdWithThreads(
  servers: Servers,
  sourceName?: string,
): Promise<Peer> {
  writeWorker(servers, sourceName);
  const port = await startInstance(servers, 0, '--multithreaded=on', {});
  return {
    protocol: 'websocket',
    ports: [port],
    generatorCount: 4,
    sustainsFixedRate: true,
    inFlightCounts: [512, 4096],
  };
}

/** Three instances on a local MinIO, with no added bucket latency. */
export async function startWorkerdCluster(servers: Servers): Promise<Peer> {
  writeWorker(servers);
  const bucket = await startMinio(servers);
  const environment = {
    AWS_ACCESS_KEY_ID: bucket.accessKeyId,
    AWS_SECRET_ACCESS_KEY: bucket.secretAccessKey,
    AWS_REGION: bucket.region,
    AWS_ENDPOINT_URL: bucket.endpoint,
    WORKERD_CLUSTER_BUCKET: `s3://${bucket.name}/cluster`,
    WORKERD_CLUSTER_KEY: randomBytes(32).toString('hex'),
  };
  const ports = [];
  for (const index of [0, 1, 2]) {
    const modeOption = `--cluster-addr=${HOST}:${8790 + index}`;
    ports.push(await startInstance(servers, index, modeOption, environment));
  }
  return {
    protocol: 'websocket',
    ports,
    generatorCount: 2,
    sustainsFixedRate: false,
    inFlightCounts: [512, 4096],
    failover: { serverNames: ['workerd-2'], survivingPorts: ports.slice(0, 2) },
  };
}
