import * as timers from 'node:timers';
import { afterEach, expect, test, vi } from 'vitest';
import { serveEntry } from '../src/worker/entry.js';
import { createInvocationError } from '../src/worker/invocation-error.js';

vi.mock('node:timers', { spy: true });
const errorSpy = vi.spyOn(process.stderr, 'write').mockReturnValue(true);

function serveFailingEntry(error: Error) {
  const request = { method: 'GET', url: 'http://entry/', headers: [], body: new Uint8Array() };
  return serveEntry({ fetch: () => Promise.reject(error) }, request);
}

function endLogInterval(): void {
  vi.mocked(timers.setTimeout).mock.lastCall?.[0]();
}

afterEach(() => {
  endLogInterval();
  errorSpy.mockClear();
});

test.each([
  ['overloaded', 50, '1'],
  ['quarantined', 10_000, '10'],
])("answers a stub's error %s with 503", async (code, retryAfterMillis, expectedSeconds) => {
  const failure = { code, message: 'room/secret', isRetryable: true, retryAfterMillis };

  const { status, headers, body } = await serveFailingEntry(createInvocationError(failure));

  expect(status).toBe(503);
  expect(headers).toContainEqual(['retry-after', expectedSeconds]);
  expect(Buffer.from(body).toString()).not.toContain('secret');
});

test("answers an object's exception with 500", async () => {
  const error = createInvocationError({ code: 'handler_failed', message: 'thrown' });

  expect(await serveFailingEntry(error)).toHaveProperty('status', 500);
});

test('logs 100 errors in an interval, and the count of the others', async () => {
  for (let index = 0; index < 500; index++) {
    await serveFailingEntry(new Error('planned'));
  }
  endLogInterval();
  await serveFailingEntry(new Error('later'));

  expect(errorSpy).toHaveBeenCalledTimes(102);
  expect(errorSpy.mock.calls[100]?.[0]).toContain('400 further errors');
});
