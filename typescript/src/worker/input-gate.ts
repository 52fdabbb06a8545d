import { AsyncLocalStorage } from 'node:async_hooks';
import { clearTimeout, setImmediate, setTimeout } from 'node:timers';

const SECTION_TIMEOUT_MILLIS = 30_000;

/** The object behind a gate. */
export interface GateOwner {
  /** Runs before a task. */
  startTask(): void;
  /** Runs after a task and its microtasks, before any other macrotask. */
  finishTask(): void;
  /** Prevents hibernation until the result is called. `cancel` runs if the instance ends first. */
  retain(cancel?: () => void): () => void;
  /** Resolves, outside the gate, once every write so far is durable. */
  waitForOutputGate(): Promise<void>;
  abort(error: unknown): void;
}

/** The code that one `blockConcurrencyWhile` callback has started, or all other code of an object. */
export interface Section {
  readonly gate: InputGate;
  readonly parent: Section | undefined;
  isClosed: boolean;
}

interface Task {
  readonly section: Section;
  readonly run: () => void;
}

const currentSection = new AsyncLocalStorage<Section | undefined>();

/** Returns undefined in the entry handler and at the top level of a module. */
export function getCurrentSection(): Section | undefined {
  return currentSection.getStore();
}

/** Node's own timers and sockets that `action` creates do not belong to the current object. */
export function runOutsideObject<Value>(action: () => Value): Value {
  return currentSection.run(undefined, action);
}

/** Starts I/O, and delivers its outcome through the current object's gate, if there is one. */
export function runGatedIo<Value>(
  start: () => Promise<Value>,
  cancel?: () => void,
): Promise<Value> {
  const section = getCurrentSection();
  if (section === undefined) {
    return start();
  }
  const outcome = runOutsideObject(start);
  const release = section.gate.owner.retain(cancel);
  return new Promise((resolve) => {
    const deliverOutcome = () =>
      section.gate.enqueueTask(() => {
        release();
        resolve(outcome);
      }, section);
    outcome.then(deliverOutcome, deliverOutcome);
  });
}

/**
 * Runs an object's events, timers and I/O completions in order, each in a macrotask of its own.
 * Storage resolves its promises in microtasks, so awaiting it admits no other task.
 *
 * Invariant: only tasks of the innermost open section run.
 */
export class InputGate {
  readonly owner: GateOwner;
  readonly #root: Section = { gate: this, parent: undefined, isClosed: false };
  #openSections: Section[] = [];
  /** These precede all other tasks, so that no event runs between a call and its section. */
  #sectionStarts: Task[] = [];
  #tasks: Task[] = [];
  #isClosed = false;
  #isTaskRunning = false;

  constructor(owner: GateOwner) {
    this.owner = owner;
  }

  enqueueTask(run: () => void, section = this.#root): void {
    if (!this.#isClosed) {
      this.#tasks.push({ section, run });
      this.#scheduleTask();
    }
  }

  /** If `callback` fails or times out, the owner is aborted. */
  runExclusively<Value>(callback: () => Value | Promise<Value>): Promise<Value> {
    const caller = getCurrentSection();
    const parent = caller?.gate === this ? caller : this.#root;
    const release = this.owner.retain();
    return new Promise((resolve) => {
      const run = () => {
        const section = { gate: this, parent, isClosed: false };
        this.#openSections.push(section);
        const timer = setTimeout(() => {
          const message = `blockConcurrencyWhile() took over ${SECTION_TIMEOUT_MILLIS} ms`;
          this.owner.abort(new Error(message));
        }, SECTION_TIMEOUT_MILLIS);
        currentSection
          .run(section, async () => callback())
          .then(
            (value) => {
              clearTimeout(timer);
              release();
              this.#closeSection(section);
              resolve(value);
            },
            (error: unknown) => {
              clearTimeout(timer);
              this.owner.abort(error);
            },
          );
      };
      this.#sectionStarts.push({ section: parent, run });
      this.#scheduleTask();
    });
  }

  /** Drops the waiting tasks and all later ones. */
  close(): void {
    this.#isClosed = true;
    this.#tasks = [];
    this.#sectionStarts = [];
  }

  #closeSection(section: Section): void {
    section.isClosed = true;
    this.#openSections = this.#openSections.filter(({ isClosed }) => !isClosed);
    for (let count = this.#tasks.length + this.#sectionStarts.length; count > 0; count--) {
      this.#scheduleTask();
    }
  }

  /** Node drains the microtasks between two immediates, and runs nothing else between them. */
  #scheduleTask(): void {
    setImmediate(this.#startNextTask);
    setImmediate(this.#finishTask);
  }

  readonly #startNextTask = (): void => {
    const task = this.#takeRunnableTask(this.#sectionStarts) ?? this.#takeRunnableTask(this.#tasks);
    if (task !== undefined && !this.#isClosed) {
      this.#isTaskRunning = true;
      this.owner.startTask();
      try {
        currentSection.run(task.section, task.run);
      } catch (error) {
        console.error('Uncaught', error);
      }
    }
  };

  readonly #finishTask = (): void => {
    if (this.#isTaskRunning) {
      this.#isTaskRunning = false;
      this.owner.finishTask();
    }
  };

  #takeRunnableTask(queue: Task[]): Task | undefined {
    const innermost = this.#openSections.at(-1) ?? this.#root;
    const index = queue.findIndex(({ section }) => findOpenAncestor(section) === innermost);
    return index <= 0 ? (index === 0 ? queue.shift() : undefined) : queue.splice(index, 1)[0];
  }
}

function findOpenAncestor(section: Section): Section {
  return section.isClosed && section.parent ? findOpenAncestor(section.parent) : section;
}
