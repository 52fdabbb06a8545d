import { RefusedError } from 'tenure:objects';
import { BaseBoard, type ValueStore } from './board.js';

class Table implements ValueStore {
  readonly #sql: SqlStorage;

  constructor(sql: SqlStorage) {
    this.#sql = sql;
    sql.exec('CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL)');
  }

  get(key: string): Uint8Array | undefined {
    return this.#select('key = ?', key).at(0)?.[1];
  }

  put(key: string, value: Uint8Array): void {
    this.#sql.exec('INSERT OR REPLACE INTO entries VALUES (?, ?)', key, value);
  }

  append(key: string, suffix: Uint8Array): void {
    const prefix = this.get(key) ?? new Uint8Array();
    const value = new Uint8Array(prefix.length + suffix.length);
    value.set(prefix);
    value.set(suffix, prefix.length);
    this.put(key, value);
  }

  delete(key: string): void {
    this.#sql.exec('DELETE FROM entries WHERE key = ?', key);
  }

  list(prefix: string): [string, Uint8Array][] {
    return this.#select('instr(key, ?) = 1', prefix);
  }

  #select(condition: string, parameter: string): [string, Uint8Array][] {
    const query = `SELECT key, value FROM entries WHERE ${condition} ORDER BY key`;
    return Array.from(
      this.#sql.exec<{ key: string; value: ArrayBuffer }>(query, parameter),
      ({ key, value }) => [key, new Uint8Array(value)],
    );
  }
}

/** Stores its values as rows with a primary key. */
export class Board extends BaseBoard {
  protected readonly values = new Table(this.ctx.storage.sql);

  protected subscribe(): never {
    throw new RefusedError('unsupported', 'rows have no subscriptions; pass subscribe=false');
  }
}
