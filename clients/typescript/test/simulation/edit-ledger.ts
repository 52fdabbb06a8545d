import type { AppliedWrite } from './model-object.js';

/** What the author of an edit had seen. */
interface EditBasis {
  /** That of its last Welcome. */
  readonly deletedEpoch: number | undefined;
  readonly hasPosition: boolean;
}

interface Edit extends EditBasis {
  readonly index: number;
  readonly principal: string;
  /** The tab that made it. */
  readonly author: object;
  /** Whether a `flush` has promised that it is on disk. */
  isSaved: boolean;
  wasResent: boolean;
  wasHeld?: boolean;
  /** How often the user has resent it although it might have been applied. */
  unknownResendCount: number;
  /** Whether a `flush` has promised that its discard is on disk. */
  isDiscardSaved?: boolean;
  evictionCountAtDiscard?: number;
  /** `forfeited`: it had no saved copy when its tab ended, or when the browser deleted the store. */
  state: 'open' | 'confirmed' | 'discarded' | 'forfeited';
}

/** The model of what the library promises about each edit. Payloads are unique. */
export class EditLedger {
  readonly #edits = new Map<string, Edit>();
  readonly #resumedEdits = new Map<object, Edit[]>();

  /** Returns the new edit's payload. */
  createEdit(key: string, principal: string, author: object, basis: EditBasis): string {
    const index = this.#edits.size;
    const payload = `${key}=${index}`;
    const history = { isSaved: false, wasResent: false, unknownResendCount: 0 };
    this.#edits.set(payload, { index, principal, author, state: 'open', ...basis, ...history });
    return payload;
  }

  getEdit(payload: string): Edit {
    const edit = this.#edits.get(payload);
    if (edit === undefined) {
      throw new Error(`nobody has made the edit ${payload}`);
    }
    return edit;
  }

  listOpenPayloads(): string[] {
    return [...this.#edits].flatMap(([payload, { state }]) => (state === 'open' ? payload : []));
  }

  /** `payloads` have lost their copy in memory. */
  forfeitUnsavedEdits(payloads: readonly string[]): void {
    for (const edit of payloads.map((payload) => this.getEdit(payload))) {
      if (edit.state === 'open' && !edit.isSaved) {
        edit.state = 'forfeited';
      }
    }
  }

  /** `author` has started with `payloads`, which its own edits must follow. */
  resumeEdits(author: object, payloads: readonly string[]): void {
    const edits = payloads.map((payload) => this.getEdit(payload));
    this.#resumedEdits.set(author, edits);
    for (const edit of edits) {
      edit.state = edit.state === 'forfeited' ? 'open' : edit.state;
    }
  }

  checkPrincipal(payload: string, principal: string): void {
    const expected = this.getEdit(payload).principal;
    if (principal !== expected) {
      throw new Error(`wrong principal: ${payload} of ${expected} has reached ${principal}`);
    }
  }

  /** Checks an edit that the library calls never sent. */
  checkRefusal(payload: string, log: readonly AppliedWrite[]): void {
    const count = log.filter((write) => write.payload === payload).length;
    if (count > this.getEdit(payload).unknownResendCount) {
      throw new Error(`false refusal: ${payload} has been applied ${count} times`);
    }
  }

  /** Checks that each edit is applied once, as its user, and in its tab's order. */
  checkLog(log: readonly AppliedWrite[]): void {
    const counts = new Map<Edit, number>();
    const lastIndexes = new Map<object, number>();
    for (const { payload, principal } of log) {
      const edit = this.getEdit(payload);
      const count = (counts.get(edit) ?? 0) + 1;
      counts.set(edit, count);
      this.checkPrincipal(payload, principal);
      if (count > 1 + edit.unknownResendCount) {
        throw new Error(`duplicate: ${payload} has been applied ${count} times`);
      }
      if (!edit.wasResent) {
        if (edit.index < (lastIndexes.get(edit.author) ?? 0)) {
          throw new Error(`wrong order: ${payload} follows a later edit of its tab`);
        }
        const skipped = this.#resumedEdits
          .get(edit.author)
          ?.find((earlier) => !counts.has(earlier) && !earlier.wasHeld);
        if (skipped !== undefined) {
          throw new Error(`wrong order: ${payload} precedes the resumed edit ${skipped.index}`);
        }
        lastIndexes.set(edit.author, edit.index);
      }
    }
  }
}
