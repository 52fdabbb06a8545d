import { setMaxListeners } from 'node:events';
import { join } from 'node:path';
import { compileFunction } from 'node:vm';
import { buildSync } from 'esbuild';
import { IDBKeyRange } from 'fake-indexeddb';
import { vi } from 'vitest';
import type * as Library from '../../src/index.js';
import { ModelObject } from './model-object.js';
import { createOrderedScheduler, Random } from './random.js';
import { SimulatedNetwork, SimulatedSocket } from './simulated-network.js';
import { SimulatedStorage, type TabStorage } from './simulated-storage.js';

export const OBJECT = { type: 'board', name: 'a' };
const TAB_GLOBAL_NAMES = [
  'setTimeout',
  'WebSocket',
  'indexedDB',
  'localStorage',
  'navigator',
  'addEventListener',
  'removeEventListener',
];

/** Returns the browser bundle of the library in `directory`. Each tab evaluates it with its own globals. */
export function bundleLibrary(directory: string): string {
  const entryPoints = [join(directory, 'src/index.ts')];
  const { outputFiles } = buildSync({
    entryPoints,
    bundle: true,
    globalName: 'tenure',
    write: false,
  });
  return outputFiles[0]?.text ?? '';
}

export const LIBRARY_CODE = bundleLibrary(join(import.meta.dirname, '../..'));

type LibraryLoader = (...globals: unknown[]) => typeof Library;

export function compileLibrary(code: string): LibraryLoader {
  return compileFunction(`${code}; return tenure;`, TAB_GLOBAL_NAMES) as LibraryLoader;
}

const DEFAULT_LIBRARY = compileLibrary(LIBRARY_CODE);

export interface Page {
  readonly library: typeof Library;
  /** Stops the page at once: it runs no more timers, and loses its sockets and transactions. */
  readonly crash: () => void;
  readonly dispatchEvent: (type: 'pagehide' | 'pageshow') => void;
  /** Suspends the page's use of IndexedDB, and returns the function that resumes it. */
  readonly freeze: TabStorage['freezeTab'];
  /** Suspends its timers and sockets too. */
  readonly freezeAll: () => () => void;
}

export interface Tab extends Page {
  readonly principal: string;
  readonly store: Library.OfflineStore;
  readonly client: Library.TenureClient;
}

/**
 * One browser profile and one object, on a fake clock. `seed` determines every delay. Only one
 * instance may exist until {@link restoreGlobals}.
 */
export class SimulatedBrowser {
  readonly random: Random;
  readonly object = new ModelObject();
  readonly network = new SimulatedNetwork(this.object);
  readonly storage = new SimulatedStorage();
  /** The user for whom the token provider of every tab answers. */
  signedInUser = 'first';
  /** For the pages that are opened from now on. */
  loadLibrary = DEFAULT_LIBRARY;

  constructor(seed: number) {
    const random = (this.random = new Random(seed));
    vi.useFakeTimers({
      now: Date.UTC(2027, 0),
      toFake: ['setTimeout', 'clearTimeout', 'Date', 'performance'],
    });
    vi.stubGlobal('Math', Object.create(Math, { random: { value: () => random.drawFraction() } }));
    vi.stubGlobal('crypto', {
      randomUUID: () => String(random.drawFraction()),
      getRandomValues: (bytes: Uint8Array) => bytes.map(() => random.drawInteger(256)),
    });
    // fake-indexeddb runs each request through it.
    vi.stubGlobal('setImmediate', createOrderedScheduler(4));
    vi.stubGlobal('IDBKeyRange', IDBKeyRange);
    vi.stubGlobal('isSecureContext', true);
  }

  restoreGlobals(): void {
    vi.unstubAllGlobals();
    vi.useRealTimers();
  }

  async advanceTime(millis: number): Promise<void> {
    await vi.advanceTimersByTimeAsync(millis);
  }

  /** Advances only the wall clock, as a sleeping machine does. Sockets do not survive that. */
  async sleep(millis: number): Promise<void> {
    const { isOnline } = this.network;
    this.network.setOnline(false);
    // No message stays on its way for hours.
    await this.advanceTime(100);
    vi.setSystemTime(Date.now() + millis);
    this.network.setOnline(isOnline);
  }

  /** Advances the time until `promise` settles. */
  async waitFor<Value>(promise: Promise<Value>): Promise<Value> {
    const state = { isSettled: false };
    void Promise.allSettled([promise]).then(() => (state.isSettled = true));
    await this.waitUntil(() => state.isSettled);
    return promise;
  }

  async waitUntil(condition: () => boolean): Promise<void> {
    for (const startMillis = performance.now(); !condition();) {
      if (performance.now() - startMillis > 120_000) {
        throw new Error(`not true after 120 simulated seconds: ${condition.toString()}`);
      }
      await this.advanceTime(20);
    }
  }

  openPage(): Page {
    const { network } = this;
    const storage = this.storage.connectTab();
    const sockets: SimulatedSocket[] = [];
    const events = new EventTarget();
    let hasCrashed = false;
    let delayedTasks: (() => void)[] | undefined;
    const runInPage = (task: () => void) => {
      if (delayedTasks !== undefined) {
        delayedTasks.push(task);
      } else if (!hasCrashed) {
        task();
      }
    };
    setMaxListeners(0, events);
    const globals: Record<string, unknown> = {
      ...storage.globals,
      addEventListener: events.addEventListener.bind(events),
      removeEventListener: events.removeEventListener.bind(events),
      setTimeout: (task: () => void, millis: number) => setTimeout(() => runInPage(task), millis),
      WebSocket: class extends SimulatedSocket {
        constructor() {
          super(network, runInPage);
          sockets.push(this);
          if (hasCrashed) {
            this.close();
          }
        }
      },
    };
    return {
      library: this.loadLibrary(...TAB_GLOBAL_NAMES.map((name) => globals[name])),
      freeze: storage.freezeTab,
      freezeAll: () => {
        const tasks: (() => void)[] = (delayedTasks = []);
        const resumeStorage = storage.freezeTab();
        return () => {
          delayedTasks = undefined;
          resumeStorage();
          tasks.forEach(runInPage);
        };
      },
      dispatchEvent: (type) => events.dispatchEvent(new Event(type)),
      crash: () => {
        hasCrashed = true;
        sockets.forEach((socket) => socket.close());
        storage.endTab();
      },
    };
  }

  /** Opens a client with an offline store for the user who is signed in. */
  async openTab(
    options: Partial<Library.OfflineStoreOptions> = {},
    resume: string[] = [],
  ): Promise<Tab> {
    const page = this.openPage();
    const { OfflineStore, TenureClient } = page.library;
    const principal = this.signedInUser;
    const store = await this.waitFor(OfflineStore.open({ ...OBJECT, principal, ...options }));
    const client = new TenureClient({
      urls: ['http://127.0.0.1:1'],
      ...OBJECT,
      ...options,
      token: () => this.signedInUser,
      store,
      resume,
    });
    return { ...page, principal, store, client };
  }
}
