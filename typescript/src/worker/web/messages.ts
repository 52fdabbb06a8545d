/** Converts requests and responses to and from the messages of the node. */
import { convertToStream, isComplete, type Content } from '../bodies/body-content.js';
import { sendStream } from '../bodies/body-sender.js';
import { collectStream, findStreamLength } from '../bodies/byte-streams.js';
import { IncomingBody } from '../bodies/incoming-body.js';
import { runGatedIo } from '../input-gate.js';
import { checkSize, MAX_PAYLOAD_BYTES, MAX_RESPONSE_BYTES } from '../limits.js';
import type { BufferedRequest, BufferedResponse, StreamReference } from '../protocol.js';
import { RefusedError } from '../refused-error.js';
import { findCodec, type Codec } from './content-encoding.js';
import type { HeaderPairs } from './headers.js';
import {
  FORBIDDEN_METHOD,
  getParts,
  isEncodedManually,
  MessageParts,
  Request,
  Response,
  STATUSES_WITHOUT_BODY,
} from './http.js';
import { clearTimer, setTimeout } from './timers.js';
import { getSocketState, SocketState } from './web-socket.js';

const URL_WITH_CREDENTIALS = /^https?:\/\/[^/?#]*@/;
/** Twice the deadline of a request, so that its repeat can still get the stored response. */
const COLLECTION_TIMEOUT_MILLIS = 60_000;
const NO_BYTES = new Uint8Array();

interface EncodedBody {
  body: Uint8Array;
  stream?: StreamReference;
}

/** Says why `request` is not valid. The error of a URL would have its query, and so maybe a token. */
export function findRequestProblem({ method, url }: BufferedRequest): string | undefined {
  if (FORBIDDEN_METHOD.test(method)) {
    return `the method ${method} is not supported`;
  }
  return URL.canParse(url) && !URL_WITH_CREDENTIALS.test(url)
    ? undefined
    : 'the Host header is not a valid host';
}

export function decodeRequest(request: BufferedRequest): Request {
  const problem = findRequestProblem(request);
  if (problem !== undefined) {
    throw new RefusedError('bad_request', problem);
  }
  const { method, url, headers, body, stream } = request;
  const hasBytes = method !== 'GET' && method !== 'HEAD' && body.length > 0;
  const content = stream ? new IncomingBody(stream) : hasBytes ? body : undefined;
  const pairs: HeaderPairs =
    stream?.length === undefined
      ? headers
      : [
          ...headers.filter(([name]) => name !== 'content-length'),
          ['content-length', String(stream.length)],
        ];
  return new Request(url, {
    method,
    body: MessageParts.fromEncoded(pairs, content),
    redirect: 'manual',
  });
}

/** `connect` runs if the program accepts the response's WebSocket itself. */
export function decodeResponse(
  response: BufferedResponse,
  method: string,
  connect: (state: SocketState, token: string) => void,
): Response | Promise<Response> {
  const { status, headers, body, stream, socket } = response;
  const state = socket && Object.assign(new SocketState(), { upgrade: socket });
  if (state && 'token' in socket) {
    state.connect = () => connect(state, socket.token);
  }
  const webSocket = state?.webSocket;
  const create = (content: Content | undefined) =>
    new Response(MessageParts.fromEncoded(headers, content), { status, webSocket });
  const codec = findCodec(headers);
  const incoming = stream && new IncomingBody(stream, codec);
  if (method === 'HEAD' || STATUSES_WITHOUT_BODY.has(status)) {
    incoming?.cancel();
    const length = codec ? undefined : incoming ? stream.length : body.length || undefined;
    const empty = create(undefined);
    if (length !== undefined && method === 'HEAD') {
      empty.headers.set('content-length', String(length));
    }
    return empty;
  } else if (incoming) {
    return create(incoming);
  }
  return codec && body.length > 0
    ? runGatedIo(() => codec.decode(body)).then(create)
    : create(body);
}

/** The node connects an unread body of its own to the next reader, without this worker. */
function streamContent(content: Content, codec: Codec | undefined): EncodedBody {
  if (content instanceof IncomingBody && content.codec === codec) {
    return { body: NO_BYTES, stream: content.passOn() };
  }
  const plain = convertToStream(content);
  const length = content instanceof Uint8Array ? content.length : findStreamLength(plain);
  const stream = codec
    ? sendStream(codec.encodeStream(plain), undefined)
    : sendStream(plain, length);
  return { body: NO_BYTES, stream };
}

/** An endless stream would otherwise go on long after its request. */
async function collectResponse(stream: ReadableStream): Promise<Uint8Array> {
  const controller = new AbortController();
  const message = `a response that cannot be streamed took over ${COLLECTION_TIMEOUT_MILLIS} ms`;
  const abort = () => controller.abort(new RefusedError('too_large', message));
  const timer = setTimeout(abort, COLLECTION_TIMEOUT_MILLIS);
  try {
    return await collectStream(stream, MAX_RESPONSE_BYTES, controller.signal);
  } finally {
    clearTimer(timer);
  }
}

export function encodeRequest(request: Request): BufferedRequest | Promise<BufferedRequest> {
  const { method, url } = request;
  const parts = getParts(request);
  const headers = parts.headers.listPairs();
  const encode = (content: Content): BufferedRequest =>
    content instanceof Uint8Array && content.length <= MAX_PAYLOAD_BYTES
      ? { method, url, headers, acceptsStream: true, body: content }
      : { method, url, headers, acceptsStream: true, ...streamContent(content, undefined) };
  const content = parts.body?.takeContent() ?? NO_BYTES;
  return content instanceof Promise ? content.then(encode) : encode(content);
}

/**
 * `describeUpgrade` gets the end of a pair that stays in the worker. If `isLastTask` returns true,
 * the body is completed within the current task if possible.
 */
export async function encodeResponse(
  response: unknown,
  request: BufferedRequest,
  describeUpgrade: (state: SocketState) => BufferedResponse['socket'],
  isLastTask = () => false,
): Promise<BufferedResponse> {
  if (!(response instanceof Response) || response.type === 'error') {
    const description = response instanceof Response ? 'Response.error()' : typeof response;
    throw new TypeError(`fetch() must return a Response, but returned ${description}`);
  }
  const { status, webSocket } = response;
  const parts = getParts(response);
  const headers = parts.headers.listPairs();
  if (webSocket) {
    const { upgrade, peer } = getSocketState(webSocket);
    const socket = upgrade ?? (peer?.isAccepted ? describeUpgrade(peer) : undefined);
    if (socket === undefined) {
      throw new TypeError(
        'accept the other end of the WebSocketPair before returning the response',
      );
    }
    return { status, headers, body: NO_BYTES, socket };
  }
  let content = parts.body?.takeContent();
  if (content === undefined) {
    return { status, headers, body: NO_BYTES };
  }
  const codec = isEncodedManually(response) ? undefined : findCodec(headers);
  const acceptsStream = request.acceptsStream === true && !isLastTask();
  if (content instanceof Promise) {
    content = await content;
  } else if (!isComplete(content) && !acceptsStream) {
    content = await collectResponse(convertToStream(content));
  }
  if (!(content instanceof Uint8Array) || (acceptsStream && content.length > MAX_RESPONSE_BYTES)) {
    return { status, headers, ...streamContent(content, codec) };
  }
  checkSize('the response', content, MAX_RESPONSE_BYTES);
  const body = !codec
    ? content
    : isLastTask()
      ? codec.encodeSync(content)
      : await codec.encode(content);
  return { status, headers, body };
}
