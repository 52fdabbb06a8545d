import { decodeText, type Mirror, type TenureClient } from '@tenure/client';
import { concatenateBytes, encodeCommand } from './commands.js';
import { describeError, getElement, showNotice } from './dom.js';
import { ShapeLayer } from './shape-layer.js';
import { createShapeId, encodePoints, encodeShape, type Point, type Shape } from './shapes.js';

/** A shape of this tab that may still be extended. */
export interface Draft {
  readonly id: string;
  bytes: Uint8Array;
  pendingWriteCount: number;
}

/**
 * Edits the live board and shows it. The confirmed layer is exactly the mirror. The pending layer
 * holds this tab's shapes while they have unanswered writes, so a failed write disappears.
 */
export class BoardEditor {
  readonly #client: TenureClient;
  readonly #shapes: Mirror;
  readonly #counters: Mirror;
  readonly #onWriteEvent: (latencyMillis?: number) => void;
  readonly #confirmedLayer = new ShapeLayer(getElement('#confirmed-shapes', HTMLElement));
  readonly #pendingLayer = new ShapeLayer(getElement('#pending-shapes', HTMLElement));
  readonly #erasingIds = new Set<string>();

  /** `onWriteEvent` runs when a write is queued or settled, with the latency of a confirmed one. */
  constructor(client: TenureClient, onWriteEvent: (latencyMillis?: number) => void) {
    this.#client = client;
    this.#onWriteEvent = onWriteEvent;
    this.#shapes = client.getMirror('shape/');
    this.#counters = client.getMirror('counter/');
    for (const mirror of [this.#shapes, this.#counters]) {
      mirror.on('reset', () => this.#renderAllShapes());
      mirror.on('change', ({ keys }) =>
        keys.forEach((key) => this.#renderShape(key.slice(mirror.prefix.length))),
      );
    }
  }

  addShape(shape: Shape): Draft {
    const draft = { id: createShapeId(), bytes: encodeShape(shape), pendingWriteCount: 0 };
    void this.#writeDraft(draft, encodeCommand('putShape', draft.id, draft.bytes));
    return draft;
  }

  extendStroke(draft: Draft, points: readonly Point[]): void {
    const suffix = encodePoints(points);
    draft.bytes = concatenateBytes(draft.bytes, suffix);
    void this.#writeDraft(draft, encodeCommand('appendToShape', draft.id, suffix));
  }

  eraseShapesAt(points: readonly Point[]): void {
    for (const layer of [this.#confirmedLayer, this.#pendingLayer]) {
      layer.findShapesAt(points).forEach((id) => void this.#eraseShape(id));
    }
  }

  async #eraseShape(id: string): Promise<void> {
    if (!this.#erasingIds.has(id)) {
      this.#erasingIds.add(id);
      this.#renderShape(id);
      await this.#sendCommand(encodeCommand('deleteShape', id));
      this.#erasingIds.delete(id);
      this.#renderShape(id);
    }
  }

  async voteForNote(id: string): Promise<void> {
    await this.#sendCommand(encodeCommand('incrementCounter', id));
  }

  async #writeDraft(draft: Draft, command: Uint8Array): Promise<void> {
    draft.pendingWriteCount++;
    this.#pendingLayer.setShape(draft.id, draft.bytes);
    await this.#sendCommand(command);
    if (--draft.pendingWriteCount === 0) {
      this.#pendingLayer.setShape(draft.id, undefined);
    }
  }

  async #sendCommand(command: Uint8Array): Promise<void> {
    const startMillis = performance.now();
    const answer = this.#client.send(command);
    this.#onWriteEvent();
    try {
      await answer;
      this.#onWriteEvent(performance.now() - startMillis);
    } catch (error) {
      showNotice(`An edit was not confirmed: ${describeError(error)}`);
      this.#onWriteEvent();
    }
  }

  #renderAllShapes(): void {
    this.#confirmedLayer.replaceShapes([]);
    for (const key of [...this.#shapes.entries.keys()].sort()) {
      this.#renderShape(key.slice(this.#shapes.prefix.length));
    }
  }

  #renderShape(id: string): void {
    this.#confirmedLayer.setShape(id, this.#shapes.entries.get(this.#shapes.prefix + id));
    const element = this.#confirmedLayer.getElement(id);
    element?.classList.toggle('erasing', this.#erasingIds.has(id));
    const voteButton = element?.querySelector('button');
    if (voteButton) {
      const voteCount = this.#counters.entries.get(this.#counters.prefix + id);
      voteButton.textContent = `▲ ${voteCount ? decodeText(voteCount) : 0}`;
    }
  }
}
