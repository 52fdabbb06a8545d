import { appendValue, type Connection } from 'tenure:objects';
import { BaseBoard, COUNTER_PREFIX, SHAPE_PREFIX, type ValueStore } from './board.js';

/** Stores its values as keys, to which clients can subscribe. */
export class Board extends BaseBoard {
  readonly #kv = this.ctx.storage.kv;

  protected readonly values: ValueStore = {
    get: (key) => this.#kv.get(key),
    put: (key, value) => this.#kv.put(key, value),
    append: (key, suffix) => appendValue(this.ctx, key, suffix),
    delete: (key) => this.#kv.delete(key),
    list: (prefix) => this.#kv.list({ prefix }),
  };

  protected subscribe(connection: Connection): void {
    connection.subscribe(SHAPE_PREFIX);
    connection.subscribe(COUNTER_PREFIX);
  }
}
