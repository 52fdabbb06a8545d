import { checkStackSpace } from '../stack-guard.js';
import { takePragma } from './authorizer.js';
import type { Connection } from './connection.js';
import { prepareWithLimitClause } from './limit-clause.js';
import { isDamageError, openConnection } from './open-connection.js';
import { PAGE_BYTES, type PageFile } from './page-file.js';
import { capi, functions, getEpoch, runInSqlite, SqlError } from './sqlite.js';
import { convertBinding, type Binding, type QueryResult } from './statement.js';

/** The pragmas whose values last as long as a connection. */
const SETTING_NAMES = new Set(
  `case_sensitive_like foreign_keys ignore_check_constraints legacy_alter_table recursive_triggers
   reverse_unordered_selects`.split(/\s+/),
);

/** Earlier statements that the application saw succeed are rolled back. */
export class TransactionLostError extends Error {}

/**
 * An object's database. Every statement runs in a transaction that lasts until {@link commit}.
 *
 * Invariants: only {@link commit} writes to the file. If SQLite loses uncommitted writes, `commit`
 * and `execute` throw until their savepoint is rolled back. Otherwise a connection whose epoch has
 * ended is replaced by an equal one.
 */
export class Database {
  /** A statement that would extend the file beyond this fails. */
  maxPageCount = Infinity;
  /** The statements that have run and can write. */
  writeStatementCount = 0;
  readonly #file: PageFile;
  #connection: Connection | undefined;
  /** The caller's savepoint depth for SQLite's transaction and for each of its savepoints. */
  #openDepths: number[] = [];
  /** The depth of the savepoint that has the first uncommitted write. */
  #writeDepth: number | undefined;
  #isTransactionLost = false;
  /** Whether workerd would be in a transaction, which a savepoint or a possible write starts. */
  #hasImplicitTransaction = false;
  #damageMessage: string | undefined;
  readonly #settings = new Map<string, string>();
  #lastRowId = 0n;

  constructor(file: PageFile) {
    this.#file = file;
  }

  /** Whether there are uncommitted writes. */
  get hasTransaction(): boolean {
    return this.#writeDepth !== undefined;
  }

