// The stored form of a write queue: a header and its payloads in IndexedDB, and while IndexedDB
// fails, a correction of the header in localStorage.
import {
  awaitRequest,
  createPrefixRange,
  parsePartition,
  readKeys,
  readValues,
  type Tables,
} from './indexed-db.js';
import type { Position } from './position.js';
import type { HoldCause, QueueProgress, QueueState } from './write-queue.js';

const CORRECTION_KEY_PREFIX = 'tenure-client/correction/';

/** The optional fields are absent in database version 1. */
export interface QueueHeader {
  readonly clientId: string;
  /** The Web Lock that the queue's client holds for as long as it runs. */
  readonly lockName: string;
  /** Orders the queues. */
  readonly createdAtMillis: number;
  readonly confirmedThrough: number;
  readonly sentThrough?: number;
  readonly firstSentAtMillis: number | undefined;
  readonly position: Position;
  readonly principal?: string | undefined;
  readonly holdCause?: HoldCause | undefined;
  /** The client ids of the queues under other locks that must be answered or held first. */
  readonly predecessorIds?: readonly string[];
}

/** What has happened to a queue since its header was saved. */
export type Correction = Omit<QueueProgress, 'lastNumber' | 'decisionCount'>;

type StoredCorrection = Correction & { readonly position: Position };

export interface QueueRecord {
  readonly header: QueueHeader;
  /** What IndexedDB has. */
  readonly committed: QueueProgress;
  /** The same, after its correction. */
  readonly corrected: QueueProgress;
  readonly state: QueueState;
}

/** An object for which this browser has writes without a confirmation. */
export interface UnsentObject {
  readonly type: string;
  readonly name: string;
  /** Pending and held writes, of running tabs too. */
  readonly writeCount: number;
  /** Since when the object has had such writes, as `Date.now()`. */
  readonly sinceMillis: number;
}

export async function readQueueRecord(
  tables: Tables,
  partition: string,
  header: QueueHeader,
): Promise<QueueRecord> {
  const { clientId, confirmedThrough, firstSentAtMillis, holdCause, principal } = header;
  const payloads = await readValues<Uint8Array>(tables.writes, partition, clientId);
  const lastNumber = confirmedThrough + payloads.length;
  const committed: QueueProgress = {
    confirmedThrough,
    sentThrough:
      header.sentThrough ?? (firstSentAtMillis === undefined ? confirmedThrough : lastNumber),
    lastNumber,
    firstSentAtMillis,
    holdCause,
    decisionCount: 0,
  };
  const correction = readCorrection(clientId);
  const corrected = applyCorrection(committed, correction);
  const { position } = correction ?? header;
  const writes = payloads
    .slice(corrected.confirmedThrough - confirmedThrough)
    .map((payload, index) => {
      const isSent = corrected.confirmedThrough + index < corrected.sentThrough;
      return { payload, firstSentAtMillis: isSent ? corrected.firstSentAtMillis : undefined };
    });
  // The author of a version 1 header may have continued the queue without updating it.
  const isShared = header.sentThrough === undefined;
  const state = { ...corrected, clientId, principal, position, writes, isShared };
  return { header, committed, corrected, state };
}

/** Either argument may be the newer one, because a crash can follow a save at once. */
export function applyCorrection(
  progress: QueueProgress,
  correction: Correction | undefined,
): QueueProgress {
  return correction === undefined
    ? progress
    : {
        ...progress,
        confirmedThrough: Math.max(progress.confirmedThrough, correction.confirmedThrough),
        sentThrough: Math.max(progress.sentThrough, correction.sentThrough),
        firstSentAtMillis: progress.firstSentAtMillis ?? correction.firstSentAtMillis,
        holdCause: progress.holdCause ?? correction.holdCause,
      };
}

/** Stores `correction`, or deletes the queue's if it is undefined. Returns false on a failure. */
export function writeCorrection(
  clientId: string,
  correction: StoredCorrection | undefined,
): boolean {
  try {
    if (correction === undefined) {
      localStorage.removeItem(CORRECTION_KEY_PREFIX + clientId);
    } else {
      localStorage.setItem(CORRECTION_KEY_PREFIX + clientId, JSON.stringify(correction));
    }
    return true;
  } catch {
    return false;
  }
}

function readCorrection(clientId: string): StoredCorrection | undefined {
  try {
    const text = localStorage.getItem(CORRECTION_KEY_PREFIX + clientId);
    return text === null ? undefined : (JSON.parse(text) as StoredCorrection);
  } catch {
    // A worker has no localStorage.
    return undefined;
  }
}

export function deleteQueueRecord(tables: Tables, partition: string, clientId: string): void {
  tables.queues.delete([partition, clientId]);
  tables.writes.delete(createPrefixRange(partition, clientId));
}

export async function listUnsentObjects(
  tables: Tables,
  principal: string,
): Promise<UnsentObject[]> {
  const partitions = new Set((await readKeys(tables.queues)).map(([partition = '']) => partition));
  const objects: UnsentObject[] = [];
  for (const partition of partitions) {
    const { type, name, principal: author } = parsePartition(partition);
    if (author === principal) {
      const headers = await readValues<QueueHeader>(tables.queues, partition);
      const writeCount = await awaitRequest(tables.writes.count(createPrefixRange(partition)));
      const sinceMillis = Math.min(...headers.map(({ createdAtMillis }) => createdAtMillis));
      objects.push({ type, name, writeCount, sinceMillis });
    }
  }
  return objects;
}
