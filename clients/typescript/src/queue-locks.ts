import type { Tables } from './indexed-db.js';
import { createRandomId } from './write-queue.js';

const LOCK_PREFIX = 'tenure-client/queues/';
const RUNNING_PREFIX = 'tenure-client/running/';
const HEARTBEAT_PREFIX = 'tenure-client/heartbeat/';
const HEARTBEAT_INTERVAL_MILLIS = 1000;
/** A page whose heartbeat has not changed for this long counts as frozen. */
const HEARTBEAT_TIMEOUT_MILLIS = 3000;
/** The heartbeat of a page whose clients cannot send. Its timeout exceeds a reconnect's backoff. */
const UNCONNECTED_HEARTBEAT = { tick: 'unconnected', timeoutMillis: 10_000 };
/** Well below the time for which an object deduplicates what another page has sent. */
const MAX_UNFENCED_MILLIS = 60 * 60 * 1000;
/** A page that is being reloaded may release its lock a little after its successor has started. */
const RELOAD_TIMEOUT_MILLIS = 500;

/** Names the lock of the queues that one client creates. They keep it when they are adopted. */
export function createLockName(): string {
  return LOCK_PREFIX + createRandomId();
}

/** `taken`: another page has the stored writes. `unknown`: it may have had them before an eviction. */
export type LockLoss = 'taken' | 'unknown';

/**
 * Decides which page may change and send the stored queues of a lock name. A lock is *running*
 * while the client that has created its queues runs.
 */
export interface QueueLocks {
  /** After this time, the lock of an ended page is free, and that of a running client is listed. */
  readonly detectionMillis: number;
  /** Whether a page can lose a lock while it keeps its copies of the queues. */
  readonly canExpire: boolean;
  /** Whether another page may have taken over queues since the last fence. */
  readonly isFenceDue: boolean;
  /** Whether the queues may be sent although saves fail before their fence. */
  readonly allowsUnfencedSends: boolean;
  acquireIfFree(name: string): Promise<boolean>;
  /**
   * Holds exactly these locks, each of which is held already or new. `isUnconnected`: the ended
   * clients' queues wait for a client that is not connected.
   */
  setHeldLocks(
    names: ReadonlySet<string>,
    runningNames: ReadonlySet<string>,
    isUnconnected: boolean,
  ): Promise<unknown>;
  /** Returns those of `names` whose clients are known to have run after `sinceMillis`. */
  selectRunning(names: readonly string[], sinceMillis: number): Promise<string[]>;
  /** Returns the locks that are held by a frozen or unconnected page, are not running, and cannot expire. */
  listFrozenLocks?(): Promise<string[]>;
  /** The fence: each save starts with it. */
  findLostLocks(tables: Tables): Promise<Map<string, LockLoss>>;
  /** Each save ends with it. `names` are the locks that have stored queues. */
  renewLocks?(tables: Tables, names: ReadonlySet<string>): void;
}

/**
 * Web Locks, which the browser releases exactly when their page ends, and which need no quota.
 *
 * A page with locks that are not running also holds a *heartbeat*: a lock whose name lists them,
 * and changes every second unless the page is unconnected.
 */
export class WebLocks implements QueueLocks {
  readonly detectionMillis = 2 * RELOAD_TIMEOUT_MILLIS;
  readonly canExpire = false;
  /** The locks that are held or requested, by name. */
  readonly #requests = new Map<string, { isGranted: Promise<boolean>; release: () => void }>();
  /** When each heartbeat was first seen, as `performance.now()`. */
  #heartbeatTimes = new Map<string, number>();
  /** As `Date.now()`, which advances while the machine sleeps. Undefined without a heartbeat. */
  #lastHeartbeatMillis: number | undefined;
  /** The start of the first gap in the heartbeat since the last fence. */
  #unfencedSinceMillis: number | undefined;
  #isUnconnected = false;

  get isFenceDue(): boolean {
    return !this.#isUnconnected && this.#detectHeartbeatGap() !== undefined;
  }

