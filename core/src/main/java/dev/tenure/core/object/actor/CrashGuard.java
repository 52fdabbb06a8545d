package dev.tenure.core.object.actor;

import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.model.CrashMarker;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.Effect;
import dev.tenure.core.object.turn.HostWork;
import dev.tenure.core.object.turn.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Quarantines an object whose work keeps crashing its hosts.
 *
 * <p>An object that was taken over twice in a short time is on probation. Before a batch runs, a
 * record counts an attempt for the fingerprint of each item, and a record after the release of its
 * output clears them. A task counts as an item from its start to its end. Work that has used up its
 * attempts without finishing causes the quarantine. The objects that only shared the crashed nodes
 * finish their work, and pay one extra commit per batch meanwhile. After only two takeovers, which
 * two unrelated failures also cause, the probation lasts just long enough for the resends and the
 * overdue alarms.
 *
 * <p>A task that has used up its attempts is only postponed, and its object serves meanwhile: it
 * may run for minutes, so unrelated crashes interrupt it too. A task that starts during the
 * probation prolongs it until its result, and only that result clears its earlier crashes. If more
 * crashes have interrupted different tasks, the object's other tasks wait too, in their slots.
 *
 * <p>An attempt counts only if its process ended: a release withdraws it, and it is ignored while
 * that process serves under a new incarnation. Work with an unfinished attempt starts after a
 * random delay, so that the same crash rarely interrupts the work of another object again.
 *
 * <p>Thread: the shard.
 */
