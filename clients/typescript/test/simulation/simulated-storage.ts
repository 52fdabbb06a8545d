import { forceCloseDatabase, IDBFactory } from 'fake-indexeddb';
import { awaitRequest } from '../../src/indexed-db.js';

/**
 * `mirrorQuota`: only mirror entries do not fit. `mirrorCommit`: the same, but only the commit finds
 * out. `aborts`: some transactions abort midway.
 */
export type StorageFault =
  'none' | 'mirrorQuota' | 'mirrorCommit' | 'quota' | 'aborts' | 'unavailable';

export interface StorageContent {
  readonly version: number;
  readonly tables: { name: string; rows: { key: IDBValidKey; value: unknown }[] }[];
  readonly items: [key: string, value: string][];
}

interface TabState {
  hasEnded: boolean;
  /** Settles when the tab is resumed; undefined while it runs. */
  resumption?: Promise<void> | undefined;
  blocksCommits?: boolean;
}

/** One tab's access to the storage, which ends when the tab does. */
export interface TabStorage {
  readonly globals: { indexedDB: unknown; localStorage: unknown; navigator: unknown };
  /** Aborts the tab's transactions, and releases its locks. */
  endTab(): void;
  /**
   * Withholds the completion of the tab's transactions until the returned function is called. With
   * `blocksCommits`, those that begin meanwhile do not commit either, as in Chromium.
   */
  freezeTab: (options?: { blocksCommits: boolean }) => () => void;
}

/** An origin's IndexedDB, localStorage and Web Locks, with faults. */
export class SimulatedStorage {
  readonly factory = new IDBFactory();
  /** The durability of each transaction that may write. */
  readonly durabilities = new Set<IDBTransactionDurability | undefined>();
  persistenceRequestCount = 0;
  fault: StorageFault = 'none';
  isLocalStorageFull = false;
  /** False for an origin without TLS. */
  hasWebLocks = true;
  /** A larger write exceeds the quota of IndexedDB. */
  maxPayloadBytes = Infinity;
  /** Runs after a tab has removed an item from localStorage. */
  onItemRemoved: (() => void) | undefined;
  readonly #items = new Map<string, string>();
  /** The tab of each lock, connection and running transaction. */
  readonly #lockHolders = new Map<string, object>();
  readonly #connections = new Map<IDBDatabase, object>();
  readonly #transactions = new Map<IDBTransaction, object>();

  /** Deletes the database. An eviction closes its connections first; a page's own call does not. */
  deleteDatabase(isEviction: boolean, onDeleted: () => void = () => undefined): void {
    if (isEviction) {
      this.#closeConnections(() => true);
    }
    this.factory.deleteDatabase('tenure-client').onsuccess = onDeleted;
  }

