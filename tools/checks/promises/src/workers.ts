// The TypeScript board, and the episodes that only its worker processes have.
import { execFile } from 'node:child_process';
import { appendFile, cp, readdir, readFile, rename } from 'node:fs/promises';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import type { ClusterNode } from './cluster.js';
import type { Episode } from './faults.js';
import { logStep } from './wait.js';

const runProgram = promisify(execFile);

export const WORKER_EPISODES: Record<string, (episode: Episode) => Promise<void>> = {
  'kill-workers': async ({ cluster, load, victim }) => {
    const owner = (await cluster.findOwner(load.boards[0]?.name ?? '')) ?? victim;
    await killWorkers(owner);
    await load.waitForProgress();
  },

  deploy: async (episode) => {
    const { cluster, load, movePeriods } = episode;
    await buildBundle(cluster.directory);
    const start = performance.now();
    await deployBundle(episode);
    await load.waitForProgress();
    movePeriods.push({ start, end: performance.now() });
  },

  'kill-in-deploy': async (episode) => {
    const { cluster, random, victim } = episode;
    await buildBundle(cluster.directory);
    // The command fails if the kill precedes the victim's answer.
    const deployment = deployBundle(episode).catch((error: unknown) => logStep(String(error)));
    await sleep(500 + random.drawInteger(2500));
    await cluster.killNodes([victim]);
    await deployment;
    cluster.wipeDisk(victim);
    cluster.startNode(victim);
  },
};

/** Builds the board with code that differs from each earlier build, and returns the bundle's path. */
export async function buildBundle(directory: string): Promise<string> {
  const project = join(directory, 'project');
  const path = join(directory, 'app.zip');
  await cp('examples/board-typescript', project, { recursive: true });
  await appendFile(join(project, 'src/index.ts'), `console.log('built at ${Date.now()}');\n`);
  await runProgram('bin/tenure', ['build', project, '--output', `${path}.new`]);
  await rename(`${path}.new`, path);
  return path;
}

async function deployBundle({ cluster }: Episode): Promise<void> {
  const adminUrls = cluster.nodes.map(({ adminUrl }) => adminUrl).join(',');
  const { stdout } = await runProgram('bin/tenure', ['deploy', '--admin-url', adminUrls]);
  logStep(`deploy: ${stdout.trim().replaceAll('\n', '; ')}`);
}

async function killWorkers({ name, pid }: ClusterNode): Promise<void> {
  const directory = `/proc/${String(pid)}/task`;
  const childLists = await Promise.all(
    // A thread may end after the listing.
    (await readdir(directory)).map((threadId) =>
      readFile(join(directory, threadId, 'children'), 'utf8').catch(() => ''),
    ),
  );
  const workerIds = childLists.join(' ').match(/\d+/g);
  if (!workerIds) throw new Error(`${name} has no worker process`);
  logStep(`SIGKILL ${workerIds.length} workers of ${name}`);
  for (const workerId of workerIds) process.kill(Number(workerId), 'SIGKILL');
}
