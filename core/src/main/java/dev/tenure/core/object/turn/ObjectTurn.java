package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Turn;
import dev.tenure.wire.ErrorCode;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One batch of an object's mailbox, with the watchdog for a handler that blocks or spins.
 *
 * <p>A turn that is detached from the shard ends after its current item, so the timeout measures
 * that item. A handler that exceeds it is interrupted, and its transaction fails; if it does not
 * return even then, the turn is abandoned.
 *
 * <p>Thread: {@link #run} on any thread, and the rest on the shard.
 */
public final class ObjectTurn implements Turn {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObjectTurn.class);

  /**
   * How long a turn on the shard takes further items. A longer batch of short items would be
   * detached like a slow handler, at the cost of a thread.
   */
  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** How long a turn that starts detached takes further items. */
  private static final long SLOW_SLICE_NANOS = Duration.ofMillis(10).toNanos();

  /** Bounds a chain of follow-ups, such as the steps of a migration, in one turn. */
  private static final int MAX_STEP_COUNT = 4 * Work.MAX_COUNT_PER_TURN;

  /** Takes the result of a turn. Thread: the shard. */
  public interface Listener {
    /** The turn has run, or continues on another thread. It precedes the other calls. */
    void handleLeftLoop();

    void handleCompleted(ObjectTurn completed);

    /**
     * Gives up a turn whose handler does not return, or whose state may be damaged. {@code
     * repetition} takes the place of its items.
     */
    void handleAbandoned(ObjectTurn abandoned, Refusal refusal, Work[] repetition);

    /** Counts the threads that abandoned handlers still hold. */
    void addAbandonedThreads(int difference);
  }

  private final Listener listener;
  private final ActorHandle actor;
  private final ObjectRuntime runtime;
  private final Work[] items;
  private final long inputBytes;
  private final TurnOutput output;
  private final boolean isSlow;
  private volatile boolean shouldEnd;

  /** The shard reads it after the runtime's volatile handler name, which is written later. */
  private int startedCount;

  private int stepCount;

  private @Nullable Throwable hostFailure;
  private @Nullable Runnable interruptThread;
  private Cancellable timer = Cancellable.NONE;
  private Cancellable allowanceTimer = Cancellable.NONE;
  private boolean isAbandoned;
  private boolean isRuntimeDropped;
  private long runNanos;
  private long startNanos;

  /** {@code inputBytes}, the size of {@code items}, stay charged until {@link #complete}. */
  public ObjectTurn(
      Listener listener,
      ActorHandle actor,
      ObjectRuntime runtime,
      Work[] items,
      long inputBytes,
      long timeMillis,
      boolean isSlow) {
    this.listener = listener;
    this.actor = actor;
    this.runtime = runtime;
    this.items = items;
    this.output = runtime.startTurn(timeMillis);
    this.isSlow = isSlow;
    this.inputBytes = inputBytes;
    actor.getMemory().addBytes(MemoryPurpose.MAILBOX.selectBySize(inputBytes), inputBytes);
  }

  @Override
  public void run() {
    startNanos = actor.getScheduler().getMonotonicNanos();
    ScopedValue.where(HandlerMemory.CURRENT, runtime.getMemory()).run(this::runItems);
  }

  private void runItems() {
    try {
      while (stepCount < MAX_STEP_COUNT) {
        Work work = output.takeFollowUp();
        if (work == null && startedCount == items.length) {
          return;
        }
        stepCount++;
        runtime.execute(work != null ? work : items[startedCount++]);
        if (shouldEnd
            || output.isFull()
            || runtime.getMemory().hasReservation()
            || hasUsedSlice()) {
          return;
        }
      }
    } catch (Throwable thrown) {
      hostFailure = thrown;
    }
  }

  private boolean hasUsedSlice() {
    return !isSlow
        && startedCount < items.length
        && actor.getScheduler().getMonotonicNanos() - startNanos >= SLICE_NANOS;
  }

  @Override
  public void complete() {
    timer.cancel();
    allowanceTimer.cancel();
    actor.getMemory().release(MemoryPurpose.MAILBOX.selectBySize(inputBytes), inputBytes);
    if (!isDetached()) {
      listener.handleLeftLoop();
    }
    if (isAbandoned) {
      listener.addAbandonedThreads(-1);
    } else if (hostFailure == null) {
      listener.handleCompleted(this);
    } else if (hostFailure instanceof HandlerTransaction.DamagedStateException) {
      String message =
          "%s of %s ran out of stack or memory"
              .formatted(runtime.getHandlerName(), runtime.getObjectId());
      abandonLastCall(Refusal.of(ErrorCode.HANDLER_FAILED, message));
    } else {
      containFailure(hostFailure);
    }
    runtime.getMemory().releaseAll();
    if (isRuntimeDropped) {
      runtime.releaseState();
    }
  }

  /** Makes this the last turn of its runtime, whose state is released when the turn completes. */
  public void dropRuntime() {
    isRuntimeDropped = true;
  }

  @Override
  public void handleDetached(Runnable interrupt) {
    interruptThread = interrupt;
    listener.handleLeftLoop();
    if (isSlow) {
      timer = actor.getScheduler().schedule(SLOW_SLICE_NANOS, this::startTimeout);
    } else {
      actor.recordEvent("turn_detached");
      startTimeout();
    }
  }

  @Override
  public boolean isSlow() {
    return isSlow;
  }

  @Override
  public void recordRunNanos(long nanos) {
    runNanos = nanos;
  }

  public long getRunNanos() {
    return runNanos;
  }

  public long getStartNanos() {
    return startNanos;
  }

  public long getInputBytes() {
    return inputBytes;
  }

  public int getStartedCount() {
    return startedCount;
  }

  public int getUnstartedCount() {
    return items.length - startedCount;
  }

  public Work[] getItems() {
    return items;
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean hasStarted(Work work) {
    for (int index = 0; index < startedCount; index++) {
      if (items[index] == work) {
        return true;
      }
    }
    return false;
  }

  public ObjectId getObjectId() {
    return runtime.getObjectId();
  }

  public String getHandlerName() {
    return runtime.getHandlerName();
  }

  public String describeProgress() {
    String handlerName = getHandlerName();
    long elapsedMillis = (actor.getScheduler().getMonotonicNanos() - startNanos) / 1_000_000;
    return startNanos == 0
        ? "waiting for a thread"
        : "running " + handlerName + " for " + elapsedMillis + " ms";
  }

  public boolean isDetached() {
    return interruptThread != null;
  }

  public @Nullable Runnable takeReleaseTask() {
    return runtime.getMemory().takeReleaseTask();
  }

  public long takeOverdraftBytes() {
    return runtime.getMemory().takeOverdraftBytes();
  }

  public TurnOutput getOutput() {
    return output;
  }

  /** Makes this turn end after its first step. It precedes {@link #run}. */
  public void limitToOneStep() {
    shouldEnd = true;
  }

  /** Returns how many steps have to run one per turn, to find the one in which host code throws. */
  public int getSuspectStepCount() {
    // The repetition starts with an activation.
    return isAbandoned || hostFailure == null ? 0 : stepCount + 1;
  }

  /** Repeats every item, and makes the handler call that was running fail next time. */
  private void abandonLastCall(Refusal refusal) {
    HandlerCalls.Call call = runtime.getCalls().getLastCall();
    Work[] repetition = items.clone();
    int index = Math.max(0, startedCount - 1);
    Work work = items[index] instanceof Failing earlier ? earlier.work() : items[index];
    repetition[index] = new Failing(work, call, refusal);
    listener.handleAbandoned(this, refusal, repetition);
  }

  /**
   * A turn changes only its object's copy of the state, which is rebuilt. Once the step that throws
   * has had a turn of its own, its item fails. The node still halts for a violated invariant, an
   * error of the JVM, and work that the object cannot do without.
   */
  private void containFailure(Throwable failure) {
    String message = "host code failed in " + runtime.getObjectId();
    Refusal refusal = Refusal.of(ErrorCode.INTERNAL_ERROR, message);
    Work first = stepCount == 1 ? items[0].createFailureAnswer(refusal) : items[0];
    if (first == null
        || failure instanceof InvariantViolationException
        || !(failure instanceof RuntimeException || failure instanceof StackOverflowError)) {
      throw new IllegalStateException(message, failure);
    }
    LOGGER.error(message, failure);
    actor.recordEvent("host_code_failed");
    Work[] repetition = items.clone();
    repetition[0] = first;
    listener.handleAbandoned(this, refusal, repetition);
  }

  private void startTimeout() {
    shouldEnd = true;
    timer = actor.getScheduler().schedule(getTimeoutNanos(), () -> handleTimeout(0));
    scheduleAllowanceCheck();
  }

  private void scheduleAllowanceCheck() {
    allowanceTimer =
        actor.getScheduler().schedule(TurnAllowance.IDLE_CHECK_NANOS, this::checkAllowance);
  }

  /** A turn that still waits for its thread reserves its allowance later, so the checks go on. */
  private void checkAllowance() {
    TurnAllowance allowance = runtime.getMemory().getAllowance();
    if (allowance != null) {
      allowance.releaseIfIdle();
      if (actor.isStopping()) {
        allowance.markStopping();
      }
    }
    scheduleAllowanceCheck();
  }

  /** A wait for the allowance does not count toward the handler's timeout. */
  private void handleTimeout(int extensionCount) {
    TurnAllowance allowance = runtime.getMemory().getAllowance();
    if (allowance != null && allowance.getWaitPeriodCount() > extensionCount) {
      timer =
          actor
              .getScheduler()
              .schedule(MemoryAccount.WAIT_TIMEOUT_NANOS, () -> handleTimeout(extensionCount + 1));
    } else {
      interrupt();
    }
  }

  private void interrupt() {
    actor.recordEvent("handler_timed_out");
    LOGGER.warn("{}, and is interrupted", runtime.createTimeoutRefusal().error().message());
    runtime.markTimedOut();
    Objects.requireNonNull(interruptThread).run();
    timer = actor.getScheduler().schedule(getTimeoutNanos() / 10, this::abandon);
  }

  private void abandon() {
    isAbandoned = true;
    listener.addAbandonedThreads(1);
    abandonLastCall(runtime.createTimeoutRefusal());
  }

  private long getTimeoutNanos() {
    return actor.getConfig().handlerTimeout().toNanos();
  }

  private record Failing(Work work, HandlerCalls.Call call, Refusal refusal)
      implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      runtime.getCalls().failCall(call, refusal);
      runtime.execute(work);
    }

    @Override
    public @Nullable Work createFailureAnswer(Refusal cause) {
      return work.createFailureAnswer(cause);
    }

    @Override
    public void cancel() {
      work.cancel();
    }
  }
}
