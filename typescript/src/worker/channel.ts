import type { Socket } from 'node:net';
import { allocateBuffer } from './conversions.js';
import { MAX_FRAME_BYTES } from './limits.js';
import type { Bytes, Commit, HostMessage, WithBody, WorkerMessage } from './protocol.js';
import { runAfterTasks } from './task-scheduler.js';

const LENGTH_BYTES = 4;
const FLUSH_BYTES = 256 << 10;

/** The binary part of a received frame. */
export class FrameBlob {
  readonly #bytes: Buffer;

  constructor(bytes: Buffer) {
    this.#bytes = bytes;
  }

  /** Returns a copy, so that a retained value does not retain its frame. */
  copyBytes([offset, length]: Bytes): Uint8Array<ArrayBuffer> {
    return new Uint8Array(this.#bytes.subarray(offset, offset + length));
  }

  copyBody<Wire extends { body: Bytes }>(wire: Wire): WithBody<Wire> {
    return { ...wire, body: this.copyBytes(wire.body) };
  }
}

/**
 * Exchanges frames with the node: `u32 restLength, u32 jsonLength, JSON array of messages, blob`.
 * The messages of one round of tasks share a frame.
 */
export class Channel {
  readonly #socket: Socket;
  #input: Buffer[] = [];
  #inputBytes = 0;
  #requiredBytes = LENGTH_BYTES;
  #messages: string[] = [];
  #jsonLength = 0;
  #blobParts: Uint8Array[] = [];
  #blobBytes = 0;
  #isFlushScheduled = false;

  constructor(socket: Socket, handleMessage: (message: HostMessage, blob: FrameBlob) => void) {
    this.#socket = socket;
    socket.on('data', (chunk: Buffer) => {
      this.#input.push(chunk);
      this.#inputBytes += chunk.length;
      if (this.#inputBytes >= this.#requiredBytes) {
        this.#readFrames(handleMessage);
      }
    });
  }

  /** The next message that is sent must be the one that contains the result. */
  moveBody<Value extends { body: Uint8Array }>(
    value: Value,
  ): Omit<Value, 'body'> & { body: Bytes } {
    return { ...value, body: this.#addBytes(value.body) };
  }

  sendMessage(message: WorkerMessage): void {
    this.#sendJson(JSON.stringify(message));
  }

  /**
   * Takes ownership of `commit`, and returns about its size. Throws, and sends nothing, if it does
   * not fit in a frame.
   */
  sendCommit(commit: Commit): number {
    const { g, sequence, event, principal, ops, results, wantsRelease, isBusy } = commit;
    const [partCount, blobBytes] = [this.#blobParts.length, this.#blobBytes];
    for (const fields of ops as unknown[][]) {
      for (let index = 1; index < fields.length; index++) {
        const field = fields[index];
        if (field instanceof Uint8Array) {
          fields[index] = this.#addBytes(field);
        }
      }
    }
    const json = JSON.stringify({
      t: 'commit',
      g,
      sequence: wantsRelease ? sequence : undefined,
      event,
      principal,
      autoResponseMillis: commit.autoResponseMillis,
      failureCount: commit.failureCount,
      hasLongTasks: commit.hasLongTasks,
      ops,
      results:
        results.length === 0
          ? undefined
          : results.map(({ event, response, reply, failure }) => ({
              event,
              response: response && this.moveBody(response),
              reply: reply && this.#addBytes(reply),
              failure,
            })),
      wantsRelease: wantsRelease || undefined,
      isBusy: isBusy || undefined,
    });
    const jsonBytes = json.length < FLUSH_BYTES ? json.length : Buffer.byteLength(json);
    const commitBytes = jsonBytes + this.#blobBytes - blobBytes;
    const maxCommitBytes = MAX_FRAME_BYTES - 4 * FLUSH_BYTES;
    if (commitBytes > maxCommitBytes) {
      this.#blobParts.length = partCount;
      this.#blobBytes = blobBytes;
      throw new RangeError(
        `a transaction has ${commitBytes} bytes of output, but the limit is ${maxCommitBytes}`,
      );
    }
    this.#sendJson(json);
    return commitBytes;
  }

  /** A broadcast repeats one array, which the blob holds once. */
  #addBytes(bytes: Uint8Array): Bytes {
    if (this.#blobParts.at(-1) !== bytes) {
      this.#blobParts.push(bytes);
      this.#blobBytes += bytes.length;
    }
    return [this.#blobBytes - bytes.length, bytes.length];
  }

  #sendJson(json: string): void {
    this.#messages.push(json);
    this.#jsonLength += json.length;
    if (this.#jsonLength + this.#blobBytes >= FLUSH_BYTES) {
      this.#flush();
    } else if (!this.#isFlushScheduled) {
      this.#isFlushScheduled = true;
      runAfterTasks(() => {
        this.#isFlushScheduled = false;
        this.#flush();
      });
    }
  }

  #flush(): void {
    if (this.#messages.length === 0) {
      return;
    }
    const json = `[${this.#messages.join(',')}]`;
    const jsonEnd = 2 * LENGTH_BYTES + Buffer.byteLength(json);
    // Large values are written without another copy.
    const copiesBlob = this.#blobBytes < 4 * FLUSH_BYTES;
    const frame = allocateBuffer(jsonEnd + (copiesBlob ? this.#blobBytes : 0));
    frame.writeUInt32BE(jsonEnd - LENGTH_BYTES + this.#blobBytes);
    frame.writeUInt32BE(frame.write(json, 2 * LENGTH_BYTES), LENGTH_BYTES);
    if (copiesBlob) {
      let offset = jsonEnd;
      for (const part of this.#blobParts) {
        frame.set(part, offset);
        offset += part.length;
      }
      this.#socket.write(frame);
    } else {
      this.#socket.cork();
      [frame, ...this.#blobParts].forEach((part) => this.#socket.write(part));
      this.#socket.uncork();
    }
    this.#messages = [];
    this.#blobParts = [];
    this.#jsonLength = this.#blobBytes = 0;
  }

  #readFrames(handleMessage: (message: HostMessage, blob: FrameBlob) => void): void {
    let input = this.#input.length === 1 ? (this.#input[0] as Buffer) : Buffer.concat(this.#input);
    for (;;) {
      this.#requiredBytes = LENGTH_BYTES + (input.length < LENGTH_BYTES ? 0 : input.readUInt32BE());
      if (input.length < this.#requiredBytes) {
        break;
      }
      const jsonEnd = 2 * LENGTH_BYTES + input.readUInt32BE(LENGTH_BYTES);
      const blob = new FrameBlob(input.subarray(jsonEnd, this.#requiredBytes));
      const json = input.toString('utf8', 2 * LENGTH_BYTES, jsonEnd);
      input = input.subarray(this.#requiredBytes);
      for (const message of JSON.parse(json) as HostMessage[]) {
        handleMessage(message, blob);
      }
    }
    this.#input = input.length > 0 ? [input] : [];
    this.#inputBytes = input.length;
  }
}
