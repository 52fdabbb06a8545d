import type { TenureClient } from '@tenure/client';

export const CURSOR_CHANNEL = 'cursor';
/** Longer than the interval of a stroke's appends, so that the cursor travels with those. */
const CURSOR_INTERVAL_MILLIS = 40;

type CursorClient = Pick<TenureClient, 'connectionId' | 'participants' | 'sendEphemeral'>;

/** Sends this tab's latest cursor with each write, or after an interval, and to no empty room. */
export class CursorSender {
  readonly #client: CursorClient;
  #unsentPayload: Uint8Array | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(client: CursorClient) {
    this.#client = client;
  }

  setCursor(payload: Uint8Array): void {
    this.#unsentPayload = payload;
    if (this.#timer === undefined) {
      this.flushCursor();
    }
  }

  /** Call it in the tick of a write, whose message it then shares, and when someone joins. */
  flushCursor(): void {
    const { participants, connectionId } = this.#client;
    const ownCount = connectionId !== undefined && participants.has(connectionId) ? 1 : 0;
    if (this.#unsentPayload === undefined || participants.size === ownCount) {
      return;
    }
    this.#client.sendEphemeral(CURSOR_CHANNEL, this.#unsentPayload);
    this.#unsentPayload = undefined;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#timer = undefined;
      this.flushCursor();
    }, CURSOR_INTERVAL_MILLIS);
  }
}
