import { isDeleted, loadDeletion, precedesDeletion, prepareWelcome } from './deletions.js';
import { Emitter } from './emitter.js';
import { Database, formatPartition, type Partition, type Tables } from './indexed-db.js';
import type { Mirror } from './mirror.js';
import { listUnsentObjects, type UnsentObject } from './queue-records.js';
import { Saver, type SaverClient } from './saver.js';
import {
  eraseMirrors,
  erasePrincipalMirrors,
  listPendingSignOuts,
  precedesRevocation,
  readMirrors,
  readSignOutId,
  recordPendingSignOut,
  recordRevocation,
  StoredMirror,
  type LoadedMirror,
} from './stored-mirror.js';
import type { EndedQueues } from './stored-queues.js';
import type { SendLimits, WriteQueue } from './write-queue.js';

const MIRROR_SAVE_DELAY_MILLIS = 500;
/** A client that starts without its predecessors makes them held, so `open` repeats a failed read. */
const OPEN_RETRY_MILLIS = { delay: 100, timeout: 500 };

export interface OfflineStoreOptions extends Partition {
  /**
   * Whether the mirrors are filled from the store before the object has admitted the client. By
   * default they are, until the last `ExpiringToken` with which they were synced expires.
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
export interface StoreSource extends Omit<
  SaverClient,
  'adoptsWrites' | 'saveMirrors' | 'finishMirrorSave'
> {
  restoreMirror(content: LoadedMirror): void;
}

/** Keeps one client's unanswered writes and mirrors in IndexedDB, through its page's {@link Saver}. */
export class OfflineStore extends Emitter<OfflineStoreEvents> {
  readonly principal: string;
  readonly #objectId: string;
  readonly #partition: string;
  readonly #adoptsWrites: boolean;
  readonly #saver: Saver;
  readonly #mirrors: StoredMirror[] = [];
  readonly #openedAtMillis = Date.now();
  #lockName = '';
  #endedQueues: EndedQueues;
  /** When the client last got a frame on an admitted socket, or else when the store was opened. */
  #admittedAtMillis = this.#openedAtMillis;
  #loadedMirrors: LoadedMirror[] = [];
  #client: SaverClient | undefined;
  #recordLiveGeneration: ReturnType<typeof prepareWelcome> | undefined;
  #mirrorErasure: 'none' | 'due' | 'running' = 'none';
  /** That of the last token with which the client was connected, as `Date.now()`. */
  #expiresAtMillis = 0;
  /** The first that this store has read. After another sign-out, it saves no mirror. */
  #signOutId: number | undefined;
  #failure: { error: unknown } | undefined;
  #mirrorTimer: ReturnType<typeof setTimeout> | undefined;

