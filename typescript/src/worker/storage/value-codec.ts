/**
 * A `Uint8Array` is stored as it is, so that subscribers and Java objects share such values.
 * Every other value is `HEADER`, a format byte and its encoding, as is an array that starts with
 * `HEADER`.
 */
import { DefaultDeserializer, DefaultSerializer } from 'node:v8';
import { allocateBuffer, copyToBuffer, viewAsBuffer } from '../conversions.js';
import { checkCloneable, createDataCloneError } from './cloneable.js';

const HEADER = Buffer.of(0xff, 0x00, 0x4a, 0x53);
const UTF8_FORMAT = 1;
const V8_FORMAT = 2;
const V8_PREFIX = Buffer.of(...HEADER, V8_FORMAT);
const PREFIX_BYTES = HEADER.length + 1;
const V8_VERSION_INDEX = PREFIX_BYTES + 1;

class ValueSerializer extends DefaultSerializer {
  // Node calls this hook with and without `new`, which a method does not allow.
  readonly _getDataCloneError = createDataCloneError;
}

/** Node documents this hook, but its types omit it. */
const NodeDeserializer = DefaultDeserializer as new (
  bytes: Uint8Array,
) => DefaultDeserializer & { _readHostObject(): ArrayBufferView };

class ValueDeserializer extends NodeDeserializer {
  /** Node returns a view of its input or of its pool. This one has a buffer of exactly its bytes. */
  override _readHostObject(): ArrayBufferView {
    const view = super._readHostObject();
    const { buffer } = new Uint8Array(view.buffer, view.byteOffset, view.byteLength).slice();
    return Buffer.isBuffer(view)
      ? Buffer.from(buffer)
      : (Reflect.construct(view.constructor, [buffer]) as ArrayBufferView);
  }
}

export function hasHeader(bytes: Uint8Array): boolean {
  return bytes[0] === HEADER[0] && HEADER.equals(bytes.subarray(0, HEADER.length));
}

export interface EncodingOptions {
  readonly isRawAllowed?: boolean;
  /** As on Cloudflare, storage keeps the fields of an application's class, and an RPC refuses it. */
  readonly areInstancesAllowed?: boolean;
}

/** The result may be one of `allocateBuffer`. Throws a `DataCloneError` if it would lose data. */
export function encodeValue(
  value: unknown,
  { isRawAllowed = true, areInstancesAllowed = true }: EncodingOptions = {},
): Uint8Array {
  if (isRawAllowed && value instanceof Uint8Array && !hasHeader(value)) {
    return copyToBuffer(value);
  }
  if (typeof value === 'string' && value.isWellFormed()) {
    const bytes = allocateBuffer(PREFIX_BYTES + Buffer.byteLength(value));
    bytes.set(HEADER);
    bytes[HEADER.length] = UTF8_FORMAT;
    bytes.write(value, PREFIX_BYTES);
    return bytes;
  }
  checkCloneable(value, areInstancesAllowed);
  const serializer = new ValueSerializer();
  serializer.writeRawBytes(V8_PREFIX);
  serializer.writeHeader();
  serializer.writeValue(value);
  const bytes = serializer.releaseBuffer();
  // Version 16 differs only in lengths of over 4 GiB, and a node with an older Node.js refuses it.
  if (bytes[V8_VERSION_INDEX] === 16) {
    bytes[V8_VERSION_INDEX] = 15;
  }
  return bytes;
}

/** The result shares no memory with `bytes` or any other value. */
export function decodeValue(bytes: Uint8Array): unknown {
  if (!hasHeader(bytes)) {
    return new Uint8Array(bytes);
  }
  const format = bytes[HEADER.length];
  if (format === UTF8_FORMAT) {
    return viewAsBuffer(bytes).toString('utf8', PREFIX_BYTES);
  }
  if (format === V8_FORMAT) {
    const deserializer = new ValueDeserializer(bytes.subarray(PREFIX_BYTES));
    deserializer.readHeader();
    return deserializer.readValue();
  }
  throw new Error(`a stored value has the unknown format ${String(format)}`);
}
