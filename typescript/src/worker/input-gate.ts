import { AsyncLocalStorage, AsyncResource } from 'node:async_hooks';
import { clearTimeout, setImmediate, setTimeout } from 'node:timers';

const SECTION_TIMEOUT_MILLIS = 30_000;
/** The most tasks of one object in an iteration of the event loop. */
const MAX_SCHEDULED_COUNT = 256;

export const ANONYMOUS_NAME = 'anonymous';

/** The event from which code descends. A constructor's and an interval's are empty. */
export interface Origin {
  readonly eventId?: number;
  readonly principalName?: string;
}

/** The object behind a gate. */
export interface GateOwner {
  /** Runs before a task. */
  startTask(origin: Origin): void;
  /** The task waits for a computation, and other objects run until {@link resumeTask}. */
  suspendTask(): void;
  resumeTask(): void;
  /** Runs after a task and its microtasks, before any other macrotask. */
  finishTask(): void;
  /** Prevents hibernation until the result is called. `cancel` runs if the instance ends first. */
  retain(cancel?: () => void): () => void;
  /** Resolves, outside the gate, once every write so far is durable. */
  waitForOutputGate(): Promise<void>;
  abort(error: unknown): void;
}

/** The code that one exclusive callback has started, or all other code of an object. */
export class Section {
  isClosed = false;
  /** Whether code from outside the section has used storage or output while it was open. */
  hasForeignAccess = false;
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

  findOpenAncestor(): Section {
    return this.isClosed && this.parent ? this.parent.findOpenAncestor() : this;
  }
}

/** Follows an object's code through every callback and continuation. */
export interface Context {
  readonly section: Section;
  readonly origin: Origin;
}

interface Task {
  readonly context: Context;
  readonly run: () => void;
  /** Whether it resumes a promise that has settled outside the gate. */
  readonly isContinuation?: boolean;
}

const currentContext = new AsyncLocalStorage<Context | undefined>();
/** Has no value of any `AsyncLocalStorage`, including those of the application. */
const emptyScope = new AsyncResource('InputGate');

/** Returns undefined in the entry handler and at the top level of a module. */
export function getCurrentContext(): Context | undefined {
  return currentContext.getStore();
}

export function getCurrentSection(): Section | undefined {
  return getCurrentContext()?.section;
}

export function runInContext(context: Context, action: () => void): void {
  currentContext.run(context, action);
}

/** Node's own timers and sockets that `action` creates do not belong to the current object. */
export function runOutsideObject<Value>(action: () => Value): Value {
  return emptyScope.runInAsyncScope(action);
}

/** Starts I/O, and delivers its outcome through the current object's gate, if there is one. */
export function runGatedIo<Value>(
  start: () => Promise<Value>,
  cancel?: () => void,
): Promise<Value> {
  const context = getCurrentContext();
  if (context === undefined) {
    return start();
  }
  const { gate } = context.section;
  const release = gate.owner.retain(cancel);
  return new Promise((resolve) => {
    const startIo = () => {
      const outcome = new Promise<Value>((resolveOutcome) => resolveOutcome(start()));
      const deliverOutcome = () =>
        gate.enqueueTask(() => {
          release();
          resolve(outcome);
        }, context);
      outcome.then(deliverOutcome, deliverOutcome);
    };
    if (gate.isInForeignTransaction(context)) {
      // The request could reveal that transaction's writes.
      gate.enqueueTask(() => runOutsideObject(startIo), context);
    } else {
      runOutsideObject(startIo);
    }
  });
}

/** Starts a computation on another thread. The current task lasts until it has the outcome. */
export function runComputation<Value>(start: () => Promise<Value>): Promise<Value> {
  const context = getCurrentContext();
  return context?.section.gate.extendTask(start, context) ?? runGatedIo(start);
}

/**
 * Runs an object's events, timers and continuations in order, each in a macrotask of its own.
 * Storage resolves its promises in microtasks, so awaiting it admits no other task.
 *
 * Invariants: the open sections form a chain, and only tasks of the innermost one start. A task that
 * is suspended precedes all others.
 */
export class InputGate {
  readonly owner: GateOwner;
  readonly #root = new Section(this, 'root');
  #innermost = this.#root;
  /** Is open for as long as the running task. */
  #handlerSection: Section | undefined;
  #runningOrigin: Origin | undefined;
  #suspension: { readonly origin: Origin; readonly timer: NodeJS.Timeout } | undefined;
  #computationCount = 0;
  readonly #completedComputations: Task[] = [];
  #scheduledCount = 0;
  #isPaused = false;
  #isClosed = false;

