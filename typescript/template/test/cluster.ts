import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout } from 'node:timers/promises';

export interface Cluster {
  url: string;
  stop(): Promise<void>;
}

/** Runs this project on one node with empty storage. It uses 20 ports from `basePort`. */
export async function startCluster(
  basePort = Number(process.env.TENURE_TEST_PORT ?? 7100),
): Promise<Cluster> {
  const directory = mkdtempSync(join(tmpdir(), 'tenure-test-'));
  const options = ['--nodes', '1', '--data-dir', directory, '--base-port', String(basePort)];
  const child = spawn(
    process.env.TENURE_COMMAND ?? '{{tenure}}',
    ['dev', '--app', join(import.meta.dirname, '..'), ...options],
    { stdio: ['ignore', 'ignore', 'inherit'] },
  );
  await once(child, 'spawn').catch((cause: unknown) => {
    throw new Error('set TENURE_COMMAND to the path of bin/tenure', { cause });
  });
  const exited = once(child, 'exit');
  const clusterPath = join(directory, 'cluster.json');
  while (!existsSync(clusterPath)) {
    if ((await Promise.race([exited, setTimeout(100)])) !== undefined) {
      throw new Error(`tenure dev exited; its logs are in ${directory}`);
    }
  }
  const { nodes } = JSON.parse(readFileSync(clusterPath, 'utf8')) as { nodes: [{ url: string }] };
  return {
    url: nodes[0].url,
    async stop() {
      child.kill();
      await exited;
      rmSync(directory, { recursive: true });
    },
  };
}
