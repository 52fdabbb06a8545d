import type { BoardEditor } from './board-editor.js';
import { getElement } from './dom.js';
import type { Point } from './shapes.js';

/** Points are appended to a stroke about 30 times a second. */
const APPEND_INTERVAL_MILLIS = 33;
/** In board units, and below the width of the thinnest stroke with the eraser's radius. */
const ERASER_STEP = 3;

const board = getElement('#board', HTMLElement);
const cursorLayer = getElement('#cursors', SVGSVGElement);
const toolbar = getElement('#toolbar', HTMLFieldSetElement);

export function toBoardPoint(event: MouseEvent): Point {
  return new DOMPoint(event.clientX, event.clientY).matrixTransform(
    cursorLayer.getScreenCTM()?.inverse(),
  );
}

/** Turns pointer input into edits with the selected tool, unless the toolbar is disabled. */
export function installTools(editor: BoardEditor): void {
  for (const swatch of toolbar.querySelectorAll<HTMLInputElement>('[name=color]')) {
    swatch.style.color = swatch.value;
  }
  board.addEventListener('pointerdown', (event) => {
    if (toolbar.disabled || event.button !== 0 || !event.isPrimary) {
      return;
    }
    const tool = getSelectedValue('tool');
    const votedId = event.target instanceof HTMLButtonElement && findShapeId(event.target);
    if (tool === 'eraser') {
      startErasing(editor, event);
    } else if (votedId) {
      void editor.voteForNote(votedId);
    } else if (tool === 'note') {
      openNoteEditor(editor, event);
    } else {
      startStroke(editor, event);
    }
  });
}

function startStroke(editor: BoardEditor, start: PointerEvent): void {
  const draft = editor.addShape({
    kind: 'stroke',
    color: getSelectedValue('color'),
    width: getElement('#width', HTMLInputElement).valueAsNumber,
    points: [toBoardPoint(start)],
  });
  const unsentPoints: Point[] = [];
  const sendPoints = () => {
    if (unsentPoints.length > 0) {
      editor.extendStroke(draft, unsentPoints.splice(0));
    }
  };
  const timer = setInterval(sendPoints, APPEND_INTERVAL_MILLIS);
  const dragEnd = trackDrag(start, (event) => unsentPoints.push(toBoardPoint(event)));
  dragEnd.addEventListener('abort', () => {
    clearInterval(timer);
    sendPoints();
  });
}

function startErasing(editor: BoardEditor, start: PointerEvent): void {
  let previous = toBoardPoint(start);
  // A fast pointer jumps over thin strokes, so the segment between two events is sampled.
  const eraseAlongSegment = (event: PointerEvent) => {
    const { x, y } = previous;
    previous = toBoardPoint(event);
    const [deltaX, deltaY] = [previous.x - x, previous.y - y];
    const stepCount = Math.ceil(Math.hypot(deltaX, deltaY) / ERASER_STEP) || 1;
    editor.eraseShapesAt(
      Array.from({ length: stepCount }, (_, index) => ({
        x: x + (deltaX * (index + 1)) / stepCount,
        y: y + (deltaY * (index + 1)) / stepCount,
      })),
    );
  };
  eraseAlongSegment(start);
  trackDrag(start, eraseAlongSegment);
}

function openNoteEditor(editor: BoardEditor, start: PointerEvent): void {
  // The default action would move the focus away from the input.
  start.preventDefault();
  const input = getElement('#note-editor', HTMLTextAreaElement);
  const origin = toBoardPoint(start);
  input.blur();
  input.value = '';
  input.hidden = false;
  input.style.left = `${Math.min(start.clientX, innerWidth - input.offsetWidth)}px`;
  input.style.top = `${Math.min(start.clientY, innerHeight - input.offsetHeight)}px`;
  input.focus();
  input.onkeydown = (event) => {
    if (event.key === 'Escape') {
      input.value = '';
      input.blur();
    } else if (event.key === 'Enter' && !event.shiftKey && !event.isComposing) {
      input.blur();
    }
  };
  input.onblur = () => {
    input.onblur = null;
    input.hidden = true;
    if (input.value.trim() !== '') {
      editor.addShape({ kind: 'note', origin, text: input.value });
    }
  };
}

/** Calls `onMove` until the pointer is released, which aborts the returned signal. */
function trackDrag(start: PointerEvent, onMove: (event: PointerEvent) => void): AbortSignal {
  const controller = new AbortController();
  const { signal } = controller;
  board.setPointerCapture(start.pointerId);
  board.addEventListener(
    'pointermove',
    (event) => {
      if (event.pointerId === start.pointerId) {
        onMove(event);
      }
    },
    { signal },
  );
  for (const type of ['pointerup', 'pointercancel']) {
    board.addEventListener(type, () => controller.abort(), { signal });
  }
  return signal;
}

function findShapeId(element: Element | null): string | undefined {
  return element?.closest<SVGElement>('[data-id]')?.dataset.id;
}

function getSelectedValue(groupName: string): string {
  return getElement(`[name=${groupName}]:checked`, HTMLInputElement).value;
}
