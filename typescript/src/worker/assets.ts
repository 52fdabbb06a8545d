/** Serves the application's static assets from the node's disk, before its entry and as a binding. */
import { readFileSync } from 'node:fs';
import { open } from 'node:fs/promises';
import {
  AssetRouter,
  METHOD_NOT_ALLOWED,
  type AssetRequest,
  type Resolution,
} from '../assets/router.js';
import {
  CONTENT_DIRECTORY_NAME,
  SITE_FILE_NAME,
  type AssetFile,
  type Site,
} from '../assets/site.js';
import { setStreamLength } from './bodies/byte-streams.js';
import { runGatedIo } from './input-gate.js';
import { Request, Response } from './web/http.js';
import { followRedirects } from './web/redirects.js';

const CHUNK_BYTES = 256 << 10;

function describeRequest({ method, url, headers }: Request): AssetRequest {
  return { method, url: new URL(url), headers };
}

/** No descriptor stays open, because a program may drop the stream. */
async function readChunk({ hash, byteCount }: AssetFile, offset: number): Promise<Uint8Array> {
  const chunk = new Uint8Array(Math.min(CHUNK_BYTES, byteCount - offset));
  const handle = await open(new URL(`${CONTENT_DIRECTORY_NAME}/${hash}`, import.meta.url));
  const { bytesRead } = await handle
    .read(chunk, 0, chunk.length, offset)
    .finally(() => handle.close());
  if (bytesRead < chunk.length) {
    throw new Error(`the asset ${hash} ends at ${offset + bytesRead} of ${byteCount} bytes`);
  }
  return chunk;
}

function streamFile(file: AssetFile): ReadableStream<Uint8Array> {
  let offset = 0;
  return new ReadableStream(
    {
      async pull(controller) {
        controller.enqueue(await runGatedIo(() => readChunk(file, offset)));
        offset += CHUNK_BYTES;
        if (offset >= file.byteCount) {
          controller.close();
        }
      },
    },
    { highWaterMark: 0 },
  );
}

export class Assets {
  readonly #router = new AssetRouter(
    JSON.parse(readFileSync(new URL(SITE_FILE_NAME, import.meta.url), 'utf8')) as Site,
  );

  /** The value of `assets.binding`. */
  readonly binding = {
    fetch: async (input: RequestInfo | URL, init?: RequestInit): Promise<Response> => {
      const { method, url, headers, redirect } = new Request(input, init);
      const first = { method, url, headers: [...headers], body: null };
      const sendRequest = (next: typeof first) =>
        Promise.resolve(this.serveRequest(new Request(next.url, { ...next, body: null })));
      return followRedirects(redirect, first, await sendRequest(first), sendRequest);
    },
  };

  /** Answers a request that only the assets answer. */
  serveRequest(request: Request): Response {
    const described = describeRequest(request);
    return this.#createResponse(described, this.#router.resolveRequest(described));
  }

  /** Returns undefined if the entry answers. It also gets what no file can: writes and upgrades. */
  findResponse(request: Request): Response | undefined {
    const described = describeRequest(request);
    const isUpgrade = request.headers.get('upgrade')?.toLowerCase() === 'websocket';
    const resolution = isUpgrade ? undefined : this.#router.routeRequest(described);
    return resolution === undefined || resolution.status === METHOD_NOT_ALLOWED
      ? undefined
      : this.#createResponse(described, resolution);
  }

  #createResponse(request: AssetRequest, resolution: Resolution): Response {
    const { status, file } = resolution;
    const values = this.#router.listHeaders(request, resolution);
    const tags = request.headers.get('if-none-match')?.split(',') ?? [];
    if (
      status === 200 &&
      tags.some((tag) => tag.trim().replace(/^W\//, '') === values.get('etag'))
    ) {
      return new Response(null, { status: 304, headers: [...values] });
    } else if (file && request.method === 'HEAD') {
      values.set('content-length', String(file.byteCount));
    }
    const body =
      file && request.method === 'GET' ? setStreamLength(streamFile(file), file.byteCount) : null;
    // `_headers` may declare that a file is compressed already.
    return new Response(body, { status, headers: [...values], encodeBody: 'manual' });
  }
}
