import { ByteReader } from './bytes.js';
import { TenureError } from './errors.js';
import type { Position } from './position.js';

/** One storage operation of a write. In `deleteRange`, an empty `toKey` means no upper bound. */
export type Operation =
  | { type: 'put'; key: string; value: Uint8Array }
  | { type: 'append'; key: string; suffix: Uint8Array }
  | { type: 'delete'; key: string }
  | { type: 'deleteRange'; fromKey: string; toKey: string };

export type Entry = readonly [key: string, value: Uint8Array];

const BODY_READERS = {
  65: (body: ByteReader) => ({
    type: 'welcome' as const,
    connectionId: body.readVarint(),
    position: body.readPosition(),
    ownerName: body.readString(),
    ownerUrl: body.readString(),
    /** Empty from a node that does not state it. */
    principal: body.hasRemaining() ? body.readString() : '',
    /** The epoch of the name's last deletion, or 0. Undefined from a node that does not state it. */
    deletedEpoch: body.hasRemaining() ? body.readVarint() : undefined,
    ...(body.hasRemaining() && body.readBoolean() ? { isPresenceRetained: true } : {}),
  }),
  66: (body: ByteReader) => ({
    type: 'confirm' as const,
    number: body.readVarint(),
    position: body.readPosition(),
    reply: body.readBytes(),
    ...(body.hasRemaining() && body.readBoolean() ? { isReplyErased: true } : {}),
  }),
  67: (body: ByteReader) => ({
    type: 'reject' as const,
    number: body.readVarint(),
    position: body.readPosition(),
    code: body.readString(),
    message: body.readString(),
  }),
  68: (body: ByteReader) => ({
    type: 'retry' as const,
    fromNumber: body.readVarint(),
    retryAfterMillis: body.readVarint(),
    code: body.readString(),
  }),
  69: (body: ByteReader) => ({
    type: 'answer' as const,
    id: body.readVarint(),
    position: body.readPosition(),
    reply: body.readBytes(),
  }),
  70: (body: ByteReader) => ({
    type: 'queryError' as const,
    id: body.readVarint(),
    error: readError(body),
  }),
  71: (body: ByteReader) => ({
    type: 'state' as const,
    prefix: body.readString(),
    position: body.readPosition(),
    first: body.readBoolean(),
    last: body.readBoolean(),
    entries: body.readList<Entry>(() => [body.readString(), body.readBytes()]),
  }),
  72: (body: ByteReader) => ({
    type: 'change' as const,
    position: body.readPosition(),
    operations: body.readList(() => readOperation(body)),
  }),
  73: (body: ByteReader) => ({
    type: 'synced' as const,
    prefix: body.readString(),
    position: body.readPosition(),
  }),
  74: (body: ByteReader) => ({ type: 'message' as const, payload: body.readBytes() }),
  75: (body: ByteReader) => ({
    type: 'ephemeral' as const,
    connectionId: body.readVarint(),
    channel: body.readString(),
    payload: body.readBytes(),
  }),
  76: (body: ByteReader) => ({
    type: 'presence' as const,
    connectionId: body.readVarint(),
    joined: body.readBoolean(),
    principal: body.readString(),
    info: body.readBytes(),
  }),
  77: (body: ByteReader): { type: 'diverged'; survivingPosition: Position } => ({
    type: 'diverged',
    survivingPosition: body.readPosition(),
  }),
  78: (body: ByteReader) => ({ type: 'pong' as const, id: body.readVarint() }),
  79: (body: ByteReader) => ({ type: 'close' as const, error: readError(body) }),
  80: (body: ByteReader) => ({
    type: 'window' as const,
    size: body.readVarint(),
    /** Above 0 while the node is overloaded. */
    intervalMillis: body.hasRemaining() ? body.readVarint() : 0,
  }),
  81: () => ({ type: 'ready' as const }),
  82: (body: ByteReader) => ({
    type: 'move' as const,
    ticket: body.readVarint(),
    isLeaving: body.readBoolean(),
    ...(body.hasRemaining() && body.readBoolean() ? { isToOwner: true } : {}),
  }),
  83: (body: ByteReader) => ({
    type: 'route' as const,
    gatewayName: body.readString(),
    /** The owner, and then the nodes that take over from it. */
    nodes: body.readList(() => ({ name: body.readString(), addressHash: body.readVarint() })),
  }),
  84: (body: ByteReader) => ({ type: 'subscriptionTicket' as const, ticket: body.readBytes() }),
};

type TypeCode = keyof typeof BODY_READERS;
export type ServerFrame = ReturnType<(typeof BODY_READERS)[TypeCode]>;
export type FrameOfType<Type extends ServerFrame['type']> = Extract<ServerFrame, { type: Type }>;

/**
 * Decodes the frames of one WebSocket message, and skips those of unknown types. Byte fields are
 * views into `message`. Throws `RangeError` on malformed input.
 */
export function readServerFrames(message: Uint8Array): ServerFrame[] {
  const reader = new ByteReader(message);
  const frames: ServerFrame[] = [];
  while (reader.hasRemaining()) {
    const typeCode = reader.readByte();
    const body = new ByteReader(reader.readBytes());
    if (typeCode in BODY_READERS) {
      frames.push(BODY_READERS[typeCode as TypeCode](body));
    }
  }
  return frames;
}

function readError(body: ByteReader): TenureError {
  const code = body.readString();
  const outcome = body.readBoolean() ? 'unknown' : 'refused';
  return new TenureError(code, outcome, body.readString(), body.readVarint());
}

function readOperation(body: ByteReader): Operation {
  const tag = body.readByte();
  switch (tag) {
    case 1:
      return { type: 'put', key: body.readString(), value: body.readBytes() };
    case 2:
      return { type: 'append', key: body.readString(), suffix: body.readBytes() };
    case 3:
      return { type: 'delete', key: body.readString() };
    case 4:
      return { type: 'deleteRange', fromKey: body.readString(), toKey: body.readString() };
    default:
      throw new RangeError(`unknown change operation tag ${tag}`);
  }
}
