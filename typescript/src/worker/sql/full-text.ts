/**
 * FTS5 keeps the words of a deleted row until it merges their segment, so a purge first has all
 * segments merged. Its option `secure-delete` would instead cost about 50 µs for each deleted word.
 */
import type { BufferedRequest, BufferedResponse } from '../protocol.js';
import type { ObjectStore } from '../storage/object-store.js';
import { SqlError } from './sqlite.js';

/** The node calls it like a remote method. */
export const MERGE_METHOD = '\0mergeFullText';
const [ACCEPTED, NO_CONTENT] = [202, 204];

/** Keeps a transaction at about 2 MiB. */
const STEP_PAGE_COUNT = 500;
const UNUSED_ROW_ID = Number.MIN_SAFE_INTEGER;

/** Of the available virtual tables, only FTS5 has a table with this suffix. */
const TABLE_QUERY = `
  SELECT name FROM sqlite_schema
  WHERE type = 'table' AND rootpage = 0 AND name || '_config' IN (SELECT name FROM sqlite_schema)
    AND instr(lower(sql), 'fts5')`;

function quoteName(name: string): string {
  return `"${name.replaceAll('"', '""')}"`;
}

function listNames(store: ObjectStore, sql: string, ...bindings: unknown[]): string[] {
  return store.executeSql(sql, bindings).rows.flat() as string[];
}

/** FTS5 does not merge a single segment, which can also have deleted words. */
function addSegment(store: ObjectStore, name: string): void {
  const table = quoteName(name);
  const columns = listNames(store, 'SELECT name FROM pragma_table_info(?)', name).map(quoteName);
  const row = `${UNUSED_ROW_ID}${", 'word'".repeat(columns.length)}`;
  store.executeSql(`INSERT INTO ${table} (rowid, ${columns.join()}) VALUES (${row})`, []);
  try {
    store.executeSql(
      `INSERT INTO ${table} (${table}, rowid, ${columns.join()}) VALUES ('delete', ${row})`,
      [],
    );
  } catch (error) {
    // That command is only for a table that cannot look up the row's words.
    if (!(error instanceof SqlError)) {
      throw error;
    }
    store.executeSql(`DELETE FROM ${table} WHERE rowid = ${UNUSED_ROW_ID}`, []);
  }
}

/** Returns whether there was work. A negative `pageCount` starts a merge of all segments. */
function mergePages(store: ObjectStore, name: string, pageCount: number): boolean {
  const table = quoteName(name);
  const sql = `INSERT INTO ${table} (${table}, rank) VALUES ('merge', ${pageCount})`;
  return store.executeSql(sql, []).rowsWritten > 1;
}

function startMerge(store: ObjectStore, name: string): void {
  store.openSavepoint();
  try {
    addSegment(store, name);
    mergePages(store, name, -STEP_PAGE_COUNT);
  } catch (error) {
    store.rollBackSavepoint();
    throw error;
  }
  store.releaseSavepoint();
}

/** Does one step. The first request is empty, and each further one has the body of a 202 response. */
export function serveMergeStep(store: ObjectStore, { body }: BufferedRequest): BufferedResponse {
  const isFirst = body.length === 0;
  const names = isFirst
    ? listNames(store, TABLE_QUERY)
    : (JSON.parse(new TextDecoder().decode(body)) as string[]);
  const hasWork = !isFirst && mergePages(store, names[0] ?? '', STEP_PAGE_COUNT);
  if (!isFirst && !hasWork) {
    names.shift();
  }
  if (names[0] === undefined) {
    return { status: NO_CONTENT, headers: [], body: new Uint8Array() };
  } else if (!hasWork) {
    startMerge(store, names[0]);
  }
  return { status: ACCEPTED, headers: [], body: Buffer.from(JSON.stringify(names)) };
}