  /**
   * Returns the result of the last statement, which alone may have parameters.
   *
   * @param hasOtherWrites whether the object's transaction has written anything but SQL
   */
  execute(
    sql: string,
    values: readonly unknown[],
    savepointDepth: number,
    hasOtherWrites = false,
  ): QueryResult {
    const bindings = values.map(convertBinding);
    this.#hasImplicitTransaction ||= hasOtherWrites || savepointDepth > 0;
    // An overflow also costs other objects their transactions, so a client must not repeat it.
    checkStackSpace(getEpoch() === 0 ? 'usual' : 'full');
    try {
      return this.#useConnection((connection) =>
        this.#runStatements(connection, sql, bindings, savepointDepth),
      );
    } catch (error) {
      if (this.#checkLoss() && !(error instanceof TransactionLostError)) {
        throw new TransactionLostError(`SQLite rolled back the transaction: ${String(error)}`);
      }
      throw error;
    }
  }

  getByteCount(): number {
    checkStackSpace();
    return this.#useConnection((connection) => {
      const countPages = (pragma: string) => Number(connection.query(`PRAGMA ${pragma}`)[0]?.[0]);
      return (countPages('page_count') - countPages('freelist_count')) * PAGE_BYTES;
    });
  }

  releaseSavepoint(depth: number): void {
    this.#hasImplicitTransaction = true;
    if (this.#writeDepth === depth) {
      this.#writeDepth--;
    }
    if (!this.#checkLoss() && this.#openDepths.at(-1) === depth) {
      this.#openDepths.pop();
      if (this.#openDepths.at(-1) === depth - 1) {
        this.#endSavepoint('RELEASE host');
      } else {
        this.#openDepths.push(depth - 1);
      }
    }
  }

  rollBackSavepoint(depth: number): void {
    this.#hasImplicitTransaction = true;
    const hasAllWrites = this.#writeDepth === depth;
    if (!this.#checkLoss() && this.#openDepths.at(-1) === depth) {
      this.#openDepths.pop();
      if (hasAllWrites || this.#openDepths.length === 0) {
        this.#openDepths = [];
        this.#endSavepoint('ROLLBACK');
      } else {
        this.#endSavepoint('ROLLBACK TO host', 'RELEASE host');
      }
    }
    if (hasAllWrites) {
      this.#writeDepth = undefined;
      this.#isTransactionLost = false;
    }
  }

  /** Writes the changed pages to the file. Throws if a deferred constraint is violated. */
  commit(): void {
    this.#hasImplicitTransaction = false;
    if (this.#checkLoss() || this.#openDepths.length > 0) {
      this.#useConnection((connection) => this.#commitTransaction(connection));
    }
  }

  close(): void {
    const connection = this.#connection;
    this.#connection = undefined;
    if (connection?.epoch === getEpoch()) {
      runInSqlite(() => connection.close());
    }
  }

  /** Drops a connection whose epoch has ended, and returns whether uncommitted writes are lost. */
  #checkLoss(): boolean {
    if (this.#connection !== undefined && this.#connection.epoch !== getEpoch()) {
      this.#forgetTransaction();
      this.#connection = undefined;
    }
    return this.#isTransactionLost;
  }

  #forgetTransaction(): void {
    this.#isTransactionLost = this.hasTransaction;
    this.#openDepths = [];
  }

  #useConnection<Value>(action: (connection: Connection) => Value): Value {
    if (this.#checkLoss()) {
      throw new TransactionLostError('SQLite rolled back the transaction after an earlier error');
    }
    if (this.#damageMessage !== undefined) {
      throw new Error(this.#damageMessage);
    }
    try {
      return runInSqlite(() => action((this.#connection ??= this.#openConnection())));
    } catch (error) {
      if (!isDamageError(error)) {
        throw error;
      }
      const message = `the database of this object is damaged (${error.message}); use "tenure restore" with a position before the damage`;
      if (this.#connection === undefined) {
        this.#damageMessage = message;
      }
      throw new Error(message, { cause: error });
    }
  }

  #openConnection(): Connection {
    const connection = openConnection(this.#file);
    this.#settings.forEach((value, name) => applySetting(connection, name, value));
    functions.sqlite3_set_last_insert_rowid(connection.pointer, this.#lastRowId);
    return connection;
  }

  #openSavepoint(connection: Connection, depth: number): void {
    if (this.#openDepths.at(-1) !== depth) {
      connection.runControlStatement(this.#openDepths.length > 0 ? 'SAVEPOINT host' : 'BEGIN');
      this.#openDepths.push(depth);
    }
  }

  /** The caller's savepoint ends in any case, so a failure is left for the next statement or commit. */
  #endSavepoint(...statements: string[]): void {
    try {
      this.#useConnection((connection) =>
        statements.forEach((sql) => connection.runControlStatement(sql)),
      );
    } catch (error) {
      console.error('SQLite could not end a savepoint:', error);
      this.#forgetTransaction();
      this.close();
    }
  }

  #commitTransaction(connection: Connection): void {
    this.#file.isWritable = true;
    try {
      connection.runControlStatement('COMMIT');
    } catch (error) {
      if (error instanceof SqlError && !connection.hasTransaction) {
        this.#forgetTransaction();
      }
      throw error;
    } finally {
      this.#file.isWritable = false;
    }
    if (this.hasTransaction) {
      this.#lastRowId = functions.sqlite3_last_insert_rowid(connection.pointer);
    }
    this.#openDepths = [];
    this.#writeDepth = undefined;
  }

  #runStatements(
    connection: Connection,
    sql: string,
    bindings: readonly Binding[],
    depth: number,
  ): QueryResult {
    connection.limitPageCount(this.maxPageCount);
    let result: QueryResult | undefined;
    for (let text = sql; text !== '';) {
      // A pragma has its effect when it is prepared.
      this.#openSavepoint(connection, depth);
      takePragma();
      const cached = connection.findStatement(text);
      const [statement, remainder] = cached
        ? [cached, '']
        : prepareWithLimitClause(connection.pointer, text);
      if (statement === undefined) {
        break;
      }
      const pragma = takePragma();
      if (pragma?.argument !== undefined && SETTING_NAMES.has(pragma.name)) {
        this.#changeSetting(connection, pragma.name, pragma.argument);
        this.#openSavepoint(connection, depth);
      }
      const isCached = remainder === '' && pragma === undefined;
      if (isCached && cached === undefined) {
        connection.cacheStatement(text, statement);
      }
      const ownBindings = remainder === '' ? bindings : [];
      if (statement.isWriter) {
        this.#hasImplicitTransaction = true;
        this.writeStatementCount++;
      }
      result = this.#trackWrites(connection, depth, () =>
        isCached ? statement.execute(ownBindings) : statement.executeAndFinalize(ownBindings),
      );
      text = remainder;
    }
    if (result === undefined) {
      throw new SqlError('SQL code did not contain a statement.');
    }
    return result;
  }

  /** SQLite ignores `foreign_keys` in a transaction. */
  #changeSetting(connection: Connection, name: string, value: string): void {
    if (name !== 'foreign_keys') {
      this.#settings.set(name, value);
    } else if (!this.#hasImplicitTransaction && !this.hasTransaction) {
      this.#commitTransaction(connection);
      applySetting(connection, name, value);
      this.#settings.set(name, value);
    }
  }

  #trackWrites(connection: Connection, depth: number, execute: () => QueryResult): QueryResult {
    try {
      const result = execute();
      this.#recordWrites(connection, depth);
      return result;
    } catch (error) {
      if (error instanceof SqlError && connection.hasTransaction) {
        this.#recordWrites(connection, depth);
      } else if (error instanceof SqlError) {
        if (SqlError.getCode(error) === capi.SQLITE_CONSTRAINT) {
          // INSERT OR ROLLBACK also concerns the transaction's keys.
          this.#writeDepth ??= depth;
        }
        this.#forgetTransaction();
      }
      throw error;
    }
  }

  #recordWrites(connection: Connection, depth: number): void {
    if (this.#writeDepth === undefined && connection.hasWrites) {
      this.#writeDepth = depth;
    }
  }
}

function applySetting(connection: Connection, name: string, value: string): void {
  connection.query(`PRAGMA ${name} = '${value.replaceAll("'", "''")}'`);
}
