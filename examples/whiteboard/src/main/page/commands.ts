import { decodeText, encodeText } from '@tenure/client';

/** The first byte of a board's write or query. `Command.java` is the other side. */
export const OPERATIONS = {
  putShape: 1,
  appendToShape: 2,
  deleteShape: 3,
  incrementCounter: 4,
  getShape: 5,
  getCounter: 6,
  extendShape: 8,
  replaceMissingShape: 9,
} as const;

export function encodeCommand(
  operation: keyof typeof OPERATIONS,
  id: string,
  body: Uint8Array = new Uint8Array(),
): Uint8Array {
  const idBytes = encodeText(id);
  if (idBytes.length > 255) {
    throw new RangeError(`id has ${idBytes.length} bytes; the limit is 255`);
  }
  return concatenateBytes(Uint8Array.of(OPERATIONS[operation], idBytes.length, ...idBytes), body);
}

export function decodeCommand(command: Uint8Array): {
  operationCode: number;
  id: string;
  body: Uint8Array;
} {
  const [operationCode = 0, idLength = 0] = command;
  const id = decodeText(command.subarray(2, 2 + idLength));
  return { operationCode, id, body: command.subarray(2 + idLength) };
}

export function concatenateBytes(first: Uint8Array, second: Uint8Array): Uint8Array {
  const bytes = new Uint8Array(first.length + second.length);
  bytes.set(first);
  bytes.set(second, first.length);
  return bytes;
}
