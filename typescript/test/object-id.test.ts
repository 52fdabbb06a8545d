import { expect, test } from 'vitest';
import { DurableObjectId, setIdSchemes } from '../src/worker/stubs/object-id.js';

const SCHEMES = ['shared', 'distinct'] as const;

/** Programs have stored these strings. */
test.each([
  ['shared', '616461ffffffffffffffffffffffffffffffffffffffffffffffffffffffffff'],
  ['distinct', 'b64ef6a92274bb759c75588a720d03ff914cdbe1f6db24ee85a7b34ac4b95565'],
] as const)('the scheme %s has a fixed string for a name', (scheme, expected) => {
  setIdSchemes({ t: scheme });

  expect(String(DurableObjectId.fromName('t', 'ada'))).toBe(expected);
});

test.each(SCHEMES)('a type with distinct ids and one with %s ids refuse each other', (scheme) => {
  setIdSchemes({ t: 'distinct', u: scheme });

  for (const name of ['', '42', 'x'.repeat(32), 'é'.repeat(128), 'x'.repeat(300)]) {
    const [first = '', second = ''] = ['t', 'u'].map((type) =>
      String(DurableObjectId.fromName(type, name)),
    );
    expect(first).toHaveLength(second.length);
    expect(() => DurableObjectId.parse('u', first)).toThrow(TypeError);
    expect(() => DurableObjectId.parse('t', second)).toThrow(TypeError);
  }
});

test.each(SCHEMES)(
  'with %s ids, no two object names share an id or its name, and each id leads back to its object',
  (scheme) => {
    setIdSchemes({ t: scheme });
    const [named, unique] = [
      DurableObjectId.fromName('t', 'ada'),
      DurableObjectId.createUnique('t'),
    ];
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
  },
);
