import {
  hasDeletions,
  hasUnsavedDeletion,
  isDeleted,
  loadDeletion,
  recordDeletion,
  saveDeletion,
} from './deletions.js';
import { Database, type Tables } from './indexed-db.js';
import { QueueLeases } from './queue-leases.js';
import { WebLocks, type QueueLocks } from './queue-locks.js';
import { eraseDeletedQueues, obtainPermitId } from './queue-records.js';
import { completeSignOuts, eraseVoidMirrors, hasRevocations } from './stored-mirror.js';
import { StoredQueues, type EndedQueues, type QueueClient } from './stored-queues.js';

const POLL_INTERVAL_MILLIS = { opening: 50, waiting: 250, running: 1000 };
/** How long the writes that `open` has loaded are kept for the page's next client. */
const RESERVATION_MILLIS = 3000;
const PAGE_EVENT_TYPES = typeof addEventListener === 'function' ? ['pagehide', 'pageshow'] : [];
const RETRY_DELAY_MILLIS = { min: 250, max: 10_000 };

/** A client with its store. */
export interface SaverClient extends QueueClient {
  readonly adoptsWrites: boolean;
  getGeneration(): number | undefined;
  closeAsDeleted(): void;
  /** Writes the changes of the mirrors. Without `includesContent`, it only erases. */
  saveMirrors(tables: Tables, includesContent: boolean): Promise<void>;
  /** Follows each transaction of a save. Returns whether an erasure is still due. */
  finishMirrorSave(hasCommitted: boolean): boolean;
  /** The saver's `failure` may have changed, and writes that waited for it may be sent. */
  onSaved(): void;
}

/**
 * Does all of a page's work in the database for one partition, whichever clients come and go.
 *
 * Invariant: one task runs at a time. Unless saves are failing, a transaction saves the queues and
 * the mirrors together, so after a crash a saved edit is still pending or in the mirror.
 */
export class Saver {
  static readonly #savers = new Map<string, Saver>();

