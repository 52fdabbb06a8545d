import type { Readable } from 'node:stream';
import { getCurrentSection, runGatedIo } from '../input-gate.js';
import { createHeadersFromEncoded, listEncodedHeaders } from './headers.js';
import { sendHttpRequest, type InboundResponse, type OutboundRequest } from './http-client.js';
import { Request, Response, type AnyResponse } from './http.js';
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
const STATUSES_WITHOUT_BODY = new Set([204, 205, 304]);
const URL_CREDENTIALS = /(?<=^https?:\/\/)[^/?#\\]*@/i;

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
  const { status, statusText, body } = inbound;
  // The next read reports the error.
  body.on('error', () => undefined);
  const hasBody = method !== 'HEAD' && !STATUSES_WITHOUT_BODY.has(status);
  if (!hasBody) {
    body.resume();
  }
  const isStandard = status >= 200 && status < 600;
  const response = new Response(hasBody ? gateStream(body, abort) : null, {
    status: isStandard ? status : 500,
    statusText,
    headers: createHeadersFromEncoded(inbound.headers),
  });
  return isStandard ? response : Object.defineProperty(response, 'status', { value: status });
}

/** In an object, each request leaves only when the object's writes so far are durable. */
export async function fetch(input: RequestInfo | URL, init?: RequestInit): Promise<AnyResponse> {
  // Cloudflare ignores them, and Node's `Request` refuses them.
  const isUrl = typeof input === 'string' || input instanceof URL;
  const source = isUrl ? input.toString().replace(URL_CREDENTIALS, '') : input;
  const request = new Request(source, init);
  if (request.headers.get('upgrade')?.toLowerCase() === 'websocket') {
    throw new TypeError('Tenure does not support outbound WebSockets');
  } else if (/^(data|blob):/.test(request.url)) {
    return runGatedIo(() => nativeFetch(request));
  }
  const first: OutboundRequest = {
    method: request.method,
    url: request.url,
    headers: listEncodedHeaders(request.headers).filter(([name]) => !CONNECTION_HEADERS.has(name)),
    // Read first, because a later chunk could reveal a later write.
    body: new Uint8Array(request.body ? await request.arrayBuffer() : []),
  };
  const owner = getCurrentSection()?.gate.owner;
  const controller = new AbortController();
  const abort = () => controller.abort();
  // A `Request` stops following its signal once it is collected, so this uses the original.
  const signal = AbortSignal.any([controller.signal, init?.signal ?? request.signal]);
  const sendRequest = async (outbound: OutboundRequest) => {
    const inbound = await runGatedIo(async () => {
      await owner?.waitForOutputGate();
      return sendHttpRequest(outbound, signal);
    }, abort);
    return createResponse(inbound, outbound.method, abort);
  };
  return followRedirects(request.redirect, first, await sendRequest(first), sendRequest);
}
