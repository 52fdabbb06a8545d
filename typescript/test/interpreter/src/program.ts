/** The programs that the test generates and the object runs. */

export const PAUSE_SOURCES = [
  'microtask',
  'storage',
  'timer',
  'immediate',
  'promiseTimer',
  'abortSignal',
  'digest',
  'compression',
  'zlib',
  'blob',
  'stub',
  'fetch',
] as const;
export type PauseSource = (typeof PAUSE_SOURCES)[number];

export const ARRAY_TYPES = ['Uint8Array', 'Int16Array', 'Float32Array', 'Float64Array'] as const;

export type SynchronousStep =
  | { kind: 'sql'; text: string }
  | { kind: 'put'; key: string; type: (typeof ARRAY_TYPES)[number]; elements: number[] }
  | { kind: 'get' | 'delete'; key: string }
  /** Stores the `buffer` of the typed array under `key`. */
  | { kind: 'copyBuffer'; key: string }
  | { kind: 'deliver'; text: string }
  | { kind: 'transactionSync'; steps: SynchronousStep[]; throws: boolean };

export type Step =
  | SynchronousStep
  | { kind: 'pause'; source: PauseSource }
  /** Reads and writes a key that all events share, and awaits only storage in between. */
  | { kind: 'increment' }
  | { kind: 'transaction'; steps: Step[]; throws: boolean }
  | { kind: 'blockConcurrency'; steps: Step[] };

export interface ProgramEvent {
  steps: Step[];
  throws: boolean;
}

export interface ObjectContent {
  entries: [string, unknown][];
  tables: Record<string, unknown>;
  /** The payloads of the deliveries that have committed. */
  sent: string[];
}
