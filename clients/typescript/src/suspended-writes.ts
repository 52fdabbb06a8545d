import { parseWithPayloads, stringifyWithPayloads } from './payload-json.js';
import type { Position } from './position.js';
import type { QueueState } from './write-queue.js';

/** Version 3 adds held queues, which an earlier reader would send. */
const FORMAT_VERSION = 3;

export interface SuspendedWrites {
  /** The object, as `TYPE/NAME`. */
  readonly objectId: string;
  readonly position: Position;
  /** In the order in which they are sent. */
  readonly queues: readonly QueueState[];
}

export function encodeSuspendedWrites(state: SuspendedWrites): string {
  return stringifyWithPayloads({ version: FORMAT_VERSION, state });
}

/** Throws if `text` is not the result of `suspend()` on a client of the object `objectId`. */
export function decodeSuspendedWrites(text: string, objectId: string): SuspendedWrites {
  const { version, state } = parseWithPayloads(text) as {
    version?: number;
    state: SuspendedWrites;
  };

  if (version !== 1 && version !== 2 && version !== FORMAT_VERSION) {
    throw new TypeError(`resume has format version ${version}, expected 1 to ${FORMAT_VERSION}`);
  }
  if (state.objectId !== objectId) {
    throw new TypeError(`resume holds writes to ${state.objectId}, not to ${objectId}`);
  }
  // In version 1, the fields of the only queue are in `state` itself.
  const queue = { ...(state as SuspendedWrites & QueueState), position: undefined };
  return version === 1 ? { ...state, queues: [queue] } : state;
}
