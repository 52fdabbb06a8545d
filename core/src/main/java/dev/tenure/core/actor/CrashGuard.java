package dev.tenure.core.actor;

import dev.tenure.core.activation.OwnedObject;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.state.Operation;
import dev.tenure.core.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Quarantines an object whose work keeps crashing its hosts.
 *
 * <p>An object that was taken over twice in a short time is on probation. Before a batch runs, a
 * record counts an attempt for the fingerprint of each item, and a record after it clears them.
 * Work that has used up its attempts without finishing causes the quarantine. The objects that only
 * shared the crashed nodes finish their work, and pay one extra commit per batch meanwhile. After
 * only two takeovers, which two unrelated failures also cause, the probation lasts just long enough
 * for the resends and the overdue alarms.
 *
 * <p>Thread: the loop; the nested work runs in turns.
 */
final class CrashGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(CrashGuard.class);
  private static final int TAKEOVERS_BEFORE_PROBATION = 2;
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final long FIRST_PROBATION_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long PROBATION_NANOS = Duration.ofMinutes(1).toNanos();

  private enum Phase {
    IDLE,
    MARKING,
    RUNNING,
    ENDED
  }

  private final Actor actor;
  private long endNanos;
  private Phase phase = Phase.IDLE;

  /** The stored state. It applies only to the application version that wrote it. */
  record Marker(
      String applicationVersion, long quarantineEndMillis, Map<Integer, Integer> attempts) {
    static Marker load(StateView state, String applicationVersion) {
      byte[] stored = state.getSystemValue(SystemKeys.CRASH_GUARD);
      var reader = stored == null ? null : new ByteReader(stored);
      var attempts = new TreeMap<Integer, Integer>();
      if (reader == null || !reader.readString().equals(applicationVersion)) {
        return new Marker(applicationVersion, 0, attempts);
      }
      long quarantineEndMillis = reader.readVarint();
      while (reader.hasRemaining()) {
        attempts.put(reader.readInt(), reader.readByte());
      }
      return new Marker(applicationVersion, quarantineEndMillis, attempts);
    }

    Operation toOperation() {
      if (attempts.isEmpty()) {
        return new Operation.SystemDelete(SystemKeys.CRASH_GUARD);
      }
      var writer =
          new ByteWriter().writeString(applicationVersion).writeVarint(quarantineEndMillis);
      attempts.forEach((fingerprint, count) -> writer.writeInt(fingerprint).writeByte(count));
      return new Operation.SystemPut(SystemKeys.CRASH_GUARD, writer.toByteArray());
    }
  }

  private CrashGuard(Actor actor, long probationNanos) {
    this.actor = actor;
    this.endNanos = actor.getHost().getScheduler().getMonotonicNanos() + probationNanos;
  }

  static @Nullable CrashGuard createIfSuspected(Actor actor) {
    OwnedObject owned = actor.getOwned();
    int takeoverCount = owned.getRecentTakeoverCount();
    boolean hasMarker = owned.getState().getSystemValue(SystemKeys.CRASH_GUARD) != null;
    if (takeoverCount < TAKEOVERS_BEFORE_PROBATION && !hasMarker) {
      return null;
    }
    actor.getHost().recordEvent("probation_started");
    boolean isFirst = takeoverCount == TAKEOVERS_BEFORE_PROBATION && !hasMarker;
    return new CrashGuard(actor, isFirst ? FIRST_PROBATION_NANOS : PROBATION_NANOS);
  }

  /** Brackets the next batch of {@code mailbox}, and returns whether a turn may start now. */
  boolean admitTurn(Mailbox mailbox) {
    if (phase != Phase.IDLE) {
      return phase != Phase.MARKING;
    }
    Scheduler scheduler = actor.getHost().getScheduler();
    String version = actor.getHost().getApplication().getVersion();
    Marker marker = Marker.load(actor.getOwned().getState(), version);
    if (scheduler.getWallMillis() < marker.quarantineEndMillis()) {
      extendProbation();
      return true;
    }
    if (marker.quarantineEndMillis() != 0) {
      extendProbation();
    } else if (scheduler.getMonotonicNanos() - endNanos > 0) {
      phase = Phase.ENDED;
      mailbox.addFirst(new Store(new Marker(version, 0, Map.of()), _ -> {}));
      return true;
    }
    bracketBatch(mailbox, marker);
    return true;
  }

  private void bracketBatch(Mailbox mailbox, Marker marker) {
    Work[] batch = mailbox.take(TurnSequencer.MAX_ITEMS_PER_TURN);
    var before = new TreeMap<>(marker.attempts());
    var after = new TreeMap<>(marker.attempts());
    boolean isExhausted = false;
    for (Work work : batch) {
      int fingerprint = 31 * work.getClass().getName().hashCode() + work.getFingerprint();
      int count = marker.attempts().getOrDefault(fingerprint, 0);
      isExhausted |= count >= MAX_ATTEMPT_COUNT;
      before.put(fingerprint, count + 1);
      after.remove(fingerprint);
    }
    String version = marker.applicationVersion();
    if (isExhausted) {
      mailbox.putBack(batch, 0);
      mailbox.addFirst(new Store(createQuarantine(marker), _ -> {}));
      return;
    }
    phase = Phase.RUNNING;
    mailbox.addFirst(new Store(new Marker(version, 0, after), new Finished(this)));
    mailbox.putBack(batch, 0);
    mailbox.addFirst(new Store(new Marker(version, 0, before), new Marked(this)));
  }

  /** The suspected work keeps one attempt for when the quarantine ends. */
  private Marker createQuarantine(Marker marker) {
    ActorHost host = actor.getHost();
    Duration duration = host.getConfig().quarantineDuration();
    LOGGER.error(
        "quarantining {} for {}: its host crashed {} times during the same request",
        actor.getOwned().getId(),
        duration,
        MAX_ATTEMPT_COUNT);
    host.recordEvent("object_quarantined");
    var attempts = new TreeMap<>(marker.attempts());
    attempts.replaceAll((_, count) -> Math.min(count, MAX_ATTEMPT_COUNT - 1));
    long endMillis = host.getScheduler().getWallMillis() + duration.toMillis();
    return new Marker(marker.applicationVersion(), endMillis, attempts);
  }

  private void extendProbation() {
    endNanos = actor.getHost().getScheduler().getMonotonicNanos() + PROBATION_NANOS;
  }

  private record Store(Marker marker, Effect effect) implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      if (!marker.attempts().isEmpty()
          || runtime.getState().getSystemValue(SystemKeys.CRASH_GUARD) != null) {
        runtime.commitOperations(marker.toOperation());
      }
      runtime.setQuarantineEnd(marker.quarantineEndMillis());
      runtime.emit(effect);
      runtime.getOutput().endTurn();
    }

    @Override
    public boolean runsHandler() {
      return false;
    }
  }

  private record Marked(CrashGuard guard) implements Effect {
    @Override
    public void prepare(Actor actor) {
      guard.phase = Phase.MARKING;
    }

    @Override
    public void release(Actor actor) {
      guard.phase = Phase.RUNNING;
      actor.getRunner().requestTurn();
    }
  }

  private record Finished(CrashGuard guard) implements Effect {
    @Override
    public void prepare(Actor actor) {
      guard.phase = Phase.IDLE;
    }

    @Override
    public void release(Actor actor) {}
  }
}
