import type { Tables } from './indexed-db.js';
import { START_POSITION, type Position } from './position.js';
import {
  applyCorrection,
  deleteQueueRecord,
  getHighestNumber,
  writeCorrection,
  type QueueHeader,
  type QueueRecord,
} from './queue-records.js';
import type { QueueProgress, QueueState, SendLimits, WriteQueue } from './write-queue.js';

/** localStorage takes about 5 million characters, which the application shares. */
const MAX_UNSAVED_BYTES = 1024 * 1024;

/** What a save reads from the client that sends a queue. */
export interface QueueSender {
  getPosition(): Position;
  getPrincipal(): string | undefined;
}

/** The fields of a header that no adoption from the store changes. */
export type QueueOrigin = Pick<
  QueueHeader,
  'lockName' | 'createdAtMillis' | 'configuredPrincipal' | 'predecessorIds'
>;

/**
 * One queue of this page, and its stored copy.
 *
 * Invariant: whatever a crash leaves is safe to continue. A write that the copy calls unsent has not
 * been sent, under any client id, and the object keeps the outcomes of all writes in the copy.
 * The `resume` option lets several pages have the queue, so a save never replaces a longer record.
 */
export class QueueCopy<Sender extends QueueSender = QueueSender> {
  origin: QueueOrigin;
  queue: WriteQueue;
  /** Undefined while the queue is idle: loaded for a client, or left by a closed one. */
  sender: Sender | undefined;
  /** Whether the last save has found a record with later writes, and left it to its own page. */
  hasLongerRecord = false;
  readonly #partition: string;
  /** What IndexedDB has, if anything. */
  #committed: QueueProgress | undefined;
  /** What a successor would read: `#committed` with its correction. */
  #corrected: QueueProgress | undefined;
  /** In the running transaction. */
  #saving: QueueProgress | undefined;
  /** In the last save, even if that failed. */
  #attempted: QueueProgress | undefined;
  /** The number of the last payload that this page has put into the correction, or 0. */
  #recordedThrough = 0;

  constructor(partition: string, origin: QueueOrigin, queue: WriteQueue, record?: QueueRecord) {
    this.#partition = partition;
    this.origin = origin;
    this.queue = queue;
    this.#committed = record?.committed;
    this.#corrected = record?.corrected;
    this.#attempted = record?.committed;
  }

  get clientId(): string {
    return this.queue.clientId;
  }

  get isPending(): boolean {
    return this.queue.size > 0 && this.queue.getProgress().holdCause === undefined;
  }

  /** Whether the application has resent or discarded all writes, which were held. */
  get isDecided(): boolean {
    const holdCause = this.queue.getProgress().holdCause ?? this.#corrected?.holdCause;
    return this.queue.size === 0 && holdCause !== undefined;
  }

  /** Whether the copy is stored, and the object has answered all writes. */
  get isAnswered(): boolean {
    return this.#committed !== undefined && this.queue.size === 0 && !this.isDecided;
  }

  /** Whether the queue is from the `resume` option, and has not been stored under its lock yet. */
  get isNewlyResumed(): boolean {
    return this.#committed === undefined && this.queue.isShared;
  }

  /** Whether neither the queue nor its copy has a write. */
  get isFinished(): boolean {
    return this.#committed === undefined && this.queue.size === 0;
  }

