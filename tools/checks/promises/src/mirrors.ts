import { formatPosition } from './record.js';
import type { BoardRecord, Entries, Operation, Position, Session } from './record.js';

interface Mirror {
  position: Position;
  isLive: boolean;
}

/**
 * Follows the mirror rules of docs/reference/client-protocol.md. It keeps only positions, and records each
 * state and each step, from which the checker derives the content.
 */
export class Mirrors {
  private readonly mirrors = new Map<string, Mirror>();
  private readonly partialStates = new Map<string, Entries>();

  constructor(
    private readonly board: BoardRecord,
    private readonly session: Session,
  ) {}

  listPositions(): [prefix: string, position: Position][] {
    return [...this.mirrors].map(([prefix, { position }]) => [prefix, position]);
  }

  getLiveSequence(key: string): number | undefined {
    const mirror = [...this.mirrors].find(([prefix]) => key.startsWith(prefix))?.[1];
    return mirror?.isLive ? mirror.position.sequence : undefined;
  }

  suspendAll(): void {
    for (const mirror of this.mirrors.values()) mirror.isLive = false;
  }

  startState(prefix: string): void {
    this.suspendAll();
    this.mirrors.delete(prefix);
    this.partialStates.set(prefix, []);
  }

  extendState(prefix: string, entries: Entries): void {
    const state = this.partialStates.get(prefix);
    if (!state) throw new Error(`State for ${prefix} has no first piece`);
    state.push(...entries);
  }

  completeState(prefix: string, position: Position, connectedAt: number): void {
    this.board.reads.push({
      session: this.session.name,
      scope: { prefix },
      entries: this.partialStates.get(prefix) ?? [],
      position,
      sentAt: connectedAt,
      receivedAt: performance.now(),
    });
    this.partialStates.delete(prefix);
    this.mirrors.set(prefix, { position, isLive: false });
  }

  applyChange(position: Position, allOperations: Operation[]): void {
    for (const [prefix, mirror] of this.mirrors) {
      const operations = allOperations.filter(({ key }) => key.startsWith(prefix));
      if (mirror.position.sequence < position.sequence) {
        if (operations.length > 0 || mirror.isLive)
          this.advanceMirror(prefix, position, operations);
      } else if (mirror.isLive && operations.length > 0) {
        throw new Error(`Change ${formatPosition(position)} is repeated on live mirror ${prefix}`);
      }
    }
  }

  markSynced(prefix: string, position: Position): void {
    const mirror = this.mirrors.get(prefix);
    if (!mirror) throw new Error(`Synced for ${prefix}, of which the client has no mirror`);
    mirror.isLive = true;
    if (mirror.position.sequence < position.sequence) this.advanceMirror(prefix, position);
  }

  private advanceMirror(prefix: string, to: Position, operations?: Operation[]): void {
    const mirror = this.mirrors.get(prefix);
    if (!mirror) return;
    this.board.mirrorSteps.push({
      session: this.session.name,
      prefix,
      from: mirror.position,
      to,
      operations,
      receivedAt: performance.now(),
    });
    mirror.position = to;
  }
}