  constructor(owner: GateOwner) {
    this.owner = owner;
  }

  enqueueEvent(run: () => void, origin: Origin): void {
    this.enqueueTask(run, { section: this.#root, origin });
  }

  enqueueTask(run: () => void, context: Context): void {
    this.#addTask('tasks', { context, run });
  }

  /** Whether a promise's reaction may run now, as a part of the running task. */
  admitsReaction({ section, origin }: Context): boolean {
    const running = this.#runningOrigin;
    if (this.#isClosed || running === undefined) {
      return this.#isClosed;
    }
    if (this.#innermost !== this.#root) {
      // A section may be waiting for this reaction, but a handler may await only storage.
      return this.#handlerSection?.contains(section) ?? true;
    }
    // A commit is recorded under one principal.
    const { principalName } = origin;
    return (
      principalName === undefined || principalName === (running.principalName ?? ANONYMOUS_NAME)
    );
  }

  /** Calls `resume` in a task, or when the instance ends: other objects may await its promise. */
  enqueueReaction(resume: () => void, context: Context): void {
    const queue = this.#runningOrigin === undefined ? 'tasks' : 'priorityTasks';
    this.#addTask(queue, { context, run: resume, isContinuation: true });
  }

  isInForeignTransaction({ section }: Context): boolean {
    let open: Section | undefined = this.#innermost;
    while (open?.kind === 'block') {
      open = open.parent;
    }
    return open?.contains(section) === false;
  }

  /** Marks the open sections that the running code does not belong to. */
  recordAccess(): void {
    if (this.#innermost !== this.#root) {
      const section = getCurrentSection();
      for (let open = this.#innermost; open.parent && !open.contains(section); open = open.parent) {
        open.hasForeignAccess = true;
      }
    }
  }

  /** Returns undefined, and starts nothing, outside a task. */
  extendTask<Value>(start: () => Promise<Value>, context: Context): Promise<Value> | undefined {
    if (this.#runningOrigin === undefined) {
      return undefined;
    }
    const outcome = runOutsideObject(start);
    this.#computationCount++;
    return new Promise((resolve) => {
      const run = () => {
        this.#computationCount--;
        resolve(outcome);
      };
      const deliverOutcome = () => {
        this.#completedComputations.push({ context, run, isContinuation: true });
        if (this.#isClosed) {
          this.close();
        }
        this.#scheduleTasks();
      };
      runOutsideObject(() => void outcome.then(deliverOutcome, deliverOutcome));
    });
  }

  /** Opens a section that ends with the running task, which also spans its nested sections. */
  runHandler(callback: (section: Section) => void, origin: Origin): void {
    const section = new Section(this, 'handler', this.#innermost, origin);
    this.#innermost = this.#handlerSection = section;
    currentContext.run({ section, origin }, callback, section);
  }

  /** If `callback` fails or times out, the owner is aborted. */
  async runExclusively<Value>(
    kind: 'block' | 'transaction',
    callback: (section: Section) => Value | Promise<Value>,
  ): Promise<Value> {
    const caller = getCurrentContext();
    const context = caller?.section.gate === this ? caller : { section: this.#root, origin: {} };
    const { origin } = context;
    const release = this.owner.retain();
    // It continues in the caller's asynchronous context, which the task does not have.
    const scope = new AsyncResource('Section');
    return new Promise((resolve) => {
      const runCallback = async (section: Section) => {
        const timer = this.#startTimeout('blockConcurrencyWhile() or transaction()');
        try {
          const value = await callback(section);
          await this.waitForNestedSections(section);
          release();
          this.#closeSection(section);
          resolve(value);
        } catch (error) {
          this.owner.abort(error);
        }
        clearTimeout(timer);
      };
      const run = () => {
        const section = (this.#innermost = new Section(this, kind, this.#innermost, origin));
        void scope.runInAsyncScope(() =>
          currentContext.run({ section, origin }, runCallback, section),
        );
      };
      this.#addTask('priorityTasks', { context, run });
    });
  }

  /** Returns undefined if `section` is the innermost one. */
  waitForNestedSections(section: Section): Promise<void> | undefined {
    return section === this.#innermost
      ? undefined
      : new Promise((run) => this.enqueueTask(run, { section, origin: section.origin ?? {} }));
  }

  /** While the gate is paused, only a section or a task that has started goes on. */
  setPaused(isPaused: boolean): void {
    if (isPaused !== this.#isPaused) {
      this.#isPaused = isPaused;
      this.#scheduleTasks();
    }
  }

  /** Drops the waiting tasks and all later ones. */
  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#suspension?.timer);
    const queues = [this.#completedComputations];
    for (let open: Section | undefined = this.#innermost; open; open = open.parent) {
      queues.push(open.priorityTasks, open.tasks);
    }
    for (const { run, isContinuation } of queues.flatMap((queue) => queue.splice(0))) {
      if (isContinuation) {
        run();
      }
    }
  }

  #addTask(queue: 'priorityTasks' | 'tasks', task: Task): void {
    if (!this.#isClosed) {
      task.context.section.findOpenAncestor()[queue].push(task);
      this.#scheduleTasks();
    }
  }

  #closeSection(section: Section): void {
    section.isClosed = true;
    const parent = (this.#innermost = section.findOpenAncestor());
    section.priorityTasks.splice(0).forEach((task) => parent.priorityTasks.push(task));
    section.tasks.splice(0).forEach((task) => parent.tasks.push(task));
    this.#scheduleTasks();
  }

  #startTimeout(subject: string): NodeJS.Timeout {
    const abort = () =>
      this.owner.abort(new Error(`${subject} took over ${SECTION_TIMEOUT_MILLIS} ms`));
    return runOutsideObject(() => setTimeout(abort, SECTION_TIMEOUT_MILLIS));
  }

  /** Returns the queue and the index of the task that may run next. */
  #findRunnableTask(): [queue: Task[], index: number] | undefined {
    const { priorityTasks, tasks, kind, parent, origin } = this.#innermost;
    if (this.#computationCount > 0) {
      return this.#completedComputations.length > 0 ? [this.#completedComputations, 0] : undefined;
    } else if (this.#isPaused && kind === 'root') {
      return undefined;
    } else if (priorityTasks.length > 0 || tasks.length > 0) {
      return [priorityTasks.length > 0 ? priorityTasks : tasks, 0];
    } else if (kind !== 'block' || parent === undefined) {
      return undefined;
    }
    // The callback may await work that its own event has started earlier.
    const index = parent.tasks.findIndex(
      ({ isContinuation, context }) => isContinuation && context.origin === origin,
    );
    return index < 0 ? undefined : [parent.tasks, index];
  }

  #scheduleTasks(): void {
    const [queue] = this.#findRunnableTask() ?? [[]];
    const maxCount = queue === this.#innermost.tasks ? MAX_SCHEDULED_COUNT : 1;
    while (this.#scheduledCount < Math.min(queue.length, maxCount)) {
      this.#scheduledCount++;
      runOutsideObject(this.#scheduleImmediates);
    }
  }

  /** Node drains the microtasks between two immediates, and runs nothing else between them. */
  readonly #scheduleImmediates = (): void => {
    setImmediate(this.#startNextTask);
    setImmediate(this.#finishTask);
  };

  readonly #startNextTask = (): void => {
    this.#scheduledCount--;
    const [queue, index = 0] = this.#findRunnableTask() ?? [];
    const task = index === 0 ? queue?.shift() : queue?.splice(index, 1)[0];
    if (task === undefined) {
      return;
    }
    this.#runningOrigin = this.#suspension?.origin ?? task.context.origin;
    if (this.#suspension === undefined) {
      this.owner.startTask(this.#runningOrigin);
    } else {
      this.owner.resumeTask();
    }
    try {
      currentContext.run(task.context, task.run);
    } catch (error) {
      console.error('Uncaught', error);
    }
  };

  readonly #finishTask = (): void => {
    const origin = this.#runningOrigin;
    const handlerSection = this.#handlerSection;
    if (origin === undefined) {
      return;
    }
    this.#runningOrigin = undefined;
    const startsSection = handlerSection !== undefined && this.#innermost.priorityTasks.length > 0;
    if (!this.#isClosed && (this.#computationCount > 0 || startsSection)) {
      this.#suspension ??= { origin, timer: this.#startTimeout('a task that awaits computations') };
      this.owner.suspendTask();
    } else {
      clearTimeout(this.#suspension?.timer);
      this.#suspension = this.#handlerSection = undefined;
      if (handlerSection === this.#innermost) {
        this.#closeSection(handlerSection);
      }
      this.owner.finishTask();
    }
    this.#scheduleTasks();
  };
}
