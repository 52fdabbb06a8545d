import {
  OfflineStore,
  TenureClient,
  type ClientOptions,
  type OfflineStoreOptions,
} from '@tenure/client';

export interface StoredClient {
  readonly client: TenureClient;
  /** Undefined if the browser blocks site data. */
  readonly store: OfflineStore | undefined;
}

/** Creates a client whose unconfirmed edits and board survive the end of this tab. */
export async function createStoredClient(
  options: ClientOptions,
  storeOptions: Pick<OfflineStoreOptions, 'principal' | 'loadsMirrors' | 'adoptsWrites'>,
): Promise<StoredClient> {
  const store = await OfflineStore.open({ ...options, ...storeOptions }).catch(() => undefined);
  const resume = store && storeOptions.adoptsWrites !== false ? takeSuspendedEdits(options) : [];
  const client = new TenureClient({ ...options, store, resume });
  // Stored edits too reach the others only when this board is open here.
  addEventListener('beforeunload', (event) => {
    if (client.pendingWriteCount > 0 || client.listHeldWrites().length > 0) {
      event.preventDefault();
    }
  });
  return { client, store };
}

/** Stores an edit behind those of this page's closed client, for the board's next page. */
export async function storeEdit(
  options: ClientOptions,
  principal: string,
  commands: readonly Uint8Array[],
): Promise<void> {
  const store = await OfflineStore.open({
    ...options,
    principal,
    loadsMirrors: false,
    adoptsWrites: false,
  });
  const client = new TenureClient({ ...options, store });
  void Promise.allSettled(commands.map((command) => client.send(command)));
  client.close();
  if (!(await store.flush())) {
    throw store.error;
  }
}

/** Removes and returns what earlier versions of the page have left without HTTPS, oldest first. */
function takeSuspendedEdits({ type, name, principal }: ClientOptions): string[] {
  const keyPrefix = JSON.stringify([type, name, principal]);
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
