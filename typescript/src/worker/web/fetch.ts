import { getCurrentSection, runGatedIo } from '../input-gate.js';
import { Request, Response, type AnyResponse } from './http.js';

const nativeFetch = globalThis.fetch;

/** A forwarded request has these, and Node sets them itself. */
const CONNECTION_HEADERS = [
  'accept-encoding',
  'connection',
  'content-length',
  'expect',
  'host',
  'keep-alive',
  'transfer-encoding',
];
const DECODED_ENCODINGS = /^(gzip|x-gzip|deflate|br)$/i;

/** Reads only on demand, so that an unread body does not prevent hibernation. */
function gateStream(body: ReadableStream<Uint8Array>, abort: () => void): ReadableStream {
  const reader = body.getReader();
  return new ReadableStream<Uint8Array>(
    {
      async pull(controller) {
        const { done, value } = await runGatedIo(() => reader.read(), abort);
        if (done) {
          controller.close();
        } else {
          controller.enqueue(value);
        }
      },
      cancel: (reason) => reader.cancel(reason),
    },
    { highWaterMark: 0 },
  );
}

/** In an object, the request leaves only when the object's writes so far are durable. */
export async function fetch(input: RequestInfo | URL, init?: RequestInit): Promise<AnyResponse> {
  const request = new Request(input, init);
  if (request.headers.has('upgrade')) {
    throw new TypeError('Tenure does not support outbound WebSockets');
  }
  const headers = new Headers(request.headers);
  CONNECTION_HEADERS.forEach((name) => headers.delete(name));
  // Read first, because a later chunk could reveal a later write.
  const body = request.body && (await request.arrayBuffer());
  const owner = getCurrentSection()?.gate.owner;
  const controller = new AbortController();
  const abort = () => controller.abort();
  const response = await runGatedIo(async () => {
    await owner?.waitForOutputGate();
    const { url, method, redirect } = request;
    // A `Request` stops following its signal once it is collected, so this uses the original.
    const signal = AbortSignal.any([controller.signal, init?.signal ?? request.signal]);
    return nativeFetch(url, { method, headers, body, redirect, signal });
  }, abort);

  const gated = new Response(response.body && gateStream(response.body, abort), response);
  if (DECODED_ENCODINGS.test(response.headers.get('content-encoding') ?? '')) {
    gated.headers.delete('content-encoding');
    gated.headers.delete('content-length');
  }
  const { url, redirected } = response;
  return Object.defineProperties(gated, { url: { value: url }, redirected: { value: redirected } });
}
