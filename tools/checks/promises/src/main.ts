import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { parseArgs } from 'node:util';
import { CHECKS, findViolations, listAnswers, type Claim } from './checks.js';
import { Cluster } from './cluster.js';
import { recordRun } from './driver.js';
import { countMutations, findUndetectedMutations } from './mutations.js';
import { findMovePeriod, type BoardRecord, type RunRecord } from './record.js';
import { logStep } from './wait.js';
import { buildBundle } from './workers.js';

const USAGE = `Usage: bin/check-promises [OPTIONS]
  --duration 10m    Starts rounds of all faults for this long (s, m or h). Default: one round.
  --seed N          Chooses the faults and the requests, but not their timing. Default: random.
  --nodes N         At least 3, the default.
  --typescript      Runs the TypeScript board, and also kills its workers and deploys it.
  --episodes REGEX  Runs only the faults with matching names, before the final loss.
  --no-partitions   Leaves out the faults that need root and nftables.
  --base-port PORT  Default: 31000.
  --record FILE     Checks the record.json of a failed run again, and starts nothing.`;

function parseOptions() {
  const { values } = parseArgs({
    options: {
      duration: { type: 'string', default: '0s' },
      seed: { type: 'string', default: String(Date.now() % 1_000_000) },
      nodes: { type: 'string', default: '3' },
      'base-port': { type: 'string', default: '31000' },
      episodes: { type: 'string', default: '' },
      typescript: { type: 'boolean' },
      // bin/check-promises acts on this one.
      'no-partitions': { type: 'boolean' },
      record: { type: 'string' },
      help: { type: 'boolean' },
    },
  });
  const unitMillis = { s: 1000, m: 60_000, h: 3_600_000 }[values.duration.slice(-1)];
  if (!unitMillis) throw new Error(`--duration ${values.duration} must end in s, m or h`);
  return {
    durationMillis: parseInteger('duration', values.duration.slice(0, -1), 0) * unitMillis,
    seed: parseInteger('seed', values.seed, 0),
    nodeCount: parseInteger('nodes', values.nodes, 3),
    basePort: parseInteger('base-port', values['base-port'], 1),
    episodePattern: new RegExp(values.episodes),
    isTypeScript: values.typescript,
    recordPath: values.record,
    isHelp: values.help,
  };
}

function parseInteger(option: string, text: string, minimum: number): number {
  if (!/^\d+$/.test(text) || Number(text) < minimum) {
    throw new Error(`--${option} needs an integer of at least ${minimum}, not "${text}"`);
  }
  return Number(text);
}

function printSummary(run: RunRecord): void {
  const counters: Record<string, (board: BoardRecord) => number> = {
    writes: ({ writes }) => writes.length,
    'answered twice': ({ writes }) => writes.filter(({ answers }) => answers.length > 1).length,
    refused: ({ writes }) => writes.filter(({ mayBeApplied }) => !mayBeApplied).length,
    'Window frames': ({ refusalCounts }) => refusalCounts.window,
    'Retry frames': ({ refusalCounts }) => refusalCounts.retry,
    'overloaded responses': ({ refusalCounts }) => refusalCounts.overloaded,
    'reused keys': ({ refusalCounts }) => refusalCounts.keyReused,
    'reused numbers': ({ refusalCounts }) => refusalCounts.numberReused,
    'refused Idempotency-Times': ({ refusalCounts }) => refusalCounts.untimely,
    answers: (board) => listAnswers(board).length,
    reads: ({ reads }) => reads.length,
    'mirror steps': ({ mirrorSteps }) => mirrorSteps.length,
    'replaced sockets': ({ replacements }) =>
      replacements.filter(({ oldCloseCode }) => oldCloseCode === 'connection_replaced').length,
    'moved connections': ({ replacements }) =>
      replacements.filter((item) => item.newConnectionId === item.oldConnectionId).length,
    'of them after a Move frame': ({ replacements }) =>
      replacements.filter((item) => item.moveTicket && item.newConnectionId).length,
    'sockets that followed a move': ({ ownerChangeTimes }) =>
      ownerChangeTimes.filter((time) => findMovePeriod(run, time)).length,
    'backed-up states': ({ backups }) => backups.length,
    epochs: ({ history }) => new Set(history.map(({ position }) => position.epoch)).size,
    'diverged clients': ({ sessions }) => sessions.filter((item) => item.survivingPosition).length,
    salvaged: ({ salvaged }) => salvaged.length,
    'applied by salvage': ({ salvaged }) => salvaged.filter(({ isApplied }) => isApplied).length,
  };
  const totals = Object.entries(counters).map(
    ([name, count]) => `${run.boards.reduce((sum, board) => sum + count(board), 0)} ${name}`,
  );
  console.log(totals.join(', '));
}

/** Prints a verdict for each claim, and returns whether all hold. */
function checkRecord(run: RunRecord): boolean {
  printSummary(run);
  let violationCount = 0;
  for (const claim of Object.keys(CHECKS) as Claim[]) {
    const violations = findViolations(claim, run);
    console.log(
      violations.length === 0 ? `ok    ${claim}` : `FAIL  ${claim}: ${violations.length}`,
    );
    for (const violation of violations.slice(0, 5)) console.log(`      ${violation.slice(0, 600)}`);
    violationCount += violations.length;
  }
  if (violationCount > 0) return false;
  const undetected = findUndetectedMutations(run);
  for (const mutation of undetected) console.log(`FAIL  undetected mutation: ${mutation}`);
  console.log(`${countMutations() - undetected.length} of ${countMutations()} mutations detected`);
  return undetected.length === 0;
}

async function runCommand(): Promise<boolean> {
  const { nodeCount, basePort, isTypeScript, recordPath, isHelp, ...plan } = parseOptions();
  if (isHelp) {
    console.log(USAGE);
    return true;
  }
  if (recordPath) return checkRecord(JSON.parse(readFileSync(recordPath, 'utf8')) as RunRecord);

  const directory = mkdtempSync(join(tmpdir(), 'tenure-promises-'));
  logStep(`seed ${plan.seed}; ${directory} is kept if the check fails`);
  const bundlePath = isTypeScript ? await buildBundle(directory) : undefined;
  const cluster = await Cluster.startDev(directory, nodeCount, basePort, bundlePath);
  const run = await recordRun(cluster, plan).finally(() => cluster.stopDev());
  let hasPassed = false;
  try {
    hasPassed = checkRecord(run);
  } finally {
    if (hasPassed) rmSync(directory, { recursive: true });
    else writeFileSync(join(directory, 'record.json'), JSON.stringify(run));
  }
  return hasPassed;
}

// The exit handlers stop the child processes.
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(1));
// This bundle was built for one run.
rmSync(import.meta.filename);
try {
  process.exit((await runCommand()) ? 0 : 1);
} catch (error) {
  console.error(`check-promises: ${String(error)}`);
  process.exit(2);
}
