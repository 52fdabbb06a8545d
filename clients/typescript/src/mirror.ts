import type { MirrorPosition } from './client-frames.js';
import { Emitter } from './emitter.js';
import { LIMITS } from './limits.js';
import type { Position } from './position.js';
import type { FrameOfType, Operation } from './server-frames.js';

export interface MirrorEvents {
  /** The whole content was replaced: on the first connect, a resynchronization or a divergence. */
  reset: undefined;
  /** One committed write changed these keys. */
  change: { position: Position; keys: readonly string[] };
  /** The mirror has caught up, and follows the object from now on. */
  synced: Position;
}

/** A local copy of an object's committed entries under one prefix. It stays readable offline. */
export interface Mirror extends Emitter<MirrorEvents> {
  readonly prefix: string;
  /** Full keys, in no particular order. Callers must not modify the values. */
  readonly entries: ReadonlyMap<string, Uint8Array>;
  /** The position through which `entries` is complete; undefined until the next whole state. */
  readonly position: Position | undefined;
  readonly isSynced: boolean;
  /** Resolves when `isSynced` is true, and rejects if the client closes first. */
  waitUntilSynced(): Promise<void>;
}

/** A mirror as an offline store keeps it. */
export interface MirrorContent {
  readonly prefix: string;
  readonly position: Position;
  readonly entries: Map<string, Uint8Array>;
}

/**
 * Applies subscription frames. Invariant: `entries` is the object's state under `prefix` at
 * `position`, so a state that arrives in pieces becomes visible only with its last piece.
 */
export class MirrorState extends Emitter<MirrorEvents> implements Mirror {
  entries = new Map<string, Uint8Array>();
  position: Position | undefined;
  isSynced = false;
  /** Whether a Change for other keys proves that this mirror is complete through its position. */
  receivesEveryChange = false;
  #incomingEntries = new Map<string, Uint8Array>();
  readonly #closeSignal: AbortSignal;

  constructor(
    readonly prefix: string,
    closeSignal: AbortSignal,
  ) {
    super();
    this.#closeSignal = closeSignal;
  }

  async waitUntilSynced(): Promise<void> {
    const signal = this.#closeSignal;
    signal.throwIfAborted();
    if (!this.isSynced) {
      await new Promise<void>((resolve) => {
        const finish = () => {
          removeListener();
          signal.removeEventListener('abort', finish);
          resolve();
        };
        const removeListener = this.on('synced', finish);
        signal.addEventListener('abort', finish);
      });
      signal.throwIfAborted();
    }
  }

  applyState(frame: FrameOfType<'state'>): void {
    if (frame.first) {
      this.stopUpdates();
      this.#incomingEntries = new Map();
    }
    for (const [key, value] of frame.entries) {
      // A copy, because a view would keep the whole WebSocket message in memory.
      this.#incomingEntries.set(key, value.slice());
    }
    if (frame.last) {
      this.#replaceEntries(this.#incomingEntries, frame.position);
    }
  }

  applyChange({ position, operations }: FrameOfType<'change'>): void {
    // A connection's changes cover all of its prefixes, so another mirror's catch-up can repeat
    // writes that this one has, or skip writes that it lacks.
    if (this.position === undefined || position.sequence <= this.position.sequence) {
      return;
    }
    const keys: string[] = [];
    for (const operation of operations) {
      this.#applyOperation(operation, keys);
    }
    if (keys.length > 0 || this.receivesEveryChange) {
      this.position = position;
    }
    if (keys.length > 0) {
      this.emit('change', { position, keys });
    }
  }

  /** Returns false if the mirror awaits a state, and so cannot be synced. */
  markSynced(position: Position): boolean {
    if (this.position === undefined) {
      return false;
    }
    if (position.sequence > this.position.sequence) {
      this.position = position;
    }
    this.isSynced = this.receivesEveryChange = true;
    this.emit('synced', position);
    return true;
  }

  /** Keeps the entries readable, but ignores Changes until the next state. */
  stopUpdates(): void {
    this.markUnsynced();
    this.position = undefined;
  }

  markUnsynced(): void {
    this.isSynced = this.receivesEveryChange = false;
  }

  /** Discards the content, after the history that it came from was lost. */
  clear(): void {
    this.#replaceEntries(new Map(), undefined);
  }

  #replaceEntries(entries: Map<string, Uint8Array>, position: Position | undefined): void {
    this.entries = entries;
    this.position = position;
    this.#incomingEntries = new Map();
    this.emit('reset', undefined);
  }

  #applyOperation(operation: Operation, changedKeys: string[]): void {
    if (operation.type === 'deleteRange') {
      const { fromKey, toKey } = operation;
      for (const key of this.entries.keys()) {
        if (key >= fromKey && (toKey === '' || key < toKey)) {
          this.entries.delete(key);
          changedKeys.push(key);
        }
      }
      return;
    }
    const { key } = operation;
    if (!key.startsWith(this.prefix)) {
      return;
    }
    changedKeys.push(key);
    if (operation.type === 'put') {
      this.entries.set(key, operation.value.slice());
    } else if (operation.type === 'append') {
      this.entries.set(key, appendBytes(this.entries.get(key), operation.suffix));
    } else {
      this.entries.delete(key);
    }
  }
}

/**
 * Prepares `mirrors` for a state of `prefix`. The Changes that follow cover only that prefix, so a
 * mirror of an overlapping one would advance past the writes that they omit.
 */
export function beginState(mirrors: Iterable<MirrorState>, prefix: string): void {
  for (const mirror of mirrors) {
    mirror.receivesEveryChange = false;
    if (havePrefixOverlap(mirror.prefix, prefix)) {
      mirror.stopUpdates();
    }
  }
}

/** Returns what a Hello presents, and stops the overlapping mirrors that a store may have held. */
export function presentMirrors(mirrors: Iterable<MirrorState>): MirrorPosition[] {
  const candidates = [...mirrors].filter(({ position }) => position !== undefined);
  for (const mirror of candidates) {
    if (
      candidates.some((other) => other !== mirror && havePrefixOverlap(other.prefix, mirror.prefix))
    ) {
      mirror.stopUpdates();
    }
  }
  return candidates
    .flatMap(({ prefix, position }) => (position === undefined ? [] : [{ prefix, position }]))
    .slice(0, LIMITS.maxHelloMirrors);
}

function havePrefixOverlap(first: string, second: string): boolean {
  return first.startsWith(second) || second.startsWith(first);
}

/** Appends in amortized constant time. `value` must start at index 0 of a buffer that it owns. */
function appendBytes(value: Uint8Array | undefined, suffix: Uint8Array): Uint8Array {
  if (value === undefined) {
    return suffix.slice();
  }
  const length = value.length + suffix.length;
  const hasCapacity = length <= value.buffer.byteLength;
  const appended = new Uint8Array(
    hasCapacity ? value.buffer : new ArrayBuffer(length * 2),
    0,
    length,
  );
  if (!hasCapacity) {
    appended.set(value);
  }
  appended.set(suffix, value.length);
  return appended;
}
