import { setImmediate } from 'node:timers/promises';
import { getHeapStatistics, type HeapInfo } from 'node:v8';
import { expect, test, vi } from 'vitest';

vi.mock('node:v8', { spy: true });
vi.mock('../src/worker/watchdog.js', () => ({
  getMaxMemoryBytes: () => 256 << 20,
  getMemoryUsage: () => 0.9,
}));

test.each([
  [128 + 24, 0],
  [128 + 40, 1],
])('with %i of 256 MiB in use, the guard resets %i objects', async (mebibytes, resetCount) => {
  vi.resetModules();
  const { recordTaskEnd, recordTaskStart } = await import('../src/worker/memory-guard.js');
  const statistics = { used_heap_size: 0, external_memory: mebibytes << 20 };
  vi.mocked(getHeapStatistics).mockReturnValue(statistics as HeapInfo);
  const suspect = { generation: 1, close: vi.fn() };

  recordTaskStart();
  recordTaskEnd(suspect);
  await setImmediate();

  expect(suspect.close).toHaveBeenCalledTimes(resetCount);
});