final class CrashGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(CrashGuard.class);
  private static final int TAKEOVERS_BEFORE_PROBATION = 2;
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final long FIRST_PROBATION_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long PROBATION_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long MAX_START_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private static final long TASK_RETRY_NANOS = Duration.ofSeconds(10).toNanos();

  private enum Phase {
    IDLE,
    DELAYING,
    DELAYED,
    MARKING,
    RUNNING,
    RELEASING,
    ENDED
  }

  private final ActorHandle actor;
  private final NodeContext context;
  private final String version;
  private final Runnable requestTurn;
  private final List<Integer> runningTaskFingerprints = new ArrayList<>();
  private final List<Integer> endedTaskFingerprints = new ArrayList<>();

  /** The tasks that were admitted during the probation, and have no result yet. */
  private final Set<Integer> unfinishedTaskFingerprints = new HashSet<>();

  /** The incarnations whose crashes interrupted the tasks that have asked for admission. */
  private final Set<IncarnationId> taskCrashIncarnations = new HashSet<>();

  private int maxTaskCrashCount;

  /** Set once in an activation. No task starts before it. */
  private @Nullable Long taskSuspensionEndNanos;

  private long endNanos;
  private long quarantineEndMillis;
  private Phase phase = Phase.IDLE;
  private int postponedTaskCount;

  /** How many of the first queued items share the last delay, although marks split their batch. */
  private int delayedItemCount;

  private boolean hasBatchCrashed;

  /** The marker at the activation, without the tasks that have been admitted since. */
  private CrashMarker inheritedMarker;

  /** The marker without the attempt of the current batch. */
  private @Nullable CrashMarker markerBeforeBatch;

  private CrashGuard(
      ActorHandle actor,
      NodeContext context,
      String version,
      Runnable requestTurn,
      long probationNanos) {
    this.actor = actor;
    this.context = context;
    this.version = version;
    this.requestTurn = requestTurn;
    this.inheritedMarker = CrashMarker.load(actor.getOwned().getState(), version);
    this.endNanos = actor.getScheduler().getMonotonicNanos() + probationNanos;
  }

  /** {@code version} is the application's. */
  static @Nullable CrashGuard createIfSuspected(
      ActorHandle actor, NodeContext context, String version, Runnable requestTurn) {
    OwnedObject owned = actor.getOwned();
    int takeoverCount = owned.getRecentTakeoverCount();
    boolean hasMarker = owned.getState().getSystemValue(SystemKeys.CRASH_GUARD) != null;
    if (takeoverCount < TAKEOVERS_BEFORE_PROBATION && !hasMarker) {
      return null;
    }
    actor.recordEvent("probation_started");
    boolean isFirst = takeoverCount == TAKEOVERS_BEFORE_PROBATION && !hasMarker;
    return new CrashGuard(
        actor, context, version, requestTurn, isFirst ? FIRST_PROBATION_NANOS : PROBATION_NANOS);
  }

  /** Brackets the next batch of {@code mailbox}, and returns whether a turn may start now. */
  boolean admitTurn(Mailbox mailbox) {
    if (phase != Phase.IDLE && phase != Phase.DELAYED) {
      return phase == Phase.RUNNING || phase == Phase.ENDED;
    }
    CrashMarker marker = CrashMarker.load(actor.getOwned().getState(), version);
    quarantineEndMillis = marker.quarantineEndMillis();
    if (isQuarantined()) {
      endedTaskFingerprints.clear();
      extendProbation();
      return true;
    }
    if (marker.quarantineEndMillis() != 0) {
      extendProbation();
    } else if (hasProbationExpired()
        && unfinishedTaskFingerprints.isEmpty()
        && runningTaskFingerprints.isEmpty()
        && endedTaskFingerprints.isEmpty()
        && postponedTaskCount == 0) {
      phase = Phase.ENDED;
      mailbox.addFirst(
          new HostWork.CrashMarkerUpdate(new CrashMarker(version, 0, List.of()), _ -> {}));
      return true;
    }
    return bracketBatch(mailbox, clearAttempts(marker, endedTaskFingerprints));
  }

  /**
   * Starts {@code task} once its attempt is logged, and not during a quarantine. Returns false if
   * it postpones the task instead.
   */
  boolean tryAdmitTask(UUID taskId, Consumer<Runnable> task, Runnable onPostponementEnded) {
    List<Integer> fingerprints = List.of(computeTaskFingerprint(taskId));
    List<CrashMarker.Attempt> crashes = findMostCrashes(inheritedMarker, fingerprints);
    int crashCount = crashes.size();
    boolean isSuspected = crashCount > 0 || unfinishedTaskFingerprints.containsAll(fingerprints);
    if (phase == Phase.ENDED
        || (hasProbationExpired()
            && quarantineEndMillis == 0
            && !isSuspected
            && !areTasksSuspended())) {
      task.accept(() -> {});
      return true;
    }
    inheritedMarker = inheritedMarker.withoutWork(fingerprints);
    recordTaskCrashes(crashes);
    if (crashCount >= MAX_ATTEMPT_COUNT) {
      postponeTask(taskId, onPostponementEnded);
      return false;
    }
    unfinishedTaskFingerprints.addAll(fingerprints);
    if (areTasksSuspended()) {
      // The task keeps its slot, so that a backlog is not decoded meanwhile.
      postponedTaskCount++;
      endPostponementAt(
          Objects.requireNonNull(taskSuspensionEndNanos),
          () -> tryAdmitTask(taskId, task, onPostponementEnded));
      return true;
    }
    Effect start =
        _ -> {
          if (isQuarantined()) {
            // The retry cannot be postponed, because inheritedMarker no longer has this task.
            actor
                .getScheduler()
                .schedule(TASK_RETRY_NANOS, () -> tryAdmitTask(taskId, task, onPostponementEnded));
          } else {
            startTask(taskId, task);
          }
        };
    actor.enqueue(new HostWork.TaskStart(taskId, start));
    return true;
  }

  /** Whether a crash has interrupted an item of the current batch before. */
  boolean hasBatchCrashed() {
    return hasBatchCrashed && markerBeforeBatch != null;
  }

  /** Notes that a task has its result. It precedes the end of the task's last attempt. */
  void finishTask(UUID taskId) {
    unfinishedTaskFingerprints.remove(computeTaskFingerprint(taskId));
  }

  /** Returns the work that withdraws the attempts which a release ends, if there are any. */
  @Nullable Work createWithdrawal() {
    if (markerBeforeBatch == null
        && runningTaskFingerprints.isEmpty()
        && endedTaskFingerprints.isEmpty()) {
      return null;
    }
    CrashMarker marker =
        markerBeforeBatch != null
            ? markerBeforeBatch
            : CrashMarker.load(actor.getOwned().getState(), version);
    return new HostWork.CrashMarkerUpdate(
        marker.withoutAttemptOf(actor.getOwned().getLog().getIncarnation()), _ -> {});
  }

  /** A crash marks only the running tasks, so the count of one task does not bound many tasks. */
  private void recordTaskCrashes(List<CrashMarker.Attempt> crashes) {
    crashes.forEach(crash -> taskCrashIncarnations.add(crash.incarnation()));
    maxTaskCrashCount = Math.max(maxTaskCrashCount, crashes.size());
    if (taskSuspensionEndNanos == null
        && taskCrashIncarnations.size() > Math.max(MAX_ATTEMPT_COUNT, maxTaskCrashCount)) {
      Duration duration = actor.getConfig().quarantineDuration();
      LOGGER.error(
          "postponing all tasks of {} for {}: its host crashed {} times during different tasks",
          actor.getOwned().getId(),
          duration,
          taskCrashIncarnations.size());
      taskSuspensionEndNanos = actor.getScheduler().getMonotonicNanos() + duration.toNanos();
    }
  }

  private void postponeTask(UUID taskId, Runnable onEnded) {
    Duration duration = actor.getConfig().quarantineDuration();
    LOGGER.error(
        "postponing task {} of {} for {}: its host crashed {} times during that task",
        taskId,
        actor.getOwned().getId(),
        duration,
        MAX_ATTEMPT_COUNT);
    postponedTaskCount++;
    endPostponementAt(actor.getScheduler().getMonotonicNanos() + duration.toNanos(), onEnded);
  }

  /** Polls, because one long timer would keep a stopped actor in memory. */
  private void endPostponementAt(long startNanos, Runnable onEnded) {
    if (actor.isStopping()) {
      return;
    }
    long delayNanos = startNanos - actor.getScheduler().getMonotonicNanos();
    if (delayNanos > 0) {
      actor
          .getScheduler()
          .schedule(
              Math.min(delayNanos, TASK_RETRY_NANOS), () -> endPostponementAt(startNanos, onEnded));
    } else {
      postponedTaskCount--;
      extendProbation();
      onEnded.run();
    }
  }

  private static int computeTaskFingerprint(UUID taskId) {
    return computeFingerprint(new HostWork.TaskStart(taskId, _ -> {}));
  }

  private void startTask(UUID taskId, Consumer<Runnable> task) {
    Integer fingerprint = computeTaskFingerprint(taskId);
    runningTaskFingerprints.add(fingerprint);
    task.accept(
        () -> {
          runningTaskFingerprints.remove(/* element */ fingerprint);
          endedTaskFingerprints.add(fingerprint);
          // The first record of the next batch clears the attempts.
          actor.enqueue(new HostWork.Marker(_ -> {}));
        });
  }

  /** A task that will run again keeps the attempts of other incarnations. */
  private CrashMarker clearAttempts(CrashMarker marker, List<Integer> ended) {
    return marker
        .withoutWork(
            ended.stream().filter(each -> !unfinishedTaskFingerprints.contains(each)).toList())
        .withoutWork(ended, actor.getOwned().getLog().getIncarnation()::equals);
  }

  private boolean isQuarantined() {
    return actor.getScheduler().getWallMillis() < quarantineEndMillis;
  }

  private boolean areTasksSuspended() {
    return taskSuspensionEndNanos != null
        && taskSuspensionEndNanos - actor.getScheduler().getMonotonicNanos() > 0;
  }

  private boolean hasProbationExpired() {
    return actor.getScheduler().getMonotonicNanos() - endNanos > 0;
  }

  private boolean bracketBatch(Mailbox mailbox, CrashMarker marker) {

    Work[] batch = SenderSuspicion.takeBatch(mailbox, marker);
    if (batch.length < Work.MAX_COUNT_PER_TURN && !mailbox.isEmpty()) {
      // The marked item that has split the batch may be in the next one.
      extendProbation();
    }
    List<Integer> handlerFingerprints =
        computeFingerprints(batch, work -> !(work instanceof HostWork.TaskStart));
    List<CrashMarker.Attempt> handlerCrashes = findMostCrashes(marker, handlerFingerprints);
    List<CrashMarker.Attempt> requestCrashes =
        RequestSuspicion.selectLatestRun(listCrashes(marker));
    boolean hasRequest = RequestSuspicion.hasRequest(batch);
    int requestCrashCount = hasRequest ? requestCrashes.size() : 0;
    boolean isSameWork = handlerCrashes.size() >= MAX_ATTEMPT_COUNT;
    if (isSameWork || requestCrashCount >= RequestSuspicion.CRASHES_BEFORE_QUARANTINE) {
      mailbox.putBack(batch, 0);
      CrashMarker quarantine =
          isSameWork
              ? createQuarantine(marker, handlerCrashes, "the same request")
              : createQuarantine(marker, requestCrashes, "different requests or calls");
      mailbox.addFirst(new HostWork.CrashMarkerUpdate(quarantine, _ -> {}));
      return true;
    }
    var fingerprints = new ArrayList<>(computeFingerprints(batch, _ -> true));
    List<CrashMarker.Attempt> crashes = findMostCrashes(marker, fingerprints);
    int delayFactor =
        Math.max(
            crashes.size(),
            requestCrashCount < RequestSuspicion.CRASHES_BEFORE_DELAY ? 0 : requestCrashCount);
    if (delayFactor > 0 && phase == Phase.IDLE && delayedItemCount == 0) {
      mailbox.putBack(batch, 0);
      phase = Phase.DELAYING;
      actor
          .getScheduler()
          .schedule(
              context.random().nextLong(delayFactor * MAX_START_DELAY_NANOS),
              () -> {
                phase = Phase.DELAYED;
                delayedItemCount = Math.min(mailbox.getItemCount(), Work.MAX_COUNT_PER_TURN);
                requestTurn.run();
              });
      return false;
    }
    phase = Phase.RUNNING;
    delayedItemCount = Math.max(0, delayedItemCount - batch.length);
    hasBatchCrashed = !crashes.isEmpty();
    markerBeforeBatch = marker;
    endedTaskFingerprints.clear();
    fingerprints.addAll(SenderSuspicion.computeMarks(batch));
    IncarnationId incarnation = actor.getOwned().getLog().getIncarnation();
    var stored = new ArrayList<>(fingerprints);
    stored.addAll(RequestSuspicion.computeMarks(batch, requestCrashes));
    CrashMarker marked =
        marker.withAttempt(
            new CrashMarker.Attempt(
                context.cluster().getLocalPeer().processId(), incarnation, stored));
    // The mark ends before a reply leaves, because the caller may crash on that reply.
    CrashMarker returned =
        marked.withoutWork(List.of(RequestSuspicion.RUNNING_MARK), incarnation::equals);
    mailbox.addFirst(
        new HostWork.BatchEnd(
            hasRequest ? returned : null, new Released(this, mailbox, returned, fingerprints)));
    mailbox.putBack(batch, 0);
    mailbox.addFirst(new HostWork.CrashMarkerUpdate(marked, new Marked(this)));
    return true;
  }

  private static List<Integer> computeFingerprints(Work[] batch, Predicate<Work> isIncluded) {
    return Stream.concat(
            Arrays.stream(batch)
                .filter(isIncluded.and(CrashGuard::isSuspect))
                .flatMap(CrashGuard::computeItemFingerprints),
            SenderSuspicion.computeCountedFingerprints(batch))
        .distinct()
        .toList();
  }

  /**
   * Items of different origins can share a fingerprint, as all continuations and all task results
   * do. It counts crashes in different ones, but any finished one clears it. So each item also has
   * the fingerprints of its chain and its origin.
   */
  private static Stream<Integer> computeItemFingerprints(Work work) {
    int fingerprint = computeFingerprint(work);
    return Stream.of(
        fingerprint,
        fingerprint + work.getChainFingerprint(),
        computeFingerprint(work, work.getOriginFingerprint()));
  }

  /** The excluded items carry no input, and a quarantine would not stop them. */
  private static boolean isSuspect(Work work) {
    return !(work instanceof HostWork.Marker || work instanceof HostWork.OutboxRemoval);
  }

  static int computeFingerprint(Work work) {
    return computeFingerprint(work, work.getFingerprint());
  }

  /** Stored fingerprints have the names that the classes of work had in this package. */
  static int computeFingerprint(Work work, int itemHash) {
    String storedName =
        work.getClass()
            .getName()
            .replace(".turn.OpenWork", ".turn.SocketWork$Open")
            .replace(".turn.", ".actor.");
    return 31 * storedName.hashCode() + itemHash;
  }

  /** Returns the crashed attempts of the one of {@code fingerprints} that has the most. */
  private List<CrashMarker.Attempt> findMostCrashes(
      CrashMarker marker, List<Integer> fingerprints) {
    List<CrashMarker.Attempt> crashes = listCrashes(marker);
    return fingerprints.stream()
        .map(
            fingerprint ->
                crashes.stream()
                    .filter(crash -> crash.fingerprints().contains(fingerprint))
                    .toList())
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private List<CrashMarker.Attempt> listCrashes(CrashMarker marker) {
    return marker.attempts().stream().filter(attempt -> !hasProcessSurvived(attempt)).toList();
  }

  private boolean hasProcessSurvived(CrashMarker.Attempt attempt) {
    Cluster cluster = context.cluster();
    return cluster.getLocalPeer().processId().equals(attempt.processId())
        || cluster.getMembers().stream()
            .anyMatch(
                member ->
                    member.peer().processId().equals(attempt.processId())
                        && !member.incarnation().equals(attempt.incarnation()));
  }

  private CrashMarker createQuarantine(
      CrashMarker marker, List<CrashMarker.Attempt> crashes, String cause) {

    Duration duration = actor.getConfig().quarantineDuration();
    LOGGER.error(
        "quarantining {} for {}: its host crashed {} times during {}",
        actor.getOwned().getId(),
        duration,
        crashes.size(),
        cause);
    actor.recordEvent("object_quarantined");
    quarantineEndMillis = actor.getScheduler().getWallMillis() + duration.toMillis();
    return marker.withQuarantine(quarantineEndMillis, crashes.getFirst());
  }

  private void extendProbation() {
    endNanos = actor.getScheduler().getMonotonicNanos() + PROBATION_NANOS;
  }

  private record Marked(CrashGuard guard) implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      guard.phase = Phase.MARKING;
    }

    @Override
    public void release(ActorHandle actor) {
      guard.phase = Phase.RUNNING;
      guard.requestTurn.run();
    }
  }

  /** Follows the output of a batch, whose release can crash the node too. */
  private record Released(
      CrashGuard guard, Mailbox mailbox, CrashMarker marked, List<Integer> fingerprints)
      implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      guard.phase = Phase.RELEASING;
    }

    @Override
    public void release(ActorHandle actor) {
      if (!actor.isStopping()) {
        var finished = new ArrayList<>(fingerprints);
        finished.removeAll(guard.runningTaskFingerprints);
        mailbox.addFirst(
            new HostWork.CrashMarkerUpdate(
                guard.clearAttempts(marked, finished), new Finished(guard)));
        guard.phase = Phase.RUNNING;
        guard.requestTurn.run();
      }
    }
  }

  private record Finished(CrashGuard guard) implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      guard.phase = Phase.IDLE;
      guard.markerBeforeBatch = null;
    }

    @Override
    public void release(ActorHandle actor) {}
  }
}
