import { AsyncLocalStorage, AsyncResource } from 'node:async_hooks';
import { clearTimeout, setTimeout } from 'node:timers';
import { Section, type Context, type Origin, type Task } from './section.js';
import { runOutsideObject, scheduleTasks, type TaskSource } from './task-scheduler.js';
import { reportUncaught } from './uncaught.js';

const SECTION_TIMEOUT_MILLIS = 30_000;
/** How long a section holds back code that it may be awaiting. */
const GRACE_MILLIS = 250;

export const ANONYMOUS_NAME = 'anonymous';
export { runOutsideObject };

/** The object behind a gate. */
export interface GateOwner {
  /** Runs before a task. */
  startTask(origin: Origin): void;
  /** The task of a handler waits, and other objects run until {@link resumeTask}. */
  suspendTask(): void;
  resumeTask(): void;
  /** Runs after a task and its microtasks, before any other macrotask. */
  finishTask(taskMillis: number): void;
  /** Prevents hibernation until the result is called. `cancel` runs if the instance ends first. */
  retain(cancel?: () => void): () => void;
  /** Whether an open transaction has writes, which the output gate does not wait for. */
  readonly hasOpenWrites: boolean;
  /** Resolves, outside the gate, once every write so far is durable. */
  waitForOutputGate(): Promise<void>;
  abort(error: unknown): void;
  recordFailure(): void;
}

const currentContext = new AsyncLocalStorage<Context | undefined>();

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
  const release = context.section.trackIo(cancel);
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

/** Starts a computation on another thread. No other event runs until the caller has the outcome. */
export function runComputation<Value>(start: () => Promise<Value>): Promise<Value> {
  const context = getCurrentContext();
  return context?.section.gate.startComputation(start, context) ?? runGatedIo(start);
}

/**
 * Runs an object's events, timers and continuations in order, each in a macrotask of its own.
 * Storage resolves its promises in microtasks, so awaiting it admits no other task.
 *
 * Invariants: the open sections form a chain, and only tasks of the innermost one start. While
 * computations are pending, only their completions start.
 */
