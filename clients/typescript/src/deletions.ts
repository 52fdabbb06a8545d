// What this browser knows about deleted objects. The objects that have had one name differ in their
// generation, which is the `deletedEpoch` of their Welcome. The record is in localStorage, because
// it must be written before a listener of `object_deleted` can unload the page. IndexedDB has
// it too, because localStorage may refuse it, or lose it in a browser crash.
import { parsePartition, readValue, type Tables } from './indexed-db.js';
import { listKeySuffixes, readItem, writeItem } from './local-storage.js';

const KEY_PREFIX = 'tenure-client/deleted/';

export const DELETION_CAUSE = { code: 'object_deleted', message: 'the object was deleted' };

interface Deletion {
  /** This generation and all lower ones are deleted. -1 if the client had none. */
  readonly generation: number;
  /** When a client last received `object_deleted`, as `Date.now()`. */
  readonly timeMillis: number;
  /** Whether a later Welcome has lowered `generation`. */
  readonly isLowered?: boolean;
}

const NO_DELETION: Deletion = { generation: -1, timeMillis: -1 };

/** The records that this page has written, or has read from IndexedDB, by key. */
const knownDeletions = new Map<string, Deletion>();
/** The keys of those that IndexedDB lacks. */
const unsavedKeys = new Set<string>();

export function recordDeletion(partition: string, generation = -1): void {
  writeDeletion(partition, {
    generation: Math.max(generation, readDeletion(partition).generation),
    timeMillis: Date.now(),
  });
}

/**
 * Call this with a Hello, and the result with its Welcome. A cluster that is recovered from a backup
 * can serve a deleted generation again, but a Welcome that may precede the deletion does not show that.
 */
export function prepareWelcome(partition: string): (generation: number | undefined) => void {
  const deletion = readDeletion(partition);
  return (generation = Infinity) => {
    if (
      isDeleted(partition, generation) &&
      readDeletion(partition).timeMillis === deletion.timeMillis
    ) {
      writeDeletion(partition, { ...deletion, generation: generation - 1, isLowered: true });
    }
  };
}

export function isDeleted(partition: string, generation: number | undefined): boolean {
  return generation !== undefined && generation <= readDeletion(partition).generation;
}

/** Whether data of that time may belong to a deleted object. */
export function precedesDeletion(partition: string, timeMillis: number): boolean {
  return timeMillis <= readDeletion(partition).timeMillis;
}

export function hasDeletions(): boolean {
  return knownDeletions.size + listKeySuffixes(KEY_PREFIX).length > 0;
}

export function hasUnsavedDeletion(partition: string): boolean {
  return unsavedKeys.has(formatKey(partition));
}

/** Reads the record that localStorage may lack. */
export async function loadDeletion(tables: Tables, partition: string): Promise<void> {
  const key = formatKey(partition);
  const stored = await readValue<Deletion>(tables.queues, key);
  if (stored !== undefined) {
    knownDeletions.set(key, mergeDeletions(stored, knownDeletions.get(key)));
  }
}

export async function saveDeletion(tables: Tables, partition: string): Promise<void> {
  await loadDeletion(tables, partition);
  const key = formatKey(partition);
  const deletion = knownDeletions.get(key);
  tables.queues.put(deletion, key);
  tables.queues.transaction.addEventListener(
    'complete',
    () => knownDeletions.get(key) === deletion && unsavedKeys.delete(key),
  );
}

function readDeletion(partition: string): Deletion {
  const key = formatKey(partition);
  const text = readItem(key);
  const stored = text === undefined ? NO_DELETION : (JSON.parse(text) as Deletion);
  return mergeDeletions(stored, knownDeletions.get(key));
}

function mergeDeletions(first: Deletion, second = NO_DELETION): Deletion {
  const [earlier, later] = [first, second].sort(
    (left, right) =>
      left.timeMillis - right.timeMillis ||
      Number(left.isLowered ?? false) - Number(right.isLowered ?? false) ||
      right.generation - left.generation,
  ) as [Deletion, Deletion];
  return later.isLowered
    ? later
    : { ...later, generation: Math.max(earlier.generation, later.generation) };
}

function writeDeletion(partition: string, deletion: Deletion): void {
  const key = formatKey(partition);
  writeItem(key, JSON.stringify(deletion));
  knownDeletions.set(key, deletion);
  unsavedKeys.add(key);
}

/** All principals share the key. */
function formatKey(partition: string): string {
  const { type, name } = parsePartition(partition);
  return `${KEY_PREFIX}${type}/${name}`;
}
