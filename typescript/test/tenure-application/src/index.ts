import { ORIGIN } from 'aliased-package';
import { waitUntil, WorkerEntrypoint } from 'cloudflare:workers';
import {
  appendValue,
  broadcast,
  deliver,
  getConnections,
  RefusedError,
  setEphemeralPrefix,
  TenureObject,
  type Connection,
} from 'tenure:objects';
import configuration from '../wrangler.toml';
import answerModule from './answer.wasm';
import data from './data.bin';
import { DIFFERENCES } from './differences.js';

interface Env {
  GREETING: string;
  LEDGERS: DurableObjectNamespace<Ledger>;
}

/** Throws an exception that nothing catches, from the `source` in the query. */
function throwUncaught(searchParams: URLSearchParams): Response {
  const source = searchParams.get('source');
  const throwError = () => {
    throw new Error(`thrown by ${source ?? ''}`);
  };
  if (source === 'timer') {
    setTimeout(throwError);
  } else if (source === 'waitUntil') {
    waitUntil(scheduler.wait(1).then(throwError));
  } else if (source === 'promise') {
    void scheduler.wait(1).then(throwError);
  } else {
    throwError();
  }
  return new Response();
}

/** Uses what Tenure adds to Cloudflare's API. A message is a command and its argument. */
export class Ledger extends TenureObject<Env> {
  #unstoredWriteCount = 0;

  constructor(ctx: DurableObjectState, env: Env) {
    super(ctx, env);
    ctx.storage.sql.exec('CREATE TABLE IF NOT EXISTS entries (text TEXT)');
  }

  override onOpen(connection: Connection): void {
    connection.subscribe('log');
    connection.setTags(connection.query.getAll('tag'));
  }

  override async onMessage(connection: Connection, payload: Uint8Array): Promise<string> {
    const [command, argument = ''] = new TextDecoder().decode(payload).split(' ');
    if (command === 'dismiss') {
      for (const socket of this.ctx.getWebSockets()) {
        socket.serializeAttachment('dismissed');
        socket.close(4000, 'dismissed');
      }
      throw new RefusedError('not_now', 'refused before a write');
    }
    this.#unstoredWriteCount++;
    this.#write(argument);
    connection.serializeAttachment(argument);
    broadcast(this.ctx, argument, { tag: 'listener' });
    if (command === 'throw') {
      throw new Error('thrown by onMessage');
    } else if (command === 'refuse') {
      throw new RefusedError('not_now', 'refused after a write');
    } else if (command === 'wait') {
      await scheduler.wait(1);
      this.#write('late');
    } else if (command === 'deliver') {
      deliver(this.ctx, this.env.LEDGERS.idFromName(argument), 'delivered');
    }
    await this.ctx.storage.get('log');
    this.#unstoredWriteCount--;
    return `stored ${argument}`;
  }

  override onQuery(connection: Connection, payload: Uint8Array): string {
    if (payload.length > 0) {
      this.#write('query');
    }
    return JSON.stringify({
      rows: [...this.ctx.storage.sql.exec('SELECT text FROM entries').raw()].flat(),
      attachment: connection.deserializeAttachment(),
      unstoredWriteCount: this.#unstoredWriteCount,
      listenerCount: getConnections(this.ctx, 'listener').length,
    });
  }

  override onDelivery(sender: DurableObjectId, payload: Uint8Array): void {
    this.#write(`${new TextDecoder().decode(payload)} by ${sender.name ?? ''}`);
  }

  override async fetch(request: Request): Promise<Response> {
    const { pathname, searchParams } = new URL(request.url);
    if (request.headers.has('upgrade')) {
      const { 0: client, 1: server } = new WebSocketPair();
      this.ctx.acceptWebSocket(server);
      server.serializeAttachment('accepted');
      server.send('welcome');
      return new Response(null, { status: 101, webSocket: client });
    }
    if (pathname === '/notify') {
      this.#write('notified');
      console.log('calling fetch');
      return fetch(searchParams.get('url') ?? '');
    }
    if (pathname === '/difference') {
      try {
        await DIFFERENCES[searchParams.get('name') ?? '']?.(this.ctx.storage);
        return new Response('works');
      } catch (error) {
        return new Response(String(error));
      }
    }
    if (pathname === '/throw') {
      return throwUncaught(searchParams);
    }
    if (pathname === '/sql') {
      return Response.json(this.ctx.storage.sql.exec(searchParams.get('text') ?? '').toArray());
    }
    if (pathname === '/oversized') {
      void this.ctx.storage.put('key', new Uint8Array(9 << 20));
      return new Response('confirmed');
    }
    return Response.json({ greeting: this.env.GREETING, stack: new Error('marker').stack });
  }

  /** A message is a number of repetitions of a large text, or empty to read the attachment. */
  override webSocketMessage(socket: WebSocket, message: string): void {
    if (message === '') {
      socket.send(socket.deserializeAttachment() as string);
      return;
    }
    if (message.startsWith('relay ')) {
      setEphemeralPrefix(socket, message.slice('relay '.length));
      socket.send('relaying');
      return;
    }
    if (message === 'close') {
      socket.close();
      return;
    }
    const text = 'é😀a'.repeat(Number(message));
    [text, 'between', text.slice(1)].forEach((output) => socket.send(output));
    socket.close(4000, 'sent');
  }

  #write(text: string): void {
    this.ctx.storage.sql.exec('INSERT INTO entries VALUES (?)', text);
    appendValue(this.ctx, 'log', `${text};`);
  }
}

export default class Entry extends WorkerEntrypoint<Env> {
  override fetch(request: Request): Response {
    const { pathname, searchParams } = new URL(request.url);
    if (pathname === '/throw') {
      return throwUncaught(searchParams);
    }
    const { getAnswer } = new WebAssembly.Instance(answerModule).exports;
    return Response.json({
      greeting: this.env.GREETING,
      defined: BUILD_NUMBER,
      aliased: ORIGIN,
      text: configuration.slice(0, 4),
      data: [...new Uint8Array(data)],
      answer: (getAnswer as () => number)(),
    });
  }
}
