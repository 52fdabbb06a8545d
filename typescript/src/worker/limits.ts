/** The node discards an instance whose commit exceeds a limit, so the API checks them first. */
export const MAX_NAME_BYTES = 256;
export const MAX_KEY_BYTES = 1024;
export const MAX_VALUE_BYTES = 8 << 20;
export const MAX_TRANSACTION_BYTES = 12 << 20;
export const MAX_PAYLOAD_BYTES = 4 << 20;
export const MAX_REPLY_BYTES = 64 << 10;
export const MAX_QUERY_REPLY_BYTES = 8 << 20;
export const MAX_RESPONSE_BYTES = 60 << 20;
export const MAX_ATTACHMENT_BYTES = 16 << 10;
export const MAX_PRESENCE_BYTES = 4 << 10;
/** In UTF-16 code units. The node stores a failure in a header of limited size. */
export const MAX_ERROR_LENGTH = 2048;
export const MAX_CLAIM_NAME_BYTES = 50_000;
export const MAX_TAG_COUNT = 32;
export const MAX_SUBSCRIPTION_COUNT = 64;
export const MAX_OUTPUT_BYTES = 64 << 20;
export const MAX_FRAME_BYTES = 96 << 20;

export const MEMORY_LIMIT_MESSAGE = 'the state would need over half of --worker-memory';

export function checkSize(subject: string, data: string | Uint8Array, maxBytes: number): void {
  // A UTF-16 code unit takes at most three bytes.
  if (data.length * 3 > maxBytes && Buffer.byteLength(data) > maxBytes) {
    throw new RangeError(
      `${subject} has ${Buffer.byteLength(data)} bytes, but the limit is ${maxBytes}`,
    );
  }
}

/** UTF-8 replaces an unpaired surrogate, so the node would store a different key. */
export function normalizeKey(subject: string, key: unknown): string {
  const text = String(key).toWellFormed();
  checkSize(subject, text, MAX_KEY_BYTES);
  return text;
}
