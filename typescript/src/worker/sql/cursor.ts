import { registerHostClass } from '../storage/cloneable.js';
import type { QueryResult, SqlValue } from './statement.js';

type Row = Record<string, SqlValue>;

/** Cloudflare's `SqlStorageCursor`, over a complete result. */
export class SqlStorageCursor implements IterableIterator<Row> {
  readonly columnNames: string[];
  readonly rowsRead: number;
  readonly rowsWritten: number;
  readonly #rows: SqlValue[][];
  #index = 0;

  constructor({ columnNames, rows, rowsRead, rowsWritten }: QueryResult) {
    this.columnNames = columnNames;
    this.rowsRead = rowsRead;
    this.rowsWritten = rowsWritten;
    this.#rows = rows;
  }

  next(): IteratorResult<Row, undefined> {
    const values = this.#rows[this.#index++];
    if (values === undefined) {
      return { done: true, value: undefined };
    }
    const columns = this.columnNames.map((name, index) => [name, values[index] ?? null] as const);
    return { done: false, value: Object.fromEntries(columns) };
  }

  toArray(): Row[] {
    return [...this];
  }

  one(): Row {
    const [row, ...others] = this;
    if (row === undefined || others.length > 0) {
      const found = row === undefined ? 'no results' : 'multiple results';
      throw new Error(`Expected exactly one result from SQL query, but got ${found}.`);
    }
    return row;
  }

  *raw(): IterableIterator<SqlValue[]> {
    for (let values; (values = this.#rows[this.#index++]) !== undefined;) {
      yield values;
    }
  }

  close(): void {
    this.#index = this.#rows.length;
  }

  [Symbol.dispose](): void {
    this.close();
  }

  [Symbol.iterator](): this {
    return this;
  }
}

registerHostClass(SqlStorageCursor);
