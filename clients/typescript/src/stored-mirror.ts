import { isDeleted, precedesDeletion } from './deletions.js';
import {
  createPrefixRange,
  parsePartition,
  readKeys,
  readValue,
  readValues,
  type Database,
  type Tables,
} from './indexed-db.js';
import { listKeySuffixes, readItem, writeItem } from './local-storage.js';
import type { Mirror, MirrorContent } from './mirror.js';
import type { Position } from './position.js';

/** localStorage has an item for each principal whose mirrors are not erased yet. */
const PENDING_SIGN_OUT_PREFIX = 'tenure-client/sign-out/';

/** localStorage has the time at which each partition's mirrors were last declared void. */
const REVOCATION_PREFIX = 'tenure-client/revoked/';

/** Under which conditions a mirror may be shown. Earlier libraries store neither field. */
interface MirrorAccess {
  readonly generation?: number | undefined;
  /** That of the token, as `Date.now()`. */
  readonly expiresAtMillis?: number;
}

export type LoadedMirror = MirrorContent & MirrorAccess;
type MirrorHeader = Omit<LoadedMirror, 'entries'> & { readonly savedAtMillis?: number };

export async function readMirrors(
  tables: Tables,
  partition: string,
  includesExpired: boolean,
): Promise<LoadedMirror[]> {
  const headers = (await readValues<MirrorHeader>(tables.mirrors, partition)).filter(
    ({ savedAtMillis = 0 }) => !precedesRevocation(partition, savedAtMillis),
  );
  const lastGeneration = Math.max(...headers.map(({ generation = -1 }) => generation));
  return Promise.all(
    headers
      .filter(({ generation = lastGeneration }) => generation === lastGeneration)
      .filter(({ expiresAtMillis = Infinity }) => includesExpired || expiresAtMillis > Date.now())
      .map(async (header) => {
        const entries = readValues<[string, Uint8Array]>(tables.entries, partition, header.prefix);
        return { ...header, entries: new Map(await entries) };
      }),
  );
}

/** Deletes the mirrors of a partition, or that of one prefix. */
export function eraseMirrors(
  tables: Tables,
  ...key: [partition: string, ...prefix: string[]]
): void {
  tables.mirrors.delete(createPrefixRange(...key));
  tables.entries.delete(createPrefixRange(...key));
}

/** Voids the stored mirrors synchronously, because a listener may unload the page at once. */
export function recordRevocation(partition: string): void {
  writeItem(REVOCATION_PREFIX + partition, String(Date.now()));
}

export function precedesRevocation(partition: string, timeMillis: number): boolean {
  return timeMillis <= Number(readItem(REVOCATION_PREFIX + partition) ?? -1);
}

export function hasRevocations(): boolean {
  return listKeySuffixes(REVOCATION_PREFIX).length > 0;
}

/** Deletes every principal's mirrors that are revoked, or may be of a deleted object. */
export async function eraseVoidMirrors(tables: Tables): Promise<void> {
  const [keys, headers] = await Promise.all([
    readKeys(tables.mirrors),
    readValues<MirrorHeader>(tables.mirrors),
  ]);
  headers.forEach(({ prefix, generation, savedAtMillis = 0 }, index) => {
    const partition = keys[index]?.[0] ?? '';
    if (
      isDeleted(partition, generation) ||
      precedesDeletion(partition, savedAtMillis) ||
      precedesRevocation(partition, savedAtMillis)
    ) {
      eraseMirrors(tables, partition, prefix);
    }
  });
}

/** The key is a string, so no range of array keys includes it. */
function formatSignOutKey(principal: string): string {
  return `sign-out/${principal}`;
}

/** Returns the id of the principal's last {@link erasePrincipalMirrors}, or 0. */
export async function readSignOutId(tables: Tables, principal: string): Promise<number> {
  return (await readValue<number>(tables.mirrors, formatSignOutKey(principal))) ?? 0;
}

/** Lets any page complete the sign-out, which another tab's transaction can delay. */
export function recordPendingSignOut(principal: string): void {
  writeItem(PENDING_SIGN_OUT_PREFIX + principal, String(createSignOutId()));
}

export function listPendingSignOuts(): string[] {
  return listKeySuffixes(PENDING_SIGN_OUT_PREFIX);
}

/** A sign-out whose erasure fails stays pending. */
export async function completeSignOuts(database: Database): Promise<void> {
  for (const principal of listPendingSignOuts()) {
    await erasePrincipalMirrors(database, principal).catch(() => undefined);
  }
}

