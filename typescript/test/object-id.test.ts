import { expect, test } from 'vitest';
import { DurableObjectId } from '../src/worker/stubs/object-id.js';

test('no two object names share an id or its name, and each id leads back to its object', () => {
  const [named, unique] = [DurableObjectId.fromName('t', 'ada'), DurableObjectId.createUnique('t')];
  const stems = ['', 'ada', named, unique, String(unique).toUpperCase(), `${String(unique)}0`];
  const objectNames = stems
    .flatMap((stem) => ['', '~', '~~', '~~~', '~~~~'].map((prefix) => prefix + String(stem)))
    .filter((name) => name !== '');

  const ids = objectNames.map((name) => new DurableObjectId('t', name));

  const names = ids.flatMap(({ name }) => name ?? []);
  expect(new Set(names).size).toBe(names.length);
  expect(new Set(ids.map(String)).size).toBe(ids.length);
  const parsed = ids.map((id) => DurableObjectId.parse('t', String(id)));
  expect(parsed.map((id) => DurableObjectId.getAddress(id).name)).toEqual(objectNames);
});
