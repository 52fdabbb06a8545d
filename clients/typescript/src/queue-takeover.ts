// A frozen page keeps its Web Locks, so another page takes over its ended clients' pending queues by
// moving them to new locks. A row records each move. It outlives the queue, so that the frozen
// page's next save finds it.
import { readValue, type Tables } from './indexed-db.js';
import { createLockName } from './queue-locks.js';
import { readQueueHeaders } from './queue-records.js';

/** Gives the pending queues of each of `lockNames` a new lock, which is free. */
export async function moveQueues(
  tables: Tables,
  partition: string,
  lockNames: readonly string[],
): Promise<void> {
  const newNames = new Map(lockNames.map((name) => [name, createLockName()]));
  for (const header of await readQueueHeaders(tables, partition)) {
    const lockName = newNames.get(header.lockName);
    if (lockName !== undefined && header.holdCause === undefined) {
      tables.queues.put({ ...header, lockName }, [partition, header.clientId]);
      writeMovedLockName(tables, header.clientId, lockName);
    }
  }
}

export function writeMovedLockName(tables: Tables, clientId: string, lockName: string): void {
  tables.queues.put(lockName, formatMoveKey(clientId));
}

/** Returns the lock to which the queue was last moved, if any. */
export function readMovedLockName(tables: Tables, clientId: string): Promise<string | undefined> {
  return readValue<string>(tables.queues, formatMoveKey(clientId));
}

function formatMoveKey(clientId: string): string {
  return `moved/${clientId}`;
}
