/** The worker's SQL database, beside a model of the node's copy of its pages. */
import { expect, onTestFinished, test, vi } from 'vitest';
import { expectFailure } from '../../tools/testing/src/main/typescript/expect-failure.js';
import type { Operation } from '../src/worker/protocol.js';
import { Connection } from '../src/worker/sql/connection.js';
import { Database, TransactionLostError } from '../src/worker/sql/database.js';
import { PAGE_BYTES, PageFile } from '../src/worker/sql/page-file.js';
import { recordProgress } from '../src/worker/watchdog.js';
import { createEarlierFile, damageIndex } from './earlier-file.js';
import { NodeCopy } from './node-copy.js';

vi.mock('../src/worker/watchdog.js', { spy: true });

const FILL_NOTES = `
  CREATE TABLE notes (id TEXT PRIMARY KEY, body);
  WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500)
  INSERT INTO notes SELECT 'id' || i, hex(randomblob(50)) FROM n`;

class TestDatabase {
  readonly copy: NodeCopy;
  readonly file: PageFile;
  readonly database: Database;
  readonly operations: Operation[] = [];

  constructor(copy = new NodeCopy()) {
    this.copy = copy;
    this.file = new PageFile((operation) => this.operations.push(operation));
    copy.listEntries().forEach(([key, page]) => this.file.loadPage(key, page));
    this.database = new Database(this.file);
    onTestFinished(() => this.database.close());
  }

  query(sql: string, depth = 0, ...bindings: unknown[]): unknown[] {
    return this.database.execute(sql, bindings, depth).rows.flat();
  }

  commit(sql?: string): Operation[] {
    if (sql !== undefined) {
      this.query(sql);
    }
    expect(this.operations, 'operations before the commit').toEqual([]);
    this.database.commit();
    this.copy.applyOperations(this.operations);
    return this.operations.splice(0);
  }

  reload(): TestDatabase {
    return new TestDatabase(this.copy);
  }

  /** Throws an exception through SQLite's frames, as a stack overflow does. */
  interruptStatement(): void {
    this.query('PRAGMA table_list');
    vi.spyOn(this.file, 'read').mockImplementationOnce(() => {
      throw new RangeError('interrupted');
    });
    this.query("UPDATE notes SET body = 'changed'");
  }
}

function createNotes(): TestDatabase {
  const first = new TestDatabase();
  first.commit(FILL_NOTES);
  return first.reload();
}

test("a worker's first deep recursion commits all of its finished statements, or none", async () => {
  const notes = createNotes();
  const nestedJson = '['.repeat(100) + ']'.repeat(100);
  let rowCount = 500;
  const insertRecursively = (): never => {
    notes.query('INSERT INTO notes VALUES (random(), 0), (random(), json_valid(?))', 0, nestedJson);
    rowCount += 2;
    return insertRecursively();
  };

  expect(insertRecursively).toThrow(/call stack/);
  try {
    notes.commit();
  } catch (error) {
    expect(error).toBeInstanceOf(TransactionLostError);
    rowCount = 500;
  }

  expect(notes.reload().query('SELECT count(*) FROM notes')).toEqual([rowCount]);
  expect(notes.reload().query('PRAGMA quick_check')).toEqual(['ok']);
  await expectFailure('the committed rows', () =>
    expect(rowCount, 'the committed rows').toBeGreaterThan(500),
  );
});

test('after one interruption, deep recursion fails between statements', () => {
  expect(() => createNotes().interruptStatement()).toThrow('interrupted');
  const notes = createNotes();
  // Parsing it makes SQLite's frames the deepest.
  const nestedJson = '['.repeat(100) + ']'.repeat(100);
  let rowCount = 500;
  const insertRecursively = (): never => {
    const ids = [crypto.randomUUID(), crypto.randomUUID()];
    notes.query('INSERT INTO notes VALUES (?, 0), (?, json_valid(?))', 0, ...ids, nestedJson);
    rowCount += ids.length;
    return insertRecursively();
  };

  for (let round = 0; round < 3; round++) {
    expect(insertRecursively).toThrow(RangeError);
    notes.commit();
  }

  expect(notes.reload().query('PRAGMA quick_check')).toEqual(['ok']);
  expect(notes.reload().query('SELECT count(*) FROM notes')).toEqual([rowCount]);
});

test('an exception inside SQLite prevents the commit of each transaction with writes', () => {
  const [interrupted, writer] = [createNotes(), createNotes()];
  interrupted.query('CREATE TABLE other (a)');
  writer.query('DELETE FROM notes', 1);

  expect(() => interrupted.interruptStatement()).toThrow(TransactionLostError);

  expect(() => interrupted.commit()).toThrow(TransactionLostError);
  expect(() => writer.query('SELECT 1', 1)).toThrow(TransactionLostError);
  writer.database.rollBackSavepoint(1);
  expect(writer.query('SELECT count(*) FROM notes')).toEqual([500]);
  expect([...interrupted.operations, ...writer.commit()]).toEqual([]);
});

test("an exception inside SQLite keeps another database's open transaction", async () => {
  const writer = createNotes();
  writer.query('DELETE FROM notes');

  expect(() => createNotes().interruptStatement()).toThrow('interrupted');

  await expectFailure('rolled back the transaction', () => writer.commit());
});

