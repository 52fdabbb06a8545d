import type { Peer } from '../load/measure-peer.ts';
import { fetchText, HOST, retryUntilSuccess, type Servers } from '../servers.ts';

interface Status {
  header: { member_id: string };
  leader: string;
}

const members = [0, 1, 2].map((index) => ({
  name: `etcd-${index}`,
  clientPort: 2370 + index,
  peerUrl: `http://${HOST}:${2380 + index}`,
}));

async function findLeaderPort(): Promise<number> {
  for (const { clientPort } of members) {
    const url = `http://${HOST}:${clientPort}/v3/maintenance/status`;
    const status = JSON.parse(await fetchText(url, 'POST', {})) as Status;
    if (status.leader === status.header.member_id) {
      return clientPort;
    }
  }
  throw new Error('etcd has no leader');
}

/** Three members without TLS. Clients go straight to the leader, which saves a hop. */
export async function startEtcd(servers: Servers): Promise<Peer> {
  const initialCluster = members.map(({ name, peerUrl }) => `${name}=${peerUrl}`).join();
  for (const { name, clientPort, peerUrl } of members) {
    servers.startServer(
      name,
      [
        'etcd',
        `--name=${name}`,
        `--initial-cluster=${initialCluster}`,
        `--listen-peer-urls=${peerUrl}`,
        `--initial-advertise-peer-urls=${peerUrl}`,
        `--listen-client-urls=http://${HOST}:${clientPort}`,
        `--advertise-client-urls=http://${HOST}:${clientPort}`,
        '--snapshot-count=1000000',
        '--experimental-backend-bbolt-freelist-type=map',
      ],
      // Trades memory for fewer garbage collections.
      { GOGC: '400' },
    );
  }
  const leaderPort = await retryUntilSuccess(findLeaderPort);
  const isLeader = ({ clientPort }: { clientPort: number }) => clientPort === leaderPort;
  // With 5,000 unapplied entries, etcd refuses writes.
  return {
    protocol: 'etcd',
    ports: [leaderPort],
    generatorCount: 8,
    sustainsFixedRate: true,
    inFlightCounts: [512, 3072],
    failover: {
      serverNames: members.filter(isLeader).map(({ name }) => name),
      survivingPorts: members.filter((each) => !isLeader(each)).map(({ clientPort }) => clientPort),
    },
  };
}
