import type { TenureError } from './errors.js';
import type { Position } from './position.js';
import type { AdoptedWrite, HeldWrite } from './write-queue.js';

/** `connecting` covers the first attempt and every later one; `closed` is final. */
export type Status = 'connecting' | 'connected' | 'closed';

export interface Owner {
  readonly name: string;
  /** Empty if the owner advertises no client URL. */
  readonly url: string;
}

/** A connection that announced itself to the object's other connections. */
export interface Participant {
  readonly connectionId: number;
  readonly principal: string;
  readonly info: Uint8Array;
}

export interface ClientEvents {
  /** `error` says why the last connection ended. Emitted again after each failed attempt. */
  status: { status: Status; error?: TenureError };
  /** The connection is attached to this owner: after each connect, move and failover. */
  owner: Owner;
  /** The object sent or broadcast a message, after committing all writes that it could see. */
  message: Uint8Array;
  ephemeral: { connectionId: number; channel: string; payload: Uint8Array };
  presence: { participant: Participant; joined: boolean };
  /**
   * Writes that this client saw, up to `lastPosition`, were lost after `survivingPosition`. The
   * client holds the pending writes that may depend on them, and reconnects.
   */
  diverged: { survivingPosition: Position; lastPosition: Position };
  /** The result of `listHeldWrites()` has changed to this. */
  held: readonly HeldWrite[];
  /** The client sends these writes, which a tab that has ended left in the offline store. */
  adopted: readonly AdoptedWrite[];
}
