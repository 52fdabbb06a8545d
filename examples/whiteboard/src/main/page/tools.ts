import type { BoardEditor } from './board-editor.js';
import { getElement } from './dom.js';
import type { NoteEditor } from './note-editor.js';
import type { Point, Shape } from './shapes.js';
import type { UndoHistory } from './undo.js';
import type { Viewport } from './viewport.js';

/** Points are appended to a stroke about 30 times a second. */
const APPEND_INTERVAL_MILLIS = 33;
/** How far from a stroke's edge the eraser still touches it, in board units. */
const ERASER_RADIUS = 2;
/** In board units, and below the width of the thinnest stroke with the eraser's radius. */
const ERASER_STEP = 3;
/** An eraser within this distance of a stroke was aimed at that, and not at a note. */
const ERASER_MISS_PIXELS = 24;
/** A finger's stroke is only a preview until it is this old, and has reached this distance. */
const PREVIEW_LIMITS = { millis: 300, pixels: 48 };
/** A second finger that is pressed within this time, and then moves, makes a drag a pinch. */
const PINCH_START_MILLIS = 2000;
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
  undoHistory: UndoHistory,
): void {
  for (const swatch of toolbar.querySelectorAll<HTMLInputElement>('[name=color]')) {
    swatch.style.color = swatch.value;
  }
  // The board captures pointers, so only the keyboard and assistive technology click a button.
  board.addEventListener('click', (event) => {
    const votedId = findVotedId(event);
    if (votedId !== undefined && event.detail === 0) {
      editor.voteForNote(votedId);
    }
  });
  board.addEventListener('pointerdown', (event) => {
    const tool = getSelectedValue('tool');
    const votedId = tool === 'eraser' ? undefined : findVotedId(event);
    if (votedId !== undefined && event.button === 0 && event.isPrimary) {
      trackTap(event, () => editor.voteForNote(votedId));
      return;
    }
    if (isPanGesture(event)) {
      return;
    }
    if (tool === 'eraser') {
      startErasing(editor, viewport, undoHistory, event);
    } else if (tool === 'note') {
      // The default action would move the focus away from the input.
      event.preventDefault();
      trackTap(event, () => {
        const clientPoint = noteEditor.fitIntoWindow(event);
        const origin = viewport.toBoardPoint({ clientX: clientPoint.x, clientY: clientPoint.y });
        noteEditor.openDraft({ origin, clientPoint, text: '' });
      });
    } else {
      startStroke(editor, viewport, undoHistory, event);
    }
  });
}

/** A finger's stroke is a preview at first, and is undone if it still turns out to start a pinch. */
function startStroke(
  editor: BoardEditor,
  viewport: Viewport,
  undoHistory: UndoHistory,
  start: PointerEvent,
): void {
  const color = getSelectedValue('color');
  const width = getElement('#width', HTMLInputElement).valueAsNumber;
  const unsentPoints: Point[] = [];
  const createStroke = (points: Point[]): Shape => ({ kind: 'stroke', color, width, points });
  let id: string | undefined;
  const addedShapes: { id: string }[] = [];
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
      addedShapes.push({ id });
    }
    sentPoints = points;
  };
  const addPoint = (event: PointerEvent) => {
    unsentPoints.push(viewport.toBoardPoint(event));
    if (id !== undefined || editor.isClosed) {
      return;
    }
    const isLate = event.timeStamp - start.timeStamp >= PREVIEW_LIMITS.millis;
    if (
      start.pointerType !== 'touch' ||
      (isLate && hasMoved(start, event, PREVIEW_LIMITS.pixels))
    ) {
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
  undoHistory.isDrawing = true;
  trackDrag(start, addPoint, (isReleased, end) => {
    undoHistory.isDrawing = false;
    clearInterval(timer);
    if (isReleased || id !== undefined) {
      sendPoints();
    } else {
      editor.showPreview(undefined);
    }
    undoHistory.recordStep(addedShapes);
    const mayBePinch =
      end.type === 'pointerdown' &&
      start.pointerType === 'touch' &&
      end.timeStamp - start.timeStamp < PINCH_START_MILLIS;
    if (mayBePinch && addedShapes.length > 0) {
      const stopTracking = trackDrag(end, (event) => {
        if (hasMoved(end, event)) {
          stopTracking();
          undoHistory.undoStep();
        }
      });
    }
  });
}

/**
 * Marks shapes during the drag, and erases them at its release. A stroke on a note cannot be
 * touched without the note, so a drag near a stroke erases no note. Neither does one
 * during which the board is cleared, because it may have missed a stroke.
 */
function startErasing(
  editor: BoardEditor,
  viewport: Viewport,
  undoHistory: UndoHistory,
  start: PointerEvent,
): void {
  const touchedIds = { stroke: new Set<string>(), note: new Set<string>() };
  const { clearCount } = editor;
  let isNearStroke = false;
  const selectIds = () =>
    isNearStroke || editor.clearCount > clearCount ? touchedIds.stroke : touchedIds.note;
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
    for (const [id, area] of editor.findVisibleShapesAt(points, ERASER_RADIUS)) {
      touchedIds[area.kind].add(id);
    }
    isNearStroke ||= editor
      .findVisibleShapesAt(points, viewport.toBoardLength(ERASER_MISS_PIXELS))
      .some(([, area]) => area.kind === 'stroke');
    editor.markShapes(selectIds());
  };
  markAlongSegment(start);
  trackDrag(start, markAlongSegment, (isReleased) => {
    editor.markShapes([]);
    if (isReleased) {
      undoHistory.recordStep(editor.applyChanges(Array.from(selectIds(), (id) => ({ id }))));
    }
  });
}

function hasMoved(start: PointerEvent, event: PointerEvent, pixels = TAP_RADIUS_PIXELS): boolean {
  return Math.hypot(event.x - start.x, event.y - start.y) > pixels;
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

/**
 * Calls `onMove` until the pointer is released or canceled, or another one is pressed anywhere.
 * Returns a function that stops that earlier.
 */
function trackDrag(
  start: PointerEvent,
  onMove: (event: PointerEvent) => void,
  onEnd?: (isReleased: boolean, end: PointerEvent) => void,
): () => void {
  const controller = new AbortController();
  const handleEvent = (event: PointerEvent) => {
    if (event.type !== 'pointerdown' && event.pointerId !== start.pointerId) {
      return;
    }
    if (event.type === 'pointermove') {
      onMove(event);
    } else {
      controller.abort();
      onEnd?.(event.type === 'pointerup', event);
    }
  };
  for (const type of ['pointermove', 'pointerup', 'pointercancel', 'pointerdown'] as const) {
    // In the capture phase, which `start` has already left.
    addEventListener(type, handleEvent, { capture: true, signal: controller.signal });
  }
  return () => controller.abort();
}

/** Returns the note whose vote button is the target, if this tab may edit. */
function findVotedId({ target }: Event): string | undefined {
  const isVote = target instanceof HTMLButtonElement && !toolbar.disabled;
  return isVote ? target.closest<SVGElement>('[data-id]')?.dataset.id : undefined;
}

function getSelectedValue(groupName: string): string {
  return getElement(`[name=${groupName}]:checked`, HTMLInputElement).value;
}
