import { readKeys, type Tables } from './indexed-db.js';
import type { Position } from './position.js';
import {
  applyCorrection,
  deleteQueueRecord,
  writeCorrection,
  writeTombstones,
  type QueueHeader,
} from './queue-records.js';
import type { QueueProgress, QueueState, SendLimits, WriteQueue } from './write-queue.js';

/** localStorage takes about 5 million characters, which the application shares. */
const MAX_UNSAVED_BYTES = 1024 * 1024;

/** What a save reads from the client. */
export interface QueueSource {
  readonly configuredPrincipal: string | undefined;
  listQueues(): readonly WriteQueue[];
  getPosition(): Position;
  getPrincipal(): string | undefined;
}

/** What the store knows about one queue. A progress is undefined if there is no such copy. */
interface Copy {
  /** Undefined if all its writes were answered before this client adopted it. */
  readonly queue: WriteQueue | undefined;
  createdAtMillis: number;
  committed?: QueueProgress;
  /** What a successor would read: `committed` with its correction. */
  corrected?: QueueProgress;
  /** In the running transaction. */
  saving?: QueueProgress;
  /** In the last save, even if that failed. */
  attempted?: QueueProgress;
  /** Whether this client has put payloads into the correction. */
  hasUnsavedWrites?: boolean;
  /** Whether the adopted record had no `configuredPrincipal`. */
  readonly isAuthorUnknown?: boolean;
}

/** A stored record, or a closed client's queue, which may have no stored copy. */
export interface AdoptedRecord extends Pick<Copy, 'committed' | 'corrected'> {
  readonly header: Pick<QueueHeader, 'clientId' | 'createdAtMillis'>;
  readonly state: QueueState;
}

/** Orders the queues that this page creates within one millisecond. */
let lastCreatedAtMillis = 0;

/**
 * The stored copies of one client's queues.
 *
 * Invariant: whatever a crash leaves is safe to continue. A write that a copy calls unsent has not
 * been sent, under any client id, and the object keeps the outcomes of all writes in a copy. Only
 * the holder of a copy's lock changes it.
 */
export class StoredQueues {
  readonly lockName = `tenure-client/${crypto.randomUUID()}`;
  readonly #partition: string;
  /** By client id. A queue stays here until the deletion of its copy has committed. */
  readonly #copies = new Map<string, Copy>();
  #hasDroppedQueues = false;

  constructor(partition: string) {
    this.#partition = partition;
  }

  get isEmpty(): boolean {
    return this.#copies.size === 0;
  }

  /** False during a save, or if a copy has other numbers than its queue. */
  get isTransferable(): boolean {
    return (
      !this.#hasUnsavedHoldChange() && ![...this.#copies.values()].some(({ saving }) => saving)
    );
  }

