/** Names one write of an object forever. The sequence does not restart in a new epoch. */
export interface Position {
  readonly epoch: number;
  readonly sequence: number;
}

/** Precedes every write of every object. */
export const START_POSITION: Position = { epoch: 0, sequence: 0 };

/**
 * Whether `position` is in the epoch of `lastPosition`, or precedes it in both numbers. If so, no
 * deletion after `lastPosition` precedes it, because a deletion ends its epoch.
 */
export function precedesDeletion({ epoch, sequence }: Position, lastPosition: Position): boolean {
  const isEarlier = epoch < lastPosition.epoch && sequence <= lastPosition.sequence;
  return epoch === lastPosition.epoch || isEarlier;
}

/** Returns `EPOCH.SEQUENCE`, the form used in HTTP headers and by the command line. */
export function formatPosition(position: Position): string {
  return `${position.epoch}.${position.sequence}`;
}
