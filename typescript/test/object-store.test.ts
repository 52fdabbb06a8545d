import { expect, onTestFinished, test, vi } from 'vitest';
import { serveMergeStep } from '../src/worker/sql/full-text.js';
import { ObjectStore } from '../src/worker/storage/object-store.js';
import { SortedEntries } from '../src/worker/storage/sorted-entries.js';
import { NodeCopy } from './node-copy.js';

const owner = { prepareAccess: vi.fn(), recordWrite: vi.fn(), abort: vi.fn() };

test.each(['set', 'delete'] as const)(
  'an interrupted %s of a key prevents the commit',
  (method) => {
    const store = new ObjectStore(owner, [['key', Uint8Array.of(1)]], undefined);
    const spy = vi.spyOn(SortedEntries.prototype, method).mockImplementationOnce(() => {
      throw new RangeError('stack overflow');
    });
    onTestFinished(() => spy.mockRestore());

    expect(() =>
      method === 'set' ? store.put('key', Uint8Array.of(2)) : store.delete('key'),
    ).toThrow(RangeError);
    store.put('other', Uint8Array.of(3));

    expect(() => store.takeOperations()).toThrow('interrupted a write');
  },
);

test.each(['keys', 'rows'])(
  'refuses the %s that would make the state too large to load',
  (kind) => {
    const maxMemoryBytes = 12 << 20;
    const store = new ObjectStore(owner, [], undefined, Infinity, maxMemoryBytes);
    onTestFinished(() => store.close());
    const copy = new NodeCopy();
    const commit = (write: () => unknown) => {
      write();
      copy.applyOperations(store.takeOperations());
    };
    const insertRow = () => store.executeSql('INSERT INTO t VALUES (randomblob(100000))', []);
    commit(() =>
      store.executeSql('CREATE TABLE t (a); INSERT INTO t VALUES (randomblob(3e6))', []),
    );
    commit(() => store.put('first', new Uint8Array(3e6)));

    expect(() => {
      for (let index = 0; index < 200; index++) {
        commit(kind === 'rows' ? insertRow : () => store.put(String(index), new Uint8Array(1e5)));
      }
    }).toThrow('over half of --worker-memory');

    const sizes = copy.listEntries().map(([key, value]) => 248 + key.length + value.length);
    const share = sizes.reduce((sum, size) => sum + size) / maxMemoryBytes;
    expect([share > 0.75, share < 1]).toEqual([true, true]);
    commit(() => store.executeSql('DELETE FROM t WHERE rowid = 1', []));
    commit(insertRow);
    expect(owner.abort).not.toHaveBeenCalled();
  },
);

const DELETE_COMMAND = `INSERT INTO "a""b" ("a""b", rowid, body) VALUES ('delete', 1, 'confidential')`;
const DELETE_STATEMENT = 'DELETE FROM "a""b" WHERE rowid = 1';

const CHANGED_PRAGMAS = `
  PRAGMA case_sensitive_like = ON; PRAGMA reverse_unordered_selects = ON; PRAGMA foreign_keys = OFF;
  PRAGMA recursive_triggers = ON; PRAGMA legacy_alter_table = ON; PRAGMA ignore_check_constraints = ON;`;

test.each([
  ['', DELETE_STATEMENT, 0, ''],
  ['', DELETE_STATEMENT, 0, CHANGED_PRAGMAS],
  ['', DELETE_STATEMENT, 30_000, ''],
  [", content = ''", DELETE_COMMAND, 0, ''],
  [', content = other', DELETE_COMMAND, 0, ''],
  [", content = '', contentless_delete = 1", DELETE_STATEMENT, 0, ''],
])('a merge erases deleted words of FTS5 (body%s)', (options, deletion, rowCount, pragmas) => {
  const store = new ObjectStore(owner, [], undefined);
  onTestFinished(() => store.close());
  const copy = new NodeCopy();
  store.executeSql(
    `${pragmas} CREATE TABLE other (body); CREATE VIRTUAL TABLE first USING fts5 (a, b);
     CREATE VIRTUAL TABLE "a""b" USING FTS5 (body${options});
     INSERT INTO "a""b" (rowid, body) VALUES (1, 'confidential'), (2, 'agenda');
     WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ${rowCount})
     INSERT INTO "a""b" (rowid, body) SELECT i + 2, 'b' || hex(randomblob(80)) FROM n;
     ${deletion}`,
    [],
  );
  copy.applyOperations(store.takeOperations());
  expect(copy.hasText('onfidential')).toBe(true);

  for (let [status, body]: [number, Uint8Array] = [202, new Uint8Array()]; status === 202;) {
    ({ status, body } = serveMergeStep(store, { method: 'POST', url: '', headers: [], body }));
    copy.applyOperations(store.takeOperations());
  }

  expect(copy.hasText('onfidential')).toBe(false);
  expect(store.executeSql(`SELECT rowid FROM "a""b" ('agenda OR word')`, []).rows).toEqual([[2]]);
  expect(store.executeSql('PRAGMA quick_check', []).rows).toEqual([['ok']]);
});

test('keys can take the room of deleted rows, and rows then cannot', () => {
  const store = new ObjectStore(owner, [], undefined, Infinity, 12 << 20);
  onTestFinished(() => store.close());
  const commitSql = (sql: string) => [store.executeSql(sql, []), store.takeOperations()];
  const insert = 'INSERT INTO t VALUES (randomblob(8e6))';
  commitSql(`CREATE TABLE t (a); ${insert}`);
  commitSql('DELETE FROM t');

  store.put('key', new Uint8Array(8e6));
  store.takeOperations();

  expect(() => commitSql(insert)).toThrow('over half of --worker-memory');
});
