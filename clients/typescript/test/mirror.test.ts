import { expect, test } from 'vitest';
import { decodeText, encodeText } from '../src/bytes.js';
import { beginState, MirrorState, presentMirrors } from '../src/mirror.js';
import type { Operation } from '../src/server-frames.js';

function applyState(mirror: MirrorState, keys: string[], first: boolean, last: boolean): void {
  const entries = keys.map((key) => [key, encodeText('v')] as const);
  const position = { epoch: 1, sequence: 5 };
  mirror.applyState({ type: 'state', prefix: 'k/', position, first, last, entries });
}

function applyChange(mirror: MirrorState, sequence: number, operation: Operation): void {
  mirror.applyChange({ type: 'change', position: { epoch: 1, sequence }, operations: [operation] });
}

function createMirror(...keys: string[]): MirrorState {
  const mirror = new MirrorState('k/', new AbortController().signal);
  applyState(mirror, keys, true, true);
  return mirror;
}

test('shows a state only with its last piece, and discards an interrupted one', () => {
  const mirror = createMirror('k/old');
  applyState(mirror, ['k/interrupted'], true, false);
  applyState(mirror, ['k/1'], true, false);
  applyChange(mirror, 6, { type: 'delete', key: 'k/old' });
  expect([...mirror.entries.keys(), mirror.position]).toEqual(['k/old', undefined]);
  applyState(mirror, ['k/2'], false, true);
  expect([...mirror.entries.keys()]).toEqual(['k/1', 'k/2']);
});

test('applies each append once, and leaves earlier values intact', () => {
  const mirror = createMirror('k/1');
  const values = [6, 6, 7, 8].map((sequence) => {
    applyChange(mirror, sequence, {
      type: 'append',
      key: 'k/1',
      suffix: encodeText(`${sequence}`),
    });
    return mirror.entries.get('k/1') as Uint8Array;
  });
  expect(values.map(decodeText)).toEqual(['v6', 'v6', 'v67', 'v678']);
});

test('does not advance on the catch-up of another prefix until it is synced', () => {
  const mirror = createMirror('k/1');
  applyChange(mirror, 9, { type: 'delete', key: 'other/1' });
  expect(mirror.position?.sequence).toBe(5);
  mirror.markSynced({ epoch: 1, sequence: 9 });
  applyChange(mirror, 10, { type: 'delete', key: 'other/2' });
  expect(mirror.position?.sequence).toBe(10);
});

test.each(['', 'k/public/'])('ignores Changes after a state of the prefix %j', (prefix) => {
  const mirror = createMirror('k/public/a');
  beginState([mirror], prefix);
  applyChange(mirror, 9, { type: 'delete', key: 'k/public/a' });

  expect([...mirror.entries.keys()]).toEqual(['k/public/a']);
  expect(presentMirrors([mirror])).toEqual([]);
  expect(mirror.markSynced({ epoch: 1, sequence: 9 })).toBe(false);
});

test('presents at most 64 mirrors, and none that overlaps another', () => {
  const prefixes = ['k/', 'k/public/', ...Array.from({ length: 70 }, (_, index) => `${index}/`)];
  const mirrors = prefixes.map((prefix) => new MirrorState(prefix, new AbortController().signal));
  mirrors.forEach((mirror) => applyState(mirror, [], true, true));

  expect(presentMirrors(mirrors).map(({ prefix }) => prefix)).toEqual(prefixes.slice(2, 66));
  expect(mirrors.slice(0, 2).map(({ position }) => position)).toEqual([undefined, undefined]);
});

test('deletes a range with an exclusive or absent end', () => {
  const mirror = createMirror('k/a', 'k/b', 'k/c', 'k/d');
  applyChange(mirror, 6, { type: 'deleteRange', fromKey: 'k/a', toKey: 'k/b' });
  applyChange(mirror, 7, { type: 'deleteRange', fromKey: 'k/c', toKey: '' });
  expect([...mirror.entries.keys()]).toEqual(['k/b']);
});
