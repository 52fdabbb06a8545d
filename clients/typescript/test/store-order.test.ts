// For a longer run: FIRST_SEED=1 SEED_COUNT=2000 npx vitest run clients/typescript/test/store-order
import { expect, onTestFinished, test } from 'vitest';
import { decodeText, type OfflineStore, type TenureClient } from '../src/index.js';
import { OBJECT, SimulatedBrowser, type Page } from './simulation/simulated-browser.js';

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 1);
const SEED_COUNT = Number(process.env.SEED_COUNT ?? 60);
const STEP_COUNT = 80;
const MAX_PAYLOAD_BYTES = 16;
const SEEDS = Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index);

interface OpenedStore {
  readonly page: Page;
  readonly store: OfflineStore;
  /** The saved writes whose clients had ended when `open` was called. */
  readonly endedWrites: Write[];
}

interface Author extends OpenedStore {
  readonly client: TenureClient;
  /** The writes that must be applied before this client's own. */
  readonly predecessors: Write[];
}

interface Write {
  readonly payload: string;
  readonly author: Author;
  /** The pages in which a client has had it among its `resumedWrites`. */
  readonly resumingPages: Set<Page>;
  isSaved: boolean;
}

/** Opens, connects, closes and ends clients in two tabs at random. */
class LifecycleRun {
  readonly writes: Write[] = [];
  readonly #browser: SimulatedBrowser;
  readonly #pages: Page[];
  readonly #hasQuota: boolean;
  #unusedStores: OpenedStore[] = [];
  #authors: Author[] = [];

  /** `hasQuota`: saves fail at times. No tab ends then, because it would lose its unsaved writes. */
  constructor(browser: SimulatedBrowser, hasQuota: boolean, tabCount: number) {
    this.#hasQuota = hasQuota;
    this.#browser = browser;
    this.#pages = Array.from({ length: tabCount }, () => browser.openPage());
  }

