/** Opens a stored database, unless it is damaged. */
import { recordProgress } from '../watchdog.js';
import { Connection } from './connection.js';
import type { PageFile } from './page-file.js';
import { capi, functions, SqlError, wasm } from './sqlite.js';

/** workerd's values for the limits that bound SQLite's recursion on the stack. */
const MAX_PATTERN_BYTES = 50;
const SCHEMA_LIMITS = [
  [capi.SQLITE_LIMIT_EXPR_DEPTH, 100],
  [capi.SQLITE_LIMIT_COMPOUND_SELECT, 5],
] as const;
const MAX_STORED_PATTERN_BYTES = 1000;
const PATTERN_QUERY = "SELECT sql FROM sqlite_schema WHERE sql LIKE '%like%' OR sql LIKE '%glob%'";

/** Replaces `--handler-timeout`. The check starts with the structure of the b-trees. */
const CHECK_TIMEOUT_MILLIS = 3000;
const PROGRESS_INTERVAL_STEPS = 10_000;
let checkDeadlineMillis = 0;
const PROGRESS_HANDLER = wasm.installFunction('i(p)', () => {
  recordProgress();
  return Number(performance.now() > checkDeadlineMillis);
});

export function isDamageError(error: unknown): error is SqlError {
  const code = SqlError.getCode(error);
  return code === capi.SQLITE_CORRUPT || code === capi.SQLITE_NOTADB;
}

function findProblem(connection: Connection): string | undefined {
  const result = connection.query('PRAGMA integrity_check(1)')[0]?.[0] as string;
  return result === 'ok' ? undefined : result;
}

/** A half-written b-tree can hide rows without causing an error. */
function checkIntegrity(connection: Connection): void {
  // This skips virtual tables, which an application can make inconsistent and can rebuild.
  // FTS5 would tokenize all documents, with few calls of the progress handler.
  functions.sqlite3_drop_modules(connection.pointer, 0);
  connection.query('PRAGMA ignore_check_constraints = ON');
  checkDeadlineMillis = performance.now() + CHECK_TIMEOUT_MILLIS;
  functions.sqlite3_progress_handler(
    connection.pointer,
    PROGRESS_INTERVAL_STEPS,
    PROGRESS_HANDLER,
    0,
  );
  let problem: string | undefined;
  try {
    problem = findProblem(connection);
    if (problem !== undefined) {
      // The file does not record this setting, on which an index with LIKE depends.
      connection.query('PRAGMA case_sensitive_like = ON');
      problem = findProblem(connection) && problem;
    }
  } catch (error) {
    if (isDamageError(error) || !(error instanceof SqlError)) {
      throw error;
    }
    console.error('The integrity check of a database is incomplete:', error.message);
  }
  if (problem !== undefined) {
    throw new SqlError(`${problem.replaceAll('\n', ' ')}: SQLITE_CORRUPT`, capi.SQLITE_CORRUPT);
  }
}

/** Returns the connection if `prepare` succeeds, and closes it otherwise. */
function createConnection(file: PageFile, prepare: (connection: Connection) => void): Connection {
  const connection = new Connection(file);
  try {
    prepare(connection);
    return connection;
  } catch (error) {
    if (error instanceof SqlError) {
      connection.close();
    }
    throw error;
  }
}

/** A constraint of release 0.3.0 can have a longer pattern, without which no row could be written. */
function limitPatterns(connection: Connection): void {
  const schema = (connection.query(PATTERN_QUERY).flat() as string[]).join();
  let maxBytes = MAX_PATTERN_BYTES;
  for (const [, pattern = ''] of schema.matchAll(/\b(?:like|glob)[\s(]*'((?:[^']|'')*)'/gi)) {
    maxBytes = Math.max(maxBytes, Math.min(Buffer.byteLength(pattern), MAX_STORED_PATTERN_BYTES));
  }
  functions.sqlite3_limit(connection.pointer, capi.SQLITE_LIMIT_LIKE_PATTERN_LENGTH, maxBytes);
}

function createLimitedConnection(file: PageFile, limits: typeof SCHEMA_LIMITS | []): Connection {
  return createConnection(file, (connection) => {
    for (const [category, value] of limits) {
      functions.sqlite3_limit(connection.pointer, category, value);
    }
    connection.applySettings();
    limitPatterns(connection);
  });
}

/** Must run in `runInSqlite`. */
export function openConnection(file: PageFile): Connection {
  if (!file.isChecked) {
    createConnection(file, (connection) => {
      connection.applySettings();
      checkIntegrity(connection);
    }).close();
  }
  try {
    return createLimitedConnection(file, SCHEMA_LIMITS);
  } catch (error) {
    if (!(error instanceof SqlError)) {
      throw error;
    }
    // Releases up to 0.3.0 stored schemas beyond the limits.
    return createLimitedConnection(file, []);
  }
}
