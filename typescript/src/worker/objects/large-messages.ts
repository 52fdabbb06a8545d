import { MAX_PAYLOAD_BYTES } from '../limits.js';
import { getMaxMemoryBytes } from '../watchdog.js';
import type { Operation } from '../protocol.js';

const TRY_AGAIN_LATER = 1013;
/** The share of the worker's memory limit that waiting messages may hold, if there are several. */
const MEMORY_SHARE = 1 / 4;

type SendOperation = Extract<Operation, { 0: 'send' }>;

interface Content {
  readonly bytes: Uint8Array;
  readerCount: number;
}

/** Those of all instances. Newcomers often get the same document, which is then held once. */
const contents = new Set<Content>();

function isLargeSend(operation: Operation): operation is SendOperation {
  return operation[0] === 'send' && Buffer.byteLength(operation[2]) > MAX_PAYLOAD_BYTES;
}

/** Returns undefined if the worker has no room for `bytes`. */
function shareContent(bytes: Uint8Array): Content | undefined {
  let totalBytes = bytes.length;
  for (const content of contents) {
    if (content.bytes.length === bytes.length && Buffer.compare(content.bytes, bytes) === 0) {
      return content;
    }
    totalBytes += content.bytes.length;
  }
  if (contents.size > 0 && totalBytes > getMaxMemoryBytes() * MEMORY_SHARE) {
    return undefined;
  }
  const content = { bytes, readerCount: 0 };
  contents.add(content);
  return content;
}

function releaseContent(content: Content): void {
  if (--content.readerCount === 0) {
    contents.delete(content);
  }
}

/** The messages of an instance that the node reads in fragments, as fast as each client does. */
export class LargeMessages {
  readonly #queuesBySocket = new Map<number, { readonly content: Content; offset: number }[]>();

  get isEmpty(): boolean {
    return this.#queuesBySocket.size === 0;
  }

  /** Returns what a commit has in place of `operations`. */
  convertOperations(operations: Operation[]): Operation[] {
    return operations.some(isLargeSend)
      ? operations.flatMap((each) => (isLargeSend(each) ? this.#convertSend(each) : [each]))
      : operations;
  }

  #convertSend([, socketIds, data]: SendOperation): Operation[] {
    const isText = typeof data === 'string';
    const content = shareContent(isText ? Buffer.from(data) : data);
    return [socketIds].flat().map((socketId): Operation => {
      if (content === undefined) {
        return ['close', socketId, TRY_AGAIN_LATER, 'too many large messages wait for clients'];
      }
      content.readerCount++;
      const queue = this.#queuesBySocket.get(socketId) ?? [];
      this.#queuesBySocket.set(socketId, [...queue, { content, offset: 0 }]);
      return ['sendLarge', socketId, content.bytes.length, isText];
    });
  }

  /** Returns the next bytes of the socket's oldest message. */
  readFragment(socketId: number, byteCount: number): Uint8Array | undefined {
    const queue = this.#queuesBySocket.get(socketId) ?? [];
    const message = queue[0];
    const fragment = message?.content.bytes.subarray(message.offset, (message.offset += byteCount));
    if (message !== undefined && message.offset >= message.content.bytes.length) {
      releaseContent(message.content);
      queue.shift();
    }
    if (queue.length === 0) {
      this.#queuesBySocket.delete(socketId);
    }
    return fragment;
  }

  dropMessages(socketId: number): void {
    this.#queuesBySocket.get(socketId)?.forEach(({ content }) => releaseContent(content));
    this.#queuesBySocket.delete(socketId);
  }

  close(): void {
    [...this.#queuesBySocket.keys()].forEach((socketId) => this.dropMessages(socketId));
  }
}
