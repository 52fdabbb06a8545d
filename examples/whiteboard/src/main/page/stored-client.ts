import {
  OfflineStore,
  TenureClient,
  type ClientOptions,
  type HeldWrite,
  type OfflineStoreOptions,
} from '@tenure/client';

export interface StoredClient {
  readonly client: TenureClient;
  /** Undefined on a page without HTTPS, where the edits do not survive a crash. */
  readonly store: OfflineStore | undefined;
}

const suspendedClients = new Set<TenureClient>();

/** Creates a client whose unconfirmed edits and board survive the end of this tab. */
export async function createStoredClient(
  options: ClientOptions,
  storeOptions: Pick<OfflineStoreOptions, 'principal' | 'loadsMirrors' | 'adoptsWrites'>,
): Promise<StoredClient> {
  const store = await OfflineStore.open({ ...options, ...storeOptions }).catch(() => undefined);
  const client = store
    ? new TenureClient({ ...options, store })
    : createSuspendingClient(options, storeOptions.adoptsWrites ?? true);
  // Stored edits too reach the others only when this board is open here.
  addEventListener('beforeunload', (event) => {
    if (hasUnsentEdits(client)) {
      event.preventDefault();
    }
  });
  return { client, store };
}

/** Stores an edit behind those of this page's closed client, for the board's next page. */
export async function storeEdit(
  storedClient: StoredClient,
  options: ClientOptions,
  principal: string,
  commands: readonly Uint8Array[],
): Promise<void> {
  if (storedClient.store === undefined) {
    suspendClient(storedClient.client, options);
    suspendClient(createClosedClient(options, commands), options);
    return;
  }
  const store = await OfflineStore.open({
    ...options,
    principal,
    loadsMirrors: false,
    adoptsWrites: false,
  });
  createClosedClient({ ...options, store }, commands);
  if (!(await store.flush())) {
    throw store.error;
  }
}

/** The client leaves `commands` in its store, or holds them if it has none. */
function createClosedClient(options: ClientOptions, commands: readonly Uint8Array[]): TenureClient {
  const client = new TenureClient(options);
  void Promise.allSettled(commands.map((command) => client.send(command)));
  client.close();
  return client;
}

/** Throws if the client has passed `writes` to the board's next page. */
export function discardEdits(client: TenureClient, writes: readonly HeldWrite[]): void {
  if (suspendedClients.has(client)) {
    throw new Error('the client is suspended, and its writes are in localStorage');
  }
  client.discardHeldWrites(writes);
}

function hasUnsentEdits(client: TenureClient): boolean {
  return client.pendingWriteCount > 0 || client.listHeldWrites().length > 0;
}

/** Passes the edits to the board's next page in any tab, through the local storage. */
function createSuspendingClient(options: ClientOptions, adoptsWrites: boolean): TenureClient {
  const resume = adoptsWrites ? takeStorageItems(formatKeyPrefix(options)) : [];
  const client = new TenureClient({ ...options, resume });
  addEventListener('pagehide', () => suspendClient(client, options));
  return client;
}

function suspendClient(client: TenureClient, options: ClientOptions): void {
  if (hasUnsentEdits(client) && !suspendedClients.has(client)) {
    // The back-forward cache can restore this page, whose client is then closed.
    addEventListener('pageshow', () => location.reload());
    // Orders this page's items of one millisecond.
    const index = String(suspendedClients.size).padStart(6, '0');
    const key = `${formatKeyPrefix(options)}${Date.now()}/${index}/${Math.random()}`;
    localStorage.setItem(key, client.suspend());
    suspendedClients.add(client);
  }
}

function formatKeyPrefix({ type, name, principal }: ClientOptions): string {
  return JSON.stringify([type, name, principal]);
}

/** Returns the oldest first. Earlier versions of the page use the session storage. */
function takeStorageItems(keyPrefix: string): string[] {
  try {
    return [localStorage, sessionStorage].flatMap((storage) =>
      Object.keys(storage)
        .filter((key) => key.startsWith(keyPrefix))
        .sort()
        .flatMap((key) => {
          const item = storage.getItem(key);
          storage.removeItem(key);
          return item ?? [];
        }),
    );
  } catch {
    // A browser that blocks site data throws on any access, and has stored nothing.
    return [];
  }
}
