import { AUTHORIZER, runTrusted } from './authorizer.js';
import { PAGE_BYTES, type PageFile } from './page-file.js';
import { functions } from './sqlite.js';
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

/** SQLite has rolled back earlier statements that the application saw succeed. */
export class TransactionLostError extends Error {}

/** One connection, whose first write opens a transaction that lasts until {@link commit}. */
export class Database {
  readonly #pointer: number;
  /** By SQL text, oldest first. */
  readonly #statements = new Map<string, Statement>();
  readonly #trustedStatements = new Map<string, Statement>();
  /** The caller's savepoint depth for the transaction and for each savepoint that has writes. */
  #openDepths: number[] = [];

  constructor(file: PageFile) {
    this.#pointer = openDatabase(file);
    functions.sqlite3_set_authorizer(this.#pointer, AUTHORIZER, 0);
    this.#runTrusted(SETTINGS);
  }

  get hasTransaction(): boolean {
    return this.#openDepths.length > 0;
  }

  /** Returns the result of the last statement, which alone may have parameters. */
  execute(sql: string, bindings: readonly unknown[], savepointDepth: number): QueryResult {
    try {
      return this.#runStatements(sql, bindings, this.#statements, () =>
        this.#openSavepoint(savepointDepth),
      );
    } catch (error) {
      if (this.hasTransaction && functions.sqlite3_get_autocommit(this.#pointer) !== 0) {
        this.#openDepths = [];
        throw new TransactionLostError(`SQLite rolled back the transaction: ${String(error)}`);
      }
      throw error;
    }
  }

  getByteCount(): number {
    const countPages = (pragma: string) =>
      Number(this.#runTrusted(`PRAGMA ${pragma}`).rows[0]?.[0]);
    return (countPages('page_count') - countPages('freelist_count')) * PAGE_BYTES;
  }

  releaseSavepoint(depth: number): void {
    if (this.#openDepths.at(-1) === depth) {
      this.#openDepths.pop();
      if (this.#openDepths.at(-1) === depth - 1) {
        this.#runTrusted('RELEASE host');
      } else {
        this.#openDepths.push(depth - 1);
      }
    }
  }

  rollBackSavepoint(depth: number): void {
    if (this.#openDepths.at(-1) === depth) {
      this.#openDepths.pop();
      this.#runTrusted(this.hasTransaction ? 'ROLLBACK TO host; RELEASE host' : 'ROLLBACK');
    }
  }

  /** Writes the changed pages to the file. Throws if a deferred constraint is violated. */
  commit(): void {
    if (this.hasTransaction) {
      this.#runControlStatement('COMMIT');
      this.#openDepths = [];
    }
  }

  close(): void {
    for (const statement of [...this.#statements.values(), ...this.#trustedStatements.values()]) {
      statement.finalize();
    }
    functions.sqlite3_close_v2(this.#pointer);
  }

  #openSavepoint(depth: number): void {
    if (this.#openDepths.at(-1) !== depth) {
      this.#runControlStatement(this.hasTransaction ? 'SAVEPOINT host' : 'BEGIN');
      this.#openDepths.push(depth);
    }
  }

  /** Each transaction has two of these, so a prepared one skips the handling of rows. */
  #runControlStatement(sql: string): void {
    const statement = this.#trustedStatements.get(sql);
    if (statement === undefined) {
      this.#runTrusted(sql);
    } else {
      runTrusted(() => statement.run());
    }
  }

  #runTrusted(sql: string): QueryResult {
    return runTrusted(() => this.#runStatements(sql, [], this.#trustedStatements));
  }

  #runStatements(
    sql: string,
    bindings: readonly unknown[],
    cache: Map<string, Statement>,
    prepareForWrite?: () => void,
  ): QueryResult {
    let result: QueryResult | undefined;
    for (let text = sql; text !== '';) {
      const cached = cache.get(text);
      const [statement, remainder] = cached ? [cached, ''] : Statement.prepare(this.#pointer, text);
      if (statement === undefined) {
        break;
      }
      if (cached === undefined && remainder === '') {
        cacheStatement(cache, text, statement);
      }
      try {
        if (!statement.isReadOnly) {
          prepareForWrite?.();
        }
        result = statement.execute(remainder === '' ? bindings : []);
      } finally {
        if (remainder !== '') {
          statement.finalize();
        }
      }
      text = remainder;
    }
    if (result === undefined) {
      throw new Error('SQL code did not contain a statement.');
    }
    return result;
  }
}

function cacheStatement(cache: Map<string, Statement>, sql: string, statement: Statement): void {
  for (const [oldestSql, oldest] of cache) {
    if (cache.size < MAX_CACHED_STATEMENT_COUNT) {
      break;
    }
    oldest.finalize();
    cache.delete(oldestSql);
  }
  cache.set(sql, statement);
}
