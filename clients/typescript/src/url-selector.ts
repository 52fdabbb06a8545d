import { encodeText } from './bytes.js';
import { createObjectUrls, type ClientOptions } from './options.js';

const MAX_ROUND_SIZE = 3;

export interface Destination {
  readonly url: URL;
  /** 0, or else it makes a hashing load balancer choose another node. */
  readonly attemptNumber: number;
}

/**
 * Selects the URL of each socket: the configured ones in rotation, or the owner's. A move to an
 * owner that sends no Welcome is not repeated.
 *
 * Invariant: attempts form rounds of up to three, and each round starts with the first URL. A
 * client that was offline therefore returns to that node, and not to an arbitrary one.
 */
export class UrlSelector {
  readonly #options: ClientOptions;
  readonly #urls: readonly URL[];
  #indexInRound = 0;
  #fallbackCount = 0;
  #nextUrl: URL | undefined;
  #unconfirmedOwnerUrl: URL | undefined;

  constructor(options: ClientOptions) {
    const { urls, urlOrder, type, name } = options;
    this.#options = options;
    this.#urls = createObjectUrls(options)
      .map((url, index) => ({ url, score: computeScore(urls[index] as string, `${type}/${name}`) }))
      .sort((left, right) => (urlOrder === 'listed' ? 0 : right.score - left.score))
      .map(({ url }) => url);
  }

  get isAtRoundStart(): boolean {
    return this.#indexInRound === 0;
  }

  /** Whether `url` was announced by a Welcome, and has sent none itself. */
  isUnconfirmedOwner(url: URL | undefined): boolean {
    return url !== undefined && url === this.#unconfirmedOwnerUrl;
  }

  /** Returns the next URL, which is not `avoidedUrl` if there is another. */
  selectNextUrl(avoidedUrl?: URL): URL {
    const url = this.#nextUrl ?? this.#takeConfiguredUrl();
    this.#nextUrl = undefined;
    return url.href === avoidedUrl?.href ? this.#takeConfiguredUrl() : url;
  }

  /**
   * Returns where a move from `currentUrl` goes, in order: to the URLs that this client prefers to
   * it, or to any other if its node is leaving. A single URL is a load balancer.
   */
  listDestinations(currentUrl: URL, isLeaving: boolean): Destination[] {
    if (this.#urls.length === 1) {
      const length = isLeaving ? MAX_ROUND_SIZE : 1;
      return Array.from({ length }, (_, attemptNumber) => ({ url: currentUrl, attemptNumber }));
    }
    return this.#urls
      .slice(0, isLeaving ? undefined : this.#urls.indexOf(currentUrl))
      .filter((url) => url !== currentUrl)
      .slice(0, isLeaving ? undefined : MAX_ROUND_SIZE)
      .map((url) => ({ url, attemptNumber: 0 }));
  }

  restartRotation(): void {
    this.#indexInRound = this.#fallbackCount = 0;
  }

  /** Takes a Welcome from `currentUrl`, and returns whether to move to its `ownerUrl`. */
  planMove(currentUrl: URL, ownerUrl: string): boolean {
    if (this.isUnconfirmedOwner(currentUrl)) {
      this.#unconfirmedOwnerUrl = undefined;
    }
    const url = this.#options.moveToOwner === true ? this.#parseOwnerUrl(ownerUrl) : undefined;
    if (
      url === undefined ||
      url.href === currentUrl.href ||
      url.href === this.#unconfirmedOwnerUrl?.href ||
      (currentUrl.protocol === 'wss:' && url.protocol !== 'wss:')
    ) {
      return false;
    }
    this.#nextUrl = this.#unconfirmedOwnerUrl = url;
    return true;
  }

  #takeConfiguredUrl(): URL {
    const urlCount = this.#urls.length;
    const rank = this.isAtRoundStart ? 0 : 1 + (this.#fallbackCount++ % (urlCount - 1));
    this.#indexInRound = (this.#indexInRound + 1) % Math.min(urlCount, MAX_ROUND_SIZE);
    return this.#urls[rank] as URL;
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

/** FNV-1a with the finalizer of MurmurHash3. All client libraries compute the same scores. */
export function computeScore(baseUrl: string, objectId: string): number {
  const { protocol, hostname, port, pathname } = new URL(baseUrl);
  const defaultPort = ['https:', 'wss:'].includes(protocol) ? 443 : 80;
  const text = `${hostname}:${port || defaultPort}${pathname.replace(/\/?$/, '/')}${objectId}`;
  let hash = encodeText(text).reduce(
    (state, byte) => Math.imul(state ^ byte, 0x01000193),
    0x811c9dc5,
  );
  hash = Math.imul(hash ^ (hash >>> 16), 0x85ebca6b);
  hash = Math.imul(hash ^ (hash >>> 13), 0xc2b2ae35);
  return (hash ^ (hash >>> 16)) >>> 0;
}
