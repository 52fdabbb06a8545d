import { setTimeout } from 'node:timers/promises';
import { expect, test } from 'vitest';
import type { BufferedRequest, BufferedResponse } from '../src/worker/protocol.js';
import { DurableObjectNamespace } from '../src/worker/stubs/namespace.js';
import { CallAdmission } from '../src/worker/stubs/call-order.js';

const EMPTY_RESPONSE: BufferedResponse = { status: 200, headers: [], body: new Uint8Array() };

/** Returns a function that calls one stub, whose requests `route` can delay or fail. */
function createCaller(
  route: (path: string) => Promise<unknown>,
  handle: (path: string) => Promise<void> | void,
): (path: string) => Promise<unknown> {
  const admission = new CallAdmission();
  const getPath = ({ url }: BufferedRequest) => new URL(url).pathname.slice(1);
  const namespace = new DurableObjectNamespace('type', async (_target, routed) => {
    await route(getPath(routed));
    return admission.serveInOrder(routed, async (request) => {
      expect(request.headers).toEqual([]);
      await handle(getPath(request));
      return EMPTY_RESPONSE;
    });
  });
  const stub = namespace.getByName('name') as { fetch(url: string): Promise<unknown> };
  return (path) => stub.fetch(`http://object/${path}`);
}

test('starts each call once and in order, although routing reverses them and fails one', async () => {
  const started: string[] = [];
  const call = createCaller(
    async (path) => {
      await setTimeout(5 * (6 - Number(path)));
      expect(path).not.toBe('3');
    },
    (path) => void started.push(path),
  );

  const outcomes = await Promise.allSettled(['1', '2', '3', '4', '5'].map(call));

  expect(started).toEqual(['1', '2', '4', '5']);
  expect(outcomes.findIndex(({ status }) => status === 'rejected')).toBe(2);
});

test('starts a call while the one that it had overtaken waits for it', async () => {
  const started: string[] = [];
  const call = createCaller(
    (path) => setTimeout(path === 'wait' ? 30 : 0),
    async (path) => {
      started.push(path);
      await expect.poll(() => started).toContain('signal');
    },
  );

  await Promise.all(['wait', 'signal'].map(call));

  expect(started).toEqual(['wait', 'signal']);
});
