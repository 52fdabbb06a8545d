import { MAX_PAYLOAD_BYTES } from '../limits.js';
import type { MessageOperation } from '../protocol.js';
import type { ObjectStore } from '../storage/object-store.js';

/** A UTF-16 code unit takes at most three bytes. */
const MAX_PUBLISHED_LENGTH = MAX_PAYLOAD_BYTES / 3;

export interface Recipient {
  /** The last operation that sends to it. */
  operationNumber?: number;
}

/**
 * Makes one operation of consecutive sends of one message. Once that reaches all plain sockets, or all
 * but one, it is a publication, whose cost in the node does not grow with their number.
 *
 * Invariant: an operation reaches a socket at most once. No socket is attached or removed between its
 * sends, because that takes an event, which has a commit of its own.
 */
export class FanOut {
  readonly #store: ObjectStore;
  readonly #recipientsById: ReadonlyMap<number, Recipient>;
  readonly #canPublish: boolean;
  #operationNumber = 0;
  #recipientCount = 0;

  constructor(
    store: ObjectStore,
    recipientsById: ReadonlyMap<number, Recipient>,
    canPublish: boolean,
  ) {
    this.#store = store;
    this.#recipientsById = recipientsById;
    this.#canPublish = canPublish;
  }

  sendMessage(id: number, recipient: Recipient, data: Uint8Array | string): void {
    const operation =
      recipient.operationNumber === this.#operationNumber
        ? undefined
        : this.#store.extendPlainMessage(data);
    if (operation === undefined) {
      this.#store.addPlainMessage([
        'send',
        id,
        typeof data === 'string' ? data.toWellFormed() : data,
      ]);
      recipient.operationNumber = ++this.#operationNumber;
      this.#recipientCount = 1;
    } else {
      recipient.operationNumber = this.#operationNumber;
      this.#addRecipient(operation, id);
    }
  }

  #addRecipient(operation: MessageOperation, id: number): void {
    const omittedCount = this.#recipientsById.size - ++this.#recipientCount;
    if (omittedCount <= 1 && this.#canPublish && operation[2].length <= MAX_PUBLISHED_LENGTH) {
      operation[0] = 'publish';
      operation[1] = omittedCount === 0 ? null : this.#findOmittedId();
    } else if (Array.isArray(operation[1])) {
      operation[1].push(id);
    } else {
      operation[1] = [operation[1] as number, id];
    }
  }

  #findOmittedId(): number {
    for (const [id, { operationNumber }] of this.#recipientsById) {
      if (operationNumber !== this.#operationNumber) {
        return id;
      }
    }
    throw new Error(`no socket is omitted: recipientCount=${this.#recipientCount}`);
  }
}
