import { ByteWriter, getVarintSize } from './bytes.js';
import type { Position } from './position.js';

export interface MirrorPosition {
  readonly prefix: string;
  readonly position: Position;
}

export type ClientFrame =
  | {
      type: 'hello';
      clientId: string;
      token: string;
      lastPosition: Position;
      confirmedThrough: number;
      resendAgeMillis: number;
      mirrors: readonly MirrorPosition[];
      /** An earlier id of this client, whose connection is to end. */
      previousClientId?: string;
      /** Whether the socket gets Ready, and has no effect until its Activate. */
      isStandby?: boolean;
      /** Whether the client follows a Move. */
      isMovable?: boolean;
      /** That of the Move for which this standby socket is opened. */
      moveTicket?: number;
      /** Whether the client reads `isReplyErased` of a Confirm. */
      acceptsErasedReplies?: boolean;
      /** Identifies this socket, or the one whose Refresh this standby carries. */
      socketId?: number;
      /** Whether the client reads `isPresenceRetained` of a Welcome. */
      acceptsPresenceDeltas?: boolean;
      /** Whether the client follows a Route. */
      acceptsRoutes?: boolean;
      /** That of the last SubscriptionTicket, or empty. Without the field, the node sends none. */
      subscriptionTicket?: Uint8Array;
    }
  | {
      type: 'send';
      number: number;
      confirmedThrough: number;
      payload: Uint8Array;
      isShared?: boolean;
    }
  | { type: 'query'; id: number; payload: Uint8Array }
  | { type: 'ephemeral'; channel: string; payload: Uint8Array }
  | { type: 'refresh'; token: string; number: number }
  | { type: 'ping'; id: number; hasWaitingCalls: boolean }
  | { type: 'activate'; connectionId: number };

export type Hello = Extract<ClientFrame, { type: 'hello' }>;
export type Refresh = Extract<ClientFrame, { type: 'refresh' }>;

const TYPE_CODES = { hello: 1, send: 2, query: 3, ephemeral: 4, refresh: 5, ping: 6, activate: 7 };

/** Appends `frame` with its header to `writer`. */
export function writeClientFrame(writer: ByteWriter, frame: ClientFrame): void {
  writer.writeByte(TYPE_CODES[frame.type]);
  const body = frame.type === 'send' ? writer : new ByteWriter();
  switch (frame.type) {
    case 'send': {
      // The length is computed in advance, which saves a buffer and a copy for every write.
      const { number, confirmedThrough, payload, isShared = false } = frame;
      const fieldBytes =
        getVarintSize(number) + getVarintSize(confirmedThrough) + getVarintSize(payload.length);
      writer.writeVarint(fieldBytes + payload.length + (isShared ? 1 : 0));
      writer.writeVarint(number).writeVarint(confirmedThrough).writeBytes(payload);
      if (isShared) {
        writer.writeByte(1);
      }
      return;
    }
    case 'hello':
      body.writeString(frame.clientId).writeString(frame.token).writePosition(frame.lastPosition);
      body.writeVarint(frame.confirmedThrough).writeVarint(frame.resendAgeMillis);
      body.writeVarint(frame.mirrors.length);
      for (const mirror of frame.mirrors) {
        body.writeString(mirror.prefix).writePosition(mirror.position);
      }
      body.writeString(frame.previousClientId ?? '').writeByte(frame.isStandby ? 1 : 0);
      body.writeByte(frame.isMovable ? 1 : 0).writeVarint(frame.moveTicket ?? 0);
      body.writeByte(frame.acceptsErasedReplies ? 1 : 0).writeVarint(frame.socketId ?? 0);
      body.writeByte(frame.acceptsPresenceDeltas ? 1 : 0).writeByte(frame.acceptsRoutes ? 1 : 0);
      if (frame.subscriptionTicket !== undefined) {
        body.writeBytes(frame.subscriptionTicket);
      }
      break;
    case 'activate':
      body.writeVarint(frame.connectionId);
      break;
    case 'query':
      body.writeVarint(frame.id).writeBytes(frame.payload);
      break;
    case 'ephemeral':
      body.writeString(frame.channel).writeBytes(frame.payload);
      break;
    case 'refresh':
      body.writeString(frame.token).writeVarint(frame.number);
      break;
    case 'ping':
      body.writeVarint(frame.id).writeByte(frame.hasWaitingCalls ? 1 : 0);
      break;
  }
  writer.writeBytes(body.getBytes());
}
