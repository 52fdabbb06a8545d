import {
  checkSize,
  MAX_OUTPUT_BYTES,
  MAX_PAYLOAD_BYTES,
  MAX_TRANSACTION_BYTES,
  MAX_VALUE_BYTES,
  MEMORY_LIMIT_MESSAGE,
} from '../limits.js';
import type { MessageOperation, Operation } from '../protocol.js';
import { RefusedError } from '../refused-error.js';
import { Database, TransactionLostError } from '../sql/database.js';
import { PAGE_BYTES, PAGE_KEY_PREFIX, PageFile } from '../sql/page-file.js';
import type { QueryResult } from '../sql/statement.js';
import { checkStackSpace } from '../stack-guard.js';
import { getKeyBytes, SortedEntries } from './sorted-entries.js';

/** The most that the node adds to the size of a write. */
const OPERATION_OVERHEAD_BYTES = 16;

/** The most that the node adds to the size of a message to one socket. */
const OUTPUT_OVERHEAD_BYTES = 64;
const EXEMPT_OUTPUT_OVERHEAD_BYTES = 65_536 * OUTPUT_OVERHEAD_BYTES;
const STORED_PAGE_BYTES = getKeyBytes(`${PAGE_KEY_PREFIX}00000000`) + PAGE_BYTES;

/** What the node estimates for an entry in a worker, besides its stored size. */
const ENTRY_MEMORY_BYTES = 200;
const PAGE_MEMORY_BYTES = STORED_PAGE_BYTES + ENTRY_MEMORY_BYTES;
/** Covers the node's estimate for an instance, and lets the limit of the file change in steps. */
const MEMORY_STEP_BYTES = 256 * PAGE_MEMORY_BYTES;

/** The integrity check of a smaller database takes a few milliseconds, and is part of its first use. */
const MIN_SEPARATE_CHECK_BYTES = 256 << 10;

/** Stored, because it must outlast a hibernation. It belongs to the sockets, and not to storage. */
export const AUTO_RESPONSE_KEY = '\0autoResponse';

export interface StoreOwner {
  /** Runs before each read and write, and throws if the running code may not use the store. */
  prepareAccess(): void;
  /** Throws, and ends the instance, if the running code may not write. */
  recordWrite(): void;
  abort(error: unknown): void;
}

interface Savepoint {
  readonly undoActions: (() => void)[];
  readonly operationCount: number;
  readonly byteCount: number;
  readonly writeCount: number;
  readonly outputBytes: number;
  readonly outputCount: number;
  /** Whether it spans a handler, whose rollback after a write also ends the instance. */
  readonly isHandler: boolean;
}

/**
 * The worker's copy of an object's keys, alarm and database, and its uncommitted transaction: the
 * writes and the output in program order, which a savepoint rolls back together.
 *
 * Invariant: the node's state equals this one once it has applied {@link takeOperations}.
 */
export class ObjectStore {
  readonly #owner: StoreOwner;
  readonly #entries = new SortedEntries();
  readonly #file = new PageFile((operation) => this.#pageOperations.push(operation));
  readonly #savepoints: Savepoint[] = [];
  #database: Database | undefined;
  #alarmMillis: number | undefined;
  #isAlarmRunning = false;
  #operations: Operation[] = [];
  /** SQLite writes its pages when it commits. */
  #pageOperations: Operation[] = [];
  /** Follows the last deletion of all keys. Later would make pages look like a write after a close. */
  #pageOperationIndex = 0;
  #byteCount = 0;
  #writeCount = 0;
  #outputBytes = 0;
  #outputCount = 0;
  /** The transaction's latest message to plain sockets. */
  #plainMessage: MessageOperation | undefined;
  readonly #maxStateBytes: number;
  readonly #maxMemoryBytes: number;
  /** Counted on demand. */
  #storedPageCount: number | undefined;
  /** Stays above zero if a stack overflow interrupts a write. */
  #unappliedWriteCount = 0;
  #isClosed = false;

  constructor(
    owner: StoreOwner,
    entries: [string, Uint8Array][],
    alarmMillis: number | undefined,
    maxStateBytes = Infinity,
    maxMemoryBytes = Infinity,
  ) {
    this.#owner = owner;
    this.#maxStateBytes = maxStateBytes;
    this.#maxMemoryBytes = maxMemoryBytes - MEMORY_STEP_BYTES;
    this.#alarmMillis = alarmMillis;
    for (const [key, value] of entries) {
      if (key.startsWith(PAGE_KEY_PREFIX)) {
        this.#file.loadPage(key, value);
      } else {
        this.#entries.set(key, value);
      }
    }
  }