  get hasAnsweredCopies(): boolean {
    return [...this.#copies.values()].some(isAnswered);
  }

  /** Takes over `records`, which the client continues among `queues`. */
  addRecords(records: readonly AdoptedRecord[], queues: readonly WriteQueue[]): void {
    for (const { header, committed, corrected, state } of records) {
      const { clientId, createdAtMillis } = header;
      const queue = queues.find((candidate) => candidate.clientId === clientId);
      const isAuthorUnknown = state.configuredPrincipal === undefined;
      this.#copies.set(clientId, { queue, createdAtMillis, committed, corrected, isAuthorUnknown });
    }
  }

  /** Removes and returns the queues of a closed client, which another store must then save. */
  transferQueues(source: QueueSource): AdoptedRecord[] {
    const copies = [...this.#copies];
    this.dropQueues();
    return copies.map(([clientId, { queue, createdAtMillis, committed, corrected, ...copy }]) => ({
      header: { clientId, createdAtMillis },
      // The adopter counts from 0, and must still see that the stored payloads have old numbers.
      committed: committed && {
        ...committed,
        decisionCount: committed.decisionCount - getProgress(queue).decisionCount,
      },
      corrected: corrected && { ...corrected, decisionCount: 0 },
      state: {
        ...(queue?.suspend() ?? { clientId, confirmedThrough: 0, writes: [] }),
        position: queue?.uncheckedPosition ?? source.getPosition(),
        principal: queue?.principal ?? source.getPrincipal(),
        configuredPrincipal: copy.isAuthorUnknown ? undefined : source.configuredPrincipal,
        isShared: queue?.isShared ?? false,
      },
    }));
  }

  /** Saves no queue of this closed client from now on. The stored copies stay, as after a crash. */
  dropQueues(): void {
    this.#hasDroppedQueues = true;
    this.#copies.clear();
  }

  hasPendingQueue(clientId: string): boolean {
    const progress = getProgress(this.#copies.get(clientId)?.queue);
    return !isEmpty(progress) && progress.holdCause === undefined;
  }

  /** Returns the client ids of the copies, including those that `queues` still need. */
  listClientIds(queues: readonly WriteQueue[]): string[] {
    this.#trackQueues(queues);
    return [...this.#copies.keys()];
  }

  needsSave(queues: readonly WriteQueue[]): boolean {
    this.#trackQueues(queues);
    return [...this.#copies.values()].some(
      ({ queue, attempted }) => !isSameProgress(getProgress(queue), attempted),
    );
  }

  getSendLimits(queue: WriteQueue): SendLimits {
    const { corrected, saving } = this.#copies.get(queue.clientId) ?? {};
    let sendableThrough = Infinity;
    for (const progress of [corrected, saving]) {
      if (progress !== undefined && progress.sentThrough < progress.lastNumber) {
        sendableThrough = Math.min(sendableThrough, progress.sentThrough);
      }
    }
    if (this.#hasUnsavedHoldChange()) {
      sendableThrough = 0;
    }
    const releasedThrough = (corrected ?? saving ?? queue.getProgress()).confirmedThrough;
    return { releasedThrough, sendableThrough };
  }

  /**
   * Brings all copies up to date. {@link finishSave} must follow the transaction. Returns the client
   * ids of the deleted held queues that still need a tombstone.
   */
  async save(
    tables: Tables,
    source: QueueSource,
    predecessorIds: readonly string[],
  ): Promise<string[]> {
    // An eviction or another tab may have erased a copy, which then needs all its payloads again.
    const storedKeys = await readKeys(tables.queues, this.#partition);
    const storedIds = new Set(storedKeys.map(([, clientId]) => clientId));
    this.#trackQueues(source.listQueues());
    const decidedIds: string[] = [];
    let hasPuts = false;
    for (const [clientId, copy] of this.#copies) {
      const progress = (copy.saving = copy.attempted = getProgress(copy.queue));
      const isIncremental =
        storedIds.has(clientId) && copy.committed?.decisionCount === progress.decisionCount;
      if (isEmpty(progress) || !isIncremental) {
        deleteQueueRecord(tables, this.#partition, clientId);
      }
      if (isEmpty(progress) && isHeld(copy)) {
        decidedIds.push(clientId);
      }
      if (copy.queue !== undefined && !isEmpty(progress)) {
        hasPuts = true;
        const { confirmedThrough } = progress;
        const key = [this.#partition, clientId];
        tables.queues.put(this.#createHeader(copy.queue, copy, source, predecessorIds), key);
        tables.writes.delete(IDBKeyRange.bound(key, [...key, confirmedThrough]));
        let number = Math.max(confirmedThrough, (isIncremental && copy.committed?.lastNumber) || 0);
        for (const payload of copy.queue.listPayloads(number)) {
          tables.writes.put(payload, [...key, ++number]);
        }
      }
    }
    // A resent write must commit with the tombstone, but a full quota must not abort a mere deletion.
    if (hasPuts) {
      writeTombstones(tables, decidedIds);
    }
    return hasPuts ? [] : decidedIds;
  }

  /** The part of {@link save} that frees a full quota. {@link finishSave} must follow. */
  deleteAnsweredCopies(tables: Tables): void {
    for (const [clientId, copy] of this.#copies) {
      if (isAnswered(copy)) {
        copy.saving = getProgress(copy.queue);
        deleteQueueRecord(tables, this.#partition, clientId);
      }
    }
  }

  finishSave(hasCommitted: boolean, isUnloading = false): void {
    for (const [clientId, copy] of this.#copies) {
      const progress = copy.saving;
      copy.saving = undefined;
      if (hasCommitted && progress !== undefined) {
        // An unloading page can end before it has recorded the later writes again.
        const keepsCorrection =
          isUnloading &&
          copy.hasUnsavedWrites &&
          getProgress(copy.queue).lastNumber > progress.lastNumber;
        if (!keepsCorrection && (copy.corrected !== copy.committed || copy.hasUnsavedWrites)) {
          deleteCorrection(clientId, copy);
        }
        copy.committed = copy.corrected = isEmpty(progress) ? undefined : progress;
      }
      if (copy.committed === undefined && isEmpty(getProgress(copy.queue))) {
        if (copy.hasUnsavedWrites) {
          deleteCorrection(clientId, copy);
        }
        this.#copies.delete(clientId);
      }
    }
  }

  /** After a failed save, records the progress elsewhere, so that sending can continue. */
  correctCopies(source: QueueSource): void {
    for (const [clientId, copy] of this.#copies) {
      const progress = (copy.attempted = getProgress(copy.queue));
      if (copy.corrected !== undefined && copy.committed !== undefined) {
        // The stored payloads have their old numbers, so any of them may be one that was resent.
        const isRenumbered = progress.decisionCount !== copy.committed.decisionCount;
        const corrected = applyCorrection(
          { ...copy.corrected, decisionCount: progress.decisionCount },
          isRenumbered
            ? { ...progress, sentThrough: copy.corrected.lastNumber, firstSentAtMillis: Date.now() }
            : progress,
        );
        const position = copy.queue?.uncheckedPosition ?? source.getPosition();
        if (writeCorrection(clientId, { ...corrected, position })) {
          copy.corrected = corrected;
        }
      }
    }
  }

  /** Puts the writes that IndexedDB lacks into corrections, synchronously, as an unload requires. */
  recordUnsavedWrites(source: QueueSource, predecessorIds: readonly string[]): void {
    if (this.#hasUnsavedHoldChange()) {
      this.deleteUnsavedHeaders();
      return;
    }
    const recordedIds: string[] = [];
    this.#trackQueues(source.listQueues());
    for (const [clientId, copy] of this.#copies) {
      const { queue, committed = EMPTY_PROGRESS, saving = committed } = copy;
      const progress = getProgress(queue);
      const afterNumber = Math.max(progress.confirmedThrough, committed.lastNumber);
      const writes = queue?.listPayloads(afterNumber).map((payload) => ({ payload })) ?? [];
      const byteCount = writes.reduce((sum, { payload }) => sum + payload.length, 0);
      if (!queue || progress.holdCause || writes.length === 0 || byteCount > MAX_UNSAVED_BYTES) {
        continue;
      }
      // No stored header can show that an adopter has sent these writes, so they count as sent.
      const needsHeader = isEmpty(committed) || isEmpty(saving);
      const firstSentAtMillis = progress.firstSentAtMillis ?? Date.now();
      const corrected = needsHeader
        ? { ...progress, sentThrough: progress.lastNumber, firstSentAtMillis }
        : progress;
      const header = this.#createHeader(queue, copy, source, predecessorIds);
      const unsaved = {
        partition: this.#partition,
        header: needsHeader ? header : undefined,
        afterNumber,
        writes,
      };
      if (writeCorrection(clientId, { ...corrected, position: header.position, unsaved })) {
        copy.hasUnsavedWrites = true;
        copy.corrected &&= corrected;
        recordedIds.push(clientId);
      }
    }
    // The process can end between two calls of localStorage, so no deletion precedes an update.
    this.deleteUnsavedHeaders(recordedIds);
  }

  /** For a page that continues: {@link correctCopies} updates only what IndexedDB has. */
  deleteUnsavedHeaders(keptIds: readonly string[] = []): void {
    for (const [clientId, copy] of this.#copies) {
      if (copy.hasUnsavedWrites && copy.committed === undefined && !keptIds.includes(clientId)) {
        deleteCorrection(clientId, copy);
      }
    }
  }

  #hasUnsavedHoldChange(): boolean {
    return [...this.#copies.values()].some(hasUnsavedHoldChange);
  }

  #createHeader(
    queue: WriteQueue,
    { createdAtMillis, isAuthorUnknown }: Copy,
    source: QueueSource,
    predecessorIds: readonly string[],
  ): QueueHeader {
    const { confirmedThrough, sentThrough, firstSentAtMillis, holdCause } = queue.getProgress();
    return {
      ...{ confirmedThrough, sentThrough, firstSentAtMillis, holdCause },
      clientId: queue.clientId,
      lockName: this.lockName,
      createdAtMillis,
      position: queue.uncheckedPosition ?? source.getPosition(),
      principal: queue.principal ?? source.getPrincipal(),
      configuredPrincipal: isAuthorUnknown ? undefined : source.configuredPrincipal,
      predecessorIds,
    };
  }

  #trackQueues(queues: readonly WriteQueue[]): void {
    for (const queue of queues) {
      if (!this.#hasDroppedQueues && queue.size > 0 && !this.#copies.has(queue.clientId)) {
        const times = Array.from(this.#copies.values(), (copy) => copy.createdAtMillis + 1);
        lastCreatedAtMillis = Math.max(Date.now(), lastCreatedAtMillis + 1, ...times);
        this.#copies.set(queue.clientId, { queue, createdAtMillis: lastCreatedAtMillis });
      }
    }
  }
}

const EMPTY_PROGRESS: QueueProgress = {
  confirmedThrough: 0,
  sentThrough: 0,
  lastNumber: 0,
  firstSentAtMillis: undefined,
  holdCause: undefined,
  decisionCount: 0,
};

function deleteCorrection(clientId: string, copy: Copy): void {
  writeCorrection(clientId, undefined);
  copy.hasUnsavedWrites = false;
}

function getProgress(queue: WriteQueue | undefined): QueueProgress {
  return queue?.getProgress() ?? EMPTY_PROGRESS;
}

function isEmpty(progress: QueueProgress): boolean {
  return progress.lastNumber === progress.confirmedThrough;
}

function isHeld({ queue, corrected }: Copy): boolean {
  return (getProgress(queue).holdCause ?? corrected?.holdCause) !== undefined;
}

/** Whether the copy is stored, and the object has answered all writes of its queue. */
function isAnswered(copy: Copy): boolean {
  return copy.committed !== undefined && isEmpty(getProgress(copy.queue)) && !isHeld(copy);
}

function isSameProgress(progress: QueueProgress, other: QueueProgress | undefined): boolean {
  return Object.entries(progress).every(
    ([field, value]) => other?.[field as keyof QueueProgress] === value,
  );
}

/**
 * Whether a copy has writes that may have been resent, or has held ones as pending. A successor
 * would repeat the former, and send the latter after writes that were made later.
 */
function hasUnsavedHoldChange({ queue, corrected, saving }: Copy): boolean {
  const { decisionCount, holdCause } = getProgress(queue);
  return [corrected, saving].some(
    (copy) => copy && (copy.decisionCount !== decisionCount || (holdCause && !copy.holdCause)),
  );
}