  private constructor(options: OfflineStoreOptions) {
    super();
    this.principal = options.principal;
    this.#objectId = `${options.type}/${options.name}`;
    this.#partition = formatPartition(options);
    this.#adoptsWrites = options.adoptsWrites ?? true;
    this.#saver = Saver.getSaver(this.#partition);
    this.#endedQueues = this.#adoptsWrites
      ? { unreadableAtMillis: this.#openedAtMillis }
      : { clientIds: [] };
  }

  /**
   * Loads the object's mirrors, and the writes that closed or crashed tabs have left. If IndexedDB
   * fails, the store starts with an {@link error}, and those writes are adopted when it recovers.
   */
  static async open(options: OfflineStoreOptions): Promise<OfflineStore> {
    if (typeof indexedDB === 'undefined') {
      throw new TypeError('OfflineStore needs a browser with IndexedDB');
    }
    const store = new OfflineStore(options);
    store.#lockName = await store.#saver.queues.reserveLock();
    for (let deadlineMillis; ;) {
      try {
        await store.#loadContent(options.loadsMirrors);
        return store;
      } catch (error) {
        deadlineMillis ??= performance.now() + OPEN_RETRY_MILLIS.timeout;
        if (performance.now() >= deadlineMillis) {
          store.#failure = { error };
          return store;
        }
      }
      await new Promise((resolve) => setTimeout(resolve, OPEN_RETRY_MILLIS.delay));
    }
  }

  /** Lists the objects for which `principal` has writes in this browser that are not confirmed. */
  static async listUnsentObjects(principal: string): Promise<UnsentObject[]> {
    await Saver.waitForLastSaves();
    const database = new Database();
    return database
      .runTransaction('readonly', (tables) => listUnsentObjects(tables, principal))
      .finally(() => database.close());
  }

  /** Deletes the object's pending and held writes, except those of clients that are running. */
  static async discardUnsentWrites(options: Partition): Promise<void> {
    await Saver.getSaver(formatPartition(options)).discardEndedQueues();
  }

  /** Deletes the mirrors of `principal`, whose clients must be closed, and keeps all writes. */
  static async eraseMirrors(principal: string): Promise<void> {
    recordPendingSignOut(principal);
    await Saver.waitForLastSaves();
    const database = new Database();
    await erasePrincipalMirrors(database, principal).finally(() => database.close());
  }

  /** Why the store is failing; undefined while it works. */
  get error(): unknown {
    return this.#failure?.error;
  }

  /** Saves the client's current state now. Resolves with whether all of it is on disk. */
  async flush(): Promise<boolean> {
    if (this.#client !== undefined) {
      this.#mirrors.forEach((mirror) => mirror.requestCheck());
      await this.#saver.saveAll();
      this.#reportFailure();
    }
    return this.#failure === undefined;
  }

  /** @internal Binds the store to its only client, and hands over what it has loaded. */
  attach(objectId: string, source: StoreSource): void {
    if (this.#client !== undefined || this.#objectId !== objectId) {
      throw new TypeError(`store must be opened for ${objectId}, and used by one client`);
    }
    this.#client = {
      ...source,
      adoptsWrites: this.#adoptsWrites,
      saveMirrors: (tables, includesContent) => this.#saveMirrors(tables, includesContent),
      finishMirrorSave: (hasCommitted) => this.#finishMirrorSave(hasCommitted),
      onSaved: () => {
        this.#reportFailure();
        source.onSaved();
      },
    };
    for (const content of this.#loadedMirrors.splice(0)) {
      if (!this.#mayBeDeleted(content.generation) && !this.#mayBeRevoked()) {
        this.#expiresAtMillis = content.expiresAtMillis ?? Infinity;
        source.restoreMirror(content);
      }
    }
    this.#saver.addClient(this.#client, this.#lockName, this.#endedQueues);
  }

  /** @internal */
  trackMirror(mirror: Mirror): void {
    this.#mirrors.push(new StoredMirror(mirror, this.#partition, () => this.#scheduleMirrorSave()));
  }

