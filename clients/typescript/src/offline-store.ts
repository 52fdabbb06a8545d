import { Emitter } from './emitter.js';
import { EndedQueues, listLockNames } from './ended-queues.js';
import { Database, formatPartition, type Partition, type Tables } from './indexed-db.js';
import type { Mirror, MirrorContent } from './mirror.js';
import { precedesDeletion, type Position } from './position.js';
import { listHeldLocks, QueueLocks } from './queue-locks.js';
import {
  deleteQueueRecord,
  discardCorrections,
  listUnsentObjects,
  readQueueHeaders,
  readQueueRecord,
  type QueueHeader,
  type QueueRecord,
  type UnsentObject,
} from './queue-records.js';
import {
  completeSignOuts,
  eraseMirrors,
  erasePrincipalMirrors,
  listPendingSignOuts,
  readDeletedEpochs,
  readMirrors,
  readSignOutId,
  recordDeletedEpoch,
  recordPendingSignOut,
  StoredMirror,
} from './stored-mirror.js';
import { StoredQueues, type AdoptedRecord, type QueueSource } from './stored-queues.js';
import type { QueueState, SendLimits, WriteQueue } from './write-queue.js';

const MIRROR_SAVE_DELAY_MILLIS = 500;
const ADOPTION_INTERVAL_MILLIS = 1000;
const PREDECESSOR_INTERVAL_MILLIS = 250;
/** How long a store without a client keeps its loaded writes from a connected client. */
const UNUSED_STORE_TIMEOUT_MILLIS = 3000;
const PAGE_EVENT_TYPES = typeof addEventListener === 'function' ? ['pagehide', 'pageshow'] : [];
const RETRY_DELAY_MILLIS = { min: 250, max: 10_000 };

export interface OfflineStoreOptions extends Partition {
  /**
   * Whether the mirrors are filled from the store before the object has admitted the client. Default
   * true. Pass false if the user is known to have lost access, as with an expired token.
   */
  readonly loadsMirrors?: boolean;
  /**
   * Whether the client continues the writes of ended clients. Default true. Pass false if its token
   * may not write: the object would reject them, and a rejection is final.
   */
  readonly adoptsWrites?: boolean;
}

export interface OfflineStoreEvents {
  /** The store has begun to fail, as on a full disk. The client continues, and the store retries. */
  error: unknown;
  /** After an `error`, everything is saved again. */
  recovered: undefined;
}

/** What a store needs from its client. */
export interface StoreSource extends QueueSource {
  isConnected(): boolean;
  restoreMirror(content: MirrorContent): void;
  /**
   * Continues the queues of ended clients. Calls `onAdded` before any event or Send for them.
   * `isFirstAdoption`: the client has sent no write yet, and its own may build on theirs.
   */
  adoptQueues(states: readonly QueueState[], isFirstAdoption: boolean, onAdded: () => void): void;
  /** Writes that waited for the store may be sent. */
  onSaved(): void;
}

/**
 * `mirrors`: this principal's. `object`: every principal's mirrors, and this one's writes except
 * those that another store has, and that may be for a reused name.
 */
export type Erasure = 'mirrors' | 'object';

/**
 * Keeps one client's unanswered writes and mirrors in IndexedDB.
 *
 * Invariant: one task runs at a time. Unless the store is failing, a transaction saves the queues
 * and the mirrors together, so after a crash a saved edit is still pending or in the mirror. Writes
 * are adopted only from clients that have ended, in the order that `ended-queues.ts` states.
 */
export class OfflineStore extends Emitter<OfflineStoreEvents> {
  /** This page's stores that have a client, including the detached ones. */
  static readonly #usedStores = new Set<OfflineStore>();
  /** This page's stores whose client has closed, until their last save has succeeded. */
  static readonly #detachedStores = new Set<OfflineStore>();
  /** This page's stores that have loaded writes, and have no client yet. */
  static readonly #unusedStores = new Set<OfflineStore>();
  /** This page's last task of {@link #runAfterEarlierLoads}, by partition, until it has ended. */
  static readonly #lastLoads = new Map<string, Promise<unknown>>();