  /** At least what the node estimates for loading the committed state into a worker. */
  get memoryBytes(): number {
    return this.#entryMemoryBytes + (this.#file.byteCount / PAGE_BYTES) * PAGE_MEMORY_BYTES;
  }

  get #entryMemoryBytes(): number {
    return this.#entries.byteCount + this.#entries.count * ENTRY_MEMORY_BYTES;
  }

  get needsSeparateCheck(): boolean {
    return this.#file.byteCount >= MIN_SEPARATE_CHECK_BYTES && !this.#file.isChecked;
  }

  get savepointCount(): number {
    return this.#savepoints.length;
  }

  get hasSavepoint(): boolean {
    return this.#savepoints.length > 0;
  }

  /** Whether the transaction has writes, as opposed to only output. */
  get hasChanges(): boolean {
    return this.#writeCount > 0 || this.#database?.hasTransaction === true;
  }

  /** Whether a rollback of the last savepoint may undo a write or output. */
  get hasSavepointContent(): boolean {
    const savepoint = this.#savepoints.at(-1);
    return (
      savepoint !== undefined &&
      (this.#operations.length > savepoint.operationCount ||
        savepoint.undoActions.length > 0 ||
        this.#database?.hasTransaction === true)
    );
  }

  get(key: string): Uint8Array | undefined {
    this.#owner.prepareAccess();
    return this.#entries.get(key);
  }

  list(...range: Parameters<SortedEntries['list']>): Iterable<[string, Uint8Array]> {
    this.#owner.prepareAccess();
    return this.#entries.list(...range);
  }

  /** If `value` is the old value followed by `suffix`, only `suffix` is logged. */
  put(key: string, value: Uint8Array, suffix?: Uint8Array): void {
    checkSize('the value', value, MAX_VALUE_BYTES);
    const logged = suffix ?? value;
    const oldLength = suffix ? undefined : this.#entries.getValueLength(key);
    this.#checkGrowth(
      logged.length + (oldLength === undefined ? Buffer.byteLength(key) : -oldLength),
    );
    this.addWrite([suffix ? 'append' : 'put', key, logged], Buffer.byteLength(key) + logged.length);
    this.#unappliedWriteCount++;
    this.#rememberEntry(key);
    this.#entries.set(key, value);
    this.#unappliedWriteCount--;
  }

  delete(key: string): boolean {
    if (this.get(key) === undefined) {
      return false;
    }
    this.addWrite(['delete', key], Buffer.byteLength(key));
    this.#unappliedWriteCount++;
    this.#rememberEntry(key);
    this.#entries.delete(key);
    this.#unappliedWriteCount--;
    return true;
  }

  /** Deletes the keys and the database. */
  deleteAll(): void {
    checkStackSpace();
    if (this.#savepoints.some(({ isHandler }) => !isHandler)) {
      throw new Error('Cannot call deleteAll() within a transaction');
    }
    this.addWrite(['deleteRange', '', null], 0);
    const autoResponse = this.#entries.get(AUTO_RESPONSE_KEY);
    this.#entries.clear();
    this.#closeDatabase();
    this.#file.truncate(0);
    this.#pageOperations = [];
    this.#storedPageCount = 0;
    if (autoResponse !== undefined) {
      this.put(AUTO_RESPONSE_KEY, autoResponse);
    }
    this.#pageOperationIndex = this.#operations.length;
  }

  /** Whether the next commit deletes the object, and is therefore the last. */
  get hasPendingDeletion(): boolean {
    return this.#operations.some(([name]) => name === 'deleteObject');
  }

  /** A running alarm stays stored until it succeeds, but is not visible. */
  getAlarm(): number | undefined {
    this.#owner.prepareAccess();
    return this.#isAlarmRunning ? undefined : this.#alarmMillis;
  }

  setAlarm(timeMillis: number | undefined): void {
    checkStackSpace();
    const [oldMillis, wasRunning] = [this.#alarmMillis, this.#isAlarmRunning];
    if (timeMillis !== undefined || oldMillis !== undefined) {
      this.addWrite(timeMillis === undefined ? ['deleteAlarm'] : ['setAlarm', timeMillis], 0);
    }
    this.addUndoAction(() => {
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
    this.#owner.prepareAccess();
    try {
      const hasOtherWrites = this.#writeCount > 0;
      const database = this.#getDatabase();
      const stepCount = Math.floor(
        (this.#maxMemoryBytes - this.#entryMemoryBytes) / MEMORY_STEP_BYTES,
      );
      database.maxPageCount = (stepCount * MEMORY_STEP_BYTES) / PAGE_MEMORY_BYTES;
      const { writeStatementCount } = database;
      const result = database.execute(sql, bindings, this.#savepoints.length, hasOtherWrites);
      if (database.writeStatementCount > writeStatementCount) {
        this.#owner.recordWrite();
      }
      return result;
    } catch (error) {
      if (error instanceof TransactionLostError) {
        this.#owner.abort(error);
      }
      throw error;
    }
  }

  /** Opens the database, which checks it. A failure is left for its first use. */
  checkDatabase(): void {
    try {
      this.#getDatabase().getByteCount();
    } catch (error) {
      console.error('A database cannot be opened:', error);
    }
  }

  /** For tests, which compare them with the node's. */
  listPages(): ReturnType<PageFile['listPages']> {
    return this.#file.listPages();
  }

  getDatabaseBytes(): number {
    this.#owner.prepareAccess();
    return this.#getDatabase().getByteCount();
  }

  /** Adds a write whose key and value have `payloadBytes`, and whose local effect the caller applies. */
  addWrite(operation: Operation, payloadBytes: number): void {
    checkStackSpace('usual');
    this.#owner.prepareAccess();
    this.#owner.recordWrite();
    const byteCount = this.#byteCount + payloadBytes + OPERATION_OVERHEAD_BYTES;
    if (byteCount > MAX_TRANSACTION_BYTES) {
      throw new RangeError(
        `a transaction would write ${byteCount} bytes, but the limit is ${MAX_TRANSACTION_BYTES}; ` +
          'await storage.sync() to start another',
      );
    }
    this.#byteCount = byteCount;
    this.#writeCount++;
    this.#operations.push(operation);
  }

  /** Adds a message to `tenure.v1` sockets, or a change of any socket. */
  addOutput(operation: Operation): void {
    this.#owner.prepareAccess();
    const last = this.#findExtensibleOperation();
    const isSend = operation[0] === 'send';
    // A loop over the sockets repeats one message, which the node then copies once.
    if (isSend && last?.[0] === 'send' && last[2] === operation[2] && last !== this.#plainMessage) {
      this.#countOutput(operation[2].length);
      const socketIds = typeof last[1] === 'number' ? (last[1] = [last[1]]) : last[1];
      socketIds.push(operation[1] as number);
      return;
    } else if (isSend || operation[0] === 'broadcast') {
      this.#countOutput(Buffer.byteLength(isSend ? operation[2] : operation[1]));
    }
    this.#operations.push(operation);
  }

  addPlainMessage(operation: MessageOperation): void {
    this.#owner.prepareAccess();
    this.#countOutput(Buffer.byteLength(operation[2]));
    this.#operations.push((this.#plainMessage = operation));
  }

  /**
   * If the last operation is a plain message with `data`, counts one more recipient and returns it.
   * The caller adds that recipient.
   */
  extendPlainMessage(data: Uint8Array | string): MessageOperation | undefined {
    const operation = this.#plainMessage;
    if (operation?.[2] !== data) {
      return undefined;
    }
    this.#owner.prepareAccess();
    if (operation !== this.#findExtensibleOperation()) {
      return undefined;
    }
    this.#countOutput(0);
    return operation;
  }

  /** A rollback could not undo the extension of an operation from before its savepoint. */
  #findExtensibleOperation(): Operation | undefined {
    const isInSavepoint = this.#operations.length > (this.#savepoints.at(-1)?.operationCount ?? 0);
    return isInSavepoint ? this.#operations.at(-1) : undefined;
  }

  /** Runs `undo` if the current savepoint is rolled back. */
  addUndoAction(undo: () => void): void {
    this.#owner.prepareAccess();
    this.#savepoints.at(-1)?.undoActions.push(undo);
  }

  openSavepoint(isHandler = false): void {
    if (!isHandler) {
      checkStackSpace();
    }
    this.#savepoints.push({
      undoActions: [],
      operationCount: this.#operations.length,
      byteCount: this.#byteCount,
      writeCount: this.#writeCount,
      outputBytes: this.#outputBytes,
      outputCount: this.#outputCount,
      isHandler,
    });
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
      const dropped = this.#operations.splice(savepoint.operationCount);
      // The caller may still act on the sockets that it has listed.
      const lookups = savepoint.isHandler ? [] : dropped.filter(([name]) => name === 'listSockets');
      lookups.forEach((lookup) => this.#operations.push(lookup));
      this.#writeCount = savepoint.writeCount;
      this.#outputBytes = savepoint.outputBytes;
      this.#outputCount = savepoint.outputCount;
      this.#byteCount = savepoint.byteCount;
    }
  }

  /** Ends the transaction, which has no savepoint. After an exception, the store is unusable. */
  takeOperations(): Operation[] {
    if (this.#unappliedWriteCount > 0) {
      throw new Error('an exception has interrupted a write to storage');
    }
    this.#database?.commit();
    let operations = this.#operations;
    if (this.#pageOperations.length > 0) {
      this.#storedPageCount = undefined;
      this.#checkPageGrowth();
      const [pageOperations, index] = [this.#pageOperations, this.#pageOperationIndex];
      this.#pageOperations = [];
      operations =
        operations.length === 0
          ? pageOperations
          : operations.slice(0, index).concat(pageOperations, operations.slice(index));
    }
    this.#operations = [];
    this.#byteCount = this.#writeCount = this.#pageOperationIndex = 0;
    this.#outputBytes = this.#outputCount = 0;
    this.#plainMessage = undefined;
    return operations;
  }

  close(): void {
    this.#isClosed = true;
    this.#closeDatabase();
    // The application may still refer to its state.
    this.#entries.clear();
    this.#file.truncate(0);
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

  #exceedsMemory(addedBytes: number): boolean {
    const roomBytes = this.#maxMemoryBytes - addedBytes;
    return (
      this.memoryBytes > roomBytes &&
      this.#entryMemoryBytes +
        (this.#storedPageCount ??= this.#file.countStoredPages()) * PAGE_MEMORY_BYTES >
        roomBytes
    );
  }

  /** SQLite's limit does not apply to free pages, whose room keys may have taken. */
  #checkPageGrowth(): void {
    if (
      this.#exceedsMemory(0) &&
      this.#countPageOperations('put') > this.#countPageOperations('delete')
    ) {
      throw new RefusedError('limit_exceeded', MEMORY_LIMIT_MESSAGE);
    }
  }

  #countPageOperations(kind: Operation[0]): number {
    return this.#pageOperations.filter(([name]) => name === kind).length;
  }

  /** Counts the pages of earlier commits, so the node decides on those of this one. */
  #checkGrowth(addedBytes: number): void {
    if (addedBytes > 0 && this.#exceedsMemory(addedBytes)) {
      throw new RefusedError('limit_exceeded', MEMORY_LIMIT_MESSAGE);
    }
    const roomBytes = this.#maxStateBytes - this.#entries.byteCount - addedBytes;
    if (
      addedBytes > 0 &&
      (this.#file.byteCount / PAGE_BYTES) * STORED_PAGE_BYTES > roomBytes &&
      (this.#storedPageCount ??= this.#file.countStoredPages()) * STORED_PAGE_BYTES > roomBytes
    ) {
      const message = `the state would exceed its limit of ${this.#maxStateBytes} bytes`;
      throw new RefusedError('limit_exceeded', message);
    }
  }

  #countOutput(byteCount: number): void {
    // A larger message stays in the worker.
    const addedBytes = byteCount > MAX_PAYLOAD_BYTES ? 0 : byteCount;
    const payloadBytes = this.#outputBytes + addedBytes;
    const overheadBytes = (this.#outputCount + 1) * OUTPUT_OVERHEAD_BYTES;
    const totalBytes = payloadBytes + Math.max(0, overheadBytes - EXEMPT_OUTPUT_OVERHEAD_BYTES);
    if (totalBytes > MAX_OUTPUT_BYTES) {
      throw new RangeError(
        `a transaction would send ${totalBytes} bytes, but the limit is ${MAX_OUTPUT_BYTES}; ` +
          'await storage.sync() to start another',
      );
    }
    this.#outputBytes = payloadBytes;
    this.#outputCount++;
  }

  #rememberEntry(key: string): void {
    if (this.hasSavepoint) {
      const value = this.#entries.get(key);
      this.addUndoAction(() => (value ? this.#entries.set(key, value) : this.#entries.delete(key)));
    }
  }
}
