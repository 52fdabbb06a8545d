import type { Operation } from '../protocol.js';

/** Salvage treats the keys under this prefix as one unit. */
export const PAGE_KEY_PREFIX = '\0sql/';
export const PAGE_BYTES = 4096;

/** Changes that are closer than this share an operation, whose header costs about as much. */
const MAX_GAP_WORDS = 8;
const WORD_BYTES = Int32Array.BYTES_PER_ELEMENT;
const PAGE_WORDS = PAGE_BYTES / WORD_BYTES;

function getPageKey(pageIndex: number): string {
  return PAGE_KEY_PREFIX + pageIndex.toString(16).padStart(8, '0');
}

function getWords(page: Uint8Array): Int32Array {
  return new Int32Array(page.buffer, page.byteOffset, PAGE_WORDS);
}

/** A database file whose pages are stored values. Each write becomes the bytes that it changed. */
export class PageFile {
  /** SQLite need not write a free page, so this can have holes. */
  readonly #pages: (Uint8Array | undefined)[] = [];
  readonly #emit: (operation: Operation) => void;

  constructor(emit: (operation: Operation) => void) {
    this.#emit = emit;
  }

  get byteCount(): number {
    return this.#pages.length * PAGE_BYTES;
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
    const key = getPageKey(pageIndex);
    const page = this.#pages[pageIndex];
    if (page === undefined) {
      this.#pages[pageIndex] = new Uint8Array(source);
      this.#emit(['put', key, new Uint8Array(source)]);
      return;
    }
    const [oldWords, newWords] = [getWords(page), getWords(source)];
    for (let index = 0; index < PAGE_WORDS; index++) {
      if (oldWords[index] !== newWords[index]) {
        const start = index;
        let end = index + 1;
        for (index = end; index < PAGE_WORDS && index <= end + MAX_GAP_WORDS; index++) {
          if (oldWords[index] !== newWords[index]) {
            end = index + 1;
          }
        }
        index--;
        const changed = Buffer.from(source.subarray(start * WORD_BYTES, end * WORD_BYTES));
        page.set(changed, start * WORD_BYTES);
        this.#emit(['overwrite', key, start * WORD_BYTES, changed]);
      }
    }
  }

  truncate(pageCount: number): void {
    if (pageCount < this.#pages.length) {
      this.#emit(['deleteRange', getPageKey(pageCount), getPageKey(this.#pages.length)]);
      this.#pages.length = pageCount;
    }
  }
}
