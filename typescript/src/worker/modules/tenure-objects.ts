/** The module `tenure:objects`. Its documentation is in `types/tenure.d.ts`. */
import { copyBytes } from '../conversions.js';
import { normalizeKey } from '../limits.js';
import { Connection, copyPayload } from '../objects/connections.js';
import { DurableObjectState } from '../objects/object-state.js';
import { appendBytes } from '../storage/key-value.js';
import { DurableObjectId } from '../stubs/object-id.js';
import { getSocketState } from '../web/web-socket.js';
import { DurableObject } from './cloudflare-workers.js';

export { RefusedError } from '../refused-error.js';

/** The most that an entry of the outbox adds to its target and payload. */
const DELIVERY_OVERHEAD_BYTES = 64;

/** Has no methods, since an RPC could call them. It marks a class that has `tenure.v1` handlers. */
export class TenureObject extends DurableObject<DurableObjectState> {}

export function getConnections(state: DurableObjectState, tag?: string): Connection[] {
  const parts = DurableObjectState.getParts(state);
  parts.emitOperation(['listSockets', tag === undefined ? null : normalizeKey('the tag', tag)]);
  return [...parts.connections.values()]
    .filter(
      (connection) => connection.isOpen && (tag === undefined || connection.tags.includes(tag)),
    )
    .sort((left, right) => Connection.compareAges(left, right));
}

export function broadcast(
  state: DurableObjectState,
  data: unknown,
  { tag, except }: { tag?: string; except?: Connection } = {},
): void {
  DurableObjectState.getParts(state).emitOperation([
    'broadcast',
    copyPayload('the message', data),
    tag === undefined ? null : normalizeKey('the tag', tag),
    except?.id ?? null,
  ]);
}

export function setEphemeralPrefix(webSocket: unknown, prefix: unknown): void {
  const state = getSocketState(webSocket);
  if (!state.isAccepted) {
    throw new TypeError('call accept() or acceptWebSocket() before setEphemeralPrefix()');
  } else if (prefix !== null && (typeof prefix !== 'string' || prefix === '')) {
    throw new TypeError('the prefix must be a string that is not empty, or null');
  }
  state.emit(['ephemeralPrefix', normalizeKey('the prefix', prefix ?? '')]);
}

export function appendValue(state: DurableObjectState, key: string, data: unknown): void {
  appendBytes(DurableObjectState.getParts(state).store, key, copyBytes(data));
}

export function deliver(state: DurableObjectState, target: DurableObjectId, data: unknown): void {
  const { type, name } = DurableObjectId.getAddress(target);
  const payload = copyPayload('the delivery', data);
  const byteCount = payload.length + Buffer.byteLength(type + name) + DELIVERY_OVERHEAD_BYTES;
  DurableObjectState.getParts(state).store.addWrite(['deliver', type, name, payload], byteCount);
}

export function deleteObject(state: DurableObjectState): void {
  DurableObjectState.getParts(state).store.addWrite(['deleteObject'], 0);
}
