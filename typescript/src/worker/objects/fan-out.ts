import { MAX_PAYLOAD_BYTES } from '../limits.js';
import type { MessageOperation } from '../protocol.js';
import type { ObjectStore } from '../storage/object-store.js';
import type { SocketState } from '../web/web-socket.js';

/** A UTF-16 code unit takes at most three bytes. */
const MAX_PUBLISHED_LENGTH = MAX_PAYLOAD_BYTES / 3;

/**
 * Makes one operation of consecutive sends of one message. Once that reaches all plain sockets, or all
 * but one, it is a publication, whose cost in the node does not grow with their number.
 *
 * Invariant: an operation reaches a socket at most once. No socket is attached or removed between its
 * sends, because that takes an event, which has a commit of its own.
 */
export class FanOut {
  readonly #store: ObjectStore;
  readonly #sockets = new Set<SocketState>();
  #operationNumber = 0;
  #recipientCount = 0;

  constructor(store: ObjectStore) {
    this.#store = store;
  }

  addSocket(id: number, socket: SocketState): void {
    socket.id = id;
    socket.fanOut = this;
    this.#sockets.add(socket);
  }

  removeSocket(socket: SocketState): void {
    socket.fanOut = undefined;
    this.#sockets.delete(socket);
  }

  sendMessage(socket: SocketState, data: Uint8Array | string): void {
    const operation =
      socket.lastOperationNumber === this.#operationNumber
        ? undefined
        : this.#store.extendPlainMessage(data);
    if (operation === undefined) {
      const content = typeof data === 'string' ? data.toWellFormed() : data;
      this.#store.addPlainMessage(['send', socket.id, content]);
      socket.lastOperationNumber = ++this.#operationNumber;
      this.#recipientCount = 1;
    } else {
      socket.lastOperationNumber = this.#operationNumber;
      this.#addRecipient(operation, socket.id);
    }
  }

  #addRecipient(operation: MessageOperation, id: number): void {
    const omittedCount = this.#sockets.size - ++this.#recipientCount;
    if (omittedCount <= 1 && operation[2].length <= MAX_PUBLISHED_LENGTH) {
      operation[0] = 'publish';
      operation[1] = omittedCount === 0 ? null : this.#findOmittedId();
    } else if (Array.isArray(operation[1])) {
      operation[1].push(id);
    } else {
      operation[1] = [operation[1] as number, id];
    }
  }

  #findOmittedId(): number {
    for (const { id, lastOperationNumber } of this.#sockets) {
      if (lastOperationNumber !== this.#operationNumber) {
        return id;
      }
    }
    throw new Error(`no socket is omitted: recipientCount=${this.#recipientCount}`);
  }
}
