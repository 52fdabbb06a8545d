/** The application of the end-to-end tests that crash nodes and workers. */
import {
  deleteObject,
  deliver,
  RefusedError,
  TenureObject,
  type AccessRequest,
  type Connection,
  type Principal,
  type Restore,
} from 'tenure:objects';

interface Env {
  COUNTERS: DurableObjectNamespace<Counter>;
}

/** The test of deploys replaces it. */
const VERSION = 'version 1';
const decoder = new TextDecoder();
const retainedArrays: Uint8Array[] = [];

/** Counts both in a key and in a table, which must always agree. */
export class Counter extends TenureObject<Env> {
  readonly #leakedArrays: Uint8Array[] = [];

  constructor(ctx: DurableObjectState, env: Env) {
    super(ctx, env);
    ctx.storage.sql.exec('CREATE TABLE IF NOT EXISTS increments (id INTEGER PRIMARY KEY)');
  }

  runCommand(command: string): string {
    const [name = '', argument = ''] = command.split(' ');
    switch (name) {
      case 'increment':
        return this.#increment();
      case 'version':
        return VERSION;
      case 'read':
        return String(this.#readCount());
      case 'fail':
        this.#increment();
        throw new RefusedError('failed_on_purpose', 'the increment is rolled back');
      case 'overflow':
        // Only the node checks the size of a transaction's pages.
        this.ctx.storage.sql.exec(
          `CREATE TABLE large AS SELECT randomblob(1e6) FROM json_each('[1, 2, 3, 4, 5]')`,
        );
        return this.#increment();
      case 'crash':
        this.#increment();
        throw new Error('the increment is rolled back');
      case 'deliver':
        deliver(this.ctx, this.env.COUNTERS.idFromName(argument), 'increment');
        return this.#increment();
      case 'alarm':
        void this.ctx.storage.setAlarm(Date.now() + Number(argument));
        return '';
      case 'delete':
        deleteObject(this.ctx);
        return '';
      case 'retain':
        retainedArrays.push(new Uint8Array(60e6).fill(1));
        return '';
      case 'release':
        retainedArrays.length = 0;
        return '';
      case 'fill':
        this.ctx.storage.sql.exec(`
          CREATE VIRTUAL TABLE IF NOT EXISTS notes USING fts5(text);
          WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 500)
          INSERT INTO notes SELECT '${argument} ' || hex(randomblob(100)) FROM numbers;
          DELETE FROM notes WHERE rowid % 5 = 0`);
        return this.#increment();
      case 'search':
        return this.#searchNotes(argument);
      case 'events':
        return this.#listEvents().join();
      case 'leak':
        setInterval(() => this.#leakedArrays.push(new Uint8Array(1 << 20).fill(1)), 10);
        return '';
      case 'loop':
        for (this.#increment(); ;);
      case 'allocate':
        this.#increment();
        for (const arrays = []; ;) {
          arrays.push(new Uint8Array(1 << 20).fill(1));
        }
      default:
        throw new RefusedError('bad_request', `unknown command: ${command}`);
    }
  }

  override async fetch(request: Request): Promise<Response> {
    if (request.headers.has('upgrade')) {
      const { 0: client, 1: server } = new WebSocketPair();
      this.ctx.acceptWebSocket(server);
      server.send('welcome');
      return new Response(null, { status: 101, webSocket: client });
    }
    if (request.headers.has('x-digest')) {
      await crypto.subtle.digest('SHA-256', new Uint8Array(1));
    }
    const result = this.runCommand((await request.text()) || 'read');
    if (request.headers.has('x-delay')) {
      await new Promise((resolve) => setTimeout(resolve, Number(request.headers.get('x-delay'))));
    }
    return new Response(result);
  }

  override webSocketMessage(socket: WebSocket, message: string): void {
    socket.send(this.runCommand(message));
  }

  /** Its first run fails. */
  override alarm(info?: AlarmInvocationInfo): void {
    if (!info?.isRetry) {
      throw new Error('the alarm is retried');
    }
    this.runCommand('deliver witness');
  }

  override onOpen(connection: Connection): void {
    if (connection.query.has('refuse')) {
      throw new RefusedError('not_welcome', 'the socket is refused');
    }
    connection.subscribe('count');
  }

  override onMessage(_connection: Connection, payload: Uint8Array): string {
    return this.runCommand(decoder.decode(payload));
  }

  override onQuery(connection: Connection): string {
    return `${connection.principal.name} ${this.runCommand('read')}`;
  }

  override onDelivery(_sender: DurableObjectId, payload: Uint8Array): void {
    this.runCommand(decoder.decode(payload));
  }

  override onRestore({ source }: Restore): void {
    this.ctx.storage.kv.put('events', [...this.#listEvents(), `restored ${source}`]);
  }

  override onConnectionLost(): void {
    this.ctx.storage.kv.put('events', [...this.#listEvents(), 'lost']);
  }

  #listEvents(): string[] {
    return this.ctx.storage.kv.get('events') ?? [];
  }

  /** Returns the count, the result of SQLite's check of all pages, and the number of matches. */
  #searchNotes(word: string): string {
    const queries = ['PRAGMA quick_check', `SELECT count(*) FROM notes('${word}')`];
    const rows = queries.flatMap((query) => [
      ...this.ctx.storage.sql.exec(query).raw<(string | number)[]>(),
    ]);
    return [this.#readCount(), ...rows.flat()].join(' ');
  }

  #increment(): string {
    const count = String(this.#readCount() + 1);
    this.ctx.storage.kv.put('count', new TextEncoder().encode(count));
    this.ctx.storage.sql.exec('INSERT INTO increments DEFAULT VALUES');
    return count;
  }

  #readCount(): number {
    const count = Number(decoder.decode(this.ctx.storage.kv.get<Uint8Array>('count')));
    const { rowCount } = this.ctx.storage.sql
      .exec<{ rowCount: number }>('SELECT count(*) AS rowCount FROM increments')
      .one();
    if (count !== rowCount) {
      throw new Error(`the key has ${count}, and the table has ${rowCount} rows`);
    }
    return count;
  }
}

export class Guarded extends Counter {
  static authorize({ token }: AccessRequest): Principal | null {
    return token === 'secret' ? { name: 'editor' } : null;
  }
}

export class Framed extends Guarded {}

export class Hidden extends Counter {}

export default {
  async fetch(request, env) {
    const [, route = '', name = ''] = new URL(request.url).pathname.split('/');
    const counter = () => env.COUNTERS.getByName(name);
    switch (route) {
      case 'fetch':
        return counter().fetch(request);
      case 'rpc':
        return new Response(await counter().runCommand(await request.text()));
      case 'loop':
        for (;;);
      case 'leak':
        for (;;) {
          retainedArrays.push(new Uint8Array(1 << 20).fill(1));
          await scheduler.wait(10);
        }
      default:
        return new Response(VERSION);
    }
  },
} satisfies ExportedHandler<Env>;