  readonly queues: StoredQueues;
  failure: { error: unknown } | undefined;
  readonly #partition: string;
  readonly #database = new Database((isDeleted) => this.#handleConnectionLost(isDeleted));
  readonly #locks: QueueLocks;
  readonly #clients = new Set<SaverClient>();
  /** The closed clients whose mirrors await their last save. */
  readonly #closedClients = new Set<SaverClient>();
  #lastTask: Promise<unknown> = Promise.resolve();
  #queuedSave: Promise<boolean> | undefined;
  #hasNewDeletion = false;
  #permitId = '';
  #reservedUntilMillis = 0;
  #retryDelayMillis = RETRY_DELAY_MILLIS.min;
  #isRetryDue = false;
  #hasRequestedPersistence = false;
  readonly #handlePageTransition = ({ type }: Event) => {
    this.queues.isUnloading = type === 'pagehide';
    if (!this.queues.isUnloading) {
      this.queues.deleteUnsavedHeaders();
    }
    this.saveChangedQueues();
  };
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  #pollTimer: ReturnType<typeof setTimeout> | undefined;

  private constructor(partition: string) {
    this.#partition = partition;
    this.#locks =
      'locks' in navigator ? new WebLocks() : new QueueLeases(partition, this.#database);
    this.queues = new StoredQueues(partition, this.#database, this.#locks);
  }

  static getSaver(partition: string): Saver {
    const saver = Saver.#savers.get(partition) ?? new Saver(partition);
    Saver.#savers.set(partition, saver);
    return saver;
  }

  /** The database lacks the last writes of a closed client until its last save has run. */
  static async waitForLastSaves(): Promise<void> {
    const savers = [...Saver.#savers.values()].filter(
      (saver) => saver.#closedClients.size > 0 || saver.queues.hasIdleQueues,
    );
    await Promise.all(savers.map((saver) => saver.saveAll()));
  }

  runTransaction<Value>(action: (tables: Tables) => Promise<Value>): Promise<Value> {
    return this.#enqueueTask(() => this.#database.runTransaction('readonly', action));
  }

  /** Completes the erasures that any page has begun. */
  prepareDatabase(): Promise<void> {
    return this.#enqueueTask(async () => {
      await completeSignOuts(this.#database);
      this.#permitId = await obtainPermitId(this.#database);
      this.#hasNewDeletion ||= hasDeletions() || hasRevocations();
      await this.#eraseVoidData();
    });
  }

  /** Loads the writes of ended clients. Returns the ids of those that are in other pages. */
  async loadEndedQueues(ignoresOrder = false): Promise<string[]> {
    const sinceMillis = Date.now();
    const deadlineMillis = performance.now() + this.#locks.detectionMillis;
    for (;;) {
      const isLastAttempt = performance.now() >= deadlineMillis;
      const endedIds = await this.#enqueueTask(async () => {
        const headers = await this.queues.loadQueues(ignoresOrder);
        this.#reservedUntilMillis = performance.now() + RESERVATION_MILLIS;
        const lockNames = headers.map(({ lockName }) => lockName);
        const runningNames = await this.#locks.selectRunning(lockNames, sinceMillis);
        return headers.flatMap(({ clientId, lockName }) =>
          runningNames.includes(lockName) ? [] : clientId,
        );
      });
      if (endedIds.length === 0 || isLastAttempt) {
        return endedIds;
      }
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS.opening));
    }
  }

  async discardEndedQueues(): Promise<void> {
    // Other pages discard their idle queues while this one waits for their locks.
    this.queues.discardIdleQueues();
    await this.loadEndedQueues(true);
    this.queues.discardIdleQueues();
    await this.#enqueueTask(() => this.queues.eraseDiscarded());
  }

  addClient(client: SaverClient, lockName: string, ended: EndedQueues): void {
    this.#clients.add(client);
    PAGE_EVENT_TYPES.forEach((type) => addEventListener(type, this.#handlePageTransition));
    this.queues.addClient(client, lockName, ended, client.adoptsWrites);
    if (client.adoptsWrites) {
      if (performance.now() >= this.#reservedUntilMillis) {
        void this.#enqueueTask(() => this.#adoptQueues([client]));
      }
      this.#reservedUntilMillis = 0;
    }
    void this.saveAll();
  }

  removeClient(client: SaverClient, isObjectDeleted: boolean): void {
    if (isObjectDeleted) {
      recordDeletion(this.#partition, client.getGeneration());
      this.#hasNewDeletion = true;
    }
    this.#clients.delete(client);
    this.#closedClients.add(client);
    this.queues.removeClient(client, isObjectDeleted);
    void this.saveAll();
  }

  saveChangedQueues(): void {
    if (this.queues.isUnloading) {
      this.queues.recordUnsavedWrites(this.#permitId);
    }
    if (this.#queuedSave === undefined && this.queues.needsSave()) {
      void this.requestSave();
    }
  }

  /** Resolves with whether everything is saved. */
  requestSave(): Promise<boolean> {
    return (this.#queuedSave ??= this.#enqueueTask(() => this.#save()));
  }

  /** Requests a save that includes the mirrors even if saves are failing. */
  saveAll(): Promise<boolean> {
    clearTimeout(this.#retryTimer);
    this.#retryTimer = undefined;
    this.#isRetryDue = true;
    return this.requestSave();
  }

  /** Gives the writes of ended clients to the connected ones, and applies other pages' erasures. */
  poll(): void {
    void this.#enqueueTask(async () => {
      clearTimeout(this.#pollTimer);
      this.#pollTimer = undefined;
      this.applyErasures();
      const clients = [...this.#clients];
      await this.#adoptQueues(
        clients.filter((client) => client.adoptsWrites && client.isConnected()),
      );
      if (
        hasUnsavedDeletion(this.#partition) ||
        (this.#locks.isFenceDue
          ? !this.queues.isEmpty
          : this.queues.hasDiscardedQueues || this.queues.needsSave())
      ) {
        void this.requestSave();
      }
    });
  }

  /** Applies what other pages have recorded about the clients and queues of this one. */
  applyErasures(): void {
    [...this.#clients]
      .filter((client) => isDeleted(this.#partition, client.getGeneration()))
      .forEach((client) => client.closeAsDeleted());
    this.queues.discardVoidQueues();
    this.queues.holdAmbiguousQueues();
  }

  get #hasWork(): boolean {
    return (
      this.#clients.size + this.#closedClients.size > 0 ||
      !this.queues.isEmpty ||
      hasUnsavedDeletion(this.#partition)
    );
  }

  #enqueueTask<Value>(task: () => Promise<Value>): Promise<Value> {
    const result = this.#lastTask.then(task);
    const finishTask = () => this.#updateResources(this.#lastTask === lastTask);
    const lastTask: Promise<void> = result.then(finishTask, finishTask);
    this.#lastTask = lastTask;
    return result;
  }

  /** A saver without clients and queues keeps no lock, timer, listener or connection. */
  #updateResources(isLastTask: boolean): void {
    if (performance.now() >= this.#reservedUntilMillis) {
      this.queues.releaseIdleQueues();
    }
    this.queues.renewLocks();
    if (this.#hasWork) {
      const isWaiting =
        this.queues.hasIdleQueues ||
        [...this.#clients].some((client) => this.queues.isWaiting(client));
      const intervalMillis = POLL_INTERVAL_MILLIS[isWaiting ? 'waiting' : 'running'];
      this.#pollTimer ??= setTimeout(() => this.poll(), intervalMillis);
    } else if (isLastTask) {
      PAGE_EVENT_TYPES.forEach((type) => removeEventListener(type, this.#handlePageTransition));
      this.queues.isUnloading = false;
      this.#database.close();
    }
  }

  #handleConnectionLost(isDatabaseDeleted: boolean): void {
    if (isDatabaseDeleted) {
      // This is a sign-out, which the last save of a closed client would undo.
      this.#closedClients.clear();
      this.queues.forgetIdleQueues();
    }
    void this.requestSave();
  }

  async #adoptQueues(clients: readonly SaverClient[]): Promise<void> {
    if (clients.length === 0) {
      return;
    }
    if (clients.some((client) => client.isConnected() && this.queues.isWaiting(client))) {
      await this.queues
        .takeOverFrozenQueues()
        .catch((error: unknown) => this.#recordFailure(error));
    }
    await this.queues.loadQueues().catch((error: unknown) => this.#recordFailure(error));
    for (const client of clients) {
      const isWaiting = this.queues.isWaiting(client);
      if (isWaiting || performance.now() >= this.#reservedUntilMillis) {
        this.queues.handOverQueues(client, isWaiting);
      }
      client.onSaved();
    }
  }

  /** Has its own transactions, which a full quota does not abort. */
  async #eraseVoidData(): Promise<void> {
    if (this.#hasNewDeletion) {
      this.#hasNewDeletion = false;
      await this.#database.runTransaction('readwrite', eraseDeletedData).catch((error: unknown) => {
        this.#hasNewDeletion = true;
        throw error;
      });
    }
    await this.queues.eraseDiscarded();
    if (hasUnsavedDeletion(this.#partition)) {
      // Other pages can save the data again until this commits. A poll repeats it after a failure.
      await this.#database
        .runTransaction('readwrite', async (tables) => {
          await saveDeletion(tables, this.#partition);
          await eraseDeletedData(tables);
        })
        .catch(() => undefined);
    }
  }

  async #save(): Promise<boolean> {
    this.applyErasures();
    this.#queuedSave = undefined;
    const clients = [...this.#clients, ...this.#closedClients];
    const hasWork = this.#hasWork || this.#hasNewDeletion;
    // The mirrors may be what exceeds the quota, so a failing store saves the writes without them.
    const includesMirrors = this.failure === undefined || this.#isRetryDue;
    this.#isRetryDue = false;
    const isComplete = !hasWork || (includesMirrors && (await this.#trySave(true)));
    if (isComplete) {
      this.failure = undefined;
      this.#retryDelayMillis = RETRY_DELAY_MILLIS.min;
    }
    if (!isComplete && !(await this.#trySave(false))) {
      const error = this.failure?.error;
      const isQuotaFull = error instanceof DOMException && error.name === 'QuotaExceededError';
      await this.queues.handleFailedSave(isQuotaFull);
    } else if (!this.queues.isEmpty && !this.#hasRequestedPersistence) {
      this.#hasRequestedPersistence = true;
      void requestPersistence();
    }
    await completeSignOuts(this.#database);
    clients.forEach((client) => client.onSaved());
    return isComplete;
  }

  async #trySave(includesMirrors: boolean): Promise<boolean> {
    const closedClients = [...this.#closedClients];
    const clients = [...this.#clients, ...closedClients];
    // Without a connection, a sign-out by the deletion of the database goes unnoticed.
    const skippedClients = this.#database.isConnected ? [] : closedClients;
    let hasCommitted = false;
    try {
      await this.#eraseVoidData();
      const saveMirrors = async (tables: Tables) => {
        for (const client of clients) {
          await client.saveMirrors(tables, includesMirrors && !skippedClients.includes(client));
        }
      };
      const applyDeletion = async (tables: Tables) => {
        await loadDeletion(tables, this.#partition);
        this.applyErasures();
      };
      await this.queues.save(applyDeletion, saveMirrors);
      await this.queues.eraseDiscarded();
      hasCommitted = true;
    } catch (error) {
      this.#recordFailure(error);
    }
    for (const client of clients) {
      if (!client.finishMirrorSave(hasCommitted) && closedClients.includes(client)) {
        this.#closedClients.delete(client);
      }
    }
    return hasCommitted;
  }

  #recordFailure(error: unknown): void {
    this.failure = { error };
    if (this.#retryTimer === undefined) {
      this.#retryTimer = setTimeout(() => void this.saveAll(), this.#retryDelayMillis);
      this.#retryDelayMillis = Math.min(2 * this.#retryDelayMillis, RETRY_DELAY_MILLIS.max);
    }
  }
}

function eraseDeletedData(tables: Tables): Promise<unknown> {
  return Promise.all([eraseVoidMirrors(tables), eraseDeletedQueues(tables)]);
}

/** Asks the browser not to evict the origin's data. It may refuse, or ask the user. */
async function requestPersistence(): Promise<void> {
  try {
    await navigator.storage.persist();
  } catch {
    // A worker has no `persist`, and a page without TLS has no `storage`.
  }
}
