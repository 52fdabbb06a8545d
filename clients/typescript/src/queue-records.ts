// The stored form of a write queue: a header and its payloads in IndexedDB, and while IndexedDB
// fails or after its page was unloaded during a save, a correction in localStorage.
import { isDeleted } from './deletions.js';
import {
  awaitRequest,
  createPrefixRange,
  parsePartition,
  readKeys,
  readValue,
  readValues,
  type Database,
  type Tables,
} from './indexed-db.js';
import { listKeySuffixes, readItem, writeItem } from './local-storage.js';
import { parseWithPayloads, stringifyWithPayloads } from './payload-json.js';
import type { Position } from './position.js';
import {
  createRandomId,
  type HoldCause,
  type QueueProgress,
  type QueueState,
} from './write-queue.js';

const CORRECTION_KEY_PREFIX = 'tenure-client/correction/';
/** Each item records the `suspend()` of a queue whose record had unsent writes. */
const SUSPENSION_KEY_PREFIX = 'tenure-client/suspended/';
const PERMIT_KEY = 'permit';
const NO_PERMIT_CAUSE = {
  code: 'store_failed',
  message: 'the storage quota was full, and the write may have been discarded or resent',
};

/** The optional fields are absent in database version 1. */
export interface QueueHeader {
  readonly clientId: string;
  /** Only the page that holds this lock loads the queue. A `resume` option can supply it too. */
  readonly lockName: string;
  /** Orders the queues. Only older ones count as predecessors. */
  readonly createdAtMillis: number;
  readonly confirmedThrough: number;
  readonly sentThrough?: number;
  readonly lastNumber?: number;
  readonly decisionCount?: number;
  /** Absent in release 0.3.0 too. See {@link getHighestNumber}. */
  readonly highestNumber?: number;
  readonly firstSentAtMillis: number | undefined;
  readonly position: Position;
  readonly principal?: string | undefined;
  readonly configuredPrincipal?: string | undefined;
  readonly holdCause?: HoldCause | undefined;
  readonly generation?: number | undefined;
  readonly isShared?: boolean;
  /** Absent in release 0.3.0 too. See {@link QueueState.isSuspended}. */
  readonly isSuspended?: boolean;
  /** The client ids of the queues under other locks that must be answered or held first. */
  readonly predecessorIds?: readonly string[];
}

/** What has happened to a queue since its header was saved. */
export type Correction = Omit<QueueProgress, 'lastNumber' | 'decisionCount'>;

/** The writes that IndexedDB may have lacked when their page was unloaded. */
interface UnsavedWrites<Payload = Uint8Array> {
  readonly partition: string;
  /** Set if IndexedDB may lack the header too. Otherwise the writes are void without a stored one. */
  readonly header: QueueHeader | undefined;
  /** See {@link obtainPermitId}. Earlier libraries store none. */
  readonly permitId?: string;
  readonly afterNumber: number;
  readonly writes: readonly { payload: Payload }[];
}

type StoredCorrection = Correction & {
  readonly position: Position;
  readonly unsaved?: UnsavedWrites | undefined;
};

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

/** Returns the queues of `partition`, except those of a deleted object. */
export async function readQueueHeaders(tables: Tables, partition: string): Promise<QueueHeader[]> {
  const headers = await readAllHeaders(tables, partition);
  return headers.filter((header) => !isQueueDeleted(partition, header));
}

export async function eraseDeletedQueues(tables: Tables): Promise<void> {
  for (const partition of await listPartitions(tables)) {
    for (const header of await readAllHeaders(tables, partition)) {
      if (isQueueDeleted(partition, header)) {
        deleteQueueRecord(tables, partition, header.clientId);
        writeCorrection(header.clientId, undefined);
        writeSuspension(partition, header.clientId, false);
      }
    }
  }
}

/** The correction may have writes to a later generation than the header's. */
function isQueueDeleted(partition: string, header: QueueHeader): boolean {
  return (
    isDeleted(partition, header.generation) &&
    isDeleted(partition, (readCorrection(header.clientId) ?? header).generation)
  );
}

async function listPartitions(tables: Tables): Promise<Set<string>> {
  const partitions = (await readKeys(tables.queues)).map(([partition = '']) => partition);
  return new Set([...partitions, ...listUnsavedWrites().map(({ partition }) => partition)]);
}

