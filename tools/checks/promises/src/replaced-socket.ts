import type WebSocket from 'ws';
import { CLIENT_FRAME, encodeBoardPayload, encodeFrame, FrameReader } from './frames.js';
import { SERVER_FRAME } from './frames.js';
import type { Replacement } from './record.js';

/** Above the id of every other Query. */
const PROBE_QUERY_ID = 2 ** 40;

/**
 * A socket that its client has left open beside a new one, as a half-open socket is. Once the new
 * one has its Welcome, this one sends a Query, which the object must not answer.
 */
export class ReplacedSocket {
  private hasSentProbe = false;

  constructor(
    private readonly socket: WebSocket,
    readonly replacement: Replacement,
  ) {
    socket.removeAllListeners('message');
    socket.on('message', (message: Buffer) => this.handleMessage(message));
  }

  isOpen(): boolean {
    return this.socket.readyState === this.socket.OPEN;
  }

  handleNewWelcome(connectionId: number): void {
    this.replacement.newConnectionId = connectionId;
    if (!this.hasSentProbe) this.sendProbe();
  }

  /** Without a Welcome on the new socket, nothing obliges the object to close this one. */
  handleNewSocketClose(): void {
    if (!this.hasSentProbe) this.socket.terminate();
  }

  private sendProbe(): void {
    this.hasSentProbe = true;
    if (!this.isOpen()) return;
    this.socket.send(encodeFrame(CLIENT_FRAME.query, [PROBE_QUERY_ID, encodeBoardPayload(6, 'a')]));
  }

  private handleMessage(message: Buffer): void {
    for (const reader = new FrameReader(message); reader.hasRemaining();) {
      const type = reader.readByte();
      const body = new FrameReader(reader.readBytes());
      if (type === SERVER_FRAME.close) {
        this.replacement.oldCloseCode = body.readError().code;
      } else if (type === SERVER_FRAME.answer && body.readVarint() === PROBE_QUERY_ID) {
        this.replacement.oldAnsweredAt = performance.now();
        this.socket.terminate();
      } else if (type === SERVER_FRAME.queryError && body.readVarint() === PROBE_QUERY_ID) {
        setTimeout(() => this.sendProbe(), 200);
      }
    }
  }
}
