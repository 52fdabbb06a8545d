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

  override fetch(request: Request): Promise<Response> | Response {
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
    } else if (request.url.endsWith('/reset')) {
      this.ctx.abort();
    }
    return serveOperation(request, this);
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
    const [, route = '', name = ''] = new URL(request.url).pathname.split('/');
    const stub = env.PEER.getByName(name);
    switch (route) {
      case 'classes':
        return Response.json(await describeClasses());
      case 'counts':
        return Response.json(await stub.getCounts());
      case 'entry':
        return serveOperation(request, {
          addCount: (...call) => context.waitUntil(stub.addCount(...call)),
        });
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
