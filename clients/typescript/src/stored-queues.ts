import { DELETION_CAUSE, isDeleted, precedesDeletion } from './deletions.js';
import { readValues, type Database, type Tables } from './indexed-db.js';
import { readItem, writeItem } from './local-storage.js';
import { isOvertaken, OVERTAKEN_CAUSE, recordOvertaking } from './overtaken-queues.js';
import { QueueCopy, type QueueSender } from './queue-copy.js';
import { createLockName, type LockLoss, type QueueLocks } from './queue-locks.js';
import {
  deleteQueueRecord,
  discardQueueRecords,
  hasTombstone,
  readQueueHeaders,
  readQueueRecord,
  writeSuspension,
  writeTombstones,
  type QueueHeader,
} from './queue-records.js';
import { moveQueues, readMovedLockName, writeMovedLockName } from './queue-takeover.js';
import {
  createRandomId,
  WriteQueue,
  type HoldCause,
  type QueueState,
  type SendLimits,
} from './write-queue.js';

/** The item changes with each `discardUnsentWrites` of its partition. */
const DISCARD_KEY_PREFIX = 'tenure-client/discard/';
const TAKEOVER_CAUSE = { code: 'taken_over', message: 'another tab has taken over the writes' };

/** A running client, as its page's stored queues see it. */
export interface QueueClient extends QueueSender {
  readonly configuredPrincipal: string | undefined;
  listQueues(): readonly WriteQueue[];
  isConnected(): boolean;
  /** Holds the writes of `queues`, which are pending. */
  holdQueues(queues: readonly WriteQueue[], cause: HoldCause): void;
  /**
   * Continues the queues of ended clients. Calls `onAdded` before any event or Send for them.
   * `isFirstAdoption`: the client has sent no write yet, and its own may build on theirs.
   */
  adoptQueues(states: readonly QueueState[], isFirstAdoption: boolean, onAdded: () => void): void;
  /** Forgets `queues`, and fails their writes as `unknown`. */
  dropQueues(queues: readonly WriteQueue[], cause: HoldCause): void;
}

/** What a store has learned at its `open` about the queues of ended clients in other pages. */
export type EndedQueues = { clientIds: string[] } | { unreadableAtMillis: number };

interface Author {
  /** The lock of the queues that the client creates. */
  lockName: string;
  predecessorIds: string[];
  /** Set until its first Send if it may have unknown predecessors. */
  unreadableAtMillis: number | undefined;
}

type Copy = QueueCopy<QueueClient>;
type OrderedQueue = Pick<
  QueueHeader,
  'clientId' | 'lockName' | 'createdAtMillis' | 'predecessorIds'
>;

/**
 * The queues of one partition whose locks this page holds, and the clients that send them.
 *
 * Invariant: a client's predecessors are the queues that its page knew to be ended when the client
 * was created. Its own queues are neither sent nor adopted while a predecessor is pending in another
 * client, and a failed read does not end that wait. An ended client's queue waits only for
 * predecessors that are older than all pending queues of its sender. The sender of the oldest queue
 * therefore never waits, whichever queues the `resume` option brings back.
 *
 * The asynchronous methods must not overlap.
 */
export class StoredQueues {
  /** From `pagehide` on, no transaction may complete, unless the back-forward cache restores the page. */
  isUnloading = false;
  readonly #partition: string;
  readonly #database: Database;
  readonly #locks: QueueLocks;
  readonly #authors = new Map<QueueClient, Author>();
  /** By client id. A queue stays here until it is released, or its deletion has committed. */
  readonly #copies = new Map<string, Copy>();
  /** The former copies whose records {@link eraseDiscarded} has yet to delete. */
  readonly #discarded = new Set<Copy>();
  /**
   * The lost queues whose writes this page holds under new ids. Their tombstones commit with those
   * writes, and make the other holder drop its copies.
   */
  readonly #replacedIds = new Set<string>();
  /** The discard item when each copy became idle. */
  readonly #discardIds = new WeakMap<Copy, string | undefined>();
  /** The locks that have no queue and no client yet. */
  readonly #reservedLockNames = new Set<string>();
  /** The `createdAtMillis` of each queue that has stored pending writes which are not here. */
  readonly #foreignTimes = new Map<string, number>();
  /** Those of the last read, which may have a queue of the `resume` option. */
  #foreignHeaders: readonly QueueHeader[] = [];
  /** The queues that this page has released. They precede its clients, whichever tab resumes them. */
  readonly #releasedIds = new Set<string>();
  /** Orders the queues that are created within one millisecond. */
  #lastCreatedAtMillis = 0;
  #hasPassedFence = false;

