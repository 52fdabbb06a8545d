/** The envelope of y-websocket's messages. */
import { encode, writeVarUint, writeVarUint8Array } from 'lib0/encoding';

export const SYNC_MESSAGE = 0;
export const AWARENESS_MESSAGE = 1;
export const QUERY_AWARENESS_MESSAGE = 3;

export function encodeMessage(types: number[], body: Uint8Array): Uint8Array {
  return encode((encoder) => {
    types.forEach((type) => writeVarUint(encoder, type));
    writeVarUint8Array(encoder, body);
  });
}

export function sendIfOpen(socket: WebSocket, message: Uint8Array): void {
  if (socket.readyState === WebSocket.OPEN) {
    socket.send(message);
  }
}
