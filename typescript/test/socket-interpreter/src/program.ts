/** What a message makes a room do. Sockets are named by the index with which they have joined. */
export type SocketStep =
  /** Sends to every open socket that is not `omitted`, and then to `repeated` again. */
  | { kind: 'loop'; text: string; isBinary: boolean; omitted: number[]; repeated: number[] }
  | { kind: 'send'; text: string; index: number }
  | { kind: 'close'; index: number }
  | { kind: 'put' };
