import type { Point, Shape } from './shapes.js';

export const NOTE_SIZE = { width: 260, height: 170 };

/** How far from a stroke's edge the eraser still touches it, in board units. */
const ERASER_RADIUS = 2;

interface Bounds {
  readonly left: number;
  readonly top: number;
  readonly right: number;
  readonly bottom: number;
}

/** A shape's geometry. The browser's own hit test visits every element for every point. */
export class HitArea {
  readonly #shape: Shape;
  readonly #bounds: Bounds;

  constructor(shape: Shape) {
    this.#shape = shape;
    if (shape.kind === 'stroke') {
      this.#bounds = computeBounds(shape.points, shape.width / 2 + ERASER_RADIUS);
    } else {
      const { x, y } = shape.origin;
      this.#bounds = { left: x, top: y, right: x + NOTE_SIZE.width, bottom: y + NOTE_SIZE.height };
    }
  }

  containsPoint(point: Point): boolean {
    const { left, top, right, bottom } = this.#bounds;
    if (point.x < left || point.x > right || point.y < top || point.y > bottom) {
      return false;
    }
    const shape = this.#shape;
    return (
      shape.kind === 'note' ||
      shape.points.some(
        (start, index) =>
          measureDistance(point, start, shape.points[index + 1] ?? start) <=
          shape.width / 2 + ERASER_RADIUS,
      )
    );
  }
}

function computeBounds(points: readonly Point[], margin: number): Bounds {
  const bounds = { left: Infinity, top: Infinity, right: -Infinity, bottom: -Infinity };
  for (const { x, y } of points) {
    bounds.left = Math.min(bounds.left, x - margin);
    bounds.top = Math.min(bounds.top, y - margin);
    bounds.right = Math.max(bounds.right, x + margin);
    bounds.bottom = Math.max(bounds.bottom, y + margin);
  }
  return bounds;
}

/** Returns the distance from `point` to the segment between `start` and `end`. */
function measureDistance(point: Point, start: Point, end: Point): number {
  const [deltaX, deltaY] = [end.x - start.x, end.y - start.y];
  const projection = (point.x - start.x) * deltaX + (point.y - start.y) * deltaY;
  const fraction = Math.min(1, Math.max(0, projection / (deltaX ** 2 + deltaY ** 2 || 1)));
  return Math.hypot(start.x + fraction * deltaX - point.x, start.y + fraction * deltaY - point.y);
}
