/**
 * Cloudflare's `Request` and `Response`. Unlike Node's, they create their stream, headers and signal
 * only on demand, which most calls of a stub never need.
 */
import { inspect, type InspectOptions } from 'node:util';
import {
  BodyState,
  extractContent,
  parseForm,
  readContent,
  type Content,
} from '../bodies/body-content.js';
import type { ByteStream } from '../bodies/byte-streams.js';
import { convertToString, viewBytes } from '../conversions.js';
import { HeaderState, type HeaderPairs } from './headers.js';
import type { WebSocket } from './web-socket.js';

const SWITCHING_PROTOCOLS = 101;
export const STATUSES_WITHOUT_BODY = new Set([SWITCHING_PROTOCOLS, 204, 205, 304]);
const REDIRECT_STATUSES = new Set([301, 302, 303, 307, 308]);
const REDIRECT_MODES = new Set<unknown>(['follow', 'manual', 'error']);
const METHOD = /^[\w!#$%&'*+.^`|~-]+$/;
const STANDARD_METHOD = /^(?:DELETE|GET|HEAD|OPTIONS|PATCH|POST|PUT)$/i;
export const FORBIDDEN_METHOD = /^(?:CONNECT|TRACE|TRACK)$/i;

const decoder = new TextDecoder();

/** The parts of a message, which the runtime passes to a constructor in place of a body. */
export class MessageParts {
  constructor(
    readonly headers: HeaderState,
    readonly body: BodyState | undefined,
  ) {}

  static fromEncoded(headers: HeaderPairs, content: Content | undefined): MessageParts {
    return new MessageParts(new HeaderState(headers), content && new BodyState(content));
  }

  /** `body` is a constructor's argument. */
  static fromInit(headers: HeaderState, body: unknown): MessageParts {
    if (body === null || body === undefined) {
      return new MessageParts(headers, undefined);
    }
    const [content, type] = extractContent(body);
    if (type !== undefined) {
      headers.setDefaultType(type);
    }
    return new MessageParts(headers, new BodyState(content));
  }

  clone(): MessageParts {
    return new MessageParts(this.headers.clone(), this.body?.clone());
  }
}

export let getParts: (message: Body) => MessageParts;
/** Unlike `instanceof`, it is false for a proxy, which has no private members. */
let isMessage: (value: unknown) => value is Body;

/** What requests and responses share. */
class Body {
  readonly #parts: MessageParts;

  static {
    getParts = (message) => message.#parts;
    isMessage = (value): value is Body => typeof value === 'object' && !!value && #parts in value;
  }

  constructor(parts: MessageParts) {
    this.#parts = parts;
  }

  get headers(): Headers {
    return this.#parts.headers.headers;
  }

  get body(): ByteStream | null {
    return this.#parts.body?.stream ?? null;
  }

  get bodyUsed(): boolean {
    return this.#parts.body?.isUsed ?? false;
  }

  async bytes(): Promise<Uint8Array<ArrayBuffer>> {
    return this.#readBytes();
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return (await this.#readBytes()).buffer;
  }

  async text(): Promise<string> {
    const text = this.#readText();
    return typeof text === 'string' ? text : await text;
  }

  async json(): Promise<unknown> {
    const text = this.#readText();
    return JSON.parse(typeof text === 'string' ? text : await text);
  }

  async blob(): Promise<Blob> {
    return new Blob([await this.#readBytes()], { type: this.headers.get('content-type') ?? '' });
  }

  async formData(): Promise<FormData> {
    return parseForm(await this.#readBytes(), this.headers.get('content-type') ?? '');
  }

  #readBytes(): Promise<Uint8Array<ArrayBuffer>> {
    return readContent(this.#parts.body?.takeContent() ?? new Uint8Array());
  }

  #readText(): string | Promise<string> {
    const content = this.#parts.body?.takeContent() ?? new Uint8Array();
    return content instanceof Uint8Array
      ? decoder.decode(content)
      : readContent(content).then((bytes) => decoder.decode(bytes));
  }
}

/** Another request or response as `init` passes its headers on without building them. */
function copyHeaders(init: { headers?: HeadersInit } | undefined): HeaderState {
  return isMessage(init) ? getParts(init).headers.clone() : HeaderState.from(init?.headers);
}

function isRequest(value: unknown): value is Request {
  return isMessage(value) && value instanceof Request;
}

function parseUrl(input: unknown): string {
  const text = convertToString(input);
  try {
    return new URL(text).href;
  } catch {
    throw new TypeError(`Invalid URL: ${text}`);
  }
}

function normalizeMethod(input: unknown): string {
  const method = convertToString(input);
  if (!METHOD.test(method) || FORBIDDEN_METHOD.test(method)) {
    throw new TypeError(`Invalid HTTP method string: ${method}`);
  }
  return STANDARD_METHOD.test(method) ? method.toUpperCase() : method;
}

interface ExtendedRequestInit extends Omit<RequestInit, 'body'> {
  body?: BodyInit | MessageParts | null;
  cf?: unknown;
}

/** Returns the signal that the program has given to `request`, without creating one. */
export let findSignal: (request: Request) => AbortSignal | undefined;

export class Request extends Body {
  readonly #method: string;
  readonly #url: string;
  readonly #redirect: RequestRedirect;
  readonly #cf: unknown;
  #signal: AbortSignal | undefined;

  static {
    findSignal = (request) => request.#signal;
  }

  constructor(input: unknown, init?: ExtendedRequestInit | Request) {
    const source = isRequest(input)
      ? input
      : input instanceof Body && 'url' in input
        ? new Request(input.url, input)
        : undefined;
    const url = source ? source.#url : parseUrl(input);
    const method = init?.method === undefined ? source?.method : normalizeMethod(init.method);
    const redirect = init?.redirect ?? source?.redirect ?? 'follow';
    if (!REDIRECT_MODES.has(redirect)) {
      throw new TypeError(`Invalid redirect value: ${redirect}`);
    }
    super(Request.#createParts(source, init, method ?? 'GET'));
    this.#method = method ?? 'GET';
    this.#url = url;
    this.#redirect = redirect;
    this.#cf = init?.cf ?? source?.cf;
    const signal = isRequest(init) ? init.#signal : init?.signal;
    this.#signal = signal === undefined ? source && source.#signal : (signal ?? undefined);
  }

  static #createParts(
    source: Request | undefined,
    init: ExtendedRequestInit | Request | undefined,
    method: string,
  ): MessageParts {
    const body = isRequest(init) ? undefined : init?.body;
    if (body instanceof MessageParts) {
      return body;
    }
    const hasOwnHeaders = isRequest(init) || init?.headers !== undefined;
    const headers = copyHeaders(hasOwnHeaders ? init : source);
    // As a member of `init`, a body is only shared, so either request can use it.
    const shared = isRequest(init) ? getParts(init).body : undefined;
    const inherited = body === undefined && source ? getParts(source).body : undefined;
    if ((shared ?? inherited ?? body ?? null) !== null && (method === 'GET' || method === 'HEAD')) {
      throw new TypeError('Request with a GET or HEAD method cannot have a body.');
    }
    const state = shared ?? (inherited && new BodyState(inherited.takeContent()));
    return state ? new MessageParts(headers, state) : MessageParts.fromInit(headers, body);
  }

  get method(): string {
    return this.#method;
  }

  get url(): string {
    return this.#url;
  }

  get redirect(): RequestRedirect {
    return this.#redirect;
  }

  get cf(): unknown {
    return this.#cf;
  }

  get signal(): AbortSignal {
    return (this.#signal ??= new AbortController().signal);
  }

  get integrity(): string {
    return '';
  }

  get keepalive(): boolean {
    return false;
  }

  clone(): Request {
    return new Request(this, { body: getParts(this).clone() });
  }

  [inspect.custom](_depth: number, options: InspectOptions): string {
    const { method, url, headers, redirect, bodyUsed } = this;
    return `Request ${inspect({ method, url, headers, redirect, bodyUsed }, options)}`;
  }
}

interface ExtendedResponseInit extends ResponseInit {
  webSocket?: WebSocket | null;
  encodeBody?: 'automatic' | 'manual';
}

/** Returns whether the program has applied the `Content-Encoding` itself. */
export let isEncodedManually: (response: Response) => boolean;
/** Records where the response of a `fetch` comes from. */
export let setResponseUrl: (response: Response, url: string, isRedirected: boolean) => void;

export class Response extends Body {
  #status: number;
  readonly #statusText: string;
  readonly #webSocket: WebSocket | null;
  readonly #isEncodedManually: boolean;
  #url = '';
  #isRedirected = false;

  static {
    isEncodedManually = (response) => response.#isEncodedManually;
    setResponseUrl = (response, url, isRedirected) => {
      response.#url = url.replace(/#.*/, '');
      response.#isRedirected = isRedirected;
    };
  }

  constructor(body?: BodyInit | MessageParts | null, init?: ExtendedResponseInit) {
    const webSocket = init?.webSocket ?? null;
    const status = Math.trunc(init?.status ?? 200);
    if (webSocket !== null && status !== SWITCHING_PROTOCOLS) {
      throw new RangeError('Responses with a WebSocket must have status code 101.');
    } else if (webSocket === null && !(status >= 200 && status <= 599)) {
      throw new RangeError(
        'Responses may only be constructed with status codes in the range 200 to 599, inclusive.',
      );
    }
    super(body instanceof MessageParts ? body : Response.#createParts(body, init, status));
    this.#status = status;
    this.#statusText = convertToString(init?.statusText ?? '');
    this.#webSocket = webSocket;
    this.#isEncodedManually =
      init && #isEncodedManually in init ? init.#isEncodedManually : init?.encodeBody === 'manual';
  }

  static #createParts(body: unknown, init: ResponseInit | undefined, status: number): MessageParts {
    if (!STATUSES_WITHOUT_BODY.has(status)) {
      return MessageParts.fromInit(copyHeaders(init), body);
    } else if ((body ?? '') !== '' && viewBytes(body)?.length !== 0) {
      throw new TypeError(
        'Response with null body status (101, 204, 205, or 304) cannot have a body.',
      );
    }
    return new MessageParts(copyHeaders(init), undefined);
  }

  static json(data: unknown, init?: ResponseInit): Response {
    const text = JSON.stringify(data) as string | undefined;
    if (text === undefined) {
      throw new TypeError('The value cannot be serialized as JSON.');
    }
    const parts = Response.#createParts(Buffer.from(text), init, init?.status ?? 200);
    parts.headers.setDefaultType('application/json');
    return new Response(parts, init);
  }

  static redirect(url: unknown, status = 302): Response {
    if (!REDIRECT_STATUSES.has(status)) {
      throw new RangeError(
        `${status} is not a redirect status code. It must be one of: 301, 302, 303, 307, or 308.`,
      );
    }
    return new Response(null, { status, headers: { location: parseUrl(url) } });
  }

  static error(): Response {
    const response = new Response();
    response.#status = 0;
    return response;
  }

  get status(): number {
    return this.#status;
  }

  get statusText(): string {
    return this.#statusText;
  }

  get ok(): boolean {
    return this.#status >= 200 && this.#status < 300;
  }

  get type(): ResponseType {
    return this.#status === 0 ? 'error' : 'default';
  }

  get url(): string {
    return this.#url;
  }

  get redirected(): boolean {
    return this.#isRedirected;
  }

  get webSocket(): WebSocket | null {
    return this.#webSocket;
  }

  clone(): Response {
    const copy = new Response(getParts(this).clone(), this);
    setResponseUrl(copy, this.url, this.redirected);
    return copy;
  }

  [inspect.custom](_depth: number, options: InspectOptions): string {
    const { status, url, headers, bodyUsed } = this;
    return `Response ${inspect({ status, url, headers, bodyUsed }, options)}`;
  }
}

for (const [name, { prototype }] of Object.entries({ Request, Response })) {
  Object.defineProperty(prototype, Symbol.toStringTag, { value: name, configurable: true });
}
// As in a class of the web's standards, `for...in` lists the members.
for (const { prototype } of [Body, Request, Response]) {
  for (const name of Object.getOwnPropertyNames(prototype)) {
    Object.defineProperty(prototype, name, { enumerable: name !== 'constructor' });
  }
}
