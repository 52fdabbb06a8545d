import { afterEach, expect, test, vi } from 'vitest';
import { LongTaskMeter } from '../src/worker/objects/long-task-meter.js';

afterEach(() => vi.restoreAllMocks());

test.each([
  ['long handlers in a row', 20, 20, 0, true],
  ['short handlers in a row', 9, 9, 0, false],
  ['short handlers that wait for a CPU', 20, 1, 0, false],
  ['long handlers in a tenth of the time', 20, 20, 180, false],
  ['rare handlers of seconds', 3000, 3000, 20_000, false],
  ['handlers of seconds in a row', 3000, 3000, 0, true],
])('judges %s', (_name, taskMillis, cpuMillis, idleMillis, expected) => {
  let [nowMillis, cpuMicros] = [0, 0];
  vi.spyOn(performance, 'now').mockImplementation(() => nowMillis);
  vi.spyOn(process, 'cpuUsage').mockImplementation(() => ({ user: cpuMicros, system: 0 }));
  const meter = new LongTaskMeter();

  const results = Array.from({ length: 1000 }, () => {
    nowMillis += idleMillis;
    meter.startTask();
    nowMillis += taskMillis;
    cpuMicros += 1000 * cpuMillis;
    return meter.finishTask(taskMillis);
  });

  expect(results.includes(true)).toBe(expected);
});
