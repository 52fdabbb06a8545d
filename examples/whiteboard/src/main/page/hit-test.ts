import type { Point, Shape } from './shapes.js';
import { flattenStroke } from './stroke-curve.js';

/** A note grows beyond this height with its text. */
export const NOTE_SIZE = { width: 260, height: 170 };

export interface Bounds {
  readonly left: number;
  readonly top: number;
  readonly right: number;
  readonly bottom: number;
}

/** A shape's geometry. The browser's own hit test visits every element for every point. */
export class HitArea {
  readonly #shape: Shape;
  readonly #element: Element;
  #bounds: Bounds | undefined;
  #polyline: Point[] | undefined;

  constructor(shape: Shape, element: Element) {
    this.#shape = shape;
    this.#element = element;
  }

  get kind(): Shape['kind'] {
    return this.#shape.kind;
  }

  /** A note is measured on demand, because that forces a layout. */
  get bounds(): Bounds | undefined {
    const shape = this.#shape;
    if (shape.kind === 'stroke') {
      return (this.#bounds ??= computeBounds(shape.points, shape.width / 2));
    }
    const { x, y } = shape.origin;
    const height = Math.max(NOTE_SIZE.height, this.#element.firstElementChild?.clientHeight ?? 0);
    return { left: x, top: y, right: x + NOTE_SIZE.width, bottom: y + height };
  }

  /** A stroke is wider by `strokeMargin` on each side. */
  containsPoint(point: Point, strokeMargin: number): boolean {
    const margin = this.kind === 'stroke' ? strokeMargin : 0;
    const { bounds } = this;
    const { x, y } = point;
    if (
      !bounds ||
      Math.max(bounds.left - x, x - bounds.right, bounds.top - y, y - bounds.bottom) > margin
    ) {
      return false;
    }
    const shape = this.#shape;
    return (
      shape.kind === 'note' ||
      (this.#polyline ??= flattenStroke(shape.points)).some(
        (start, index, polyline) =>
          measureDistance(point, start, polyline[index + 1] ?? start) <= shape.width / 2 + margin,
      )
    );
  }
}

/** Keeps those of `areas` that contain one of `points` where no note with a higher id does. */
export function selectVisibleAreas(
  areas: [id: string, area: HitArea][],
  points: readonly Point[],
  margin: number,
): [id: string, area: HitArea][] {
  const notes = areas.filter(([, area]) => area.kind === 'note');
  const isCovered = (id: string, point: Point) =>
    notes.some(([noteId, note]) => noteId > id && note.containsPoint(point, margin));
  return areas.filter(([id, area]) =>
    points.some((point) => area.containsPoint(point, margin) && !isCovered(id, point)),
  );
}

/** Returns undefined if all of `parts` are empty. */
export function joinBounds(parts: readonly Bounds[]): Bounds | undefined {
  const bounds = { left: Infinity, top: Infinity, right: -Infinity, bottom: -Infinity };
  for (const { left, top, right, bottom } of parts) {
    bounds.left = Math.min(bounds.left, left);
    bounds.top = Math.min(bounds.top, top);
    bounds.right = Math.max(bounds.right, right);
    bounds.bottom = Math.max(bounds.bottom, bottom);
  }
  return bounds.left <= bounds.right ? bounds : undefined;
}

function computeBounds(points: readonly Point[], margin: number): Bounds | undefined {
  return joinBounds(
    points.map(({ x, y }) => ({
      left: x - margin,
      top: y - margin,
      right: x + margin,
      bottom: y + margin,
    })),
  );
}

/** Returns the distance from `point` to the segment between `start` and `end`. */
function measureDistance(point: Point, start: Point, end: Point): number {
  const [deltaX, deltaY] = [end.x - start.x, end.y - start.y];
  const projection = (point.x - start.x) * deltaX + (point.y - start.y) * deltaY;
  const fraction = Math.min(1, Math.max(0, projection / (deltaX ** 2 + deltaY ** 2 || 1)));
  return Math.hypot(start.x + fraction * deltaX - point.x, start.y + fraction * deltaY - point.y);
}
