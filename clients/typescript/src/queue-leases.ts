import { readValue, type Database, type Tables } from './indexed-db.js';
import type { LockLoss, QueueLocks } from './queue-locks.js';
import { readQueueHeaders } from './queue-records.js';
import { createRandomId } from './write-queue.js';

const LEASE_MILLIS = 3000;

interface Lease {
  /** The fencing token. */
  readonly holderId: string;
  readonly renewedAtMillis: number;
  readonly isRunning: boolean;
}

/**
 * Leases in IndexedDB, for a page without Web Locks. A frozen or throttled page can lose one.
 *
 * Invariant: the row of a lease that has changed its holder outlives its queues, so the earlier
 * holder's next save finds the loss.
 */
export class QueueLeases implements QueueLocks {
  readonly detectionMillis = LEASE_MILLIS;
  readonly canExpire = true;
  readonly isFenceDue = true;
  readonly allowsUnfencedSends = false;
  readonly #holderId = createRandomId();
  readonly #partition: string;
  readonly #database: Database;
  /** The last committed renewal of each held lease that has a row. */
  readonly #renewalTimes = new Map<string, number>();
  readonly #acquiredNames = new Set<string>();
  #names: ReadonlySet<string> = new Set();
  #runningNames: ReadonlySet<string> = new Set();

  constructor(partition: string, database: Database) {
    this.#partition = partition;
    this.#database = database;
  }

  acquireIfFree(name: string): Promise<boolean> {
    return this.#database
      .runTransaction('readwrite', async (tables) => {
        const lease = await readLease(tables, name);
        // The earlier holder will count on the stored queues, which an eviction may have erased.
        const headers = await readQueueHeaders(tables, this.#partition);
        const isFree =
          headers.some(({ lockName }) => lockName === name) &&
          (!lease || lease.holderId === this.#holderId || hasExpired(lease.renewedAtMillis));
        if (isFree) {
          this.#acquiredNames.add(name);
          this.#writeLease(tables, name);
        }
        return isFree;
      })
      .catch(() => false);
  }

  /** The other leases expire. */
  setHeldLocks(names: ReadonlySet<string>, runningNames: ReadonlySet<string>): Promise<void> {
    [this.#names, this.#runningNames] = [names, runningNames];
    this.#renewalTimes.forEach((_, name) => names.has(name) || this.#renewalTimes.delete(name));
    return Promise.resolve();
  }

  async selectRunning(names: readonly string[], sinceMillis: number): Promise<string[]> {
    const leases = await this.#database.runTransaction('readonly', (tables) =>
      Promise.all(names.map((name) => readLease(tables, name))),
    );
    return names.filter(
      (_, index) => leases[index]?.isRunning && leases[index].renewedAtMillis > sinceMillis,
    );
  }

  async findLostLocks(tables: Tables): Promise<Map<string, LockLoss>> {
    const losses = new Map<string, LockLoss>();
    for (const name of this.#names) {
      const lease = await readLease(tables, name);
      if (lease && lease.holderId !== this.#holderId) {
        losses.set(name, 'taken');
      } else if (!lease && hasExpired(this.#renewalTimes.get(name) ?? Date.now())) {
        losses.set(name, 'unknown');
      }
    }
    return losses;
  }

  renewLocks(tables: Tables, names: ReadonlySet<string>): void {
    names.forEach((name) => this.#writeLease(tables, name));
    for (const name of this.#names) {
      if (!names.has(name) && !this.#acquiredNames.has(name)) {
        this.#renewalTimes.delete(name);
        tables.queues.delete(formatLeaseKey(name));
      }
    }
  }

  #writeLease({ queues }: Tables, name: string): void {
    const lease: Lease = {
      holderId: this.#holderId,
      renewedAtMillis: Date.now(),
      isRunning: this.#runningNames.has(name),
    };
    queues.put(lease, formatLeaseKey(name));
    queues.transaction.addEventListener('complete', () =>
      this.#renewalTimes.set(name, lease.renewedAtMillis),
    );
  }
}

/** A clock that is set back must not extend a lease. */
function hasExpired(renewedAtMillis: number): boolean {
  return Math.abs(Date.now() - renewedAtMillis) >= LEASE_MILLIS;
}

function readLease(tables: Tables, name: string): Promise<Lease | undefined> {
  return readValue<Lease>(tables.queues, formatLeaseKey(name));
}

function formatLeaseKey(name: string): string {
  return `lease/${name}`;
}
