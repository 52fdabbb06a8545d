import { toHexString } from 'lib0/buffer';

/**
 * Answers with `update`, or with one range of it, since a response has at most 60 MiB. Ranges fit
 * together if their ETags are equal.
 */
export async function createDownload(update: Uint8Array, range: string | null): Promise<Response> {
  const bounds = /^bytes=(\d+)-(\d+)$/.exec(range ?? '');
  const digest = await crypto.subtle.digest('SHA-256', update);
  const headers = new Headers({ etag: `"${toHexString(new Uint8Array(digest))}"` });
  if (bounds === null) {
    return new Response(update, { headers });
  }
  const [, first, last] = bounds.map(Number);
  const part = update.subarray(first, last + 1);
  const span = part.length > 0 ? `${first}-${first + part.length - 1}` : '*';
  headers.set('content-range', `bytes ${span}/${update.length}`);
  return new Response(part, { status: part.length > 0 ? 206 : 416, headers });
}
