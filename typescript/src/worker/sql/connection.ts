import { AUTHORIZER, runTrusted } from './authorizer.js';
import { PAGE_BYTES, type PageFile } from './page-file.js';
import { capi, functions, getEpoch } from './sqlite.js';
import { Statement, type QueryResult } from './statement.js';
import { openDatabase } from './vfs.js';

const MAX_CACHED_STATEMENT_COUNT = 100;

/**
 * Without spills, pages are written only by COMMIT. An exclusive lock spares each commit a change of
 * the first page. Deleted rows are zeroed, so that erasing an object's history erases them.
 */
const SETTINGS = `
  PRAGMA page_size = ${PAGE_BYTES}; PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = MEMORY;
  PRAGMA synchronous = OFF; PRAGMA temp_store = MEMORY; PRAGMA cache_size = 64;
  PRAGMA cache_spill = OFF; PRAGMA secure_delete = ON; PRAGMA foreign_keys = ON`;

/** As on workerd, double quotes can enclose a string, and no statement can damage the file. */
const ENABLED_OPTIONS = [
  capi.SQLITE_DBCONFIG_DQS_DML,
  capi.SQLITE_DBCONFIG_DQS_DDL,
  capi.SQLITE_DBCONFIG_DEFENSIVE,
];

/** An SQLite connection with its prepared statements. Its methods must run in `runInSqlite`. */
export class Connection {
  readonly pointer: number;
  readonly epoch = getEpoch();
  /** The application's, by SQL text, oldest first. */
  readonly #statements = new Map<string, Statement>();
  readonly #controlStatements = new Map<string, Statement>();
  #maxPageCount = Infinity;

  constructor(file: PageFile) {
    this.pointer = openDatabase(file);
    functions.sqlite3_set_authorizer(this.pointer, AUTHORIZER, 0);
    for (const option of ENABLED_OPTIONS) {
      functions.sqlite3__wasm_db_config_ip(this.pointer, option, 1, 0);
    }
  }

  get hasTransaction(): boolean {
    return functions.sqlite3_get_autocommit(this.pointer) === 0;
  }

  get hasWrites(): boolean {
    return functions.sqlite3_txn_state(this.pointer, 0) === capi.SQLITE_TXN_WRITE;
  }

  /** Reads the schema, so it fails if that is damaged. */
  applySettings(): void {
    SETTINGS.split(';').forEach((sql) => this.query(sql));
  }

  /** A file that is larger already keeps its size. */
  limitPageCount(pageCount: number): void {
    if (pageCount !== this.#maxPageCount) {
      this.query(`PRAGMA max_page_count = ${Math.max(1, pageCount)}`);
      this.#maxPageCount = pageCount;
    }
  }

  findStatement(sql: string): Statement | undefined {
    return this.#statements.get(sql);
  }

  cacheStatement(sql: string, statement: Statement): void {
    for (const [oldestSql, oldest] of this.#statements) {
      if (this.#statements.size < MAX_CACHED_STATEMENT_COUNT) {
        break;
      }
      oldest.finalize();
      this.#statements.delete(oldestSql);
    }
    this.#statements.set(sql, statement);
  }

  /** Runs one statement of the host, which the authorizer does not restrict. */
  query(sql: string): QueryResult['rows'] {
    return runTrusted(() => this.#prepareStatement(sql).executeAndFinalize([]).rows);
  }

  /** Each transaction has two of these, so they stay prepared and skip the handling of rows. */
  runControlStatement(sql: string): void {
    runTrusted(() => {
      let statement = this.#controlStatements.get(sql);
      if (statement === undefined) {
        statement = this.#prepareStatement(sql);
        this.#controlStatements.set(sql, statement);
      }
      statement.run();
    });
  }

  close(): void {
    for (const statement of [...this.#statements.values(), ...this.#controlStatements.values()]) {
      statement.finalize();
    }
    functions.sqlite3_close_v2(this.pointer);
  }

  #prepareStatement(sql: string): Statement {
    const [statement] = Statement.prepare(this.pointer, sql);
    if (statement === undefined) {
      throw new Error(`the host's SQL has no statement: ${sql}`);
    }
    return statement;
  }
}
