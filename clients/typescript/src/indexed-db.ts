const DATABASE_NAME = 'tenure-client';
/** Version 2 has the same tables. Its queues can be held, and a reader of version 1 would send them. */
const DATABASE_VERSION = 2;
const OPEN_TIMEOUT_MILLIS = 5000;
const TRANSACTION_TIMEOUT_MILLIS = 60_000;

/** The keys start with the partition, which names one principal's copy of one object. */
export interface Tables {
  /**
   * `[partition, clientId]`. String keys are outside every range of array keys, so earlier libraries
   * ignore them: `discarded/CLIENT_ID`, `lease/LOCK_NAME`, `moved/CLIENT_ID`, `permit` and
   * `tenure-client/deleted/TYPE/NAME`.
   */
  readonly queues: IDBObjectStore;
  /** `[partition, clientId, number]` */
  readonly writes: IDBObjectStore;
  /** `[partition, prefix]`, and `sign-out/PRINCIPAL` with the id of the last sign-out. */
  readonly mirrors: IDBObjectStore;
  /** `[partition, prefix, key]` */
  readonly entries: IDBObjectStore;
}

const TABLE_NAMES = ['queues', 'writes', 'mirrors', 'entries'] as const;

/** A connection that is opened on demand, and again after an error, an eviction or a deletion. */
export class Database {
  readonly #onConnectionLost: (isDeleted: boolean) => void;
  #connection: IDBDatabase | undefined;

  /** After `onConnectionLost`, the stored data may be gone. `isDeleted`: a page has asked for that. */
  constructor(onConnectionLost: (isDeleted: boolean) => void = () => undefined) {
    this.#onConnectionLost = onConnectionLost;
  }

  /** Without a connection, a deletion goes unnoticed. */
  get isConnected(): boolean {
    return this.#connection !== undefined;
  }

  /**
   * Runs `action` atomically, and resolves when the commit is on disk. It may await only its own
   * requests. Calls must not overlap.
   */
  async runTransaction<Value>(
    mode: IDBTransactionMode,
    action: (tables: Tables) => Promise<Value> | Value,
  ): Promise<Value> {
    try {
      if (this.#connection === undefined) {
        this.#connection = await openConnection();
        this.#connection.onversionchange = this.#connection.onclose = (event: Event) => {
          this.close();
          this.#onConnectionLost('newVersion' in event && event.newVersion === null);
        };
      }
      return await runTransaction(this.#connection, mode, action);
    } catch (error) {
      this.close();
      throw error;
    }
  }

  close(): void {
    this.#connection?.close();
    this.#connection = undefined;
  }
}

function openConnection(): Promise<IDBDatabase> {
  const request = indexedDB.open(DATABASE_NAME, DATABASE_VERSION);
  request.onupgradeneeded = ({ oldVersion }) => {
    if (oldVersion === 0) {
      TABLE_NAMES.forEach((name) => request.result.createObjectStore(name));
    } else if (request.transaction !== null) {
      markQueuesSent(request.transaction.objectStore('queues'));
    }
  };
  const connection = awaitRequest(request);
  return new Promise((resolve, reject) => {
    // A frozen tab blocks an upgrade or a deletion, and every later request waits behind that.
    const timer = setTimeout(() => {
      reject(new Error(`IndexedDB did not open in ${OPEN_TIMEOUT_MILLIS} ms`));
      connection.then((lateConnection) => lateConnection.close(), reject);
    }, OPEN_TIMEOUT_MILLIS);
    void connection.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/** A running client of version 1 continues to send after the upgrade, and cannot record that. */
function markQueuesSent(queues: IDBObjectStore): void {
  const request = queues.openCursor();
  request.onsuccess = () => {
    const cursor = request.result;
    if (cursor !== null) {
      const header = cursor.value as { firstSentAtMillis?: number };
      cursor.update({ ...header, firstSentAtMillis: header.firstSentAtMillis ?? Date.now() });
      cursor.continue();
    }
  };
}

export function awaitRequest<Value>(request: IDBRequest<Value>): Promise<Value> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error('an IndexedDB request failed'));
  });
}

async function runTransaction<Value>(
  connection: IDBDatabase,
  mode: IDBTransactionMode,
  action: (tables: Tables) => Promise<Value> | Value,
): Promise<Value> {
  const transaction = connection.transaction(TABLE_NAMES, mode, { durability: 'strict' });
  const abortTransaction = () => {
    try {
      transaction.abort();
    } catch {
      // It is already committing or aborted, and `commit` reports which.
    }
  };
  const timer = setTimeout(abortTransaction, TRANSACTION_TIMEOUT_MILLIS);
  const commit = new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error ?? new Error('the transaction aborted'));
  }).finally(() => clearTimeout(timer));
  const runAction = async () => {
    try {
      return await action({
        queues: transaction.objectStore('queues'),
        writes: transaction.objectStore('writes'),
        mirrors: transaction.objectStore('mirrors'),
        entries: transaction.objectStore('entries'),
      });
    } catch (error) {
      // Otherwise the requests before the exception would commit.
      abortTransaction();
      throw error;
    }
  };
  return (await Promise.all([runAction(), commit]))[0];
}

export function readValue<Value>(
  table: IDBObjectStore,
  key: IDBValidKey,
): Promise<Value | undefined> {
  return awaitRequest(table.get(key) as IDBRequest<Value | undefined>);
}

/** Returns the keys that start with `prefix`, in order. */
export async function readKeys(table: IDBObjectStore, ...prefix: string[]): Promise<string[][]> {
  return (await awaitRequest(table.getAllKeys(createPrefixRange(...prefix)))) as string[][];
}

/** Returns the values whose keys start with `prefix`, in the order of the keys. */
export function readValues<Value>(table: IDBObjectStore, ...prefix: string[]): Promise<Value[]> {
  return awaitRequest(table.getAll(createPrefixRange(...prefix)) as IDBRequest<Value[]>);
}

/** Returns the range of the keys that start with `prefix`. An array sorts after any other part. */
export function createPrefixRange(...prefix: string[]): IDBKeyRange {
  return IDBKeyRange.bound(prefix, [...prefix, []]);
}

/** Names one principal's copy of one object. */
export interface Partition {
  readonly type: string;
  readonly name: string;
  /** The name that the object's access rule gives to the user of the client's tokens. */
  readonly principal: string;
}

export function formatPartition({ principal, type, name }: Partition): string {
  return JSON.stringify([principal, type, name]);
}

export function parsePartition(partition: string): Partition {
  const [principal, type, name] = JSON.parse(partition) as [string, string, string];
  return { principal, type, name };
}
