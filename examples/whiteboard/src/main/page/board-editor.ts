import {
  decodeText,
  RejectedError,
  TenureError,
  type HeldWrite,
  type Mirror,
  type TenureClient,
} from '@tenure/client';
import { concatenateBytes, decodeCommand, encodeCommand, OPERATIONS } from './commands.js';
import { describeError, getElement, showNotice } from './dom.js';
import { joinBounds, selectVisibleAreas, type Bounds, type HitArea } from './hit-test.js';
import { ShapeLayer } from './shape-layer.js';
import {
  createShapeId,
  decodePoints,
  encodePoints,
  encodeShape,
  getStackingLevel,
  type Point,
  type Shape,
} from './shapes.js';

/** Sorts above the id of every shape that the page creates. */
const PREVIEW_ID = '~preview';
/** For the rest of a lost stroke that another page has started. */
const DEFAULT_STROKE_STYLE = { color: '#1f2937', width: 5 };

/** Each change puts a missing shape back, or erases one if it has no `bytes`. */
export type ShapeChanges = readonly {
  readonly id: string;
  readonly bytes?: Uint8Array | undefined;
}[];

/** A shape as it will be when this tab's writes to it are applied. */
interface Draft {
  /** Undefined if it is being erased. */
  bytes: Uint8Array | undefined;
  pendingWriteCount: number;
}

/**
 * Edits the live board and shows it. The confirmed layer is exactly the mirror. The pending layer
 * holds this tab's shapes while they have unanswered writes, so a failed write disappears.
 */
