// Episodes in which one node runs but cannot serve (docs/health.md). Every client must get new
// writes confirmed while the fault lasts.
import { setTimeout as sleep } from 'node:timers/promises';
import { LEASE_MILLIS } from './cluster.js';
import { listOtherNodes, OUTAGES, type Episode } from './faults.js';
import { runWithRules } from './firewall.js';
import { expectProgress, separateNodes } from './partitions.js';
import { waitUntil } from './wait.js';

const MAX_UNAFFECTED_PACKET_BYTES = 1400;
const MIN_FAILING_UPLOAD_BYTES = 4096;

export const PARTIAL_FAILURE_EPISODES: Record<string, (episode: Episode) => Promise<void>> = {
  'node-loses-bucket': (episode) =>
    runWithBucketRule(episode, { outage: episode.random.drawItem(OUTAGES) }, () =>
      expectWithdrawal(episode, 'BUCKET'),
    ),

  'large-uploads-fail': (episode) =>
    runWithBucketRule(episode, { outage: 'hang', minBodyBytes: MIN_FAILING_UPLOAD_BYTES }, () =>
      expectLateProgress(episode),
    ),

  'denied-operation': (episode) => {
    const operations = [episode.random.drawItem(['GET', 'LIST', 'PUT'])];
    return runWithBucketRule(episode, { accessDenied: true, operations }, () =>
      expectLateProgress(episode),
    );
  },

  // The node runs for a twentieth of the time, in pauses that are too short for a revocation.
  'slow-node': async (episode) => {
    const { cluster, victim } = episode;
    const completion = new AbortController();
    const throttleNode = async () => {
      while (!completion.signal.aborted) {
        cluster.signalNode(victim, 'SIGSTOP');
        await sleep(380);
        cluster.signalNode(victim, 'SIGCONT');
        await sleep(20);
      }
    };
    await Promise.all([
      throttleNode(),
      expectLateProgress(episode).finally(() => completion.abort()),
    ]);
  },
};

export const PARTIAL_NETWORK_EPISODES: Record<string, (episode: Episode) => Promise<void>> = {
  'large-packets-lost': (episode) =>
    runWithRules(listRules(episode, `meta length > ${MAX_UNAFFECTED_PACKET_BYTES}`), () =>
      expectWithdrawal(episode, 'PEERS'),
    ),

  'lossy-node': (episode) => {
    const lossPercent = 10 + episode.random.drawInteger(40);
    return expectProgress(episode, listRules(episode, `numgen random mod 100 < ${lossPercent}`));
  },

  'node-loses-uplink': (episode) =>
    runWithRules(separateNodes(episode.victim, listOtherNodes(episode)), () =>
      runWithBucketRule(episode, { outage: 'hang' }, () =>
        expectWithdrawal(episode, 'PEERS_AND_BUCKET'),
      ),
    ),
};

/** Returns the rules that drop the packets between the victim and its peers that match `condition`. */
function listRules(episode: Episode, condition: string): string[] {
  const rules = separateNodes(episode.victim, listOtherNodes(episode));
  return rules.map((rule) => `${condition} ${rule}`);
}

/** The other nodes get a reliable bucket, because a fault that all nodes share moves nothing. */
async function runWithBucketRule(
  { cluster, victim, bucketFaults }: Episode,
  rule: object,
  action: () => Promise<void>,
): Promise<void> {
  await cluster.setBucketFaults({ rules: [{ nodes: [victim.name], ...rule }] });
  await action();
  await cluster.setBucketFaults(bucketFaults);
}

/** Waits until the victim's lease would have expired, so that it cannot serve on its remainder. */
async function expectLateProgress({ load }: Episode): Promise<void> {
  await sleep(LEASE_MILLIS);
  await load.waitForProgress();
}

async function expectWithdrawal(episode: Episode, impairment: string): Promise<void> {
  const { cluster, victim } = episode;
  await Promise.all([
    waitUntil(
      `${victim.name} is not ready, with the impairment ${impairment}`,
      async () => (await cluster.findImpairment(victim)) === impairment,
    ),
    expectLateProgress(episode),
  ]);
}
