import { copyToBuffer } from '../conversions.js';
import type { Operation } from '../protocol.js';

/** Salvage treats the keys under this prefix as one unit. */
export const PAGE_KEY_PREFIX = '\0sql/';
export const PAGE_BYTES = 4096;

/** Changes that are closer than this share a range, whose header in the log costs about as much. */
const MAX_GAP_WORDS = 4;
const WORD_BYTES = BigInt64Array.BYTES_PER_ELEMENT;
const PAGE_WORDS = PAGE_BYTES / WORD_BYTES;

/** Fields of the first page; see https://www.sqlite.org/fileformat.html#the_database_header. */
const [CHANGE_COUNTER_OFFSET, APPLICATION_ID_OFFSET, FIELD_BYTES] = [24, 68, 4];
const EMPTY_PAGE = Buffer.alloc(PAGE_BYTES);

/** The allocator returns a freed block of this size to the system, and keeps a single page. */
const SLAB_BYTES = 512 << 10;
/** A smaller file would waste much of a slab. */
const MIN_SLAB_FILE_BYTES = 8 * SLAB_BYTES;

function viewField(page: Uint8Array, offset: number): Uint8Array {
  return page.subarray(offset, offset + FIELD_BYTES);
}

export function getPageKey(pageIndex: number): string {
  return PAGE_KEY_PREFIX + pageIndex.toString(16).padStart(8, '0');
}

/** Copying a page into these costs less than a view of it. */
const [OLD_WORDS, NEW_WORDS] = [new BigInt64Array(PAGE_WORDS), new BigInt64Array(PAGE_WORDS)];
const [OLD_BYTES, NEW_BYTES] = [new Uint8Array(OLD_WORDS.buffer), new Uint8Array(NEW_WORDS.buffer)];
/** Every range but the first follows a gap that is longer than its header. */
const PATCH_WORDS = new BigInt64Array(1 + PAGE_WORDS);
const PATCH_VIEW = new DataView(PATCH_WORDS.buffer);

/** Returns the first index from `startIndex` at which the words differ, or their count. */
function findChange(oldWords: BigInt64Array, newWords: BigInt64Array, startIndex: number): number {
  const wordCount = oldWords.length;
  let index = startIndex;
  while (index < wordCount && oldWords[index] === newWords[index]) {
    index++;
  }
  return index;
}

/** Returns the ranges of a `patch` operation, which are valid until the next call. */
function encodePatch(oldPage: Uint8Array, newPage: Uint8Array): Uint8Array {
  OLD_BYTES.set(oldPage);
  NEW_BYTES.set(newPage);
  let patchIndex = 0;
  for (let start = findChange(OLD_WORDS, NEW_WORDS, 0); start < PAGE_WORDS;) {
    const headerOffset = WORD_BYTES * patchIndex++;
    let [end, next] = [start, start];
    for (
      ;
      next < PAGE_WORDS && next <= end + MAX_GAP_WORDS;
      next = findChange(OLD_WORDS, NEW_WORDS, end)
    ) {
      while (end <= next) {
        PATCH_WORDS[patchIndex++] = NEW_WORDS[end++] as bigint;
      }
    }
    PATCH_VIEW.setUint32(headerOffset, start * WORD_BYTES);
    PATCH_VIEW.setUint32(headerOffset + WORD_BYTES / 2, (end - start) * WORD_BYTES);
    start = next;
  }
  return new Uint8Array(PATCH_WORDS.buffer, 0, patchIndex * WORD_BYTES);
}

/** A database file whose pages are stored values. Each write becomes the bytes that it changed. */
export class PageFile {
  /** Set only during a commit, whose operations no savepoint can drop. */
  isWritable = false;
  /** A page of zeros may be absent, except for the last, which determines the size. */
  readonly #pages: (Uint8Array | undefined)[] = [];
  readonly #emit: (operation: Operation) => void;
  #freeSlabPart = new Uint8Array();

  constructor(emit: (operation: Operation) => void) {
    this.#emit = emit;
  }

  get byteCount(): number {
    return this.#pages.length * PAGE_BYTES;
  }

  countStoredPages(): number {
    return this.#pages.filter((page) => page !== undefined).length;
  }

  /**
   * Whether the last writer had checked the file's integrity. Such a writer copies the change
   * counter to the application id. Releases up to 0.3.0, which could damage a file, only increment it.
   */
  get isChecked(): boolean {
    const header = this.#pages[0];
    if (header === undefined) {
      return this.#pages.length === 0;
    }
    const counter = viewField(header, CHANGE_COUNTER_OFFSET);
    return Buffer.compare(counter, viewField(header, APPLICATION_ID_OFFSET)) === 0;
  }

  listPages(): readonly (Uint8Array | undefined)[] {
    return this.#pages;
  }

  /** Takes ownership of `page`. */
  loadPage(key: string, page: Uint8Array): void {
    this.#pages[Number.parseInt(key.slice(PAGE_KEY_PREFIX.length), 16)] = page;
  }

  /** `target` lies within one page. Returns false past the end of the file. */
  read(offset: number, target: Uint8Array): boolean {
    const page = this.#pages[Math.floor(offset / PAGE_BYTES)];
    if (page === undefined) {
      target.fill(0);
    } else {
      target.set(page.subarray(offset % PAGE_BYTES, (offset % PAGE_BYTES) + target.length));
    }
    return offset < this.byteCount;
  }

  writePage(pageIndex: number, source: Uint8Array): void {
    const page = this.#pages[pageIndex];
    if (pageIndex === 0) {
      source.set(viewField(source, CHANGE_COUNTER_OFFSET), APPLICATION_ID_OFFSET);
    }
    // SQLite zeroes each page that it frees, and logging those zeros would cost the table's size.
    if (source[0] === 0 && pageIndex < this.#pages.length - 1 && EMPTY_PAGE.equals(source)) {
      if (page !== undefined) {
        this.#pages[pageIndex] = undefined;
        this.#emit(['delete', getPageKey(pageIndex)]);
      }
      return;
    }
    if (page === undefined) {
      this.#pages[pageIndex] = this.#copyPage(source);
      this.#emit(['put', getPageKey(pageIndex), new Uint8Array(source)]);
      return;
    }
    const patch = encodePatch(page, source);
    if (patch.length > 0) {
      page.set(source);
      this.#emit(['patch', pageIndex, copyToBuffer(patch)]);
    }
  }

  truncate(pageCount: number): void {
    if (pageCount < this.#pages.length) {
      this.#emit(['deleteRange', getPageKey(pageCount), getPageKey(this.#pages.length)]);
      this.#pages.length = pageCount;
    }
  }

  #copyPage(source: Uint8Array): Uint8Array {
    if (this.byteCount < MIN_SLAB_FILE_BYTES) {
      return new Uint8Array(source);
    }
    const slab = this.#freeSlabPart.length > 0 ? this.#freeSlabPart : new Uint8Array(SLAB_BYTES);
    slab.set(source);
    this.#freeSlabPart = slab.subarray(PAGE_BYTES);
    return slab.subarray(0, PAGE_BYTES);
  }
}
