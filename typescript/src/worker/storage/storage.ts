import { callAsPromise, convertToString } from '../conversions.js';
import { runGatedIo, type InputGate } from '../input-gate.js';
import type { Section } from '../section.js';
import { SqlStorageCursor } from '../sql/cursor.js';
import { checkStackSpace } from '../stack-guard.js';
import { SyncKvStorage, type ListOptions } from './key-value.js';
import type { ObjectStore } from './object-store.js';
import { compareKeys } from './sorted-entries.js';

export interface StorageOptions {
  readonly hasAlarmHandler: () => boolean;
  readonly isAlarmDeletedWithAll: boolean;
}

function runInSavepoint<Value>(store: ObjectStore, action: () => Value): Value {
  store.openSavepoint();
  let value: Value;
  try {
    value = action();
  } catch (error) {
    store.rollBackSavepoint();
    throw error;
  }
  store.releaseSavepoint();
  return value;
}

/** The methods that storage and its transactions share. Each has its effect before it returns. */
class AsyncStorage {
  readonly #store: ObjectStore;
  readonly #options: StorageOptions;
  readonly kv: SyncKvStorage;

  constructor(store: ObjectStore, options: StorageOptions) {
    this.#store = store;
    this.#options = options;
    this.kv = new SyncKvStorage(store);
  }

  get(keys: unknown): Promise<unknown> {
    return this.run(() => {
      if (!Array.isArray(keys)) {
        return this.kv.get(keys);
      }
      const sortedKeys = keys.map(convertToString).sort(compareKeys);
      const entries = sortedKeys.map((key) => [key, this.kv.get(key)] as const);
      return new Map(entries.filter(([, value]) => value !== undefined));
    });
  }

  list(options?: ListOptions): Promise<Map<string, unknown>> {
    return this.run(() => new Map(this.kv.list(options)));
  }

  put(keyOrEntries: unknown, value?: unknown): Promise<void> {
    return this.run(() => {
      if (typeof keyOrEntries === 'object' && keyOrEntries !== null) {
        const entries = Object.entries(keyOrEntries).filter((entry) => entry[1] !== undefined);
        runInSavepoint(this.#store, () => entries.forEach((entry) => this.kv.put(...entry)));
      } else if (value === undefined) {
        throw new TypeError('put() called with undefined value.');
      } else {
        this.kv.put(keyOrEntries, value);
      }
    });
  }

  delete(keys: unknown): Promise<boolean | number> {
    return this.run(() =>
      Array.isArray(keys)
        ? runInSavepoint(this.#store, () => keys.filter((key) => this.kv.delete(key)).length)
        : this.kv.delete(keys),
    );
  }

  getAlarm(): Promise<number | null> {
    return this.run(() => this.#store.getAlarm() ?? null);
  }

  setAlarm(time: number | Date): Promise<void> {
    return this.run(() => {
      const timeMillis = Math.floor(Number(time));
      if (!(timeMillis > 0 && Number.isSafeInteger(timeMillis))) {
        throw new TypeError(`setAlarm() needs a time after 1970, but got ${String(time)}`);
      }
      if (!this.#options.hasAlarmHandler()) {
        throw new TypeError('setAlarm() needs a class with an alarm() handler');
      }
      this.#store.setAlarm(Math.max(timeMillis, Date.now()));
    });
  }

  deleteAlarm(): Promise<void> {
    return this.run(() => this.#store.setAlarm(undefined));
  }

  /**
   * Programs often do not await a write, so a refused one throws at once instead of rejecting:
   * otherwise they would confirm it.
   */
  protected run<Value>(action: () => Value): Promise<Value> {
    return Promise.resolve(action());
  }
}

class DurableObjectTransaction extends AsyncStorage {
  /** After `rolledBack`, the savepoint has only later writes, which stay as on Cloudflare. */
  state: 'open' | 'awaitingRollback' | 'rolledBack' | 'finished' = 'open';
  readonly #store: ObjectStore;
  readonly #section: Section;
  readonly #savepointCount: number;

  constructor(store: ObjectStore, options: StorageOptions, section: Section) {
    super(store, options);
    this.#store = store;
    this.#section = section;
    store.openSavepoint();
    this.#savepointCount = store.savepointCount;
  }

  /** Whether a rollback may undo the work of code outside the callback. */
  get hasForeignContent(): boolean {
    return this.#section.hasForeignAccess && this.#store.hasSavepointContent;
  }

  rollback(): void {
    if (this.state === 'open') {
      this.state = 'awaitingRollback';
      if (this.#store.savepointCount === this.#savepointCount && !this.hasForeignContent) {
        checkStackSpace();
        this.#store.rollBackSavepoint();
        this.#store.openSavepoint();
        this.state = 'rolledBack';
      }
    }
  }

  protected override run<Value>(action: () => Value): Promise<Value> {
    if (this.state !== 'open') {
      throw new Error('the transaction has ended');
    }
    return super.run(action);
  }
}

class SqlStorage {
  readonly Cursor = SqlStorageCursor;
  readonly #store: ObjectStore;

  constructor(store: ObjectStore) {
    this.#store = store;
  }

  get databaseSize(): number {
    return this.#store.getDatabaseBytes();
  }

  exec(sql: string, ...bindings: unknown[]): SqlStorageCursor {
    return new SqlStorageCursor(this.#store.executeSql(sql, bindings));
  }
}

/** Cloudflare's `DurableObjectStorage`. */
export class DurableObjectStorage extends AsyncStorage {
  readonly sql: SqlStorage;
  readonly #store: ObjectStore;
  readonly #gate: InputGate;
  readonly #options: StorageOptions;

  constructor(store: ObjectStore, gate: InputGate, options: StorageOptions) {
    super(store, options);
    this.sql = new SqlStorage(store);
    this.#store = store;
    this.#gate = gate;
    this.#options = options;
  }

  deleteAll(): Promise<void> {
    return this.run(() => {
      this.#store.deleteAll();
      if (this.#options.isAlarmDeletedWithAll) {
        this.#store.setAlarm(undefined);
      }
    });
  }

  sync(): Promise<void> {
    return runGatedIo(() => this.#gate.owner.waitForOutputGate());
  }

  transactionSync<Value>(action: () => Value): Value {
    return runInSavepoint(this.#store, action);
  }

  /** Nothing commits while `action` runs. Its exception does not abort the instance. */
  async transaction<Value>(
    action: (transaction: DurableObjectTransaction) => Promise<Value>,
  ): Promise<Value> {
    const { outcome } = await this.#gate.runExclusively('transaction', async (section) => {
      const transaction = new DurableObjectTransaction(this.#store, this.#options, section);
      const outcome = callAsPromise(() => action(transaction));
      await outcome.catch(
        () => transaction.state === 'open' && (transaction.state = 'awaitingRollback'),
      );
      await this.#gate.waitForNestedSections(section);
      if (transaction.state !== 'awaitingRollback') {
        this.#store.releaseSavepoint();
      } else if (transaction.hasForeignContent) {
        // Only the end of the instance keeps that code, and whatever awaits it, from succeeding.
        throw new Error('transaction() rolled back after code outside its callback had joined it');
      } else {
        this.#store.rollBackSavepoint();
      }
      transaction.state = 'finished';
      return { outcome };
    });
    return outcome;
  }
}
