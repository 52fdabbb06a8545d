import {
  OfflineStore,
  TenureClient,
  type ClientOptions,
  type OfflineStoreOptions,
} from '@tenure/client';

export interface StoredClient {
  readonly client: TenureClient;
  /** Undefined on a page without HTTPS, where the edits survive only a reload. */
  readonly store: OfflineStore | undefined;
}

/** Creates a client whose unconfirmed edits and board survive the end of this tab. */
export async function createStoredClient(
  options: ClientOptions,
  storeOptions: Pick<OfflineStoreOptions, 'principal' | 'loadsMirrors'>,
): Promise<StoredClient> {
  const store = await OfflineStore.open({ ...options, ...storeOptions }).catch(() => undefined);
  const client = store ? new TenureClient({ ...options, store }) : createReloadableClient(options);
  // Stored edits too reach the others only when this board is open here.
  addEventListener('beforeunload', (event) => {
    if (hasUnsentEdits(client)) {
      event.preventDefault();
    }
  });
  return { client, store };
}

function hasUnsentEdits(client: TenureClient): boolean {
  return client.pendingWriteCount > 0 || client.listHeldWrites().length > 0;
}

/** Passes the edits to this tab's next page through the session storage. */
function createReloadableClient(options: ClientOptions): TenureClient {
  const key = JSON.stringify([options.type, options.name, options.principal]);
  const client = new TenureClient({ ...options, resume: takeSessionItem(key) });
  const suspendClient = () => {
    if (hasUnsentEdits(client)) {
      removeEventListener('pagehide', suspendClient);
      // The back-forward cache can restore this page, whose client is then closed.
      addEventListener('pageshow', () => location.reload());
      sessionStorage.setItem(key, client.suspend());
    }
  };
  addEventListener('pagehide', suspendClient);
  return client;
}

function takeSessionItem(key: string): string | undefined {
  try {
    const item = sessionStorage.getItem(key);
    sessionStorage.removeItem(key);
    return item ?? undefined;
  } catch {
    // A browser that blocks site data throws on any access, and has stored nothing.
    return undefined;
  }
}