/** Includes the headers that only a correction has, and deletes the items that are void. */
async function readAllHeaders(tables: Tables, partition: string): Promise<QueueHeader[]> {
  const headers = await readValues<QueueHeader>(tables.queues, partition);
  for (const { clientId, ...unsaved } of listUnsavedWrites()) {
    if (
      unsaved.partition === partition &&
      !headers.some((header) => header.clientId === clientId)
    ) {
      if (unsaved.header === undefined || (await hasTombstone(tables, clientId))) {
        writeCorrection(clientId, undefined);
      } else {
        const isPermitted = [undefined, await readValue(tables.queues, PERMIT_KEY)].includes(
          unsaved.permitId,
        );
        headers.push({ ...unsaved.header, holdCause: isPermitted ? undefined : NO_PERMIT_CAUSE });
      }
    }
  }
  // A save that follows this transaction stores the writes of a suspended queue as sent.
  listKeySuffixes(formatSuspensionKey(partition, ''))
    .filter((clientId) => !headers.some((header) => header.clientId === clientId))
    .forEach((clientId) => writeSuspension(partition, clientId, false));
  return headers;
}

export async function readQueueRecord(
  tables: Tables,
  partition: string,
  header: QueueHeader,
): Promise<QueueRecord> {
  const { clientId, confirmedThrough, firstSentAtMillis, holdCause, generation } = header;
  const payloads = await readValues<Uint8Array>(tables.writes, partition, clientId);
  const lastNumber = confirmedThrough + payloads.length;
  const committed: QueueProgress = {
    confirmedThrough,
    sentThrough:
      header.sentThrough ?? (firstSentAtMillis === undefined ? confirmedThrough : lastNumber),
    lastNumber,
    firstSentAtMillis,
    holdCause,
    generation,
    decisionCount: 0,
  };
  const correction = readCorrection(clientId);
  let corrected = applyCorrection(committed, correction);
  const { position } = correction ?? header;
  let pendingWrites = payloads
    .slice(corrected.confirmedThrough - confirmedThrough)
    .map((payload) => ({ payload }));
  // Held payloads were saved later, and may be renumbered.
  const unsaved =
    holdCause === undefined || payloads.length === 0 ? correction?.unsaved : undefined;
  const storedThrough = Math.max(lastNumber, corrected.confirmedThrough);
  if (unsaved !== undefined && unsaved.afterNumber <= storedThrough) {
    pendingWrites = pendingWrites.concat(unsaved.writes.slice(storedThrough - unsaved.afterNumber));
    corrected = { ...corrected, lastNumber: corrected.confirmedThrough + pendingWrites.length };
  }
  const writes = pendingWrites.map(({ payload }, index) => {
    const isSent = corrected.confirmedThrough + index < corrected.sentThrough;
    return { payload, firstSentAtMillis: isSent ? corrected.firstSentAtMillis : undefined };
  });
  // The author of a version 1 header may have continued the queue without updating it. An adopter
  // may have completed it without seeing the header in the correction.
  const isShared =
    header.isShared === true || header.sentThrough === undefined || unsaved?.header !== undefined;
  const { principal, configuredPrincipal } = header;
  const state = {
    ...corrected,
    clientId,
    principal,
    configuredPrincipal,
    position,
    writes,
    isShared,
    isSuspended:
      header.isSuspended === true ||
      readItem(formatSuspensionKey(partition, clientId)) !== undefined,
    // The header in a correction also counts the writes that localStorage had no room for.
    highestNumber: lastNumber + getHighestNumber(header) - (header.lastNumber ?? 0),
  };
  return { header, committed, corrected, state };
}

/** Returns the highest number that a write of the record has had, before any was resent or discarded. */
export function getHighestNumber(header: QueueHeader): number {
  return header.highestNumber ?? (header.lastNumber ?? 0) + (header.decisionCount ?? 0);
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
        generation: correction.generation,
      };
}

/**
 * Updates the queue's correction, or deletes it if `correction` is undefined. Returns false on a
 * failure.
 */
export function writeCorrection(
  clientId: string,
  correction: StoredCorrection | undefined,
): boolean {
  return writeItem(
    CORRECTION_KEY_PREFIX + clientId,
    correction &&
      stringifyWithPayloads({
        ...correction,
        unsaved: correction.unsaved ?? readCorrection(clientId)?.unsaved,
      }),
  );
}

