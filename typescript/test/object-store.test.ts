import { expect, onTestFinished, test, vi } from 'vitest';
import { ObjectStore } from '../src/worker/storage/object-store.js';
import { SortedEntries } from '../src/worker/storage/sorted-entries.js';

test.each(['set', 'delete'] as const)(
  'an interrupted %s of a key prevents the commit',
  (method) => {
    const owner = { prepareAccess: vi.fn(), abort: vi.fn() };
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
