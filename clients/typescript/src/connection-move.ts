import type { Attempt, AttemptListener } from './attempt.js';
import type { Destination } from './destination.js';
import type { FrameOfType, ServerFrame } from './server-frames.js';
import type { FrameSocket } from './socket.js';

const MAX_HELD_FRAME_COUNT = 16_384;

export interface MoveHost {
  openStandby(destination: Destination, listener: AttemptListener): Attempt;
  sendHello(attempt: Attempt, socket: FrameSocket, token: string): void;
  /** `frames` start with the Welcome of `attempt`. */
  onMoved(attempt: Attempt, frames: ServerFrame[]): void;
  onMoveFailed(isPrimaryReplaced: boolean): void;
}

/**
 * Moves a connection to a standby socket, at the request of the node that holds its primary one.
 *
 * Invariant: the standby's frames are held until the primary has delivered its Close, so the client
 * sees the object's output once and in order. A move that fails before the object has switched
 * sockets leaves the primary untouched.
 */
export class ConnectionMove {
  readonly #host: MoveHost;
  readonly #request: FrameOfType<'move'>;
  readonly #connectionId: number;
  readonly #destinations: Destination[];
  readonly #heldFrames: ServerFrame[] = [];
  #standby: Attempt | undefined;
  #isActivated = false;
  #isPrimaryReplaced = false;

  constructor(
    host: MoveHost,
    request: FrameOfType<'move'>,
    connectionId: number,
    destinations: Destination[],
  ) {
    this.#host = host;
    this.#request = request;
    this.#connectionId = connectionId;
    this.#destinations = destinations;
  }

  /** Opens a standby socket at the next destination, or fails the move. */
  tryNextDestination(): void {
    this.cancel();
    const destination = this.#isActivated ? undefined : this.#destinations.shift();
    if (destination === undefined) {
      this.#host.onMoveFailed(this.#isPrimaryReplaced);
      return;
    }
    const attempt: Attempt = this.#host.openStandby(destination, {
      isAwaitingAnswer: () => this.#heldFrames.length === 0,
      onOpen: (socket, token) => this.#host.sendHello(attempt, socket, token),
      onFrames: (frames) => this.#handleFrames(attempt, frames),
      onSuspicionChanged: () => {
        // After the Activate there is no other socket to return to, so only a timeout ends the move.
        if (!this.#isActivated) {
          this.tryNextDestination();
        }
      },
      onFailure: () => this.tryNextDestination(),
    });
    this.#standby = attempt;
  }

  /** Takes the primary's `connection_replaced`, and returns whether this move caused it. */
  handlePrimaryReplaced(): boolean {
    this.#isPrimaryReplaced = this.#isActivated;
    this.#completeIfReady();
    return this.#isPrimaryReplaced;
  }

  cancel(): void {
    this.#standby?.close();
    this.#standby = undefined;
  }

  #handleFrames(attempt: Attempt, frames: ServerFrame[]): void {
    const held = this.#heldFrames;
    for (const frame of frames.filter(({ type }) => type !== 'pong')) {
      if (held.length === 0 && frame.type === 'ready') {
        this.#isActivated = true;
        attempt.activateStandby(this.#connectionId);
      } else if (
        this.#isActivated &&
        held.length < MAX_HELD_FRAME_COUNT &&
        (held.length > 0 || frame.type === 'welcome')
      ) {
        held.push(frame);
      } else {
        // A node that is running and has declined is the object's, unless the primary's is leaving.
        if (!this.#request.isLeaving) {
          this.#destinations.length = 0;
        }
        this.tryNextDestination();
        return;
      }
    }
    this.#completeIfReady();
  }

  #completeIfReady(): void {
    if (this.#isPrimaryReplaced && this.#standby !== undefined && this.#heldFrames.length > 0) {
      this.#host.onMoved(this.#standby, this.#heldFrames);
    }
  }
}
