// One function for each claim. Each yields its violations for one board.
import { isDeepStrictEqual } from 'node:util';
import { computeDigest, EMPTY_DIGEST } from './digest.js';
import { History } from './history.js';
import { containsTime, findMovePeriod, formatPosition, getLastPosition } from './record.js';
import type { Answer, BoardRecord, Entries, Operation, Position } from './record.js';
import type { RunRecord, Write } from './record.js';
import { COUNTER_PREFIX } from './requests.js';

interface Subject {
  run: RunRecord;
  board: BoardRecord;
  history: History;
}

interface Observation {
  position: Position;
  receivedAt: number;
}

type Violations = Generator<string>;

export const CHECKS = {
  'P1 confirmed writes are in the history': checkDurability,
  'P2 reads equal the history': checkReads,
  'P2 positions follow real time': checkRealTimeOrder,
  'P2 only durable writes are visible': checkVisibility,
  'P3 a position names one write': checkUniquePositions,
  'P3 an earlier cluster cannot have used an epoch': checkEpochs,
  'P4 losses are declared, and only beyond the budget': checkLossRecords,
  'P4 exactly the clients that saw a lost write are told': checkDivergence,
  'P4 a loss shows as an epoch change': checkEpochChange,
  'P4 lost writes are salvaged': checkSalvage,
  'P5 the bucket alone restores the state': checkRestore,
  'P6 a resend gets the same answer': checkRepeatedAnswers,
  'P6 nothing is applied twice or after a refusal': checkAppliedOnce,
  'P6 counters rise by one': checkCounters,
  'P6 writes of a socket apply in order': checkClientOrder,
  'subscriptions have no gaps': checkSubscriptions,
  'a Change precedes its Confirm': checkChangeBeforeConfirm,
  'a client has one connection': checkOneConnection,
  'a move closes no socket on a running node': checkMoves,
  'a bucket outage stops no resident board at once, and closes no socket': checkOutages,
  'Activate keeps the connection, or is declined': checkMovedConnections,
  'a backup has every write that was visible at its start': checkBackups,
  'frames and responses are as documented': checkProtocol,
  'the cluster recovers, and no node exits by itself': checkCluster,
};

export type Claim = keyof typeof CHECKS;

export function findViolations(claim: Claim, run: RunRecord): string[] {
  return run.boards.flatMap((board, index) =>
    [...CHECKS[claim]({ run, board, history: new History(board.history) })].map(
      (violation) => `board ${index}: ${violation}`,
    ),
  );
}

function* checkDurability({ run, board, history }: Subject): Violations {
  for (const [write, answer] of listAnswers(board)) {
    const record = history.getRecord(answer.position.sequence);
    if (!record || !history.containsPosition(answer.position)) {
      if (!isInLossWindow(run, answer.receivedAt)) yield `${describe(write, answer)} is lost`;
    } else if (!isEffectOf(write, answer, record.operations, history)) {
      yield `${describe(write, answer)} is stored as ${JSON.stringify(record.operations)}`;
    }
  }
}

function* checkReads({ board, history }: Subject): Violations {
  for (const read of board.reads) {
    if (!history.containsPosition(read.position)) continue;
    const expected = history.getEntries(read.scope, read.position.sequence);
    if (!haveSameEntries(read.entries, expected)) {
      yield `read ${JSON.stringify(read)} differs from ${JSON.stringify(expected)}`;
    }
  }
}

function* checkRealTimeOrder({ board, history }: Subject): Violations {
  const requests = listRequests(board);
  const observations = listObservations(board)
    .filter(({ position }) => position.sequence > 0 && history.containsPosition(position))
    .sort((first, second) => second.receivedAt - first.receivedAt);
  let highest: Position | undefined;
  for (const request of requests.sort((first, second) => first.sentAt - second.sentAt)) {
    while ((observations.at(-1)?.receivedAt ?? Infinity) < request.sentAt) {
      const position = observations.pop()?.position;
      if (position && position.sequence > (highest?.sequence ?? 0)) highest = position;
    }
    if (!highest) continue;
    const { epoch, sequence } = request.position;
    const minimumSequence = highest.sequence + Number(request.isWrite);
    if (epoch < highest.epoch || sequence < minimumSequence) {
      yield (
        `${request.name}, sent at ${request.sentAt}, has ${epoch}.${sequence}, ` +
        `though ${formatPosition(highest)} was received before`
      );
    }
  }
}

