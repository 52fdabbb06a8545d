/** As on Cloudflare, a program sees a body without its `Content-Encoding`, unless it sets `encodeBody`. */
import { promisify } from 'node:util';
import {
  brotliCompress,
  brotliCompressSync,
  brotliDecompress,
  constants,
  gunzip,
  gzip,
  gzipSync,
} from 'node:zlib';
import { MAX_RESPONSE_BYTES } from '../limits.js';

/** Brotli's default takes about a second for each megabyte. */
const BROTLI_OPTIONS = { params: { [constants.BROTLI_PARAM_QUALITY]: 5 } };
const DECODING_OPTIONS = { maxOutputLength: MAX_RESPONSE_BYTES };

interface Codec {
  encode(body: Uint8Array): Promise<Uint8Array>;
  encodeSync(body: Uint8Array): Uint8Array;
  decode(body: Uint8Array): Promise<Uint8Array>;
}

const CODECS = new Map<string | undefined, Codec>([
  [
    'gzip',
    {
      encode: promisify(gzip),
      encodeSync: gzipSync,
      decode: (body) => promisify(gunzip)(body, DECODING_OPTIONS),
    },
  ],
  [
    'br',
    {
      encode: (body) => promisify(brotliCompress)(body, BROTLI_OPTIONS),
      encodeSync: (body) => brotliCompressSync(body, BROTLI_OPTIONS),
      decode: (body) => promisify(brotliDecompress)(body, DECODING_OPTIONS),
    },
  ],
]);

export function findCodec(headers: [string, string][]): Codec | undefined {
  return CODECS.get(headers.find(([name]) => name === 'content-encoding')?.[1]);
}
