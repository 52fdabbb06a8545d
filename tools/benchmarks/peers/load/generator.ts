/** One load generator process: generator.ts PROTOCOL PORT... It runs each phase that it is sent. */
import { randomBytes } from 'node:crypto';
import { performance } from 'node:perf_hooks';
import { setImmediate as yieldToIo, setTimeout as sleep } from 'node:timers/promises';
import { BOARD_COUNT } from '../measurement.ts';
import { createClient, type Protocol } from './clients.ts';

export type Phase =
  | { kind: 'activate'; inFlightCount: number; seconds: number }
  | { kind: 'closed'; inFlightCount: number; seconds: number }
  | { kind: 'open'; writesPerSecond: number; seconds: number; retries?: boolean };

export interface PhaseResult {
  /** One entry for each write that was sent. */
  latenciesMillis: number[];
  confirmedInTimeCount: number;
  failedCount: number;
  busyFraction: number;
}

const ZIPF_EXPONENT = 0.99;
const VALUE_LENGTH = 200;
const DRAIN_TIMEOUT_MILLIS = 5000;
const RETRY_DRAIN_TIMEOUT_MILLIS = 120_000;
const MIN_RETRY_DELAY_MILLIS = 100;

const [protocol, ...ports] = process.argv.slice(2);
const writeShape = createClient(protocol as Protocol, ports.map(Number));
const randomText = randomBytes(1 << 20).toString('base64');
const cumulativeWeights: number[] = [];
let totalWeight = 0;
for (let rank = 1; rank <= BOARD_COUNT; rank++) {
  cumulativeWeights.push((totalWeight += rank ** -ZIPF_EXPONENT));
}
let nextShapeNumber = 0;

function drawBoard(): number {
  const sample = Math.random() * totalWeight;
  return cumulativeWeights.findIndex((weight) => weight >= sample);
}

function drawValue(): string {
  const offset = Math.floor(Math.random() * (randomText.length - VALUE_LENGTH));
  return randomText.slice(offset, offset + VALUE_LENGTH);
}

/** Sends again each time that the wait has grown by a quarter, and accepts any confirmation. */
async function writeWithRetries(board: number, shapeId: string, value: string): Promise<void> {
  const startMillis = performance.now();
  const confirmation = Promise.withResolvers<true>();
  for (let attemptIndex = 0; ; attemptIndex++) {
    writeShape(board, `${shapeId}-${attemptIndex}`, value).then(
      () => confirmation.resolve(true),
      () => undefined,
    );
    const delayMillis = Math.max(MIN_RETRY_DELAY_MILLIS, (performance.now() - startMillis) / 4);
    if (await Promise.race([confirmation.promise, sleep(delayMillis, false)])) {
      return;
    }
  }
}

async function runPhase(phase: Phase): Promise<PhaseResult> {
  const startMillis = performance.now();
  const endMillis = startMillis + phase.seconds * 1000;
  const startUtilization = performance.eventLoopUtilization();
  const latenciesMillis: number[] = [];
  const unconfirmed = new Map<number, number>();
  let confirmedInTimeCount = 0;
  let pendingCount = 0;
  const retries = phase.kind === 'open' && phase.retries;
  const write = retries ? writeWithRetries : writeShape;

  async function sendWrite(board: number, scheduledMillis: number): Promise<void> {
    const shapeNumber = nextShapeNumber++;
    unconfirmed.set(shapeNumber, scheduledMillis);
    pendingCount++;
    try {
      await write(board, `${process.pid}-${shapeNumber}`, drawValue());
      unconfirmed.delete(shapeNumber);
      latenciesMillis.push(performance.now() - scheduledMillis);
      confirmedInTimeCount += performance.now() <= endMillis ? 1 : 0;
    } catch {
      // The write stays unconfirmed. The delay keeps a closed loop from spinning on errors.
      await sleep(50);
    }
    pendingCount--;
  }

  if (phase.kind === 'open') {
    const intervalMillis = 1000 / phase.writesPerSecond;
    const firstMillis = startMillis + Math.random() * intervalMillis;
    for (let dueMillis = firstMillis; dueMillis < endMillis; dueMillis += intervalMillis) {
      // Timers have a resolution of 1 ms, which would be charged to the server.
      while (performance.now() < dueMillis) {
        await yieldToIo();
      }
      void sendWrite(drawBoard(), dueMillis);
    }
  } else {
    let nextBoard = 0;
    const loops = Array.from({ length: phase.inFlightCount }, async () => {
      while (performance.now() < endMillis && nextBoard < BOARD_COUNT) {
        await sendWrite(phase.kind === 'activate' ? nextBoard++ : drawBoard(), performance.now());
      }
    });
    await Promise.race([Promise.all(loops), sleep(phase.seconds * 1000)]);
  }

  const busyFraction = performance.eventLoopUtilization(startUtilization).utilization;
  const drainEndMillis = endMillis + (retries ? RETRY_DRAIN_TIMEOUT_MILLIS : DRAIN_TIMEOUT_MILLIS);
  while (pendingCount > 0 && performance.now() < drainEndMillis) {
    await sleep(5);
  }
  unconfirmed.forEach((millis) => latenciesMillis.push(performance.now() - millis));
  return { latenciesMillis, confirmedInTimeCount, failedCount: unconfirmed.size, busyFraction };
}

process.on('message', (phase: Phase) => {
  void runPhase(phase).then((result) => process.send?.(result));
});
