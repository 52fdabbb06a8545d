// Each episode starts on a repaired cluster, and ends with all nodes started and no bucket outage.
import { cp, rename, rm } from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { LEASE_MILLIS, type Cluster, type ClusterNode } from './cluster.js';
import { corruptLastJournalFrame } from './journal.js';
import type { Load } from './load.js';
import type { Random } from './random.js';
import type { MovePeriod, Period } from './record.js';
import { CROWDED_BOARD_NAME } from './requests.js';
import { logStep, waitUntil } from './wait.js';

export interface Episode {
  cluster: Cluster;
  load: Load;
  random: Random;
  victim: ClusterNode;
  /** The bucket's faults outside an outage. */
  bucketFaults: object;
  movePeriods: MovePeriod[];
  outages: Period[];
}

export const OUTAGES = ['error', 'hang', 'reset', 'writes'];

export const UNRELIABLE_BUCKET = {
  spurious409Rate: 0.1,
  spurious412Rate: 0.1,
  appliedThenFailedRate: 0.1,
  delayedApplyRate: 0.05,
  truncatedBodyRate: 0.03,
  maxListKeys: 2,
};

/** Faults that damage at most one disk. */
export const EPISODES: Record<string, (episode: Episode) => Promise<void>> = {
  kill: async ({ cluster, random, victim }) => {
    await cluster.killNodes([victim]);
    await sleep(random.drawInteger(2000));
    if (random.drawBoolean(0.5)) cluster.wipeDisk(victim);
    cluster.startNode(victim);
  },

  // The survivors inherit the objects, and one of them is killed right afterwards.
  'kill-heir': async (episode) => {
    const { cluster, load, random } = episode;
    const owner = (await cluster.findOwner(load.boards[0]?.name ?? '')) ?? episode.victim;
    const heir = drawOtherNode({ ...episode, victim: owner });
    await cluster.killNodes([owner]);
    cluster.wipeDisk(owner);
    await load.waitForProgress();
    await sleep(random.drawInteger(300));
    await cluster.killNodes([heir]);
    cluster.startNode(heir);
    await load.waitForProgress();
    cluster.startNode(owner);
  },

  pause: async ({ cluster, random, victim }) => {
    await pauseNode(cluster, victim, 3000 + random.drawInteger(LEASE_MILLIS));
  },

  'old-disk': async ({ cluster, random, victim }) => {
    const copyDirectory = await copyDisk(cluster, victim);
    await sleep(random.drawInteger(3000));
    await cluster.killNodes([victim]);
    cluster.wipeDisk(victim);
    await rename(copyDirectory, victim.dataDir);
    cluster.startNode(victim);
  },

  // Without bucket faults: a copy may take the place of an original that cannot renew its lease.
  'duplicate-disk': async ({ cluster, victim }) => {
    await cluster.setBucketFaults({});
    const copyDirectory = await copyDisk(cluster, victim);
    await cluster.runDuplicateNode(victim, copyDirectory);
    await rm(copyDirectory, { recursive: true });
  },

  'kill-in-overload': (episode) =>
    runFaultInOverload(episode, async (owner) => {
      await episode.cluster.killNodes([owner]);
      episode.cluster.wipeDisk(owner);
      episode.cluster.startNode(owner);
    }),

  'pause-in-overload': (episode) =>
    runFaultInOverload(episode, (owner) => pauseNode(episode.cluster, owner, 3000)),

  // The owner then commits in a slow bucket, so a queue stands even for HTTP requests.
  'lone-owner-in-overload': (episode) =>
    runFaultInOverload(episode, async (owner) => {
      const { cluster, bucketFaults } = episode;
      const otherNodes = cluster.nodes.filter((node) => node !== owner);
      await cluster.setBucketFaults({ ...bucketFaults, latencyMillis: 300 });
      await cluster.killNodes(otherNodes);
      await sleep(6000);
      await cluster.killNodes([owner]);
      await cluster.setBucketFaults(bucketFaults);
      for (const node of cluster.nodes) cluster.startNode(node);
    }),

  'node-without-bucket': async ({ cluster, random, victim, bucketFaults }) => {
    const rules = [{ nodes: [victim.name], outage: random.drawItem(OUTAGES) }];
    await cluster.setBucketFaults({ ...bucketFaults, rules });
    await sleep(random.drawInteger(LEASE_MILLIS));
    await pauseNode(cluster, victim, random.drawInteger(3000));
    await sleep(1000);
    await cluster.setBucketFaults(bucketFaults);
  },

  'clean-replacement': async ({ cluster, victim }) => {
    await cluster.shutDownNode(victim);
    cluster.wipeDisk(victim);
    cluster.startNode(victim);
  },

  'mass-restart': async ({ cluster, random, victim }) => {
    await cluster.killNodes(cluster.nodes);
    cluster.wipeDisk(victim);
    await startOnSwappedDisks(cluster, random);
  },

  // The leases expire in its second half, so the fleet pauses.
  'outage-without-failure': async (episode) => {
    await startOutage(episode);
    const start = performance.now();
    await sleep(LEASE_MILLIS * 2);
    episode.outages.push({ start, end: performance.now() });
    await episode.cluster.setBucketFaults(episode.bucketFaults);
  },

  'short-outage': (episode) => loseNodeInOutage(episode, LEASE_MILLIS / 2),

  'long-outage': (episode) => loseNodeInOutage(episode, LEASE_MILLIS * 1.5),

  'minimal-quorum': async (episode) => {
    const { cluster, random, victim } = episode;
    await killWithMinimalQuorum(episode);
    cluster.wipeDisk(victim);
    await startOnSwappedDisks(cluster, random);
  },

  // The damaged disk and the outdated one return first, and must not close a log by themselves.
  'corrupt-last-write': async (episode) => {
    const { cluster, victim } = episode;
    const outdatedNode = await killWithMinimalQuorum(episode);
    await corruptLastJournalFrame(victim.dataDir);
    const earlyNodes = [victim, outdatedNode];
    for (const node of earlyNodes) cluster.startNode(node);
    await cluster.waitUntilReady(earlyNodes);
    await sleep(LEASE_MILLIS / 2);
    for (const node of cluster.nodes) if (!earlyNodes.includes(node)) cluster.startNode(node);
  },

  // A second node dies while it recovers the paused node's log, or hands objects over to it.
  'interrupted-takeover': async (episode) => {
    const { cluster, random, victim } = episode;
    const other = drawOtherNode(episode);
    const pause = pauseNode(cluster, victim, 4000);
    if (random.drawBoolean(0.3)) cluster.signalNode(other, 'SIGTERM');
    await sleep(900 + random.drawInteger(1200));
    await cluster.killNodes([other]);
    if (random.drawBoolean(0.5)) cluster.wipeDisk(other);
    cluster.startNode(other);
    await pause;
  },
};