export function writeSuspension(partition: string, clientId: string, isSuspended: boolean): void {
  writeItem(formatSuspensionKey(partition, clientId), isSuspended ? 'true' : undefined);
}

function formatSuspensionKey(partition: string, clientId: string): string {
  return `${SUSPENSION_KEY_PREFIX}${partition}/${clientId}`;
}

function readCorrection(clientId: string): StoredCorrection | undefined {
  const text = readItem(CORRECTION_KEY_PREFIX + clientId);
  return text === undefined ? undefined : (parseWithPayloads(text) as StoredCorrection);
}

/** Leaves the payloads encoded, because each periodic adoption calls this. */
function listUnsavedWrites(): (UnsavedWrites<string> & { clientId: string })[] {
  return listKeySuffixes(CORRECTION_KEY_PREFIX).flatMap((clientId) => {
    const text = readItem(CORRECTION_KEY_PREFIX + clientId) ?? '{}';
    const { unsaved } = JSON.parse(text) as { unsaved?: UnsavedWrites<string> };
    return unsaved === undefined ? [] : { ...unsaved, clientId };
  });
}

export function deleteQueueRecord(tables: Tables, partition: string, clientId: string): void {
  tables.queues.delete([partition, clientId]);
  tables.writes.delete(createPrefixRange(partition, clientId));
}

/**
 * Deletes the records and corrections of queues. A browser crash can undo a removal from
 * localStorage, so each gets a tombstone. A full quota allows only deletions, so the permit is then
 * deleted instead.
 */
export async function discardQueueRecords(
  database: Database,
  partition: string,
  clientIds: readonly string[],
): Promise<void> {
  const deleteRecords = (recordDiscard: (tables: Tables) => unknown) =>
    database.runTransaction('readwrite', (tables) => {
      clientIds.forEach((clientId) => deleteQueueRecord(tables, partition, clientId));
      recordDiscard(tables);
    });
  if (clientIds.length > 0) {
    await deleteRecords((tables) => writeTombstones(tables, clientIds)).catch(() =>
      deleteRecords((tables) => tables.queues.delete(PERMIT_KEY)),
    );
    clientIds.forEach((clientId) => writeCorrection(clientId, undefined));
  }
}

/**
 * Returns the id of the database's permit, or an empty string if none can be stored. A queue that
 * only localStorage has is pending while its permit exists, and held otherwise.
 */
export function obtainPermitId(database: Database): Promise<string> {
  const obtainId = async ({ queues }: Tables) => {
    let permitId = await readValue<string>(queues, PERMIT_KEY);
    if (permitId === undefined) {
      queues.put((permitId = createRandomId()), PERMIT_KEY);
    }
    return permitId;
  };
  return database.runTransaction('readwrite', obtainId).catch(() => '');
}

/** No client may add a write to these queues afterwards. */
export function writeTombstones(tables: Tables, clientIds: readonly string[]): void {
  clientIds.forEach((clientId) => tables.queues.put(true, formatTombstoneKey(clientId)));
}

export async function hasTombstone(tables: Tables, clientId: string): Promise<boolean> {
  return (await awaitRequest(tables.queues.count(formatTombstoneKey(clientId)))) > 0;
}

/** The key is a string, so no range of array keys includes it. */
function formatTombstoneKey(clientId: string): string {
  return `discarded/${clientId}`;
}

export async function listUnsentObjects(
  tables: Tables,
  principal: string,
): Promise<UnsentObject[]> {
  const unsaved = listUnsavedWrites().filter(({ header }) => header !== undefined);
  const objects: UnsentObject[] = [];
  for (const partition of await listPartitions(tables)) {
    const { type, name, principal: author } = parsePartition(partition);
    if (author === principal) {
      const headers = await readQueueHeaders(tables, partition);
      const clientIds = headers.map(({ clientId }) => clientId);
      if (clientIds.length === 0) {
        continue;
      }
      const writeCount = Math.max(
        await awaitRequest(tables.writes.count(createPrefixRange(partition))),
        unsaved.flatMap((item) => (clientIds.includes(item.clientId) ? item.writes : [])).length,
      );
      const sinceMillis = Math.min(
        Date.now(),
        ...headers.map(({ createdAtMillis }) => createdAtMillis),
      );
      objects.push({ type, name, writeCount, sinceMillis });
    }
  }
  return objects;
}
