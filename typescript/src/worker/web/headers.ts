/**
 * On Cloudflare, a header's value is text that travels as UTF-8. Node's `Headers` takes a character
 * for each byte, so it holds the encoded form, and its methods convert.
 */
import { isUtf8 } from 'node:buffer';

const NativeHeaders = globalThis.Headers;
// eslint-disable-next-line @typescript-eslint/unbound-method -- each is called with a receiver
const { append, set, get, getSetCookie, entries } = NativeHeaders.prototype;
const NON_ASCII = /[\u0080-\uffff]/;

function encodeValue(value: unknown): string {
  const text = String(value);
  return NON_ASCII.test(text) ? Buffer.from(text).toString('latin1') : text;
}

/** A client may also send Latin-1. */
function decodeValue(encoded: string): string {
  const bytes = NON_ASCII.test(encoded) ? Buffer.from(encoded, 'latin1') : undefined;
  return bytes && isUtf8(bytes) ? bytes.toString() : encoded;
}

/** Node's constructors copy an instance of `Headers` without calling its methods. */
function encodeHeaders(init: HeadersInit | undefined): HeadersInit | undefined {
  if (init instanceof NativeHeaders || Object(init) !== init || init === undefined) {
    return init;
  }
  const pairs = Symbol.iterator in init ? Array.from(init) : Object.entries(init);
  return pairs.map((pair) => Array.from(pair, encodeValue) as [string, string]);
}

/** The form in which headers travel. Nobody modifies it. */
export type HeaderPairs = [string, string][];

/** The headers of one message. They become `Headers` only if the program asks for them. */
export class HeaderState {
  #value: HeaderPairs | globalThis.Headers;

  constructor(value: HeaderPairs | globalThis.Headers) {
    this.#value = value;
  }

  /** Throws if `init` is not valid. */
  static from(init: HeadersInit | undefined): HeaderState {
    if (init instanceof NativeHeaders) {
      return new HeaderState([...entries.call(init)]);
    }
    return new HeaderState(init === undefined ? [] : new NativeHeaders(encodeHeaders(init)));
  }

  get headers(): globalThis.Headers {
    return Array.isArray(this.#value)
      ? (this.#value = new NativeHeaders(this.#value))
      : this.#value;
  }

  listPairs(): HeaderPairs {
    return Array.isArray(this.#value) ? this.#value : [...entries.call(this.#value)];
  }

  setDefaultType(type: string): void {
    const pairs = this.listPairs();
    const hasType = pairs.some(([name]) => name.toLowerCase() === 'content-type');
    this.#value = hasType ? pairs : [...pairs, ['content-type', type]];
  }

  clone(): HeaderState {
    return new HeaderState(this.listPairs());
  }
}

function* iterateEntries(this: globalThis.Headers): Generator<[string, string]> {
  for (const [name, value] of entries.call(this)) {
    yield [name, decodeValue(value)];
  }
}

const METHODS: ThisType<globalThis.Headers> & object = {
  append(name: string, value: unknown) {
    append.call(this, name, encodeValue(value));
  },
  set(name: string, value: unknown) {
    set.call(this, name, encodeValue(value));
  },
  get(name: string) {
    const value = get.call(this, name);
    return value && decodeValue(value);
  },
  getSetCookie() {
    return getSetCookie.call(this).map(decodeValue);
  },
  *values() {
    for (const [, value] of this) {
      yield value;
    }
  },
  forEach(callback: (...parameters: unknown[]) => void, receiver?: unknown) {
    for (const [name, value] of this) {
      callback.call(receiver, value, name, this);
    }
  },
  entries: iterateEntries,
  [Symbol.iterator]: iterateEntries,
};

/** Changes Node's class, because `request.headers` is an instance of it, and replaces the global. */
export function installHeaders(): void {
  Object.assign(NativeHeaders.prototype, METHODS);
  globalThis.Headers = new Proxy(NativeHeaders, {
    construct: (target, [init], subclass) =>
      Reflect.construct(
        target,
        [encodeHeaders(init as HeadersInit | undefined)],
        subclass,
      ) as object,
  });
}
