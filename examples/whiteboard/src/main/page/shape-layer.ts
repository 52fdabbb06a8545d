import { createSvgElement, getElement } from './dom.js';
import { HitArea, NOTE_SIZE, type Bounds } from './hit-test.js';
import { decodeShape, type Point, type Shape } from './shapes.js';
import { listCurves } from './stroke-curve.js';

/** A browser repaints a whole `svg` element when one shape in it changes, so each holds few. */
const SHAPES_PER_SVG = 100;
/** An eraser that was aimed at a removed stroke must not hit the note under it. */
const REMOVED_STROKE_MILLIS = 2000;

/** Shows shapes in the order of their ids. Every element has its shape's id in `data-id`. */
export class ShapeLayer {
  readonly #container: HTMLElement;
  readonly #elements = new Map<string, SVGElement>();
  readonly #renderedBytes = new WeakMap<SVGElement, Uint8Array | undefined>();
  readonly #hitAreas = new Map<string, HitArea>();
  readonly #removedStrokes = new Map<string, HitArea>();

  constructor(container: HTMLElement) {
    this.#container = container;
  }

  getElement(id: string): SVGElement | undefined {
    return this.#elements.get(id);
  }

  listBounds(): Bounds[] {
    return [...this.#hitAreas.values()].flatMap(({ bounds }) => bounds ?? []);
  }

  /** Returns the shapes that contain any of `points`, including strokes that were just removed. */
  findShapesAt(points: readonly Point[], margin: number): [id: string, area: HitArea][] {
    return [...this.#hitAreas, ...this.#removedStrokes].filter(([, area]) =>
      points.some((point) => area.containsPoint(point, margin)),
    );
  }

  /** Adds or replaces a shape, or removes it if `bytes` is undefined. */
  setShape(id: string, bytes: Uint8Array | undefined): void {
    const previous = this.#elements.get(id);
    // A new element would take the focus from a note's button.
    if (previous !== undefined && this.#renderedBytes.get(previous) === bytes) {
      return;
    }
    const shape = bytes && decodeShape(bytes);
    if (shape === undefined) {
      const svg = previous?.parentElement;
      (svg?.childElementCount === 1 ? svg : previous)?.remove();
      this.#elements.delete(id);
      const area = this.#hitAreas.get(id);
      this.#hitAreas.delete(id);
      if (area?.kind === 'stroke') {
        this.#removedStrokes.set(id, area);
        setTimeout(() => this.#removedStrokes.delete(id), REMOVED_STROKE_MILLIS);
      }
      return;
    }
    const element = renderShape(shape);
    element.dataset.id = id;
    this.#elements.set(id, element);
    this.#renderedBytes.set(element, bytes);
    this.#hitAreas.set(id, new HitArea(shape, element));
    if (previous === undefined) {
      this.#insertElement(id, element);
    } else {
      previous.replaceWith(element);
    }
  }

  replaceShapes(shapes: (readonly [id: string, bytes: Uint8Array])[]): void {
    this.#container.replaceChildren();
    this.#elements.clear();
    this.#hitAreas.clear();
    for (const [id, bytes] of shapes.toSorted(([left], [right]) => (left < right ? -1 : 1))) {
      this.setShape(id, bytes);
    }
  }

  /** Searches from the top, where nearly every new shape belongs. */
  #insertElement(id: string, element: SVGElement): void {
    const isAbove = (other: Element | null) => (other?.getAttribute('data-id') ?? '') > id;
    let svg = this.#container.lastElementChild;
    if (svg === null || !isAbove(svg.lastElementChild)) {
      this.#findSvgWithCapacity().append(element);
      return;
    }
    while (svg.previousElementSibling && isAbove(svg.previousElementSibling.lastElementChild)) {
      svg = svg.previousElementSibling;
    }
    [...svg.children].find(isAbove)?.before(element);
  }

  #findSvgWithCapacity(): Element {
    const viewBox = getElement('#cursors', SVGSVGElement).getAttribute('viewBox') ?? '';
    const last = this.#container.lastElementChild;
    return last !== null && last.childElementCount < SHAPES_PER_SVG
      ? last
      : this.#container.appendChild(createSvgElement('svg', { viewBox }));
  }
}

function renderShape(shape: Shape): SVGElement {
  if (shape.kind === 'stroke') {
    return createSvgElement('path', {
      class: 'stroke',
      d: createPathData(shape.points),
      stroke: shape.color,
      'stroke-width': shape.width,
    });
  }
  const text = document.createElement('p');
  text.textContent = shape.text;
  const voteButton = document.createElement('button');
  voteButton.title = 'Vote for this note';
  const card = document.createElement('div');
  card.append(text, voteButton);
  const { x, y } = shape.origin;
  const note = createSvgElement('foreignObject', { class: 'note', x, y, ...NOTE_SIZE });
  note.append(card);
  return note;
}

function createPathData(points: readonly Point[]): string {
  const segments = listCurves(points).map(
    ({ control: { x, y }, end }, index) =>
      `${index === 0 ? `M${x} ${y}` : ''}Q${x} ${y} ${end.x} ${end.y}`,
  );
  return segments.join('');
}
