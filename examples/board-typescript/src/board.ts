import { RefusedError, TenureObject, type Connection } from 'tenure:objects';
import {
  APPEND_TO_SHAPE,
  decodeCommand,
  decodeCommands,
  DELETE_SHAPE,
  GET_COUNTER,
  GET_SHAPE,
  INCREMENT_COUNTER,
  PUT_SHAPE,
} from './command.js';

export const SHAPE_PREFIX = 'shape/';
export const COUNTER_PREFIX = 'counter/';

const encoder = new TextEncoder();
const decoder = new TextDecoder();

export interface ValueStore {
  get(key: string): Uint8Array | undefined;
  put(key: string, value: Uint8Array): void;
  append(key: string, suffix: Uint8Array): void;
  delete(key: string): void;
  list(prefix: string): Iterable<[string, Uint8Array]>;
}

/** The whiteboard's shapes and counters, with the same keys and values as the Java board has. */
export abstract class BaseBoard extends TenureObject {
  protected abstract readonly values: ValueStore;

  protected abstract subscribe(connection: Connection): void;

  override onOpen(connection: Connection): void {
    if (connection.query.get('subscribe') !== 'false') {
      this.subscribe(connection);
    }
    const displayName = connection.query.get('displayName');
    if (displayName !== null) {
      connection.setPresence(displayName);
    }
  }

  override onMessage(_connection: Connection, payload: Uint8Array): string | undefined {
    let reply;
    for (const { operation, id, body } of decodeCommands(payload)) {
      switch (operation) {
        case PUT_SHAPE:
          this.values.put(SHAPE_PREFIX + id, body);
          break;
        case APPEND_TO_SHAPE:
          this.values.append(SHAPE_PREFIX + id, body);
          break;
        case DELETE_SHAPE:
          this.values.delete(SHAPE_PREFIX + id);
          break;
        case INCREMENT_COUNTER:
          reply = this.#incrementCounter(id);
          break;
        default:
          throw new RefusedError('bad_request', `operation ${operation} is not a write`);
      }
    }
    return reply;
  }

  /** A shape follows a byte that says whether it exists. */
  override onQuery(_connection: Connection, payload: Uint8Array): Uint8Array | string {
    const { operation, id } = decodeCommand(payload);
    if (operation === GET_COUNTER) {
      return this.#readCounter(id);
    } else if (operation !== GET_SHAPE) {
      throw new RefusedError('bad_request', `operation ${operation} is not a query`);
    }
    const shape = this.values.get(SHAPE_PREFIX + id);
    const reply = new Uint8Array(1 + (shape?.length ?? 0));
    if (shape !== undefined) {
      reply[0] = 1;
      reply.set(shape, 1);
    }
    return reply;
  }

  override async fetch(request: Request): Promise<Response> {
    const [, collection = '', encodedId = ''] = new URL(request.url).pathname.split('/');
    const id = decodeURIComponent(encodedId);
    switch (`${request.method} /${collection}${id === '' ? '' : '/ID'}`) {
      case 'GET /shapes':
        return Response.json(this.#listShapes());
      case 'GET /shapes/ID': {
        const shape = this.values.get(SHAPE_PREFIX + id);
        return new Response(shape, { status: shape === undefined ? 404 : 200 });
      }
      case 'PUT /shapes/ID':
        this.values.put(SHAPE_PREFIX + id, new Uint8Array(await request.arrayBuffer()));
        return new Response(null, { status: 204 });
      case 'DELETE /shapes/ID':
        this.values.delete(SHAPE_PREFIX + id);
        return new Response(null, { status: 204 });
      case 'GET /counters/ID':
        return new Response(this.#readCounter(id));
      case 'POST /counters/ID':
        return new Response(this.#incrementCounter(id));
      default:
        return new Response('A board serves /shapes, /shapes/ID and /counters/ID.', {
          status: 404,
        });
    }
  }

  /** Returns each shape in base64, by its id. */
  #listShapes(): Record<string, string> {
    return Object.fromEntries(
      Array.from(this.values.list(SHAPE_PREFIX), ([key, shape]) => [
        key.slice(SHAPE_PREFIX.length),
        btoa(Array.from(shape, (byte) => String.fromCharCode(byte)).join('')),
      ]),
    );
  }

  #readCounter(id: string): string {
    return decoder.decode(this.values.get(COUNTER_PREFIX + id)) || '0';
  }

  #incrementCounter(id: string): string {
    const value = String(BigInt(this.#readCounter(id)) + 1n);
    this.values.put(COUNTER_PREFIX + id, encoder.encode(value));
    return value;
  }
}
