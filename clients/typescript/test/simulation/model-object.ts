import { ByteReader } from '../../src/bytes.js';
import { formatPosition, START_POSITION, type Position } from '../../src/position.js';
import {
  CHANGE,
  CLOSE,
  CONFIRM,
  DIVERGED,
  encodeFrame,
  PONG,
  readHello,
  READY,
  RETRY,
  STATE,
  SYNCED,
  WELCOME,
  WINDOW,
  type Field,
} from '../scripted-server.js';

export const HOUR_MILLIS = 3_600_000;
const [HELLO, SEND, PING, ACTIVATE] = [1, 2, 6, 7];
const PUT = 1;

/** The object's end of a socket. */
export interface ObjectSocket {
  send(message: Uint8Array): void;
  close(): void;
}

/** A write's payload is `KEY=VALUE`. */
export interface AppliedWrite {
  readonly position: Position;
  readonly principal: string;
  readonly clientId: string;
  readonly number: number;
  readonly confirmedThrough: number;
  readonly payload: string;
  readonly timeMillis: number;
}

type Hello = ReturnType<typeof readHello>;

interface Session {
  readonly principal: string;
  readonly clientId: string;
}

/** One object that follows docs/reference/client-protocol.md. A token is the name of its principal. */
export class ModelObject {
  readonly log: AppliedWrite[] = [];
  /** The entries after each write, including the lost ones. */
  readonly #snapshots = new Map([[formatPosition(START_POSITION), new Map<string, string>()]]);
  readonly #sessions = new Map<ObjectSocket, Session>();
  readonly #standbyHellos = new WeakMap<ObjectSocket, Hello>();
  /** The error code with which each principal's Hello is refused. */
  readonly #refusals = new Map<string, string>();
  #prefixes: readonly string[] = ['a/'];
  readonly #deletedEpochs: number[] = [];
  #epoch = 1;
  /** The epoch of the last deletion. */
  deletedEpoch = 0;
  /** False for a node of an earlier release. */
  statesDeletedEpoch = true;

  get position(): Position {
    return this.log.at(-1)?.position ?? START_POSITION;
  }

  listEntries(prefix: string, position = this.position): [string, string][] {
    const snapshot = this.#snapshots.get(formatPosition(position));
    if (snapshot === undefined) {
      throw new Error(`no write has position ${formatPosition(position)}`);
    }
    return [...snapshot].filter(([key]) => key.startsWith(prefix)).sort();
  }

