/** Reads and copies streams of bytes, within limits that keep a body from ending its worker. */
import { ReadableStream as NativeReadableStream } from 'node:stream/web';
import { viewBytes } from '../conversions.js';
import { MAX_PAYLOAD_BYTES } from '../limits.js';
import { RefusedError } from '../refused-error.js';
import { getMaxMemoryBytes } from '../watchdog.js';

/** The bodies that are being read whole share this part of the worker's memory. */
const MEMORY_DIVISOR = 4;

export type ByteStream = ReadableStream<Uint8Array<ArrayBuffer>>;

/** Returns the next chunk, which nobody else uses, or undefined at the end. */
type ChunkReader = () => Promise<Uint8Array<ArrayBuffer> | undefined>;

const lengthsByStream = new WeakMap<object, number>();
/** What the running calls of {@link collectStream} hold beyond `MAX_PAYLOAD_BYTES` each. */
let collectedBytes = 0;

/** Makes `length` the `Content-Length` of a body that is `stream`. */
export function setStreamLength<Stream extends object>(stream: Stream, length?: number): Stream {
  if (length !== undefined) {
    lengthsByStream.set(stream, length);
  }
  return stream;
}

export function findStreamLength(stream: object): number | undefined {
  return lengthsByStream.get(stream);
}

export function viewChunk(chunk: unknown): Uint8Array {
  const bytes = viewBytes(chunk);
  if (bytes === undefined) {
    throw new TypeError('This ReadableStream did not return bytes.');
  }
  return bytes;
}

/** Reads only on demand, and allows a BYOB reader. */
export function createByteStream(
  readChunk: ChunkReader,
  cancel: (reason: unknown) => void | Promise<void>,
): ByteStream {
  let isCancelled = false;
  return new NativeReadableStream({
    type: 'bytes',
    async pull(controller) {
      let chunk = await readChunk();
      while (chunk?.length === 0) {
        chunk = await readChunk();
      }
      if (isCancelled) {
        return;
      } else if (chunk === undefined) {
        controller.close();
        (controller.byobRequest as ReadableStreamBYOBRequest | undefined)?.respond(0);
      } else {
        controller.enqueue(chunk);
      }
    },
    cancel(reason) {
      isCancelled = true;
      return cancel(reason);
    },
  }) as ByteStream;
}

function getSharedLimit(): number {
  return getMaxMemoryBytes() / MEMORY_DIVISOR;
}

function checkCollectedSize(byteCount: number, maxBytes: number, limitName: string): void {
  if (byteCount > maxBytes) {
    const message = `the body has at least ${byteCount} bytes, but ${limitName} is ${maxBytes}`;
    throw new RefusedError('too_large', message);
  }
}

/** Returns the content of `stream`. Beyond a limit, or with `signal`, it cancels the stream, and throws. */
export async function collectStream(
  stream: ReadableStream<unknown>,
  maxBytes = Infinity,
  signal?: AbortSignal,
): Promise<Uint8Array<ArrayBuffer>> {
  const reader = stream.getReader();
  const chunks: Uint8Array[] = [];
  let [byteCount, chargedBytes] = [0, 0];
  signal?.addEventListener('abort', () => void reader.cancel().catch(() => undefined));
  try {
    for (;;) {
      const knownBytes = Math.max(byteCount, findStreamLength(stream) ?? 0);
      checkCollectedSize(knownBytes, maxBytes, 'the limit without streaming');
      checkCollectedSize(
        knownBytes,
        Math.max(MAX_PAYLOAD_BYTES, getSharedLimit()),
        'the limit for reading it whole, a quarter of --worker-memory,',
      );
      if (chargedBytes > 0 && collectedBytes > getSharedLimit()) {
        throw new RefusedError('overloaded', 'the worker is reading too many large bodies whole');
      }
      const { done, value } = await reader.read();
      signal?.throwIfAborted();
      if (done) {
        break;
      }
      const chunk = viewChunk(value);
      chunks.push(chunk);
      byteCount += chunk.length;
      collectedBytes -= chargedBytes;
      chargedBytes = Math.max(0, byteCount - MAX_PAYLOAD_BYTES);
      collectedBytes += chargedBytes;
    }
    const content = Buffer.concat(chunks, byteCount);
    return new Uint8Array(content.buffer, content.byteOffset, byteCount);
  } catch (error) {
    reader.cancel(error).catch(() => undefined);
    throw error;
  } finally {
    collectedBytes -= chargedBytes;
  }
}

/** One of the results of {@link teeStream}. */
class Branch {
  chunks: Uint8Array<ArrayBuffer>[] = [];
  byteCount = 0;
  /** Why it takes no more chunks. */
  error: Error | undefined;

  addChunk(chunk: Uint8Array): void {
    this.byteCount += chunk.length;
    if (this.error === undefined && this.byteCount > getSharedLimit() / 2) {
      const message = `a clone of the body is over ${getSharedLimit() / 2} bytes behind the other`;
      this.close(new RefusedError('too_large', message));
    } else if (this.error === undefined) {
      this.chunks.push(new Uint8Array(chunk));
    }
  }

  close(error: Error): void {
    this.error = error;
    this.chunks = [];
  }
}

/** Like `tee()`, but a branch that nobody reads fails instead of holding the whole body. */
export function teeStream(stream: ReadableStream<unknown>): [ByteStream, ByteStream] {
  const reader = stream.getReader();
  const branches = [new Branch(), new Branch()] as const;
  let isDone = false;
  let reading: Promise<void> | undefined;
  const readSource = async () => {
    const { done, value } = await reader.read();
    isDone = done;
    if (!done) {
      branches.forEach((branch) => branch.addChunk(viewChunk(value)));
    }
    reading = undefined;
  };
  const createBranchStream = (branch: Branch) => {
    const readChunk = async () => {
      while (branch.chunks.length === 0 && !isDone && branch.error === undefined) {
        await (reading ??= readSource());
      }
      if (branch.error !== undefined) {
        throw branch.error;
      }
      const chunk = branch.chunks.shift();
      branch.byteCount -= chunk?.length ?? 0;
      return chunk;
    };
    const cancel = async (reason: unknown) => {
      branch.close(new TypeError('The stream was cancelled.'));
      if (branches.every(({ error }) => error !== undefined)) {
        await reader.cancel(reason);
      }
    };
    return setStreamLength(createByteStream(readChunk, cancel), findStreamLength(stream));
  };
  return [createBranchStream(branches[0]), createBranchStream(branches[1])];
}
