/** Cloudflare's extensions of `Request` and `Response`, and their conversion to and from messages. */
import { viewBytes } from '../conversions.js';
import { runGatedIo } from '../input-gate.js';
import { checkSize, MAX_PAYLOAD_BYTES, MAX_RESPONSE_BYTES } from '../limits.js';
import type { BufferedRequest, BufferedResponse } from '../protocol.js';
import { RefusedError } from '../refused-error.js';
import { findCodec } from './content-encoding.js';
import { createHeadersFromEncoded, encodeHeaders, listEncodedHeaders } from './headers.js';
import { getSocketState, SocketState, type WebSocket } from './web-socket.js';

const SWITCHING_PROTOCOLS = 101;
const STATUSES_WITHOUT_BODY = new Set([SWITCHING_PROTOCOLS, 204, 205, 304]);
const FORBIDDEN_METHOD = /^(?:CONNECT|TRACE|TRACK)$/i;
const URL_WITH_CREDENTIALS = /^https?:\/\/[^/?#]*@/;

const { Request: NativeRequest, Response: NativeResponse } = globalThis;
export type AnyRequest = globalThis.Request;
export type AnyResponse = globalThis.Response;

function isInstance(checkedClass: object, value: unknown): boolean {
  const { prototype } = checkedClass as { prototype: object };
  return Object.prototype.isPrototypeOf.call(prototype, value as object);
}

/** `init` may also be a request or a response, whose headers are encoded already. */
function encodeInit<Init extends { headers?: HeadersInit }>(
  init: Init | undefined,
): Init | undefined {
  const headers = encodeHeaders(init?.headers);
  if (!init || headers === init.headers) {
    return init;
  }
  // Its members may be inherited, or getters.
  return new Proxy({} as Init, {
    get: (_target, name) => (name === 'headers' ? headers : Reflect.get(init, name)),
  });
}

export class Request extends NativeRequest {
  constructor(input: RequestInfo | URL, init?: RequestInit) {
    // Node demands this option with a stream.
    const needsDuplex = init?.body instanceof ReadableStream && !(init instanceof NativeRequest);
    super(input, encodeInit(needsDuplex ? ({ ...init, duplex: 'half' } as RequestInit) : init));
  }

  /** `clone()` returns an instance of Node's class. */
  static override [Symbol.hasInstance](value: unknown): boolean {
    return isInstance(this === Request ? NativeRequest : this, value);
  }
}

interface ExtendedResponseInit extends ResponseInit {
  webSocket?: WebSocket | null;
  encodeBody?: 'automatic' | 'manual';
}

/** The responses whose bodies the application has encoded itself. */
const encodedResponses = new WeakSet<object>();

export class Response extends NativeResponse {
  readonly webSocket: WebSocket | null;

  constructor(body?: BodyInit | null, init?: ExtendedResponseInit) {
    const webSocket = init?.webSocket ?? null;
    if (webSocket !== null && init?.status !== SWITCHING_PROTOCOLS) {
      throw new RangeError('Responses with a WebSocket must have status code 101.');
    }
    // Node refuses the status 101, and an empty body with a status that allows none.
    const isEmpty = body === '' || viewBytes(body)?.length === 0;
    super(
      isEmpty && STATUSES_WITHOUT_BODY.has(init?.status ?? 0) ? null : body,
      encodeInit(webSocket ? { headers: init?.headers } : init),
    );
    if (init && (init.encodeBody === 'manual' || encodedResponses.has(init))) {
      encodedResponses.add(this);
    }
    this.webSocket = webSocket;
    if (webSocket !== null) {
      Object.defineProperties(this, {
        status: { value: SWITCHING_PROTOCOLS },
        ok: { value: false },
      });
    }
  }

  static override json(data: unknown, init?: ResponseInit): AnyResponse {
    return NativeResponse.json(data, encodeInit(init));
  }

  override clone(): AnyResponse {
    const copy = super.clone();
    if (encodedResponses.has(this)) {
      encodedResponses.add(copy);
    }
    return copy;
  }

  /** `clone()` and the static methods return instances of Node's class. */
  static override [Symbol.hasInstance](value: unknown): boolean {
    return isInstance(this === Response ? NativeResponse : this, value);
  }
}

/** Says why Node's `Request` refuses `request`. Its own error has the query, and so maybe a token. */
export function findRequestProblem({ method, url }: BufferedRequest): string | undefined {
  if (FORBIDDEN_METHOD.test(method)) {
    return `the method ${method} is not supported`;
  }
  return URL.canParse(url) && !URL_WITH_CREDENTIALS.test(url)
    ? undefined
    : 'the Host header is not a valid host';
}

export function createRequest(request: BufferedRequest): Request {
  const problem = findRequestProblem(request);
  if (problem !== undefined) {
    throw new RefusedError('bad_request', problem);
  }
  const { method, url, headers, body } = request;
  const hasBody = method !== 'GET' && method !== 'HEAD' && body.length > 0;
  const init = {
    method,
    headers: createHeadersFromEncoded(headers),
    body: hasBody ? (body as BodyInit) : null,
  };
  return new Request(url, { ...init, redirect: 'manual' });
}

export async function createResponse({
  status,
  headers,
  body,
  socket,
}: BufferedResponse): Promise<Response> {
  const webSocket = socket && Object.assign(new SocketState(), { upgrade: socket }).webSocket;
  const codec = body.length > 0 ? findCodec(headers) : undefined;
  const content = STATUSES_WITHOUT_BODY.has(status)
    ? null
    : codec
      ? await runGatedIo(() => codec.decode(body))
      : body;
  const init = { status, headers: createHeadersFromEncoded(headers), webSocket };
  return new Response(content as BodyInit | null, init);
}

async function readBody(subject: string, message: Body, maxBytes: number): Promise<Uint8Array> {
  const body =
    message.body === null ? new Uint8Array() : new Uint8Array(await message.arrayBuffer());
  checkSize(subject, body, maxBytes);
  return body;
}

export async function bufferRequest(request: AnyRequest): Promise<BufferedRequest> {
  const { method, url } = request;
  const headers = listEncodedHeaders(request.headers);
  return { method, url, headers, body: await readBody('the request', request, MAX_PAYLOAD_BYTES) };
}

/**
 * `describeUpgrade` gets the end of a pair that stays in the worker. If `isLastTask` returns true,
 * the body is compressed within the current task.
 */
export async function bufferResponse(
  response: unknown,
  describeUpgrade: (state: SocketState) => BufferedResponse['socket'],
  isLastTask = () => false,
): Promise<BufferedResponse> {
  if (!(response instanceof NativeResponse)) {
    throw new TypeError(`fetch() must return a Response, but returned ${typeof response}`);
  }
  const { status, webSocket } = response as Partial<Response> & AnyResponse;
  const headers = listEncodedHeaders(response.headers);
  const content = await readBody('the response', response, MAX_RESPONSE_BYTES);
  const codec = response.body && !encodedResponses.has(response) ? findCodec(headers) : undefined;
  const body = !codec
    ? content
    : isLastTask()
      ? codec.encodeSync(content)
      : await codec.encode(content);
  if (!webSocket) {
    return { status, headers, body };
  }
  const { upgrade, peer } = getSocketState(webSocket);
  if (upgrade !== undefined) {
    return { status, headers, body, socket: upgrade };
  }
  if (!peer?.isAccepted) {
    throw new TypeError('accept the other end of the WebSocketPair before returning the response');
  }
  return { status, headers, body, socket: describeUpgrade(peer) };
}
