import { convertToString, viewBytes } from '../conversions.js';
import { AUTHORIZATION_RULES } from './authorizer.js';
import { capi, functions, getHeap, readCString, wasm } from './sqlite.js';

export type SqlValue = string | number | ArrayBuffer | null;

export interface QueryResult {
  readonly columnNames: string[];
  readonly rows: SqlValue[][];
  readonly rowsRead: number;
  readonly rowsWritten: number;
}

const TRANSIENT_DESTRUCTOR = -1;
const PRIMARY_CODE_MASK = 0xff;

function createSqlError(database: number, code: number): Error {
  const codeName = capi.sqlite3_js_rc_str(code & PRIMARY_CODE_MASK);
  const message = `${readCString(functions.sqlite3_errmsg(database))}: ${codeName}`;
  return new Error(code === capi.SQLITE_AUTH ? `${message}; ${AUTHORIZATION_RULES}` : message);
}

/** Copies `data` and a terminating zero into SQLite's heap while `action` runs. */
function withHeapCopy<Value>(
  data: string | Uint8Array,
  action: (pointer: number, byteCount: number) => Value,
): Value {
  const byteCount = Buffer.byteLength(data);
  const pointer = wasm.alloc(byteCount + 1);
  try {
    const heap = getHeap();
    if (typeof data === 'string') {
      heap.write(data, pointer, byteCount);
    } else {
      heap.set(data, pointer);
    }
    heap[pointer + byteCount] = 0;
    return action(pointer, byteCount);
  } finally {
    wasm.dealloc(pointer);
  }
}

const [statementResult, tailResult] = [wasm.alloc(4), wasm.alloc(4)];

/** A prepared statement, which must be finalized. */
export class Statement {
  readonly #database: number;
  readonly #pointer: number;
  readonly isReadOnly: boolean;

  private constructor(database: number, pointer: number, sql: string) {
    this.#database = database;
    this.#pointer = pointer;
    // `PRAGMA optimize` writes through nested statements, which SQLite does not report here.
    this.isReadOnly = functions.sqlite3_stmt_readonly(pointer) !== 0 && !/optimize/i.test(sql);
  }

  /** Returns the first statement of `sql`, unless it has only comments, and the remaining text. */
  static prepare(database: number, sql: string): [Statement | undefined, string] {
    return withHeapCopy(sql, (text, byteCount) => {
      const code = functions.sqlite3_prepare_v2(
        database,
        text,
        byteCount + 1,
        statementResult,
        tailResult,
      );
      if (code !== capi.SQLITE_OK) {
        throw createSqlError(database, code);
      }
      const pointer = getHeap().readInt32LE(statementResult);
      const remainder = readCString(getHeap().readInt32LE(tailResult)).trim();
      return [pointer === 0 ? undefined : new Statement(database, pointer, sql), remainder];
    });
  }

  /** Runs to completion, so that no statement is open when the transaction commits. */
  execute(bindings: readonly unknown[]): QueryResult {
    const statement = this.#pointer;
    if (bindings.length !== functions.sqlite3_bind_parameter_count(statement)) {
      throw new Error('Wrong number of parameter bindings for SQL query.');
    }
    const earlierChangeCount = functions.sqlite3_total_changes(this.#database);
    try {
      bindings.forEach((value, index) => this.#checkCode(this.#bindValue(index + 1, value)));
      let code = functions.sqlite3_step(statement);
      // The first step prepares the statement again if the schema has changed.
      const columnNames: string[] = [];
      for (let index = 0; index < functions.sqlite3_column_count(statement); index++) {
        columnNames.push(readCString(functions.sqlite3_column_name(statement, index)));
      }
      const rows: SqlValue[][] = [];
      for (; code === capi.SQLITE_ROW; code = functions.sqlite3_step(statement)) {
        rows.push(columnNames.map((_name, index) => this.#readColumn(index)));
      }
      this.#checkCode(code);
      const changeCount = functions.sqlite3_total_changes(this.#database) - earlierChangeCount;
      return { columnNames, rows, rowsRead: rows.length, rowsWritten: changeCount | 0 };
    } finally {
      functions.sqlite3_reset(statement);
      functions.sqlite3_clear_bindings(statement);
    }
  }

  /** Runs a statement that has no parameters and no rows. */
  run(): void {
    try {
      this.#checkCode(functions.sqlite3_step(this.#pointer));
    } finally {
      functions.sqlite3_reset(this.#pointer);
    }
  }

  finalize(): void {
    functions.sqlite3_finalize(this.#pointer);
  }

  #checkCode(code: number): void {
    if (code !== capi.SQLITE_OK && code !== capi.SQLITE_DONE) {
      throw createSqlError(this.#database, code);
    }
  }

  #bindValue(index: number, value: unknown): number {
    if (value === null || value === undefined) {
      return functions.sqlite3_bind_null(this.#pointer, index);
    }
    if (typeof value === 'number') {
      return functions.sqlite3_bind_double(this.#pointer, index, value);
    }
    const bytes = viewBytes(value);
    const bind = bytes ? functions.sqlite3_bind_blob : functions.sqlite3_bind_text;
    return withHeapCopy(bytes ?? convertToString(value), (pointer, byteCount) =>
      bind(this.#pointer, index, pointer, byteCount, TRANSIENT_DESTRUCTOR),
    );
  }

  #readColumn(index: number): SqlValue {
    const type = functions.sqlite3_column_type(this.#pointer, index);
    if (type === capi.SQLITE_NULL) {
      return null;
    }
    if (type === capi.SQLITE_INTEGER || type === capi.SQLITE_FLOAT) {
      return functions.sqlite3_column_double(this.#pointer, index);
    }
    const start = functions.sqlite3_column_blob(this.#pointer, index);
    const end = start + functions.sqlite3_column_bytes(this.#pointer, index);
    return type === capi.SQLITE_TEXT
      ? getHeap().toString('utf8', start, end)
      : new Uint8Array(getHeap().subarray(start, end)).buffer;
  }
}