  async runStep(): Promise<void> {
    const { random, network } = this.#browser;
    const page = random.drawItem(this.#pages) as Page;
    const author = random.drawItem(this.#authors);
    const unusedStore = random.drawItem(this.#unusedStores);
    const actions: [weight: number, action: () => unknown][] = [
      [5, () => this.#openStore(page)],
      [4, () => unusedStore && this.#createClient(unusedStore)],
      [5, () => author && this.#sendWrite(author)],
      [3, () => author && this.#closeClient(author)],
      [1, () => (this.#hasQuota ? this.#changeQuota() : this.#endTab(page))],
      [2, () => network.setOnline(random.drawFraction() < 0.6)],
      [1, () => network.blockSockets('upload')],
    ];
    random.drawItem(
      actions.flatMap(([weight, action]) => Array.from({ length: weight }, () => action)),
    )?.();
    await this.#browser.advanceTime(random.drawInteger(random.drawItem([0, 20, 300, 2000]) ?? 0));
  }

  /**
   * Opens a client in one page after the other. Each must apply all writes, unless a later page
   * has an unsaved one: only that page's clients continue its writes, and their successors wait.
   */
  async openLastClients(isApplied: (write: Write) => boolean): Promise<void> {
    for (const [index, page] of this.#pages.entries()) {
      await this.#browser.waitFor(this.#openStore(page));
      this.#createClient(
        this.#unusedStores.findLast((opened) => opened.page === page) as OpenedStore,
      );
      const isHeldByLaterPage = (write: Write) =>
        !write.isSaved && !isApplied(write) && this.#pages.indexOf(write.author.page) > index;
      if (!this.writes.some(isHeldByLaterPage)) {
        await this.#browser.waitUntil(() => this.writes.every(isApplied));
      }
    }
  }

  async #openStore(page: Page): Promise<void> {
    const endedWrites = this.#listEndedWrites().filter(({ isSaved }) => isSaved);
    const store = await page.library.OfflineStore.open({ ...OBJECT, principal: 'first' });
    if (this.#pages.includes(page)) {
      this.#unusedStores.push({ page, store, endedWrites });
    }
  }

  #createClient(opened: OpenedStore): void {
    const { page, store, endedWrites } = opened;
    const predecessors = this.#listEndedWrites().filter(
      (write) =>
        write.author.page === page || write.resumingPages.has(page) || endedWrites.includes(write),
    );
    const client = new page.library.TenureClient({
      urls: ['http://127.0.0.1:1'],
      ...OBJECT,
      token: 'first',
      store,
    });
    const resumed = client.listPendingPayloads().map(decodeText);
    this.writes.forEach(
      (write) => resumed.includes(write.payload) && write.resumingPages.add(page),
    );
    const author = { ...opened, client, predecessors };
    this.#unusedStores = this.#unusedStores.filter((other) => other !== opened);
    this.#authors.push(author);
    this.#sendWrite(author);
  }

  #sendWrite(author: Author): void {
    const isLarge = this.#hasQuota && this.#browser.random.drawFraction() < 0.3;
    const payload = `a/note=${this.writes.length}`.padEnd(isLarge ? MAX_PAYLOAD_BYTES + 1 : 0, '.');
    const write = { payload, author, resumingPages: new Set<Page>(), isSaved: false };
    this.writes.push(write);
    author.client.send(payload).catch(() => undefined);
    void author.store.flush().then((isSaved) => (write.isSaved = isSaved));
  }

  #changeQuota(): void {
    const { random, storage } = this.#browser;
    storage.fault = random.drawFraction() < 0.5 ? 'quota' : 'none';
  }

  #closeClient(author: Author): void {
    author.client.close();
    this.#authors = this.#authors.filter((other) => other !== author);
  }

  #endTab(page: Page): void {
    page.crash();
    this.#pages[this.#pages.indexOf(page)] = this.#browser.openPage();
    this.#authors = this.#authors.filter((author) => author.page !== page);
    this.#unusedStores = this.#unusedStores.filter((opened) => opened.page !== page);
  }

  #listEndedWrites(): Write[] {
    return this.writes.filter(({ author }) => !this.#authors.includes(author));
  }
}

const FEW_SEEDS = SEEDS.slice(0, Math.ceil(SEED_COUNT / 3));
const DEFAULTS = { hasQuota: false, hasWebLocks: true, tabCount: 2 };

test.each([
  ...SEEDS.map((seed) => ({ ...DEFAULTS, seed })),
  ...FEW_SEEDS.flatMap((seed) => [
    { ...DEFAULTS, seed, hasQuota: true, tabCount: 1 },
    { ...DEFAULTS, seed, hasQuota: seed % 2 === 0, hasWebLocks: seed % 2 === 0 },
  ]),
  // A tab waits for a running one whose `open` has reserved its queues.
  { ...DEFAULTS, seed: 304, hasQuota: true },
])(
  "applies ended clients' writes once, and before their successors': %j",
  async ({ seed, hasQuota, hasWebLocks, tabCount }) => {
    const browser = new SimulatedBrowser(seed);
    onTestFinished(() => browser.restoreGlobals());
    browser.storage.maxPayloadBytes = MAX_PAYLOAD_BYTES;
    browser.storage.hasWebLocks = hasWebLocks;
    const run = new LifecycleRun(browser, hasQuota, tabCount);
    for (let step = 0; step < STEP_COUNT; step++) {
      await run.runStep();
    }

    browser.network.setOnline(true);
    const findIndex = (write: Write) =>
      browser.object.log.findIndex(({ payload }) => payload === write.payload);
    await (hasQuota ? run.openLastClients((write) => findIndex(write) >= 0) : browser.openTab());
    await browser.waitUntil(() =>
      run.writes.every((write) => !(write.isSaved || hasQuota) || findIndex(write) >= 0),
    );

    const applied = run.writes.filter((write) => findIndex(write) >= 0);
    expect(browser.object.log).toHaveLength(applied.length);
    expect(
      applied.flatMap((write) =>
        write.author.predecessors
          .filter((earlier) => findIndex(earlier) > findIndex(write))
          .map((earlier) => `${earlier.payload} follows ${write.payload}`),
      ),
    ).toEqual([]);
  },
);
