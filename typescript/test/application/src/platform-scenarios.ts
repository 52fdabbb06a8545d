import { exports, tracing } from 'cloudflare:workers';
import { captureError, type Env, type Scenario } from './environment.js';

export const useGlobals: Scenario = async () => {
  const disposed: string[] = [];
  const stack = new DisposableStack();
  stack.defer(() => disposed.push('deferred'));
  stack.dispose();
  const headers = new Headers([
    ['set-cookie', 'a=1'],
    ['set-cookie', 'b=2'],
  ]);
  return {
    groups: new URLPattern({ pathname: '/rooms/:name' }).exec('http://a/rooms/b')?.pathname.groups,
    disposed,
    cookies: headers.getAll('Set-Cookie'),
    headerError: await captureError(() => headers.getAll('accept')),
    event: new ErrorEvent('error', { message: 'text' }).message,
    userAgent: typeof navigator.userAgent,
    span: tracing.enterSpan('name', (span, value) => [span.isTraced, value], 'value'),
  };
};

export const useCryptoExtensions: Scenario = async () => {
  const [first, second] = [Uint8Array.of(97), Uint8Array.of(98)];
  const digest = new Uint8Array(await crypto.subtle.digest({ name: 'md5' }, first));
  return [
    [...digest.subarray(0, 2), digest.length],
    crypto.subtle.timingSafeEqual(first, first.buffer),
    crypto.subtle.timingSafeEqual(first, second),
    await captureError(() => crypto.subtle.timingSafeEqual(first, digest)),
  ];
};

export const callThroughExports: Scenario = async (ctx, env) => {
  const name = crypto.randomUUID();
  const counts = [await env.TARGET.getByName(name).increment()];
  for (const source of [ctx.exports, exports] as { Target: Env['TARGET'] }[]) {
    counts.push(await source.Target.getByName(name).increment());
  }
  return counts;
};
