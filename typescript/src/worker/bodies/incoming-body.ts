import type { FrameBlob } from '../channel.js';
import { runGatedIo } from '../input-gate.js';
import type { StreamMessage, StreamReference } from '../protocol.js';
import { getMaxMemoryBytes } from '../watchdog.js';
import type { Codec } from '../web/content-encoding.js';
import {
  addStreamEnd,
  BodyError,
  cancelStream,
  removeStreamEnd,
  sendStreamMessage,
  type StreamEnd,
} from './stream-link.js';

const [MIN_WINDOW_BYTES, MAX_WINDOW_BYTES] = [16 << 10, 1 << 20];
/** The window follows the size of the chunks, as in the node. */
const CHUNKS_PER_WINDOW = 16;
const GRANTS_PER_WINDOW = 4;
/** All windows shrink to the minimum while they take over this part of the worker's memory. */
const MEMORY_DIVISOR = 16;

/** The windows of the bodies that are still arriving. */
let totalWindowBytes = 0;

/** Buffers at most a window of a body that the node sends. */
class Receiver implements StreamEnd {
  readonly #id: number;
  readonly #chunks: Uint8Array<ArrayBuffer>[] = [];
  /** Follows the chunks. */
  #outcome: 'end' | BodyError | undefined;
  #windowBytes = 0;
  /** Granted, and not read yet. */
  #grantedBytes = 0;
  #wakeReader: (() => void) | undefined;

  constructor(id: number) {
    this.#id = id;
    addStreamEnd(id, this);
    this.#setWindow(MIN_WINDOW_BYTES);
  }

  handleMessage(message: StreamMessage, blob: FrameBlob | undefined): void {
    if (message.kind === 'data' && blob !== undefined) {
      this.#chunks.push(blob.copyBytes(message.data));
    } else {
      this.#outcome =
        'reason' in message ? new BodyError(`The body is incomplete: ${message.reason}`) : 'end';
      removeStreamEnd(this.#id);
      this.#setWindow(0);
    }
    this.#wakeReader?.();
  }

  /** Returns undefined at the end. */
  async readChunk(): Promise<Uint8Array<ArrayBuffer> | undefined> {
    if (this.#chunks.length === 0 && this.#outcome === undefined) {
      this.#grantCredit();
      const arrival = new Promise<void>((resolve) => (this.#wakeReader = resolve));
      await runGatedIo(
        () => arrival,
        () => cancelStream({ id: this.#id }, 'the object that was reading it has ended'),
      );
      this.#wakeReader = undefined;
    }
    const chunk = this.#chunks.shift();
    if (chunk !== undefined && this.#outcome === undefined) {
      this.#grantedBytes -= chunk.length;
      const isCrowded = totalWindowBytes > getMaxMemoryBytes() / MEMORY_DIVISOR;
      const targetBytes = isCrowded
        ? 0
        : Math.min(CHUNKS_PER_WINDOW * chunk.length, MAX_WINDOW_BYTES);
      this.#setWindow(Math.max(MIN_WINDOW_BYTES, targetBytes, this.#windowBytes - chunk.length));
      this.#grantCredit();
    } else if (chunk === undefined && this.#outcome instanceof BodyError) {
      throw this.#outcome;
    }
    return chunk;
  }

  #setWindow(byteCount: number): void {
    totalWindowBytes += byteCount - this.#windowBytes;
    this.#windowBytes = byteCount;
  }

  #grantCredit(): void {
    const byteCount = this.#windowBytes - this.#grantedBytes;
    if (byteCount >= this.#windowBytes / GRANTS_PER_WINDOW) {
      this.#grantedBytes += byteCount;
      sendStreamMessage({ t: 'stream', id: this.#id, kind: 'credit', byteCount });
    }
  }
}

const droppedBodies = new FinalizationRegistry<StreamReference>((reference) =>
  cancelStream(reference, 'its reader has dropped it'),
);

/** A body that the node streams to this worker, from the first read on. */
export class IncomingBody {
  #receiver: Receiver | undefined;

  /** @param codec that of its `Content-Encoding`, which a program does not see */
  constructor(
    readonly reference: StreamReference,
    readonly codec?: Codec,
  ) {
    droppedBodies.register(this, reference, this);
  }

  /** Returns undefined at the end. The result is encoded. */
  readChunk(): Promise<Uint8Array<ArrayBuffer> | undefined> {
    return (this.#receiver ??= new Receiver(this.reference.id)).readChunk();
  }

  cancel(): void {
    cancelStream(this.passOn(), 'its reader has cancelled it');
  }

  /** Gives up the unread body, so that the node can connect it to another reader. */
  passOn(): StreamReference {
    droppedBodies.unregister(this);
    return this.reference;
  }
}