  get needsSave(): boolean {
    return !isSameProgress(this.queue.getProgress(), this.#attempted);
  }

  /** Whether another page would read the queue's current state, and has anything to continue. */
  get isSaved(): boolean {
    return (
      this.queue.size > 0 &&
      !this.#saving &&
      isSameProgress(this.queue.getProgress(), this.#corrected)
    );
  }

  /** Whether the copy has writes that may have been resent, which a successor would repeat. */
  get hasUnsavedDecision(): boolean {
    const { decisionCount } = this.queue.getProgress();
    return this.#listReadable().some((progress) => progress.decisionCount !== decisionCount);
  }

  /** Whether the copy has held writes as pending, which a successor would send after later ones. */
  get hasUnsavedHold(): boolean {
    const { holdCause } = this.queue.getProgress();
    return holdCause !== undefined && this.#listReadable().some((progress) => !progress.holdCause);
  }

  /** Whether a successor could read any write as unsent. */
  get isStoredAsUnsent(): boolean {
    return this.getSendLimits().sendableThrough < Infinity;
  }

  getState(): QueueState {
    return { ...this.queue.getState(), ...this.#createHeader() };
  }

  listUnsavedPayloads(): Uint8Array[] {
    return this.queue.listPayloads(this.#committed?.lastNumber);
  }

  getSendLimits(): SendLimits {
    const readable = this.#listReadable();
    const partlySent = readable.filter(({ sentThrough, lastNumber }) => sentThrough < lastNumber);
    return {
      releasedThrough: (readable[0] ?? this.queue.getProgress()).confirmedThrough,
      sendableThrough: Math.min(...partlySent.map(({ sentThrough }) => sentThrough)),
    };
  }

  /** Adds the constraints of `order`, so that all copies of the queue converge on one order. */
  mergeOrder(order: Pick<QueueOrigin, 'createdAtMillis' | 'predecessorIds'>): void {
    const { createdAtMillis, predecessorIds = [] } = this.origin;
    this.origin = {
      ...this.origin,
      createdAtMillis: Math.min(createdAtMillis, order.createdAtMillis),
      predecessorIds: [...new Set([...predecessorIds, ...(order.predecessorIds ?? [])])],
    };
  }

  /** Whether `stored` is another page's record of this queue, and has later writes. */
  isShorterThan(stored: QueueHeader): boolean {
    return (
      stored.lockName !== this.origin.lockName &&
      getHighestNumber(stored) > this.queue.highestNumber
    );
  }

  /** Makes the queue idle. It keeps what its sender knew. */
  detachSender(): void {
    const { position, principal } = this.#createHeader();
    this.queue.uncheckedPosition = position;
    this.queue.principal = principal;
    this.sender = undefined;
  }

  /** {@link finishSave} must follow the transaction. `stored` is the header that it has read, if any. */
  save(tables: Tables, stored: QueueHeader | undefined): void {
    const { confirmedThrough, decisionCount } =
      (this.#saving =
      this.#attempted =
        this.queue.getProgress());
    const isOwnRecord = stored?.lockName === this.origin.lockName;
    if (stored && !isOwnRecord) {
      this.mergeOrder(stored);
    }
    this.hasLongerRecord = stored !== undefined && this.isShorterThan(stored);
    if (this.hasLongerRecord) {
      return;
    }
    const base =
      isOwnRecord && this.#committed?.decisionCount === decisionCount ? this.#committed : undefined;
    if (this.queue.size === 0 || base === undefined) {
      deleteQueueRecord(tables, this.#partition, this.clientId);
    }
    if (this.queue.size > 0) {
      const key = [this.#partition, this.clientId];
      tables.queues.put(this.#createHeader(), key);
      tables.writes.delete(IDBKeyRange.bound(key, [...key, confirmedThrough]));
      let number = Math.max(confirmedThrough, base?.lastNumber ?? 0);
      for (const payload of this.queue.listPayloads(number)) {
        tables.writes.put(payload, [...key, ++number]);
      }
    }
  }

  finishSave(hasCommitted: boolean, isUnloading: boolean): void {
    const progress = this.#saving;
    this.#saving = undefined;
    if (hasCommitted && progress !== undefined) {
      // An unloading page can end before it has recorded the later writes again.
      const keepsCorrection =
        isUnloading &&
        this.#recordedThrough > 0 &&
        this.queue.getProgress().lastNumber > progress.lastNumber;
      if (!keepsCorrection && (this.#corrected !== this.#committed || this.#recordedThrough > 0)) {
        this.#deleteCorrection();
      }
      this.#committed = this.#corrected = isEmpty(progress) ? undefined : progress;
    }
    if (this.isFinished) {
      this.deleteUnsavedHeader();
    }
  }

  /** After a failed save. With `mayCorrect`, records the progress elsewhere, so that sending continues. */
  handleFailedSave(mayCorrect: boolean): void {
    const progress = (this.#attempted = this.queue.getProgress());
    if (mayCorrect && this.#corrected !== undefined && this.#committed !== undefined) {
      // The stored payloads have their old numbers, so any of them may be one that was resent.
      const isRenumbered = progress.decisionCount !== this.#committed.decisionCount;
      const corrected = applyCorrection(
        { ...this.#corrected, decisionCount: progress.decisionCount },
        isRenumbered
          ? { ...progress, sentThrough: this.#corrected.lastNumber, firstSentAtMillis: Date.now() }
          : progress,
      );
      const { position } = this.#createHeader();
      if (writeCorrection(this.clientId, { ...corrected, position })) {
        this.#corrected = corrected;
      }
    }
  }

  /** Puts the first writes that IndexedDB lacks into the correction. Returns whether it has done so. */
  recordUnsavedWrites(permitId: string): boolean {
    const payloads = this.listUnsavedPayloads();
    let byteCount = 0;
    const writes = payloads
      .filter(({ length }) => (byteCount += length) <= MAX_UNSAVED_BYTES)
      .map((payload) => ({ payload }));
    const fullProgress = this.queue.getProgress();
    const lastNumber = fullProgress.lastNumber - payloads.length + writes.length;
    const progress = { ...fullProgress, lastNumber };
    if (progress.holdCause || writes.length === 0) {
      return false;
    }
    // No stored header can show that an adopter has sent these writes, so they count as sent.
    const needsHeader = isEmpty(this.#committed) || isEmpty(this.#saving ?? this.#committed);
    const firstSentAtMillis = progress.firstSentAtMillis ?? Date.now();
    const corrected = needsHeader
      ? { ...progress, sentThrough: progress.lastNumber, firstSentAtMillis }
      : progress;
    const header = this.#createHeader();
    const unsaved = {
      partition: this.#partition,
      header: needsHeader ? header : undefined,
      permitId,
      afterNumber: progress.lastNumber - writes.length,
      writes,
    };
    if (!writeCorrection(this.clientId, { ...corrected, position: header.position, unsaved })) {
      return false;
    }
    this.#recordedThrough = lastNumber;
    this.#corrected &&= corrected;
    return true;
  }

  /** Whether IndexedDB and the correction lack a pending write. */
  get hasUnrecordedWrites(): boolean {
    const storedThrough = Math.max(this.#corrected?.lastNumber ?? 0, this.#recordedThrough);
    return this.isPending && this.queue.getProgress().lastNumber > storedThrough;
  }

  /** For a page that continues: {@link handleFailedSave} updates only what IndexedDB has. */
  deleteUnsavedHeader(): void {
    if (this.#recordedThrough > 0 && this.#committed === undefined) {
      this.#deleteCorrection();
    }
  }

  #deleteCorrection(): void {
    writeCorrection(this.clientId, undefined);
    this.#recordedThrough = 0;
  }

  /** Returns the states that a crash may leave. */
  #listReadable(): QueueProgress[] {
    return [this.#corrected, this.#saving].filter((progress) => progress !== undefined);
  }

  #createHeader(): QueueHeader {
    const { queue, sender } = this;
    return {
      ...this.origin,
      ...queue.getProgress(),
      clientId: queue.clientId,
      isShared: queue.isShared,
      isSuspended: queue.isSuspended,
      highestNumber: queue.highestNumber,
      position: queue.uncheckedPosition ?? sender?.getPosition() ?? START_POSITION,
      principal: queue.principal ?? sender?.getPrincipal(),
    };
  }
}

function isEmpty(progress: QueueProgress | undefined): boolean {
  return progress?.lastNumber === progress?.confirmedThrough;
}

function isSameProgress(progress: QueueProgress, other: QueueProgress | undefined): boolean {
  return (
    progress.holdCause?.code === other?.holdCause?.code &&
    (
      ['confirmedThrough', 'sentThrough', 'lastNumber', 'decisionCount', 'generation'] as const
    ).every((field) => progress[field] === other?.[field])
  );
}
