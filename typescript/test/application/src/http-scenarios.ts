import { captureError, createTarget, type Scenario } from './environment.js';

const NAME = 'Zoë 小林';

export const passTextHeaders: Scenario = async (_ctx, env) => {
  const headers = new Headers({ 'x-echo': NAME });
  const request = new Request('http://target/', { headers: [...new Headers(headers)] });
  const response = await createTarget(env).fetch(new Request(request.url, request));
  const copy = new Response(null, response);
  copy.headers.append('set-cookie', NAME);
  return [
    copy.headers.get('x-echo'),
    copy.headers.getSetCookie().at(-1),
    ...Response.json(0, { headers: { 'a-name': NAME } }).headers.values(),
    response.headers instanceof Headers,
  ];
};

export const inheritOptions: Scenario = () =>
  new Response('', Object.create({ status: 404, headers: { a: 'b' } }) as ResponseInit).status;

export const omitEmptyBody: Scenario = () =>
  [204, 304].map((status) => new Response('', { status }).status);

export const decodeStubResponse: Scenario = (_ctx, env) =>
  Promise.all(
    ['gzip', 'br', 'manual'].map(async (name) =>
      (await createTarget(env).fetch(`http://target/?encoding=${name}`)).text(),
    ),
  );

export const abortStubFetch: Scenario = (_ctx, env) =>
  Promise.all(
    [AbortSignal.timeout(10), AbortSignal.abort()].map((signal) =>
      captureError(() => createTarget(env).fetch('http://target/?slow', { signal })),
    ),
  );

export const disposeResult: Scenario = async (_ctx, env) => {
  using result = await createTarget(env).returnValue({ key: 1 });
  return result;
};

export const setAlarmOfField: Scenario = (_ctx, env) =>
  env.FIELD_ALARM.getByName('a').waitForAlarm();

export const setEventTimeout: Scenario = (ctx) => {
  const first = ctx.getHibernatableWebSocketEventTimeout();
  ctx.setHibernatableWebSocketEventTimeout(500);
  return [first, ctx.getHibernatableWebSocketEventTimeout()];
};

export const followStubRedirects: Scenario = async (_ctx, env) => {
  const target = createTarget(env);
  const describeResponse = async (status: number, init?: RequestInit) => {
    const response = await target.fetch(`http://target/?redirect=${status}`, init);
    const { url, redirected, headers } = response;
    return [url, redirected, headers.get('x-request'), await response.text()].join();
  };
  return [
    await describeResponse(302, { method: 'POST', body: 'body' }),
    await describeResponse(307, { method: 'POST', body: 'body' }),
    await describeResponse(302, { redirect: 'manual' }),
    await captureError(() => target.fetch('http://target/loop?redirect=301')),
  ];
};

export const waitForLongTimers: Scenario = async () => {
  const delayMillis = 2 ** 31 + 1;
  const controller = new AbortController();
  const signal = AbortSignal.timeout(delayMillis);
  const outcome = captureError(() => scheduler.wait(delayMillis, { signal: controller.signal }));
  await scheduler.wait(50);
  controller.abort(new Error('aborted'));
  return [signal.aborted, await outcome];
};

export const fetchUnusualResponses: Scenario = async (_ctx, _env, origin) => {
  const describeResponse = async (url: string, init?: RequestInit) => {
    const response = await fetch(url, init);
    return `${response.status} ${await response.text()}`;
  };
  const results = [];
  for (const name of ['status', 'reason', 'header', 'continue', 'gzip', 'empty', 'redirect']) {
    results.push(await describeResponse(`${origin}/raw/${name}`));
  }
  return [
    ...results,
    await describeResponse(`${origin.replace('//', '//user:password@')}/echo`),
    await describeResponse(`${origin}/echo`, { headers: { upgrade: 'h2c' } }),
    await describeResponse(`${origin}/echo`, { method: 'DELETE', body: 'body' }),
    await describeResponse('data:,text'),
  ];
};

export const failFetch: Scenario = async (_ctx, _env, origin) => {
  const controller = new AbortController();
  const stalled = await fetch(`${origin}/stream`, {
    method: 'POST',
    body: 'first',
    signal: controller.signal,
  });
  const reading = captureError(() => stalled.text());
  controller.abort(new Error('aborted'));
  const isFailing = async (name: string) =>
    (await captureError(async () => (await fetch(`${origin}/raw/${name}`)).text())) !== 'no error';
  return [
    await reading,
    await captureError(() => fetch(`${origin}/silent`, { signal: AbortSignal.timeout(20) })),
    await isFailing('short'),
    await isFailing('short-gzip'),
  ];
};
