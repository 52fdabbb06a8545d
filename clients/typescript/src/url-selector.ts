import { createObjectUrls, type ClientOptions } from './options.js';

/**
 * Selects the URL of each socket: the configured ones in rotation, or the owner's. A move to an
 * owner that sends no Welcome is not repeated.
 */
export class UrlSelector {
  readonly #options: ClientOptions;
  readonly #urls: readonly URL[];
  #urlIndex = 0;
  #currentUrl: URL | undefined;
  #nextUrl: URL | undefined;
  #unconfirmedOwnerUrl: URL | undefined;

  constructor(options: ClientOptions) {
    this.#options = options;
    this.#urls = createObjectUrls(options);
  }

  /** Whether the current socket goes to an announced URL that has sent no Welcome yet. */
  get isMoving(): boolean {
    return this.#currentUrl !== undefined && this.#currentUrl === this.#unconfirmedOwnerUrl;
  }

  selectNextUrl(): URL {
    this.#currentUrl = this.#nextUrl ?? this.#takeConfiguredUrl();
    this.#nextUrl = undefined;
    return this.#currentUrl;
  }

  /** Takes the `ownerUrl` of a Welcome, and returns whether the socket should move there. */
  planMove(ownerUrl: string): boolean {
    if (this.isMoving) {
      this.#unconfirmedOwnerUrl = undefined;
    }
    const url = this.#options.moveToOwner === true ? this.#parseOwnerUrl(ownerUrl) : undefined;
    if (
      url === undefined ||
      url.href === this.#currentUrl?.href ||
      url.href === this.#unconfirmedOwnerUrl?.href ||
      (this.#currentUrl?.protocol === 'wss:' && url.protocol !== 'wss:')
    ) {
      return false;
    }
    this.#nextUrl = this.#unconfirmedOwnerUrl = url;
    return true;
  }

  #takeConfiguredUrl(): URL {
    return this.#urls[this.#urlIndex++ % this.#urls.length] as URL;
  }

  /** Returns undefined if `ownerUrl` is empty or cannot address a node. */
  #parseOwnerUrl(ownerUrl: string): URL | undefined {
    try {
      return createObjectUrls({ ...this.#options, urls: [ownerUrl] })[0];
    } catch {
      return undefined;
    }
  }
}
