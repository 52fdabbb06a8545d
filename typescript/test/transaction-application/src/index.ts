import { RefusedError, TenureObject, type AccessRequest, type Connection } from 'tenure:objects';
import { handlers } from './handlers.js';
import { requests } from './requests.js';

export interface Env {
  VAULTS: DurableObjectNamespace<Vault>;
}

/** What a command works on. */
export interface Scope {
  readonly ctx: DurableObjectState;
  readonly env: Env;
  /** The requests that wait for a command. */
  readonly waiters: (() => void)[];
}

/** A message or a path names a command, and has its argument. A token is `NAME:ROLE`. */
export class Vault extends TenureObject<Env> {
  readonly #scope: Scope = { ctx: this.ctx, env: this.env, waiters: [] };
  readonly #instanceId = crypto.randomUUID();

  static authorize({ token }: AccessRequest) {
    const [name = '', role = ''] = token.split(':');
    if (role === 'banned') {
      throw new RefusedError('banned', 'refused by the rule');
    } else if (role === 'broken') {
      throw new Error('the password is hunter2');
    } else if (role === 'expiring') {
      return { name, expiresAt: Date.now() + 3000 };
    } else if (role === 'surrogate' || role === 'huge') {
      return { name, claims: { [role === 'huge' ? 'x'.repeat(4_000_000) : '\ud800']: role } };
    }
    return name === '' ? null : { name, claims: { role } };
  }

  override onOpen(connection: Connection): void {
    connection.subscribe('shared/');
    connection.setTags(['member']);
    if (connection.query.has('refused')) {
      throw new RefusedError('forbidden', 'refused by onOpen');
    }
  }

  override async onMessage(connection: Connection, payload: Uint8Array): Promise<string> {
    const [command = '', argument = ''] = new TextDecoder().decode(payload).split(' ');
    return JSON.stringify((await handlers[command]?.(this.#scope, argument, connection)) ?? null);
  }

  override onQuery(connection: Connection, payload: Uint8Array): Promise<string> {
    return this.onMessage(connection, payload);
  }

  override onClose(connection: Connection): void {
    this.ctx.storage.kv.put(`closed/${connection.principal.name}`, connection.isOpen);
  }

  override onDelivery(_sender: DurableObjectId, payload: Uint8Array): void {
    this.ctx.storage.kv.put(`delivered/${new TextDecoder().decode(payload)}`, true);
  }

  override async fetch(request: Request): Promise<Response> {
    const [, command = '', argument = ''] = new URL(request.url).pathname.split('/');
    if (request.headers.has('upgrade')) {
      const { 0: client, 1: server } = new WebSocketPair();
      this.ctx.acceptWebSocket(server);
      server.send('welcome');
      return new Response(null, { status: 101, webSocket: client });
    }
    const result = await requests[command]?.(this.#scope, argument);
    return result instanceof Response ? result : Response.json(result ?? null);
  }

  throwError(): void {
    throw new Error('thrown by a method');
  }

  override webSocketMessage(socket: WebSocket, message: string): void {
    socket.send(this.#instanceId);
    if (message === 'throw') {
      throw new Error('thrown by webSocketMessage');
    }
  }

  override webSocketClose(): void {
    this.ctx.storage.kv.put('socketCountInClose', this.ctx.getWebSockets().length);
  }
}

export default { fetch: () => new Response(null, { status: 404 }) };
