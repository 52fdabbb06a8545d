package dev.tenure.core.object.actor;

import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.AlarmWork;
import dev.tenure.core.object.turn.Effect;
import dev.tenure.core.object.turn.LostConnections;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.state.StateView;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Follows what an object has to do without a client: fire its alarms, empty its outbox, run {@code
 * onRestore} and {@code onConnectionLost}, purge its history, and erase itself after a
 * self-deletion.
 *
 * <p>Invariant: the fields describe the state as of the last completed turn. Thread: the shard.
 */
final class WakeUpTimer {
  /** The wall clock may jump, so a distant alarm is looked at again after this long. */
  private static final long MAX_SLEEP_MILLIS = 30_000;

  /** How long a connection has to resume before it counts as lost. */
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(10);

  /** An object with connections has a wake-up this often, in case its owner fails unnoticed. */
  private static final long CONNECTION_WAKE_UP_MILLIS = Duration.ofMinutes(10).toMillis();

  private final ActorHandle actor;
  private long alarmMillis = ResidentObject.NO_WAKE_UP;
  private boolean hasOutboxEntries;
  private boolean hasConnectionMarks;
  private @Nullable Cancellable connectionScan;
  private boolean isDeleted;

  /** Only a stopped object is restored, so once this is false it stays so. */
  private boolean hasRestoreNotice = true;

  private boolean isErasing;
  private Cancellable timer = Cancellable.NONE;
  private boolean isArmed;
  private @Nullable HistoryPurge purge;

  WakeUpTimer(ActorHandle actor) {
    this.actor = actor;
  }

  boolean hasRestoreNotice() {
    return hasRestoreNotice;
  }

  /** Reads {@code state}, between turns. */
  void refresh(StateView state) {
    boolean wasDeleted = isDeleted;
    isDeleted = state.getSystemValue(LifecycleMarks.DELETED) != null;
    var alarms = state.scanAlarms();
    long nextMillis =
        alarms.hasNext() && !isDeleted ? alarms.next().timeMillis() : ResidentObject.NO_WAKE_UP;
    if (nextMillis != alarmMillis || !isArmed) {
      alarmMillis = nextMillis;
      arm();
    }
    PurgeRequest request = PurgeMarks.getRequest(state);
    if (request.sequence() > 0 || purge != null) {
      getPurge().setRequest(request);
      actor.getSessions().getSubscriptions().handlePurge(request.sequence());
    }

    hasRestoreNotice = hasRestoreNotice && RestoreNotices.findOldest(state) != null;
    hasConnectionMarks = ConnectionMarks.hasMarks(state);
    hasOutboxEntries = state.scanOutbox(0).hasNext();
    if (!isErasing && !hasOutboxEntries && isDeleted) {
      startErasure();
    }
    if (isDeleted && !wasDeleted && !isErasing) {
      // The erasure would close the sockets, but its wait for the outbox is unbounded.
      runAfterOutput(() -> actor.getSessions().endAll(true));
    }
  }

  /** Looks for the connections that an earlier activation has left. */
  void startConnectionScans() {
    if (hasConnectionMarks) {
      actor.enqueue(new LostConnections.Scan(true));
      scheduleConnectionScan();
    }
  }

  void scheduleConnectionScan() {
    if (hasConnectionMarks && connectionScan == null && !actor.isStopping()) {
      connectionScan =
          actor.getScheduler().schedule(RESUME_TIMEOUT.toNanos(), this::scanConnections);
    }
  }

  boolean isConnectionScanScheduled() {
    return connectionScan != null;
  }

  HistoryPurge getPurge() {
    if (purge == null) {
      purge = new HistoryPurge(actor);
    }
    return purge;
  }

  boolean isPurging() {
    return purge != null && purge.isBusy();
  }

  /** Whether the object has deleted itself. */
  boolean isDeleted() {
    return isDeleted;
  }

  /** Whether the object is about to be erased, so that further work is left to its successor. */
  boolean isErasing() {
    return isErasing;
  }

  /** A resident object empties its outbox itself, so the index is only the fallback for that. */
  long getNextWakeUpMillis() {
    long nowMillis = actor.getScheduler().getWallMillis();
    long nextMillis =
        hasConnectionMarks
            ? Math.min(alarmMillis, nowMillis + CONNECTION_WAKE_UP_MILLIS)
            : alarmMillis;
    if (!hasOutboxEntries
        && !hasRestoreNotice
        && !isDeleted
        && (purge == null || !purge.isRequested())) {
      return nextMillis;
    }
    long delayMillis = 2 * actor.getConfig().wakeUpScanInterval().toMillis();
    return Math.min(nextMillis, nowMillis + delayMillis);
  }

  void stop() {
    timer.cancel();
    if (connectionScan != null) {
      connectionScan.cancel();
    }
  }

  private void scanConnections() {
    connectionScan = null;
    actor.enqueue(new LostConnections.Scan(false));
  }

  private void startErasure() {
    isErasing = true;
    runAfterOutput(() -> actor.getOwned().delete());
  }

  /** Runs {@code task} after the output of the last turn, unless the object stops first. */
  private void runAfterOutput(Runnable task) {
    Effect effect =
        _ -> {
          if (!actor.isStopping()) {
            task.run();
          }
        };
    actor
        .getScheduler()
        .defer(
            () -> {
              if (!actor.isStopping()) {
                actor.submitOutput(effect);
              }
            });
  }

  private void arm() {
    timer.cancel();
    isArmed = alarmMillis != ResidentObject.NO_WAKE_UP && !actor.isStopping();
    if (isArmed) {
      Scheduler scheduler = actor.getScheduler();
      long delayMillis = Math.clamp(alarmMillis - scheduler.getWallMillis(), 0, MAX_SLEEP_MILLIS);
      timer = scheduler.schedule(Duration.ofMillis(delayMillis).toNanos(), this::handleTimer);
    }
  }

  private void handleTimer() {
    if (actor.getScheduler().getWallMillis() < alarmMillis) {
      arm();
    } else {
      isArmed = false;
      actor.enqueue(AlarmWork.FIRST);
    }
  }
}