export class InputGate implements TaskSource {
  readonly owner: GateOwner;
  readonly #root = new Section(this, 'root');
  #innermost = this.#root;
  /** Is open for as long as the running task. */
  #handlerSection: Section | undefined;
  /** That of the running task. */
  #running: Context | undefined;
  /** Lasts for a chain of tasks that await computations, or a handler's nested sections. */
  #suspension: { readonly origin: Origin; readonly timer: NodeJS.Timeout } | undefined;
  /** Whether the running task, or its chain, has used storage or output. */
  #hasAccess = false;
  /** The section that has admitted the running task as earlier work of its event. */
  #enteredSection: Section | undefined;
  #computationCount = 0;
  readonly #completedComputations: Task[] = [];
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
    const running = this.#running;
    if (this.#isClosed || running === undefined) {
      return this.#isClosed;
    }
    const innermost = this.#innermost;
    if (innermost !== this.#root) {
      for (
        let open = innermost;
        open.parent && !open.contains(running.section);
        open = open.parent
      ) {
        // A section that foreign code resumes has awaited it, and so expects its writes.
        open.hasConflict &&= !open.contains(section);
      }
      // What a section wakes waits for its end, unless foreign code has had to join it anyway.
      const isWokenBy = (waker: Section | undefined) =>
        waker?.contains(running.section) === true && !waker.contains(section);
      return (
        !isWokenBy(innermost.findTransaction()) &&
        (origin === innermost.origin || !isWokenBy(innermost))
      );
    }
    // A commit is recorded under one principal.
    const { principalName } = origin;
    return (
      principalName === undefined ||
      principalName === (running.origin.principalName ?? ANONYMOUS_NAME)
    );
  }

  /** Calls `resume` in a task, or when the instance ends: other objects may await its promise. */
  enqueueReaction(resume: () => void, context: Context): void {
    const queue = this.#running === undefined ? 'tasks' : 'priorityTasks';
    this.#addTask(queue, { context, run: resume, isContinuation: true });
  }

  isInForeignTransaction({ section }: Context): boolean {
    return this.#innermost.findTransaction()?.contains(section) === false;
  }

  /** Precedes a use of storage or output. */
  recordAccess(): void {
    if (this.#running === undefined && !this.#isClosed) {
      this.#adoptCallback();
    }
    this.#hasAccess = true;
    if (this.#innermost !== this.#root) {
      const section = getCurrentSection();
      if (
        this.#enteredSection?.hasOwnAccess &&
        !this.#enteredSection.isClosed &&
        !this.#enteredSection.contains(section)
      ) {
        throw new Error(
          'earlier work of this event cannot use storage or sockets during its transaction() or ' +
            'blockConcurrencyWhile(); await it first',
        );
      }
      for (let open = section; open !== undefined; open = open.parent) {
        open.hasOwnAccess = true;
      }
    }
    this.recordForeignAccess();
  }

  /** Aborts the owner if the running code's write may overwrite one that it has not seen. */
  recordWrite(): void {
    for (let open = this.#innermost; open.parent; open = open.parent) {
      if (!open.contains(getCurrentSection())) {
        open.hasConflict ||= open.hasOwnAccess && !open.contains(this.#running?.section);
      } else if (open.hasConflict) {
        const error = new Error(
          'code that transaction() or blockConcurrencyWhile() had woken has written while that ' +
            'awaited other I/O; wake such code after its end',
        );
        this.owner.abort(error);
        throw error;
      }
    }
  }

  /** Marks the open sections that the running code is not a part of. */
  recordForeignAccess(): void {
    if (this.#innermost !== this.#root) {
      const section = getCurrentSection();
      for (let open = this.#innermost; open.parent && !open.contains(section); open = open.parent) {
        open.hasForeignAccess = true;
      }
    }
  }

  /** Returns undefined, and starts nothing, outside a task. */
  startComputation<Value>(
    start: () => Promise<Value>,
    context: Context,
  ): Promise<Value> | undefined {
    if (this.#running === undefined) {
      return undefined;
    }
    const outcome = runOutsideObject(start);
    const release = this.owner.retain();
    this.#computationCount++;
    return new Promise((resolve) => {
      const run = () => {
        this.#computationCount--;
        release();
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
    this.#running = { section, origin };
    currentContext.run(this.#running, callback, section);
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
        const ownContext = (this.#running = { section, origin });
        void scope.runInAsyncScope(() => currentContext.run(ownContext, runCallback, section));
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

  /** Makes a task of a callback that Node.js has called. It cannot wait, so it may have to fail. */
  #adoptCallback(): void {
    const caller = getCurrentContext();
    const context = caller?.section.gate === this ? caller : { section: this.#root, origin: {} };
    const isInForeignSection =
      this.#innermost !== this.#root && this.#innermost.origin !== context.origin;
    const interruptsComputation =
      this.#suspension !== undefined &&
      this.#suspension.origin !== context.origin &&
      this.#hasAccess;
    if (isInForeignSection || interruptsComputation) {
      throw new Error(
        'a callback of Node.js cannot use storage or sockets while another event has exclusive ' +
          'access to the object; await a promise instead',
      );
    }
    this.#enterTask(context);
    // Node runs this tick when the microtasks are drained.
    runOutsideObject(() => queueMicrotask(() => process.nextTick(() => this.finishTask(0))));
  }

  #enterTask(context: Context): void {
    this.#running = context;
    if (this.#handlerSection === undefined) {
      this.owner.startTask(context.origin);
    } else {
      this.owner.resumeTask();
    }
  }

  #addTask(queue: 'priorityTasks' | 'tasks', task: Task): void {
    if (!this.#isClosed) {
      const tasks = task.context.section.findOpenAncestor()[queue];
      if (queue === 'priorityTasks' && task.isContinuation) {
        // Woken code stands for a microtask, so it precedes the sections that have yet to start.
        tasks.splice(tasks.findLastIndex(({ isContinuation }) => isContinuation) + 1, 0, task);
      } else {
        tasks.push(task);
      }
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
    const { priorityTasks, tasks, kind } = this.#innermost;
    if (this.#isPaused && kind === 'root') {
      return undefined;
    } else if (this.#computationCount > 0) {
      return this.#completedComputations.length > 0 ? [this.#completedComputations, 0] : undefined;
    } else if (priorityTasks.length > 0 || tasks.length > 0) {
      return [priorityTasks.length > 0 ? priorityTasks : tasks, 0];
    }
    return this.#findAwaitedTask();
  }

  /**
   * A section may be awaiting code that it has woken, or earlier work of its own event. Such code
   * would join it, so it first gets a grace period to end by itself: a section that has used storage,
   * and before woken code also a transaction with a timer or I/O.
   */
  #findAwaitedTask(): [queue: Task[], index: number] | undefined {
    const section = this.#innermost;
    if (this.#handlerSection) {
      return undefined;
    }
    const awaitsIo = section.pendingIoCount > 0 && section.findTransaction() !== undefined;
    for (let child = section, open = child.parent; open; child = open, open = open.parent) {
      for (const queue of [open.priorityTasks, open.tasks]) {
        const isWoken = queue === open.priorityTasks;
        const index = queue.findIndex(
          ({ isContinuation, context }) =>
            isContinuation && (isWoken || context.origin === section.origin),
        );
        const needsGrace = isWoken ? awaitsIo || child.hasOwnAccess : section.hasOwnAccess;
        // Woken code would otherwise write between a section's read and its write.
        const isHeld = isWoken
          ? section.pendingIoCount > 0 && child.hasOwnAccess
          : awaitsIo || (section.pendingIoCount > 0 && section.hasOwnAccess);
        if (index >= 0 && !isHeld && (!needsGrace || this.#checkGracePeriod(section))) {
          return [queue, index];
        }
      }
    }
    return undefined;
  }

  /** Starts the grace period if it has not started, and returns whether it is over. */
  #checkGracePeriod(section: Section): boolean {
    if (section.gracePeriod === 'none') {
      section.gracePeriod = 'running';
      const endGracePeriod = () => {
        section.gracePeriod = 'over';
        this.#scheduleTasks();
      };
      runOutsideObject(() => setTimeout(endGracePeriod, GRACE_MILLIS));
    }
    return section.gracePeriod === 'over';
  }

  #scheduleTasks(): void {
    if (this.countRunnableTasks() > 0) {
      scheduleTasks(this);
    }
  }

  countRunnableTasks(): number {
    const queue = this.#findRunnableTask()?.[0];
    return queue === this.#innermost.tasks ? queue.length : Number(queue !== undefined);
  }

  startNextTask(): void {
    const [queue, index = 0] = this.#findRunnableTask() ?? [];
    const task = index === 0 ? queue?.shift() : queue?.splice(index, 1)[0];
    if (task === undefined) {
      return;
    }
    const isEarlierWork =
      queue !== this.#innermost.tasks && queue === task.context.section.findOpenAncestor().tasks;
    if (queue !== this.#completedComputations) {
      this.#enteredSection = isEarlierWork ? this.#innermost : undefined;
    }
    this.#enterTask(task.context);
    try {
      currentContext.run(task.context, task.run);
    } catch (error) {
      reportUncaught('Uncaught', error, this.owner);
    }
  }

  finishTask(taskMillis: number): void {
    const [running, handlerSection] = [this.#running, this.#handlerSection];
    if (running === undefined) {
      return;
    }
    this.#running = undefined;
    const awaitsComputation = this.#computationCount > 0;
    if (!awaitsComputation) {
      this.#enteredSection = undefined;
    }
    const continuesHandler =
      handlerSection?.isSettled === false &&
      (awaitsComputation || this.#innermost.priorityTasks.length > 0);
    if (!this.#isClosed && (awaitsComputation || continuesHandler)) {
      this.#suspension ??= {
        origin: running.origin,
        timer: this.#startTimeout('a chain of computations without other I/O'),
      };
    } else {
      clearTimeout(this.#suspension?.timer);
      this.#suspension = undefined;
      this.#hasAccess = false;
    }
    if (continuesHandler && !this.#isClosed) {
      this.owner.suspendTask();
    } else {
      this.#handlerSection = undefined;
      if (handlerSection === this.#innermost) {
        handlerSection.hasUnfinishedWork =
          awaitsComputation || handlerSection.priorityTasks.length > 0;
        this.#closeSection(handlerSection);
      }
      this.owner.finishTask(taskMillis);
    }
    this.#scheduleTasks();
  }
}
