import type { Connection } from './connection.js';
import { functions, SqlError } from './sqlite.js';

/** Of the available virtual tables, only FTS5 has a table with this suffix. */
const TABLE_QUERY = `
  SELECT format('%w', name) FROM sqlite_schema
  WHERE type = 'table' AND rootpage = 0 AND sql LIKE '%fts5%'
    AND name || '_config' IN (SELECT name FROM sqlite_schema)`;

/**
 * By default, FTS5 keeps the words of a deleted row until it merges their segment, so a purge would
 * not erase them. The option against that is stored with each table.
 */
export function enableSecureDeletion(connection: Connection): void {
  const names = (connection.query(TABLE_QUERY).flat() as string[]).filter(
    (name) =>
      connection.query(`SELECT 1 FROM "${name}_config" WHERE k = 'secure-delete'`).length === 0,
  );
  const lastRowId = functions.sqlite3_last_insert_rowid(connection.pointer);
  for (const name of names) {
    try {
      connection.query(`INSERT INTO "${name}" ("${name}", rank) VALUES ('secure-delete', 1)`);
    } catch (error) {
      // A broken table must not prevent other writes, such as the one that drops it.
      if (!(error instanceof SqlError)) {
        throw error;
      }
      console.error(`The FTS5 table "${name}" refuses the option secure-delete:`, error.message);
    }
  }
  functions.sqlite3_set_last_insert_rowid(connection.pointer, lastRowId);
}
