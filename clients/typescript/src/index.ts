export { decodeText, encodeText, type Payload } from './bytes.js';
export { TenureClient } from './client.js';
export { RejectedError, TenureError, type Outcome } from './errors.js';
export type { ClientEvents, Owner, Participant, Status } from './events.js';
export { LIMITS } from './limits.js';
export type { Mirror, MirrorEvents } from './mirror.js';
export {
  OfflineStore,
  type OfflineStoreEvents,
  type OfflineStoreOptions,
} from './offline-store.js';
export type { ClientOptions, ExpiringToken, TokenProvider } from './options.js';
export { formatPosition, type Position } from './position.js';
export type { UnsentObject } from './queue-records.js';
export type { AdoptedWrite, HeldWrite, Result } from './write-queue.js';
