import type { BoardHttp } from './board-http.js';
import { describeError, getElement, setText, showNotice } from './dom.js';
import { ShapeLayer } from './shape-layer.js';

/** Shows the board as it was after any write. At most one read is in flight while dragging. */
export class HistorySlider {
  readonly #http: BoardHttp;
  readonly #onModeChange: (isPast: boolean) => void;
  readonly #slider = getElement('#history', HTMLInputElement);
  readonly #liveButton = getElement('#go-live', HTMLButtonElement);
  readonly #layer = new ShapeLayer(getElement('#past-shapes', HTMLElement));
  /** Undefined while the live board is shown. */
  #selectedSequence: number | undefined;
  #isLoading = false;
  #liveLabel = 'Not live';

  constructor(http: BoardHttp, onModeChange: (isPast: boolean) => void) {
    this.#http = http;
    this.#onModeChange = onModeChange;
    this.#liveButton.onclick = () => this.showLiveBoard();
    this.#slider.oninput = () => {
      if (this.#slider.value === this.#slider.max) {
        this.showLiveBoard();
      } else {
        this.#selectedSequence = this.#slider.valueAsNumber;
        if (!document.body.classList.contains('past')) {
          setText('#history-label', 'Loading history');
          this.#liveButton.disabled = false;
        }
        void this.#loadSelectedState();
      }
    };
  }

  setLastSequence(sequence: number): void {
    this.#slider.max = String(sequence);
    this.#slider.valueAsNumber = this.#selectedSequence ?? sequence;
  }

  setLive(isLive: boolean): void {
    this.#liveLabel = isLive ? 'Live' : 'Not live';
    if (this.#selectedSequence === undefined) {
      setText('#history-label', this.#liveLabel);
    }
  }

  showLiveBoard(): void {
    this.#selectedSequence = undefined;
    this.#slider.value = this.#slider.max;
    this.#showMode(false, this.#liveLabel);
  }

  async #loadSelectedState(): Promise<void> {
    if (this.#isLoading) {
      return;
    }
    this.#isLoading = true;
    try {
      let loadedSequence: number | undefined;
      let shapes: [string, Uint8Array][] = [];
      while (this.#selectedSequence !== undefined) {
        if (loadedSequence !== undefined) {
          this.#layer.replaceShapes(shapes);
          this.#showMode(true, `Write ${loadedSequence} of ${this.#slider.max}`);
        }
        if (loadedSequence === this.#selectedSequence) {
          break;
        }
        loadedSequence = this.#selectedSequence;
        shapes = await this.#http.readShapesAt(loadedSequence);
      }
    } catch (error) {
      showNotice(`The history is not available: ${describeError(error)}`);
      this.showLiveBoard();
    } finally {
      this.#isLoading = false;
    }
  }

  #showMode(isPast: boolean, label: string): void {
    document.body.classList.toggle('past', isPast);
    this.#liveButton.disabled = !isPast;
    setText('#history-label', label);
    this.#onModeChange(isPast);
  }
}
