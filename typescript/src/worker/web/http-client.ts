/**
 * One HTTP exchange with another server. Node's own `fetch` follows a browser's rules, and so refuses
 * ports, statuses and interim responses that Cloudflare accepts.
 */
import * as http from 'node:http';
import * as https from 'node:https';
import { pipeline, type Readable, type Transform } from 'node:stream';
import { createBrotliDecompress, createUnzip } from 'node:zlib';

const MAX_HEADER_BYTES = 128 << 10;
const SILENCE_TIMEOUT_MILLIS = 300_000;

const AGENT_OPTIONS = {
  keepAlive: true,
  // Of idle connections. Servers commonly close theirs after 5 s, which would fail a request.
  timeout: 4000,
  // Node's default of 250 ms gives an address up at the first lost SYN, and never returns to it.
  autoSelectFamilyAttemptTimeout: 5000,
};
const CLIENTS = new Map([
  ['http:', { send: http.request, agent: new http.Agent(AGENT_OPTIONS) }],
  ['https:', { send: https.request, agent: new https.Agent(AGENT_OPTIONS) }],
]);

const DEFAULT_HEADERS = {
  accept: '*/*',
  'accept-encoding': 'gzip, deflate, br',
  'user-agent': 'node',
};

const DECODERS = new Map<string | undefined, () => Transform>([
  ['gzip', createUnzip],
  ['x-gzip', createUnzip],
  ['deflate', createUnzip],
  ['br', createBrotliDecompress],
]);

/** `headers` are in the form in which they travel, and have lower-case names. */
export interface OutboundRequest {
  method: string;
  url: string;
  headers: [string, string][];
  body: Uint8Array;
  /** Takes the place of `body`. */
  stream?: { body: Readable; length: number | undefined };
}

/** `body` is decoded, and `headers` describe it so. */
export interface InboundResponse {
  status: number;
  statusText: string;
  headers: [string, string][];
  body: Readable;
}

function describeResponse(message: http.IncomingMessage, method: string): InboundResponse {
  const { statusCode: status = 0, statusMessage: statusText = '' } = message;
  const headers = Object.entries(message.headersDistinct).flatMap(([name, values = []]) =>
    values.map((value): [string, string] => [name, value]),
  );
  const createDecoder = DECODERS.get(message.headers['content-encoding']?.toLowerCase());
  const isEmpty = method === 'HEAD' || status === 304 || message.headers['content-length'] === '0';
  if (createDecoder === undefined || isEmpty) {
    return { status, statusText, headers, body: message };
  }
  return {
    status,
    statusText,
    headers: headers.filter(([name]) => name !== 'content-encoding' && name !== 'content-length'),
    // The reader of the decoder gets any error.
    body: pipeline(message, createDecoder(), () => undefined),
  };
}

/** Rejects with the reason of `signal`, or with a `TypeError` whose `cause` is the network's error. */
export function sendHttpRequest(
  { method, url, headers, body, stream: upload }: OutboundRequest,
  signal: AbortSignal,
): Promise<InboundResponse> {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const target = Object.assign(new URL(url), { username: '', password: '' });
    const client = CLIENTS.get(target.protocol);
    if (client === undefined) {
      throw new TypeError(`fetch() cannot load a URL with the scheme ${target.protocol}`);
    }
    const request = client.send(target, {
      method,
      headers: {
        ...DEFAULT_HEADERS,
        ...Object.fromEntries(headers),
        ...(body.length > 0 && { 'content-length': body.length }),
        ...(upload?.length !== undefined && { 'content-length': upload.length }),
        ...(upload && upload.length === undefined && { 'transfer-encoding': 'chunked' }),
      },
      agent: client.agent,
      maxHeaderSize: MAX_HEADER_BYTES,
      timeout: SILENCE_TIMEOUT_MILLIS,
    });
    let stream: { destroy(error: Error): void } = request;
    const abort = () => stream.destroy(signal.reason as Error);
    const fail = (cause: Error) =>
      reject(signal.aborted ? (signal.reason as Error) : new TypeError('fetch failed', { cause }));
    signal.addEventListener('abort', abort);
    request
      .on('timeout', () =>
        stream.destroy(new Error(`the server was silent for ${SILENCE_TIMEOUT_MILLIS} ms`)),
      )
      .on('error', fail)
      .on('close', () => {
        signal.removeEventListener('abort', abort);
        fail(new Error('the connection closed without a response'));
      })
      .on('response', (message) => {
        stream = message;
        resolve(describeResponse(message, method));
      });
    if (upload === undefined) {
      request.end(body);
    } else {
      pipeline(upload.body, request, (error) => error && request.destroy(error));
    }
  });
}
