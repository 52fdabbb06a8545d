import { encodeText } from './bytes.js';
import { checkSize, LIMITS } from './limits.js';
import type { OfflineStore } from './offline-store.js';

export interface ExpiringToken {
  readonly token: string;
  /** The client asks the provider again when 80% of this time has passed. */
  readonly expiresInMillis: number;
}

/** Called before every connection attempt, and before an {@link ExpiringToken} expires. */
export type TokenProvider = () => string | ExpiringToken | Promise<string | ExpiringToken>;

export interface ClientOptions {
  /** Base URLs of nodes or load balancers. */
  readonly urls: readonly string[];
  /**
   * The order in which `urls` are tried. With `hashed`, the default, all clients of an object meet
   * at the node that then owns it.
   */
  readonly urlOrder?: 'hashed' | 'listed';
  readonly type: string;
  readonly name: string;
  /** Query parameters that the object's `authorize` and `onOpen` can read. */
  readonly parameters?: Readonly<Record<string, string>>;
  readonly token?: string | TokenProvider;
  /**
   * The user of the tokens, as the access rule names it. Default: that of `store`, or else that of
   * the first connection. A connection as another user closes the client with `principal_changed`.
   */
  readonly principal?: string | undefined;
  /** Memory for unconfirmed writes, including held ones and those made offline. Default 64 MiB. */
  readonly maxPendingBytes?: number;
  /** Default 30,000. */
  readonly queryTimeoutMillis?: number;
  /** How long a node may be silent until its socket is closed. Default 10,000. */
  readonly livenessTimeoutMillis?: number;
  /** The upper bound of the randomized exponential reconnection delay. Default 5,000. */
  readonly maxReconnectDelayMillis?: number;
  /**
   * Reconnects to the object's owner if that node has a `--public-url`, which saves the forwarding
   * hop. Off by default, because it costs a second handshake and bypasses load balancers. Enable it
   * for long, busy connections that can reach every node; see journal/decisions/moving-to-the-owner.md.
   */
  readonly moveToOwner?: boolean;
  /** One or more results of `suspend()`, whose writes this client sends first. */
  readonly resume?: string | readonly string[] | undefined;
  /** Keeps unconfirmed writes and mirrors across reloads and crashes. */
  readonly store?: OfflineStore | undefined;
}

/** Returns the object's WebSocket URL on each node. Throws if an option cannot form a URL. */
export function createObjectUrls({ urls, type, name, parameters }: ClientOptions): URL[] {
  if (urls.length === 0) {
    throw new TypeError('urls must contain at least one URL');
  }
  if (!/^[a-z][a-z0-9-]{0,63}$/.test(type)) {
    throw new TypeError(`type must match [a-z][a-z0-9-]{0,63}, got "${type}"`);
  }
  // URL parsers remove dot segments, even percent-encoded ones.
  if (['', '.', '..'].includes(name)) {
    throw new TypeError(`name must not be empty, "." or "..", got "${name}"`);
  }
  checkSize('name', encodeText(name).length, LIMITS.maxNameBytes);
  return urls.map((baseUrl) => {
    if (!/^(http|ws)s?:\/\//.test(baseUrl)) {
      throw new TypeError(
        `urls must start with http://, https://, ws:// or wss://, got "${baseUrl}"`,
      );
    }
    const url = new URL(baseUrl.replace(/^http/, 'ws'));
    url.pathname = `${url.pathname.replace(/\/$/, '')}/objects/${type}/${encodeURIComponent(name)}`;
    url.search = new URLSearchParams(parameters).toString();
    url.hash = '';
    return url;
  });
}
