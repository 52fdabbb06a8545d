import { setImmediate } from 'node:timers/promises';
import { describeError } from '../conversions.js';
import { logError } from '../error-log.js';
import { getCurrentContext, runOutsideObject } from '../input-gate.js';
import { MAX_ERROR_LENGTH } from '../limits.js';
import type { StreamMessage, StreamReference } from '../protocol.js';
import { viewChunk } from './byte-streams.js';
import {
  addStreamEnd,
  BodyError,
  createStreamId,
  removeStreamEnd,
  sendStreamData,
  sendStreamMessage,
  type StreamEnd,
} from './stream-link.js';

/** It reads this far without credit, so that the first bytes pass the output gate with the head. */
const READ_AHEAD_BYTES = 16 << 10;
/** Smaller chunks that are ready together share a message. */
const MAX_JOINED_BYTES = 16 << 10;
const MAX_MESSAGE_BYTES = 256 << 10;
/** A source that never waits is read in tasks of at most this many chunks, or one message. */
const MAX_TASK_CHUNK_COUNT = 64;

type Outcome = { readonly kind: 'end' } | { readonly kind: 'failure'; readonly reason: string };

function joinSmallChunks(chunks: Uint8Array[], byteCount: number): Uint8Array[] {
  const isSmall = chunks.length > 1 && byteCount / chunks.length < MAX_JOINED_BYTES;
  return isSmall ? [Buffer.concat(chunks, byteCount)] : chunks;
}

/**
 * Sends a program's stream to the node.
 *
 * Invariants: a chunk, and the end, leave only when every write that the object made before they
 * were read is durable. It reads no further than its credit, and says nothing before the first.
 */
class BodySender implements StreamEnd {
  readonly id = createStreamId();
  readonly #reader: ReadableStreamDefaultReader<unknown>;
  readonly #context = getCurrentContext();
  #release: (() => void) | undefined;
  /** Read since the last wait for the output gate began. */
  #ungated: { chunks: Uint8Array[]; byteCount: number; outcome?: Outcome } | undefined;
  readonly #durableChunks: Uint8Array[] = [];
  #durableOutcome: Outcome | undefined;
  #unsentBytes = 0;
  #creditBytes = 0;
  #hasHadCredit = false;
  #isPassingGate = false;
  #isClosed = false;
  #resumeReading: (() => void) | undefined;

  constructor(stream: ReadableStream<unknown>) {
    this.#reader = stream.getReader();
    addStreamEnd(this.id, this);
    this.#release = this.#context?.section.gate.owner.retain(() => {
      const reason = 'the object that was sending it has ended';
      this.#sendOutcome({ kind: 'failure', reason });
      this.#cancelSource(reason);
    });
    void this.#readChunks();
  }

  handleMessage(message: StreamMessage): void {
    if (message.kind === 'credit') {
      this.#creditBytes += message.byteCount;
      this.#hasHadCredit = true;
      this.#sendDurableChunks();
    } else if (message.kind === 'cancel') {
      this.#close();
      this.#cancelSource(message.reason);
    }
  }

  /** Runs as code of the object, so its input gate admits each step. */
  async #readChunks(): Promise<void> {
    let outcome: Outcome = { kind: 'end' };
    let [chunkCount, byteCount] = [0, 0];
    try {
      while (!this.#isClosed) {
        if (chunkCount >= MAX_TASK_CHUNK_COUNT || byteCount >= MAX_MESSAGE_BYTES) {
          chunkCount = byteCount = 0;
          await runOutsideObject(() => setImmediate());
          continue;
        }
        if (this.#unsentBytes >= Math.max(this.#creditBytes, READ_AHEAD_BYTES)) {
          await new Promise<void>((resolve) => (this.#resumeReading = resolve));
          continue;
        }
        const { done, value } = await this.#reader.read();
        if (done) {
          break;
        }
        // The program may use its array again.
        const chunk = new Uint8Array(viewChunk(value));
        const batch = this.#getUngatedBatch();
        batch.chunks.push(chunk);
        batch.byteCount += chunk.length;
        this.#unsentBytes += chunk.length;
        chunkCount++;
        byteCount += chunk.length;
      }
    } catch (error) {
      const reason = describeError(error).slice(0, MAX_ERROR_LENGTH).toWellFormed();
      outcome = { kind: 'failure', reason };
      this.#cancelSource(reason);
      if (!(error instanceof BodyError) && !this.#isClosed) {
        logError('A streamed body has failed:', error);
      }
    }
    this.#getUngatedBatch().outcome = outcome;
  }

  #getUngatedBatch() {
    this.#ungated ??= { chunks: [], byteCount: 0 };
    if (!this.#isPassingGate) {
      this.#isPassingGate = true;
      runOutsideObject(() => void this.#passGate());
    }
    return this.#ungated;
  }

  /** The chunks that are read during one wait share the next. */
  async #passGate(): Promise<void> {
    await setImmediate();
    for (let batch; !this.#isClosed && (batch = this.#ungated);) {
      this.#ungated = undefined;
      await this.#waitForOutputGate();
      this.#durableChunks.push(...joinSmallChunks(batch.chunks, batch.byteCount));
      this.#durableOutcome = batch.outcome;
      this.#sendDurableChunks();
    }
    this.#isPassingGate = false;
  }

  async #waitForOutputGate(): Promise<void> {
    const context = this.#context;
    if (context === undefined) {
      return;
    }
    const { gate } = context.section;
    // A transaction that awaits its own `write()` has let this sender read the chunk.
    if (gate.owner.hasOpenWrites && gate.isInForeignTransaction(context)) {
      await new Promise<void>((resolve) => gate.enqueueTask(resolve, context));
    }
    // The refusal of an unrelated handler rejects the waits that began while it ran.
    await gate.owner.waitForOutputGate().catch(() => this.#waitForOutputGate());
  }

  #sendDurableChunks(): void {
    const chunks = this.#durableChunks;
    for (let chunk; !this.#isClosed && (chunk = chunks[0]);) {
      const byteCount = Math.min(chunk.length, this.#creditBytes, MAX_MESSAGE_BYTES);
      if (byteCount > 0) {
        sendStreamData(this.id, chunk.subarray(0, byteCount));
        this.#creditBytes -= byteCount;
        this.#unsentBytes -= byteCount;
      }
      if (byteCount === chunk.length) {
        chunks.shift();
      } else if (byteCount > 0) {
        chunks[0] = chunk.subarray(byteCount);
      } else {
        return;
      }
    }
    if (this.#durableOutcome !== undefined && this.#hasHadCredit) {
      this.#sendOutcome(this.#durableOutcome);
    }
    this.#resumeReading?.();
  }

  #sendOutcome(outcome: Outcome): void {
    if (!this.#isClosed && this.#hasHadCredit) {
      sendStreamMessage({ t: 'stream', id: this.id, ...outcome });
    }
    this.#close();
  }

  #close(): void {
    if (!this.#isClosed) {
      this.#isClosed = true;
      removeStreamEnd(this.id);
      this.#release?.();
      this.#resumeReading?.();
    }
  }

  #cancelSource(reason: string): void {
    const error = new BodyError(`The stream was cancelled: ${reason}`);
    runOutsideObject(() => void this.#reader.cancel(error).catch(() => undefined));
  }
}

/** Starts to send `stream`. The result belongs in the head of a request or a response. */
export function sendStream(stream: ReadableStream, length: number | undefined): StreamReference {
  return { id: new BodySender(stream).id, length };
}
