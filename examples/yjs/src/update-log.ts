import { encode, writeUint8Array } from 'lib0/encoding';

/** The earlier Java example wrote `update/NUMBER`. These keys sort after those, and never collide. */
const UPDATE_PREFIX = 'update/';
const OWN_PREFIX = `${UPDATE_PREFIX}v2/`;
/** Holds all but the last part of an update that exceeds `PART_BYTES`. */
const PART_PREFIX = 'part/';
const PART_BYTES = 4 << 20;

/** What a key costs to load, in bytes of an update. */
const KEY_COST_BYTES = 256;
const MIN_COMPACTION_BYTES = 128 << 10;
/** Few enough deletions for one transaction. */
const DELETION_BATCH_SIZE = 20_000;

function formatIndex(index: number): string {
  return String(index).padStart(12, '0');
}

/** Stores a document as Yjs updates, whose order does not matter. */
export class UpdateLog {
  readonly #ctx: DurableObjectState;
  #nextIndex = 0;
  #firstUpdateBytes = 0;
  #totalBytes = 0;

  constructor(ctx: DurableObjectState) {
    this.#ctx = ctx;
  }

  /** Whether the log has doubled since its first update, which is the result of a compaction. */
  get needsCompaction(): boolean {
    return this.#totalBytes > 2 * this.#firstUpdateBytes + MIN_COMPACTION_BYTES;
  }

  /** Must finish before the first write. */
  *readUpdates(): Generator<Uint8Array> {
    const { kv } = this.#ctx.storage;
    for (const [key, lastPart] of kv.list<Uint8Array>({ prefix: UPDATE_PREFIX })) {
      const parts = [...kv.list<Uint8Array>({ prefix: `${PART_PREFIX}${key}/` })];
      const update = concatenate([...parts.map(([, part]) => part), lastPart]);
      if (key.startsWith(OWN_PREFIX)) {
        this.#nextIndex = Number(key.slice(OWN_PREFIX.length)) + 1;
      }
      this.#countUpdate(update);
      yield update;
    }
  }

  /** Calls `onStored` in the transaction that completes `update`, before any other event. */
  append(update: Uint8Array, onStored: () => void): void {
    if (update.length <= PART_BYTES) {
      this.#writeLastPart(this.#allocateKey(), update, update);
      onStored();
    } else {
      void this.#ctx.blockConcurrencyWhile(async () => {
        await this.#writeParts(update);
        onStored();
      });
    }
  }

  /** Replaces the log with one update. A crash leaves some of the old ones, which is harmless. */
  async compact(encodeDocument: () => Uint8Array): Promise<void> {
    await this.#ctx.blockConcurrencyWhile(async () => {
      if (this.needsCompaction) {
        const { kv } = this.#ctx.storage;
        // An update goes before its parts, so that no incomplete one remains.
        const oldKeys = [UPDATE_PREFIX, PART_PREFIX].flatMap((prefix) =>
          Array.from(kv.list({ prefix }), ([key]) => key),
        );
        this.#firstUpdateBytes = this.#totalBytes = 0;
        await this.#writeParts(encodeDocument());
        for (const [index, oldKey] of oldKeys.entries()) {
          kv.delete(oldKey);
          if ((index + 1) % DELETION_BATCH_SIZE === 0) {
            await this.#ctx.storage.sync();
          }
        }
      }
    });
  }

  /** Each part takes a transaction. */
  async #writeParts(update: Uint8Array): Promise<void> {
    const key = this.#allocateKey();
    let offset = 0;
    for (; update.length - offset > PART_BYTES; offset += PART_BYTES) {
      const part = update.subarray(offset, offset + PART_BYTES);
      this.#ctx.storage.kv.put(`${PART_PREFIX}${key}/${formatIndex(offset)}`, part.slice());
      await this.#ctx.storage.sync();
    }
    this.#writeLastPart(key, update.slice(offset), update);
  }

  /** Skips a key whose update a crash has left incomplete. The next compaction deletes its parts. */
  #allocateKey(): string {
    for (;;) {
      const key = OWN_PREFIX + formatIndex(this.#nextIndex++);
      if (this.#ctx.storage.kv.get(`${PART_PREFIX}${key}/${formatIndex(0)}`) === undefined) {
        return key;
      }
    }
  }

  #writeLastPart(key: string, lastPart: Uint8Array, update: Uint8Array): void {
    this.#ctx.storage.kv.put(key, lastPart);
    this.#countUpdate(update);
  }

  #countUpdate(update: Uint8Array): void {
    this.#firstUpdateBytes ||= update.length;
    this.#totalBytes += update.length + KEY_COST_BYTES;
  }
}

function concatenate(parts: Uint8Array[]): Uint8Array {
  return encode((encoder) => parts.forEach((part) => writeUint8Array(encoder, part)));
}
