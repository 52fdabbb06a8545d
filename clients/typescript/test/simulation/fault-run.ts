import { isDeepStrictEqual } from 'node:util';
import { decodeText, formatPosition, type HeldWrite, type Result } from '../../src/index.js';
import { EditLedger } from './edit-ledger.js';
import { HOUR_MILLIS } from './model-object.js';
import { compileLibrary, LIBRARY_CODE, SimulatedBrowser, type Tab } from './simulated-browser.js';
import type { StorageFault } from './simulated-storage.js';

const STEP_COUNT = 150;
const MAX_TAB_COUNT = 3;
const USERS = ['first', 'second'];
const KEYS_PER_PREFIX = 10;
const PREFIXES = ['a/', 'a/x/', 'b/'];
const SUBSCRIPTIONS = [['a/'], ['a/x/'], ['a/', 'b/'], ['a/x/', 'b/'], ['b/']];
const STORAGE_FAULTS: StorageFault[] = [
  'mirrorQuota',
  'mirrorCommit',
  'quota',
  'aborts',
  'unavailable',
];

const RESUME_ACTION_NAMES = [
  'flush',
  'openTab',
  'crashTab',
  'hidePage',
  'goOnline',
  'blockSockets',
  'changeOwner',
  'failStorage',
  'fillLocalStorage',
  'repairStorage',
  'freezeTab',
  'resumeTabs',
];

type Actions = Record<string, [weight: number, action: (tab: Tab) => unknown]>;

/**
 * Runs the library under the faults of `seed`. Returns the history, or throws a violation. Each tab
 * runs one of `libraryCodes`. Every third seed has no Web Locks, unless there are several libraries.
 * With `usesResume`, tabs also suspend their clients, and any later tabs resume those strings.
 */
export async function runFaults(
  seed: number,
  libraryCodes = [LIBRARY_CODE],
  usesResume = false,
): Promise<string[]> {
  const browser = new SimulatedBrowser(seed);
  browser.storage.hasWebLocks = seed % 3 !== 0 || libraryCodes.length > 1;
  const run = new FaultRun(browser, usesResume ? libraryCodes.map(lowerUnloadLimit) : libraryCodes);
  try {
    await run.injectFaults(usesResume);
    await run.recover();
    return run.history;
  } catch (error) {
    const steps = run.history.slice(-40).join('\n');
    throw new Error(`seed ${seed}: ${String(error)}\nlast steps:\n${steps}`, { cause: error });
  } finally {
    browser.restoreGlobals();
  }
}

/** Makes a few edits exceed what an unload puts into localStorage. */
function lowerUnloadLimit(code: string): string {
  return code.replace(/(?<=MAX_UNSAVED_BYTES = )[^;]+/, '20');
}

/** Checks safety after every step, and after the faults that no edit is lost or left behind. */
class FaultRun {
  readonly history: string[] = [];
  readonly #browser: SimulatedBrowser;
  readonly #ledger = new EditLedger();
  readonly #tabs = new Set<Tab>();
  readonly #libraries: ReturnType<typeof compileLibrary>[];
  /** The function that resumes each frozen tab. */
  readonly #frozenTabs = new Map<Tab, () => void>();
  /** The `deletedEpoch` of each tab's last Welcome. */
  readonly #deletedEpochs = new Map<Tab, number>();
  /** The highest `deletedEpoch` of an object whose deletion a tab has received. */
  #reportedEpoch = -1;
  /** The same, if localStorage had room to pass it to the other tabs. */
  #erasedEpoch = -1;
  /** The same, if a browser crash cannot undo it. */
  #durablyErasedEpoch = -1;
  /** Undoes the removals and overwrites in localStorage since the last unload. */
  #restoreItems: (() => void) | undefined;
  /** The tabs that have had each payload, in order. All but the last may have lost their lease. */
  readonly #holders = new Map<string, Set<Tab>>();
  readonly #suspendedStrings: string[] = [];
  #deletionCount = 0;
  #runningDeletionCount = 0;

  constructor(browser: SimulatedBrowser, libraryCodes: readonly string[]) {
    this.#libraries = libraryCodes.map(compileLibrary);
    this.#browser = browser;
  }

