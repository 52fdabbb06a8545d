import { once } from 'node:events';
import type { AddressInfo } from 'node:net';
import { vi } from 'vitest';
import { WebSocketServer, type WebSocket } from 'ws';
import { ByteReader, ByteWriter } from '../src/bytes.js';
import type { Position } from '../src/position.js';

const WAIT_OPTIONS = { timeout: 10_000, interval: 2 };

/** A number is a varint (or a boolean or tag below 128); a string has a length prefix. */
type Field = number | string | Position;

/** The server's end of one socket: it records the client's frames, and sends what a test says. */
export class ScriptedConnection {
  readonly hellos: ReturnType<typeof readHello>[] = [];
  readonly sends: { number: number; confirmedThrough: number; text: string }[] = [];
  readonly queries: { id: number; text: string }[] = [];
  readonly ephemerals: string[][] = [];
  readonly refreshedTokens: string[] = [];

  constructor(
    readonly socket: WebSocket,
    readonly path: string,
  ) {
    socket.on('message', (message: Buffer) => {
      for (const reader = new ByteReader(message); reader.hasRemaining();) {
        this.#recordFrame(reader.readByte(), new ByteReader(reader.readBytes()));
      }
    });
  }

  sendFrame(typeCode: number, ...fields: Field[]): void {
    const body = new ByteWriter();
    for (const field of fields) {
      if (typeof field === 'number') {
        body.writeVarint(field);
      } else if (typeof field === 'string') {
        body.writeString(field);
      } else {
        body.writePosition(field);
      }
    }
    this.socket.send(new ByteWriter().writeByte(typeCode).writeBytes(body.getBytes()).getBytes());
  }

  #recordFrame(typeCode: number, body: ByteReader): void {
    if (typeCode === 1) {
      this.hellos.push(readHello(body));
    } else if (typeCode === 2) {
      this.sends.push({
        number: body.readVarint(),
        confirmedThrough: body.readVarint(),
        text: body.readString(),
      });
    } else if (typeCode === 3) {
      this.queries.push({ id: body.readVarint(), text: body.readString() });
    } else if (typeCode === 4) {
      this.ephemerals.push([body.readString(), body.readString()]);
    } else if (typeCode === 5) {
      this.refreshedTokens.push(body.readString());
    }
  }
}

function readHello(body: ByteReader) {
  return {
    clientId: body.readString(),
    token: body.readString(),
    lastPosition: body.readPosition(),
    confirmedThrough: body.readVarint(),
    resendAgeMillis: body.readVarint(),
    mirrors: body.readList(() => [body.readString(), body.readPosition()]),
  };
}

export class ScriptedServer {
  readonly #server = new WebSocketServer({ host: '127.0.0.1', port: 0 });
  readonly #unacceptedConnections: ScriptedConnection[] = [];

  /** Returns the server's URL. */
  async start(): Promise<string> {
    this.#server.on('connection', (socket, request) =>
      this.#unacceptedConnections.push(new ScriptedConnection(socket, request.url ?? '')),
    );
    await once(this.#server, 'listening');
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  /** Returns the next connection once its Hello has arrived. */
  async acceptConnection(): Promise<ScriptedConnection> {
    await waitUntil(() => this.#unacceptedConnections[0]?.hellos.length === 1);
    return this.#unacceptedConnections.shift() as ScriptedConnection;
  }

  stop(): void {
    this.#server.clients.forEach((socket) => socket.terminate());
    this.#server.close();
  }
}

export async function waitUntil(condition: () => boolean): Promise<void> {
  await vi.waitUntil(condition, WAIT_OPTIONS);
}
