import { convertToString, viewBytes } from '../conversions.js';
import { MEMORY_LIMIT_MESSAGE } from '../limits.js';
import { AUTHORIZATION_RULES } from './authorizer.js';
import { capi, functions, getHeap, readCString, SqlError, wasm } from './sqlite.js';

export type SqlValue = string | number | ArrayBuffer | null;

export type Binding = string | number | Uint8Array | null;

export interface QueryResult {
  readonly columnNames: string[];
  readonly rows: SqlValue[][];
  readonly rowsRead: number;
  readonly rowsWritten: number;
}

const TRANSIENT_DESTRUCTOR = -1;
const PRIMARY_CODE_MASK = 0xff;
const EXPLANATIONS = new Map<number, string>([
  [capi.SQLITE_AUTH, AUTHORIZATION_RULES],
  [capi.SQLITE_FULL, MEMORY_LIMIT_MESSAGE],
]);

function createSqlError(database: number, code: number): SqlError {
  const primaryCode = code & PRIMARY_CODE_MASK;
  const codeName = capi.sqlite3_js_rc_str(primaryCode);
  const message = `${readCString(functions.sqlite3_errmsg(database))}: ${codeName}`;
  const explanation = EXPLANATIONS.get(code);
  return new SqlError(explanation ? `${message}; ${explanation}` : message, primaryCode);
}

/** May run the application's `toString`, so it must not be called inside SQLite. */
export function convertBinding(value: unknown): Binding {
  if (value === null || value === undefined) {
    return null;
  }
  return typeof value === 'number' ? value : (viewBytes(value) ?? convertToString(value));
}

/** Returns a copy of `data` with a terminating zero in SQLite's heap, which the caller frees. */
function copyToHeap(data: string | Uint8Array, byteCount: number): number {
  const pointer = wasm.alloc(byteCount + 1);
  const heap = getHeap();
  if (typeof data === 'string') {
    heap.write(data, pointer, byteCount);
  } else if (byteCount > 0) {
    heap.set(data, pointer);
  }
  heap[pointer + byteCount] = 0;
  return pointer;
}

const [statementResult, tailResult] = [wasm.alloc(4), wasm.alloc(4)];

/** A prepared statement, which must be finalized. */
export class Statement {
  readonly #database: number;
  readonly #pointer: number;

  private constructor(database: number, pointer: number) {
    this.#database = database;
    this.#pointer = pointer;
  }

  /** False is only a hint: `PRAGMA optimize` can write, and so can a statement that is prepared again. */
  get isWriter(): boolean {
    return functions.sqlite3_stmt_readonly(this.#pointer) === 0;
  }

  /** Returns the first statement of `sql`, unless it has only comments, and the remaining text. */
  static prepare(database: number, sql: string): [Statement | undefined, string] {
    const byteCount = Buffer.byteLength(sql);
    const text = copyToHeap(sql, byteCount);
    const code = functions.sqlite3_prepare_v2(
      database,
      text,
      byteCount + 1,
      statementResult,
      tailResult,
    );
    if (code !== capi.SQLITE_OK) {
      wasm.dealloc(text);
      throw createSqlError(database, code);
    }
    const pointer = getHeap().readInt32LE(statementResult);
    const remainder = readCString(getHeap().readInt32LE(tailResult)).trim();
    wasm.dealloc(text);
    return [pointer === 0 ? undefined : new Statement(database, pointer), remainder];
  }

  /** Runs to completion, so that no statement is open when the transaction commits. */
  execute(bindings: readonly Binding[]): QueryResult {
    const statement = this.#pointer;
    if (bindings.length !== functions.sqlite3_bind_parameter_count(statement)) {
      throw new SqlError('Wrong number of parameter bindings for SQL query.');
    }
    const earlierChangeCount = functions.sqlite3_total_changes(this.#database);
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
    this.#reset();
    const changeCount = functions.sqlite3_total_changes(this.#database) - earlierChangeCount;
    return { columnNames, rows, rowsRead: rows.length, rowsWritten: changeCount | 0 };
  }

  executeAndFinalize(bindings: readonly Binding[]): QueryResult {
    let result: QueryResult;
    try {
      result = this.execute(bindings);
    } catch (error) {
      if (error instanceof SqlError) {
        this.finalize();
      }
      throw error;
    }
    this.finalize();
    return result;
  }

  /** Runs a statement that has no parameters and no rows. */
  run(): void {
    this.#checkCode(functions.sqlite3_step(this.#pointer));
    functions.sqlite3_reset(this.#pointer);
  }

  finalize(): void {
    functions.sqlite3_finalize(this.#pointer);
  }

  #reset(): void {
    functions.sqlite3_reset(this.#pointer);
    functions.sqlite3_clear_bindings(this.#pointer);
  }

  #checkCode(code: number): void {
    if (code !== capi.SQLITE_OK && code !== capi.SQLITE_DONE) {
      const error = createSqlError(this.#database, code);
      this.#reset();
      throw error;
    }
  }

  #bindValue(index: number, value: Binding): number {
    if (value === null) {
      return functions.sqlite3_bind_null(this.#pointer, index);
    }
    if (typeof value === 'number') {
      return functions.sqlite3_bind_double(this.#pointer, index, value);
    }
    const bind =
      typeof value === 'string' ? functions.sqlite3_bind_text : functions.sqlite3_bind_blob;
    const byteCount = Buffer.byteLength(value);
    const pointer = copyToHeap(value, byteCount);
    const code = bind(this.#pointer, index, pointer, byteCount, TRANSIENT_DESTRUCTOR);
    wasm.dealloc(pointer);
    return code;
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