test('exceptions inside SQLite leak no stack, and other databases keep their settings', () => {
  const [interrupted, other] = [createNotes(), createNotes()];
  other.commit('PRAGMA foreign_keys = OFF; PRAGMA case_sensitive_like = ON');
  other.commit("INSERT INTO notes VALUES ('last', 0)");
  const randomValues = new Set<unknown>();

  for (let round = 0; round < 2000; round++) {
    expect(() => interrupted.interruptStatement()).toThrow('interrupted');
    randomValues.add(other.query('SELECT random()')[0]);
  }

  expect(randomValues.size).toBe(2000);
  expect(
    other.query("SELECT *, 'a' LIKE 'A', last_insert_rowid() FROM pragma_foreign_keys"),
  ).toEqual([0, 0, 501]);
  interrupted.commit("INSERT INTO notes VALUES ('last', 0)");
  expect(interrupted.reload().query("SELECT count(*) FROM notes WHERE body != 'changed'")).toEqual([
    501,
  ]);
});

test('a cached statement that has become a write is rolled back', () => {
  const notes = createNotes();
  const dropTrigger = 'DROP TRIGGER IF EXISTS audit';
  notes.commit(dropTrigger);
  notes.commit('CREATE TRIGGER audit AFTER INSERT ON notes BEGIN SELECT 1; END');

  notes.query(dropTrigger, 1);
  expect(notes.database.hasTransaction).toBe(true);
  notes.database.rollBackSavepoint(1);

  expect(notes.commit()).toEqual([]);
  expect(notes.query("SELECT name FROM sqlite_schema WHERE type = 'trigger'")).toEqual(['audit']);
});

test('a read is no write, whatever its text', () => {
  const notes = createNotes();

  notes.query('SELECT 1 AS is_optimized FROM notes', 1);

  expect(notes.database.hasTransaction).toBe(false);
});

test('a database that an earlier release has damaged gives a clear error', () => {
  const copy = createEarlierFile(FILL_NOTES);
  damageIndex(copy);

  expect(() => new TestDatabase(copy).query('SELECT 1')).toThrow(/is damaged.*tenure restore/);
});

test('a database of an earlier release opens beyond the limits, and is checked until a write', () => {
  const sum = Array<number>(150).fill(1).join(' + ');
  const earlier = new TestDatabase(
    createEarlierFile(`
      CREATE TABLE t (a CHECK (a > 0)); CREATE VIEW total AS SELECT ${sum};
      PRAGMA ignore_check_constraints = ON; INSERT INTO t VALUES (0)`),
  );
  expect(earlier.query('SELECT * FROM total, t')).toEqual([150, 0]);
  expect(earlier.reload().file.isChecked).toBe(false);

  earlier.commit('INSERT INTO t VALUES (1)');

  expect(earlier.reload().file.isChecked).toBe(true);
});

test('an integrity check reports its progress to the watchdog', () => {
  const earlier = new TestDatabase(createEarlierFile(FILL_NOTES.replace('500', '2000')));
  vi.mocked(recordProgress).mockClear();

  earlier.query('SELECT 1');

  expect(recordProgress).toHaveBeenCalled();
});

test('an integrity check skips virtual tables', () => {
  const copy = createEarlierFile(`
    CREATE TABLE t (a); CREATE VIRTUAL TABLE words USING fts5 (a);
    CREATE VIRTUAL TABLE boxes USING rtree (id, x0, x1);
    INSERT INTO words VALUES ('indexed'); UPDATE words_content SET c0 = 'changed';
    INSERT INTO boxes VALUES (1, 0, 1); DELETE FROM boxes_rowid`);
  const querySpy = vi.spyOn(Connection.prototype, 'query');
  onTestFinished(() => querySpy.mockRestore());

  expect(new TestDatabase(copy).query("SELECT rowid FROM words ('indexed')")).toEqual([1]);

  const index = querySpy.mock.calls.findIndex(([sql]) => sql.includes('integrity'));
  expect(querySpy.mock.results[index]?.value).toEqual([['ok']]);
});

test('an index that an earlier release has filled under case_sensitive_like is no damage', () => {
  const copy = createEarlierFile(`
    CREATE TABLE t (a); CREATE INDEX lowercase ON t (a) WHERE a LIKE 'a%';
    PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('ada'), ('Alan')`);

  expect(new TestDatabase(copy).query('SELECT count(*) FROM t')).toEqual([2]);
});

test('the constraints of an earlier release still accept writes', () => {
  const earlier = new TestDatabase(
    createEarlierFile(`
      CREATE TABLE colors (code CHECK (code GLOB '${'[0-9a-f]'.repeat(8)}'));
      CREATE TABLE replies (id INTEGER PRIMARY KEY, parent REFERENCES replies ON DELETE CASCADE);
      WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30)
      INSERT INTO replies SELECT i, nullif(i - 1, 0) FROM n`),
  );

  earlier.commit("INSERT INTO colors VALUES ('00ff00ff'); DELETE FROM replies WHERE id = 1");

  expect(earlier.query('SELECT count(*) FROM replies')).toEqual([0]);
});

test.each(['DROP TABLE large', 'DELETE FROM large', 'DELETE FROM large WHERE rowid > 0'])(
  '%s erases the content without logging its size',
  (sql) => {
    const notes = createNotes();
    const fill = `
      CREATE TABLE IF NOT EXISTS large (body);
      INSERT INTO large SELECT 'secret' || hex(randomblob(1500 + rowid * 10)) FROM notes`;
    notes.commit(fill);

    const operations = notes.commit(sql);

    const payloads = operations.flat().filter((field) => field instanceof Uint8Array);
    expect(Buffer.concat(payloads).length).toBeLessThan(5 * PAGE_BYTES);
    expect(notes.copy.hasText('secret')).toBe(false);
    const reloaded = notes.reload();
    reloaded.commit(fill);
    expect(reloaded.reload().query('PRAGMA quick_check')).toEqual(['ok']);
  },
);
