import type { BoardEditor, ShapeChanges } from './board-editor.js';
import { getElement } from './dom.js';

const MAX_STEP_COUNT = 200;

/** Undoes and redoes this tab's additions and erasures, by button and keyboard. */
export class UndoHistory {
  /** A stroke is recorded when it ends, so until then an undo would remove the previous one. */
  isDrawing = false;
  readonly #editor: BoardEditor;
  readonly #undoSteps: ShapeChanges[] = [];
  readonly #redoSteps: ShapeChanges[] = [];
  readonly #undoButton = getElement('#undo', HTMLButtonElement);
  readonly #redoButton = getElement('#redo', HTMLButtonElement);

  constructor(editor: BoardEditor) {
    this.#editor = editor;
    this.#undoButton.onclick = () => this.undoStep();
    this.#redoButton.onclick = () => this.#applyStep(this.#redoSteps, this.#undoSteps);
    addEventListener('keydown', (event) => {
      // A layout without Latin letters has its shortcuts where the US layout has them.
      const isLatin = /^[ -~]+$/.test(event.key);
      const key = (isLatin ? event.key : event.code.replace('Key', '')).toLowerCase();
      const isShortcut =
        (event.ctrlKey || event.metaKey) && !event.altKey && ['z', 'y'].includes(key);
      // A note's input has the browser's own undo.
      if (isShortcut && !(event.target instanceof HTMLTextAreaElement)) {
        event.preventDefault();
        // A button of a disabled toolbar ignores this.
        (key === 'z' && !event.shiftKey ? this.#undoButton : this.#redoButton).click();
      }
    });
  }

  /** Records a gesture as the changes that revert it. */
  recordStep(reversal: ShapeChanges): void {
    if (reversal.length > 0) {
      this.#undoSteps.push(reversal);
      this.#undoSteps.splice(0, this.#undoSteps.length - MAX_STEP_COUNT);
      this.#redoSteps.length = 0;
      this.#renderButtons();
    }
  }

  undoStep(): void {
    this.#applyStep(this.#undoSteps, this.#redoSteps);
  }

  /** Skips the steps that other users have made void. */
  #applyStep(source: ShapeChanges[], target: ShapeChanges[]): void {
    for (let step; !this.isDrawing && (step = source.pop());) {
      const reversal = this.#editor.applyChanges(step);
      if (reversal.length > 0) {
        target.push(reversal);
        break;
      }
    }
    this.#renderButtons();
  }

  #renderButtons(): void {
    this.#undoButton.disabled = this.#undoSteps.length === 0;
    this.#redoButton.disabled = this.#redoSteps.length === 0;
  }
}
