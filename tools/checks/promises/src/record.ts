// What the clients sent and received, and what the bucket held at the end. All of it is plain JSON.
// Times are milliseconds on one monotonic clock, and are used only to order events.
import type { Digest } from './digest.js';

export interface Position {
  epoch: number;
  sequence: number;
}

export const INITIAL_POSITION: Position = { epoch: 0, sequence: 0 };

export function parsePosition(text: string): Position {
  const match = /^(\d+)\.(\d+)$/.exec(text);
  if (!match) throw new Error(`malformed position: ${JSON.stringify(text)}`);
  return { epoch: Number(match[1]), sequence: Number(match[2]) };
}

export function formatPosition(position: Position): string {
  return `${position.epoch}.${position.sequence}`;
}

/** A change of one key. A delete has the digest of the empty value. */
export interface Operation {
  kind: 'put' | 'append' | 'delete';
  key: string;
  value: Digest;
}

/** What a client asks for. The board must reject `invalid`. */
export type WriteKind = Operation['kind'] | 'increment' | 'invalid';

export interface Answer {
  receivedAt: number;
  position: Position;
  isRejected: boolean;
  reply: Digest;
  /** The sequence of the client's mirror of the key, if that mirror was live. */
  liveMirrorSequence?: number;
}

export interface Write {
  /** The session and the number within it. Unique. */
  id: string;
  session: string;
  kind: WriteKind;
  key: string;
  /** Unique for each put and append. */
  value: Digest;
  /** Whether the write must follow the earlier ones of its session. */
  isOrdered: boolean;
  /** When the first attempt that was not refused began. */
  sentAt: number;
  /** False while every attempt has been refused. */
  mayBeApplied: boolean;
  /** One for each attempt that was answered. */
  answers: Answer[];
}

export type Entries = [key: string, value: Digest][];

/** A read of one key, or of all keys with a prefix. An absent key has no entry. */
export interface Read {
  session: string;
  scope: { key: string } | { prefix: string };
  entries: Entries;
  position: Position;
  sentAt: number;
  receivedAt: number;
}

/** One step of a subscriber's mirror, caused by a Change or a Synced frame. */
export interface MirrorStep {
  session: string;
  prefix: string;
  from: Position;
  to: Position;
  /** The operations of the write at `to`. Absent for Synced. */
  operations?: Operation[];
  receivedAt: number;
}

/** A client's life until it is told that the history diverged. */
export interface Session {
  name: string;
  /** For each epoch, the highest position that the client has received. */
  lastPositions: Position[];
  survivingPosition?: Position;
}

export interface HistoryRecord {
  position: Position;
  operations: Operation[];
}

export interface SalvagedRecord extends HistoryRecord {
  isApplied: boolean;
}

/** A board in a backup. One that the backup lacks has the initial position and no entries. */
export interface BackupState {
  name: string;
  startedAt: number;
  position: Position;
  entries: Entries;
}

/** A second socket that a client opened while its first was still open. */
export interface Replacement {
  session: string;
  /** `move` is a standby that is activated with `oldConnectionId`, and `standby` one with 0. */
  mode: 'hello' | 'standby' | 'move';
  /** The ticket of the Move frame that asked for the socket. */
  moveTicket?: number;
  oldConnectionId: number;
  newConnectionId?: number;
  oldCloseCode?: string;
  /** When the old socket got the answer to a Query that followed the new socket's Welcome. */
  oldAnsweredAt?: number;
  /** When the latest Query that the new socket got an answer to was sent. */
  newQuerySentAt?: number;
}

/** A socket that had its Welcome, and that the node closed. */
export interface SocketLoss {
  session: string;
  nodeUrl: string;
  code?: string;
  time: number;
}

export interface Period {
  start: number;
  end: number;
}

/** A period in which objects moved and no node failed. */
export interface MovePeriod extends Period {
  drainedUrl?: string;
}

export type RefusalKind =
  'window' | 'retry' | 'overloaded' | 'keyReused' | 'numberReused' | 'untimely';

export interface BoardRecord {
  name: string;
  writes: Write[];
  reads: Read[];
  mirrorSteps: MirrorStep[];
  sessions: Session[];
  replacements: Replacement[];
  socketLosses: SocketLoss[];
  /** When a Welcome named another owner than the one before it on the same socket. */
  ownerChangeTimes: number[];
  /** Presence frames that announced a client which already had another connection. */
  duplicatePresences: string[];
  /** Frames and responses that contradict the documentation by themselves. */
  protocolErrors: string[];
  /** How often each kind of throttling or refusal was received. */
  refusalCounts: Record<RefusalKind, number>;
  /** From the bucket alone. */
  history: HistoryRecord[];
  exported: Entries;
  salvaged: SalvagedRecord[];
  backups: BackupState[];
}

export interface RunRecord {
  boards: BoardRecord[];
  /** Unix time before the first request, and so before the first activation. */
  startTimeMillis: number;
  /** The period in which faults exceeded the budget. Earlier writes were in the bucket by then. */
  lossWindow?: Period;
  movePeriods: MovePeriod[];
  /** The bucket outages in which no node failed. */
  outages: Period[];
  lossCountWithinBudget: number;
  finalLossCount: number;
  verifyErrors: string[];
  /** Unexpected exits, unclean shutdowns and waits that never ended. */
  clusterErrors: string[];
}

export function createBoardRecord(name: string): BoardRecord {
  return {
    name,
    writes: [],
    reads: [],
    mirrorSteps: [],
    sessions: [],
    replacements: [],
    socketLosses: [],
    ownerChangeTimes: [],
    duplicatePresences: [],
    protocolErrors: [],
    refusalCounts: {
      window: 0,
      retry: 0,
      overloaded: 0,
      keyReused: 0,
      numberReused: 0,
      untimely: 0,
    },
    history: [],
    exported: [],
    salvaged: [],
    backups: [],
  };
}

export function findMovePeriod(run: RunRecord, time: number): MovePeriod | undefined {
  return run.movePeriods.find((period) => containsTime(period, time));
}

export function containsTime({ start, end }: Period, time: number): boolean {
  return start <= time && time <= end;
}

export function startSession(board: BoardRecord, clientName: string): Session {
  const session = { name: `${clientName}-${board.sessions.length}`, lastPositions: [] };
  board.sessions.push(session);
  return session;
}

export function observePosition(session: Session, position: Position): void {
  if (position.sequence === 0) return;
  const known = session.lastPositions.find(({ epoch }) => epoch === position.epoch);
  if (known) known.sequence = Math.max(known.sequence, position.sequence);
  else session.lastPositions.push({ ...position });
}

export function getLastPosition(session: Session): Position {
  const last = session.lastPositions.reduce(
    (highest, position) => (position.sequence > highest.sequence ? position : highest),
    INITIAL_POSITION,
  );
  return { ...last };
}
