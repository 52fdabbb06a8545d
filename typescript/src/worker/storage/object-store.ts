import { checkSize, MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES } from '../limits.js';
import type { Operation } from '../protocol.js';
import { Database, TransactionLostError } from '../sql/database.js';
import { PAGE_KEY_PREFIX, PageFile } from '../sql/page-file.js';
import type { QueryResult } from '../sql/statement.js';
import { checkStackSpace } from '../stack-guard.js';
import { SortedEntries } from './sorted-entries.js';

/** The most that the node adds to the size of a write. */
const OPERATION_OVERHEAD_BYTES = 16;

export interface StoreOwner {
  /** Runs before each write, and throws if the instance may not write. */
  prepareWrite(): void;
  abort(error: unknown): void;
}

interface Savepoint {
  readonly undoActions: (() => void)[];
  readonly operationCount: number;
  readonly byteCount: number;
}

/**
 * The worker's copy of an object's keys, alarm and database, and their uncommitted changes.
 *
 * Invariant: the node's state equals this one once it has applied {@link takeOperations}.
 */
export class ObjectStore {
  readonly #owner: StoreOwner;
  readonly #entries = new SortedEntries();
  readonly #file = new PageFile((operation) => this.#operations.push(operation));
  readonly #savepoints: Savepoint[] = [];
  #database: Database | undefined;
  #alarmMillis: number | undefined;
  #isAlarmRunning = false;
  #operations: Operation[] = [];
  #byteCount = 0;
  #isClosed = false;

  constructor(owner: StoreOwner, entries: [string, Uint8Array][], alarmMillis: number | undefined) {
    this.#owner = owner;
    this.#alarmMillis = alarmMillis;
    for (const [key, value] of entries) {
      if (key.startsWith(PAGE_KEY_PREFIX)) {
        this.#file.loadPage(key, value);
      } else {
        this.#entries.set(key, value);
      }
    }
  }

  get hasSavepoint(): boolean {
    return this.#savepoints.length > 0;
  }

  get hasChanges(): boolean {
    return this.#operations.length > 0 || this.#database?.hasTransaction === true;
  }

  get(key: string): Uint8Array | undefined {
    return this.#entries.get(key);
  }

  list(...range: Parameters<SortedEntries['list']>): Iterable<[string, Uint8Array]> {
    return this.#entries.list(...range);
  }

  /** If `value` is the old value followed by `suffix`, only `suffix` is logged. */
  put(key: string, value: Uint8Array, suffix?: Uint8Array): void {
    checkSize('the value', value, MAX_VALUE_BYTES);
    const logged = suffix ?? value;
    this.#record([suffix ? 'append' : 'put', key, logged], Buffer.byteLength(key) + logged.length);
    this.#rememberEntry(key);
    this.#entries.set(key, value);
  }

  delete(key: string): boolean {
    if (this.#entries.get(key) === undefined) {
      return false;
    }
    this.#record(['delete', key], Buffer.byteLength(key));
    this.#rememberEntry(key);
    this.#entries.delete(key);
    return true;
  }

  /** Deletes the keys and the database. */
  deleteAll(): void {
    if (this.hasSavepoint) {
      throw new Error('Cannot call deleteAll() within a transaction');
    }
    this.#record(['deleteRange', '', null], 0);
    this.#entries.clear();
    this.#closeDatabase();
    this.#file.truncate(0);
  }

  /** A running alarm stays stored until it succeeds, but is not visible. */
  getAlarm(): number | undefined {
    return this.#isAlarmRunning ? undefined : this.#alarmMillis;
  }

  setAlarm(timeMillis: number | undefined): void {
    const [oldMillis, wasRunning] = [this.#alarmMillis, this.#isAlarmRunning];
    if (timeMillis !== undefined || oldMillis !== undefined) {
      this.#record(timeMillis === undefined ? ['deleteAlarm'] : ['setAlarm', timeMillis], 0);
    }
    this.#savepoints.at(-1)?.undoActions.push(() => {
      [this.#alarmMillis, this.#isAlarmRunning] = [oldMillis, wasRunning];
    });
    [this.#alarmMillis, this.#isAlarmRunning] = [timeMillis, false];
  }

  /** Runs `handler` if the alarm is set for `timeMillis`, and then deletes it unless it has changed. */
  async runAlarm(timeMillis: number, handler: () => unknown): Promise<void> {
    if (timeMillis !== this.#alarmMillis) {
      return;
    }
    this.#isAlarmRunning = true;
    try {
      await handler();
      if (this.getAlarm() === undefined) {
        this.setAlarm(undefined);
      }
    } finally {
      this.#isAlarmRunning = false;
    }
  }

  executeSql(sql: string, bindings: readonly unknown[]): QueryResult {
    this.#owner.prepareWrite();
    try {
      const hasOtherWrites = this.#operations.length > 0;
      return this.#getDatabase().execute(sql, bindings, this.#savepoints.length, hasOtherWrites);
    } catch (error) {
      if (error instanceof TransactionLostError) {
        this.#owner.abort(error);
      }
      throw error;
    }
  }

  getDatabaseBytes(): number {
    return this.#getDatabase().getByteCount();
  }

  openSavepoint(): void {
    checkStackSpace();
    const operationCount = this.#operations.length;
    this.#savepoints.push({ undoActions: [], operationCount, byteCount: this.#byteCount });
  }

  releaseSavepoint(): void {
    this.#database?.releaseSavepoint(this.#savepoints.length);
    const savepoint = this.#savepoints.pop();
    savepoint?.undoActions.forEach((undo) => this.#savepoints.at(-1)?.undoActions.push(undo));
  }

  rollBackSavepoint(): void {
    this.#database?.rollBackSavepoint(this.#savepoints.length);
    const savepoint = this.#savepoints.pop();
    if (savepoint !== undefined) {
      savepoint.undoActions.reverse().forEach((undo) => undo());
      this.#operations.length = savepoint.operationCount;
      this.#byteCount = savepoint.byteCount;
    }
  }

  /** Ends the transaction, which has no savepoint. After an exception, the store is unusable. */
  takeOperations(): Operation[] {
    this.#database?.commit();
    const operations = this.#operations;
    this.#operations = [];
    this.#byteCount = 0;
    return operations;
  }

  close(): void {
    this.#isClosed = true;
    this.#closeDatabase();
  }

  #getDatabase(): Database {
    if (this.#isClosed) {
      throw new Error('the database of a discarded instance cannot be used');
    }
    return (this.#database ??= new Database(this.#file));
  }

  #closeDatabase(): void {
    this.#database?.close();
    this.#database = undefined;
  }

  #record(operation: Operation, payloadBytes: number): void {
    checkStackSpace();
    this.#owner.prepareWrite();
    const byteCount = this.#byteCount + payloadBytes + OPERATION_OVERHEAD_BYTES;
    if (byteCount > MAX_TRANSACTION_BYTES) {
      throw new RangeError(
        `a transaction would write ${byteCount} bytes, but the limit is ${MAX_TRANSACTION_BYTES}; ` +
          'await storage.sync() to start another',
      );
    }
    this.#byteCount = byteCount;
    this.#operations.push(operation);
  }

  #rememberEntry(key: string): void {
    if (this.hasSavepoint) {
      const value = this.#entries.get(key);
      this.#savepoints
        .at(-1)
        ?.undoActions.push(() =>
          value ? this.#entries.set(key, value) : this.#entries.delete(key),
        );
    }
  }
}
