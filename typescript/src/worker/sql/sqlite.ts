import initializeSqlite from '@sqlite.org/sqlite-wasm';

type Pointer = number;

/** The C functions, without the package's argument conversions. */
interface SqliteFunctions {
  sqlite3_open_v2(path: Pointer, database: Pointer, flags: number, vfsName: Pointer): number;
  sqlite3_close_v2(database: Pointer): number;
  sqlite3_vfs_find(name: Pointer): Pointer;
  sqlite3_errmsg(database: Pointer): Pointer;
  sqlite3_get_autocommit(database: Pointer): number;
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