  /** Fills an empty storage. */
  async writeContent({ version, tables, items }: StorageContent): Promise<void> {
    const request = this.factory.open('tenure-client', version);
    request.onupgradeneeded = () => {
      for (const { name, rows } of tables) {
        const table = request.result.createObjectStore(name);
        rows.forEach(({ key, value }) => table.put(value, key));
      }
    };
    (await awaitRequest(request)).close();
    items.forEach(([key, value]) => this.#items.set(key, value));
  }

  listItemKeys(): string[] {
    return [...this.#items.keys()];
  }

  clearLocalStorage(): void {
    this.#items.clear();
  }

  /**
   * Returns a function that restores the current items, as a crash before their removal or their
   * next value commits. That function returns the keys that it has changed.
   */
  snapshotLocalStorage(): () => string[] {
    const items = new Map(this.#items);
    return () => {
      const changed = [...items].filter(([key, value]) => this.#items.get(key) !== value);
      changed.forEach(([key, value]) => this.#items.set(key, value));
      return changed.map(([key]) => key);
    };
  }

  connectTab(): TabStorage {
    const tab: TabState = { hasEnded: false };
    const items = this.#items;
    const localStorage = {
      get length() {
        return items.size;
      },
      key: (index: number) => [...items.keys()][index] ?? null,
      getItem: (key: string) => this.#items.get(key) ?? null,
      removeItem: (key: string) => {
        if (!tab.hasEnded && this.#items.delete(key)) {
          this.onItemRemoved?.();
        }
      },
      setItem: (key: string, value: string) => {
        throwIf(tab.hasEnded || this.isLocalStorageFull, 'QuotaExceededError');
        this.#items.set(key, value);
      },
    };
    const open = (name: string, version: number) => {
      throwIf(tab.hasEnded || this.fault === 'unavailable', 'UnknownError');
      const request = this.factory.open(name, version);
      request.addEventListener('success', () => this.#injectFaults(request.result, tab));
      return request;
    };
    const request = async (
      name: string,
      options: LockOptions,
      action: (lock: unknown) => unknown,
    ) => {
      // A request with a timeout is granted only if the lock is free at the end of the wait.
      const delayMillis = options.signal && this.#lockHolders.has(name) ? 500 : 1;
      await new Promise((resolve) => setTimeout(resolve, delayMillis));
      if (this.#lockHolders.has(name) || tab.hasEnded) {
        throwIf(!options.ifAvailable, 'TimeoutError');
        return action(null);
      }
      this.#lockHolders.set(name, tab);
      await action({ name });
      return this.#lockHolders.get(name) === tab && this.#lockHolders.delete(name);
    };
    const query = () =>
      Promise.resolve({ held: Array.from(this.#lockHolders.keys(), (name) => ({ name })) });
    const storage = { persist: () => this.persistenceRequestCount++ };
    return {
      globals: {
        indexedDB: { open },
        localStorage,
        navigator: this.hasWebLocks ? { locks: { request, query }, storage } : {},
      },
      freezeTab: (options) => {
        tab.blocksCommits = options?.blocksCommits ?? false;
        let resolveResumption: () => void;
        tab.resumption = new Promise((resolve) => (resolveResumption = resolve));
        return () => {
          tab.resumption = undefined;
          resolveResumption();
        };
      },
      endTab: () => {
        tab.hasEnded = true;
        this.#closeConnections((owner) => owner === tab);
        this.#lockHolders.forEach((owner, name) => owner === tab && this.#lockHolders.delete(name));
      },
    };
  }

  #closeConnections(isSelected: (tab: object) => boolean): void {
    this.#transactions.forEach((tab, transaction) => isSelected(tab) && abort(transaction));
    for (const [connection, tab] of this.#connections) {
      if (isSelected(tab)) {
        this.#connections.delete(connection);
        forceCloseDatabase(connection as unknown as Parameters<typeof forceCloseDatabase>[0]);
      }
    }
  }

  #injectFaults(connection: IDBDatabase, tab: TabState): void {
    const beginTransaction = connection.transaction.bind(connection);
    const close = connection.close.bind(connection);
    this.#connections.set(connection, tab);
    connection.close = () => {
      this.#connections.delete(connection);
      close();
    };
    connection.transaction = (names, mode, options) => {
      throwIf(tab.hasEnded || this.fault === 'unavailable', 'UnknownError');
      const transaction = beginTransaction(names, mode, options);
      this.#transactions.set(transaction, tab);
      for (const event of ['complete', 'abort']) {
        transaction.addEventListener(event, () => this.#transactions.delete(transaction));
      }
      transaction.addEventListener('complete', (event) => {
        const { oncomplete } = transaction;
        if (tab.resumption !== undefined) {
          transaction.oncomplete = null;
          void tab.resumption.then(() => void oncomplete?.call(transaction, event));
        }
      });
      const delayCommit = () => {
        if (tab.blocksCommits && tab.resumption !== undefined) {
          transaction.objectStore('queues').count().onsuccess = delayCommit;
        }
      };
      delayCommit();
      if (mode === 'readwrite') {
        this.durabilities.add(options?.durability);
      }
      const writes = transaction.objectStore('writes');
      const putPayload = writes.put.bind(writes);
      writes.put = (payload: Uint8Array, key) => {
        throwIf(payload.length > this.maxPayloadBytes, 'QuotaExceededError');
        return putPayload(payload, key);
      };
      for (const name of { quota: names, mirrorQuota: ['entries'] }[this.fault as string] ?? []) {
        transaction.objectStore(name).put = () => {
          throw new DOMException('the disk is full', 'QuotaExceededError');
        };
      }
      if (this.fault === 'mirrorCommit') {
        const table = transaction.objectStore('mirrors');
        table.put = () =>
          Object.assign(table.count(), {
            onsuccess: () => abort(transaction),
          }) as IDBRequest<IDBValidKey>;
      }
      if (this.fault === 'aborts' && Math.random() < 0.5) {
        setTimeout(() => abort(transaction), Math.random() * 20);
      }
      return transaction;
    };
  }
}

function throwIf(condition: boolean, name: string): void {
  if (condition) {
    throw new DOMException(`simulated ${name}`, name);
  }
}

function abort(transaction: IDBTransaction): void {
  try {
    transaction.abort();
  } catch {
    // It has committed or aborted.
  }
}
