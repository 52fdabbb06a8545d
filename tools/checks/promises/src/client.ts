import type { Random } from './random.js';
import type { BoardRecord } from './record.js';

export interface Phase {
  /** The board whose clients send far more than their windows allow. */
  overloadedBoard?: BoardRecord;
  /** False once faults may exceed the budget, and so erase an Idempotency-Key. */
  isWithinBudget: boolean;
}

export interface ClientOptions {
  name: string;
  board: BoardRecord;
  nodeUrls: string[];
  random: Random;
  /** After this much silence the client tries another node. */
  timeoutMillis: number;
  /** An id that no HTTP path can name: a TypeScript object's `URL` removes the segment `..`. */
  excludedHttpId?: string;
  /** Shared by all clients, and changed by the driver. */
  phase: Phase;
}

export interface Client {
  readonly options: ClientOptions;
  /** Does the periodic work, and may start a request if `mayStartRequest`. Never blocks. */
  runStep(mayStartRequest: boolean): void;
  /** Returns when the newest of the answered writes was first sent. */
  getLastAnsweredSendTime(): number;
  hasPendingRequests(): boolean;
  closeConnection(): void;
}