  /** @internal While true, none of the writes of `queue` is sent or counts as sent. */
  mustAdoptFirst(queue: WriteQueue, isOwnQueue: boolean): boolean {
    const { queues } = this.#saver;
    return (
      this.#client?.adoptsWrites === true &&
      (isOwnQueue
        ? queues.isWaiting(this.#client)
        : queue.isShared && queues.isQueueWaiting(this.#client, queue))
    );
  }

  /** @internal */
  getCreationTime(queue: WriteQueue): number {
    return this.#saver.queues.getCreationTime(queue);
  }

  /** @internal */
  recordOrder(queuesByString: readonly (readonly WriteQueue[])[]): void {
    if (this.#client !== undefined) {
      this.#saver.queues.recordOrder(this.#client, queuesByString);
    }
  }

  /** @internal */
  recordSuspension(queues: readonly WriteQueue[]): void {
    this.#saver.queues.recordSuspension(queues);
  }

  /** @internal */
  prepareSends(queue: WriteQueue): SendLimits | undefined {
    return this.#client && this.#saver.queues.prepareSends(this.#client, queue);
  }

  /**
   * @internal May close the client or hold its writes. It precedes {@link handleWelcome}, because
   * the client then forgets the generation by which a deletion in another tab is recognized.
   */
  checkWelcome(generation: number | undefined): void {
    this.#recordLiveGeneration?.(generation);
    this.#saver.applyErasures();
  }

  /** @internal */
  saveChangedQueues(): void {
    this.#saver.saveChangedQueues();
  }

  /** @internal */
  handleHello(): void {
    this.#recordLiveGeneration = prepareWelcome(this.#partition);
  }

  /** @internal */
  recordAdmission(): void {
    this.#admittedAtMillis = Date.now();
  }

  /** @internal */
  handleWelcome(): void {
    this.#saver.poll();
  }

  /** @internal The client is connected with a token that is valid for `remainingMillis`. */
  setTokenExpiry(remainingMillis: number): void {
    this.#expiresAtMillis = Date.now() + remainingMillis;
    this.#mirrors.forEach((mirror) => mirror.requestCheck());
    this.#scheduleMirrorSave();
  }

  /** @internal */
  requestMirrorErasure(): void {
    recordRevocation(this.#partition);
    this.#mirrorErasure = 'due';
    void this.#saver.saveAll();
  }

  /** @internal Leaves the client's queues to the next client, and saves its last state. */
  detach(isObjectDeleted: boolean): void {
    if (this.#client !== undefined) {
      this.#saver.removeClient(this.#client, isObjectDeleted);
    }
  }

  async #loadContent(loadsMirrors: boolean | undefined): Promise<void> {
    await this.#saver.prepareDatabase();
    await this.#saver.runTransaction((tables) =>
      Promise.all([this.#hasSignedOut(tables), loadDeletion(tables, this.#partition)]),
    );
    if (this.#adoptsWrites) {
      this.#endedQueues = { clientIds: await this.#saver.loadEndedQueues() };
    }
    if (loadsMirrors !== false && !listPendingSignOuts().includes(this.principal)) {
      this.#loadedMirrors = await this.#saver.runTransaction((tables) =>
        readMirrors(tables, this.#partition, loadsMirrors === true),
      );
    }
  }

  #scheduleMirrorSave(): void {
    this.#mirrorTimer ??= setTimeout(() => {
      this.#mirrorTimer = undefined;
      void this.#saver.requestSave();
    }, MIRROR_SAVE_DELAY_MILLIS);
  }

  async #saveMirrors(tables: Tables, includesContent: boolean): Promise<void> {
    if (this.#mirrorErasure === 'due') {
      this.#mirrorErasure = 'running';
      eraseMirrors(tables, this.#partition);
    }
    if (includesContent && !(await this.#hasSignedOut(tables))) {
      const getAccess = () => {
        const generation = this.#client?.getGeneration();
        return this.#mayBeDeleted(generation) || this.#mayBeRevoked()
          ? undefined
          : { generation, expiresAtMillis: this.#expiresAtMillis };
      };
      await Promise.all(this.#mirrors.map((mirror) => mirror.save(tables, getAccess)));
    }
  }

  #mayBeDeleted(generation: number | undefined): boolean {
    return generation === undefined
      ? precedesDeletion(this.#partition, this.#openedAtMillis)
      : isDeleted(this.#partition, generation);
  }

  /** A client that was offline when another one lost its access has a mirror from before that. */
  #mayBeRevoked(): boolean {
    return (
      !this.#client?.isConnected() && precedesRevocation(this.#partition, this.#admittedAtMillis)
    );
  }

  #finishMirrorSave(hasCommitted: boolean): boolean {
    if (this.#mirrorErasure === 'running') {
      this.#mirrorErasure = hasCommitted ? 'none' : 'due';
    }
    if (!hasCommitted) {
      this.#mirrors.forEach((mirror) => mirror.requestCheck());
    }
    return this.#mirrorErasure === 'due';
  }

  async #hasSignedOut(tables: Tables): Promise<boolean> {
    const signOutId = await readSignOutId(tables, this.principal);
    this.#signOutId ??= signOutId;
    // The id is 0 again after an eviction.
    return signOutId !== 0 && signOutId !== this.#signOutId;
  }

  #reportFailure(): void {
    const wasFailing = this.#failure !== undefined;
    this.#failure = this.#saver.failure;
    if (this.#failure !== undefined && !wasFailing) {
      this.emit('error', this.#failure.error);
    } else if (this.#failure === undefined && wasFailing) {
      this.emit('recovered', undefined);
    }
  }
}
