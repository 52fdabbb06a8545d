import { getElement } from './dom.js';
import type { Point, Shape } from './shapes.js';

const INPUT_METHOD_KEY_CODE = 229;

interface NoteDraft {
  /** In board units. */
  readonly origin: Point;
  /** The input's position in the window. */
  readonly clientPoint: Point;
  readonly text: string;
}

/** The input for a new note. Its text survives a reload in the session storage. */
export class NoteEditor {
  readonly #input = getElement('#note-editor', HTMLTextAreaElement);
  readonly #storageKey: string;
  readonly #onSubmit: (note: Shape) => boolean;
  readonly #onChange: (hasDraft: boolean) => void;

  /** If `onSubmit` returns false, the note stays open as a draft. */
  constructor(
    storageKey: string,
    onSubmit: (note: Shape) => boolean,
    onChange: (hasDraft: boolean) => void,
  ) {
    this.#storageKey = storageKey;
    this.#onSubmit = onSubmit;
    this.#onChange = onChange;
    addEventListener('beforeunload', (event) => {
      if (this.#hasDraft) {
        event.preventDefault();
      }
    });
  }

  restoreDraft(): void {
    try {
      const text = sessionStorage.getItem(this.#storageKey);
      if (text !== null) {
        this.openDraft(JSON.parse(text) as NoteDraft);
      }
    } catch {
      // A browser that blocks site data has stored nothing.
    }
  }

  /** Returns the position nearest to `clientPoint` at which the whole input is in the window. */
  fitIntoWindow(clientPoint: Point): Point {
    const { width, height } = getComputedStyle(this.#input);
    return {
      x: Math.min(clientPoint.x, innerWidth - parseFloat(width)),
      y: Math.min(clientPoint.y, innerHeight - parseFloat(height)),
    };
  }

  openDraft(draft: NoteDraft): void {
    const input = this.#input;
    input.blur();
    if (this.#hasDraft) {
      input.focus();
      return;
    }
    input.value = draft.text;
    input.hidden = false;
    const { x, y } = this.fitIntoWindow(draft.clientPoint);
    input.style.left = `${x}px`;
    input.style.top = `${y}px`;
    input.focus();
    input.oninput = () => this.#saveDraft(draft);
    input.onkeydown = (event) => {
      // These keys belong to the input method. Safari ends the composition first, but sets the code.
      // eslint-disable-next-line @typescript-eslint/no-deprecated
      if (event.isComposing || event.keyCode === INPUT_METHOD_KEY_CODE) {
        return;
      }
      if (event.key === 'Escape') {
        input.value = '';
        input.blur();
      } else if (event.key === 'Enter' && !event.shiftKey) {
        input.blur();
      }
    };
    input.onblur = () => {
      // Only the window has lost the focus, as to the dialog before a reload.
      if (document.activeElement === input) {
        return;
      }
      const note: Shape = { kind: 'note', origin: draft.origin, text: input.value };
      if (this.#hasDraft && !this.#onSubmit(note)) {
        return;
      }
      input.onblur = null;
      input.hidden = true;
      this.#saveDraft(draft);
    };
    this.#saveDraft(draft);
  }

  get #hasDraft(): boolean {
    return !this.#input.hidden && this.#input.value.trim() !== '';
  }

  #saveDraft(draft: NoteDraft): void {
    this.#onChange(this.#hasDraft);
    try {
      if (this.#hasDraft) {
        sessionStorage.setItem(
          this.#storageKey,
          JSON.stringify({ ...draft, text: this.#input.value }),
        );
      } else {
        sessionStorage.removeItem(this.#storageKey);
      }
    } catch {
      // Without site data, only the `beforeunload` dialog protects the draft.
    }
  }
}