/**
 * Removes every disk that holds the last confirmed writes, lets the loss be declared, and then
 * returns the disks. Half of the boards get no traffic until then, so that salvage applies to them.
 */
export async function exceedBudget(episode: Episode): Promise<Period> {
  const { cluster, load } = episode;
  // Its own objects lose nothing, because it is the first to stop.
  const survivor = await cluster.findNodeWithFewestObjects();
  const start = performance.now();
  await cluster.waitUntilUploaded();
  await startOutage(episode);
  await cluster.killNodes([survivor]);
  await sleep(2500);
  await cluster.killNodes(cluster.nodes);
  load.suspendBoards();
  await sleep(1000);
  const end = performance.now();

  const lateNodes = cluster.nodes.filter((node) => node !== survivor);
  const lateDisks = lateNodes.map((node) => ({ node, dataDir: node.dataDir }));
  for (const node of lateNodes) node.dataDir += '-replacement';
  await cluster.setBucketFaults(episode.bucketFaults);
  for (const node of cluster.nodes) cluster.startNode(node, '--recovery-grace', '3s');
  await cluster.waitUntilReady();
  await load.waitForProgress();

  for (const { node, dataDir } of lateDisks) {
    await cluster.shutDownNode(node);
    node.dataDir = dataDir;
    cluster.startNode(node);
    await cluster.waitUntilReady();
  }
  await waitUntil('a write is salvaged', async () => {
    return (await cluster.runBucketCommand('salvage')).includes('position');
  });
  load.resumeBoards();
  return { start, end };
}

/**
 * Kills all nodes so that the last writes are on the disks of all but one, which is returned, and
 * are not in the bucket.
 */
async function killWithMinimalQuorum(episode: Episode): Promise<ClusterNode> {
  const { cluster } = episode;
  const outdatedNode = drawOtherNode(episode);
  await startOutage(episode);
  await cluster.killNodes([outdatedNode]);
  await sleep(2000);
  await cluster.killNodes(cluster.nodes);
  await cluster.setBucketFaults(episode.bucketFaults);
  return outdatedNode;
}

async function runFaultInOverload(
  { cluster, load, random, victim }: Episode,
  runFault: (owner: ClusterNode) => Promise<void>,
): Promise<void> {
  // The record would not hold an overload's changes for each viewer of the crowded board.
  const board = random.drawItem(
    load.boards.slice(1).filter(({ name }) => name !== CROWDED_BOARD_NAME),
  );
  await load.runWithOverload(board, async () => {
    await sleep(3000);
    await runFault((await cluster.findOwner(board.name)) ?? victim);
    await sleep(4000);
  });
}

async function copyDisk(cluster: Cluster, node: ClusterNode): Promise<string> {
  const copyDirectory = `${node.dataDir}-copy`;
  cluster.signalNode(node, 'SIGSTOP');
  await cp(node.dataDir, copyDirectory, { recursive: true });
  cluster.signalNode(node, 'SIGCONT');
  return copyDirectory;
}

export async function loseNodeInOutage(episode: Episode, outageMillis: number): Promise<void> {
  const { cluster, random, victim } = episode;
  const killAfterMillis = random.drawInteger(outageMillis);
  await startOutage(episode);
  await sleep(killAfterMillis);
  await cluster.killNodes([victim]);
  cluster.wipeDisk(victim);
  await sleep(outageMillis - killAfterMillis);
  await cluster.setBucketFaults(episode.bucketFaults);
  cluster.startNode(victim);
}

async function startOutage({ cluster, random }: Episode): Promise<void> {
  await cluster.setBucketFaults({ outage: random.drawItem(OUTAGES) });
}

async function pauseNode(cluster: Cluster, node: ClusterNode, millis: number): Promise<void> {
  logStep(`SIGSTOP ${node.name} for ${millis} ms`);
  cluster.signalNode(node, 'SIGSTOP');
  await sleep(millis);
  cluster.signalNode(node, 'SIGCONT');
}

async function startOnSwappedDisks(cluster: Cluster, random: Random): Promise<void> {
  const dataDirs = random.shuffleItems(cluster.nodes.map(({ dataDir }) => dataDir));
  for (const [index, node] of random.shuffleItems(cluster.nodes).entries()) {
    node.dataDir = dataDirs[index] ?? node.dataDir;
    cluster.startNode(node);
    await sleep(random.drawInteger(1500));
  }
}

export function drawOtherNode(episode: Episode): ClusterNode {
  return episode.random.drawItem(listOtherNodes(episode));
}

export function listOtherNodes({ cluster, victim }: Episode): ClusterNode[] {
  return cluster.nodes.filter((node) => node !== victim);
}
