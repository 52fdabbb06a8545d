import type { InputGate } from './input-gate.js';

/** The event from which code descends. A constructor's and an interval's are empty. */
export interface Origin {
  readonly eventId?: number;
  readonly principalName?: string;
}

/** The code that one exclusive callback has started, or all other code of an object. */
export class Section {
  isClosed = false;
  /** Whether code from outside the section has used storage or output while it was open. */
  hasForeignAccess = false;
  /** Whether its own code has used storage or output. */
  hasOwnAccess = false;
  /** Whether a foreign task has written after its own access, and has not resumed it since. */
  hasConflict = false;
  /** Starts when code that it may be awaiting is held back. */
  gracePeriod: 'none' | 'running' | 'over' = 'none';
  /** For a handler: whether it has returned or thrown, so that its other work is background work. */
  isSettled = false;
  /** For a handler: whether computations or nested sections of its code outlast it. */
  hasUnfinishedWork = false;
  /** The timers and I/O of the runtime that its own code waits for. */
  pendingIoCount = 0;
  /** These precede `tasks`, so that no event runs between a call and its section. */
  readonly priorityTasks: Task[] = [];
  readonly tasks: Task[] = [];

  constructor(
    readonly gate: InputGate,
    readonly kind: 'root' | 'block' | 'transaction' | 'handler',
    readonly parent?: Section,
    readonly origin?: Origin,
  ) {}

  contains(section: Section | undefined): boolean {
    return section !== undefined && (section === this || this.contains(section.parent));
  }

  /** Like `GateOwner.retain`, for a timer or I/O. The result must be called at most once. */
  trackIo(cancel?: () => void): () => void {
    const release = this.gate.owner.retain(cancel);
    this.pendingIoCount++;
    return () => {
      this.pendingIoCount--;
      release();
    };
  }

  /** Returns the innermost section, from this one outwards, that can be rolled back. */
  findTransaction(): Section | undefined {
    return this.kind === 'transaction' || this.kind === 'handler'
      ? this
      : this.parent?.findTransaction();
  }

  findOpenAncestor(): Section {
    return this.isClosed && this.parent ? this.parent.findOpenAncestor() : this;
  }
}

/** Follows an object's code through every callback and continuation. */
export interface Context {
  readonly section: Section;
  readonly origin: Origin;
}

export interface Task {
  readonly context: Context;
  readonly run: () => void;
  /** Whether it resumes a promise that has settled outside the gate. */
  readonly isContinuation?: boolean;
}