  async injectFaults(usesResume: boolean): Promise<void> {
    const { random } = this.#browser;
    // Each seed leaves out some kinds of action, so that the others meet more often.
    const actions = Object.entries(usesResume ? this.#listResumeActions() : this.#listActions())
      .filter(([, [weight]]) => weight > 2 || random.drawFraction() < 0.7)
      .flatMap(([name, [weight, action]]) =>
        Array.from({ length: weight }, () => ({ name, action })),
      );
    for (let step = 0; step < STEP_COUNT; step++) {
      const { name, action } = this.#draw(actions);
      const tab = random.drawItem(this.#listActiveTabs()) ?? (await this.#openTab());
      this.history.push(`${performance.now()} ms: ${name}, tab ${[...this.#tabs].indexOf(tab)}`);
      await action(tab);
      await this.#browser.advanceTime(random.drawInteger(this.#draw([5, 50, 300, 1500])));
      this.#checkState();
    }
    if (usesResume) {
      await this.#checkProgress();
    }
  }

  /** Ends the faults. Running tabs must then not wait for each other. */
  async #checkProgress(): Promise<void> {
    this.history.push('all tabs connect');
    this.#repairStorage();
    await this.#resumeTabs();
    this.#browser.network.setOnline(false);
    this.#browser.network.setOnline(true);
    const listStuckTabs = () =>
      [...this.#tabs].filter(
        ({ client }) => client.status !== 'closed' && client.pendingWriteCount > 0,
      );
    await this.#browser
      .waitUntil(() => listStuckTabs().length === 0)
      .catch(() => {
        throw new Error(`stuck: running tabs have ${listStuckTabs().map(listPayloads).join('; ')}`);
      });
  }

  /** Ends the faults. One running tab of each user must then deliver or offer all that is left. */
  async recover(): Promise<void> {
    const browser = this.#browser;
    this.#repairStorage();
    await this.#resumeTabs();
    browser.network.setOnline(true);
    for (const user of USERS) {
      this.history.push(`recovery of ${user}`);
      browser.object.setRefusal(user, undefined);
      browser.signedInUser = user;
      await browser.advanceTime(1000);
      const isRunning = (tab: Tab) => tab.principal === user && tab.client.status !== 'closed';
      const survivor = [...this.#tabs].find(isRunning) ?? (await this.#openTab());
      [...this.#tabs].filter((tab) => tab !== survivor).forEach((tab) => this.#crashTab(tab));
      const listUnsent = () =>
        browser.waitFor(survivor.library.OfflineStore.listUnsentObjects(user));
      for (
        let round = 0;
        listPayloads(survivor).length + (await listUnsent()).length > 0;
        round++
      ) {
        if (round > 120) {
          throw new Error(`stuck: ${user} has ${JSON.stringify(await listUnsent())} unsent`);
        }
        this.#decideHeldWrites(survivor);
        await browser.advanceTime(500);
        this.#checkState();
      }
      if (!(await browser.waitFor(survivor.store.flush()))) {
        throw new Error(`stuck: the store still fails with ${String(survivor.store.error)}`);
      }
    }
    const lostPayloads = this.#ledger
      .listOpenPayloads()
      .filter((payload) => (this.#ledger.getEdit(payload).deletedEpoch ?? 0) > this.#reportedEpoch);
    if (lostPayloads.length > 0) {
      throw new Error(`lost: ${lostPayloads.join(', ')}`);
    }
    this.history.push(...browser.object.log.map((write) => JSON.stringify(write)));
  }

  /** Two tabs that resume one string decide its held writes separately, so these faults hold few. */
  #listResumeActions(): Actions {
    const actions = Object.entries(this.#listActions());
    const { storage, network } = this.#browser;
    return {
      ...Object.fromEntries(actions.filter(([name]) => RESUME_ACTION_NAMES.includes(name))),
      edit: [6, (tab) => this.#makeEdits(tab)],
      goOffline: [8, () => network.setOnline(false)],
      fillQuota: [3, () => (storage.fault = 'quota')],
      suspend: [6, (tab) => this.#suspendTab(tab)],
      resume: [6, () => this.#tabs.size <= MAX_TAB_COUNT && this.#resumeString(this.#draw([0, 1]))],
    };
  }

  async #suspendTab(tab: Tab): Promise<void> {
    if (this.#draw([true, true, false])) {
      this.#makeEdits(tab);
    }
    if (this.#draw([true, false])) {
      tab.dispatchEvent('pagehide');
    }
    this.#suspendedStrings.push(tab.client.suspend());
    await this.#browser.advanceTime(this.#draw([0, 0, 100]));
    this.#crashTab(tab);
    if (this.#tabs.size < MAX_TAB_COUNT && this.#draw([true, false])) {
      await this.#openTab();
    }
    if (this.#draw([true, true, false])) {
      await this.#resumeString(this.#draw([0, 0, 1]));
    }
  }

  /** Resumes the last string, of which `retainedCount` copies remain. The new tab may end at once. */
  async #resumeString(retainedCount: number): Promise<void> {
    const strings = this.#suspendedStrings.splice(-1);
    this.#suspendedStrings.unshift(...strings.slice(0, retainedCount));
    const tab = await this.#openTab(strings);
    const ending = this.#draw(['none', 'none', 'crash', 'suspend']);
    if (ending === 'crash') {
      await this.#browser.waitFor(this.#flushStore(tab));
      this.#crashTab(tab);
    } else if (ending === 'suspend') {
      await this.#suspendTab(tab);
    }
  }

  #listActions(): Actions {
    const browser = this.#browser;
    const { object, network, storage, random } = browser;
    return {
      edit: [14, (tab) => this.#makeEdits(tab)],
      flush: [4, (tab) => void this.#flushStore(tab)],
      decide: [4, (tab) => this.#decideHeldWrites(tab)],
      openTab: [3, () => this.#tabs.size < MAX_TAB_COUNT && this.#openTab()],
      crashTab: [3, (tab) => this.#crashTab(tab)],
      hidePage: [2, (tab) => this.#hidePage(tab)],
      quitBrowser: [2, () => this.#quitBrowser()],
      closeClient: [1, (tab) => tab.client.close()],
      goOnline: [4, () => network.setOnline(true)],
      goOffline: [2, () => network.setOnline(false)],
      blockSockets: [2, () => network.blockSockets(this.#draw(['upload', 'download'] as const))],
      sleep: [2, () => this.#sleep(this.#draw([1, 13, 25, 200]))],
      changeUser: [1, () => (browser.signedInUser = this.#draw(USERS))],
      changeSubscriptions: [2, () => object.setSubscriptions(this.#draw(SUBSCRIPTIONS))],
      refuseUser: [
        1,
        (tab) =>
          object.setRefusal(
            tab.principal,
            this.#draw(['forbidden', 'unauthorized', 'unknown_type']),
          ),
      ],
      admitUser: [4, (tab) => object.setRefusal(tab.principal, undefined)],
      announceWindow: [
        1,
        () => {
          const size = 1 + random.drawInteger(4);
          object.announceWindow(size, size % 2 === 0 ? 100 : 0);
        },
      ],
      changeOwner: [1, () => object.restart(0)],
      loseHistory: [1, () => object.restart(1 + random.drawInteger(20))],
      failStorage: [2, () => (storage.fault = this.#draw(STORAGE_FAULTS))],
      fillLocalStorage: [1, () => (storage.isLocalStorageFull = true)],
      repairStorage: [3, () => this.#repairStorage()],
      deleteObject: [1, () => object.delete()],
      reuseName: [1, (tab) => this.#reuseName(tab)],
      freezeTab: [2, (tab) => this.#frozenTabs.set(tab, tab.freezeAll())],
      resumeTabs: [1, () => this.#resumeTabs()],
      crashBrowser: [1, () => this.#crashBrowser()],
      deleteDatabase: [1, () => this.#deleteDatabase()],
    };
  }

  #draw<Item>(items: readonly Item[]): Item {
    return this.#browser.random.drawItem(items) as Item;
  }

  #listActiveTabs(): Tab[] {
    return [...this.#tabs].filter((tab) => !this.#frozenTabs.has(tab));
  }

  /** The user acts before the tab can have seen what happened meanwhile. */
  async #resumeTabs(): Promise<void> {
    for (const [tab, resumeTab] of this.#frozenTabs) {
      this.#frozenTabs.delete(tab);
      resumeTab();
      this.#makeEdits(tab);
    }
    await this.#browser.advanceTime(1500);
  }

  /** Checks that `tab` has loaded nothing that was erased before it was opened. */
  #checkErasures(tab: Tab, erasedEpoch: number): void {
    for (const payload of listPayloads(tab)) {
      const { deletedEpoch = Infinity, hasPosition, wasResent } = this.#ledger.getEdit(payload);
      if (deletedEpoch <= erasedEpoch && hasPosition && !wasResent) {
        throw new Error(`not erased: ${payload} is an edit of a deleted object`);
      }
    }
    for (const payload of tab.client.listPendingPayloads().map(decodeText)) {
      if (this.#ledger.getEdit(payload).isDiscardSaved) {
        throw new Error(`not discarded: ${payload} is pending again`);
      }
    }
    for (const { prefix, position } of PREFIXES.map((key) => tab.client.getMirror(key))) {
      if (position?.sequence && this.#browser.object.findDeletedEpoch(position) <= erasedEpoch) {
        throw new Error(`not erased: ${prefix} is a mirror of a deleted object`);
      }
    }
  }

  #handleObjectDeleted(tab: Tab): void {
    const deletedEpoch = this.#deletedEpochs.get(tab) ?? -1;
    const isShared = !this.#browser.storage.isLocalStorageFull && this.#libraries.length === 1;
    this.#reportedEpoch = Math.max(this.#reportedEpoch, deletedEpoch);
    this.#erasedEpoch = isShared ? Math.max(this.#erasedEpoch, deletedEpoch) : -1;
    if (this.#draw([true, false])) {
      tab.dispatchEvent('pagehide');
      this.#crashTab(tab);
    } else if (this.#browser.storage.fault === 'none') {
      const erasedEpoch = this.#erasedEpoch;
      void this.#flushStore(tab).then((isSaved) => {
        this.#durablyErasedEpoch = isSaved ? erasedEpoch : this.#durablyErasedEpoch;
      });
    }
  }

  /** `lateTab` is frozen while the object is deleted, and while another tab edits its successor. */
  async #reuseName(lateTab: Tab): Promise<void> {
    this.#frozenTabs.set(lateTab, lateTab.freezeAll());
    this.#browser.object.delete();
    const author = await this.#openTab();
    await this.#browser.advanceTime(500);
    this.#browser.network.blockSockets('upload');
    this.#makeEdits(author);
    void this.#flushStore(author);
    await this.#browser.advanceTime(100);
    if (this.#draw([true, false])) {
      this.#crashTab(author);
    }
    await this.#resumeTabs();
    // The final check is too late, because the next deletion excuses the loss.
    const { OfflineStore } = this.#browser.openPage().library;
    const unsent = await this.#browser.waitFor(
      OfflineStore.listUnsentObjects(author.principal).catch(() => undefined),
    );
    const lostPayload = listPayloads(author).find((payload) => {
      const { state, isSaved, deletedEpoch = -1 } = this.#ledger.getEdit(payload);
      const isApplied = this.#browser.object.log.some((write) => write.payload === payload);
      return state === 'open' && isSaved && deletedEpoch > this.#reportedEpoch && !isApplied;
    });
    if (unsent?.length === 0 && lostPayload !== undefined) {
      throw new Error(`lost: ${lostPayload} was erased with an earlier object`);
    }
  }

  #crashBrowser(): void {
    this.#tabs.forEach((tab) => this.#crashTab(tab));
    this.#restoreItems?.();
  }

  async #sleep(hours: number): Promise<void> {
    this.#restoreItems = undefined;
    await this.#browser.sleep(hours * HOUR_MILLIS);
  }

  async #openTab(resume: string[] = []): Promise<Tab> {
    const erasedEpoch = this.#erasedEpoch;
    this.#browser.loadLibrary = this.#draw(this.#libraries);
    const tab = await this.#browser.openTab({}, resume);
    const { client } = tab;
    if (resume.length > 0) {
      this.history.push(`resumed ${listPayloads(tab).join(' ')}`);
      this.#ledger.resumeEdits(tab, listPayloads(tab));
    }
    this.#checkErasures(tab, Math.min(erasedEpoch, this.#erasedEpoch));
    client.on('owner', ({ name }) => this.#deletedEpochs.set(tab, Number(name)));
    client.on(
      'status',
      ({ error }) => error?.code === 'object_deleted' && this.#handleObjectDeleted(tab),
    );
    this.#tabs.add(tab);
    const recordHolds = (writes: readonly HeldWrite[]) =>
      writes.forEach(({ payload }) => (this.#ledger.getEdit(decodeText(payload)).wasHeld = true));
    recordHolds(client.listHeldWrites());
    client.on('held', recordHolds);
    client
      .listPendingPayloads()
      .forEach((payload, index, { length }) =>
        this.#watchAnswer(payload, client.resumedWrites.at(index - length)),
      );
    client.on('adopted', (writes) => {
      this.history.push(`adopted ${writes.length} writes`);
      writes.forEach(({ payload, answer }) => this.#watchAnswer(payload, answer));
    });
    this.#checkState();
    return tab;
  }

  #crashTab(tab: Tab): void {
    this.#ledger.forfeitUnsavedEdits(listPayloads(tab));
    this.#tabs.delete(tab);
    this.#frozenTabs.delete(tab);
    tab.crash();
  }

  /** Unloads the page during a save, or restores it from the back-forward cache. */
  async #hidePage(tab: Tab): Promise<void> {
    this.#makeEdits(tab);
    await this.#browser.advanceTime(this.#draw([0, 5]));
    tab.dispatchEvent('pagehide');
    await this.#browser.advanceTime(this.#draw([0, 0, 20]));
    if (this.#draw([true, false])) {
      this.#crashTab(tab);
      const restoreItems = this.#browser.storage.snapshotLocalStorage();
      const erasedEpoch = this.#erasedEpoch;
      this.#restoreItems = () => {
        if (restoreItems().some((key) => key.startsWith('tenure-client/deleted/'))) {
          const survivingEpoch = Math.max(erasedEpoch, this.#durablyErasedEpoch);
          this.#erasedEpoch = Math.min(this.#erasedEpoch, survivingEpoch);
        }
      };
    } else {
      tab.dispatchEvent('pageshow');
    }
  }

  async #quitBrowser(): Promise<void> {
    this.#tabs.forEach((tab) => this.#crashTab(tab));
    this.#repairStorage();
    await this.#sleep(this.#draw([0, 13, 25, 200]));
  }

  #makeEdits(tab: Tab): void {
    if (tab.client.status === 'closed') {
      this.#crashTab(tab);
      return;
    }
    for (let count = this.#draw([1, 1, 3, 8]); count > 0; count--) {
      const key = `${this.#draw(PREFIXES)}${this.#browser.random.drawInteger(KEYS_PER_PREFIX)}`;
      const payload = this.#ledger.createEdit(key, tab.principal, tab, {
        deletedEpoch: this.#deletedEpochs.get(tab),
        hasPosition: tab.client.position.sequence > 0,
      });
      this.#watchAnswer(tab.library.encodeText(payload), tab.client.send(payload));
    }
  }

  #watchAnswer(payload: Uint8Array, answer: Promise<Result> | undefined): void {
    answer?.then(
      () => (this.#ledger.getEdit(decodeText(payload)).state = 'confirmed'),
      () => undefined,
    );
  }

  async #flushStore(tab: Tab, discardedPayloads: string[] = []): Promise<boolean> {
    const deletionCount = this.#deletionCount;
    const payloads = tab.client.status === 'closed' ? [] : listPayloads(tab);
    const isSaved = await tab.store.flush();
    if (isSaved && deletionCount === this.#deletionCount && this.#runningDeletionCount === 0) {
      for (const edit of discardedPayloads.map((payload) => this.#ledger.getEdit(payload))) {
        edit.isDiscardSaved = true;
        edit.evictionCountAtDiscard = deletionCount;
      }
      payloads.forEach((payload) => (this.#ledger.getEdit(payload).isSaved = true));
      return true;
    }
    return false;
  }

  #decideHeldWrites(tab: Tab): void {
    const { client } = tab;
    for (const write of client.status === 'closed' ? [] : client.listHeldWrites()) {
      const edit = this.#ledger.getEdit(decodeText(write.payload));
      const decision = this.#draw(['resend', 'resend', 'discard', 'postpone']);
      this.history.push(
        `${decision} ${decodeText(write.payload)}: ${write.error.code}, ${write.error.outcome}`,
      );
      if (decision === 'resend') {
        edit.wasResent = true;
        // A frozen tab offers its copy again if the discard's record was evicted.
        edit.isDiscardSaved &&= edit.evictionCountAtDiscard === this.#deletionCount;
        edit.unknownResendCount += write.error.outcome === 'unknown' ? 1 : 0;
        this.#watchAnswer(write.payload, client.resendHeldWrites([write])[0]);
      } else if (decision === 'discard') {
        edit.state = 'discarded';
        client.discardHeldWrites([write]);
        void this.#flushStore(tab, [decodeText(write.payload)]);
      }
    }
  }

  #repairStorage(): void {
    this.#browser.storage.fault = 'none';
    this.#browser.storage.isLocalStorageFull = false;
  }

  #deleteDatabase(): void {
    this.#runningDeletionCount++;
    this.#browser.storage.deleteDatabase(this.#draw([true, false]), () => {
      this.#runningDeletionCount--;
      this.#deletionCount++;
      this.#durablyErasedEpoch = -1;
      const openPayloads = this.#ledger.listOpenPayloads();
      const runningTabs = [...this.#tabs].filter(({ client }) => client.status !== 'closed');
      const inMemory = new Set(
        runningTabs.flatMap((tab) =>
          listPayloads(tab).filter(
            (payload) => this.#browser.storage.hasWebLocks || this.#recordHolder(payload, tab),
          ),
        ),
      );
      openPayloads.forEach((payload) => (this.#ledger.getEdit(payload).isSaved = false));
      this.#ledger.forfeitUnsavedEdits(openPayloads.filter((payload) => !inMemory.has(payload)));
    });
  }

  /** Returns whether `tab` is the last that has got `payload`. */
  #recordHolder(payload: string, tab: Tab): boolean {
    const holders = (this.#holders.get(payload) ?? new Set<Tab>()).add(tab);
    this.#holders.set(payload, holders);
    return [...holders].at(-1) === tab;
  }

  #checkState(): void {
    const { object } = this.#browser;
    this.#ledger.checkLog(object.log);
    for (const tab of this.#listActiveTabs()) {
      for (const payload of listPayloads(tab)) {
        this.#ledger.checkPrincipal(payload, tab.principal);
        this.#recordHolder(payload, tab);
      }
      // A closed client's list is out of date once another client has adopted its writes.
      for (const { payload, error } of tab.client.status === 'closed'
        ? []
        : tab.client.listHeldWrites()) {
        if (error.outcome === 'refused') {
          this.#ledger.checkRefusal(decodeText(payload), object.log);
        }
      }
      for (const { prefix, position, entries } of PREFIXES.map((key) =>
        tab.client.getMirror(key),
      )) {
        const actual = Array.from(entries, ([key, value]) => [key, decodeText(value)]).sort();
        if (position && !isDeepStrictEqual(actual, object.listEntries(prefix, position))) {
          throw new Error(
            `wrong mirror: ${prefix} at ${formatPosition(position)} has ${actual.join(' ')}`,
          );
        }
      }
    }
  }
}

/** Returns the tab's pending and held writes. */
function listPayloads({ client }: Tab): string[] {
  const heldPayloads = client.listHeldWrites().map(({ payload }) => payload);
  return [...client.listPendingPayloads(), ...heldPayloads].map(decodeText);
}
