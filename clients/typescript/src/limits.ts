import { TenureError } from './errors.js';

/** The host's limits that a client can check before it sends. Sizes are inclusive. */
export const LIMITS = {
  maxMessageBytes: 4 * 1024 * 1024,
  maxEphemeralBytes: 16 * 1024,
  maxChannelBytes: 64,
  maxHelloMirrors: 64,
  maxNameBytes: 256,
  maxUnconfirmedSends: 4096,
} as const;

export function checkSize(field: string, byteCount: number, maxBytes: number): void {
  if (byteCount > maxBytes) {
    const message = `${field} has ${byteCount} bytes; the limit is ${maxBytes}`;
    throw new TenureError('too_large', 'refused', message);
  }
}
