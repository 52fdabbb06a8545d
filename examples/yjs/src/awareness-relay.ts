import { createDecoder, readVarUint } from 'lib0/decoding';
import {
  applyAwarenessUpdate,
  Awareness,
  encodeAwarenessUpdate,
  removeAwarenessStates,
} from 'y-protocols/awareness';
import { Doc } from 'yjs';
import { AWARENESS_MESSAGE, encodeMessage, sendIfOpen } from './messages.js';

type AwarenessChange = Record<'added' | 'updated' | 'removed', number[]>;

/**
 * Relays awareness states. They are kept in memory only, because clients renew them every 15 s.
 *
 * Invariant: a state belongs to the socket that sent it in its handshake, or else to the one that
 * announced it first. Clients repeat every state that they receive, also from another tab before
 * that tab's socket has opened.
 */
export class AwarenessRelay {
  readonly #awareness = new Awareness(new Doc());
  readonly #sockets = new Set<WebSocket>();
  /** Sockets that have sent neither a state nor a document update. */
  readonly #handshakingSockets = new Set<WebSocket>();
  readonly #ownersByClient = new Map<number, unknown>();

  constructor() {
    this.#awareness.setLocalState(null);
    this.#awareness.on(
      'update',
      ({ added, updated, removed }: AwarenessChange, origin: unknown) => {
        for (const client of [...added, ...updated]) {
          this.#ownersByClient.set(client, this.#ownersByClient.get(client) ?? origin);
        }
        // The sender gets it too: y-websocket reconnects after 30 s without a message.
        this.#sendStates(this.#sockets, [...added, ...updated, ...removed]);
      },
    );
  }

  addSocket(socket: WebSocket): void {
    this.#sockets.add(socket);
    this.#handshakingSockets.add(socket);
    this.sendAllStates(socket);
  }

  /** A client sends its own state before it answers the state vector, and repeats others after. */
  finishHandshake(socket: WebSocket): void {
    this.#handshakingSockets.delete(socket);
  }

  applyUpdate(sender: WebSocket, update: Uint8Array): void {
    applyAwarenessUpdate(this.#awareness, update, sender);
    const decoder = createDecoder(update);
    if (this.#handshakingSockets.delete(sender) && readVarUint(decoder) > 0) {
      const client = readVarUint(decoder);
      this.#ownersByClient.set(client, sender);
      // A client that has reconnected answers its own removal with a newer clock.
      if (this.#awareness.meta.has(client) && !this.#awareness.states.has(client)) {
        this.#sendStates([sender], [client]);
      }
    }
  }

  sendAllStates(receiver: WebSocket): void {
    this.#awareness.states.forEach((_state, client) => this.#sendStates([receiver], [client]));
  }

  /** After the last socket, the relay stops the timer that keeps its object in memory. */
  removeSocket(socket: WebSocket): 'running' | 'stopped' {
    this.#sockets.delete(socket);
    this.finishHandshake(socket);
    const clients = [...this.#ownersByClient]
      .filter(([, owner]) => owner === socket)
      .map(([id]) => id);
    clients.forEach((client) => this.#ownersByClient.delete(client));
    removeAwarenessStates(this.#awareness, clients, socket);
    if (this.#sockets.size > 0) {
      return 'running';
    }
    this.#awareness.destroy();
    return 'stopped';
  }

  #sendStates(receivers: Iterable<WebSocket>, clients: number[]): void {
    const message = encodeMessage(
      [AWARENESS_MESSAGE],
      encodeAwarenessUpdate(this.#awareness, clients),
    );
    for (const receiver of receivers) {
      sendIfOpen(receiver, message);
    }
  }
}
