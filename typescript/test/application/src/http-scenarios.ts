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
