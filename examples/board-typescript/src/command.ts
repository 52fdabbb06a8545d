/** The whiteboard's payloads: `u8 operation, u8 idLength, id, body`. */
import { RefusedError } from 'tenure:objects';

export const PUT_SHAPE = 1;
export const APPEND_TO_SHAPE = 2;
export const DELETE_SHAPE = 3;
export const INCREMENT_COUNTER = 4;
export const GET_SHAPE = 5;
export const GET_COUNTER = 6;
/** Has no id. Commands follow, each after its length as a big-endian 32-bit integer. */
const TRANSACTION = 7;

const HEADER_BYTES = 2;
const LENGTH_BYTES = 4;
const decoder = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });

export interface Command {
  readonly operation: number;
  readonly id: string;
  readonly body: Uint8Array;
}

export function decodeCommand(payload: Uint8Array): Command {
  const idLength = payload[1] ?? 0;
  const bodyIndex = HEADER_BYTES + idLength;
  if (idLength === 0 || bodyIndex > payload.length) {
    throw new RefusedError('bad_request', 'expected an operation, an id length from 1 and the id');
  }
  return {
    operation: payload[0] ?? 0,
    id: decoder.decode(payload.subarray(HEADER_BYTES, bodyIndex)),
    body: payload.subarray(bodyIndex),
  };
}

/** Yields the commands of a transaction, or a single one. */
export function* decodeCommands(payload: Uint8Array): Generator<Command> {
  if (payload[0] !== TRANSACTION) {
    yield decodeCommand(payload);
    return;
  }
  const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
  for (let index = 1; index < payload.length;) {
    const start = index + LENGTH_BYTES;
    index = start > payload.length ? Infinity : start + view.getUint32(index);
    if (index > payload.length) {
      throw new RefusedError('bad_request', 'the transaction is truncated');
    }
    yield decodeCommand(payload.subarray(start, index));
  }
}