function* checkVisibility({ run, board, history }: Subject): Violations {
  for (const { position, receivedAt } of listObservations(board)) {
    if (!history.containsPosition(position) && !isInLossWindow(run, receivedAt)) {
      yield `${formatPosition(position)} was received at ${receivedAt}, and is not in the history`;
    }
  }
}

function* checkUniquePositions({ board, history }: Subject): Violations {
  const idsByPosition = new Map<string, string>();
  for (const [write, answer] of listAnswers(board)) {
    const position = formatPosition(answer.position);
    const otherId = idsByPosition.get(position) ?? write.id;
    if (otherId !== write.id) yield `${position} names ${otherId} and ${write.id}`;
    idsByPosition.set(position, write.id);
  }
  for (const { position } of board.salvaged) {
    if (history.containsPosition(position)) yield `salvaged ${formatPosition(position)} is reused`;
  }
}

function* checkEpochs({ run, board }: Subject): Violations {
  const position = board.history[0]?.position;
  if (position && position.epoch < run.startTimeMillis) {
    yield `the epoch of ${formatPosition(position)} is below the start time ${run.startTimeMillis}`;
  }
}

function* checkLossRecords({ run, board, history }: Subject): Violations {
  if (run.lossCountWithinBudget > 0) yield 'a loss was declared within the budget';
  const isLost = ({ position }: { position: Position }) => !history.containsPosition(position);
  if (run.finalLossCount === 0 && listObservations(board).some(isLost)) {
    yield 'writes are lost, and the bucket has no loss record';
  }
}

function* checkDivergence({ board, history }: Subject): Violations {
  for (const session of board.sessions) {
    const { name, lastPositions, survivingPosition } = session;
    const lost = lastPositions.find((position) => !history.containsPosition(position));
    if (!lost) {
      if (survivingPosition) yield `${name} was told of a loss, but saw no lost write`;
    } else if (!survivingPosition || lastPositions.some(({ epoch }) => epoch > lost.epoch)) {
      yield `${name} saw the lost ${formatPosition(lost)}, and continued without being told`;
    } else {
      const expected = history.getEpochEnd(getLastPosition(session).epoch);
      if (!isDeepStrictEqual(survivingPosition, expected)) {
        yield `${name} got ${formatPosition(survivingPosition)}, not ${formatPosition(expected)}`;
      }
    }
  }
}

/** A request that follows a lost position is answered at or after it, or in a later epoch. */
function* checkEpochChange({ board, history }: Subject): Violations {
  const firstLost = new Map<number, Observation>();
  for (const observation of listObservations(board)) {
    const { position, receivedAt } = observation;
    if (
      !history.containsPosition(position) &&
      receivedAt < (firstLost.get(position.epoch)?.receivedAt ?? Infinity)
    ) {
      firstLost.set(position.epoch, observation);
    }
  }
  for (const { position: lost, receivedAt } of firstLost.values()) {
    for (const { name, position, sentAt } of listRequests(board)) {
      if (
        sentAt > receivedAt &&
        position.epoch <= lost.epoch &&
        position.sequence < lost.sequence
      ) {
        yield `${name} has ${formatPosition(position)} after the lost ${formatPosition(lost)}`;
      }
    }
  }
}

function* checkSalvage({ board, history }: Subject): Violations {
  const salvaged = new Map(board.salvaged.map((write) => [formatPosition(write.position), write]));
  const stored = new Set(board.history.flatMap(({ operations }) => operations.map(getIdentity)));
  for (const [write, answer] of listAnswers(board)) {
    if (history.containsPosition(answer.position)) continue;
    if (write.kind === 'invalid' || write.kind === 'delete') continue;
    const record = salvaged.get(formatPosition(answer.position));
    if (!record || !isEffectOf(write, answer, record.operations, history)) {
      yield `${describe(write, answer)} is lost, and salvaged as ${JSON.stringify(record)}`;
    } else if (record.isApplied && !stored.has(getIdentity(write))) {
      yield `${describe(write, answer)} is listed as applied, and is not in the history`;
    }
  }
}

function* checkRestore({ run, board, history }: Subject): Violations {
  yield* run.verifyErrors;
  let previous = { epoch: 1, sequence: 0 };
  for (const { position } of board.history) {
    if (position.sequence !== previous.sequence + 1 || position.epoch < previous.epoch) {
      yield `${formatPosition(position)} follows ${formatPosition(previous)}`;
    }
    previous = position;
  }
  if (!haveSameEntries(board.exported, history.getEntries({ prefix: '' }, previous.sequence))) {
    yield 'the export differs from the replay of the history';
  }
}

