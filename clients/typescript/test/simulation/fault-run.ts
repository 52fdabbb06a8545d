import { isDeepStrictEqual } from 'node:util';
import { decodeText, formatPosition, type Result } from '../../src/index.js';
import { EditLedger } from './edit-ledger.js';
import { HOUR_MILLIS } from './model-object.js';
import { SimulatedBrowser, type Tab } from './simulated-browser.js';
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

/** Runs the library under the faults of `seed`. Returns the history, or throws a violation. */
export async function runFaults(seed: number, libraryCode?: string): Promise<string[]> {
  const browser = new SimulatedBrowser(seed, libraryCode);
  const run = new FaultRun(browser);
  try {
    await run.injectFaults();
    await run.recover();
    return run.history;
  } catch (error) {
    const steps = run.history.slice(-40).join('\n');
    throw new Error(`seed ${seed}: ${String(error)}\nlast steps:\n${steps}`, { cause: error });
  } finally {
    browser.restoreGlobals();
  }
}

/** Checks safety after every step, and after the faults that no edit is lost or left behind. */
class FaultRun {
  readonly history: string[] = [];
  readonly #browser: SimulatedBrowser;
  readonly #ledger = new EditLedger();
  readonly #tabs = new Set<Tab>();
  #deletionCount = 0;
  #runningDeletionCount = 0;

  constructor(browser: SimulatedBrowser) {
    this.#browser = browser;
  }

  async injectFaults(): Promise<void> {
    const { random } = this.#browser;
    // Each seed leaves out some kinds of action, so that the others meet more often.
    const actions = Object.entries(this.#listActions())
      .filter(([, [weight]]) => weight > 2 || random.drawFraction() < 0.7)
      .flatMap(([name, [weight, action]]) =>
        Array.from({ length: weight }, () => ({ name, action })),
      );
    for (let step = 0; step < STEP_COUNT; step++) {
      const { name, action } = this.#draw(actions);
      const tab = random.drawItem([...this.#tabs]) ?? (await this.#openTab());
      this.history.push(`${performance.now()} ms: ${name}, tab ${[...this.#tabs].indexOf(tab)}`);
      await action(tab);
      await this.#browser.advanceTime(random.drawInteger(this.#draw([5, 50, 300, 1500])));
      this.#checkState();
    }
  }

  /** Ends the faults. One running tab of each user must then deliver or offer all that is left. */
  async recover(): Promise<void> {
    const browser = this.#browser;
    this.#repairStorage();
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
    const lostPayloads = this.#ledger.listOpenPayloads();
    if (lostPayloads.length > 0) {
      throw new Error(`lost: ${lostPayloads.join(', ')}`);
    }
    this.history.push(...browser.object.log.map((write) => JSON.stringify(write)));
  }

  #listActions(): Record<string, [weight: number, action: (tab: Tab) => unknown]> {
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
      sleep: [2, () => browser.sleep(this.#draw([1, 13, 25, 200]) * HOUR_MILLIS)],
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
      deleteDatabase: [1, () => this.#deleteDatabase()],
    };
  }

  #draw<Item>(items: readonly Item[]): Item {
    return this.#browser.random.drawItem(items) as Item;
  }

  async #openTab(): Promise<Tab> {
    const tab = await this.#browser.openTab();
    const { client } = tab;
    this.#tabs.add(tab);
    client
      .listPendingPayloads()
      .forEach((payload, index) => this.#watchAnswer(payload, client.resumedWrites[index]));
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
    } else {
      tab.dispatchEvent('pageshow');
    }
  }

  async #quitBrowser(): Promise<void> {
    this.#tabs.forEach((tab) => this.#crashTab(tab));
    this.#repairStorage();
    await this.#browser.sleep(this.#draw([0, 13, 25, 200]) * HOUR_MILLIS);
  }

  #makeEdits(tab: Tab): void {
    if (tab.client.status === 'closed') {
      this.#crashTab(tab);
      return;
    }
    for (let count = this.#draw([1, 1, 3, 8]); count > 0; count--) {
      const key = `${this.#draw(PREFIXES)}${this.#browser.random.drawInteger(KEYS_PER_PREFIX)}`;
      const payload = this.#ledger.createEdit(key, tab.principal, tab);
      this.#watchAnswer(tab.library.encodeText(payload), tab.client.send(payload));
    }
  }

  #watchAnswer(payload: Uint8Array, answer: Promise<Result> | undefined): void {
    answer?.then(
      () => (this.#ledger.getEdit(decodeText(payload)).state = 'confirmed'),
      () => undefined,
    );
  }

  async #flushStore(tab: Tab): Promise<void> {
    const deletionCount = this.#deletionCount;
    const payloads = tab.client.status === 'closed' ? [] : listPayloads(tab);
    const isSaved = await tab.store.flush();
    if (isSaved && deletionCount === this.#deletionCount && this.#runningDeletionCount === 0) {
      payloads.forEach((payload) => (this.#ledger.getEdit(payload).isSaved = true));
    }
  }

  #decideHeldWrites({ client }: Tab): void {
    for (const write of client.status === 'closed' ? [] : client.listHeldWrites()) {
      const edit = this.#ledger.getEdit(decodeText(write.payload));
      const decision = this.#draw(['resend', 'resend', 'discard', 'postpone']);
      this.history.push(
        `${decision} ${decodeText(write.payload)}: ${write.error.code}, ${write.error.outcome}`,
      );
      if (decision === 'resend') {
        edit.wasResent = true;
        edit.unknownResendCount += write.error.outcome === 'unknown' ? 1 : 0;
        this.#watchAnswer(write.payload, client.resendHeldWrites([write])[0]);
      } else if (decision === 'discard') {
        edit.state = 'discarded';
        client.discardHeldWrites([write]);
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
      const openPayloads = this.#ledger.listOpenPayloads();
      const runningTabs = [...this.#tabs].filter(({ client }) => client.status !== 'closed');
      const inMemory = new Set(runningTabs.flatMap(listPayloads));
      openPayloads.forEach((payload) => (this.#ledger.getEdit(payload).isSaved = false));
      this.#ledger.forfeitUnsavedEdits(openPayloads.filter((payload) => !inMemory.has(payload)));
    });
  }

  #checkState(): void {
    const { object } = this.#browser;
    this.#ledger.checkLog(object.log);
    for (const tab of this.#tabs) {
      listPayloads(tab).forEach((payload) => this.#ledger.checkPrincipal(payload, tab.principal));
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
