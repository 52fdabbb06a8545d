import { PassThrough, type Readable } from 'node:stream';
import { convertToStream, isComplete } from '../bodies/body-content.js';
import { findStreamLength, setStreamLength, viewChunk } from '../bodies/byte-streams.js';
import { getCurrentSection, runGatedIo } from '../input-gate.js';
import { sendHttpRequest, type InboundResponse, type OutboundRequest } from './http-client.js';
import {
  findSignal,
  getParts,
  MessageParts,
  Request,
  Response,
  STATUSES_WITHOUT_BODY,
} from './http.js';
import { followRedirects } from './redirects.js';

const nativeFetch = globalThis.fetch;

/** A forwarded request has these, which describe its own connection. */
const CONNECTION_HEADERS = new Set([
  'accept-encoding',
  'connection',
  'content-length',
  'expect',
  'host',
  'http2-settings',
  'keep-alive',
  'transfer-encoding',
  'upgrade',
]);

/** Releases the connection of a body that the application has dropped without reading it. */
const abandonedBodies = new FinalizationRegistry<Readable>((body) => body.destroy());

/** Reads only on demand, so that an unread body does not prevent hibernation. */
function gateStream(body: Readable, abort: () => void): ReadableStream {
  const chunks = (body as AsyncIterable<Buffer, undefined>)[Symbol.asyncIterator]();
  const stream = new ReadableStream<Uint8Array>(
    {
      async pull(controller) {
        const { done, value } = await runGatedIo(() => chunks.next(), abort);
        if (done) {
          controller.close();
        } else {
          // The chunk's buffer may also hold other responses.
          controller.enqueue(new Uint8Array(value));
        }
      },
      cancel: () => void body.destroy(),
    },
    { highWaterMark: 0 },
  );
  abandonedBodies.register(stream, body);
  return stream;
}

function createResponse(inbound: InboundResponse, method: string, abort: () => void): Response {
  const { status, statusText, headers, body } = inbound;
  // The next read reports the error.
  body.on('error', () => undefined);
  const hasBody = method !== 'HEAD' && !STATUSES_WITHOUT_BODY.has(status);
  if (!hasBody) {
    body.resume();
  }
  const isStandard = status >= 200 && status < 600;
  const declared = headers.find(([name]) => name === 'content-length')?.[1];
  const length = declared === undefined ? undefined : Number(declared);
  const content = hasBody ? setStreamLength(gateStream(body, abort), length) : undefined;
  const init = { status: isStandard ? status : 500, statusText };
  const response = new Response(MessageParts.fromEncoded(headers, content), init);
  return isStandard ? response : Object.defineProperty(response, 'status', { value: status });
}

/** Passes on each chunk, and the end, once the object's writes so far are durable. */
function gateUpload(source: ReadableStream<unknown>): OutboundRequest['stream'] {
  const reader = source.getReader();
  const owner = getCurrentSection()?.gate.owner;
  const body = new PassThrough();
  body.on('close', () => void reader.cancel().catch(() => undefined)).on('error', () => undefined);
  const writeChunk = async (chunk: Uint8Array | undefined) => {
    await owner?.waitForOutputGate();
    await new Promise<void>((resolve) => {
      const finish = () => {
        body.off('close', finish);
        resolve();
      };
      body.on('close', finish);
      if (chunk === undefined) {
        body.end(finish);
      } else {
        body.write(chunk, finish);
      }
    });
  };
  const copyChunks = async () => {
    for (let isDone = false; !isDone && !body.destroyed;) {
      const { done, value } = await reader.read();
      const chunk = done ? undefined : new Uint8Array(viewChunk(value));
      await runGatedIo(
        () => writeChunk(chunk),
        () => body.destroy(),
      );
      isDone = done;
    }
  };
  copyChunks().catch((error: unknown) => body.destroy(error as Error));
  return { body, length: findStreamLength(source) };
}

/** In an object, each request leaves only when the object's writes so far are durable. */
export async function fetch(input: RequestInfo | URL, init?: RequestInit): Promise<Response> {
  const request = new Request(input, init);
  if (request.headers.get('upgrade')?.toLowerCase() === 'websocket') {
    throw new TypeError('Tenure does not support outbound WebSockets');
  } else if (/^(data|blob):/.test(request.url)) {
    const local = await runGatedIo(() => nativeFetch(request.url));
    return new Response(await runGatedIo(() => local.arrayBuffer()), local);
  }
  const parts = getParts(request);
  const content = parts.body?.takeContent() ?? new Uint8Array();
  const first: OutboundRequest = {
    method: request.method,
    url: request.url,
    headers: parts.headers.listPairs().filter(([name]) => !CONNECTION_HEADERS.has(name)),
    body: isComplete(content) ? await content : new Uint8Array(),
    stream: isComplete(content) ? undefined : gateUpload(convertToStream(content)),
  };
  const owner = getCurrentSection()?.gate.owner;
  const controller = new AbortController();
  const abort = () => controller.abort();
  const requestSignal = findSignal(request);
  const signal = AbortSignal.any([controller.signal, ...(requestSignal ? [requestSignal] : [])]);
  const sendRequest = async (outbound: OutboundRequest) => {
    const inbound = await runGatedIo(async () => {
      await owner?.waitForOutputGate();
      return sendHttpRequest(outbound, signal);
    }, abort).catch((error: unknown) => {
      outbound.stream?.body.destroy();
      throw error;
    });
    return createResponse(inbound, outbound.method, abort);
  };
  return followRedirects(request.redirect, first, await sendRequest(first), sendRequest);
}
