package dev.tenure.core.object.actor;

import dev.tenure.api.ObjectId;
import dev.tenure.core.monitoring.ObjectLatency;
import dev.tenure.core.monitoring.Stage;
import dev.tenure.core.monitoring.TypeStatistics;
import dev.tenure.core.object.turn.ObjectTurn;
import dev.tenure.core.object.turn.Work;
import dev.tenure.core.port.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Times the stages of one object's turns without allocating. The queue stage is sampled, so that
 * the clock is not read for each item: it times one item that found the object idle, and one that
 * found it busy.
 *
 * <p>Thread: the shard.
 */
final class TurnMeter {
  private static final long SLOW_TURN_NANOS = Duration.ofMillis(500).toNanos();

  private final ActorMonitor monitor;
  private final Scheduler scheduler;
  private final ObjectId objectId;
  private final TypeStatistics statistics;
  private final ObjectLatency latency;
  private @Nullable Work idleArrival;
  private long idleArrivalNanos;
  private @Nullable Work busyArrival;
  private long busyArrivalNanos;

  TurnMeter(ActorMonitor monitor, Scheduler scheduler, ObjectId objectId) {
    this.monitor = monitor;
    this.scheduler = scheduler;
    this.objectId = objectId;
    this.statistics = monitor.getStatistics(objectId.type());
    this.latency = new ObjectLatency(objectId, getNowNanos());
  }

  void recordArrival(Work work, boolean isObjectBusy) {
    if (isObjectBusy && busyArrival == null) {
      busyArrival = work;
      busyArrivalNanos = getNowNanos();
    } else if (!isObjectBusy && idleArrival == null) {
      idleArrival = work;
      idleArrivalNanos = getNowNanos();
    }
  }

  /** Records a turn that has completed or was abandoned, and returns its earliest timed arrival. */
  long recordTurn(ObjectTurn turn, long endNanos) {
    if (turn.getStartedCount() == 0) {
      return endNanos;
    }
    long startNanos = turn.getStartNanos();
    long queueNanos = -1;
    if (idleArrival != null && turn.hasStarted(idleArrival)) {
      idleArrival = null;
      queueNanos = startNanos - idleArrivalNanos;
    }
    if (busyArrival != null && turn.hasStarted(busyArrival)) {
      busyArrival = null;
      queueNanos = Math.max(queueNanos, startNanos - busyArrivalNanos);
    }
    if (queueNanos >= 0) {
      recordStage(Stage.QUEUE, queueNanos, endNanos);
    }
    long turnNanos = endNanos - startNanos;
    recordStage(Stage.HANDLER, turnNanos, endNanos);
    if (turnNanos >= SLOW_TURN_NANOS) {
      monitor.reportSlowTurn(objectId, turn.getHandlerName(), turnNanos);
    }
    return startNanos - Math.max(0, queueNanos);
  }

  /** Drops timed items that left the mailbox without a turn of their own. */
  void clearArrivals() {
    idleArrival = null;
    busyArrival = null;
  }

  void recordStage(Stage stage, long nanos, long nowNanos) {
    statistics.getHistogram(stage).recordDuration(nanos);
    if (latency.recordDuration(stage, nanos, nowNanos)) {
      monitor.getSlowObjects().offerObject(latency, nowNanos);
    }
  }

  TypeStatistics getStatistics() {
    return statistics;
  }

  ObjectLatency.Summary createSummary() {
    return latency.createSummary(getNowNanos());
  }

  private long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }
}
