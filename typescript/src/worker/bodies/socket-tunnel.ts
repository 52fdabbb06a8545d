/**
 * A WebSocket from the entry or an object to an object is one call whose request and response are
 * streams of frames: `u8 kind, u32 length, payload`. It so has the output gate and the failures of
 * any streamed body.
 */
import { getCurrentSection, runGatedIo, type GateOwner } from '../input-gate.js';
import type { StreamReference } from '../protocol.js';
import type { SocketOutput } from '../web/web-socket.js';
import { sendStream } from './body-sender.js';
import { createByteStream } from './byte-streams.js';
import { IncomingBody } from './incoming-body.js';
import { BodyError } from './stream-link.js';

/** The name of the call. It has a space, so it is no method of a class. */
export const TUNNEL_METHOD = 'attach socket';
export const TOKEN_HEADER = 'token';

const [TEXT, BINARY, CLOSE] = [0, 1, 2];
const HEADER_BYTES = 5;
const CODE_BYTES = 2;
/** A sender that is this far behind, besides its last message, loses the socket. */
const MAX_BACKLOG_BYTES = 32 << 20;

export interface CloseFrame {
  readonly code: number;
  readonly reason: string;
  readonly wasClean: boolean;
}

export const ABNORMAL_CLOSE: CloseFrame = { code: 1006, reason: '', wasClean: false };

export interface TunnelListener {
  handleMessage(data: ArrayBuffer | string): void;
  /** Runs once, as the last call. */
  handleClose(frame: CloseFrame): void;
}

/** For each object, what lets a rollback drop a frame. */
export const undoRegistries = new WeakMap<GateOwner, { addUndoAction(undo: () => void): void }>();

function encodeFrame(kind: number, ...parts: Uint8Array[]): Buffer {
  const frame = Buffer.concat([Buffer.alloc(HEADER_BYTES, kind), ...parts]);
  frame.writeUInt32BE(frame.length - HEADER_BYTES, 1);
  return frame;
}

function encodeClose(code: number, reason: string): Buffer {
  return encodeFrame(CLOSE, Uint8Array.of(code >> 8, code), Buffer.from(reason));
}

async function* readFrames(body: IncomingBody): AsyncGenerator<[kind: number, payload: Buffer]> {
  let chunks: Uint8Array[] = [];
  let [byteCount, requiredBytes] = [0, HEADER_BYTES];
  for (let chunk; (chunk = await body.readChunk());) {
    chunks.push(chunk);
    byteCount += chunk.length;
    if (byteCount < requiredBytes) {
      continue;
    }
    let input = Buffer.concat(chunks, byteCount);
    for (;;) {
      requiredBytes = HEADER_BYTES + (input.length < HEADER_BYTES ? 0 : input.readUInt32BE(1));
      if (input.length < requiredBytes) {
        break;
      }
      yield [input.readUInt8(), input.subarray(HEADER_BYTES, requiredBytes)];
      input = input.subarray(requiredBytes);
    }
    [chunks, byteCount] = [[input], input.length];
  }
}

/** One end of the socket. Its stream ends once it has seen the other end close or fail. */
export class SocketTunnel {
  /** The frames of this end. */
  readonly reference: StreamReference;
  readonly #owner = getCurrentSection()?.gate.owner;
  #frames: Buffer[] = [];
  #backlogBytes = 0;
  #hasSentClose = false;
  #isEnded = false;
  #wakeSender: (() => void) | undefined;

  constructor() {
    const stream = createByteStream(
      () => this.#takeFrames(),
      () => this.#end(),
    );
    this.reference = sendStream(stream, undefined);
  }

  sendOutput(output: SocketOutput): void {
    if (output[0] === 'close') {
      this.#addFrame(encodeClose(output[1], output[2]), true);
    } else if (output[0] === 'send') {
      const [, data] = output;
      const isText = typeof data === 'string';
      this.#addFrame(encodeFrame(isText ? TEXT : BINARY, isText ? Buffer.from(data) : data), false);
    }
  }

  /** Passes each frame of `reference` to `listener`, in a task of its own. It never rejects. */
  async receiveFrames(
    reference: StreamReference | undefined,
    listener: TunnelListener,
  ): Promise<void> {
    let isClosed = false;
    const close = (frame: CloseFrame) => {
      if (!isClosed) {
        isClosed = true;
        this.#end();
        listener.handleClose(frame);
      }
    };
    try {
      // After a close it reads on, because a cancellation would drop the answer to that.
      for await (const [kind, payload] of reference
        ? readFrames(new IncomingBody(reference))
        : []) {
        await runGatedIo(() => Promise.resolve());
        if (kind === CLOSE) {
          const [code, reason] = [payload.readUInt16BE(), payload.toString('utf8', CODE_BYTES)];
          this.sendOutput(['close', code, reason]);
          close({ code, reason, wasClean: true });
        } else {
          listener.handleMessage(
            kind === TEXT ? payload.toString() : new Uint8Array(payload).buffer,
          );
        }
      }
    } catch (error) {
      if (!(error instanceof BodyError)) {
        console.error('A WebSocket between objects has failed:', error);
      }
    }
    close(ABNORMAL_CLOSE);
  }

  #addFrame(frame: Buffer, isClose: boolean): void {
    if (this.#isEnded || this.#hasSentClose) {
      return;
    } else if (this.#backlogBytes > MAX_BACKLOG_BYTES) {
      this.#frames = [];
      this.#end();
      return;
    }
    (this.#owner && undoRegistries.get(this.#owner))?.addUndoAction(() => {
      this.#backlogBytes -= this.#frames.pop()?.length ?? 0;
      this.#hasSentClose = false;
    });
    this.#frames.push(frame);
    this.#backlogBytes += frame.length;
    this.#hasSentClose = isClose;
    this.#wakeSender?.();
  }

  #end(): void {
    this.#isEnded = true;
    this.#wakeSender?.();
  }

  /** Takes frames only in a task outside any transaction, which could still drop them. */
  async #takeFrames(): Promise<Uint8Array<ArrayBuffer> | undefined> {
    do {
      const isReady = this.#frames.length > 0 || this.#isEnded;
      const arrival = new Promise<void>((resolve) => (this.#wakeSender = resolve));
      await runGatedIo(() => (isReady ? Promise.resolve() : arrival));
    } while (this.#frames.length === 0 && !this.#isEnded);
    const frames = this.#frames.splice(0);
    this.#backlogBytes = 0;
    return frames.length === 0 ? undefined : new Uint8Array(Buffer.concat(frames));
  }
}
