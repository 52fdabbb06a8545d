import { expect, onTestFinished, test, vi } from 'vitest';
import { Attempt } from '../src/attempt.js';
import { RoundTripEstimate } from '../src/round-trip-estimate.js';
import type { FrameSocket } from '../src/socket.js';
import { TokenSource } from '../src/token-source.js';
import { startServer, waitUntil } from './scripted-server.js';

const LIFETIME_MILLIS = 20_000;

/** Returns an attempt, and a function that waits for the token of its Hello. */
function startAttempt(url: string, tokens: TokenSource) {
  let helloToken: string | undefined;
  const attempt = new Attempt(
    {
      url: new URL(url.replace('http', 'ws')),
      attemptNumber: 0,
      isMove: false,
      timeoutMillis: 3_600_000,
      roundTrip: new RoundTripEstimate(),
    },
    tokens,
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

/** Returns a source whose provider answers when the test calls one of `answers`. */
function createDelayedSource() {
  const answers: ((token: string) => void)[] = [];
  const tokens = new TokenSource(
    () =>
      new Promise((resolve) =>
        answers.push((token) => resolve({ token, expiresInMillis: LIFETIME_MILLIS })),
      ),
  );
  const answerRequest = async (index: number, token: string) => {
    await waitUntil(() => answers.length > index);
    answers[index]?.(token);
  };
  return { tokens, answers, answerRequest };
}

test.each([
  { expiresInMillis: LIFETIME_MILLIS, expected: 'primary' },
  { expiresInMillis: 0, expected: 'hedge' },
])('opens a hedge with the newest valid token: %o', async ({ expiresInMillis, expected }) => {
  const { url } = await startServer();
  const results = ['hedge', { token: 'primary', expiresInMillis }];
  const tokens = new TokenSource(() => results.shift() ?? 'unexpected');
  const hedge = startAttempt(url, tokens);
  await tokens.requestToken();

  await tokens.requestToken();

  expect(await hedge.waitForToken()).toBe(expected);
});

test('overlapping attempts share one request', async () => {
  const { url } = await startServer();
  const { tokens, answers, answerRequest } = createDelayedSource();
  const attempts = [startAttempt(url, tokens), startAttempt(url, tokens)];

  await answerRequest(0, 'shared');

  for (const { waitForToken } of attempts) {
    expect(await waitForToken()).toBe('shared');
  }
  expect(answers).toHaveLength(1);
});

test.each(['before', 'after'])(
  "a promoted hedge sends the primary's refresh that is answered %s the promotion",
  async (order) => {
    const { url } = await startServer();
    const { tokens, answers, answerRequest } = createDelayedSource();
    const hedge = startAttempt(url, tokens);
    await answerRequest(0, 'hedge');
    await hedge.waitForToken();
    const writeFrame = vi.spyOn(hedge.attempt.openSocket as FrameSocket, 'writeFrame');
    const refresh = tokens.requestToken();

    if (order === 'after') {
      hedge.attempt.adoptNewerToken();
    }
    await Promise.all([answerRequest(1, 'newest'), refresh]);
    if (order === 'before') {
      hedge.attempt.adoptNewerToken();
    }

    expect(writeFrame).toHaveBeenCalledWith({ type: 'refresh', token: 'newest', number: 1 });
    expect(answers).toHaveLength(2);
  },
);
