import initializeSqlite from '@sqlite.org/sqlite-wasm';

type Pointer = number;

/** The C functions, without the package's argument conversions. */
interface SqliteFunctions {
  sqlite3_open_v2(path: Pointer, database: Pointer, flags: number, vfsName: Pointer): number;
  sqlite3_close_v2(database: Pointer): number;
  sqlite3_vfs_find(name: Pointer): Pointer;
  sqlite3_errmsg(database: Pointer): Pointer;
  sqlite3_get_autocommit(database: Pointer): number;
  sqlite3_txn_state(database: Pointer, schema: Pointer): number;
  sqlite3_limit(database: Pointer, category: number, value: number): number;
  sqlite3__wasm_db_config_ip(database: Pointer, option: number, value: number, result: 0): number;
  sqlite3_drop_modules(database: Pointer, keptNames: 0): number;
  sqlite3_progress_handler(
    database: Pointer,
    interval: number,
    callback: Pointer,
    argument: 0,
  ): void;
  sqlite3_last_insert_rowid(database: Pointer): bigint;
  sqlite3_set_last_insert_rowid(database: Pointer, rowId: bigint): void;
  sqlite3_randomness(byteCount: number, result: Pointer): void;
  emscripten_stack_get_current(): Pointer;
  _emscripten_stack_restore(stackPointer: Pointer): void;
  sqlite3_total_changes(database: Pointer): number;
  sqlite3_set_authorizer(database: Pointer, callback: Pointer, argument: Pointer): number;
  sqlite3_prepare_v2(
    database: Pointer,
    sql: Pointer,
    byteCount: number,
    statement: Pointer,
    tail: Pointer,
  ): number;
  sqlite3_step(statement: Pointer): number;
  sqlite3_reset(statement: Pointer): number;
  sqlite3_finalize(statement: Pointer): number;
  sqlite3_stmt_readonly(statement: Pointer): number;
  sqlite3_clear_bindings(statement: Pointer): number;
  sqlite3_bind_parameter_count(statement: Pointer): number;
  sqlite3_bind_null(statement: Pointer, index: number): number;
  sqlite3_bind_double(statement: Pointer, index: number, value: number): number;
  sqlite3_bind_text: BindBytes;
  sqlite3_bind_blob: BindBytes;
  sqlite3_column_count(statement: Pointer): number;
  sqlite3_column_name(statement: Pointer, index: number): Pointer;
  sqlite3_column_type(statement: Pointer, index: number): number;
  sqlite3_column_double(statement: Pointer, index: number): number;
  sqlite3_column_blob(statement: Pointer, index: number): Pointer;
  sqlite3_column_bytes(statement: Pointer, index: number): number;
}

type BindBytes = (
  statement: Pointer,
  index: number,
  bytes: Pointer,
  byteCount: number,
  destructor: Pointer,
) => number;

/** One WebAssembly instance serves all databases of the worker. */
export const sqlite = await initializeSqlite();
export const { capi, wasm } = sqlite;
export const functions = wasm.exports as SqliteFunctions;

const memory = sqlite.config.memory;
let heap = Buffer.from(memory.buffer);

/** The result is valid until SQLite allocates. */
export function getHeap(): Buffer {
  // Growing the memory detaches its buffer.
  if (heap.length === 0) {
    heap = Buffer.from(memory.buffer);
  }
  return heap;
}

export function readCString(pointer: Pointer): string {
  return wasm.cstrToJs(pointer) ?? '';
}

/** A failure after which SQLite's state is consistent. */
export class SqlError extends Error {
  readonly #code: number;

  constructor(message: string, code: number = capi.SQLITE_ERROR) {
    super(message);
    this.#code = code;
  }

  /** Returns SQLite's primary result code, or undefined for another exception. */
  static getCode(error: unknown): number | undefined {
    return error instanceof SqlError ? error.#code : undefined;
  }
}

/** The instance's state before its first connection. */
let initialState: { readonly bytes: Uint8Array; readonly stackPointer: Pointer } | undefined;
let epoch = 0;
let usableEpoch = 0;

/** A pointer is valid only in the epoch in which it was allocated. */
export function getEpoch(): number {
  return epoch;
}

function copyUsedMemory(): Uint8Array {
  const words = new Int32Array(memory.buffer);
  const wordCount = words.findLastIndex((word) => word !== 0) + 1;
  return new Uint8Array(words.slice(0, wordCount).buffer);
}

/**
 * Every call of {@link functions} runs in an `action`, which calls no code of the application and
 * has no `finally` block that uses SQLite.
 *
 * Any exception but an {@link SqlError}, such as a stack overflow or a trap, may have unwound
 * SQLite's frames between two writes to a b-tree or to the allocator's lists. It ends the epoch.
 * The next one starts from the initial memory, because instantiating is asynchronous.
 */
export function runInSqlite<Value>(action: () => Value): Value {
  initialState ??= {
    bytes: copyUsedMemory(),
    stackPointer: functions.emscripten_stack_get_current(),
  };
  if (usableEpoch !== epoch) {
    getHeap().set(initialState.bytes);
    functions._emscripten_stack_restore(initialState.stackPointer);
    // Otherwise random() could repeat its values.
    functions.sqlite3_randomness(0, 0);
    usableEpoch = epoch;
  }
  try {
    return action();
  } catch (error) {
    // The stack may have no room even for the test of the class.
    epoch++;
    if (error instanceof SqlError) {
      epoch--;
    }
    throw error;
  }
}