export async function erasePrincipalMirrors(database: Database, principal: string): Promise<void> {
  // Pages that complete the same sign-out store the same id, so none stops a later store's saves.
  const signOutId = Number(readItem(PENDING_SIGN_OUT_PREFIX + principal) ?? createSignOutId());
  await database.runTransaction('readwrite', async (tables) => {
    tables.mirrors.put(signOutId, formatSignOutKey(principal));
    for (const [partition = ''] of await readKeys(tables.mirrors)) {
      if (parsePartition(partition).principal === principal) {
        eraseMirrors(tables, partition);
      }
    }
  });
  writeItem(PENDING_SIGN_OUT_PREFIX + principal, undefined);
}

function createSignOutId(): number {
  return 1 + Math.random();
}

/**
 * Saves one mirror into the copy that all tabs share.
 *
 * Invariant: the stored entries are the object's state at the stored position. Within an epoch, a
 * tab replaces only an older state. It writes only its changed keys if that state is among those that it has passed.
 */
export class StoredMirror {
  readonly #mirror: Mirror;
  readonly #key: [string, string];
  /** The keys that have changed since `#basePosition`. */
  readonly #changedKeys = new Set<string>();
  #basePosition: Position | undefined;
  #needsSave = false;
  #hasSyncedSinceSave = false;

  constructor(mirror: Mirror, partition: string, onChange: () => void) {
    this.#mirror = mirror;
    this.#key = [partition, mirror.prefix];
    this.#basePosition = mirror.position;
    const handleChange = () => {
      this.#needsSave = true;
      onChange();
    };
    mirror.on('change', ({ keys }) => {
      keys.forEach((key) => this.#changedKeys.add(key));
      handleChange();
    });
    mirror.on('reset', () => {
      this.#basePosition = undefined;
      handleChange();
    });
    mirror.on('synced', () => {
      this.#hasSyncedSinceSave = true;
      handleChange();
    });
  }

  /** Makes the next save check the stored copy, which may be gone or rolled back. */
  requestCheck(): void {
    this.#needsSave = true;
  }

  /** Saves nothing if `getAccess` returns undefined. */
  async save(tables: Tables, getAccess: () => MirrorAccess | undefined): Promise<void> {
    if (!this.#needsSave) {
      return;
    }
    const stored = (await readValue<MirrorHeader>(tables.mirrors, this.#key))?.position;
    const access = getAccess();
    const { prefix, position, entries, isSynced } = this.#mirror;
    this.#needsSave = false;
    if (position === undefined || access === undefined) {
      return;
    }
    // A higher epoch may be that of a cluster that no longer exists, so a live mirror replaces it.
    // If it was stored after this mirror had synced, it may be that of a reused name.
    const isLiveInOtherEpoch =
      isSynced && this.#hasSyncedSinceSave && stored?.epoch !== position.epoch;
    this.#hasSyncedSinceSave = false;
    if (stored && comparePositions(stored, position) > 0 && !isLiveInOtherEpoch) {
      return;
    }
    let keys: Iterable<string> = this.#changedKeys;
    if (stored && comparePositions(stored, position) === 0) {
      // Only a subscription shows that the token may read this prefix.
      if (!isSynced) {
        return;
      }
      keys = [];
    } else if (!stored || !this.#hasPassed(stored, position)) {
      eraseMirrors(tables, ...this.#key);
      keys = entries.keys();
    }
    for (const key of keys) {
      const value = entries.get(key);
      if (value === undefined) {
        tables.entries.delete([...this.#key, key]);
      } else {
        // A view would be stored with its whole buffer.
        tables.entries.put([key, value.slice()], [...this.#key, key]);
      }
    }
    const header: MirrorHeader = { prefix, position, ...access, savedAtMillis: Date.now() };
    tables.mirrors.put(header, this.#key);
    this.#changedKeys.clear();
    this.#basePosition = position;
  }

  /** A position in an earlier epoch may name a lost write, even if its sequence is in the range. */
  #hasPassed(stored: Position, current: Position): boolean {
    const order = this.#basePosition ? comparePositions(stored, this.#basePosition) : -1;
    return order === 0 || (order > 0 && stored.epoch === current.epoch);
  }
}

/** The epoch comes first, because the sequence falls after a loss. */
function comparePositions(left: Position, right: Position): number {
  return left.epoch - right.epoch || left.sequence - right.sequence;
}
