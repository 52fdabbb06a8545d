/**
 * A `Uint8Array` is stored as it is, so that subscribers and Java objects share such values.
 * Every other value is `HEADER`, a format byte and its encoding, as is an array that starts with
 * `HEADER`.
 */
import { deserialize, DefaultSerializer } from 'node:v8';
import { copyToBuffer, viewAsBuffer } from '../conversions.js';

const HEADER = Buffer.of(0xff, 0x00, 0x4a, 0x53);
const UTF8_FORMAT = 1;
const V8_FORMAT = 2;
const PREFIX_BYTES = HEADER.length + 1;

class ValueSerializer extends DefaultSerializer {
  // Node calls this hook with and without `new`, which a method does not allow.
  readonly _getDataCloneError = createDataCloneError;
}

export function createDataCloneError(message: string): Error {
  return new DOMException(message, 'DataCloneError');
}

export function hasHeader(bytes: Uint8Array): boolean {
  return bytes[0] === HEADER[0] && HEADER.equals(bytes.subarray(0, HEADER.length));
}

/** The result may come from Node's pool. */
export function encodeValue(value: unknown, { isRawAllowed } = { isRawAllowed: true }): Uint8Array {
  if (isRawAllowed && value instanceof Uint8Array && !hasHeader(value)) {
    return copyToBuffer(value);
  }
  if (typeof value === 'string' && value.isWellFormed()) {
    const bytes = Buffer.allocUnsafe(PREFIX_BYTES + Buffer.byteLength(value));
    bytes.set(HEADER);
    bytes[HEADER.length] = UTF8_FORMAT;
    bytes.write(value, PREFIX_BYTES);
    return bytes;
  }
  const serializer = new ValueSerializer();
  serializer.writeRawBytes(Buffer.of(...HEADER, V8_FORMAT));
  serializer.writeHeader();
  serializer.writeValue(value);
  return serializer.releaseBuffer();
}

export function decodeValue(bytes: Uint8Array): unknown {
  if (!hasHeader(bytes)) {
    return new Uint8Array(bytes);
  }
  const format = bytes[HEADER.length];
  if (format === UTF8_FORMAT) {
    return viewAsBuffer(bytes).toString('utf8', PREFIX_BYTES);
  }
  if (format === V8_FORMAT) {
    // The typed arrays of the result are views of this copy.
    return deserialize(new Uint8Array(bytes.subarray(PREFIX_BYTES)));
  }
  throw new Error(`a stored value has the unknown format ${String(format)}`);
}
