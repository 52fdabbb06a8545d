import { encodeText } from './bytes.js';
import type { Destination } from './destination.js';
import { createObjectUrls, type ClientOptions } from './options.js';
import type { FrameOfType } from './server-frames.js';

const MAX_ROUND_SIZE = 3;

type RouteNode = FrameOfType<'route'>['nodes'][number];
type MoveKind = Pick<FrameOfType<'move'>, 'isLeaving' | 'isToOwner'>;

/**
 * Selects the node for each socket. A round of the last Route's nodes alternates with one of the
 * configured URLs, unless a Welcome has named the owner's URL. A move to an owner that sends no
 * Welcome is not repeated.
 *
 * Invariant: attempts form rounds of up to three, and each starts with the owner or the first URL. A
 * client that was offline therefore returns to that node, and not to an arbitrary one.
 */
export class UrlSelector {
  readonly #options: ClientOptions;
  readonly #urls: readonly URL[];
  readonly #urlsByHash: ReadonlyMap<number, URL>;
  #routeNodes: readonly RouteNode[] = [];
  #routeIndex = 0;
  #indexInRound = 0;
  #fallbackCount = 0;
  #nextUrl: URL | undefined;
  #unconfirmedOwnerUrl: URL | undefined;

  constructor(options: ClientOptions) {
    const { urls, urlOrder, type, name } = options;
    this.#options = options;
    const nodes = createObjectUrls(options).map((url, index) => ({
      url,
      baseUrl: urls[index] as string,
    }));
    this.#urlsByHash = new Map(nodes.map(({ url, baseUrl }) => [computeScore(baseUrl, ''), url]));
    this.#urls = nodes
      .map(({ url, baseUrl }) => ({ url, score: computeScore(baseUrl, `${type}/${name}`) }))
      .sort((left, right) => (urlOrder === 'listed' ? 0 : right.score - left.score))
      .map(({ url }) => url);
  }

  get isAtRoundStart(): boolean {
    return this.#indexInRound === 0 && [0, this.#routeNodes.length].includes(this.#routeIndex);
  }

  /** Whether `url` was announced by a Welcome, and has sent none itself. */
  isUnconfirmedOwner(url: URL | undefined): boolean {
    return url !== undefined && url === this.#unconfirmedOwnerUrl;
  }

  /** Takes the nodes of the current socket's Route, or none if it has sent none. */
  setRoute(nodes: readonly RouteNode[]): void {
    this.#routeNodes = nodes;
    this.#routeIndex = 0;
  }

  /** Returns the next node, which is not `avoided` if there is another. */
  selectNext(avoided: Destination | undefined, attemptNumber: number): Destination {
    const ownerUrl = this.#nextUrl;
    this.#nextUrl = undefined;
    if (ownerUrl !== undefined && ownerUrl.href !== avoided?.url.href) {
      return { url: ownerUrl, attemptNumber };
    }
    const nodes = this.#routeNodes
      .slice(this.#routeIndex)
      .filter(({ name }) => name !== avoided?.nodeNames?.[0]);
    const [node] = nodes;
    if (node !== undefined) {
      this.#routeIndex = this.#routeNodes.indexOf(node) + 1;
      const url = this.#urlsByHash.get(node.addressHash) ?? this.#takeConfiguredUrl(avoided);
      return { url, attemptNumber, nodeNames: nodes.map(({ name }) => name) };
    }
    const url = this.#takeConfiguredUrl(avoided);
    this.#routeIndex = this.#indexInRound === 0 ? 0 : this.#routeNodes.length;
    return { url, attemptNumber };
  }

  /**
   * Returns where a move from `current` goes, in order: to the owner or its successors, if the move
   * is to them and they can be addressed, and otherwise by the hash.
   */
  listDestinations(current: Destination, request: MoveKind): Destination[] {
    const { isLeaving, isToOwner = false } = request;
    const balancerUrl = this.#urls.length === 1 ? current.url : undefined;
    const routed = this.#routeNodes
      .slice(0, isLeaving ? undefined : isToOwner ? 1 : 0)
      .filter(({ name }) => name !== current.nodeNames?.[0])
      .flatMap(({ name, addressHash }) => {
        const url = this.#urlsByHash.get(addressHash) ?? balancerUrl;
        return url === undefined ? [] : { url, attemptNumber: 0, nodeNames: [name] };
      });
    return isToOwner && routed.length > 0
      ? routed
      : [...routed, ...this.#listByHash(current.url, isLeaving)];
  }

  restartRotation(): void {
    this.#indexInRound = this.#fallbackCount = this.#routeIndex = 0;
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

  /**
   * Returns the URLs that this client prefers to `currentUrl`, or all others if its node is leaving.
   * A single URL is a load balancer.
   */
  #listByHash(currentUrl: URL, isLeaving: boolean): Destination[] {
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

  #takeConfiguredUrl(avoided?: Destination): URL {
    const urlCount = this.#urls.length;
    const rank = this.#indexInRound === 0 ? 0 : 1 + (this.#fallbackCount++ % (urlCount - 1));
    this.#indexInRound = (this.#indexInRound + 1) % Math.min(urlCount, MAX_ROUND_SIZE);
    const url = this.#urls[rank] as URL;
    return url.href === avoided?.url.href ? this.#takeConfiguredUrl() : url;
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
