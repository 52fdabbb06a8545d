// For a longer run: FIRST_SEED=1 SEED_COUNT=2000 npx vitest run clients/typescript/test/faults
import { expect, test } from 'vitest';
import { runFaults } from './simulation/fault-run.js';
import { LIBRARY_CODE } from './simulation/simulated-browser.js';

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 1);
const SEED_COUNT = Number(process.env.SEED_COUNT ?? 40);
const MAX_SEEDS_FOR_DEFECT = 200;
/** Only the count of seeds bounds the search for a defect, whose duration depends on the machine. */
const NO_TIMEOUT = { timeout: 0 };

test.each(Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index))(
  'keeps every edit and mirror right under the faults of seed %i',
  async (seed) => {
    await expect(runFaults(seed)).resolves.not.toHaveLength(0);
  },
);

test('repeats the history of a seed', async () => {
  expect(await runFaults(1)).toEqual(await runFaults(1));
});

test.each([
  ['ignores the principal', 'expected === actual', 'true', /wrong principal/],
  [
    'drops held writes',
    'this.#heldQueues.push(queue)',
    'queue.removeHeldWrites(new Set(queue.listHeldWrites()))',
    /lost/,
  ],
  [
    'sends what is stored as unsent',
    'limits?.sendableThrough ?? number',
    'number',
    /duplicate|false refusal/,
  ],
  [
    'ignores corrections',
    'applyCorrection(committed, correction)',
    'applyCorrection(committed, correction?.unsaved && correction)',
    /duplicate|false refusal/,
  ],
  ['adopts only when it opens', 'this.#store?.startAdoption()', '', /stuck/],
  ['saves changes onto any mirror', '!this.#hasPassed(stored, position)', 'false', /wrong mirror/],
])('fails for a library that %s', NO_TIMEOUT, async (_, correctCode, brokenCode, expected) => {
  expect(LIBRARY_CODE).toContain(correctCode);
  const runSeeds = async () => {
    for (let seed = 1; seed <= MAX_SEEDS_FOR_DEFECT; seed++) {
      await runFaults(seed, LIBRARY_CODE.replace(correctCode, brokenCode));
    }
  };

  await expect(runSeeds()).rejects.toThrow(expected);
});