  receiveMessage(socket: ObjectSocket, message: Uint8Array): void {
    for (const reader = new ByteReader(message); reader.hasRemaining();) {
      const [typeCode, body] = [reader.readByte(), new ByteReader(reader.readBytes())];
      const session = this.#sessions.get(socket);
      if (typeCode === HELLO) {
        const hello = readHello(body);
        if (hello.isStandby) {
          this.#standbyHellos.set(socket, hello);
          sendFrame(socket, READY);
        } else {
          this.#openSession(socket, hello);
        }
      } else if (typeCode === ACTIVATE) {
        this.#openSession(socket, this.#standbyHellos.get(socket) as Hello);
      } else if (typeCode === PING) {
        sendFrame(socket, PONG, body.readVarint());
      } else if (typeCode === SEND && session !== undefined) {
        const [number, confirmedThrough] = [body.readVarint(), body.readVarint()];
        this.#handleSend(socket, {
          ...session,
          number,
          confirmedThrough,
          payload: body.readString(),
        });
      }
    }
  }

  closeSocket(socket: ObjectSocket, code?: string): void {
    if (code !== undefined) {
      sendFrame(socket, CLOSE, code, 0, code, 0);
    }
    this.#sessions.delete(socket);
    socket.close();
  }

  /** Starts a new epoch, without the last `lostCount` writes. Returns those. */
  restart(lostCount: number): AppliedWrite[] {
    this.#epoch++;
    this.#sessions.forEach((_, socket) => this.closeSocket(socket));
    return this.log.splice(Math.max(0, this.log.length - lostCount));
  }

  /** Deletes the object, whose name can then be reused. Without `isReported`, the sockets are lost. */
  delete(isReported = true): void {
    this.deletedEpoch = this.#epoch;
    this.#deletedEpochs.push(this.#epoch);
    if (isReported) {
      this.#sessions.forEach((_, socket) => this.closeSocket(socket, 'object_deleted'));
    }
    this.restart(Infinity);
  }

  /** Returns the `deletedEpoch` of the object that had a write at `position`. */
  findDeletedEpoch(position: Position): number {
    return this.#deletedEpochs.findLast((epoch) => epoch < position.epoch) ?? 0;
  }

  /** Refuses `principal` with `code` from now on, or admits it again. */
  setRefusal(principal: string, code: string | undefined): void {
    if (code === undefined) {
      this.#refusals.delete(principal);
      return;
    }
    this.#refusals.set(principal, code);
    for (const [socket, session] of this.#sessions) {
      if (session.principal === principal) {
        this.closeSocket(socket, code);
      }
    }
  }

  announceWindow(size: number, intervalMillis: number): void {
    this.#sessions.forEach((_, socket) => sendFrame(socket, WINDOW, size, intervalMillis));
  }

  setSubscriptions(prefixes: readonly string[]): void {
    const ended = this.#prefixes.filter((prefix) => !prefixes.includes(prefix));
    const started = prefixes.filter((prefix) => !this.#prefixes.includes(prefix));
    this.#prefixes = prefixes;
    for (const socket of this.#sessions.keys()) {
      ended.forEach((prefix) => sendFrame(socket, STATE, prefix, this.position, 1, 0, 0));
      started.forEach((prefix) => this.#sendState(socket, prefix));
      prefixes.forEach((prefix) => sendFrame(socket, SYNCED, prefix, this.position));
    }
  }

  #openSession(socket: ObjectSocket, hello: Hello): void {
    const session = { principal: hello.token, clientId: hello.clientId };
    const refusal = this.#refusals.get(session.principal);
    if (refusal !== undefined) {
      this.closeSocket(socket, refusal);
    } else if (!this.#hasPosition(hello.lastPosition)) {
      const surviving = this.log.findLast(
        ({ position }) => position.epoch <= hello.lastPosition.epoch,
      );
      sendFrame(socket, DIVERGED, surviving?.position ?? START_POSITION);
      this.closeSocket(socket);
    } else if (hello.resendAgeMillis > 12 * HOUR_MILLIS && !this.#recallWrites(session).length) {
      this.closeSocket(socket, 'deduplication_expired');
    } else {
      this.#sessions.set(socket, session);
      // It tells a test which object has admitted the client, whatever the library knows.
      const ownerName = String(this.deletedEpoch);
      const newFields = this.statesDeletedEpoch ? [this.deletedEpoch] : [];
      sendFrame(socket, WELCOME, 1, this.position, ownerName, '', session.principal, ...newFields);
      this.#startSubscriptions(socket, new Map(hello.mirrors as [string, Position][]));
    }
  }

  #startSubscriptions(socket: ObjectSocket, presented: Map<string, Position>): void {
    const resumedPrefixes: string[] = [];
    let oldestSequence = Infinity;
    for (const prefix of this.#prefixes) {
      const position = presented.get(prefix);
      if (position !== undefined && this.#hasPosition(position)) {
        resumedPrefixes.push(prefix);
        oldestSequence = Math.min(oldestSequence, position.sequence);
      } else {
        this.#sendState(socket, prefix);
      }
    }
    this.log.slice(oldestSequence).forEach((write) => sendChange(socket, write, resumedPrefixes));
    this.#prefixes.forEach((prefix) => sendFrame(socket, SYNCED, prefix, this.position));
  }

  #handleSend(socket: ObjectSocket, send: Omit<AppliedWrite, 'position' | 'timeMillis'>): void {
    const writes = this.#recallWrites(send);
    const releasedThrough = Math.max(0, ...writes.map((write) => write.confirmedThrough));
    const expectedNumber = Math.max(writes.at(-1)?.number ?? 0, send.confirmedThrough) + 1;
    const earlier = writes.find(({ number }) => number === send.number && number > releasedThrough);
    if (send.number === expectedNumber) {
      const position = { epoch: this.#epoch, sequence: this.log.length + 1 };
      const write = { ...send, position, timeMillis: Date.now() };
      const entries = new Map([...this.listEntries(''), splitPayload(send.payload)]);
      this.#snapshots.set(formatPosition(position), entries);
      this.log.push(write);
      this.#sessions.forEach((_, reader) => sendChange(reader, write, this.#prefixes));
      sendFrame(socket, CONFIRM, send.number, position, '');
    } else if (send.number > expectedNumber) {
      sendFrame(socket, RETRY, expectedNumber, 50, 'overloaded');
    } else if (earlier?.payload === send.payload) {
      sendFrame(socket, CONFIRM, send.number, earlier.position, '');
    } else {
      this.closeSocket(socket, 'deduplication_expired');
    }
  }

  /** Returns the client's writes, which the object forgets 24 hours after the last one. */
  #recallWrites({ principal, clientId }: Session): AppliedWrite[] {
    const writes = this.log.filter(
      (write) => write.principal === principal && write.clientId === clientId,
    );
    return Date.now() - (writes.at(-1)?.timeMillis ?? 0) > 24 * HOUR_MILLIS ? [] : writes;
  }

  #hasPosition({ epoch, sequence }: Position): boolean {
    return sequence === 0 || this.log[sequence - 1]?.position.epoch === epoch;
  }

  #sendState(socket: ObjectSocket, prefix: string): void {
    const entries = this.listEntries(prefix);
    sendFrame(socket, STATE, prefix, this.position, 1, 1, entries.length, ...entries.flat());
  }
}

function splitPayload(payload: string): [key: string, value: string] {
  const [key = '', value = ''] = payload.split('=');
  return [key, value];
}

function sendChange(socket: ObjectSocket, write: AppliedWrite, prefixes: readonly string[]): void {
  if (prefixes.some((prefix) => write.payload.startsWith(prefix))) {
    sendFrame(socket, CHANGE, write.position, 1, PUT, ...splitPayload(write.payload));
  }
}

function sendFrame(socket: ObjectSocket, typeCode: number, ...fields: Field[]): void {
  socket.send(encodeFrame(typeCode, ...fields));
}
