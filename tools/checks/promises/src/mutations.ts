// Shows that no check is vacuous: each must fail on a copy of the real record with one defect.
import { findViolations, listAnswers, type Claim } from './checks.js';
import { EMPTY_DIGEST } from './digest.js';
import { INITIAL_POSITION } from './record.js';
import type { Answer, BoardRecord, RunRecord, Write } from './record.js';

type Mutation = (board: BoardRecord, run: RunRecord) => unknown;

const MUTATIONS: Record<Claim, Mutation[]> = {
  'P1 confirmed writes are in the history': [
    (board) => board.history.splice(findPut(board, 5).answer.position.sequence - 1, 1),
    (board) => (findPut(board, 5).write.value = EMPTY_DIGEST),
  ],
  'P2 reads equal the history': [
    (board) => findItem(board.reads, ({ entries }) => entries.length > 0).entries.pop(),
  ],
  'P2 positions follow real time': [
    (board) => (findItem(board.reads, () => true).sentAt = Infinity),
    (board) => (findPut(board, 0).write.sentAt = findPut(board, 50).answer.receivedAt),
  ],
  'P2 only durable writes are visible': [
    (board) => findItem(board.mirrorSteps, () => true).to.epoch++,
  ],
  'P3 a position names one write': [
    (board) => (findPut(board, 5).answer.position = findPut(board, 6).answer.position),
  ],
  'P3 an earlier cluster cannot have used an epoch': [
    (board) => (findItem(board.history, () => true).position.epoch = 1),
  ],
  'P4 losses are declared, and only beyond the budget': [
    (_, run) => (run.finalLossCount = 0),
    (_, run) => (run.lossCountWithinBudget = 1),
  ],
  'P4 exactly the clients that saw a lost write are told': [
    (board) => delete findDivergedSession(board).survivingPosition,
    (board) => (findDivergedSession(board).survivingPosition = { epoch: 1, sequence: 1 }),
    (board) => (findDivergedSession(board).lastPositions = []),
  ],
  'P4 a loss shows as an epoch change': [
    (board) =>
      Object.assign(
        findItem(board.reads.toReversed(), () => true).position,
        findDivergedSession(board).survivingPosition,
      ),
  ],
  'P4 lost writes are salvaged': [(board) => (board.salvaged = [])],
  'P5 the bucket alone restores the state': [
    (board) => board.history.shift(),
    (board) => board.exported.pop(),
    (_, run) => run.verifyErrors.push('checksum mismatch'),
  ],
  'P6 a resend gets the same answer': [
    (board) => findPut(board, 5).write.answers.push(findPut(board, 6).answer),
  ],
  'P6 nothing is applied twice or after a refusal': [
    (board) => board.history.push(...board.history.slice(0, 20)),
    (board) => (findPut(board, 5).write.mayBeApplied = false),
  ],
  'P6 counters rise by one': [(board) => board.history.push(...board.history.slice(0, 100))],
  'P6 writes of a socket apply in order': [(board) => board.writes.reverse()],
  'subscriptions have no gaps': [
    (board) => findItem(board.mirrorSteps, (step) => !!step.operations?.length).operations?.pop(),
    (board) => (findItem(board.mirrorSteps, ({ to }) => to.sequence > 99).from.sequence = 0),
  ],
  'a Change precedes its Confirm': [(board) => (findPut(board, 5).answer.liveMirrorSequence = 0)],
  'a client has one connection': [
    (board) => board.duplicatePresences.push('two connections'),
    (board) => (findItem(board.replacements, (item) => !!item.newQuerySentAt).oldAnsweredAt = 0),
    (board) => {
      const replacement = findItem(board.replacements, ({ mode }) => mode !== 'move');
      replacement.newConnectionId = replacement.oldConnectionId;
    },
  ],
  'a move closes no socket on a running node': [
    (_, run) => run.movePeriods.push({ start: 0, end: Infinity }),
  ],
  'a bucket outage stops no resident board at once, and closes no socket': [
    (_, run) => (run.outages = [{ start: 0, end: 1 }]),
    (_, run) => (run.outages = [{ start: 0, end: Infinity }]),
  ],
  'Activate keeps the connection, or is declined': [
    (board) =>
      findItem(board.replacements, (item) => item.newConnectionId === item.oldConnectionId)
        .oldConnectionId++,
  ],
  'a backup has every write that was visible at its start': [
    (board) => Object.assign(findLatestBackup(board), { position: INITIAL_POSITION, entries: [] }),
    (board) => findLatestBackup(board).entries.pop(),
    (board) => findLatestBackup(board).position.epoch++,
  ],
  'frames and responses are as documented': [(board) => board.protocolErrors.push('bad frame')],
  'the cluster recovers, and no node exits by itself': [(_, run) => run.clusterErrors.push('exit')],
};

/** Takes a record without violations, and returns the mutations that their check accepts. */
export function findUndetectedMutations(run: RunRecord): string[] {
  const original = findItem(run.boards.toReversed(), hasLostPut);
  const serialized = JSON.stringify({ ...run, boards: [original] });
  return Object.entries(MUTATIONS).flatMap(([claim, mutations]) =>
    mutations.flatMap((mutate, index) => {
      const copy = JSON.parse(serialized) as RunRecord;
      for (const board of copy.boards) mutate(board, copy);
      return findViolations(claim as Claim, copy).length > 0 ? [] : [`${claim} #${index}`];
    }),
  );
}

export function countMutations(): number {
  return Object.values(MUTATIONS).flat().length;
}

function hasLostPut(board: BoardRecord): boolean {
  return listAnswers(board).some(
    ([{ kind }, { position }]) =>
      kind === 'put' && board.history[position.sequence - 1]?.position.epoch !== position.epoch,
  );
}

/** Counts in the order of the positions. Writes of different clients can overtake each other. */
function findPut(board: BoardRecord, putIndex: number): { write: Write; answer: Answer } {
  const puts = board.writes.filter(({ kind, answers }) => kind === 'put' && answers.length > 0);
  const getSequence = ({ answers }: Write) => answers[0]?.position.sequence ?? 0;
  puts.sort((first, second) => getSequence(first) - getSequence(second));
  const write = findItem(puts.slice(putIndex), () => true);
  return { write, answer: findItem(write.answers, () => true) };
}

function findLatestBackup({ backups }: BoardRecord) {
  return findItem(
    backups.toSorted((first, second) => second.startedAt - first.startedAt),
    () => true,
  );
}

function findDivergedSession(board: BoardRecord) {
  return findItem(board.sessions, ({ survivingPosition }) => survivingPosition !== undefined);
}

function findItem<T>(items: T[], isSuitable: (item: T) => boolean): T {
  const item = items.find(isSuitable);
  if (item === undefined) throw new Error(`the record has no item with ${String(isSuitable)}`);
  return item;
}
