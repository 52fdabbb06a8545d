// A client that could not read the store at its `open` sends without waiting for its predecessors.
// It records that in localStorage, so that no page sends their older writes after its own.
import { readItem, writeItem } from './local-storage.js';

const KEY_PREFIX = 'tenure-client/overtaken/';

export const OVERTAKEN_CAUSE = {
  code: 'store_failed',
  message: 'later writes were sent while the store could not be read',
};

interface Overtaking {
  /** That of the failed `open`, as `Date.now()`. */
  readonly timeMillis: number;
  /** The client ids of the earlier queues that the page had in memory, and has kept in order. */
  readonly knownIds: readonly string[];
}

export function recordOvertaking(partition: string, { timeMillis, knownIds }: Overtaking): void {
  const lastMillis = Math.max(timeMillis, readOvertaking(partition).timeMillis);
  writeItem(KEY_PREFIX + partition, JSON.stringify({ timeMillis: lastMillis, knownIds }));
}

export function isOvertaken(partition: string, clientId: string, createdAtMillis: number): boolean {
  const { timeMillis, knownIds } = readOvertaking(partition);
  return createdAtMillis < timeMillis && !knownIds.includes(clientId);
}

function readOvertaking(partition: string): Overtaking {
  const text = readItem(KEY_PREFIX + partition);
  return text === undefined ? { timeMillis: 0, knownIds: [] } : (JSON.parse(text) as Overtaking);
}
