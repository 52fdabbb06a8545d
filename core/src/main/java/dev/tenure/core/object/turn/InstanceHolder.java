package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Principal;
import dev.tenure.api.Restore;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import org.jspecify.annotations.Nullable;

/**
 * Creates, migrates, activates and discards an object's application instance.
 *
 * <p>Invariant: a handler of an activated instance sees storage of its own schema version that
 * holds no partial copy and no restore that {@code onRestore} has not handled. Thread: a turn.
 */
final class InstanceHolder {
  private final ObjectRuntime runtime;
  private final ObjectContext context;
  private @Nullable DurableObject instance;
  private boolean isActivated;
  private boolean hasUnreportedRestore;
  private Generation generation = new Generation();

  /** Stands for one instance. */
  static final class Generation {
    /** The committed continuations that have not run, and that nothing would repeat. */
    int continuationCount;

    /** Whether it has begun responses, which no other instance can continue. */
    boolean hasStreamedResponses;
  }

  /** Marks the factory of instances whose handlers throw {@link Work.Suspension}. */
  interface SuspendingFactory {}

  /** Runs {@code onRestore} before {@code next}. Unlike an activation, work can be suspended. */
  private record RestoreReport(Work next) implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      Restore restore = RestoreNotices.findOldest(runtime.getState());
      runtime.continueAfterActivation(
          next, restore == null ? null : runtime.getInstanceHolder().reportRestore(restore));
    }

    @Override
    public boolean waitsForRestoreReport() {
      return false;
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      next.refuse(runtime, refusal);
    }

    @Override
    public void cancel() {
      next.cancel();
    }

    @Override
    public long getByteCount() {
      return next.getByteCount();
    }
  }

  InstanceHolder(ObjectRuntime runtime, ObjectContext context) {
    this.runtime = runtime;
    this.context = context;
  }

  boolean isActivated() {
    return isActivated;
  }

  /** Returns what an activated instance runs in place of {@code work}. */
  Work selectWork(Work work) {
    hasUnreportedRestore =
        hasUnreportedRestore && RestoreNotices.findOldest(runtime.getState()) != null;
    return hasUnreportedRestore && work.waitsForRestoreReport() ? new RestoreReport(work) : work;
  }

  boolean hasContinuations() {
    return generation.continuationCount > 0;
  }

  /** Returns a token that is replaced whenever the instance is discarded. */
  Generation getGeneration() {
    return generation;
  }

  /** Runs the constructor if necessary, so it is called only inside a transaction. */
  DurableObject getOrCreateInstance() {
    if (instance == null) {
      instance = runtime.getDefinition().factory().apply(context);
    }
    return instance;
  }

  /** Returns how many continuations end with the instance. */
  int discard() {
    int droppedCount = generation.continuationCount;
    instance = null;
    generation = new Generation();
    isActivated = false;
    return droppedCount;
  }

  /** Runs the next transaction of the activation, and returns why it failed, if it did. */
  @Nullable Refusal advanceActivation() {
    ObjectState state = runtime.getState();
    if (CopyMarks.hasPartialCopy(state)) {
      runtime.rollBackCopy();
      return null;
    }
    if (runtime.getDefinition().factory() instanceof SuspendingFactory && adoptAlarm()) {
      return null;
    }
    int fromVersion =
        (int) SystemKeys.getNumber(state, LifecycleMarks.MIGRATION, state.getSchemaVersion());
    if (fromVersion != 0 && fromVersion < runtime.getDefinition().schemaVersion()) {
      return migrate(fromVersion);
    }
    Restore restore = RestoreNotices.findOldest(state);
    hasUnreportedRestore = restore != null;
    if (restore != null && !(runtime.getDefinition().factory() instanceof SuspendingFactory)) {
      return reportRestore(restore);
    }
    Refusal refusal =
        runtime.invokeAndCommit(
            HandlerCalls.ON_ACTIVATE, Principal.SYSTEM, false, DurableObject::onActivate);
    isActivated = refusal == null;
    return refusal;
  }

  /**
   * Gives a script without an alarm the first one that an import or a Java version has set, and
   * returns whether it has.
   */
  private boolean adoptAlarm() {
    var alarms = runtime.getState().scanAlarms();
    if (!alarms.hasNext() || runtime.getState().getAlarm(ScriptHost.ALARM_NAME) != null) {
      return false;
    }
    Operation.SetAlarm first = alarms.next();
    runtime.commitOperations(
        new Operation.SetAlarm(ScriptHost.ALARM_NAME, first.timeMillis(), first.payload()),
        new Operation.DeleteAlarm(first.name()));
    return true;
  }

  private @Nullable Refusal reportRestore(Restore restore) {
    HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
    Refusal refusal = runtime.invoke("onRestore", object -> object.onRestore(restore));
    if (refusal == null) {
      transaction.applyUnchecked(RestoreNotices.createRemoval(restore));
    }
    transaction.commit();
    return refusal;
  }

  /** Even a partial migration has the new version, which keeps older code away from it. */
  private @Nullable Refusal migrate(int fromVersion) {
    HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
    transaction.startMigration();
    Refusal refusal = runtime.invoke("onMigrate", object -> object.onMigrate(fromVersion));
    if (refusal == null) {
      transaction.applyUnchecked(
          transaction.continuesMigration()
              ? SystemKeys.putNumber(LifecycleMarks.MIGRATION, fromVersion)
              : new Operation.SystemDelete(LifecycleMarks.MIGRATION));
    }
    transaction.commit();
    return refusal;
  }
}
