/** As on Cloudflare, a program sees a body without its `Content-Encoding`, unless it sets `encodeBody`. */
import { pipeline, Readable, type Transform } from 'node:stream';
import type { ReadableStream as NodeReadableStream } from 'node:stream/web';
import { promisify } from 'node:util';
import {
  brotliCompress,
  brotliCompressSync,
  brotliDecompress,
  constants,
  createBrotliCompress,
  createBrotliDecompress,
  createGunzip,
  createGzip,
  gunzip,
  gzip,
  gzipSync,
} from 'node:zlib';
import { createByteStream } from '../bodies/byte-streams.js';
import { runGatedIo } from '../input-gate.js';
import { MAX_RESPONSE_BYTES } from '../limits.js';

/** Brotli's default takes about a second for each megabyte. */
const BROTLI_OPTIONS = { params: { [constants.BROTLI_PARAM_QUALITY]: 5 } };
const DECODING_OPTIONS = { maxOutputLength: MAX_RESPONSE_BYTES };

export interface Codec {
  encode(body: Uint8Array): Promise<Uint8Array>;
  encodeSync(body: Uint8Array): Uint8Array;
  decode(body: Uint8Array): Promise<Uint8Array>;
  /** Flushes after each chunk, so that no event waits for a later one. */
  encodeStream(body: ReadableStream): ReadableStream;
  decodeStream(body: ReadableStream): ReadableStream;
}

/** Leaves `source` untouched until the first read, so that it can still be passed on. */
function transformStream(source: ReadableStream, createTransform: () => Transform): ReadableStream {
  let transform: Transform | undefined;
  let chunks: AsyncIterator<Buffer, undefined> | undefined;
  const readChunk = async () => {
    transform ??= pipeline(
      Readable.fromWeb(source as NodeReadableStream),
      createTransform(),
      () => undefined,
    );
    const iterator = (chunks ??= (transform as AsyncIterable<Buffer, undefined>)[
      Symbol.asyncIterator
    ]());
    const { value } = await runGatedIo(() => iterator.next());
    return value && new Uint8Array(value);
  };
  return createByteStream(readChunk, (reason) =>
    transform ? void transform.destroy() : source.cancel(reason),
  );
}

const CODECS = new Map<string | undefined, Codec>([
  [
    'gzip',
    {
      encode: promisify(gzip),
      encodeSync: gzipSync,
      decode: (body) => promisify(gunzip)(body, DECODING_OPTIONS),
      encodeStream: (body) =>
        transformStream(body, () => createGzip({ flush: constants.Z_SYNC_FLUSH })),
      decodeStream: (body) => transformStream(body, createGunzip),
    },
  ],
  [
    'br',
    {
      encode: (body) => promisify(brotliCompress)(body, BROTLI_OPTIONS),
      encodeSync: (body) => brotliCompressSync(body, BROTLI_OPTIONS),
      decode: (body) => promisify(brotliDecompress)(body, DECODING_OPTIONS),
      encodeStream: (body) =>
        transformStream(body, () =>
          createBrotliCompress({ ...BROTLI_OPTIONS, flush: constants.BROTLI_OPERATION_FLUSH }),
        ),
      decodeStream: (body) => transformStream(body, createBrotliDecompress),
    },
  ],
]);

export function findCodec(headers: [string, string][]): Codec | undefined {
  return CODECS.get(headers.find(([name]) => name === 'content-encoding')?.[1]);
}
