/** Names one write of an object forever. The sequence does not restart in a new epoch. */
export interface Position {
  readonly epoch: number;
  readonly sequence: number;
}

/** Precedes every write of every object. */
export const START_POSITION: Position = { epoch: 0, sequence: 0 };

/** Returns `EPOCH.SEQUENCE`, the form used in HTTP headers and by the command line. */
export function formatPosition(position: Position): string {
  return `${position.epoch}.${position.sequence}`;
}
