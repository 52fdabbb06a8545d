import { DurableObject } from 'cloudflare:workers';

interface Env {
  ROOMS: DurableObjectNamespace<Room>;
}

/** One chat room. No client sees a message before it is durable. */
export class Room extends DurableObject<Env> {
  constructor(ctx: DurableObjectState, env: Env) {
    super(ctx, env);
    ctx.storage.sql.exec('CREATE TABLE IF NOT EXISTS messages (id INTEGER PRIMARY KEY, text TEXT)');
  }

  postMessage(text: string): void {
    this.ctx.storage.sql.exec('INSERT INTO messages (text) VALUES (?)', text);
    for (const socket of this.ctx.getWebSockets()) {
      socket.send(text);
    }
  }

  listMessages(): string[] {
    const query = 'SELECT text FROM messages ORDER BY id DESC LIMIT 100';
    const rows = this.ctx.storage.sql.exec<{ text: string }>(query).toArray();
    return rows.map((row) => row.text).reverse();
  }

  override fetch(): Response {
    const { 0: client, 1: server } = new WebSocketPair();
    this.ctx.acceptWebSocket(server);
    this.listMessages().forEach((text) => server.send(text));
    return new Response(null, { status: 101, webSocket: client });
  }

  override webSocketMessage(_socket: WebSocket, message: string | ArrayBuffer): void {
    if (typeof message === 'string') {
      this.postMessage(message);
    }
  }
}

/** Runs on the node that accepted the request. Check credentials here. */
export default {
  async fetch(request, env) {
    const name = /^\/rooms\/([^/]+)$/.exec(new URL(request.url).pathname)?.[1];
    if (name === undefined) {
      return new Response('Not found', { status: 404 });
    }
    const room = env.ROOMS.getByName(name);
    if (request.headers.get('upgrade')?.toLowerCase() === 'websocket') {
      return room.fetch(request);
    }
    if (request.method === 'POST') {
      await room.postMessage(await request.text());
    }
    return Response.json(await room.listMessages());
  },
} satisfies ExportedHandler<Env>;
