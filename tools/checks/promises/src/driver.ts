import { setTimeout as sleep } from 'node:timers/promises';
import { Backups } from './backups.js';
import { countLosses, readFinalState, readHistories } from './bucket.js';
import type { Cluster } from './cluster.js';
import { EPISODES, exceedBudget, UNRELIABLE_BUCKET, type Episode } from './faults.js';
import { hasPrivateNetwork } from './firewall.js';
import { Load } from './load.js';
import { MOVE_EPISODES } from './moves.js';
import { PARTIAL_FAILURE_EPISODES, PARTIAL_NETWORK_EPISODES } from './partial-failures.js';
import { PARTITION_EPISODES } from './partitions.js';
import { Random } from './random.js';
import { createBoardRecord, type RunRecord } from './record.js';
import { BOARD_NAMES } from './requests.js';
import { logStep } from './wait.js';
import { WORKER_EPISODES } from './workers.js';

export interface Plan {
  seed: number;
  durationMillis: number;
  episodePattern: RegExp;
}

/** Runs the load and the faults, destroys all nodes and disks, and returns the record. */
export async function recordRun(cluster: Cluster, plan: Plan): Promise<RunRecord> {
  const run: RunRecord = {
    boards: BOARD_NAMES.map(createBoardRecord),
    startTimeMillis: Date.now(),
    movePeriods: [],
    outages: [],
    lossCountWithinBudget: 0,
    finalLossCount: 0,
    verifyErrors: [],
    clusterErrors: cluster.errors,
  };
  const nodeUrls = cluster.nodes.map(({ url }) => url);
  const load = new Load(run.boards, nodeUrls, plan.seed, cluster.bundlePath !== undefined);
  const backups = new Backups(cluster);
  try {
    await injectFaults(cluster, load, backups, run, plan);
    await load.finishRequests(run.lossWindow);
    await load.readAllBoards();
    await cluster.setBucketFaults({});
    await backups.takeBackup();
    await cluster.waitUntilUploaded();
  } catch (error) {
    logStep(String(error));
    run.clusterErrors.push(String(error));
    load.stopClients();
    // Otherwise the last writes would look lost, and hide the cause.
    await cluster.waitUntilUploaded().catch((cause: unknown) => logStep(String(cause)));
  }

  logStep('== restore from the bucket alone');
  await cluster.killNodes(cluster.nodes);
  await cluster.setBucketFaults({ latencyProfile: 'none' });
  await readFinalState(cluster, run);
  await backups.readGenerations(run).catch((error: unknown) => {
    run.verifyErrors.push(String(error));
  });
  if (run.clusterErrors.length === 0) {
    await serveFromEmptyDisks(cluster, load).catch((error: unknown) => {
      run.clusterErrors.push(String(error));
    });
  }
  // Last, because the host may have added records of its own for those reads.
  await readHistories(cluster, run.boards);
  return run;
}

async function serveFromEmptyDisks(cluster: Cluster, load: Load): Promise<void> {
  for (const node of cluster.nodes) {
    cluster.wipeDisk(node);
    cluster.startNode(node, '--recovery-grace', '1s');
  }
  await load.readAllBoards();
  await cluster.waitUntilUploaded();
  await cluster.killNodes(cluster.nodes);
}

async function injectFaults(
  cluster: Cluster,
  load: Load,
  backups: Backups,
  run: RunRecord,
  { seed, durationMillis, episodePattern }: Plan,
): Promise<void> {
  const random = new Random(seed, 'faults');
  const episodes = Object.entries({
    ...EPISODES,
    ...MOVE_EPISODES,
    ...PARTIAL_FAILURE_EPISODES,
    ...(hasPrivateNetwork() && { ...PARTITION_EPISODES, ...PARTIAL_NETWORK_EPISODES }),
    ...(cluster.bundlePath !== undefined && WORKER_EPISODES),
  }).filter(([name]) => episodePattern.test(name));
  if (episodes.length === 0) throw new Error(`no episode matches ${String(episodePattern)}`);
  const startEpisode = async (name: string): Promise<Episode> => {
    await cluster.waitUntilRepaired();
    await load.waitForProgress();
    logStep(`== ${name}`);
    const bucketFaults = random.drawBoolean(0.5) ? UNRELIABLE_BUCKET : {};
    await cluster.setBucketFaults(bucketFaults);
    await sleep(random.drawInteger(1500));
    const victim = random.drawItem(cluster.nodes);
    const { movePeriods, outages } = run;
    return { cluster, load, random, bucketFaults, victim, movePeriods, outages };
  };

  const deadline = performance.now() + durationMillis;
  await backups.runWithBackups(async () => {
    do {
      for (const [name, runEpisode] of random.shuffleItems(episodes)) {
        await runEpisode(await startEpisode(name));
      }
    } while (performance.now() < deadline);
  });

  load.phase.isWithinBudget = false;
  const episode = await startEpisode('loss beyond the budget');
  run.lossCountWithinBudget = await countLosses(cluster);
  await cluster.waitUntilRepaired();
  run.lossWindow = await exceedBudget(episode);
  await load.waitForProgress();
}
