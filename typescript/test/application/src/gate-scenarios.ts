import { captureError, createTarget, waitUntil, type Scenario } from './environment.js';

export const awaitStorage: Scenario = async (_ctx, env) => {
  const { id } = createTarget(env);
  const counts = await Promise.all(
    Array.from({ length: 50 }, () => env.TARGET.get(id).increment()),
  );
  return new Set(counts).size;
};

export const awaitTimer: Scenario = async (_ctx, env) => {
  const target = createTarget(env);
  await Promise.all([target.waitForValue('second'), target.append('second')]);
  return 'finished';
};

export const blockConcurrency: Scenario = async (ctx, env) => {
  const target = createTarget(env);
  await Promise.all([target.blockOthers(), target.append('event')]);
  await target.waitForValue('timer');
  const order: string[] = [];
  const sections = ['first', 'second'].map((name) =>
    ctx.blockConcurrencyWhile(async () => {
      order.push(`${name} starts`);
      await scheduler.wait(5);
      order.push(`${name} ends`);
    }),
  );
  order.push('caller');
  await Promise.all(sections);
  return { log: (JSON.parse(await target.readLog()) as string[]).slice(0, 3), order };
};

export const resetInstance: Scenario = async (_ctx, env) => {
  const { id } = createTarget(env);
  const instanceIds = [await env.TARGET.get(id).instanceId];
  const errors = [await captureError(() => env.TARGET.get(id).failWhileBlocking())];
  instanceIds.push(await env.TARGET.get(id).instanceId);
  errors.push(await captureError(() => env.TARGET.get(id).writeAndAbort()));
  instanceIds.push(await env.TARGET.get(id).instanceId);
  return {
    haveFailed: errors.map((error) => error !== 'no error'),
    instanceCount: new Set(instanceIds).size,
    value: await env.TARGET.get(id).readValue('key'),
  };
};

export const runTimers: Scenario = async (_ctx, env) => {
  const log: unknown[] = [];
  clearTimeout(setTimeout(() => log.push('cleared'), 1));
  const interval = setInterval(
    (value: string) => log.push(value) === 3 && clearInterval(interval),
    1,
    'tick',
  );
  await waitUntil(() => log.length >= 3);
  const target = createTarget(env);
  await target.writeLater();
  await waitUntil(async () => (await target.readValue('key')) === 'later');
  return [typeof interval, ...log];
};

export const retryAlarm: Scenario = async ({ storage }, env) => {
  const time = Date.now() + 60_000;
  await storage.setAlarm(new Date(time));
  const isStored = (await storage.getAlarm()) === time;
  await storage.deleteAlarm();
  const target = createTarget(env);
  await target.startAlarm(1);
  await waitUntil(async () => (await target.readValue('count')) === '2');
  return {
    isStored,
    alarms: [await storage.getAlarm(), await target.getAlarm()],
    log: JSON.parse(await target.readLog()) as unknown,
  };
};

/** The server sends its second chunk only after a request that follows the first. */
export const streamFetch: Scenario = async ({ storage }, _env, origin) => {
  storage.kv.put('key', 1);
  const response = await fetch(`${origin}/stream`, { method: 'POST', body: 'first' });
  const chunks = [];
  for await (const chunk of response.body?.pipeThrough(new TextDecoderStream()) ?? []) {
    if (chunks.push(chunk) === 1) {
      await fetch(`${origin}/continue`);
    }
  }
  return chunks;
};