export class BoardEditor {
  onShapesChange: (() => void) | undefined;
  onWriteQueued: (() => void) | undefined;
  /** Receives the edits of a gesture that outlasts the client, which queues nothing then. */
  onEditAfterClose: ((commands: readonly Uint8Array[]) => void) | undefined;
  readonly #client: TenureClient;
  readonly #shapes: Mirror;
  readonly #counters: Mirror;
  readonly #onWriteEvent: (latencyMillis?: number) => void;
  readonly #confirmedLayer = new ShapeLayer(getElement('#confirmed-shapes', HTMLElement));
  readonly #pendingLayer = new ShapeLayer(getElement('#pending-shapes', HTMLElement));
  readonly #drafts = new Map<string, Draft>();
  /** This tab's unanswered votes, by note. */
  readonly #pendingVoteCounts = new Map<string, number>();
  /** The shapes that this tab has added, without those whose writes were held or may be lost. */
  readonly #extendableIds = new Set<string>();
  /** Those of the strokes that this tab has added, by id. */
  readonly #strokeStyles = new Map<string, typeof DEFAULT_STROKE_STYLE>();
  #divergenceCount = 0;
  #markedIds = new Set<string>();
  #topLevel = 0;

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
    this.#renderAllShapes();
    client
      .listPendingPayloads()
      .forEach((command, index) => void this.#showWrite(command, client.resumedWrites[index]));
    client.on('adopted', (writes) =>
      writes.forEach(({ payload, answer }) => void this.#showWrite(payload, answer)),
    );
    client.on('diverged', () => {
      this.#divergenceCount++;
      this.#extendableIds.clear();
    });
  }

  get isClosed(): boolean {
    return this.#client.status === 'closed';
  }

  /** Increases when shapes vanish that nobody has erased: at a divergence, and at the close. */
  get clearCount(): number {
    return this.#divergenceCount + (this.isClosed ? 1 : 0);
  }

  /** Returns undefined for an empty board. */
  computeBounds(): Bounds | undefined {
    return joinBounds([...this.#confirmedLayer.listBounds(), ...this.#pendingLayer.listBounds()]);
  }

  /** Puts `shape` above all shapes that this tab has seen, and returns its id. */
  addShape(shape: Shape): string {
    const id = createShapeId(this.#topLevel + 1);
    this.#extendableIds.add(id);
    if (shape.kind === 'stroke') {
      this.#strokeStyles.set(id, { color: shape.color, width: shape.width });
    }
    this.#sendCommand(encodeCommand('putShape', id, encodeShape(shape)));
    return id;
  }

  /** False if the board may lack earlier points of the stroke, which later ones must not pass. */
  canExtendStroke(id: string): boolean {
    return this.#extendableIds.has(id);
  }

  /** Does nothing if the stroke is known to be erased. A closed client may have no mirror. */
  extendStroke(id: string, points: readonly Point[]): void {
    if (this.isClosed || this.#getDraft(id).bytes !== undefined) {
      this.#sendCommand(encodeCommand('extendShape', id, encodePoints(points)));
    }
  }

  /** Shows `shape` in this tab without a write, in place of the previous preview. */
  showPreview(shape: Shape | undefined): void {
    this.#pendingLayer.setShape(PREVIEW_ID, shape && encodeShape(shape));
  }

  /** Returns the shapes that contain one of `points` where no note covers them. `margin` widens strokes. */
  findVisibleShapesAt(points: readonly Point[], margin: number): [id: string, area: HitArea][] {
    const layers = [this.#confirmedLayer, this.#pendingLayer];
    return selectVisibleAreas(
      layers
        .flatMap((layer) => layer.findShapesAt(points, margin))
        .filter(([id]) => id !== PREVIEW_ID),
      points,
      margin,
    );
  }

  /** Fades the shapes `ids`, in place of those that were marked before. */
  markShapes(ids: Iterable<string>): void {
    const previousIds = this.#markedIds;
    this.#markedIds = new Set(ids);
    for (const id of [...previousIds, ...this.#markedIds]) {
      this.#renderFading(id);
    }
  }

  /** Skips the changes that are known to have no effect. Returns those that revert the others. */
  applyChanges(changes: ShapeChanges): ShapeChanges {
    const commands: Uint8Array[] = [];
    const reversal = changes.flatMap(({ id, bytes }) => {
      const currentBytes = this.#getDraft(id).bytes;
      const hasEffect = (bytes === undefined) !== (currentBytes === undefined);
      // Only a synced mirror can show that a shape is erased.
      const isKnown = this.#drafts.has(id) || this.#shapes.isSynced;
      if (hasEffect || (bytes === undefined && !isKnown)) {
        commands.push(encodeCommand(bytes ? 'putShape' : 'deleteShape', id, bytes));
      }
      return hasEffect ? { id, bytes: currentBytes } : [];
    });
    this.#sendCommands(commands);
    return reversal;
  }

  voteForNote(id: string): void {
    this.#sendCommand(encodeCommand('incrementCounter', id));
  }

  /** Waits for the board, which shows whether a stroke's start is lost. Rejects if the client closes. */
  async resendEdits(selectedWrites: readonly HeldWrite[]): Promise<void> {
    await this.#shapes.waitUntilSynced();
    const heldWrites = new Set(this.#client.listHeldWrites());
    let writes = selectedWrites.filter((write) => heldWrites.has(write));
    for (const [lostId, command] of this.#encodeReplacementStrokes(writes)) {
      const isReplaced = ({ payload }: HeldWrite) => decodeCommand(payload).id === lostId;
      const { pendingWriteCount } = this.#client;
      this.#sendCommand(command);
      // The points stay held if a full queue has refused their replacement.
      if (this.#client.pendingWriteCount > pendingWriteCount) {
        this.#client.discardHeldWrites(writes.filter(isReplaced));
      }
      writes = writes.filter((write) => !isReplaced(write));
    }
    const answers = this.#client.resendHeldWrites(writes);
    writes.forEach(({ payload }, index) => void this.#showWrite(payload, answers[index]));
  }

  /** Each command adds the held points of a stroke whose start the board has lost as a new stroke. */
  #encodeReplacementStrokes(writes: readonly HeldWrite[]): [lostId: string, command: Uint8Array][] {
    const pointsById = new Map<string, Point[]>();
    // The shapes that a held write puts, replaces or erases.
    const excludedIds = new Set<string>();
    for (const { payload, error } of writes) {
      const { operationCode, id, body } = decodeCommand(payload);
      if (operationCode !== OPERATIONS.extendShape) {
        excludedIds.add(id);
      } else if (error.code === 'history_diverged') {
        pointsById.set(id, [...(pointsById.get(id) ?? []), ...decodePoints(body)]);
      }
    }
    return [...pointsById]
      .filter(([id]) => !excludedIds.has(id) && this.#getDraft(id).bytes === undefined)
      .map(([id, points]) => {
        const style = this.#strokeStyles.get(id) ?? DEFAULT_STROKE_STYLE;
        const stroke = encodeShape({ kind: 'stroke', ...style, points });
        // `#topLevel` is 0 until the board has loaded.
        const level = Math.max(this.#topLevel, getStackingLevel(id)) + 1;
        return [id, encodeCommand('putShape', createShapeId(level), stroke)];
      });
  }

  #sendCommand(command: Uint8Array): void {
    this.#sendCommands([command]);
  }

  #sendCommands(commands: readonly Uint8Array[]): void {
    if (!this.isClosed) {
      for (const command of commands) {
        void this.#showWrite(command, this.#client.send(command));
        this.onWriteQueued?.();
      }
    } else if (commands.length > 0) {
      this.onEditAfterClose?.(commands);
    }
  }

  /** Shows the effect of `command` until it has its answer. */
  async #showWrite(command: Uint8Array, answer: Promise<unknown> | undefined): Promise<void> {
    const startMillis = performance.now();
    const { operationCode, id, body } = decodeCommand(command);
    const draft = this.#getDraft(id);
    if (
      operationCode !== OPERATIONS.incrementCounter &&
      operationCode !== OPERATIONS.replaceMissingShape
    ) {
      draft.bytes = applyOperation(draft.bytes, operationCode, body);
      this.#drafts.set(id, draft);
    }
    const voteCount = operationCode === OPERATIONS.incrementCounter ? 1 : 0;
    this.#addPendingVotes(id, voteCount);
    draft.pendingWriteCount++;
    this.#renderShape(id);
    this.#onWriteEvent();
    try {
      await answer;
      this.#onWriteEvent(performance.now() - startMillis);
    } catch (error) {
      if (isNotFound(error)) {
        draft.bytes = undefined;
      } else if (!isKeptByClient(error)) {
        showNotice(`An edit was not confirmed: ${describeError(error)}`);
      } else if (!this.isClosed) {
        this.#extendableIds.delete(id);
      }
      this.#onWriteEvent();
    }
    this.#addPendingVotes(id, -voteCount);
    if (--draft.pendingWriteCount === 0 && this.#drafts.get(id) === draft) {
      this.#drafts.delete(id);
      this.#renderShape(id);
    } else if (voteCount > 0) {
      this.#renderShape(id);
    }
  }

  #addPendingVotes(id: string, addedCount: number): void {
    const count = (this.#pendingVoteCounts.get(id) ?? 0) + addedCount;
    if (count > 0) {
      this.#pendingVoteCounts.set(id, count);
    } else {
      this.#pendingVoteCounts.delete(id);
    }
  }

  #getDraft(id: string): Draft {
    const bytes = this.#shapes.entries.get(this.#shapes.prefix + id);
    return this.#drafts.get(id) ?? { bytes, pendingWriteCount: 0 };
  }

  #renderAllShapes(): void {
    this.#confirmedLayer.replaceShapes([]);
    for (const key of [...this.#shapes.entries.keys()].sort()) {
      this.#renderShape(key.slice(this.#shapes.prefix.length));
    }
  }

  #renderShape(id: string): void {
    const draft = this.#drafts.get(id);
    this.#topLevel = Math.max(this.#topLevel, getStackingLevel(id));
    this.#pendingLayer.setShape(id, draft?.bytes);
    this.#confirmedLayer.setShape(id, this.#shapes.entries.get(this.#shapes.prefix + id));
    this.#renderFading(id);
    const voteButton = this.#confirmedLayer.getElement(id)?.querySelector('button');
    if (voteButton) {
      const voteCount = this.#counters.entries.get(this.#counters.prefix + id);
      const pendingCount = this.#pendingVoteCounts.get(id);
      const pendingText = pendingCount === undefined ? '' : ` (+${pendingCount} pending)`;
      voteButton.textContent = `▲ ${voteCount ? decodeText(voteCount) : 0}${pendingText}`;
    }
    this.onShapesChange?.();
  }

  #renderFading(id: string): void {
    const isFaded = this.#markedIds.has(id) || this.#getDraft(id).bytes === undefined;
    for (const layer of [this.#confirmedLayer, this.#pendingLayer]) {
      layer.getElement(id)?.classList.toggle('erasing', isFaded);
    }
  }
}

function isNotFound(error: unknown): boolean {
  return error instanceof RejectedError && error.code === 'not_found';
}

/** Whether a write that failed with `error` is held or stored, which the page shows elsewhere. */
function isKeptByClient(error: unknown): boolean {
  return (
    error instanceof TenureError &&
    !(error instanceof RejectedError) &&
    !['too_large', 'queue_full'].includes(error.code)
  );
}

function applyOperation(
  bytes: Draft['bytes'],
  operationCode: number,
  body: Uint8Array,
): Draft['bytes'] {
  switch (operationCode) {
    case OPERATIONS.putShape:
      return body;
    case OPERATIONS.extendShape:
      return bytes && concatenateBytes(bytes, body);
    default:
      return undefined;
  }
}
