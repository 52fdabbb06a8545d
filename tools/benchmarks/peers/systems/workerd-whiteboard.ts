/**
 * The whiteboard as a SQLite-backed Durable Object, with the frames of tenure.v1 that the load
 * generator needs. It does not deduplicate resends. It uses only Cloudflare's API, and runs
 * unchanged on workerd and on Tenure.
 */
import { ByteReader, ByteWriter, decodeText } from '../../../../clients/typescript/src/bytes.ts';
import { acceptSocket, type ObjectState } from './workerd-board.ts';

export { default } from './workerd-board.ts';

const CLIENT_FRAME = { hello: 1, send: 2, ephemeral: 4, ping: 6 };
const SERVER_FRAME = {
  welcome: 65,
  confirm: 66,
  state: 71,
  change: 72,
  synced: 73,
  ephemeralFrom: 75,
  pong: 78,
};
/** The whiteboard's operations have the numbers of their tags in a Change. */
const OPERATION = { put: 1, append: 2, delete: 3 };
const SUBSCRIBER_TAG = 'subscriber';
const SHAPE_PREFIX = 'shape/';
const STATE_PIECE_BYTES = 256 * 1024;

export class Board {
  readonly #state: ObjectState;
  readonly #chunksByKey = new Map<string, Uint8Array[]>();
  readonly #socketsBeforeHello = new WeakSet<WebSocket>();
  readonly #position = { epoch: 1, sequence: 0 };

  constructor(state: ObjectState) {
    this.#state = state;
    // A log by row id is SQLite's cheapest write. Reads are served from memory.
    state.storage.sql.exec('CREATE TABLE IF NOT EXISTS writes (payload BLOB)');
    for (const row of state.storage.sql.exec('SELECT payload FROM writes ORDER BY rowid')) {
      this.#applyWrite(new Uint8Array(row.payload as ArrayBuffer));
    }
  }

  fetch(request: Request): Response {
    const tags = new URL(request.url).search ? [] : [SUBSCRIBER_TAG];
    return acceptSocket(this.#state, request, tags, (socket) =>
      this.#socketsBeforeHello.add(socket),
    );
  }

  webSocketMessage(socket: WebSocket, message: ArrayBuffer): void {
    const subscribers = this.#state.getWebSockets(SUBSCRIBER_TAG);
    const ownFrames = new ByteWriter();
    const sharedFrames = new ByteWriter();
    for (const frames = new ByteReader(new Uint8Array(message)); frames.hasRemaining();) {
      const type = frames.readByte();
      const body = frames.readBytes();
      if (type === CLIENT_FRAME.send) {
        const [change, confirm] = this.#handleSend(new ByteReader(body));
        sharedFrames.writeRaw(change);
        if (subscribers.includes(socket)) ownFrames.writeRaw(change);
        ownFrames.writeRaw(confirm);
      } else if (type === CLIENT_FRAME.ephemeral) {
        sharedFrames.writeRaw(
          encodeFrame(SERVER_FRAME.ephemeralFrom, new ByteWriter().writeVarint(1).writeRaw(body)),
        );
      } else if (type === CLIENT_FRAME.ping) {
        ownFrames.writeByte(SERVER_FRAME.pong).writeBytes(body);
      } else if (type === CLIENT_FRAME.hello) {
        this.#attachSocket(socket);
      }
    }
    sendFrames([socket], ownFrames);
    sendFrames(
      subscribers.filter((other) => other !== socket && !this.#socketsBeforeHello.has(other)),
      sharedFrames,
    );
  }

  webSocketClose(socket: WebSocket): void {
    this.#socketsBeforeHello.delete(socket);
  }

  #attachSocket(socket: WebSocket): void {
    socket.send(
      encodeFrame(
        SERVER_FRAME.welcome,
        new ByteWriter()
          .writeVarint(1)
          .writePosition(this.#position)
          .writeString('workerd')
          .writeString(''),
      ),
    );
    if (this.#state.getTags(socket).length === 0) return;
    const createHeader = () =>
      new ByteWriter().writeString(SHAPE_PREFIX).writePosition(this.#position);
    const remaining = [...this.#chunksByKey];
    for (let isFirst = true; isFirst || remaining.length > 0; isFirst = false) {
      const entries = new ByteWriter();
      let entryCount = 0;
      for (
        let entry;
        entries.getBytes().length < STATE_PIECE_BYTES && (entry = remaining.pop());
        entryCount++
      ) {
        const [key, chunks] = entry;
        entries.writeString(key).writeVarint(chunks.reduce((sum, { length }) => sum + length, 0));
        for (const chunk of chunks) entries.writeRaw(chunk);
      }
      const piece = createHeader()
        .writeByte(Number(isFirst))
        .writeByte(Number(remaining.length === 0));
      socket.send(
        encodeFrame(SERVER_FRAME.state, piece.writeVarint(entryCount).writeRaw(entries.getBytes())),
      );
    }
    socket.send(encodeFrame(SERVER_FRAME.synced, createHeader()));
    this.#socketsBeforeHello.delete(socket);
  }

  #handleSend(send: ByteReader): [change: Uint8Array, confirm: Uint8Array] {
    const number = send.readVarint();
    send.readVarint();
    const payload = send.readBytes().slice();
    this.#state.storage.sql.exec('INSERT INTO writes VALUES (?)', payload);
    const change = this.#applyWrite(payload);
    const confirm = new ByteWriter()
      .writeVarint(number)
      .writePosition(this.#position)
      .writeString('');
    return [encodeFrame(SERVER_FRAME.change, change), encodeFrame(SERVER_FRAME.confirm, confirm)];
  }

  /** Returns the body of the write's Change. */
  #applyWrite(payload: Uint8Array): ByteWriter {
    const [operation = 0, idLength = 0] = payload;
    const key = SHAPE_PREFIX + decodeText(payload.subarray(2, 2 + idLength));
    const body = payload.subarray(2 + idLength);
    const chunks = operation === OPERATION.append ? this.#chunksByKey.get(key) : undefined;
    if (chunks) chunks.push(body);
    else if (operation === OPERATION.delete) this.#chunksByKey.delete(key);
    else this.#chunksByKey.set(key, [body]);
    this.#position.sequence++;
    const change = new ByteWriter()
      .writePosition(this.#position)
      .writeVarint(1)
      .writeByte(operation)
      .writeString(key);
    return operation === OPERATION.delete ? change : change.writeBytes(body);
  }
}

function encodeFrame(type: number, body: ByteWriter): Uint8Array<ArrayBuffer> {
  return new ByteWriter().writeByte(type).writeBytes(body.getBytes()).getBytes();
}

function sendFrames(sockets: WebSocket[], frames: ByteWriter): void {
  const message = frames.getBytes();
  if (message.length === 0) return;
  for (const socket of sockets) if (socket.readyState === WebSocket.OPEN) socket.send(message);
}
