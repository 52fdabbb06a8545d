// For a longer run: FIRST_SEED=1 SEED_COUNT=2000 npx vitest run clients/typescript/test/faults
// With EARLIER_LIBRARY=CHECKOUT/clients/typescript, half of the tabs run that library.
import { expect, test } from 'vitest';
import { expectFailure } from '../../../tools/testing/src/main/typescript/expect-failure.js';
import { runFaults } from './simulation/fault-run.js';
import { bundleLibrary, LIBRARY_CODE } from './simulation/simulated-browser.js';

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 1);
const SEED_COUNT = Number(process.env.SEED_COUNT ?? 40);
const LIBRARY_CODES = [
  LIBRARY_CODE,
  ...[process.env.EARLIER_LIBRARY ?? []].flat().map(bundleLibrary),
];
const MAX_SEEDS_FOR_DEFECT = 200;
/** Only the count of seeds bounds the search for a defect, whose duration depends on the machine. */
const NO_TIMEOUT = { timeout: 0 };
/** Where the search for a rare defect starts, which only saves time. */
const START_SEEDS: Record<string, number> = {
  'sends what is stored as unsent': 66,
  'ignores corrections': 97,
  'ignores the loss of a lease': 117,
  'erases later generations': 61,
};

/** In this seed, a running tab finds a queue whose answers only localStorage has. */
const ANSWERED_QUEUE_SEED = 230;

test.each([
  ...Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index),
  ANSWERED_QUEUE_SEED,
])('keeps every edit and mirror right under the faults of seed %i', async (seed) => {
  await expect(runFaults(seed, LIBRARY_CODES)).resolves.not.toHaveLength(0);
});

test.each(Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index))(
  'keeps every edit of suspended clients under the faults of seed %i',
  async (seed) => {
    await expect(runFaults(seed, [LIBRARY_CODE], true)).resolves.not.toHaveLength(0);
  },
);

// Without Web Locks, the machine sleeps, and another tab takes and resends a running tab's held write.
test('lists no held write as refused that another tab has resent', () =>
  expectFailure('false refusal', async () => {
    await runFaults(153);
  }));

test('fails for a library that replaces a longer record', async () => {
  const code = LIBRARY_CODE.replace('if (this.hasLongerRecord) {', 'if (false) {');

  await expect(runFaults(5, [code], true)).rejects.toThrow(/lost/);
});

// A tab loads a queue whose `suspend()` IndexedDB lacks, and another tab sends it from the string.
test.each([136, 2037, 3013])(
  'refuses and repeats no write that another tab has sent from a string, in seed %i',
  async (seed) => {
    await expect(runFaults(seed, [LIBRARY_CODE], true)).resolves.not.toHaveLength(0);
  },
);

// A tab has a shorter copy of a queue, pending or held, and finds that queue's successor in the store.
test.each([101, 590])(
  'sends no edit ahead of one that another tab has resumed, in seed %i',
  async (seed) => {
    await expect(runFaults(seed, [LIBRARY_CODE], true)).resolves.not.toHaveLength(0);
  },
);

test('repeats the history of a seed', async () => {
  expect(await runFaults(1)).toEqual(await runFaults(1));
});

test.each([
  ['ignores the principal', 'expected === actual', 'true', /wrong principal/],
  [
    'drops held writes',
    'queue.hold(cause)',
    'queue.hold(cause), queue.removeHeldWrites(new Set(queue.listHeldWrites()))',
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
  ['adopts only when it opens', 'this.queues.handOverQueues(client, isWaiting)', '', /stuck/],
  [
    'ignores the loss of a lease',
    'this.#handleLostLocks(losses, takenIds)',
    '',
    /duplicate|false refusal|not discarded/,
  ],
  [
    'forgets a deletion',
    'recordDeletion(this.#partition, client.getGeneration())',
    '',
    /not erased/,
  ],
  [
    'erases later generations',
    'recordDeletion(this.#partition, client.getGeneration())',
    '$&, this.discardEndedQueues().catch(() => undefined)',
    /lost/,
  ],
  ['saves changes onto any mirror', '!this.#hasPassed(stored, position)', 'false', /wrong mirror/],
])('fails for a library that %s', NO_TIMEOUT, async (defect, correctCode, brokenCode, expected) => {
  expect(LIBRARY_CODE).toContain(correctCode);
  const runSeeds = async () => {
    for (let seed = START_SEEDS[defect] ?? 1; seed <= MAX_SEEDS_FOR_DEFECT; seed++) {
      await runFaults(seed, [LIBRARY_CODE.replace(correctCode, brokenCode)]);
    }
  };

  await expect(runSeeds()).rejects.toThrow(expected);
});
