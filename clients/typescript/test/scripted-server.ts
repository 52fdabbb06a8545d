import { once } from 'node:events';
import type { AddressInfo } from 'node:net';
import { onTestFinished, vi } from 'vitest';
import { WebSocketServer, type WebSocket } from 'ws';
import { ByteReader, ByteWriter } from '../src/bytes.js';
import { TenureClient, type ClientOptions } from '../src/index.js';
import type { Position } from '../src/position.js';

export const [WELCOME, CONFIRM, REJECT, RETRY, ANSWER, QUERY_ERROR] = [65, 66, 67, 68, 69, 70];
export const [CHANGE, ROUTE, SUBSCRIPTION_TICKET] = [72, 83, 84];
export const [STATE, SYNCED, PRESENCE, DIVERGED, PONG, CLOSE, WINDOW, READY] = [
  71, 73, 76, 77, 78, 79, 80, 81,
];

const CLOCK_STEP_MILLIS = 2;
/** On the stepped clock, which a stall of the process does not advance. */
const WAIT_TIMEOUT_MILLIS = 10_000;
/** In real time. */
const WAIT_OPTIONS = { timeout: 60_000, interval: CLOCK_STEP_MILLIS };

/** A number is a varint (or a boolean or tag below 128); a string has a length prefix. */
export type Field = number | string | Position;

/** The server's end of one socket: it records the client's frames, and sends what a test says. */
export class ScriptedConnection {
  readonly frameTypeCodes: number[] = [];
  readonly hellos: ReturnType<typeof readHello>[] = [];
  readonly sends: { number: number; confirmedThrough: number; text: string }[] = [];
  readonly queries: { id: number; text: string }[] = [];
  readonly ephemerals: string[][] = [];
  readonly refreshedTokens: string[] = [];
  readonly refreshNumbers: number[] = [];
  readonly pingIds: number[] = [];
  readonly activations: number[] = [];
  moveTicket = 0;
  socketId = 0;
  subscriptionTicket = '';
  sharedSendCount = 0;
  hasWaitingCalls = false;
  answersPings = true;

  constructor(
    readonly socket: WebSocket,
    readonly path: string,
    readonly offers: string,
  ) {
    socket.on('message', (message: Buffer) => {
      for (const reader = new ByteReader(message); reader.hasRemaining();) {
        this.#recordFrame(reader.readByte(), new ByteReader(reader.readBytes()));
      }
    });
  }

  sendFrame(typeCode: number, ...fields: Field[]): void {
    this.socket.send(encodeFrame(typeCode, ...fields));
  }

  /** Returns once each end has handled every frame that the other end sent before this call. */
  async completeRoundTrip(): Promise<void> {
    this.socket.ping();
    await once(this.socket, 'pong');
  }

  #recordFrame(typeCode: number, body: ByteReader): void {
    this.frameTypeCodes.push(typeCode);
    if (typeCode === 1) {
      this.hellos.push(readHello(body));
      body.readBoolean();
      this.moveTicket = body.readVarint();
      body.readBoolean();
      this.socketId = body.readVarint();
      body.readBoolean();
      body.readBoolean();
      this.subscriptionTicket = body.hasRemaining() ? body.readString() : '';
    } else if (typeCode === 2) {
      this.sends.push({
        number: body.readVarint(),
        confirmedThrough: body.readVarint(),
        text: body.readString(),
      });
      this.sharedSendCount += body.hasRemaining() && body.readBoolean() ? 1 : 0;
    } else if (typeCode === 3) {
      this.queries.push({ id: body.readVarint(), text: body.readString() });
    } else if (typeCode === 4) {
      this.ephemerals.push([body.readString(), body.readString()]);
    } else if (typeCode === 5) {
      this.refreshedTokens.push(body.readString());
      this.refreshNumbers.push(body.readVarint());
    } else if (typeCode === 6) {
      const id = body.readVarint();
      this.pingIds.push(id);
      this.hasWaitingCalls ||= body.readBoolean();
      if (this.answersPings) {
        this.sendFrame(PONG, id);
      }
    } else if (typeCode === 7) {
      this.activations.push(body.readVarint());
    }
  }
}

export function encodeFrame(typeCode: number, ...fields: Field[]): Uint8Array {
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
  return new ByteWriter().writeByte(typeCode).writeBytes(body.getBytes()).getBytes();
}

export function readHello(body: ByteReader) {
  return {
    clientId: body.readString(),
    token: body.readString(),
    lastPosition: body.readPosition(),
    confirmedThrough: body.readVarint(),
    resendAgeMillis: body.readVarint(),
    mirrors: body.readList(() => [body.readString(), body.readPosition()]),
    previousClientId: body.readString(),
    isStandby: body.readBoolean(),
  };
}

export class ScriptedServer {
  /** The HTTP statuses with which the next upgrades are refused. */
  readonly refusalStatuses: number[] = [];
  readonly #server = new WebSocketServer({
    host: '127.0.0.1',
    port: 0,
    verifyClient: (_, decide) =>
      decide(this.refusalStatuses.length === 0, this.refusalStatuses.shift()),
  });
  readonly #unacceptedConnections: ScriptedConnection[] = [];

  /** Returns the server's URL. */
  async start(): Promise<string> {
    this.#server.on('connection', (socket, request) =>
      this.#unacceptedConnections.push(
        new ScriptedConnection(
          socket,
          request.url ?? '',
          request.headers['sec-websocket-protocol'] ?? '',
        ),
      ),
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
  const deadlineMillis = performance.now() + WAIT_TIMEOUT_MILLIS;
  await vi.waitUntil(() => {
    if (performance.now() > deadlineMillis) {
      throw new Error(`condition was false for ${WAIT_TIMEOUT_MILLIS} ms of the stepped clock`);
    }
    return condition();
  }, WAIT_OPTIONS);
}

export function createPosition(sequence: number) {
  return { epoch: 1, sequence };
}

/**
 * Installs a clock that advances in steps of `CLOCK_STEP_MILLIS`, between which the event loop
 * reads the sockets. A stall of the process therefore causes no hedge and no timeout.
 */
function installSteppedClock(): void {
  if (!vi.isFakeTimers()) {
    vi.useFakeTimers({
      toFake: ['setTimeout', 'clearTimeout', 'performance'],
      shouldAdvanceTime: true,
      advanceTimeDelta: CLOCK_STEP_MILLIS,
    });
    onTestFinished(() => void vi.useRealTimers());
  }
}

export async function startServer() {
  installSteppedClock();
  const server = new ScriptedServer();
  onTestFinished(() => server.stop());
  return { server, url: await server.start() };
}

export async function startClient(options: Partial<ClientOptions> = {}, otherUrls: string[] = []) {
  const { server, url } = await startServer();
  const client = new TenureClient({
    urls: [url, ...otherUrls],
    urlOrder: 'listed',
    type: 'board',
    name: 'a',
    ...options,
  });
  onTestFinished(() => client.close());
  return { server, client };
}

export async function welcomeClient(server: ScriptedServer) {
  const connection = await server.acceptConnection();
  connection.sendFrame(WELCOME, 7, createPosition(0), 'node-1', '');
  return connection;
}
