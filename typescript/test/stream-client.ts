/** An HTTP client that decides itself when it sends and reads. */
import { once } from 'node:events';
import { request, type ClientRequest, type IncomingMessage } from 'node:http';
import { Readable } from 'node:stream';

const CHUNK_BYTES = 251 * 256;
/** Byte number `offset` of every test body is `offset % 251`. */
const PATTERN = Buffer.from(Array.from({ length: 2 * CHUNK_BYTES }, (_, index) => index % 251));

export function* generatePattern(byteCount: number): Generator<Buffer> {
  for (let offset = 0; offset < byteCount; offset += CHUNK_BYTES) {
    yield PATTERN.subarray(0, Math.min(CHUNK_BYTES, byteCount - offset));
  }
}

export function startRequest(url: string, method = 'GET', headers = {}): ClientRequest {
  const started = request(url, {
    method,
    headers: { connection: 'keep-alive', ...headers },
    agent: false,
  });
  started.on('error', () => undefined).flushHeaders();
  return started;
}

export async function receiveHead(started: ClientRequest): Promise<IncomingMessage> {
  const [response] = (await once(started, 'response')) as [IncomingMessage];
  return response.on('error', () => undefined);
}

export function openResponse(url: string, headers = {}): Promise<IncomingMessage> {
  return receiveHead(startRequest(url, 'GET', headers).end());
}

/** The body is chunked unless `headers` has its length. */
export function postPattern(url: string, byteCount: number, headers = {}) {
  const started = startRequest(url, 'POST', headers);
  Readable.from(generatePattern(byteCount)).pipe(started);
  return receiveHead(started);
}

/** Returns the size of the body. Throws if a byte is wrong, or the response is incomplete. */
export async function checkPattern(body: AsyncIterable<Buffer>): Promise<number> {
  let offset = 0;
  for await (const chunk of body) {
    if (!chunk.equals(PATTERN.subarray(offset % 251, (offset % 251) + chunk.length))) {
      throw new Error(`the chunk at byte ${offset} is wrong`);
    }
    offset += chunk.length;
  }
  return offset;
}

/** Collects a body as it arrives. */
export class BodyRecorder {
  text = '';
  state: 'open' | 'complete' | 'incomplete' = 'open';

  constructor(readonly body: Readable) {
    body.on('data', (chunk: Buffer) => (this.text += chunk.toString()));
    body.on('end', () => (this.state = 'complete'));
    body.on('error', () => (this.state = 'incomplete'));
  }
}
