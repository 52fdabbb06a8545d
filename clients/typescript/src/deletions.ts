// What this browser knows about deleted objects. The objects that have had one name differ in their
// generation, which is the `deletedEpoch` of their Welcome. The record is in localStorage, because
// it must be written before a listener of `object_deleted` can unload the page.
import { parsePartition } from './indexed-db.js';
import { listKeySuffixes, readItem, writeItem } from './local-storage.js';

const KEY_PREFIX = 'tenure-client/deleted/';

export const DELETION_CAUSE = { code: 'object_deleted', message: 'the object was deleted' };

interface Deletion {
  /** This generation and all lower ones are deleted. -1 if the client had none. */
  readonly generation: number;
  /** When a client last received `object_deleted`, as `Date.now()`. */
  readonly timeMillis: number;
}

/** The records that localStorage has refused, by key. */
const unsavedDeletions = new Map<string, string>();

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
      writeDeletion(partition, { ...deletion, generation: generation - 1 });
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
  return unsavedDeletions.size + listKeySuffixes(KEY_PREFIX).length > 0;
}

function readDeletion(partition: string): Deletion {
  const key = formatKey(partition);
  const text = unsavedDeletions.get(key) ?? readItem(key);
  return text === undefined ? { generation: -1, timeMillis: -1 } : (JSON.parse(text) as Deletion);
}

function writeDeletion(partition: string, deletion: Deletion): void {
  const [key, text] = [formatKey(partition), JSON.stringify(deletion)];
  unsavedDeletions.delete(key);
  if (!writeItem(key, text)) {
    writeItem(key, undefined);
    unsavedDeletions.set(key, text);
  }
}

/** All principals share the key. */
function formatKey(partition: string): string {
  const { type, name } = parsePartition(partition);
  return `${KEY_PREFIX}${type}/${name}`;
}
