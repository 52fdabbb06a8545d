// Times the built client against a node that hosts the whiteboard, and checks every answer.
// Usage: npm run prepack && node benchmark.mjs URL
import { randomBytes } from 'node:crypto';
import { TenureClient } from './dist/index.js';

const PUT_SHAPE = 1;
const SHAPE_COUNT = 16;
const CASE_MILLIS = 3000;
const [url = 'http://127.0.0.1:7010'] = process.argv.slice(2);

/** Keeps `depth` writes in flight. Each overwrites one of a few shapes, so the state stays small. */
async function measureWrites(payloadBytes, depth, isMirrored) {
  const client = new TenureClient({
    urls: [url],
    type: 'board',
    name: `benchmark-${randomBytes(8).toString('hex')}`,
    parameters: { subscribe: String(isMirrored) },
  });
  const payload = randomBytes(payloadBytes);
  payload.set([PUT_SHAPE, 1, 97]);
  const firstSequence = (await client.send(payload)).position.sequence;
  const latenciesMillis = [];
  const startCpu = process.cpuUsage();
  const startMillis = performance.now();
  let sentCount = 0;
  const writeUntilDeadline = async () => {
    for (let now = performance.now(); now < startMillis + CASE_MILLIS; now = performance.now()) {
      const expectedSequence = firstSequence + ++sentCount;
      payload[2] = 97 + (sentCount % SHAPE_COUNT);
      const { position } = await client.send(payload);
      if (position.sequence !== expectedSequence) {
        throw new Error(`expected sequence ${expectedSequence}, got ${position.sequence}`);
      }
      latenciesMillis.push(performance.now() - now);
    }
  };
  await Promise.all(Array.from({ length: depth }, writeUntilDeadline));
  const seconds = (performance.now() - startMillis) / 1000;
  const { user, system } = process.cpuUsage(startCpu);
  client.close();
  return {
    payloadBytes,
    depth,
    isMirrored,
    writesPerSecond: Math.round(sentCount / seconds),
    medianMillis: Number(Float64Array.from(latenciesMillis).sort()[sentCount >> 1].toFixed(2)),
    cpuMicrosPerWrite: Number(((user + system) / sentCount).toFixed(1)),
  };
}

await measureWrites(100, 1000, true);
const results = [];
for (const [payloadBytes, depth, isMirrored] of [
  [100, 1, true],
  [100, 1000, false],
  [100, 1000, true],
  [10_000, 100, false],
  [1_000_000, 1, false],
  [1_000_000, 4, true],
]) {
  results.push(await measureWrites(payloadBytes, depth, isMirrored));
}
console.table(results);
