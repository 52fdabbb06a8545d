import { writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Peer } from '../load/measure-peer.ts';
import { fetchText, HOST, MODULES_DIRECTORY, retryUntilSuccess, type Servers } from '../servers.ts';

const SERVER_IDS = [0, 1, 2];
const FIRST_PEER_PORT = 5120;
const FIRST_ADMIN_PORT = 9070;
const FIRST_INGRESS_PORT = 8080;
const SERVICE_PORT = 9080;
const SERVICE_PROCESS_COUNT = 6;

/** Nothing reports when the partitions have spread over the nodes that joined. */
const REBALANCE_MILLIS = 10_000;

function formatListener(port: number): string {
  return `bind-address = "${HOST}:${port}"\nadvertised-address = "http://${HOST}:${port}/"`;
}

function formatConfiguration(index: number, dataDirectory: string): string {
  const peerUrls = SERVER_IDS.map((other) => `http://${HOST}:${FIRST_PEER_PORT + other}`);
  return [
    `node-name = "restate-${index}"`,
    `base-dir = ${JSON.stringify(dataDirectory)}`,
    `auto-provision = ${String(index === 0)}`,
    'default-replication = 2',
    'disable-telemetry = true',
    'log-filter = "warn"',
    'listen-mode = "tcp"',
    `bind-ip = "${HOST}"`,
    `advertised-host = "${HOST}"`,
    formatListener(FIRST_PEER_PORT + index),
    '[ingress]',
    formatListener(FIRST_INGRESS_PORT + index),
    '[admin]',
    'disable-web-ui = true',
    formatListener(FIRST_ADMIN_PORT + index),
    '[metadata-client]',
    `addresses = ${JSON.stringify(peerUrls)}`,
  ].join('\n');
}

/** Three nodes that keep two copies, and the processes that run the handler. */
export async function startRestate(servers: Servers): Promise<Peer> {
  for (const index of SERVER_IDS) {
    const path = `${servers.dataDirectory}/restate-${index}.toml`;
    writeFileSync(path, formatConfiguration(index, servers.dataDirectory));
    servers.startServer(`restate-${index}`, [
      `${MODULES_DIRECTORY}/@restatedev/restate-server-linux-x64/bin/restate-server`,
      `--config-file=${path}`,
    ]);
  }
  for (let index = 0; index < SERVICE_PROCESS_COUNT; index++) {
    servers.startServer(
      `service-${index}`,
      [process.execPath, `${import.meta.dirname}/restate-board.ts`, String(SERVICE_PORT)],
      { RESTATE_LOGGING: 'ERROR' },
    );
  }
  await retryUntilSuccess(() =>
    fetchText(`http://${HOST}:${FIRST_ADMIN_PORT}/deployments`, 'POST', {
      uri: `http://${HOST}:${SERVICE_PORT}`,
    }),
  );
  await sleep(REBALANCE_MILLIS);
  const ports = SERVER_IDS.map((index) => FIRST_INGRESS_PORT + index);
  for (const port of ports) {
    const url = `http://${HOST}:${port}/Board/ready-${port}/putShape`;
    await retryUntilSuccess(() => fetchText(url, 'POST', { shapeId: 'ready', value: '' }));
  }
  return {
    protocol: 'restate',
    ports,
    generatorCount: 2,
    sustainsFixedRate: false,
    inFlightCounts: [256],
    failover: { serverNames: ['restate-2'], survivingPorts: ports.slice(0, 2) },
  };
}
