import { getElement } from './dom.js';
import type { Bounds } from './hit-test.js';
import { MAX_COORDINATE, type Point } from './shapes.js';

/** Scales are in pixels per board unit. */
const MIN_SCALE = 0.004;
const MAX_SCALE = 3;
/** Keeps a note legible on a phone. */
const MIN_INITIAL_SCALE = 0.6;
const INITIAL_SIZE = { width: 1600, height: 900 };
/** Leaves room for the toolbars. */
const FITTED_SHARE = { width: 0.92, height: 0.7 };

/** The visible part of the board. It is the `viewBox` of every `svg` element in the board. */
export class Viewport {
  /** Runs after every pan and zoom. */
  onChange: (() => void) | undefined;
  readonly #board = getElement('#board', HTMLElement);
  #center: Point = { x: INITIAL_SIZE.width / 2, y: INITIAL_SIZE.height / 2 };
  #rectangle = this.#board.getBoundingClientRect();
  #scale = this.#getInitialScale();

  constructor() {
    this.#render();
    new ResizeObserver(() => {
      // The shapes stay where they are on the screen, or a stroke that is being drawn would bend.
      const previousCenter = this.#getScreenCenter();
      this.#rectangle = this.#board.getBoundingClientRect();
      this.transform(1, this.#getScreenCenter(), previousCenter);
    }).observe(this.#board);
  }

  toBoardPoint({ clientX, clientY }: Pick<MouseEvent, 'clientX' | 'clientY'>): Point {
    const middle = this.#getScreenCenter();
    return clampPoint({
      x: this.#center.x + (clientX - middle.x) / this.#scale,
      y: this.#center.y + (clientY - middle.y) / this.#scale,
    });
  }

  toBoardLength(pixels: number): number {
    return pixels / this.#scale;
  }

  /** Zooms by `factor`, and moves what was at the screen point `from` to `to`. */
  transform(factor: number, from = this.#getScreenCenter(), to = from): void {
    const middle = this.#getScreenCenter();
    const scale = clamp(this.#scale * factor, MIN_SCALE, MAX_SCALE);
    this.#center = clampPoint({
      x: this.#center.x + (from.x - middle.x) / this.#scale - (to.x - middle.x) / scale,
      y: this.#center.y + (from.y - middle.y) / this.#scale - (to.y - middle.y) / scale,
    });
    this.#scale = scale;
    this.#render();
  }

  showBounds({ left, top, right, bottom }: Bounds): void {
    this.#center = { x: (left + right) / 2, y: (top + bottom) / 2 };
    const scale = Math.min(
      (FITTED_SHARE.width * this.#rectangle.width) / (right - left),
      (FITTED_SHARE.height * this.#rectangle.height) / (bottom - top),
    );
    this.#scale = clamp(scale, MIN_SCALE, this.#getInitialScale());
    this.#render();
  }

  containsBounds({ left, top, right, bottom }: Bounds): boolean {
    const view = this.#getView();
    return left >= view.left && top >= view.top && right <= view.right && bottom <= view.bottom;
  }

  #getView(): DOMRect {
    const width = this.#rectangle.width / this.#scale;
    const height = this.#rectangle.height / this.#scale;
    return new DOMRect(this.#center.x - width / 2, this.#center.y - height / 2, width, height);
  }

  #getInitialScale(): number {
    const { width, height } = this.#rectangle;
    const scale = Math.min(width / INITIAL_SIZE.width, height / INITIAL_SIZE.height);
    return Math.max(MIN_INITIAL_SCALE, scale);
  }

  #getScreenCenter(): Point {
    const { x, y, width, height } = this.#rectangle;
    return { x: x + width / 2, y: y + height / 2 };
  }

  #render(): void {
    const { x, y, width, height } = this.#getView();
    for (const svg of this.#board.querySelectorAll('svg')) {
      svg.setAttribute('viewBox', `${x} ${y} ${width} ${height}`);
    }
    // The dots stay 24 to 48 pixels apart.
    const gridPixels = 24 * 2 ** (Math.log2(this.#scale / MIN_SCALE) % 1);
    this.#board.style.backgroundSize = `${gridPixels}px ${gridPixels}px`;
    this.#board.style.backgroundPosition = `${-x * this.#scale}px ${-y * this.#scale}px`;
    this.onChange?.();
  }
}

function clamp(value: number, min: number, max: number): number {
  return Math.min(max, Math.max(min, value));
}

function clampPoint({ x, y }: Point): Point {
  return {
    x: clamp(x, -MAX_COORDINATE, MAX_COORDINATE),
    y: clamp(y, -MAX_COORDINATE, MAX_COORDINATE),
  };
}
