import { expect, onTestFinished, test, vi } from 'vitest';
import { expectFailure } from '../../../tools/testing/src/main/typescript/expect-failure.js';
import { Attempt } from '../src/attempt.js';
import type { ClientOptions } from '../src/index.js';
import { RoundTripEstimate } from '../src/round-trip-estimate.js';
import type { FrameSocket } from '../src/socket.js';
import { startServer, waitUntil } from './scripted-server.js';

const LIFETIME_MILLIS = 20_000;

/** Returns an attempt, and a function that waits for the token of its Hello. */
function startAttempt(url: string, token: ClientOptions['token']) {
  let helloToken: string | undefined;
  const attempt = new Attempt(
    {
      url: new URL(url.replace('http', 'ws')),
      attemptNumber: 0,
      isMove: false,
      timeoutMillis: 3_600_000,
      roundTrip: new RoundTripEstimate(),
    },
    token,
    {
      isAwaitingAnswer: () => false,
      onOpen: (_, firstToken) => (helloToken = firstToken),
      onFrames: () => undefined,
      onSuspicionChanged: () => undefined,
      onFailure: () => undefined,
    },
  );
  onTestFinished(() => attempt.close());
  const waitForToken = () => waitUntil(() => helloToken !== undefined).then(() => helloToken);
  return { attempt, waitForToken };
}

test.each([
  { isPrimaryLater: true, elapsedMillis: 0, expected: 'primary' },
  { isPrimaryLater: true, elapsedMillis: LIFETIME_MILLIS, expected: 'hedge' },
  { isPrimaryLater: false, elapsedMillis: 0, expected: 'hedge' },
])(
  'opens a promoted hedge with the newest valid token: %o',
  async ({ isPrimaryLater, elapsedMillis, expected }) => {
    const { url } = await startServer();
    const startPrimary = () =>
      startAttempt(url, () => ({ token: 'primary', expiresInMillis: LIFETIME_MILLIS }));
    const pendingTokens: ((token: string) => void)[] = [];
    const earlierPrimary = isPrimaryLater ? undefined : startPrimary();
    await earlierPrimary?.waitForToken();
    const hedge = startAttempt(url, () => new Promise((resolve) => pendingTokens.push(resolve)));
    const primary = earlierPrimary ?? startPrimary();
    await primary.waitForToken();

    hedge.attempt.adoptNewerToken(primary.attempt);
    primary.attempt.close();
    vi.advanceTimersByTime(elapsedMillis);
    pendingTokens[0]?.('hedge');

    expect(await hedge.waitForToken()).toBe(expected);
    // The hedge's own token never expires, so it is only replaced if it is the older one.
    await vi.advanceTimersByTimeAsync(LIFETIME_MILLIS);
    expect(pendingTokens).toHaveLength(isPrimaryLater ? 2 : 1);
  },
);

test.each([false, true])(
  'requests one more token after overlapping requests; open: %s',
  async (isOpen) => {
    const { url } = await startServer();
    const pendingTokens: ((token: string) => void)[] = [];
    const requestToken = () => new Promise<string>((resolve) => pendingTokens.push(resolve));
    const [primary, hedge] = [startAttempt(url, requestToken), startAttempt(url, requestToken)];
    await waitUntil(() => pendingTokens.length === 2);
    pendingTokens[0]?.('primary');
    await primary.waitForToken();
    if (!isOpen) {
      hedge.attempt.adoptNewerToken(primary.attempt);
    }
    pendingTokens[1]?.('hedge');
    expect(await hedge.waitForToken()).toBe('hedge');
    const writeFrame = vi.spyOn(hedge.attempt.openSocket as FrameSocket, 'writeFrame');
    if (isOpen) {
      hedge.attempt.adoptNewerToken(primary.attempt);
    }

    await waitUntil(() => pendingTokens.length === 3);
    pendingTokens[2]?.('newest');
    await vi.advanceTimersByTimeAsync(LIFETIME_MILLIS);

    expect(writeFrame).toHaveBeenCalledWith({ type: 'refresh', token: 'newest', number: 1 });
    expect(pendingTokens).toHaveLength(3);
  },
);

test('requests one more token if the adopted one was requested during its own request', async () => {
  const { url } = await startServer();
  const pendingTokens: ((token: string) => void)[] = [];
  const hedge = startAttempt(url, () => new Promise((resolve) => pendingTokens.push(resolve)));
  const primary = startAttempt(url, () => 'primary');
  await primary.waitForToken();
  hedge.attempt.adoptNewerToken(primary.attempt);
  pendingTokens[0]?.('hedge');
  const helloToken = await hedge.waitForToken();
  await expectFailure('the token that was issued last', () =>
    expect(helloToken, 'the token that was issued last').toBe('hedge'),
  );

  await vi.advanceTimersByTimeAsync(LIFETIME_MILLIS);
  expect(pendingTokens).toHaveLength(2);
  pendingTokens[1]?.('newest');
  await vi.advanceTimersByTimeAsync(LIFETIME_MILLIS);

  expect(pendingTokens).toHaveLength(2);
});
