import type { BoardEditor } from './board-editor.js';
import { getElement } from './dom.js';
import type { NoteEditor } from './note-editor.js';
import type { Point, Shape } from './shapes.js';
import type { Viewport } from './viewport.js';

/** Points are appended to a stroke about 30 times a second. */
const APPEND_INTERVAL_MILLIS = 33;
/** In board units, and below the width of the thinnest stroke with the eraser's radius. */
const ERASER_STEP = 3;
/** Until a finger has moved after this time, a second one may still turn its drag into a pinch. */
const PINCH_START_MILLIS = 300;
/** A pointer that stays within this distance of its start has not moved. */
const TAP_RADIUS_PIXELS = 10;

const board = getElement('#board', HTMLElement);
const toolbar = getElement('#toolbar', HTMLFieldSetElement);

/** Whether a drag that starts with `event` moves the view instead of editing. */
export function isPanGesture(event: PointerEvent): boolean {
  return (
    toolbar.disabled ||
    event.button !== 0 ||
    !event.isPrimary ||
    getSelectedValue('tool') === 'move'
  );
}

/**
 * Turns pointer input into edits with the selected tool, unless the toolbar is disabled. A pinch
 * begins with one finger, so no tool sends a write when a finger is pressed.
 */
export function installTools(
  editor: BoardEditor,
  noteEditor: NoteEditor,
  viewport: Viewport,
): void {
  for (const swatch of toolbar.querySelectorAll<HTMLInputElement>('[name=color]')) {
    swatch.style.color = swatch.value;
  }
  board.addEventListener('pointerdown', (event) => {
    if (isPanGesture(event)) {
      return;
    }
    const tool = getSelectedValue('tool');
    const votedId = event.target instanceof HTMLButtonElement && findShapeId(event.target);
    if (tool === 'eraser') {
      startErasing(editor, viewport, event);
    } else if (votedId) {
      trackTap(event, () => editor.voteForNote(votedId));
    } else if (tool === 'note') {
      // The default action would move the focus away from the input.
      event.preventDefault();
      const clientPoint = { x: event.x, y: event.y };
      trackTap(event, () =>
        noteEditor.openDraft({ origin: viewport.toBoardPoint(event), clientPoint, text: '' }),
      );
    } else {
      startStroke(editor, viewport, event);
    }
  });
}

/** A finger's stroke is only a preview until it cannot be the start of a pinch. */
function startStroke(editor: BoardEditor, viewport: Viewport, start: PointerEvent): void {
  const color = getSelectedValue('color');
  const width = getElement('#width', HTMLInputElement).valueAsNumber;
  const unsentPoints: Point[] = [];
  const createStroke = (points: Point[]): Shape => ({ kind: 'stroke', color, width, points });
  let id: string | undefined;
  let sentPoints: Point[] = [];
  const sendPoints = () => {
    if (unsentPoints.length === 0) {
      return;
    }
    const points = unsentPoints.splice(0);
    if (id !== undefined && editor.canExtendStroke(id)) {
      editor.extendStroke(id, points);
    } else {
      editor.showPreview(undefined);
      // After held writes, the rest is a shape of its own, which starts where they end.
      id = editor.addShape(createStroke([...sentPoints.slice(-1), ...points]));
    }
    sentPoints = points;
  };
  const addPoint = (event: PointerEvent) => {
    unsentPoints.push(viewport.toBoardPoint(event));
    if (id !== undefined || editor.isClosed) {
      return;
    }
    const isLate = event.timeStamp - start.timeStamp >= PINCH_START_MILLIS;
    if (start.pointerType !== 'touch' || (isLate && hasMoved(start, event))) {
      sendPoints();
    } else {
      editor.showPreview(createStroke(unsentPoints));
    }
  };
  // Once the client is closed, the release stores the remaining points as one edit.
  const timer = setInterval(
    () => id === undefined || editor.isClosed || sendPoints(),
    APPEND_INTERVAL_MILLIS,
  );
  addPoint(start);
  trackDrag(start, addPoint, (isReleased) => {
    clearInterval(timer);
    if (isReleased || id !== undefined) {
      sendPoints();
    } else {
      editor.showPreview(undefined);
    }
  });
}

/**
 * Marks shapes during the drag, and erases them at its release. A stroke on a note cannot be
 * touched without the note, so a drag that touches a stroke erases no note. Neither does one
 * during which the board is cleared, because it may have missed a stroke.
 */
function startErasing(editor: BoardEditor, viewport: Viewport, start: PointerEvent): void {
  const touchedIds = { stroke: new Set<string>(), note: new Set<string>() };
  const { clearCount } = editor;
  const selectIds = () =>
    touchedIds.stroke.size > 0 || editor.clearCount > clearCount
      ? touchedIds.stroke
      : touchedIds.note;
  let previous = viewport.toBoardPoint(start);
  // A fast pointer jumps over thin strokes, so the segment between two events is sampled.
  const markAlongSegment = (event: PointerEvent) => {
    const { x, y } = previous;
    previous = viewport.toBoardPoint(event);
    const [deltaX, deltaY] = [previous.x - x, previous.y - y];
    const stepCount = Math.ceil(Math.hypot(deltaX, deltaY) / ERASER_STEP) || 1;
    const points = Array.from({ length: stepCount }, (_, index) => ({
      x: x + (deltaX * (index + 1)) / stepCount,
      y: y + (deltaY * (index + 1)) / stepCount,
    }));
    for (const [id, area] of editor.findVisibleShapesAt(points)) {
      touchedIds[area.kind].add(id);
    }
    editor.markShapes(selectIds());
  };
  markAlongSegment(start);
  trackDrag(start, markAlongSegment, (isReleased) => {
    editor.markShapes([]);
    if (isReleased) {
      editor.eraseShapes(selectIds());
    }
  });
}

function hasMoved(start: PointerEvent, event: PointerEvent): boolean {
  return Math.hypot(event.x - start.x, event.y - start.y) > TAP_RADIUS_PIXELS;
}

/** Calls `onTap` if the pointer is released where it was pressed, before another one is pressed. */
function trackTap(start: PointerEvent, onTap: () => void): void {
  let isTap = true;
  trackDrag(
    start,
    (event) => (isTap &&= !hasMoved(start, event)),
    (isReleased) => isReleased && isTap && onTap(),
  );
}

/** Calls `onMove` until the pointer is released or canceled, or another one is pressed anywhere. */
function trackDrag(
  start: PointerEvent,
  onMove: (event: PointerEvent) => void,
  onEnd: (isReleased: boolean) => void,
): void {
  const controller = new AbortController();
  const handleEvent = (event: PointerEvent) => {
    if (event.type !== 'pointerdown' && event.pointerId !== start.pointerId) {
      return;
    }
    if (event.type === 'pointermove') {
      onMove(event);
    } else {
      controller.abort();
      onEnd(event.type === 'pointerup');
    }
  };
  for (const type of ['pointermove', 'pointerup', 'pointercancel', 'pointerdown'] as const) {
    // In the capture phase, which `start` has already left.
    addEventListener(type, handleEvent, { capture: true, signal: controller.signal });
  }
}

function findShapeId(element: Element | null): string | undefined {
  return element?.closest<SVGElement>('[data-id]')?.dataset.id;
}

function getSelectedValue(groupName: string): string {
  return getElement(`[name=${groupName}]:checked`, HTMLInputElement).value;
}
