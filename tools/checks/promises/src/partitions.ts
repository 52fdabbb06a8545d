// Episodes in which nodes cannot reach each other. While the bucket works, every client must get
// new writes confirmed before the partition ends.
import { setTimeout as sleep } from 'node:timers/promises';
import { LEASE_MILLIS, type ClusterNode } from './cluster.js';
import { drawOtherNode, listOtherNodes, loseNodeInOutage, type Episode } from './faults.js';
import { blockConnections, blockReplies, runWithRules } from './firewall.js';

export const PARTITION_EPISODES: Record<string, (episode: Episode) => Promise<void>> = {
  'two-way-partition': (episode) =>
    expectProgress(episode, separateNodes(episode.victim, listOtherNodes(episode))),

  'broken-link': (episode) =>
    expectProgress(episode, separateNodes(episode.victim, [drawOtherNode(episode)])),

  // The victim receives every packet, and none of its own arrives.
  'one-way-partition': (episode) =>
    expectProgress(episode, [
      ...blockConnections([episode.victim], listOtherNodes(episode)),
      ...blockReplies(episode.victim),
    ]),

  'outbound-blocked': (episode) =>
    expectProgress(episode, blockConnections([episode.victim], listOtherNodes(episode))),

  'inbound-blocked': (episode) => expectProgress(episode, blockInboundConnections(episode)),

  'inbound-blocked-from-start': async (episode) => {
    await episode.cluster.killNodes([episode.victim]);
    episode.cluster.startNode(episode.victim);
    await expectProgress(episode, blockInboundConnections(episode), 2 * LEASE_MILLIS);
  },

  // Each partition ends at about the time at which the others revoke the victim's lease.
  'flapping-partition': async (episode) => {
    const rules = separateNodes(episode.victim, listOtherNodes(episode));
    for (let count = 0; count < 5; count++) {
      await runWithRules(rules, () => sleep(600 + episode.random.drawInteger(1800)));
      await sleep(episode.random.drawInteger(1500));
    }
  },

  // Nobody can revoke the victim, and whatever it confirmed alone would be lost with its disk.
  'partition-in-outage': (episode) =>
    runWithRules(separateNodes(episode.victim, listOtherNodes(episode)), () =>
      loseNodeInOutage(episode, LEASE_MILLIS),
    ),
};

export function expectProgress(
  { load, random }: Episode,
  rules: string[],
  minimumMillis = 4000 + random.drawInteger(LEASE_MILLIS),
): Promise<void> {
  return runWithRules(rules, async () => {
    await sleep(minimumMillis);
    await load.waitForProgress();
  });
}

export function separateNodes(node: ClusterNode, others: ClusterNode[]): string[] {
  return [...blockConnections([node], others), ...blockConnections(others, [node])];
}

function blockInboundConnections(episode: Episode): string[] {
  const action = episode.random.drawItem(['drop', 'reject'] as const);
  return blockConnections(listOtherNodes(episode), [episode.victim], action);
}
