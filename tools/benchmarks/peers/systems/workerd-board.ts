/** The board as a SQLite-backed Durable Object. This file runs inside workerd. */

export interface ObjectState {
  storage: {
    sql: {
      exec(
        statement: string,
        ...bindings: (string | Uint8Array)[]
      ): Iterable<Record<string, unknown>>;
    };
  };
  acceptWebSocket(socket: WebSocket, tags: string[]): void;
  getWebSockets(tag: string): WebSocket[];
  getTags(socket: WebSocket): string[];
}

interface Environment {
  boards: { getByName(name: string): { fetch(request: Request): Promise<Response> } };
}

declare const WebSocketPair: new () => Record<0 | 1, WebSocket>;

export function acceptSocket(
  state: ObjectState,
  request: Request,
  tags: string[],
  onAccept?: (socket: WebSocket) => void,
): Response {
  if (!request.headers.has('upgrade')) {
    return new Response('ready');
  }
  const sockets = new WebSocketPair();
  state.acceptWebSocket(sockets[1], tags);
  onAccept?.(sockets[1]);
  const upgrade = { status: 101, webSocket: sockets[0] };
  return new Response(null, upgrade);
}

export class Board {
  readonly #state: ObjectState;

  constructor(state: ObjectState) {
    this.#state = state;
    // Appending by row id is SQLite's cheapest insert; the shape id is not indexed.
    state.storage.sql.exec('CREATE TABLE IF NOT EXISTS shapes (shape TEXT)');
  }

  fetch(request: Request): Response {
    return acceptSocket(this.#state, request, []);
  }

  /** workerd's output gate holds the confirmation until the insert is durable. */
  webSocketMessage(socket: WebSocket, message: string): void {
    this.#state.storage.sql.exec('INSERT INTO shapes VALUES (?)', message);
    socket.send(message.slice(0, message.indexOf(' ')));
  }
}

export default {
  fetch(request: Request, environment: Environment): Promise<Response> {
    return environment.boards.getByName(new URL(request.url).pathname).fetch(request);
  },
};
