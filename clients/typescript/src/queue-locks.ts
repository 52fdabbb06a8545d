/** A page that is being reloaded may release its lock a little after its successor has started. */
const RELOAD_TIMEOUT_MILLIS = 500;

/** Returns the names of the locks that any page of the origin holds. */
export async function listHeldLocks(): Promise<string[]> {
  const { held = [] } = await navigator.locks.query();
  return held.map(({ name = '' }) => name);
}

/** The Web Locks of one store. The browser releases them when their tab ends. */
export class QueueLocks {
  readonly #releases = new Map<string, () => void>();

  hasLock(name: string): boolean {
    return this.#releases.has(name);
  }

  /** Resolves with false if another client holds the lock, and rejects if locks are denied. */
  acquireIfFree(name: string): Promise<boolean> {
    return this.#requestLock(name, { ifAvailable: true });
  }

  /** Like {@link acquireIfFree}, but waits for a page that is being unloaded. */
  acquireAfterReload(name: string): Promise<boolean> {
    if (this.#releases.has(name)) {
      return Promise.resolve(false);
    }
    const signal = AbortSignal.timeout(RELOAD_TIMEOUT_MILLIS);
    // On a busy machine, the timeout can precede the grant of a free lock.
    return this.#requestLock(name, { signal }).catch(() => this.acquireIfFree(name));
  }

  /** Acquires `newName` if it is free, then releases `oldName`. Both can be released meanwhile. */
  replaceLock(oldName: string, newName: string): void {
    const released = new Promise<void>((release) => this.#releases.set(newName, release));
    navigator.locks
      .request(newName, { ifAvailable: true }, () => {
        this.releaseLocks([oldName]);
        return released;
      })
      .catch(() => this.releaseLocks([oldName]));
  }

  releaseLocks(names: Iterable<string> = this.#releases.keys()): void {
    for (const name of names) {
      this.#releases.get(name)?.();
      this.#releases.delete(name);
    }
  }

  /** Makes `target` the holder of the lock, which is never free in between. */
  transferLock(name: string, target: QueueLocks): void {
    const release = this.#releases.get(name);
    if (release !== undefined) {
      this.#releases.delete(name);
      target.#releases.set(name, release);
    }
  }

  transferAllLocks(target: QueueLocks): void {
    this.#releases.forEach((_, name) => this.transferLock(name, target));
  }

  #requestLock(name: string, options: LockOptions): Promise<boolean> {
    return new Promise((resolve, reject) => {
      navigator.locks
        .request(name, options, (lock) => {
          resolve(lock !== null);
          return lock && new Promise<void>((release) => this.#releases.set(name, release));
        })
        .catch(reject);
    });
  }
}
