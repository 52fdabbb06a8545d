import type { Participant } from './events.js';

/** Longer than a node delays an idle socket after a failover. */
const RESUME_TIMEOUT_MILLIS = 4000;

/**
 * The connections that have announced presence.
 *
 * Invariant: only a difference is reported, and a repeated Welcome removes nobody. After a change
 * of owner the others resume one by one, so a participant is removed only if
 * `RESUME_TIMEOUT_MILLIS` pass without its announcement.
 */
export class Participants {
  readonly byConnectionId = new Map<number, Participant>();
  readonly #removalTimers = new Map<number, ReturnType<typeof setTimeout>>();
  readonly #onChange: (participant: Participant, joined: boolean) => void;

  constructor(onChange: (participant: Participant, joined: boolean) => void) {
    this.#onChange = onChange;
  }

  update({ connectionId, principal, info }: Participant, joined: boolean): void {
    clearTimeout(this.#removalTimers.get(connectionId));
    this.#removalTimers.delete(connectionId);
    const knownInfo = this.byConnectionId.get(connectionId)?.info;
    const isKnown =
      knownInfo?.length === info.length && knownInfo.every((byte, index) => byte === info[index]);
    if (joined && isKnown) {
      return;
    }
    const participant = { connectionId, principal, info: info.slice() };
    if (joined) {
      this.byConnectionId.set(connectionId, participant);
    } else {
      this.byConnectionId.delete(connectionId);
    }
    this.#onChange(participant, joined);
  }

  /** Takes a Welcome without `isPresenceRetained`, after which everyone is announced again. */
  awaitAnnouncements(): void {
    for (const [connectionId, participant] of this.byConnectionId) {
      if (!this.#removalTimers.has(connectionId)) {
        const timer = setTimeout(() => this.update(participant, false), RESUME_TIMEOUT_MILLIS);
        this.#removalTimers.set(connectionId, timer);
      }
    }
  }

  clear(): void {
    this.byConnectionId.forEach((participant) => this.update(participant, false));
  }
}
