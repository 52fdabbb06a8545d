import type { ModelObject, ObjectSocket } from './model-object.js';
import { createOrderedScheduler } from './random.js';

const MAX_DELAY_MILLIS = 40;

/** The sockets between a browser and its object. */
export class SimulatedNetwork {
  readonly object: ModelObject;
  readonly sockets = new Set<SimulatedSocket>();
  isOnline = true;

  constructor(object: ModelObject) {
    this.object = object;
  }

  setOnline(isOnline: boolean): void {
    this.isOnline = isOnline;
    if (!isOnline) {
      this.sockets.forEach((socket) => socket.dropConnection());
    }
  }

  /** Makes the open sockets lose every later message in `direction`, without closing. */
  blockSockets(direction: 'upload' | 'download'): void {
    this.sockets.forEach((socket) => socket.blockedDirections.add(direction));
  }
}

/** The part of a browser's WebSocket that the library uses. */
export class SimulatedSocket {
  readonly OPEN = 1;
  readonly blockedDirections = new Set<'upload' | 'download'>();
  readyState = 0;
  onopen: (() => void) | null = null;
  onmessage: ((event: { data: ArrayBuffer }) => void) | null = null;
  onclose: ((event: { code: number }) => void) | null = null;
  readonly #network: SimulatedNetwork;
  readonly #runInPage: (task: () => void) => void;
  readonly #scheduleUpload = createOrderedScheduler(MAX_DELAY_MILLIS);
  readonly #scheduleDownload = createOrderedScheduler(MAX_DELAY_MILLIS);
  #isObjectEndOpen = true;
  readonly #objectEnd: ObjectSocket = {
    send: (message) =>
      this.#download(() =>
        this.#runInPage(() => this.onmessage?.({ data: message.slice().buffer })),
      ),
    close: () => {
      this.#isObjectEndOpen = false;
      this.#download(() => this.dropConnection());
    },
  };

  /** `runInPage` runs an event of the socket, or delays it while the page is frozen. */
  constructor(network: SimulatedNetwork, runInPage: (task: () => void) => void) {
    this.#runInPage = runInPage;
    this.#network = network;
    network.sockets.add(this);
    this.#download(() => {
      if (network.isOnline) {
        this.readyState = this.OPEN;
        this.#runInPage(() => this.onopen?.());
      } else {
        this.dropConnection();
      }
    });
  }

  send(message: Uint8Array): void {
    if (!this.blockedDirections.has('upload')) {
      this.#scheduleUpload(() => {
        if (this.#isObjectEndOpen) {
          this.#network.object.receiveMessage(this.#objectEnd, message);
        }
      });
    }
  }

  /** Messages that are on their way still reach the object. */
  close(): void {
    if (this.#network.sockets.delete(this)) {
      this.readyState = 3;
      this.#scheduleUpload(() => this.#network.object.closeSocket(this.#objectEnd));
    }
  }

  dropConnection(): void {
    this.close();
    this.#runInPage(() => this.onclose?.({ code: 1006 }));
  }

  #download(deliver: () => void): void {
    if (!this.blockedDirections.has('download')) {
      this.#scheduleDownload(() => {
        if (this.#network.sockets.has(this)) {
          deliver();
        }
      });
    }
  }
}
