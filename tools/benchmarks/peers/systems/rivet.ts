import { execFile } from 'node:child_process';
import { mkdirSync, writeFileSync } from 'node:fs';
import { promisify } from 'node:util';
import { createClient, RIVET_TOKEN } from '../load/clients.ts';
import type { Peer } from '../load/measure-peer.ts';
import { fetchText, HOST, MODULES_DIRECTORY, retryUntilSuccess, type Servers } from '../servers.ts';
import { startMinio, type Bucket } from './minio.ts';

const ENGINE = `${MODULES_DIRECTORY}/@rivetkit/engine-cli-linux-x64-musl/rivet-engine`;
const ENGINE_INDEXES = [0, 1, 2];
const ENGINE_ENVIRONMENT = { AWS_ALLOW_HTTP: 'true', RUST_LOG: 'info' };
const GIB = 2 ** 30;

/** The default queues and limits refuse work long before the CPUs are busy. */
const QUEUE_LENGTH = 16_384;
const CONCURRENCY = 1024;

function getGatewayPort(index: number): number {
  return 6420 + 100 * index;
}

function createStorageSettings(logDirectory: string): object {
  return {
    log_directory: logDirectory,
    balancing: { enabled: false },
    kv_commands: { max_open_volumes: QUEUE_LENGTH, max_inflight_commands: QUEUE_LENGTH },
    log_shard: {
      max_memory_bytes: 4 * GIB,
      max_disk_bytes: 4 * GIB,
      max_memory_requests: QUEUE_LENGTH,
      inbox_capacity: QUEUE_LENGTH,
      max_loaded_volumes: QUEUE_LENGTH,
    },
    volume_client: { max_loaded_volumes: QUEUE_LENGTH, max_requests: 4 * QUEUE_LENGTH },
    log_request_capacity: 2 * QUEUE_LENGTH,
    volume_request_capacity: QUEUE_LENGTH / 2,
    coordinator_request_capacity: 2 * CONCURRENCY,
    lookup_request_capacity: 4 * CONCURRENCY,
    maintainer_inbox_capacity: QUEUE_LENGTH,
    maintainer_max_requests: QUEUE_LENGTH / 2,
    max_cold_reads: CONCURRENCY / 2,
    max_background_cold_reads: 64,
    max_read_sessions: 4 * CONCURRENCY,
    filesystem: { max_pending_commits: CONCURRENCY, max_process_cache_bytes: 2 * GIB },
    cold_store: { block_cache_bytes: GIB, disk_cache_bytes: GIB },
  };
}

/** Returns the path of the file. */
function writeConfiguration(servers: Servers, index: number, bucket: Bucket): string {
  const port = getGatewayPort(index);
  const logDirectory = `${servers.dataDirectory}/engine-${index}`;
  const queues = { outgoing_capacity: 4 * QUEUE_LENGTH, incoming_capacity: 4 * QUEUE_LENGTH };
  const configuration = {
    guard: { host: HOST, port },
    api_peer: { host: HOST, port: port + 1, advertise_address: `${HOST}:${port + 1}` },
    metrics: { host: HOST, port: port + 10, hardware: { disk_probe: false } },
    telemetry: { enabled: false },
    auth: { admin_token: RIVET_TOKEN },
    object_storage: {
      primary: {
        s3: {
          bucket: bucket.name,
          region: bucket.region,
          endpoint: bucket.endpoint,
          access_key_id: bucket.accessKeyId,
          secret_access_key: bucket.secretAccessKey,
        },
      },
    },
    storage: createStorageSettings(logDirectory),
    pegboard: { gateway_port: port, sqlite_sessions: QUEUE_LENGTH },
    pubsub: {
      stream_buffer_capacity: CONCURRENCY,
      request_header_capacity: QUEUE_LENGTH / 2,
      classes: {
        gateway_websocket: queues,
        node_command: queues,
        storage_log: { outgoing_capacity: 12 * QUEUE_LENGTH },
        storage_volume: { outgoing_capacity: 3 * QUEUE_LENGTH },
        storage_kv_command: { outgoing_capacity: 3 * QUEUE_LENGTH },
        storage_coordinator: { outgoing_capacity: QUEUE_LENGTH },
      },
    },
  };
  mkdirSync(logDirectory);
  writeFileSync(`${logDirectory}.json`, JSON.stringify(configuration));
  return `${logDirectory}.json`;
}

function readWorkerId(servers: Servers, index: number): string {
  const workerId = /worker identity.*?([0-9a-f-]{36})/.exec(
    servers.readLog(`engine-${index}`),
  )?.[1];
  if (workerId === undefined) {
    throw new Error(`engine-${index} has not logged its worker identity`);
  }
  return workerId;
}

async function provisionPartitions(servers: Servers, bucket: Bucket): Promise<void> {
  const configurationPath = writeConfiguration(servers, ENGINE_INDEXES.length, bucket);
  await retryUntilSuccess(() =>
    promisify(execFile)(
      ENGINE,
      [
        ...['--config', configurationPath, 'storage', 'partition', 'provision'],
        ...['--partitions', String(ENGINE_INDEXES.length), '--workers'],
        ...ENGINE_INDEXES.map((index) => readWorkerId(servers, index)),
      ],
      { env: { ...process.env, ...ENGINE_ENVIRONMENT, HOME: servers.dataDirectory } },
    ),
  );
}

/** Three engines on a local MinIO, each with one application process. */
export async function startRivet(servers: Servers): Promise<Peer> {
  const bucket = await startMinio(servers);
  for (const index of ENGINE_INDEXES) {
    const command = [ENGINE, '--config', writeConfiguration(servers, index, bucket)];
    servers.startServer(`engine-${index}`, command, ENGINE_ENVIRONMENT);
  }
  await provisionPartitions(servers, bucket);
  const poolUrl = `http://${HOST}:${getGatewayPort(0)}/pools/default?namespace=default`;
  await retryUntilSuccess(() => fetchText(poolUrl, 'PUT', {}, RIVET_TOKEN));

  const ports = ENGINE_INDEXES.map(getGatewayPort);
  ports.forEach((port, index) =>
    servers.startServer(
      `application-${index}`,
      [process.execPath, `${import.meta.dirname}/rivet-board.ts`],
      {
        NODE_ENV: 'production',
        RIVET_ENDPOINT: `http://default:${RIVET_TOKEN}@${HOST}:${port}`,
        RIVET_LOG_LEVEL: 'warn',
        RIVET_NODE_VERSION: '1',
        RUST_LOG: 'warn',
      },
    ),
  );
  await retryUntilSuccess(() => createClient('rivet', ports)(0, 'ready', 'ready'));
  return {
    protocol: 'rivet',
    ports,
    generatorCount: 2,
    sustainsFixedRate: true,
    inFlightCounts: [4096, 16_384],
    failover: { serverNames: ['engine-2', 'application-2'], survivingPorts: ports.slice(0, 2) },
  };
}
