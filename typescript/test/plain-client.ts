import { on, once } from 'node:events';
import NodeWebSocket from 'ws';

/** A WebSocket whose messages are read in order. */
export class PlainClient {
  readonly socket: NodeWebSocket;
  /** Resolves to the close code and reason. */
  readonly closed: Promise<string>;
  readonly #messages: AsyncIterator<unknown[], unknown>;

  constructor(url: string, protocol?: string) {
    this.socket = new NodeWebSocket(url, protocol);
    this.#messages = on(this.socket, 'message', { close: ['close'] });
    this.closed = once(this.socket, 'close').then(([code, reason]) => `${code} ${reason}`, String);
  }

  async receive(): Promise<string | number[]> {
    const next = await this.#messages.next();
    if (next.done) {
      throw new Error(`the socket closed before a message: ${await this.closed}`);
    }
    const [data, isBinary] = next.value as [Buffer, boolean];
    return isBinary ? [...data] : data.toString();
  }

  exchange(message: string | Uint8Array): Promise<string | number[]> {
    this.socket.send(message);
    return this.receive();
  }
}
