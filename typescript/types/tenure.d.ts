/** What Tenure adds to Cloudflare's API, whose types are in `@cloudflare/workers-types`. */
declare module 'tenure:objects' {
  import { DurableObject } from 'cloudflare:workers';

  /** A string is sent as UTF-8. */
  export type Payload = ArrayBuffer | ArrayBufferView | string;

  export interface Principal {
    /** Is recorded with each write, and scopes deduplication. */
    name: string;
    claims?: Record<string, string>;
    /** When a socket closes unless its token has been refreshed, in milliseconds since 1970. */
    expiresAt?: number;
  }

  /**
   * The first argument of `static authorize(request, env)`, which a class with the access `rule`
   * must have. It returns a principal, returns null for 401, or throws a `RefusedError` for 403.
   */
  export interface AccessRequest {
    readonly id: DurableObjectId;
    /** Has no body. */
    readonly request: Request;
    /** From the client library, a bearer header or the `token` parameter; otherwise empty. */
    readonly token: string;
    readonly isWebSocket: boolean;
  }

  /** One `tenure.v1` socket. Its tags, attachment, presence and subscriptions survive a failover. */
  export interface Connection {
    readonly id: number;
    readonly principal: Required<Pick<Principal, 'name' | 'claims'>> & Principal;
    readonly path: string;
    readonly query: URLSearchParams;
    readonly tags: string[];
    readonly isOpen: boolean;
    send(data: Payload): void;
    close(code?: number, reason?: string): void;
    /** Sends the keys that start with `prefix`, and then their changes. Prefixes must not overlap. */
    subscribe(prefix: string): void;
    unsubscribe(prefix: string): void;
    setTags(tags: readonly string[]): void;
    serializeAttachment(value: unknown): void;
    deserializeAttachment(): unknown;
    setPresence(info: Payload): void;
    setEphemeralAllowed(isAllowed: boolean): void;
  }

  /** Positions, as `EPOCH.SEQUENCE`: that of the restored state, and the last before the restore. */
  export interface Restore {
    readonly source: string;
    readonly previous: string;
  }

  /** Refuses a socket, message, query or delivery. `code` has up to 64 of `a-z`, `0-9` and `_`. */
  export class RefusedError extends Error {
    readonly code: string;
    constructor(code: string, message: string);
  }

  // eslint-disable-next-line @typescript-eslint/no-invalid-void-type -- a handler may return nothing
  type Reply = Payload | void;

  /**
   * An object that serves `tenure.v1` sockets and receives deliveries. Each handler but `onClose` is
   * one transaction: it may await only storage, and an exception rolls back its writes and output.
   */
  export abstract class TenureObject<Env = Cloudflare.Env> extends DurableObject<Env> {
    /** Throwing refuses the socket. */
    onOpen?(connection: Connection): void | Promise<void>;
    /** Runs in place of `onOpen` when an open socket meets a new owner. */
    onResume?(connection: Connection): void | Promise<void>;
    /** A resent message does not run again. The result is part of its confirmation. */
    onMessage?(connection: Connection, payload: Uint8Array): Reply | Promise<Reply>;
    /** Must not write, and may run more than once. */
    onQuery?(connection: Connection, payload: Uint8Array): Reply | Promise<Reply>;
    onClose?(connection: Connection): void | Promise<void>;
    /**
     * Runs in place of `onClose` for a socket that has ended with an earlier owner, or has not resumed
     * within 10 s. It also runs for plain sockets, whose ids a script does not otherwise see.
     */
    onConnectionLost?(connectionId: number): void | Promise<void>;
    /**
     * Runs once for each restore by an operator, on the restored storage, also without a client. No
     * other handler runs until it has returned. If it throws, it is retried.
     */
    onRestore?(restore: Restore): void | Promise<void>;
    /** Applies another object's `deliver`, once and in order. Any error but a refusal retries it. */
    onDelivery?(sender: DurableObjectId, payload: Uint8Array): void | Promise<void>;
  }

  /** Returns the open `tenure.v1` sockets, oldest first. */
  export function getConnections(ctx: DurableObjectState, tag?: string): Connection[];

  /** Sends a binary message to every socket, or to those with `tag`, but not to `except`. */
  export function broadcast(
    ctx: DurableObjectState,
    data: Payload,
    options?: { tag?: string; except?: Connection },
  ): void;

  /**
   * Makes the node relay the messages of an accepted `socket` that start with `prefix`, in UTF-8, to the
   * object's other sockets that have any prefix. They reach no handler, may overtake other messages, and
   * may be replaced by their sender's next one or dropped. `null` ends both sending and receiving.
   *
   * The handler still gets such a message if it has over 16 KiB, or arrives before this call is durable.
   */
  export function setEphemeralPrefix(socket: WebSocket, prefix: string | null): void;

  /** Extends or creates the `Uint8Array` of `key`. The log and subscribers get only `data`. */
  export function appendValue(ctx: DurableObjectState, key: string, data: Payload): void;

  /** Commits a message to the outbox with the current transaction. */
  export function deliver(ctx: DurableObjectState, target: DurableObjectId, data: Payload): void;

  /** Deletes the object and its history when the current transaction commits. */
  export function deleteObject(ctx: DurableObjectState): void;
}
