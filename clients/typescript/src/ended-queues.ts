// The order of stored writes. A client's predecessors are the queues that its page knew to be ended
// when the client was created. Its own queue is neither sent nor adopted while a predecessor is
// pending in another client. An adopted queue never waits, so clients cannot wait for each other.
// A page forgets a queue when it sees that another page has resumed it, unless it has had it itself.
import type { Database, Tables } from './indexed-db.js';
import { listHeldLocks, type QueueLocks } from './queue-locks.js';
import {
  readQueueHeaders,
  readQueueRecord,
  type QueueHeader,
  type QueueRecord,
} from './queue-records.js';

const MARKER_POLL = { count: 10, intervalMillis: 50 };

/** `local`: a client of this page has resumed the queue, or was closed with it. */
type QueueOrigin = 'local' | 'foreign';

/** The client ids of the queues that this page knows to be ended, by partition. */
const endedIdsByPartition = new Map<string, Map<string, QueueOrigin>>();

/** Finds, locks and reads the queues of ended clients for one store. */
export class EndedQueues {
  readonly #partition: string;
  readonly #database: Database;
  readonly #locks: QueueLocks;
  /** Covers the queues that have no header, because their saves fail. */
  readonly #isPendingInPage: (clientId: string) => boolean;
  readonly #endedIds: Map<string, QueueOrigin>;
  /** As of the last {@link takeRecords}. */
  #headers: QueueHeader[] = [];
  #markedIds: string[] = [];

  constructor(
    partition: string,
    database: Database,
    locks: QueueLocks,
    isPendingInPage: (clientId: string) => boolean,
  ) {
    this.#partition = partition;
    this.#database = database;
    this.#locks = locks;
    this.#isPendingInPage = isPendingInPage;
    this.#endedIds = endedIdsByPartition.get(partition) ?? new Map<string, QueueOrigin>();
    endedIdsByPartition.set(partition, this.#endedIds);
  }

  listEndedIds(): string[] {
    return [...this.#endedIds.keys()];
  }

  addEndedIds(clientIds: readonly string[], origin: QueueOrigin = 'foreign'): void {
    clientIds
      .filter((id) => this.#endedIds.get(id) !== 'local')
      .forEach((id) => this.#endedIds.set(id, origin));
  }

  /** Forgets those of `clientIds` that are gone. Their last saves must precede the last read. */
  pruneEndedIds(clientIds: readonly string[]): void {
    clientIds
      .filter((id) => !this.isStored(id) && !this.isPending(id))
      .forEach((id) => this.#endedIds.delete(id));
  }

  isStored(clientId: string): boolean {
    return this.#headers.some((header) => header.clientId === clientId);
  }

  /** Whether a store other than its author had the queue at the last {@link takeRecords}. */
  isMarked(clientId: string): boolean {
    return this.#markedIds.includes(clientId);
  }

  isPending(clientId: string): boolean {
    return (
      this.#isPendingInPage(clientId) ||
      this.#headers.some((header) => header.clientId === clientId && !header.holdCause)
    );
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
      // A page that is opened at the same time is about to resume the queues that it has marked.
      let pollCount = method === 'acquireAfterReload' ? MARKER_POLL.count : 0;
      while (!(await this.#readMarkers()).every(isEnded) && pollCount-- > 0) {
        await new Promise((resolve) => setTimeout(resolve, MARKER_POLL.intervalMillis));
      }
      if (acquiredNames.length > 0) {
        records = await this.#database.runTransaction('readonly', async (tables) => {
          const ended = (await this.#readHeaders(tables)).filter(isEnded);
          this.addEndedIds(ended.map(({ clientId }) => clientId));
          return Promise.all(
            (ownedIds === 'ignoreOrder' ? ended : this.selectAdoptable(ended, ownedIds))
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
  markResumed(records: readonly QueueRecord[]): void {
    for (const { header } of records) {
      this.addEndedIds([header.clientId], 'local');
      this.#locks.replaceLock(formatMarkerName(header), formatResumedLockName(header.clientId));
    }
  }

  async #readHeaders(tables: Tables): Promise<QueueHeader[]> {
    return (this.#headers = await readQueueHeaders(tables, this.#partition));
  }

  /** Returns the queues that have a marker. */
  async #readMarkers(): Promise<QueueHeader[]> {
    const heldNames = this.#headers.length > 0 ? await listHeldLocks() : [];
    const marked = this.#headers.filter((header) => heldNames.includes(formatMarkerName(header)));
    this.#markedIds = marked.map(({ clientId }) => clientId);
    this.addEndedIds(this.#markedIds);
    for (const [clientId, origin] of this.#endedIds) {
      if (origin === 'foreign' && heldNames.includes(formatResumedLockName(clientId))) {
        this.#endedIds.delete(clientId);
      }
    }
    return marked;
  }

  /** The queues of one lock are adopted together, or not at all. */
  selectAdoptable<Header extends Pick<QueueHeader, 'clientId' | 'lockName' | 'predecessorIds'>>(
    headers: Header[],
    ownedIds: readonly string[],
  ): Header[] {
    const availableIds = [...ownedIds, ...headers.map(({ clientId }) => clientId)];
    const blocked = headers.find(({ predecessorIds }) =>
      predecessorIds?.some((id) => this.isPending(id) && !availableIds.includes(id)),
    );
    const others = headers.filter(({ lockName }) => lockName !== blocked?.lockName);
    return blocked === undefined ? headers : this.selectAdoptable(others, ownedIds);
  }
}

/** Returns the locks that the holder of `records` has. */
export function listLockNames(records: readonly QueueRecord[]): string[] {
  return records.flatMap(({ header }) => [formatMarkerName(header), header.lockName]);
}

/** This lock shows other pages that the queue is among a running client's `resumedWrites`. */
function formatResumedLockName(clientId: string): string {
  return `tenure-client/resumed/${clientId}`;
}

/** This lock shows other pages that the queue's own lock is not held by its author. */
function formatMarkerName({ clientId }: QueueHeader): string {
  return `tenure-client/ended/${clientId}`;
}
