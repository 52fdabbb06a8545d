// The order of stored writes. A client's predecessors are the queues that its page knew to be ended
// when the client was created. Its own queue is neither sent nor adopted while a predecessor is
// pending in another client. An adopted queue never waits, so clients cannot wait for each other.
import type { Database, Tables } from './indexed-db.js';
import { listHeldLocks, type QueueLocks } from './queue-locks.js';
import {
  readQueueHeaders,
  readQueueRecord,
  type QueueHeader,
  type QueueRecord,
} from './queue-records.js';

/** The client ids of the queues that this page knows to be ended, by partition. */
const endedIdsByPartition = new Map<string, Set<string>>();

/** Finds, locks and reads the queues of ended clients for one store. */
export class EndedQueues {
  readonly #partition: string;
  readonly #database: Database;
  readonly #locks: QueueLocks;
  readonly #endedIds: Set<string>;
  /** As of the last {@link takeRecords}. */
  #headers: QueueHeader[] = [];

  constructor(partition: string, database: Database, locks: QueueLocks) {
    this.#partition = partition;
    this.#database = database;
    this.#locks = locks;
    this.#endedIds = endedIdsByPartition.get(partition) ?? new Set();
    endedIdsByPartition.set(partition, this.#endedIds);
  }

  listEndedIds(): string[] {
    return [...this.#endedIds];
  }

  addEndedIds(clientIds: readonly string[]): void {
    clientIds.forEach((clientId) => this.#endedIds.add(clientId));
  }

  /** Forgets those of `clientIds` that are not stored. Their last saves must precede the last read. */
  pruneEndedIds(clientIds: readonly string[]): void {
    clientIds.filter((id) => !this.isStored(id)).forEach((id) => this.#endedIds.delete(id));
  }

  isStored(clientId: string): boolean {
    return this.#headers.some((header) => header.clientId === clientId);
  }

  isPending(clientId: string): boolean {
    return this.#headers.some((header) => header.clientId === clientId && !header.holdCause);
  }

  /** Locks and reads the ended queues that may follow the queues `ownedIds`, oldest first. */
  async takeRecords(
    method: 'acquireIfFree' | 'acquireAfterReload',
    ownedIds: readonly string[] | 'ignoreOrder',
  ): Promise<QueueRecord[]> {
    const headers = await this.#database.runTransaction('readonly', (tables) =>
      this.#readHeaders(tables),
    );
    const lockNames = [...new Set(headers.map(({ lockName }) => lockName))];
    const acquiredNames: string[] = [];
    const isEnded = ({ lockName }: QueueHeader) => acquiredNames.includes(lockName);
    const acquireLock = async (name: string) => {
      if (await this.#locks[method](name)) {
        const markerNames = headers
          .filter(({ lockName }) => lockName === name)
          .map(formatMarkerName);
        acquiredNames.push(...markerNames, name);
        await Promise.all(markerNames.map((markerName) => this.#locks.acquireIfFree(markerName)));
      }
    };
    let records: QueueRecord[] = [];
    try {
      // Another page may take or release a queue during the wait for its lock.
      await this.#readMarkers();
      await Promise.all(lockNames.map(acquireLock));
      await this.#readMarkers();
      if (acquiredNames.length > 0) {
        records = await this.#database.runTransaction('readonly', async (tables) => {
          const ended = (await this.#readHeaders(tables)).filter(isEnded);
          this.addEndedIds(ended.map(({ clientId }) => clientId));
          return Promise.all(
            (ownedIds === 'ignoreOrder' ? ended : this.#selectAdoptable(ended, ownedIds))
              .sort((left, right) => left.createdAtMillis - right.createdAtMillis)
              .map((header) => readQueueRecord(tables, this.#partition, header)),
          );
        });
      }
      return records;
    } finally {
      const keptNames = listLockNames(records);
      this.#locks.releaseLocks(acquiredNames.filter((name) => !keptNames.includes(name)));
    }
  }

  /** Makes `records` writes of a running tab, for which the clients of other tabs do not wait. */
  releaseMarkers(records: readonly QueueRecord[]): void {
    this.#locks.releaseLocks(records.map(({ header }) => formatMarkerName(header)));
  }

  async #readHeaders(tables: Tables): Promise<QueueHeader[]> {
    return (this.#headers = await readQueueHeaders(tables, this.#partition));
  }

  async #readMarkers(): Promise<void> {
    if (this.#headers.length > 0) {
      const heldNames = await listHeldLocks();
      const marked = this.#headers.filter((header) => heldNames.includes(formatMarkerName(header)));
      this.addEndedIds(marked.map(({ clientId }) => clientId));
    }
  }

  /** The queues of one lock are adopted together, or not at all. */
  #selectAdoptable(headers: QueueHeader[], ownedIds: readonly string[]): QueueHeader[] {
    const availableIds = [...ownedIds, ...headers.map(({ clientId }) => clientId)];
    const blocked = headers.find(({ predecessorIds }) =>
      predecessorIds?.some((id) => this.isPending(id) && !availableIds.includes(id)),
    );
    const others = headers.filter(({ lockName }) => lockName !== blocked?.lockName);
    return blocked === undefined ? headers : this.#selectAdoptable(others, ownedIds);
  }
}

/** Returns the locks that the holder of `records` has. */
export function listLockNames(records: readonly QueueRecord[]): string[] {
  return records.flatMap(({ header }) => [formatMarkerName(header), header.lockName]);
}

/** This lock shows other pages that the queue's own lock is not held by its author. */
function formatMarkerName({ clientId }: QueueHeader): string {
  return `tenure-client/ended/${clientId}`;
}
