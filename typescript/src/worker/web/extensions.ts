/** Small globals and methods that Cloudflare has, and that some or all releases of Node.js lack. */
import { createHash, timingSafeEqual } from 'node:crypto';
import { URLPattern } from 'urlpattern-polyfill/urlpattern';
import { callAsPromise, viewBytes } from '../conversions.js';
import { getCurrentSection } from '../input-gate.js';
import { reportUncaught } from '../uncaught.js';

class ErrorEvent extends Event {
  readonly message: string;
  readonly filename: string;
  readonly lineno: number;
  readonly colno: number;
  readonly error: unknown;

  constructor(type: string, init: ErrorEventInit = {}) {
    super(type, init);
    this.message = init.message ?? '';
    this.filename = init.filename ?? '';
    this.lineno = init.lineno ?? 0;
    this.colno = init.colno ?? 0;
    this.error = init.error;
  }
}

/** The installed Node.js may have some of them, which then stay. */
const MISSING_GLOBALS = {
  URLPattern,
  ErrorEvent,
  // With Cloudflare's name in it, libraries would select APIs that Tenure lacks.
  navigator: { userAgent: `Node.js/${parseInt(process.versions.node)}` },
  reportError: (error: unknown) =>
    reportUncaught('Uncaught', error, getCurrentSection()?.gate.owner),
};

function requireBytes(value: unknown): Uint8Array {
  const bytes = viewBytes(value);
  if (bytes === undefined) {
    throw new TypeError(`expected an ArrayBuffer or a view of one, got ${typeof value}`);
  }
  return bytes;
}

function extendSubtleCrypto(): void {
  const digest = crypto.subtle.digest.bind(crypto.subtle);
  Object.assign(Object.getPrototypeOf(crypto.subtle) as object, {
    digest(algorithm: AlgorithmIdentifier, data: BufferSource): Promise<ArrayBuffer> {
      const name = typeof algorithm === 'string' ? algorithm : algorithm.name;
      return /^md5$/i.test(name)
        ? callAsPromise(
            () => new Uint8Array(createHash('md5').update(requireBytes(data)).digest()).buffer,
          )
        : digest(algorithm, data);
    },
    timingSafeEqual(left: unknown, right: unknown): boolean {
      const [leftBytes, rightBytes] = [requireBytes(left), requireBytes(right)];
      if (leftBytes.length !== rightBytes.length) {
        throw new TypeError('Input buffers must have the same byte length.');
      }
      return timingSafeEqual(leftBytes, rightBytes);
    },
  });
}

export function installExtensions(): void {
  for (const [name, value] of Object.entries(MISSING_GLOBALS)) {
    if (!(name in globalThis)) {
      Object.defineProperty(globalThis, name, { value, writable: true, configurable: true });
    }
  }
  extendSubtleCrypto();
  Object.assign(Headers.prototype, {
    getAll(this: Headers, name: string): string[] {
      if (name.toLowerCase() !== 'set-cookie') {
        throw new TypeError('getAll() can only be used with the header name "Set-Cookie".');
      }
      return this.getSetCookie();
    },
  });
}
