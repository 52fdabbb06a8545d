/** Databases as release 0.3.0 stored them. */
import { PAGE_BYTES, PageFile } from '../src/worker/sql/page-file.js';
import { sqlite } from '../src/worker/sql/sqlite.js';
import { NodeCopy } from './node-copy.js';

/** Returns the pages that SQLite writes without the worker's limits and checks. */
export function createEarlierFile(sql: string): NodeCopy {
  const database = new sqlite.oo1.DB(':memory:');
  database.exec(`PRAGMA page_size = ${PAGE_BYTES}; ${sql}`);
  const bytes = Buffer.from(sqlite.capi.sqlite3_js_db_export(database));
  database.close();
  const copy = new NodeCopy();
  const file = new PageFile((operation) => copy.applyOperations([operation]));
  for (let index = 0; index < bytes.length / PAGE_BYTES; index++) {
    file.writePage(index, bytes.subarray(index * PAGE_BYTES, (index + 1) * PAGE_BYTES));
  }
  // Undo the mark of a checked file.
  copy.overwriteValue('\0sql/00000000', 68, Uint8Array.of(0xff));
  return copy;
}

export function damageIndex(copy: NodeCopy): void {
  const [key = '', page = new Uint8Array()] =
    copy.listEntries().find(([, bytes]) => bytes[0] === 0x0a) ?? [];
  // An index page loses its last entry, which no query notices.
  copy.overwriteValue(key, 4, Uint8Array.of((page[4] ?? 0) - 1));
}
