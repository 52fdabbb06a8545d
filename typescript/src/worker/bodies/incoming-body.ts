import type { FrameBlob } from '../channel.js';
import { runGatedIo } from '../input-gate.js';
import type { StreamMessage, StreamReference } from '../protocol.js';
import type { Codec } from '../web/content-encoding.js';
import {
  addStreamEnd,
  BodyError,
  cancelStream,
  removeStreamEnd,
  sendStreamMessage,
  type StreamEnd,
} from './stream-link.js';

const [MIN_WINDOW_BYTES, MAX_WINDOW_BYTES] = [64 << 10, 1 << 20];
/** The window follows the size of the chunks, as in the node. */
const CHUNKS_PER_WINDOW = 16;
const GRANTS_PER_WINDOW = 4;

/** Buffers at most a window of a body that the node sends. */
class Receiver implements StreamEnd {
  readonly #id: number;
  readonly #chunks: Uint8Array<ArrayBuffer>[] = [];
  /** Follows the chunks. */
  #outcome: 'end' | BodyError | undefined;
  #windowBytes = MIN_WINDOW_BYTES;
  /** Granted, and not read yet. */
  #grantedBytes = 0;
  #wakeReader: (() => void) | undefined;

  constructor(id: number) {
    this.#id = id;
    addStreamEnd(id, this);
  }

  handleMessage(message: StreamMessage, blob: FrameBlob | undefined): void {
    if (message.kind === 'data' && blob !== undefined) {
      this.#chunks.push(blob.copyBytes(message.data));
    } else {
      this.#outcome =
        'reason' in message ? new BodyError(`The body is incomplete: ${message.reason}`) : 'end';
      removeStreamEnd(this.#id);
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
    if (chunk !== undefined) {
      this.#grantedBytes -= chunk.length;
      const targetBytes = Math.min(CHUNKS_PER_WINDOW * chunk.length, MAX_WINDOW_BYTES);
      this.#windowBytes = Math.max(MIN_WINDOW_BYTES, targetBytes, this.#windowBytes - chunk.length);
      this.#grantCredit();
    } else if (this.#outcome instanceof BodyError) {
      throw this.#outcome;
    }
    return chunk;
  }

  #grantCredit(): void {
    const byteCount = this.#windowBytes - this.#grantedBytes;
    if (this.#outcome === undefined && byteCount >= this.#windowBytes / GRANTS_PER_WINDOW) {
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
