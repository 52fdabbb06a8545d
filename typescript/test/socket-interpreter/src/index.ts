import { DurableObject } from 'cloudflare:workers';
import type { SocketStep } from './program.js';

interface Env {
  ROOMS: DurableObjectNamespace<Room>;
}

export class Room extends DurableObject<Env> {
  override fetch(request: Request): Response {
    const { 0: client, 1: server } = new WebSocketPair();
    this.ctx.acceptWebSocket(server, [new URL(request.url).searchParams.get('index') ?? '']);
    this.#runStep({ kind: 'loop', text: 'joined', isBinary: false, omitted: [], repeated: [] });
    return new Response(null, { status: 101, webSocket: client });
  }

  override webSocketMessage(_socket: WebSocket, message: string): void {
    (JSON.parse(message) as SocketStep[]).forEach((step) => this.#runStep(step));
  }

  override webSocketClose(): void {
    // Only the room closes sockets.
  }

  #runStep(step: SocketStep): void {
    switch (step.kind) {
      case 'loop': {
        const data = step.isBinary ? new TextEncoder().encode(step.text) : step.text;
        const omitted = step.omitted.flatMap((index) => this.#listOpenSockets(index));
        const repeated = step.repeated.flatMap((index) => this.#listOpenSockets(index));
        const listed = this.#listOpenSockets().filter((socket) => !omitted.includes(socket));
        [...listed, ...repeated].forEach((socket) => socket.send(data));
        return;
      }
      case 'send':
        this.#listOpenSockets(step.index)[0]?.send(step.text);
        return;
      case 'close':
        this.#listOpenSockets(step.index)[0]?.close(4000, 'by the program');
        return;
      case 'put':
        this.ctx.storage.kv.put('key', crypto.randomUUID());
    }
  }

  #listOpenSockets(index?: number): WebSocket[] {
    return this.ctx
      .getWebSockets(index?.toString())
      .filter(({ readyState }) => readyState === WebSocket.OPEN);
  }
}

export default {
  fetch: (request, env) => env.ROOMS.getByName(new URL(request.url).pathname).fetch(request),
} satisfies ExportedHandler<Env>;