function* checkRepeatedAnswers({ board, history }: Subject): Violations {
  for (const write of board.writes) {
    const distinctAnswers = new Set(
      write.answers
        .filter(({ position }) => history.containsPosition(position))
        .map(({ position, isRejected, reply }) => JSON.stringify([position, isRejected, reply])),
    );
    if (distinctAnswers.size > 1) yield `${write.id} got ${[...distinctAnswers].join(' and ')}`;
  }
}

/** A put or an append is identified by its value. Increments and deletes are counted by key. */
function* checkAppliedOnce({ board }: Subject): Violations {
  const remainingCounts = new Map<string, number>();
  for (const identity of board.writes.filter((write) => write.mayBeApplied).map(getIdentity)) {
    remainingCounts.set(identity, (remainingCounts.get(identity) ?? 0) + 1);
  }
  for (const { position, operations } of board.history) {
    for (const identity of operations.map(getIdentity)) {
      const remainingCount = remainingCounts.get(identity) ?? 0;
      if (remainingCount === 0)
        yield `no write explains ${identity} at ${formatPosition(position)}`;
      else remainingCounts.set(identity, remainingCount - 1);
    }
  }
}

function* checkCounters({ board }: Subject): Violations {
  const counts = new Map<string, number>();
  for (const { position, operations } of board.history) {
    for (const { key, value } of operations) {
      if (!key.startsWith(COUNTER_PREFIX)) continue;
      const count = (counts.get(key) ?? 0) + 1;
      counts.set(key, count);
      if (value !== computeDigest(Buffer.from(String(count)))) {
        yield `${JSON.stringify(key)} is not ${count} at ${formatPosition(position)}`;
      }
    }
  }
}

function* checkClientOrder({ board, history }: Subject): Violations {
  const lastSequences = new Map<string, number>();
  for (const write of board.writes.filter(({ isOrdered }) => isOrdered)) {
    const answer = write.answers.find(({ position }) => history.containsPosition(position));
    if (!answer) continue;
    const lastSequence = lastSequences.get(write.session) ?? 0;
    if (answer.position.sequence <= lastSequence) {
      yield `${describe(write, answer)} follows sequence ${lastSequence}`;
    }
    lastSequences.set(write.session, answer.position.sequence);
  }
}

function* checkSubscriptions({ board, history }: Subject): Violations {
  for (const step of board.mirrorSteps) {
    const { prefix, from, to } = step;
    if (!history.containsPosition(to)) continue;
    for (let sequence = from.sequence + 1; sequence <= to.sequence; sequence++) {
      const operations = history.getRecord(sequence)?.operations ?? [];
      const expected = operations.filter(({ key }) => key.startsWith(prefix));
      const received = sequence === to.sequence ? (step.operations ?? []) : [];
      if (JSON.stringify(received) !== JSON.stringify(expected)) {
        yield `step ${JSON.stringify(step)} lacks ${JSON.stringify(expected)} of ${sequence}`;
        break;
      }
    }
  }
}

function* checkChangeBeforeConfirm({ board, history }: Subject): Violations {
  for (const [write, answer] of listAnswers(board)) {
    const { position, liveMirrorSequence = Infinity } = answer;
    if (liveMirrorSequence >= position.sequence || !history.containsPosition(position)) continue;
    if (history.getRecord(position.sequence)?.operations.length) {
      yield `${describe(write, answer)} arrived with the mirror at ${liveMirrorSequence}`;
    }
  }
}

function* checkOneConnection({ board }: Subject): Violations {
  yield* board.duplicatePresences;
  for (const replacement of board.replacements) {
    const { mode, oldConnectionId, newConnectionId } = replacement;
    const { oldAnsweredAt = Infinity, newQuerySentAt = 0 } = replacement;
    if (oldAnsweredAt < newQuerySentAt) {
      yield `both sockets are served: ${JSON.stringify(replacement)}`;
    }
    if (mode !== 'move' && newConnectionId === oldConnectionId) {
      yield `a new connection has the old id: ${JSON.stringify(replacement)}`;
    }
  }
}

/** A late Hello of a socket that the client has abandoned may replace its current one at any time. */
function* checkMoves({ run, board }: Subject): Violations {
  for (const loss of board.socketLosses) {
    const period = findMovePeriod(run, loss.time);
    if (period && loss.nodeUrl !== period.drainedUrl && loss.code !== 'connection_replaced') {
      yield `socket closed: ${JSON.stringify(loss)}`;
    }
  }
}

