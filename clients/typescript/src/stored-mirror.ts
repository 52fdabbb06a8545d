import {
  awaitRequest,
  createPrefixRange,
  erasePartition,
  parsePartition,
  readKeys,
  readValues,
  type Database,
  type Tables,
} from './indexed-db.js';
import { listKeySuffixes, readItem, writeItem } from './local-storage.js';
import type { Mirror, MirrorContent } from './mirror.js';
import type { Position } from './position.js';

/** localStorage has an item for each principal whose mirrors are not erased yet. */
const PENDING_SIGN_OUT_PREFIX = 'tenure-client/sign-out/';

type MirrorHeader = Omit<MirrorContent, 'entries'>;

export async function readMirrors(tables: Tables, partition: string): Promise<MirrorContent[]> {
  const headers = await readValues<MirrorHeader>(tables.mirrors, partition);
  return Promise.all(
    headers.map(async (header) => {
      const entries = readValues<[string, Uint8Array]>(tables.entries, partition, header.prefix);
      return { ...header, entries: new Map(await entries) };
    }),
  );
}

/** Deletes the mirrors of `partition`, or with `isForAllPrincipals` every mirror of its object. */
export async function eraseMirrors(
  tables: Tables,
  partition: string,
  isForAllPrincipals: boolean,
): Promise<void> {
  const { type, name } = parsePartition(partition);
  for (const [other = ''] of await readKeys(tables.mirrors)) {
    const object = parsePartition(other);
    if (
      other === partition ||
      (isForAllPrincipals && object.type === type && object.name === name)
    ) {
      erasePartition(tables, other, ['mirrors', 'entries']);
    }
  }
}

/** The key is a string, so no range of array keys includes it. */
function formatSignOutKey(principal: string): string {
  return `sign-out/${principal}`;
}

/** The key is a string too, and all principals share it. */
function formatDeletionKey(partition: string): string {
  const { type, name } = parsePartition(partition);
  return `deleted/${type}/${name}`;
}

/** Returns the last epochs of the object's clients that have received `object_deleted`. */
export async function readDeletedEpochs(tables: Tables, partition: string): Promise<number[]> {
  const request = tables.mirrors.get(formatDeletionKey(partition));
  return (await awaitRequest(request as IDBRequest<number[] | undefined>)) ?? [];
}

export async function recordDeletedEpoch(
  tables: Tables,
  partition: string,
  { epoch, sequence }: Position,
): Promise<void> {
  const epochs = await readDeletedEpochs(tables, partition);
  if (sequence > 0 && !epochs.includes(epoch)) {
    tables.mirrors.put([...epochs, epoch], formatDeletionKey(partition));
  }
}

/** Returns the id of the principal's last {@link erasePrincipalMirrors}, or 0. */
export async function readSignOutId(tables: Tables, principal: string): Promise<number> {
  const request = tables.mirrors.get(formatSignOutKey(principal)) as IDBRequest<number | undefined>;
  return (await awaitRequest(request)) ?? 0;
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
        erasePartition(tables, partition, ['mirrors', 'entries']);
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

  /** Saves nothing if the mirror's position is in or before one of `deletedEpochs`. */
  async save(tables: Tables, deletedEpochs: readonly number[]): Promise<void> {
    if (!this.#needsSave) {
      return;
    }
    const request = tables.mirrors.get(this.#key) as IDBRequest<MirrorHeader | undefined>;
    const stored = (await awaitRequest(request))?.position;
    const { prefix, position, entries, isSynced } = this.#mirror;
    this.#needsSave = false;
    if (
      position === undefined ||
      (position.sequence > 0 && deletedEpochs.some((epoch) => position.epoch <= epoch))
    ) {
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
      keys = [];
    } else if (!stored || !this.#hasPassed(stored, position)) {
      this.#deleteCopy(tables);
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
    tables.mirrors.put({ prefix, position } satisfies MirrorHeader, this.#key);
    this.#changedKeys.clear();
    this.#basePosition = position;
  }

  /** A position in an earlier epoch may name a lost write, even if its sequence is in the range. */
  #hasPassed(stored: Position, current: Position): boolean {
    const order = this.#basePosition ? comparePositions(stored, this.#basePosition) : -1;
    return order === 0 || (order > 0 && stored.epoch === current.epoch);
  }

  #deleteCopy(tables: Tables): void {
    tables.mirrors.delete(this.#key);
    tables.entries.delete(createPrefixRange(...this.#key));
  }
}

/** The epoch comes first, because the sequence falls after a loss. */
function comparePositions(left: Position, right: Position): number {
  return left.epoch - right.epoch || left.sequence - right.sequence;
}
