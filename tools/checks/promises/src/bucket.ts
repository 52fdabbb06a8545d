// Reads the bucket through the commands that need no node.
import type { Cluster } from './cluster.js';
import { computeDigest } from './digest.js';
import { INITIAL_POSITION, parsePosition } from './record.js';
import type { BoardRecord, Entries, HistoryRecord, Operation } from './record.js';
import type { Position, RunRecord } from './record.js';
import { runTasks } from './wait.js';

interface JsonRecord {
  position: string;
  operations: { kind: Operation['kind']; key: string; base64?: string }[];
}

interface JsonSalvage {
  object: string;
  status: string;
  write: JsonRecord;
}

interface JsonExport {
  name: string;
  position: string;
  entries: { key: string; base64: string }[];
}

export async function countLosses(cluster: Cluster): Promise<number> {
  return (JSON.parse(await cluster.runBucketCommand('losses')) as unknown[]).length;
}

export async function readFinalState(cluster: Cluster, run: RunRecord): Promise<void> {
  const [lossCount, verifyOutput, states] = await Promise.all([
    countLosses(cluster),
    cluster.runBucketCommand('verify'),
    readExport(cluster, run.boards, cluster.getBucketUrl(), []),
  ]);
  for (const [board, { entries }] of states) board.exported = entries;
  run.finalLossCount = lossCount;
  if (!(JSON.parse(verifyOutput) as { ok: boolean }).ok) run.verifyErrors.push(verifyOutput);
}

export async function readHistories(cluster: Cluster, boards: BoardRecord[]): Promise<void> {
  await runTasks([
    () => readSalvage(cluster, boards),
    ...boards.map((board) => () => readHistory(cluster, board)),
  ]);
}

async function readHistory(cluster: Cluster, board: BoardRecord): Promise<void> {
  const range = ['--after', '0.0', '--limit', '100000000'];
  const output = await cluster.runBucketCommand('history', `board/${board.name}`, ...range);
  board.history = (JSON.parse(output) as JsonRecord[]).map(convertRecord);
}

/** Returns a state for each of the `boards`, which is empty if the export omits the board. */
export async function readExport(
  cluster: Cluster,
  boards: BoardRecord[],
  bucketUrl: string,
  options: string[],
): Promise<Map<BoardRecord, { position: Position; entries: Entries }>> {
  const states = new Map(
    boards.map((board) => [board, { position: INITIAL_POSITION, entries: [] as Entries }]),
  );
  const output = await cluster.runCommandOn(bucketUrl, ['export', ...options]);
  for (const line of output.split('\n').filter((text) => text !== '')) {
    const { name, position, entries } = JSON.parse(line) as JsonExport;
    states.set(findBoard(boards, name), {
      position: parsePosition(position),
      entries: entries.map(({ key, base64 }) => [key, digestBase64(base64)]),
    });
  }
  return states;
}

async function readSalvage(cluster: Cluster, boards: BoardRecord[]): Promise<void> {
  const output = await cluster.runBucketCommand('salvage');
  for (const { object, status, write } of JSON.parse(output) as JsonSalvage[]) {
    findBoard(boards, object.slice('board/'.length)).salvaged.push({
      ...convertRecord(write),
      isApplied: status === 'APPLIED',
    });
  }
}

function findBoard(boards: BoardRecord[], name: string): BoardRecord {
  const board = boards.find((candidate) => candidate.name === name);
  if (!board) throw new Error(`the bucket has board ${JSON.stringify(name)}, which no client used`);
  return board;
}

function convertRecord({ position, operations }: JsonRecord): HistoryRecord {
  return {
    position: parsePosition(position),
    operations: operations.map(({ kind, key, base64 }) => ({
      kind,
      key,
      value: digestBase64(base64 ?? ''),
    })),
  };
}

function digestBase64(base64: string): string {
  return computeDigest(Buffer.from(base64, 'base64'));
}