  get allowsUnfencedSends(): boolean {
    return Date.now() - (this.#detectHeartbeatGap() ?? Infinity) < MAX_UNFENCED_MILLIS;
  }

  /** Rejects if the browser denies locks. */
  async acquireIfFree(name: string): Promise<boolean> {
    const request = this.#requests.get(name) ?? requestLock(name);
    this.#requests.set(name, request);
    const isGranted = await request.isGranted;
    if (!isGranted && this.#requests.get(name) === request) {
      this.#requests.delete(name);
    }
    return isGranted;
  }

  setHeldLocks(
    names: ReadonlySet<string>,
    runningNames: ReadonlySet<string>,
    isUnconnected: boolean,
  ): Promise<unknown> {
    const allNames = [...names, ...Array.from(runningNames, (name) => RUNNING_PREFIX + name)];
    const endedNames = [...names].filter((name) => !runningNames.has(name));
    this.#detectHeartbeatGap();
    this.#isUnconnected = isUnconnected;
    if (endedNames.length > 0) {
      this.#lastHeartbeatMillis = isUnconnected
        ? (this.#lastHeartbeatMillis ?? Date.now())
        : Date.now();
      const tick = isUnconnected
        ? UNCONNECTED_HEARTBEAT.tick
        : Math.floor(Date.now() / HEARTBEAT_INTERVAL_MILLIS);
      allNames.push(HEARTBEAT_PREFIX + [tick, ...endedNames].join(' '));
    } else {
      this.#lastHeartbeatMillis = this.#unfencedSinceMillis = undefined;
    }
    for (const [name, { release }] of this.#requests) {
      if (!allNames.includes(name)) {
        release();
        this.#requests.delete(name);
      }
    }
    const newNames = allNames.filter((name) => !this.#requests.has(name));
    return Promise.all(newNames.map((name) => this.acquireIfFree(name)));
  }

  async selectRunning(names: readonly string[], sinceMillis: number): Promise<string[]> {
    if (Date.now() - sinceMillis < RELOAD_TIMEOUT_MILLIS) {
      return [];
    }
    const { held = [] } = await navigator.locks.query();
    // The locks of earlier libraries have another prefix, and no second lock.
    return names.filter((name) =>
      held.some(
        (lock) => lock.name === (name.startsWith(LOCK_PREFIX) ? RUNNING_PREFIX : '') + name,
      ),
    );
  }

  async listFrozenLocks(): Promise<string[]> {
    const { held = [] } = await navigator.locks.query();
    const nowMillis = performance.now();
    this.#heartbeatTimes = new Map(
      held
        .map(({ name = '' }) => name)
        .filter((name) => name.startsWith(HEARTBEAT_PREFIX) && !this.#requests.has(name))
        .map((name) => [name, this.#heartbeatTimes.get(name) ?? nowMillis]),
    );
    return [...this.#heartbeatTimes]
      .filter(([name, seenAtMillis]) => nowMillis - seenAtMillis >= getHeartbeatTimeoutMillis(name))
      .flatMap(([name]) => name.split(' ').slice(1));
  }

  findLostLocks(): Promise<Map<string, LockLoss>> {
    this.#lastHeartbeatMillis &&= Date.now();
    this.#unfencedSinceMillis = undefined;
    return Promise.resolve(new Map<string, LockLoss>());
  }

  #detectHeartbeatGap(): number | undefined {
    const lastMillis = this.#lastHeartbeatMillis ?? Infinity;
    if (Date.now() - lastMillis >= HEARTBEAT_TIMEOUT_MILLIS - HEARTBEAT_INTERVAL_MILLIS) {
      this.#unfencedSinceMillis ??= lastMillis;
    }
    return this.#unfencedSinceMillis;
  }
}

function getHeartbeatTimeoutMillis(name: string): number {
  return name.startsWith(HEARTBEAT_PREFIX + UNCONNECTED_HEARTBEAT.tick)
    ? UNCONNECTED_HEARTBEAT.timeoutMillis
    : HEARTBEAT_TIMEOUT_MILLIS;
}

function requestLock(name: string) {
  let release!: () => void;
  const released = new Promise<void>((resolve) => (release = resolve));
  const isGranted = new Promise<boolean>((resolve, reject) => {
    navigator.locks
      .request(name, { ifAvailable: true }, (lock) => {
        resolve(lock !== null);
        return lock && released;
      })
      .catch(reject);
  });
  return { isGranted, release };
}