/** A board that was idle or moving waits for the bucket, so only a majority must be served. */
function* checkOutages({ run, board }: Subject): Violations {
  for (const outage of run.outages) {
    for (const loss of board.socketLosses) {
      if (containsTime(outage, loss.time) && loss.code !== 'connection_replaced') {
        yield `socket closed: ${JSON.stringify(loss)}`;
      }
    }
    if (board !== run.boards[0]) continue;
    const servedBoards = run.boards.filter((candidate) =>
      listAnswers(candidate).some(
        ([{ sentAt }, { receivedAt }]) =>
          containsTime(outage, sentAt) && containsTime(outage, receivedAt),
      ),
    );
    if (2 * servedBoards.length <= run.boards.length) {
      yield `${servedBoards.length} boards confirmed a write in ${JSON.stringify(outage)}`;
    }
  }
}

function* checkMovedConnections({ board }: Subject): Violations {
  for (const replacement of board.replacements) {
    const { mode, oldConnectionId, newConnectionId = oldConnectionId } = replacement;
    if (mode === 'move' && newConnectionId !== oldConnectionId) {
      yield `the connection has a new id: ${JSON.stringify(replacement)}`;
    }
  }
}

function* checkBackups({ board, history }: Subject): Violations {
  const observations = listObservations(board).filter(({ position }) =>
    history.containsPosition(position),
  );
  for (const { name, startedAt, position, entries } of board.backups) {
    const description = `${name} at ${formatPosition(position)}`;
    if (!history.containsPosition(position)) yield `${description} is not in the history`;
    else if (!haveSameEntries(entries, history.getEntries({ prefix: '' }, position.sequence))) {
      yield `${description} differs from the replay of the history`;
    }
    const omitted = observations.find(
      (observation) =>
        observation.receivedAt < startedAt && observation.position.sequence > position.sequence,
    );
    if (omitted) yield `${description}, started at ${startedAt}, lacks ${JSON.stringify(omitted)}`;
  }
}

function* checkProtocol({ board }: Subject): Violations {
  yield* board.protocolErrors;
}

function* checkCluster({ run, board }: Subject): Violations {
  if (board === run.boards[0]) yield* run.clusterErrors;
}

function isEffectOf(write: Write, answer: Answer, stored: Operation[], history: History): boolean {
  const { kind, key, value } = write;
  if (answer.isRejected !== (kind === 'invalid')) return false;
  if (kind === 'invalid') return stored.length === 0;
  if (kind === 'increment') {
    return isDeepStrictEqual(stored, [{ kind: 'put', key, value: answer.reply }]);
  }
  if (kind === 'delete' && stored.length === 0) {
    return history.getValue(key, answer.position.sequence) === undefined;
  }
  return isDeepStrictEqual(stored, [{ kind, key, value }]);
}

/** Equal for a write and the operation that it stores. */
function getIdentity({ kind, key, value }: Write | Operation): string {
  const isCounter = key.startsWith(COUNTER_PREFIX);
  return JSON.stringify(isCounter ? ['increment', key, EMPTY_DIGEST] : [kind, key, value]);
}

export function listAnswers(board: BoardRecord): [Write, Answer][] {
  return board.writes.flatMap((write) =>
    write.answers.map((answer): [Write, Answer] => [write, answer]),
  );
}

function listRequests(board: BoardRecord) {
  return [
    ...board.reads.map((read) => ({ ...read, name: `read of ${read.session}`, isWrite: false })),
    ...listAnswers(board).map(([{ id, sentAt }, answer]) => {
      return { ...answer, sentAt, name: `write ${id}`, isWrite: true };
    }),
  ];
}

function listObservations(board: BoardRecord): Observation[] {
  return [
    ...board.writes.flatMap(({ answers }) => answers),
    ...board.reads,
    ...board.mirrorSteps.map(({ to, receivedAt }) => ({ position: to, receivedAt })),
  ];
}

function isInLossWindow({ lossWindow }: RunRecord, time: number): boolean {
  return lossWindow !== undefined && containsTime(lossWindow, time);
}

function haveSameEntries(first: Entries, second: Entries): boolean {
  return first.length === second.length && isDeepStrictEqual(new Map(first), new Map(second));
}

function describe(write: Write, answer: Answer): string {
  const position = formatPosition(answer.position);
  return `${write.kind} ${write.id}, answered with ${position} at ${answer.receivedAt},`;
}
