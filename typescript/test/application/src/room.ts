import { DurableObject } from 'cloudflare:workers';
import { captureError, type Env } from './environment.js';

/** Accepts hibernating sockets, or with `?listener` sockets that have event listeners. */
export class Room extends DurableObject<Env> {
  readonly #instanceId = crypto.randomUUID();

  override fetch(request: Request): Response {
    const parameters = new URL(request.url).searchParams;
    const { 0: client, 1: server } = new WebSocketPair();
    if (parameters.has('listener')) {
      server.accept();
      server.addEventListener('message', ({ data }) => {
        server.send((data as object).constructor.name);
      });
      server.addEventListener('close', ({ code, reason }) => this.#broadcast(`${code} ${reason}`));
    } else {
      this.ctx.acceptWebSocket(server, parameters.getAll('tag'));
      this.ctx.setWebSocketAutoResponse(new WebSocketRequestResponsePair('ping', 'pong'));
      server.serializeAttachment({ name: parameters.get('name'), since: new Date(0) });
    }
    server.send('welcome');
    const protocol = request.headers.get('sec-websocket-protocol');
    const headers = protocol === null ? undefined : { 'sec-websocket-protocol': protocol };
    return new Response(null, { status: 101, webSocket: client, headers });
  }

  override async webSocketMessage(socket: WebSocket, message: string | ArrayBuffer): Promise<void> {
    if (typeof message !== 'string') {
      const bytes = new Uint8Array(message).reverse();
      socket.send(bytes);
      bytes.fill(0);
      return;
    }
    const [command = '', argument] = message.split(' ');
    switch (command) {
      case 'describe': {
        socket.send(
          JSON.stringify({
            instanceId: this.#instanceId,
            attachment: socket.deserializeAttachment() as unknown,
            tags: this.ctx.getTags(socket),
            socketCount: this.ctx.getWebSockets().length,
          }),
        );
        return;
      }
      case 'broadcast': {
        this.#broadcast(message, argument);
        return;
      }
      case 'close': {
        socket.close(4000, 'requested');
        const error = await captureError(() => socket.send('late'));
        this.#broadcast(`${socket.readyState} ${error}`, 'observer');
        return;
      }
      default:
        socket.send('before the exception');
        throw new Error('thrown by webSocketMessage');
    }
  }

  override webSocketClose(socket: WebSocket, code: number, reason: string): void {
    const { name } = socket.deserializeAttachment() as { name: string };
    this.#broadcast(`${name} ${code} ${reason}`, 'observer');
  }

  #broadcast(message: string, tag?: string): void {
    this.ctx.getWebSockets(tag).forEach((socket) => socket.send(message));
  }
}
