import { expect, onTestFinished, test, vi } from 'vitest';
import { ObjectStore } from '../src/worker/storage/object-store.js';
import { SortedEntries } from '../src/worker/storage/sorted-entries.js';
import { NodeCopy } from './node-copy.js';

const owner = { prepareAccess: vi.fn(), abort: vi.fn() };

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