  readonly principal: string;
  readonly #objectId: string;
  readonly #partition: string;
  readonly #adoptsWrites: boolean;
  readonly #database = new Database((isDeleted) => this.#handleConnectionLost(isDeleted));
  readonly #locks = new QueueLocks();
  readonly #queues: StoredQueues;
  readonly #endedQueues: EndedQueues;
  /** Each connected client that adopts writes holds a lock with this prefix. */
  readonly #adopterLockPrefix: string;
  readonly #mirrors: StoredMirror[] = [];
  #loadedRecords: QueueRecord[] = [];
  #loadedMirrors: MirrorContent[] = [];
  #source: StoreSource | undefined;
  #state: 'open' | 'attached' | 'detached' = 'open';
  #lastTask = Promise.resolve();
  /** The last saves of the clients that closed earlier, whose queues an adopter must see too. */
  #earlierSaves: Promise<void>[] = [];
  #isSaveQueued = false;
  /** The client's predecessors that may be pending, and that it has not adopted. */
  #predecessorIds: string[] = [];
  /** {@link #readLastNumbers} before the client existed, and so before a deletion that it sees. */
  #initialNumbers = new Map<string, number>();
  /** Recorded before `open`. A mirror in one of them is of a restored object or another cluster. */
  #initialDeletedEpochs: number[] = [];
  #erasure: Erasure | undefined;
  /** The first that this store has read. After another sign-out, it saves no mirror. */
  #signOutId: number | undefined;
  #failure: { error: unknown } | undefined;
  #retryDelayMillis = RETRY_DELAY_MILLIS.min;
  #isRetryDue = false;
  #hasRequestedPersistence = false;
  /** From `pagehide` on, no transaction may complete, unless the back-forward cache restores the page. */
  #isUnloading = false;
  readonly #handlePageTransition = ({ type }: Event) => {
    this.#isUnloading = type === 'pagehide';
    if (!this.#isUnloading) {
      this.#queues.deleteUnsavedHeaders();
    }
    this.#recordUnsavedWrites();
  };
  #mirrorTimer: ReturnType<typeof setTimeout> | undefined;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  #adoptionTimer: ReturnType<typeof setTimeout> | undefined;
  #unusedTimer: ReturnType<typeof setTimeout> | undefined;

  private constructor(options: OfflineStoreOptions) {
    super();
    if (!globalThis.isSecureContext) {
      throw new TypeError('OfflineStore needs a browser page on HTTPS or localhost');
    }
    this.principal = options.principal;
    this.#objectId = `${options.type}/${options.name}`;
    this.#partition = formatPartition(options);
    this.#adoptsWrites = options.adoptsWrites ?? true;
    this.#queues = new StoredQueues(this.#partition);
    this.#endedQueues = new EndedQueues(this.#partition, this.#database, this.#locks, (clientId) =>
      [...OfflineStore.#usedStores].some((store) => store.#queues.hasPendingQueue(clientId)),
    );
    this.#adopterLockPrefix = `tenure-client/adopter/${this.#partition}/`;
  }

  /**
   * Loads the object's mirrors, and the writes that closed or crashed tabs have left. If IndexedDB
   * fails, the store starts with an {@link error}, and those writes are adopted when it recovers.
   */
  static async open(options: OfflineStoreOptions): Promise<OfflineStore> {
    const store = new OfflineStore(options);
    await store.#locks.acquireIfFree(store.#queues.lockName);
    await OfflineStore.#waitForLastSaves();
    await completeSignOuts(store.#database);
    try {
      await store.#database.runTransaction('readonly', async (tables) => {
        await store.#hasSignedOut(tables);
        const headers = await readQueueHeaders(tables, store.#partition);
        store.#initialNumbers = await store.#readLastNumbers(tables, headers);
        store.#initialDeletedEpochs = await readDeletedEpochs(tables, store.#partition);
      });
      if (store.#adoptsWrites) {
        await store.#runAfterEarlierLoads(async () =>
          store.#setLoadedRecords(await store.#takeRecords('acquireAfterReload')),
        );
      }
      if ((options.loadsMirrors ?? true) && !listPendingSignOuts().includes(store.principal)) {
        store.#loadedMirrors = await store.#database.runTransaction('readonly', (tables) =>
          readMirrors(tables, store.#partition),
        );
      }
    } catch (error) {
      store.#recordFailure(error);
    }
    return store;
  }

  /** Lists the objects for which `principal` has writes in this browser that are not confirmed. */
  static async listUnsentObjects(principal: string): Promise<UnsentObject[]> {
    await OfflineStore.#waitForLastSaves();
    const database = new Database();
    return database
      .runTransaction('readonly', (tables) => listUnsentObjects(tables, principal))
      .finally(() => database.close());
  }

  /** Deletes the object's pending and held writes, except those of clients that are running. */
  static async discardUnsentWrites(options: Partition): Promise<void> {
    const store = new OfflineStore(options);
    await OfflineStore.#waitForLastSaves();
    await OfflineStore.#dropUnsavedQueues(store.#partition);
    try {
      const records = await store.#runAfterEarlierLoads(() =>
        store.#endedQueues.takeRecords('acquireAfterReload', 'ignoreOrder'),
      );
      const clientIds = store.#claimLoadedRecords(records).map(({ header }) => header.clientId);
      await store.#database.runTransaction('readwrite', (tables) =>
        clientIds.forEach((clientId) => deleteQueueRecord(tables, store.#partition, clientId)),
      );
      await discardCorrections(store.#database, clientIds);
    } finally {
      store.#releaseResources();
    }
  }

  /** Deletes the mirrors of `principal`, whose clients must be closed, and keeps all writes. */
  static async eraseMirrors(principal: string): Promise<void> {
    recordPendingSignOut(principal);
    await OfflineStore.#waitForLastSaves();
    const database = new Database();
    await erasePrincipalMirrors(database, principal).finally(() => database.close());
  }

  /** The database lacks the last writes of a closed client until its last save has run. */
  static async #waitForLastSaves(): Promise<void> {
    await Promise.all(Array.from(OfflineStore.#detachedStores, (store) => store.flush()));
  }

  /** Makes the closed clients that cannot save their queues release them. */
  static async #dropUnsavedQueues(partition: string): Promise<void> {
    for (const store of [...OfflineStore.#detachedStores]) {
      if (store.#partition === partition) {
        store.#enqueueTask(() => {
          store.#queues.dropQueues();
          store.#locks.releaseLocks();
        });
        await store.#lastTask;
      }
    }
  }

  /** Why the store is failing; undefined while it works. */
  get error(): unknown {
    return this.#failure?.error;
  }

  /** Saves the client's current state now. Resolves with whether all of it is on disk. */
  async flush(): Promise<boolean> {
    if (this.#state === 'attached') {
      this.#mirrors.forEach((mirror) => mirror.requestCheck());
    }
    this.#retrySave();
    await this.#lastTask;
    return this.#failure === undefined;
  }

  /** @internal Binds the store to its only client, and hands over what it has loaded. */
  attach(objectId: string, source: StoreSource): void {
    if (this.#state !== 'open' || this.#objectId !== objectId) {
      throw new TypeError(`store must be opened for ${objectId}, and used by one client`);
    }
    this.#state = 'attached';
    this.#source = source;
    OfflineStore.#usedStores.add(this);
    PAGE_EVENT_TYPES.forEach((type) => addEventListener(type, this.#handlePageTransition));
    this.#loadedMirrors.splice(0).forEach((content) => source.restoreMirror(content));
    const records = this.#claimLoadedRecords();
    this.#endedQueues.markResumed(records);
    this.#handOverRecords(source, records, true);
    this.#setPredecessorIds(this.#endedQueues.listEndedIds());
    if (this.#failure !== undefined) {
      this.#retrySave();
    }
  }

  /** @internal */
  trackMirror(mirror: Mirror): void {
    const scheduleSave = () => {
      this.#mirrorTimer ??= setTimeout(() => this.requestSave(), MIRROR_SAVE_DELAY_MILLIS);
    };
    this.#mirrors.push(new StoredMirror(mirror, this.#partition, scheduleSave));
  }

  /** @internal While true, none of the client's own writes is sent or counts as sent. */
  get mustAdoptFirst(): boolean {
    return this.#adoptsWrites && this.#predecessorIds.length > 0;
  }

  /** @internal */
  getSendLimits(queue: WriteQueue): SendLimits {
    return this.#queues.getSendLimits(queue);
  }

  /** @internal */
  saveChangedQueues(): void {
    this.#recordUnsavedWrites();
    if (!this.#isSaveQueued && this.#queues.needsSave(this.#source?.listQueues() ?? [])) {
      this.requestSave();
    }
  }

  /** @internal */
  requestSave(): void {
    clearTimeout(this.#mirrorTimer);
    this.#mirrorTimer = undefined;
    if (this.#source !== undefined && !this.#isSaveQueued) {
      this.#isSaveQueued = true;
      this.#enqueueTask((source) => this.#save(source));
    }
  }

  /** @internal */
  requestErasure(erasure: Erasure): void {
    this.#erasure = erasure;
    this.#retrySave();
  }

  /** @internal Adopts the writes of ended clients, now and for as long as the client is connected. */
  startAdoption(): void {
    this.#enqueueTask(async (source) => {
      clearTimeout(this.#adoptionTimer);
      const adopterLockName = this.#adopterLockPrefix + this.#queues.lockName;
      if (!this.#adoptsWrites || !source.isConnected()) {
        this.#locks.releaseLocks([adopterLockName]);
        return;
      }
      const isFirstAdoption = this.mustAdoptFirst;
      if (isFirstAdoption) {
        await OfflineStore.#waitForLastSaves();
      }
      const takenRecords = await this.#locks
        .acquireIfFree(adopterLockName)
        .then(() => this.#takeRecords('acquireIfFree', this.#listUnsavedStores()))
        .catch((error: unknown) => this.#recordFailure(error));
      if (this.#state !== 'attached') {
        this.#locks.releaseLocks(listLockNames(takenRecords ?? []));
        return;
      }
      // After a failed read, an unused store's records may be ones that were erased since.
      const records =
        takenRecords && isFirstAdoption
          ? this.#claimLoadedRecords(takenRecords)
          : (takenRecords ?? []);
      this.#adoptionTimer = setTimeout(
        () => this.startAdoption(),
        isFirstAdoption ? PREDECESSOR_INTERVAL_MILLIS : ADOPTION_INTERVAL_MILLIS,
      );
      const adoptedRecords = takenRecords ? this.#mergeUnsavedQueues(records) : records;
      if (adoptedRecords.length > 0) {
        this.#handOverRecords(source, adoptedRecords, isFirstAdoption);
      }
      if (isFirstAdoption) {
        // A client whose database cannot be read keeps sending.
        this.#setPredecessorIds(
          takenRecords ? this.#predecessorIds.filter((id) => this.#endedQueues.isPending(id)) : [],
        );
        source.onSaved();
      }
    });
  }

  /** @internal Saves the client's last state, retrying if necessary, and then releases its queues. */
  detach(): void {
    this.#state = 'detached';
    this.#earlierSaves = Array.from(OfflineStore.#detachedStores, (store) => store.#lastTask);
    OfflineStore.#detachedStores.add(this);
    this.#endedQueues.addEndedIds(this.#listOwnedIds(), 'local');
    this.#retrySave();
  }

  #recordUnsavedWrites(): void {
    if (this.#isUnloading && this.#source !== undefined) {
      this.#queues.recordUnsavedWrites(this.#source, this.#predecessorIds);
    }
  }

  #listOwnedIds(): string[] {
    return this.#queues.listClientIds(this.#source?.listQueues() ?? []);
  }

  #setPredecessorIds(clientIds: readonly string[]): void {
    const ownedIds = this.#listOwnedIds();
    this.#predecessorIds = clientIds.filter((id) => !ownedIds.includes(id));
  }

  #handleConnectionLost(isDeleted: boolean): void {
    if (isDeleted && this.#state === 'detached') {
      // This is a sign-out, which a queued save would undo.
      this.#releaseResources();
    } else {
      this.requestSave();
    }
  }

  #enqueueTask(task: (source: StoreSource) => Promise<void> | void): void {
    this.#lastTask = this.#lastTask.then(() => this.#source && task(this.#source));
  }

  /** A store that is still loading has locks, but no records that another store could claim. */
  async #runAfterEarlierLoads<Value>(task: () => Promise<Value>): Promise<Value> {
    const lastLoads = OfflineStore.#lastLoads;
    const load = (lastLoads.get(this.#partition) ?? Promise.resolve()).then(task, task);
    lastLoads.set(this.#partition, load);
    try {
      return await load;
    } finally {
      if (lastLoads.get(this.#partition) === load) {
        lastLoads.delete(this.#partition);
      }
    }
  }

  /** The records may have predecessors among the queues of this store and of `unsavedStores`. */
  async #takeRecords(
    method: 'acquireIfFree' | 'acquireAfterReload',
    unsavedStores: readonly OfflineStore[] = [],
  ): Promise<QueueRecord[]> {
    const savedIds = OfflineStore.#detachedStores.size > 0 ? [] : this.#endedQueues.listEndedIds();
    const ownedIds = [this, ...unsavedStores].flatMap((store) => store.#listOwnedIds());
    const records = await this.#endedQueues.takeRecords(method, ownedIds);
    this.#endedQueues.pruneEndedIds(savedIds);
    return records;
  }

  #setLoadedRecords(records: QueueRecord[]): void {
    this.#loadedRecords = records;
    clearTimeout(this.#unusedTimer);
    if (records.length > 0) {
      OfflineStore.#unusedStores.add(this);
      this.#unusedTimer = setTimeout(
        () => void this.#offerLoadedRecords(),
        UNUSED_STORE_TIMEOUT_MILLIS,
      );
    } else {
      OfflineStore.#unusedStores.delete(this);
    }
  }

  /** Releases them if a connected client of any page would adopt them. */
  async #offerLoadedRecords(): Promise<void> {
    const heldNames = await listHeldLocks().catch(() => []);
    if (heldNames.some((name) => name.startsWith(this.#adopterLockPrefix))) {
      this.#locks.releaseLocks(listLockNames(this.#loadedRecords.splice(0)));
    }
    this.#setLoadedRecords(this.#loadedRecords);
  }

  /** Includes those that other stores of this page have locked, which may never get a client. */
  #claimLoadedRecords(records = this.#loadedRecords): QueueRecord[] {
    this.#setLoadedRecords([]);
    for (const other of OfflineStore.#unusedStores) {
      // A part of a store's records may lack its predecessors.
      const isClaimable =
        this.#erasure === 'object'
          ? other.#partition === this.#partition
          : other.#loadedRecords.every(({ header }) => this.#endedQueues.isStored(header.clientId));
      if (isClaimable) {
        for (const name of listLockNames(other.#loadedRecords)) {
          other.#locks.transferLock(name, this.#locks);
        }
        records.push(...other.#loadedRecords);
        other.#setLoadedRecords([]);
      }
    }
    return records.sort(compareCreationTimes);
  }

  /** Returns the stores of this page's closed clients whose queues can be adopted from memory. */
  #listUnsavedStores(): OfflineStore[] {
    return [...OfflineStore.#detachedStores].filter(
      (other) =>
        other.#partition === this.#partition &&
        other.#failure !== undefined &&
        other.#erasure !== 'object' &&
        !other.#isUnloading &&
        other.#queues.isTransferable,
    );
  }

  /**
   * Adds the queues that closed clients cannot save: only sending frees a full quota. They are
   * selected together with `storedRecords`, because either may have predecessors among the others.
   */
  #mergeUnsavedQueues(storedRecords: readonly QueueRecord[]): AdoptedRecord[] {
    const others = this.#listUnsavedStores();
    const unsavedHeaders = others.flatMap((other) =>
      other.#listOwnedIds().map((clientId) => ({
        clientId,
        lockName: other.#queues.lockName,
        predecessorIds: other.#predecessorIds,
      })),
    );
    const headers = [...storedRecords.map(({ header }) => header), ...unsavedHeaders];
    const lockNames = this.#endedQueues
      .selectAdoptable(headers, this.#listOwnedIds())
      .map(({ lockName }) => lockName);
    const blocked = storedRecords.filter(({ header }) => !lockNames.includes(header.lockName));
    this.#locks.releaseLocks(listLockNames(blocked));
    const records: AdoptedRecord[] = storedRecords.filter((record) => !blocked.includes(record));
    for (const other of others) {
      if (lockNames.includes(other.#queues.lockName) && other.#source !== undefined) {
        records.push(...other.#queues.transferQueues(other.#source));
        other.#locks.releaseLocks([other.#adopterLockPrefix + other.#queues.lockName]);
        other.#locks.transferAllLocks(this.#locks);
      }
    }
    return records.sort(compareCreationTimes);
  }

  #handOverRecords(
    source: StoreSource,
    records: readonly AdoptedRecord[],
    isFirstAdoption: boolean,
  ): void {
    source.adoptQueues(
      records.map(({ state }) => state),
      isFirstAdoption,
      () => this.#queues.addRecords(records, source.listQueues()),
    );
  }

  async #save(source: StoreSource): Promise<void> {
    this.#isSaveQueued = false;
    const isLastSave = this.#state === 'detached';
    // The mirrors may be what exceeds the quota, so a failing store saves the writes without them.
    const includesMirrors = this.#failure === undefined || this.#isRetryDue;
    this.#isRetryDue = false;
    const isComplete = includesMirrors && (await this.#trySave(source, true));
    const hasSavedQueues = isComplete || (await this.#trySave(source, false));
    if (!hasSavedQueues) {
      await this.#freeQuota();
      this.#queues.correctCopies(source);
    } else if (!this.#queues.isEmpty && !this.#hasRequestedPersistence) {
      this.#hasRequestedPersistence = true;
      void requestPersistence();
    }
    if (isComplete && this.#failure !== undefined) {
      this.#failure = undefined;
      this.#retryDelayMillis = RETRY_DELAY_MILLIS.min;
      this.emit('recovered', undefined);
    }
    await completeSignOuts(this.#database);
    const hasUnsavedState =
      !hasSavedQueues && (!this.#queues.isEmpty || this.#erasure !== undefined);
    if (isLastSave && !hasUnsavedState) {
      await Promise.all(this.#earlierSaves);
      this.#releaseResources();
    }
    source.onSaved();
  }

  async #trySave(source: StoreSource, includesMirrors: boolean): Promise<boolean> {
    const mayHaveSignedOut = this.#state === 'detached' && !this.#database.isConnected;
    const mirrors = includesMirrors && !mayHaveSignedOut ? this.#mirrors : [];
    const erasure = this.#erasure;
    // No later save may store a deleted object's writes again.
    this.#erasure = erasure === 'object' ? erasure : undefined;
    let endedRecords: QueueRecord[] = [];
    try {
      if (erasure === 'object') {
        // The page may be navigating, so no lock request precedes the first transaction.
        endedRecords = this.#claimLoadedRecords([]);
        const headers = await this.#eraseObject(source.getPosition());
        // A full quota aborts this transaction, and must not prevent the erasure.
        await this.#database
          .runTransaction('readwrite', (tables) =>
            recordDeletedEpoch(tables, this.#partition, source.getPosition()),
          )
          .catch(() => undefined);
        const records = await this.#endedQueues.takeRecords('acquireIfFree', 'ignoreOrder');
        endedRecords.push(...this.#claimLoadedRecords(records));
        headers.push(...(await this.#eraseObject(source.getPosition())));
        // A running client can add writes to its queue, which a tombstone would void.
        const heldNames = await listHeldLocks();
        const erasedIds = headers
          .filter(
            ({ clientId, lockName }) =>
              !heldNames.includes(lockName) ||
              this.#locks.hasLock(lockName) ||
              this.#endedQueues.isMarked(clientId),
          )
          .map(({ clientId }) => clientId);
        await discardCorrections(this.#database, erasedIds);
      } else {
        let decidedIds: string[] = [];
        await this.#database.runTransaction('readwrite', async (tables) => {
          decidedIds = await this.#queues.save(tables, source, this.#predecessorIds);
          if (erasure !== undefined) {
            await eraseMirrors(tables, this.#partition, false);
          }
          if (mirrors.length > 0 && !(await this.#hasSignedOut(tables))) {
            const deletedEpochs = (await readDeletedEpochs(tables, this.#partition)).filter(
              (epoch) => !this.#initialDeletedEpochs.includes(epoch),
            );
            await Promise.all(mirrors.map((mirror) => mirror.save(tables, deletedEpochs)));
          }
        });
        // If the tombstones exceed the quota, `finishSave` still deletes the corrections.
        await discardCorrections(this.#database, decidedIds).catch(() => undefined);
      }
    } catch (error) {
      this.#erasure ??= erasure;
      this.#locks.releaseLocks(listLockNames(endedRecords));
      this.#queues.finishSave(false);
      mirrors.forEach((mirror) => mirror.requestCheck());
      this.#recordFailure(error);
      return false;
    }
    this.#queues.finishSave(true, this.#isUnloading);
    return true;
  }

  /** A full quota aborts each transaction with a put, so the deletions get their own. */
  async #freeQuota(): Promise<void> {
    const isQuotaFull =
      this.error instanceof DOMException && this.error.name === 'QuotaExceededError';
    if (isQuotaFull && this.#queues.hasAnsweredCopies) {
      const hasCommitted = await this.#database
        .runTransaction('readwrite', (tables) => this.#queues.deleteAnsweredCopies(tables))
        .then(
          () => true,
          () => false,
        );
      this.#queues.finishSave(hasCommitted, this.#isUnloading);
    }
  }

  /**
   * Deletes the mirrors and queues of an object that was deleted after `lastPosition`, and returns
   * the deleted headers. A queue under another store's lock stays if it may be for a reused name.
   */
  #eraseObject(lastPosition: Position): Promise<QueueHeader[]> {
    return this.#database.runTransaction('readwrite', async (tables) => {
      const [headers, deletedEpochs] = await Promise.all([
        readQueueHeaders(tables, this.#partition),
        readDeletedEpochs(tables, this.#partition),
        eraseMirrors(tables, this.#partition, true),
      ]);
      // A queue that was stored after an earlier erasure may have inherited its position.
      const isRepeated = deletedEpochs.includes(lastPosition.epoch);
      const marked = headers.filter(({ clientId }) => this.#endedQueues.isMarked(clientId));
      const lastNumbers = await this.#readLastNumbers(tables, marked);
      const erased = headers.filter(
        ({ clientId, lockName, position }) =>
          this.#locks.hasLock(lockName) ||
          (position.sequence > 0
            ? !isRepeated && precedesDeletion(position, lastPosition)
            : lastNumbers.has(clientId) &&
              lastNumbers.get(clientId) === this.#initialNumbers.get(clientId)),
      );
      erased.forEach(({ clientId }) => deleteQueueRecord(tables, this.#partition, clientId));
      return erased;
    });
  }

  /** Returns the number of the last write of each queue without a position, by client id. */
  async #readLastNumbers(tables: Tables, headers: QueueHeader[]): Promise<Map<string, number>> {
    const records = await Promise.all(
      headers
        .filter(({ position }) => position.sequence === 0)
        .map((header) => readQueueRecord(tables, this.#partition, header)),
    );
    return new Map(records.map(({ header, corrected }) => [header.clientId, corrected.lastNumber]));
  }

  async #hasSignedOut(tables: Tables): Promise<boolean> {
    const signOutId = await readSignOutId(tables, this.principal);
    this.#signOutId ??= signOutId;
    // The id is 0 again after an eviction.
    return signOutId !== 0 && signOutId !== this.#signOutId;
  }

  #recordFailure(error: unknown): void {
    if (this.#retryTimer === undefined) {
      this.#retryTimer = setTimeout(() => this.#retrySave(), this.#retryDelayMillis);
      this.#retryDelayMillis = Math.min(2 * this.#retryDelayMillis, RETRY_DELAY_MILLIS.max);
    }
    const isFirstFailure = this.#failure === undefined;
    this.#failure = { error };
    if (isFirstFailure) {
      this.emit('error', error);
    }
  }

  /** Requests a save that includes the mirrors even if the store is failing. */
  #retrySave(): void {
    clearTimeout(this.#retryTimer);
    this.#retryTimer = undefined;
    this.#isRetryDue = true;
    this.requestSave();
  }

  #releaseResources(): void {
    this.#source = undefined;
    PAGE_EVENT_TYPES.forEach((type) => removeEventListener(type, this.#handlePageTransition));
    OfflineStore.#usedStores.delete(this);
    OfflineStore.#detachedStores.delete(this);
    [this.#mirrorTimer, this.#retryTimer, this.#adoptionTimer].forEach(clearTimeout);
    this.#database.close();
    this.#locks.releaseLocks();
  }
}

function compareCreationTimes(left: AdoptedRecord, right: AdoptedRecord): number {
  return left.header.createdAtMillis - right.header.createdAtMillis;
}

/** Asks the browser not to evict the origin's data. It may refuse, or ask the user. */
async function requestPersistence(): Promise<void> {
  try {
    await navigator.storage.persist();
  } catch {
    // A worker has no `persist`.
  }
}
