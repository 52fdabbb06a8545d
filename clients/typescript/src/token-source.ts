import type { ClientOptions } from './options.js';

const TOKEN_TIMEOUT_MILLIS = 30_000;

export interface IssuedToken {
  readonly token: string;
  /** As `performance.now()`; infinite if the provider has stated no expiry. */
  readonly expiresAtMillis: number;
}

/**
 * One client's access to its token provider.
 *
 * Invariant: at most one request runs, so the last answer has the newest claims. An answer that
 * follows its timeout is ignored.
 */
export class TokenSource {
  readonly #provider: ClientOptions['token'];
  readonly #onToken: () => void;
  #runningRequest: Promise<IssuedToken> | undefined;
  #lastToken: IssuedToken | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(provider: ClientOptions['token'], onToken: () => void = () => undefined) {
    this.#provider = provider;
    this.#onToken = onToken;
  }

  get lastToken(): IssuedToken | undefined {
    return this.#lastToken;
  }

  get isRequesting(): boolean {
    return this.#runningRequest !== undefined;
  }

  /** Calls the provider, or joins the running request. */
  requestToken(): Promise<IssuedToken> {
    return (this.#runningRequest ??= this.#callProvider());
  }

  /** In Node, the timer would keep the process of a closed client alive. */
  cancelTimeout(): void {
    clearTimeout(this.#timer);
  }

  async #callProvider(): Promise<IssuedToken> {
    const provider = this.#provider ?? '';
    try {
      const result = await Promise.race([
        Promise.resolve().then(() => (typeof provider === 'string' ? provider : provider())),
        new Promise<never>((_, reject) => {
          const message = `the token provider did not answer in ${TOKEN_TIMEOUT_MILLIS} ms`;
          this.#timer = setTimeout(() => reject(new Error(message)), TOKEN_TIMEOUT_MILLIS);
        }),
      ]);
      const { token, expiresInMillis } =
        typeof result === 'string' ? { token: result, expiresInMillis: Infinity } : result;
      this.#lastToken = { token, expiresAtMillis: performance.now() + expiresInMillis };
      this.#onToken();
      return this.#lastToken;
    } finally {
      this.cancelTimeout();
      this.#runningRequest = undefined;
    }
  }
}
