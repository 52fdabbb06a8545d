// Takes backups beside the load and the faults, and reads their generations afterwards.
import { setTimeout as sleep } from 'node:timers/promises';
import { readExport } from './bucket.js';
import type { Cluster } from './cluster.js';
import type { RunRecord } from './record.js';
import { logStep, runTasks } from './wait.js';

interface BackupReport {
  ok: boolean;
  generation: number;
}

export class Backups {
  private readonly startTimesByGeneration = new Map<number, number>();
  private readonly backupUrl: string;

  constructor(private readonly cluster: Cluster) {
    this.backupUrl = `${cluster.getBucketUrl()}-backup`;
  }

  /** Takes one backup after another while `action` runs. Each may fail. */
  async runWithBackups(action: () => Promise<void>): Promise<void> {
    const completion = new AbortController();
    const repeatBackups = async () => {
      while (!completion.signal.aborted) {
        await this.takeBackup().catch((error: unknown) => logStep(`backup: ${String(error)}`));
        await sleep(1000);
      }
    };
    await Promise.all([repeatBackups(), action().finally(() => completion.abort())]);
  }

  /** Throws unless a generation is published. */
  async takeBackup(): Promise<void> {
    const startedAt = performance.now();
    const output = await this.cluster.runBucketCommand('backup', '--backup-bucket', this.backupUrl);
    const { ok, generation } = JSON.parse(output) as BackupReport;
    if (!ok) throw new Error(`nothing is published: ${output.replace(/\s+/g, ' ')}`);
    if (this.startTimesByGeneration.has(generation)) {
      this.cluster.errors.push(`backup generation ${generation} was published twice`);
    }
    this.startTimesByGeneration.set(generation, startedAt);
    logStep(`backup: generation ${generation}`);
  }

  /** Records each generation, and the cluster's bucket that `restore-backup` makes of the latest. */
  async readGenerations(run: RunRecord): Promise<void> {
    const { cluster, backupUrl } = this;
    const generations = [...this.startTimesByGeneration];
    if (generations.length === 0) return;
    const recordCut = async (name: string, startedAt: number, url: string, options: string[]) => {
      const states = await readExport(cluster, run.boards, url, options);
      for (const [board, state] of states) board.backups.push({ name, startedAt, ...state });
    };
    const restoreLatest = async () => {
      const url = `${cluster.getBucketUrl()}-restored`;
      await cluster.runCommandOn(url, ['restore-backup', '--backup-bucket', backupUrl]);
      const startedAt = Math.max(...this.startTimesByGeneration.values());
      await recordCut('the restored backup', startedAt, url, []);
    };
    const verifyBackup = async () => {
      const output = await cluster.runCommandOn(backupUrl, ['verify']);
      if (!(JSON.parse(output) as { ok: boolean }).ok) run.verifyErrors.push(output);
    };
    await runTasks([
      restoreLatest,
      verifyBackup,
      ...generations.map(([number, startedAt]) => () => {
        const options = ['--generation', String(number)];
        return recordCut(`generation ${number}`, startedAt, backupUrl, options);
      }),
    ]);
  }
}
