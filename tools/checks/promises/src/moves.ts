// Episodes in which objects move between running nodes.
import { setTimeout as sleep } from 'node:timers/promises';
import type { ClusterNode } from './cluster.js';
import { drawOtherNode, type Episode } from './faults.js';
import { waitUntil } from './wait.js';

export const MOVE_EPISODES: Record<string, (episode: Episode) => Promise<void>> = {
  'rolling-restart': async (episode) => {
    for (const node of episode.random.shuffleItems(episode.cluster.nodes)) {
      await drainNode(episode, node);
      episode.cluster.startNode(node);
      await episode.cluster.waitUntilRepaired();
    }
  },

  // One node gets all objects, and must then move some to the empty ones.
  rebalance: async (episode) => {
    const { cluster, load, victim } = episode;
    const otherNodes = cluster.nodes.filter((node) => node !== victim);
    for (const node of otherNodes) await drainNode(episode, node);
    for (const node of otherNodes) cluster.startNode(node);
    await cluster.waitUntilRepaired();
    await load.waitForProgress();
    const start = performance.now();
    await waitUntil(`an object moves off ${victim.name}`, () =>
      load.boards.some(({ ownerChangeTimes }) => (ownerChangeTimes.at(-1) ?? 0) > start),
    );
    await load.waitForProgress();
    episode.movePeriods.push({ start, end: performance.now() });
  },

  // The source or a target dies around the one head write of each move.
  'kill-in-drain': async (episode) => {
    const { cluster, load, random } = episode;
    const source = (await cluster.findOwner(load.boards[0]?.name ?? '')) ?? episode.victim;
    const target = drawOtherNode({ ...episode, victim: source });
    const killedNode = random.drawItem([source, target]);
    // With a second node gone, the drain may exceed its timeout, so any exit code is valid.
    const drain = cluster.stopNode(source, 'SIGTERM');
    await sleep(random.drawInteger(400));
    await cluster.killNodes([killedNode]);
    await drain;
    if (random.drawBoolean(0.5)) cluster.wipeDisk(killedNode);
    for (const node of new Set([source, killedNode])) cluster.startNode(node);
  },
};

async function drainNode({ cluster, load, movePeriods }: Episode, node: ClusterNode) {
  await load.waitForProgress();
  const start = performance.now();
  await cluster.shutDownNode(node);
  await load.waitForProgress();
  movePeriods.push({ start, end: performance.now(), drainedUrl: node.url });
}
