/** An instance's `tenure.v1` sockets. The node confirms, deduplicates and resumes them. */
import { copyBytes } from '../conversions.js';
import {
  checkSize,
  MAX_PAYLOAD_BYTES,
  MAX_PRESENCE_BYTES,
  MAX_SUBSCRIPTION_COUNT,
  normalizeKey,
} from '../limits.js';
import type { Operation, Principal, WireSocket } from '../protocol.js';
import { RefusedError } from '../refused-error.js';
import { checkCloseFrame, decodeAttachment, encodeAttachment } from '../web/web-socket.js';
import { normalizeTags, type ConnectionOwner } from './plain-sockets.js';

export function copyPayload(
  subject: string,
  data: unknown,
  maxBytes = MAX_PAYLOAD_BYTES,
): Uint8Array {
  const bytes = copyBytes(data);
  checkSize(subject, bytes, maxBytes);
  return bytes;
}

interface ConnectionState {
  readonly tags: readonly string[];
  readonly prefixes: readonly string[];
  readonly attachment: Uint8Array;
  readonly isOpen: boolean;
}

export class Connection {
  readonly id: number;
  /** A refreshed token can change its claims. */
  principal: Principal;
  readonly path: string;
  readonly query: URLSearchParams;
  readonly #owner: ConnectionOwner;
  readonly #openOrder: readonly [epoch: number, number: number];
  #state: ConnectionState;

  constructor(owner: ConnectionOwner, socket: WireSocket, attachment: Uint8Array) {
    this.#owner = owner;
    this.#openOrder = socket.openOrder ?? [0, 0];
    this.id = socket.id;
    this.principal = socket.principal;
    this.path = socket.path;
    this.query = new URLSearchParams(socket.query);
    this.#state = { tags: socket.tags, prefixes: socket.prefixes ?? [], attachment, isOpen: true };
  }

  /** Sorts the oldest first, in whatever order the connections have resumed. */
  static compareAges(left: Connection, right: Connection): number {
    return left.#openOrder[0] - right.#openOrder[0] || left.#openOrder[1] - right.#openOrder[1];
  }

  static markClosed(connection: Connection): void {
    connection.#state = { ...connection.#state, isOpen: false };
  }

  get isOpen(): boolean {
    return this.#state.isOpen;
  }

  get tags(): string[] {
    return [...this.#state.tags];
  }

  send(data: unknown): void {
    this.#apply(['send', this.id, copyPayload('the message', data)]);
  }

  close(code = 1000, reason = ''): void {
    checkCloseFrame(code, reason);
    this.#apply(['close', this.id, code, reason.toWellFormed()], { isOpen: false });
  }

  subscribe(prefix: string): void {
    if (prefix === '' || prefix.startsWith('\0')) {
      throw new TypeError(
        'a prefix must not be empty or start with U+0000, which reserved keys do',
      );
    }
    const added = normalizeKey('the prefix', prefix);
    const others = this.#state.prefixes.filter((other) => other !== added);
    const overlapping = others.find((other) => other.startsWith(added) || added.startsWith(other));
    if (overlapping !== undefined) {
      throw new TypeError(`the prefix "${added}" overlaps the subscription to "${overlapping}"`);
    } else if (others.length >= MAX_SUBSCRIPTION_COUNT) {
      const message = `a connection has at most ${MAX_SUBSCRIPTION_COUNT} subscriptions`;
      throw new RefusedError('limit_exceeded', message);
    }
    this.#apply(['subscribe', this.id, added], { prefixes: [...others, added] });
  }

  unsubscribe(prefix: string): void {
    const removed = normalizeKey('the prefix', prefix);
    const prefixes = this.#state.prefixes.filter((other) => other !== removed);
    this.#apply(['unsubscribe', this.id, removed], { prefixes });
  }

  setTags(newTags: readonly string[]): void {
    const tags = normalizeTags(newTags);
    this.#apply(['tags', this.id, tags], { tags });
  }

  serializeAttachment(value: unknown): void {
    const attachment = encodeAttachment(value);
    this.#apply(['attachment', this.id, attachment], { attachment });
  }

  deserializeAttachment(): unknown {
    return decodeAttachment(this.#state.attachment);
  }

  setPresence(info: unknown): void {
    this.#apply(['presence', this.id, copyPayload('the presence', info, MAX_PRESENCE_BYTES)]);
  }

  setEphemeralAllowed(isAllowed: boolean): void {
    this.#apply(['ephemeral', this.id, isAllowed]);
  }

  #apply(operation: Operation, change?: Partial<ConnectionState>): void {
    const oldState = this.#state;
    if (oldState.isOpen) {
      this.#owner.emitOperation(operation);
      if (change !== undefined) {
        this.#state = { ...oldState, ...change };
        this.#owner.addUndoAction(() => (this.#state = oldState));
      }
    }
  }
}
