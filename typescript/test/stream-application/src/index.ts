/** Serves `/ROUTE/NAME/OPERATION`. Each route takes another way to the operation. */
import { DurableObject } from 'cloudflare:workers';
import { describeClasses } from './classes.js';
import { serveOperation } from './operations.js';

interface Env {
  PEER: DurableObjectNamespace<Peer>;
}

/** Reads both bodies in this code, which passing them on unread would avoid. */
async function pipeRequest(request: Request, stub: DurableObjectStub<Peer>): Promise<Response> {
  const { url, method, headers } = request;
  const body = request.body?.pipeThrough(new TransformStream());
  const response = await stub.fetch(url, { method, headers, body });
  return new Response(response.body?.pipeThrough(new TransformStream()), response);
}

/** Returns what the socket receives. `ending` is the last message, or `caller` to close it. */
async function talkOverSocket(stub: DurableObjectStub<Peer>, ending: string): Promise<string[]> {
  const response = await stub.fetch('http://peer/', { headers: { upgrade: 'websocket' } });
  const socket = response.webSocket as WebSocket;
  const events: string[] = [];
  const messages = ['count', 'count', 'é', new Uint8Array(300_000)];
  socket.binaryType = 'arraybuffer';
  socket.accept();
  messages.forEach((message) => socket.send(message));
  socket.addEventListener('message', ({ data }) => {
    events.push(typeof data === 'string' ? data : `${(data as ArrayBuffer).byteLength} bytes`);
    if (events.length > messages.length && ending === 'caller') {
      socket.close(4000, 'by the caller');
    } else if (events.length > messages.length) {
      socket.send(ending);
    }
  });
  return new Promise((resolve) =>
    socket.addEventListener('close', ({ code, reason }) =>
      resolve([...events, `${code} ${reason}`]),
    ),
  );
}

export class Peer extends DurableObject<Env> {
  readonly #counts: Record<string, number> = {};
  readonly #subscribers = new Set<WritableStreamDefaultWriter>();

  addCount(name: string, count: number): void {
    this.#counts[name] = (this.#counts[name] ?? 0) + count;
  }

  getCounts(): Record<string, number> {
    return { ...this.#counts, subscribers: this.#subscribers.size };
  }

  relayRequest(request: Request): Promise<Response> {
    return pipeRequest(request, this.env.PEER.getByName(request.url.split('/')[4] ?? ''));
  }

  override async fetch(request: Request): Promise<Response> {
    if (this.ctx.id.name?.startsWith('relay-')) {
      return this.relayRequest(request);
    } else if (request.url.endsWith('/subscribe')) {
      const { readable, writable } = new TransformStream();
      const writer = writable.getWriter();
      this.#subscribers.add(writer);
      writer.closed.catch(() => this.#subscribers.delete(writer));
      this.#sendEvent([writer]);
      return new Response(readable, { headers: { 'content-type': 'text/event-stream' } });
    } else if (request.url.endsWith('/publish')) {
      this.ctx.storage.kv.put('number', this.#getNumber() + 1);
      this.#sendEvent([...this.#subscribers]);
      return Response.json(this.#getNumber());
    } else if (request.url.endsWith('/transact')) {
      await this.#sendInTransaction();
      return new Response();
    } else if (request.headers.has('upgrade')) {
      const { 0: client, 1: server } = new WebSocketPair();
      this.ctx.acceptWebSocket(server, ['tag']);
      server.send('welcome');
      return new Response(null, { status: 101, webSocket: client });
    } else if (request.url.endsWith('/reset')) {
      this.ctx.abort();
    }
    return serveOperation(request, this);
  }

  override async webSocketMessage(socket: WebSocket, message: string | ArrayBuffer): Promise<void> {
    if (message === 'count') {
      const count = (await this.ctx.storage.get<number>('count')) ?? 0;
      await this.ctx.storage.put('count', count + 1);
      socket.send(`${count + 1} of ${this.ctx.getWebSockets('tag').length} socket`);
    } else if (message === 'close') {
      socket.close(4001, 'by the object');
    } else if (message === 'reset') {
      this.ctx.abort();
    } else {
      socket.send(message);
    }
  }

  override webSocketClose(socket: WebSocket, code: number, reason: string): void {
    this.addCount(`close ${code} ${reason}`, 1);
    socket.close(4000, reason);
  }

  talkToPeer(name: string, ending: string): Promise<string[]> {
    return talkOverSocket(this.env.PEER.getByName(name), ending);
  }

  /** The second write waits for the reader of the stream, which so runs during the transaction. */
  #sendInTransaction(): Promise<void> {
    return this.ctx.storage.transaction(async () => {
      this.ctx.storage.kv.put('number', this.#getNumber() + 1);
      for (const writer of [...this.#subscribers, ...this.#subscribers]) {
        await writer.write(new TextEncoder().encode('x'));
      }
      await scheduler.wait(1000);
    });
  }

  #getNumber(): number {
    return this.ctx.storage.kv.get<number>('number') ?? 0;
  }

  #sendEvent(writers: WritableStreamDefaultWriter[]): void {
    const event = new TextEncoder().encode(`data: ${this.#getNumber()}\n\n`);
    writers.forEach((writer) => void writer.write(event).catch(() => undefined));
  }
}

export default {
  async fetch(request, env, context) {
    const [, route = '', name = '', ending = ''] = new URL(request.url).pathname.split('/');
    const stub = env.PEER.getByName(name);
    switch (route) {
      case 'classes':
        return Response.json(await describeClasses(stub));
      case 'counts':
        return Response.json(await stub.getCounts());
      case 'entry':
        return serveOperation(request, {
          addCount: (...call) => context.waitUntil(stub.addCount(...call)),
        });
      case 'entry-socket':
        return Response.json(await talkOverSocket(stub, ending));
      case 'object-socket':
        return Response.json(await env.PEER.getByName(`caller-${name}`).talkToPeer(name, ending));
      case 'uncounted':
        return serveOperation(request, { addCount: () => undefined });
      case 'wrapped': {
        const response = await stub.fetch(request);
        return new Response(response.body, response);
      }
      case 'piped':
        return pipeRequest(request, stub);
      default:
        return env.PEER.getByName(`relay-${name}`).fetch(request);
    }
  },
} satisfies ExportedHandler<Env>;