  constructor(partition: string, database: Database, locks: QueueLocks) {
    this.#partition = partition;
    this.#database = database;
    this.#locks = locks;
  }

  get isEmpty(): boolean {
    return this.#copies.size + this.#discarded.size + this.#replacedIds.size === 0;
  }

  get hasIdleQueues(): boolean {
    return this.#listCopies(undefined).length > 0;
  }

  /** Acquires the lock for a future client. */
  async reserveLock(): Promise<string> {
    const lockName = createLockName();
    this.#reservedLockNames.add(lockName);
    await this.#updateLocks();
    return lockName;
  }

  /** Adds a client that follows the queues `ended` and all ended ones of this page. */
  addClient(client: QueueClient, lockName: string, ended: EndedQueues, resumes: boolean): void {
    const endedIds = 'clientIds' in ended ? ended.clientIds : [];
    const unreadableAtMillis = 'clientIds' in ended ? undefined : ended.unreadableAtMillis;
    const ownLockNames = Array.from(this.#authors.values(), (author) => author.lockName);
    const localIds = [...this.#copies.values()]
      .filter(({ origin }) => !ownLockNames.includes(origin.lockName))
      .map(({ clientId }) => clientId);
    const predecessorIds = [...new Set([...endedIds, ...localIds, ...this.#releasedIds])];
    this.#authors.set(client, { lockName, predecessorIds, unreadableAtMillis });
    this.#reservedLockNames.delete(lockName);
    if (resumes) {
      this.handOverQueues(client, true);
    }
    void this.#updateLocks();
  }

  /** Makes the client's queues idle. With `discardsOwn`, discards those that it has created. */
  removeClient(client: QueueClient, discardsOwn: boolean): void {
    this.#trackQueues();
    for (const copy of this.#listCopies(client)) {
      copy.detachSender();
      this.#addIdleCopy(copy);
      if (discardsOwn && copy.origin.lockName === this.#authors.get(client)?.lockName) {
        this.#discardCopies([copy]);
      }
    }
    this.#authors.delete(client);
    void this.#updateLocks();
  }

  /** Whether a predecessor of the client's own writes may be pending in another client, or in none. */
  isWaiting(client: QueueClient): boolean {
    const predecessorIds = this.#authors.get(client)?.predecessorIds ?? [];
    return predecessorIds.some((id) => this.#isPendingElsewhere(id, client));
  }

  /** Like {@link isWaiting}, for `queue` of an ended client. */
  isQueueWaiting(client: QueueClient, queue: WriteQueue): boolean {
    const times = this.#listCopies(client)
      .filter(({ isPending }) => isPending)
      .map(({ origin }) => origin.createdAtMillis);
    const predecessorIds = this.#getCopy(queue)?.origin.predecessorIds ?? [];
    return predecessorIds.some(
      (id) =>
        this.#isPendingElsewhere(id, client) &&
        this.#precedes(id, Math.min(this.getCreationTime(queue), ...times)),
    );
  }

  getCreationTime(queue: WriteQueue): number {
    return this.#getCopy(queue)?.origin.createdAtMillis ?? Infinity;
  }

  /**
   * Stores the order of the queues of each `resume` string, and that of the strings, unless they
   * overlap or the store has them in another order.
   */
  recordOrder(client: QueueClient, queuesByString: readonly (readonly WriteQueue[])[]): void {
    const copiesByString = queuesByString.map((queues) =>
      queues.flatMap((queue) => this.#getCopy(queue) ?? []),
    );
    const copies = copiesByString.flat();
    const storedTimes = copies
      .filter(({ isNewlyResumed, clientId }) => !isNewlyResumed || this.#foreignTimes.has(clientId))
      .map(({ origin }) => origin.createdAtMillis);
    const isOrdered =
      new Set(copies).size === copies.length &&
      storedTimes.every((timeMillis, index) => timeMillis <= (storedTimes[index + 1] ?? Infinity));
    (isOrdered ? [copies] : copiesByString).forEach((each) => this.#orderCopies(client, each));
  }

  /** Precedes the save of a `suspend()`, which may never commit although its string is resumed. */
  recordSuspension(queues: readonly WriteQueue[]): void {
    for (const { clientId } of queues) {
      if (this.#copies.get(clientId)?.isStoredAsUnsent) {
        writeSuspension(this.#partition, clientId, true);
      }
    }
  }

  /**
   * Stores the order of `copies`, which precede the client's own queue. A common lock would not keep
   * it, because another page can store any of them under its lock.
   */
  #orderCopies(client: QueueClient, copies: readonly Copy[]): void {
    const clientIds = copies.map(({ clientId }) => clientId);
    const author = this.#authors.get(client);
    if (author !== undefined) {
      author.predecessorIds = [...new Set([...author.predecessorIds, ...clientIds])];
    }
    let next: Copy | undefined;
    for (const [index, copy] of [...copies.entries()].reverse()) {
      const nextMillis = next?.origin.createdAtMillis ?? Infinity;
      // Other pages may wait for it now, and can take over only the queues of an ended client.
      if (copy.origin.createdAtMillis >= nextMillis && copy.origin.lockName === author?.lockName) {
        copy.origin = { ...copy.origin, lockName: createLockName() };
      }
      copy.mergeOrder({
        createdAtMillis: nextMillis - 1,
        predecessorIds: clientIds.slice(0, index),
      });
      next = copy;
    }
    void this.#updateLocks();
  }

  /** Precedes each attempt of `client` to send the writes of `queue`. */
  prepareSends(client: QueueClient, queue: WriteQueue): SendLimits {
    const author = this.#authors.get(client);
    if (author?.unreadableAtMillis !== undefined && queue.waitingCount > 0) {
      const knownIds = [...this.#copies.keys(), ...author.predecessorIds];
      recordOvertaking(this.#partition, { timeMillis: author.unreadableAtMillis, knownIds });
      author.unreadableAtMillis = undefined;
    }
    const limits = this.#copies.get(queue.clientId)?.getSendLimits() ?? {
      releasedThrough: queue.getProgress().confirmedThrough,
      sendableThrough: Infinity,
    };
    return this.#hasUnsavedHoldChange() ? { ...limits, sendableThrough: 0 } : limits;
  }

  /**
   * Locks and reads the queues that no page has, and that wait for none of another page, unless
   * `ignoresOrder`. They are then idle. Returns the headers of the other pages' queues.
   */
  async loadQueues(ignoresOrder = false): Promise<QueueHeader[]> {
    const lockNames = new Set(Array.from(this.#copies.values(), ({ origin }) => origin.lockName));
    const selectLoadable = (headers: QueueHeader[]) =>
      ignoresOrder ? headers : this.#selectAdoptable(headers, [...this.#copies.keys()]);
    let headers: QueueHeader[] = [];
    const candidateNames: string[] = [];
    try {
      headers = await this.#database.runTransaction('readonly', (tables) =>
        this.#readForeignHeaders(tables),
      );
      candidateNames.push(...new Set(selectLoadable(headers).map(({ lockName }) => lockName)));
      for (const name of candidateNames) {
        this.#reservedLockNames.add(name);
        if (lockNames.has(name) || (await this.#locks.acquireIfFree(name))) {
          lockNames.add(name);
        }
      }
      if (candidateNames.some((name) => lockNames.has(name))) {
        const records = await this.#database.runTransaction('readonly', async (tables) => {
          headers = await this.#readForeignHeaders(tables);
          const locked = selectLoadable(headers.filter(({ lockName }) => lockNames.has(lockName)));
          return Promise.all(
            locked.map((header) => readQueueRecord(tables, this.#partition, header)),
          );
        });
        for (const record of records) {
          const { queue } = WriteQueue.restore(record.state);
          this.#addIdleCopy(new QueueCopy(this.#partition, record.header, queue, record));
          this.#foreignTimes.delete(queue.clientId);
        }
      }
      return headers.filter(({ clientId }) => !this.#copies.has(clientId));
    } finally {
      candidateNames.forEach((name) => this.#reservedLockNames.delete(name));
      void this.#updateLocks();
    }
  }

  /** Makes the ended clients' pending queues that frozen or unconnected pages have loadable. */
  async takeOverFrozenQueues(): Promise<void> {
    const lockNames = (await this.#locks.listFrozenLocks?.()) ?? [];
    if (lockNames.length > 0) {
      await this.#database.runTransaction('readwrite', (tables) =>
        moveQueues(tables, this.#partition, lockNames),
      );
    }
  }

  /** Holds the queues that have become unsafe to send while their clients were not connected. */
  holdAmbiguousQueues(): void {
    this.#trackQueues();
    for (const copy of [...this.#copies.values()]) {
      const cause = copy.isPending && !copy.sender?.isConnected() && this.#findHoldCause(copy);
      if (cause) {
        copy.sender?.holdQueues([copy.queue], cause);
      }
    }
  }

  /** Gives `client` the idle queues that wait for no other client. */
  handOverQueues(client: QueueClient, isFirstAdoption: boolean): void {
    this.discardVoidQueues();
    const idleQueues = this.#listCopies(undefined)
      .map((copy) => ({ ...copy.origin, clientId: copy.clientId, copy }))
      .sort((left, right) => left.createdAtMillis - right.createdAtMillis);
    const ownedIds = this.#listCopies(client).map(({ clientId }) => clientId);
    const copies = this.#selectAdoptable(idleQueues, ownedIds).map(({ copy }) => copy);
    this.#handOverCopies(client, copies, isFirstAdoption);
  }

  /** Leaves the idle queues to any page, once all of them are saved. */
  releaseIdleQueues(): void {
    const copies = this.#listCopies(undefined);
    if (copies.every(({ isSaved }) => isSaved)) {
      for (const { clientId, isPending, origin } of copies) {
        this.#copies.delete(clientId);
        if (isPending) {
          this.#foreignTimes.set(clientId, origin.createdAtMillis);
          this.#releasedIds.add(clientId);
        }
      }
    }
  }

  /** Releases the locks that have no queue, and shows other pages that this one is not frozen. */
  renewLocks(): void {
    void this.#updateLocks();
  }

  forgetIdleQueues(): void {
    this.#listCopies(undefined).forEach(({ clientId }) => this.#copies.delete(clientId));
  }

  /** Makes every page discard the queues that are idle now. */
  discardIdleQueues(): void {
    writeItem(DISCARD_KEY_PREFIX + this.#partition, createRandomId());
    this.#discardCopies(this.#listCopies(undefined));
  }

  /** Applies the deletions and discards that any page has recorded. */
  discardVoidQueues(): void {
    const discardId = readItem(DISCARD_KEY_PREFIX + this.#partition);
    this.#discardCopies(
      [...this.#copies.values()].filter(
        (copy) =>
          isDeleted(this.#partition, copy.queue.generation) ||
          (!copy.sender && discardId !== undefined && discardId !== this.#discardIds.get(copy)),
      ),
    );
  }

  async eraseDiscarded(): Promise<void> {
    const copies = [...this.#discarded];
    const clientIds = copies.map(({ clientId }) => clientId);
    await discardQueueRecords(this.#database, this.#partition, clientIds);
    copies.forEach((copy) => this.#discarded.delete(copy));
  }

  needsSave(): boolean {
    this.#trackQueues();
    return [...this.#copies.values()].some(({ needsSave }) => needsSave);
  }

  get hasDiscardedQueues(): boolean {
    return this.#discarded.size > 0;
  }

  /**
   * Saves all queues in one transaction, so no write is stored before an earlier one of this page.
   * `prepare` starts that transaction, and `saveMore` ends it.
   */
  async save(
    prepare: (tables: Tables) => Promise<unknown>,
    saveMore: (tables: Tables) => Promise<unknown>,
  ): Promise<void> {
    this.#hasPassedFence = false;
    await this.#runSave(async (tables) => {
      await prepare(tables);
      const losses = await this.#locks.findLostLocks(tables);
      const takenIds = await this.#findTakenQueues(tables);
      const headers = await this.#readStoredHeaders(tables);
      if (losses.size + takenIds.size > 0) {
        this.#handleLostLocks(losses, takenIds);
      }
      this.#replacedIds.forEach((id) => deleteQueueRecord(tables, this.#partition, id));
      writeTombstones(tables, [...this.#replacedIds]);
      this.#hasPassedFence = true;
      this.#trackQueues();
      const copies = [...this.#copies.values()];
      copies.forEach((copy) => this.#saveCopy(tables, copy, headers));
      const remaining = copies.filter(({ queue }) => queue.size > 0);
      const decided = copies.filter((copy) => copy.isDecided && !copy.hasLongerRecord);
      this.#locks.renewLocks?.(tables, new Set(remaining.map(({ origin }) => origin.lockName)));
      // A resent write must commit with the tombstone, but a full quota must not abort a mere deletion.
      if (remaining.length > 0) {
        writeTombstones(
          tables,
          decided.map(({ clientId }) => clientId),
        );
      } else {
        decided.forEach((copy) => this.#discarded.add(copy));
      }
      await saveMore(tables);
    });
    this.#replacedIds.clear();
  }

  /** Lets the clients send on. A full quota aborts each transaction with a put, and no other. */
  async handleFailedSave(isQuotaFull: boolean): Promise<void> {
    const isOwner = this.#hasPassedFence || this.#locks.allowsUnfencedSends;
    const answered = [...this.#copies.values()].filter(({ isAnswered }) => isAnswered);
    this.#copies.forEach((copy) => copy.handleFailedSave(isOwner));
    if (isQuotaFull && answered.length > 0) {
      await this.#runSave(async (tables) => {
        const headers = await this.#readStoredHeaders(tables);
        answered.forEach((copy) => copy.isAnswered && this.#saveCopy(tables, copy, headers));
      }).catch(() => undefined);
    }
  }

  /** Puts the writes that IndexedDB lacks into corrections, synchronously, as an unload requires. */
  recordUnsavedWrites(permitId: string): void {
    this.#trackQueues();
    const isRecordable = !this.#hasUnsavedHoldChange();
    const copies = [...this.#copies.values()].sort(
      (left, right) => left.origin.createdAtMillis - right.origin.createdAtMillis,
    );
    // The next client would send a later write without the earlier one that it builds on.
    const followsGap = ({ origin }: Copy, index: number) =>
      copies
        .slice(0, index)
        .some(
          (earlier) =>
            (earlier.origin.lockName === origin.lockName ||
              origin.predecessorIds?.includes(earlier.clientId)) &&
            earlier.hasUnrecordedWrites,
        );
    // The process can end between two calls of localStorage, so no deletion precedes an update.
    copies
      .filter(
        (copy, index) =>
          !(isRecordable && !followsGap(copy, index) && copy.recordUnsavedWrites(permitId)),
      )
      .forEach((copy) => copy.deleteUnsavedHeader());
  }

  deleteUnsavedHeaders(): void {
    this.#copies.forEach((copy) => copy.deleteUnsavedHeader());
  }

  #readStoredHeaders(tables: Tables): Promise<QueueHeader[]> {
    return readValues<QueueHeader>(tables.queues, this.#partition);
  }

  #saveCopy(tables: Tables, copy: Copy, headers: readonly QueueHeader[]): void {
    const stored = headers.find(({ clientId }) => clientId === copy.clientId);
    copy.save(tables, stored);
    if (stored && copy.hasLongerRecord && !stored.holdCause) {
      this.#foreignTimes.set(stored.clientId, stored.createdAtMillis);
    } else {
      this.#foreignTimes.delete(copy.clientId);
    }
  }

  async #runSave(action: (tables: Tables) => unknown): Promise<void> {
    let hasCommitted = false;
    try {
      await this.#database.runTransaction('readwrite', action);
      hasCommitted = true;
    } finally {
      for (const [clientId, copy] of this.#copies) {
        copy.finishSave(hasCommitted, this.isUnloading);
        if (copy.isFinished) {
          this.#copies.delete(clientId);
        }
      }
    }
  }

  /** Returns the ids of the copies that another page has moved, or an earlier holder has replaced. */
  async #findTakenQueues(tables: Tables): Promise<Set<string>> {
    const copies = [...this.#copies.values()];
    const isTaken = await Promise.all(
      copies.map(async ({ clientId, origin, isNewlyResumed }) => {
        let lockName = this.#locks.canExpire
          ? origin.lockName
          : await readMovedLockName(tables, clientId);
        if (isNewlyResumed && lockName !== undefined && lockName !== origin.lockName) {
          // That move was of another copy. The object deduplicates what both send.
          writeMovedLockName(tables, clientId, (lockName = origin.lockName));
        }
        return (
          lockName !== undefined &&
          (lockName !== origin.lockName || (await hasTombstone(tables, clientId)))
        );
      }),
    );
    return new Set(copies.filter((_, index) => isTaken[index]).map(({ clientId }) => clientId));
  }

  /** The new holder continues the stored writes. Those that it may lack are held as `unknown`. */
  #handleLostLocks(losses: ReadonlyMap<string, LockLoss>, takenIds: ReadonlySet<string>): void {
    this.#trackQueues();
    const copies = [...this.#copies.values()];
    const lost = copies.filter(
      ({ origin, clientId }) => losses.has(origin.lockName) || takenIds.has(clientId),
    );
    // The new holder has a resent write as held, and any pending queue may have it too.
    const hasResent = lost.some(({ hasUnsavedDecision }) => hasUnsavedDecision);
    const resending = copies.filter((copy) => hasResent && copy.isPending && !lost.includes(copy));
    const pending = lost.filter(({ isPending }) => isPending);
    pending.forEach(({ clientId, origin }) =>
      this.#foreignTimes.set(clientId, origin.createdAtMillis),
    );
    for (const [client, author] of this.#authors) {
      if (losses.has(author.lockName)) {
        author.lockName = createLockName();
        author.predecessorIds = author.predecessorIds.concat(
          pending.filter(({ sender }) => sender === client).map(({ clientId }) => clientId),
        );
      }
    }
    const remainders = [...lost, ...resending].map((copy) => {
      const isTaken =
        !copy.hasUnsavedDecision &&
        (takenIds.has(copy.clientId) || losses.get(copy.origin.lockName) === 'taken');
      if (!isTaken && lost.includes(copy)) {
        this.#replacedIds.add(copy.clientId);
      }
      const payloads = isTaken ? copy.listUnsavedPayloads() : copy.queue.listPayloads();
      const { queue } = WriteQueue.restore({
        ...copy.getState(),
        clientId: createRandomId(),
        writes: payloads.map((payload) => ({ payload })),
        holdCause: TAKEOVER_CAUSE,
        isShared: true,
      });
      const origin = { ...copy.origin, lockName: createLockName(), predecessorIds: [] };
      return {
        copy: new QueueCopy<QueueClient>(this.#partition, origin, queue),
        client: copy.sender,
      };
    });
    resending.forEach((copy) => this.#discarded.add(copy));
    this.#dropCopies([...lost, ...resending], TAKEOVER_CAUSE);
    for (const { copy, client } of remainders.filter(({ copy }) => copy.queue.size > 0)) {
      this.#addIdleCopy(copy);
      if (client !== undefined) {
        this.#handOverCopies(client, [copy], false);
      }
    }
    void this.#updateLocks();
  }

  #handOverCopies(client: QueueClient, copies: readonly Copy[], isFirstAdoption: boolean): void {
    const adopted = copies.filter(({ queue }) => queue.size > 0);
    if (adopted.length === 0 || !this.#authors.has(client)) {
      return;
    }
    const states = adopted.map((copy) => {
      const state = copy.getState();
      return { ...state, holdCause: state.holdCause ?? this.#findHoldCause(copy) };
    });
    client.adoptQueues(states, isFirstAdoption, () => {
      for (const queue of client.listQueues()) {
        const copy = adopted.find(({ clientId }) => clientId === queue.clientId);
        if (copy !== undefined) {
          [copy.queue, copy.sender] = [queue, client];
        }
      }
    });
  }

  #findHoldCause({ clientId, origin, queue, sender }: Copy): HoldCause | undefined {
    if (
      queue.generation === undefined &&
      precedesDeletion(this.#partition, origin.createdAtMillis)
    ) {
      return DELETION_CAUSE;
    }
    const hasEnded = !sender || this.#authors.get(sender)?.lockName !== origin.lockName;
    return hasEnded && isOvertaken(this.#partition, clientId, origin.createdAtMillis)
      ? OVERTAKEN_CAUSE
      : undefined;
  }

  #addIdleCopy(copy: Copy): void {
    this.#copies.set(copy.clientId, copy);
    this.#discardIds.set(copy, readItem(DISCARD_KEY_PREFIX + this.#partition));
  }

  #discardCopies(copies: readonly Copy[]): void {
    copies.forEach((copy) => this.#discarded.add(copy));
    this.#dropCopies(copies, DELETION_CAUSE);
  }

  #dropCopies(copies: readonly Copy[], cause: HoldCause): void {
    copies.forEach(({ clientId }) => this.#copies.delete(clientId));
    for (const client of new Set(copies.map(({ sender }) => sender))) {
      client?.dropQueues(
        copies.filter(({ sender }) => sender === client).map(({ queue }) => queue),
        cause,
      );
    }
  }

  #listCopies(client: QueueClient | undefined): Copy[] {
    return [...this.#copies.values()].filter(({ sender }) => sender === client);
  }

  #isPending(clientId: string): boolean {
    return this.#copies.get(clientId)?.isPending === true || this.#foreignTimes.has(clientId);
  }

  #isPendingElsewhere(clientId: string, client: QueueClient): boolean {
    const copy = this.#copies.get(clientId);
    return copy?.isPending ? copy.sender !== client : this.#foreignTimes.has(clientId);
  }

  /** Whether the queue `clientId` is pending, and older than `timeMillis`. */
  #precedes(clientId: string, timeMillis: number): boolean {
    const copy = this.#copies.get(clientId);
    const createdAtMillis = copy?.isPending
      ? copy.origin.createdAtMillis
      : this.#foreignTimes.get(clientId);
    return createdAtMillis !== undefined && createdAtMillis < timeMillis;
  }

  #getCopy({ clientId }: WriteQueue): Copy | undefined {
    if (!this.#copies.has(clientId)) {
      this.#trackQueues();
    }
    return this.#copies.get(clientId);
  }

  #hasUnsavedHoldChange(): boolean {
    return [...this.#copies.values()].some(
      (copy) => copy.hasUnsavedDecision || copy.hasUnsavedHold,
    );
  }

  async #readForeignHeaders(tables: Tables): Promise<QueueHeader[]> {
    const allHeaders = await readQueueHeaders(tables, this.#partition);
    const localIds = [...this.#copies.values(), ...this.#discarded].map(({ clientId }) => clientId);
    const headers = allHeaders.filter(({ clientId }) => !localIds.includes(clientId));
    this.#foreignHeaders = headers;
    this.#foreignTimes.clear();
    for (const header of allHeaders) {
      const { clientId, createdAtMillis, holdCause } = header;
      const isForeign =
        !localIds.includes(clientId) || this.#copies.get(clientId)?.isShorterThan(header);
      if (isForeign && !holdCause) {
        this.#foreignTimes.set(clientId, createdAtMillis);
      }
    }
    this.#forgetFinishedQueues();
    return headers;
  }

  #forgetFinishedQueues(): void {
    this.#releasedIds.forEach((id) => this.#isPending(id) || this.#releasedIds.delete(id));
    for (const author of this.#authors.values()) {
      author.predecessorIds = author.predecessorIds.filter((id) => this.#isPending(id));
    }
  }

  /** Returns those that may follow the queues `ownedIds`: all of one lock, or none. */
  #selectAdoptable<Queue extends OrderedQueue>(queues: Queue[], ownedIds: string[]): Queue[] {
    // A shorter copy does not stand for its record, which this page loads when the copy is finished.
    const completeIds = ownedIds.filter((id) => !this.#foreignTimes.has(id));
    const availableIds = [...completeIds, ...queues.map(({ clientId }) => clientId)];
    const blocked = queues.find(({ predecessorIds, createdAtMillis }) =>
      predecessorIds?.some(
        (id) => this.#precedes(id, createdAtMillis) && !availableIds.includes(id),
      ),
    );
    const others = queues.filter(({ lockName }) => lockName !== blocked?.lockName);
    return blocked === undefined ? queues : this.#selectAdoptable(others, ownedIds);
  }

  /** Adds a copy for each queue of a client that has got its first write. */
  #trackQueues(): void {
    for (const [client, { lockName, predecessorIds }] of this.#authors) {
      for (const queue of client.listQueues()) {
        if (queue.size > 0 && !this.#copies.has(queue.clientId)) {
          const times = Array.from(this.#copies.values(), ({ origin }) => origin.createdAtMillis);
          this.#lastCreatedAtMillis =
            Math.max(
              Date.now() - 1,
              this.#lastCreatedAtMillis,
              ...times,
              ...this.#foreignTimes.values(),
            ) + 1;
          const { configuredPrincipal } = client;
          // This copy replaces another tab's header, and must remain that of an ended client.
          const stored = this.#foreignHeaders.find(({ clientId }) => clientId === queue.clientId);
          const origin = {
            lockName: stored ? createLockName() : lockName,
            predecessorIds: stored ? (stored.predecessorIds ?? []) : predecessorIds,
            configuredPrincipal,
            createdAtMillis: stored?.createdAtMillis ?? this.#lastCreatedAtMillis,
          };
          const copy = new QueueCopy<QueueClient>(this.#partition, origin, queue);
          copy.sender = client;
          this.#copies.set(queue.clientId, copy);
          if (stored) {
            void this.#updateLocks();
          }
        }
      }
    }
  }

  /** The result rejects if the browser denies locks, which only {@link reserveLock} reports. */
  #updateLocks(): Promise<unknown> {
    const authors = [...this.#authors.values()];
    const names = new Set([
      ...this.#reservedLockNames,
      ...authors.map(({ lockName }) => lockName),
      ...[...this.#copies.values(), ...this.#discarded].map(({ origin }) => origin.lockName),
    ]);
    const runningNames = authors.map(({ lockName }) => lockName);
    const adopters = [...this.#copies.values()]
      .filter(({ isPending, origin }) => isPending && !runningNames.includes(origin.lockName))
      .flatMap(({ sender }) => sender ?? []);
    const isUnconnected = adopters.length > 0 && !adopters.some((client) => client.isConnected());
    const update = this.#locks.setHeldLocks(names, new Set(runningNames), isUnconnected);
    update.catch(() => undefined);
    return update;
  }
}
