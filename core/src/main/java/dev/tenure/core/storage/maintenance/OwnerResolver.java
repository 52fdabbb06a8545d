package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.log.segment.RecordSink;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.RecordSpool;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.history.SpooledLog;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the bucket alone whether a node owns an object, or a log holds a tail for it. That
 * is possible for each log that is not drained, if the head or the witness of a damaged head names
 * it or a log whose heir it is (R22), or if it has a record that the head lacks. A witness may lag
 * a claim, so any log may own a damaged object until the nodes have searched for its owner (R18).
 *
 * <p>Invariant: a head is read after the logs, and after each lease that counts as drained. A
 * running cluster therefore causes no finding, and a result includes all that a drain has stored.
 *
 * <p>Thread: the event loop.
 */
public final class OwnerResolver {
  public sealed interface Resolution {
    HeadStatus status();
  }

  /** Only a claim, which changes the head, can add a write. */
  public record Unowned(HeadStatus status) implements Resolution {}

  /** {@code reason} continues a sentence about the object, and names the operator's next step. */
  public record Owned(HeadStatus status, String reason) implements Resolution {}

  /** The first and the last record that a log has in the latest epoch of an object. */
  private record LoggedRange(Position first, Position last) {}

  private static final long SEARCH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final HistoryStore store;
  private final long searchTimeoutNanos;
  private final Map<ObjectKey, Long> searchDeadlinesNanos = new HashMap<>();
  private final SegmentReader segments;
  private final Map<ObjectKey, Map<IncarnationId, LoggedRange>> loggedRanges =
      new LinkedHashMap<>();

  /** The logs that were not drained at the first call, with the names of their nodes. */
  private final Map<IncarnationId, String> nodeNames = new LinkedHashMap<>();

  private final Map<IncarnationId, Succession> drainedLogs = new HashMap<>();
  private @Nullable Pending<Boolean> logsRead;

  /**
   * It reads the logs once, at the first call. See {@link SegmentReader} for the timeout. The nodes
   * have three times that for a search.
   */
  public OwnerResolver(HistoryStore store, long logTimeoutMillis) {
    this(store, logTimeoutMillis, _ -> true);
  }

  /**
   * Resolves only the objects that {@code objectFilter} accepts, and keeps nothing of the others.
   */
  public OwnerResolver(
      HistoryStore store, long logTimeoutMillis, Predicate<ObjectKey> objectFilter) {
    this.store = store;
    this.searchTimeoutNanos = 3 * TimeUnit.MILLISECONDS.toNanos(logTimeoutMillis);
    this.segments =
        new SegmentReader(store.getBucket(), store.getScheduler(), logTimeoutMillis, objectFilter);
  }

  /**
   * Like {@link HeadCheck#classifyHead}, with the evidence that a log holds until its drain has
   * raised the witness: a takeover refuses a head that its tail does not continue (R18).
   */
  public void classifyHead(ObjectKey key, Consumer<HistoryResult<HeadStatus>> callback) {
    awaitLogs(
        () ->
            new HeadCheck(store, key)
                .classifyHead(chain(callback, status -> addLogEvidence(key, status, callback))));
  }

  private void addLogEvidence(
      ObjectKey key, HeadStatus status, Consumer<HistoryResult<HeadStatus>> callback) {
    Head head = status.getHead();
    findLogAheadOf(
        key,
        head,
        found ->
            callback.accept(
                new Success<>(
                    status instanceof HeadStatus.Intact
                            && found.isPresent()
                            && getLoggedEpoch(key, found.get()) >= head.epoch()
                        ? new HeadStatus.Damaged(
                            status.stored(),
                            status.witness(),
                            HistoryKeys.getHeadKey(key) + " is older than log " + found.get())
                        : status)));
  }

  public void resolveOwner(ObjectKey key, Consumer<HistoryResult<Resolution>> callback) {
    resolveOwner(key, null, callback);
  }

  /** The nodes can search for {@code id} also if the bucket has lost that name. */
  void resolveOwner(
      ObjectKey key, @Nullable ObjectId id, Consumer<HistoryResult<Resolution>> callback) {
    Consumer<HeadStatus> onStatus =
        status -> {
          if (id != null
              && needsSearch(status)
              && !isSearchPossible(status)
              && !nodeNames.isEmpty()) {
            // A node gets only the key from a wake-up entry, and reads the name from the witness.
            new HeadCommitter(store, key)
                .createWitness(status.witness().withId(id), () -> resolveOwner(key, callback));
          } else {
            checkCandidates(key, status, callback);
          }
        };
    awaitLogs(() -> new HeadCheck(store, key).classifyHead(chain(callback, onStatus)));
  }

  /**
   * Asks the nodes to search for the owner of a damaged object, if {@link #resolveOwner} would wait
   * for that. The searches for many objects thus overlap.
   */
  public void requestSearch(ObjectKey key, HeadStatus status, Runnable onDone) {
    awaitLogs(
        () -> {
          if (isSearchPossible(status)
              && !drainedLogs.keySet().containsAll(nodeNames.keySet())
              && !searchDeadlinesNanos.containsKey(key)) {
            searchDeadlinesNanos.put(
                key, store.getScheduler().getMonotonicNanos() + searchTimeoutNanos);
            new WakeUpEntry(key, WakeUpEntry.AT_ONCE)
                .write(store.getBucket(), store.getRandom(), onDone);
          } else {
            onDone.run();
          }
        });
  }

  /** Reports the objects that have a record in a log which is not drained. */
  public void listLoggedObjects(Consumer<List<ObjectKey>> callback) {
    awaitLogs(() -> callback.accept(List.copyOf(loggedRanges.keySet())));
  }

  /**
   * Finds a log with a write that is neither in {@code head} nor in the tail of its owner or that
   * one's heir.
   */
  public void findLogAheadOf(ObjectKey key, Head head, Consumer<Optional<IncarnationId>> callback) {
    awaitLogs(
        () -> {
          IncarnationId owner = head.owner();
          if (owner == null || streamLogsAheadOf(key, head).findAny().isEmpty()) {
            callback.accept(streamLogsAheadOf(key, head).findFirst());
            return;
          }
          readLease(
              owner,
              result -> {
                HeirLog heirLog =
                    result instanceof Success<Lease>(Lease lease)
                        ? lease.getSuccession().findHeirLog(key, head.epoch())
                        : null;
                callback.accept(
                    streamLogsAheadOf(key, head)
                        .filter(log -> !new HeirLog(log, getLoggedEpoch(key, log)).equals(heirLog))
                        .findFirst());
              });
        });
  }

  /**
   * Stores the records of earlier owners that {@code head} lacks, before their floors pass them.
   */
  void salvageLoggedRecords(ObjectKey key, Head head, Runnable onDone) {
    var reader =
        new SegmentReader(
            store.getBucket(), store.getScheduler(), SegmentReader.NO_WAIT, key::equals);
    Countdown.runAll(
        streamLogsAheadOf(key, head).toList(),
        1,
        (log, onStored) -> {
          var records = new SpooledLog(RecordSpool.createInMemory());
          reader.readLog(
              log,
              records,
              result ->
                  new SalvageStore(store)
                      .storeRecords(
                          key,
                          result instanceof SegmentReader.Records
                              ? selectMissingRecords(records, key, head)
                              : List.of(),
                          onStored));
        },
        onDone);
  }

  private static List<byte[]> selectMissingRecords(SpooledLog log, ObjectKey key, Head head) {
    return log.readRecordsAfter(key, Position.START).stream()
        .filter(record -> head.getLineage().hasLost(WriteRecord.peekPosition(record)))
        .toList();
  }

  private void checkCandidates(
      ObjectKey key, HeadStatus status, Consumer<HistoryResult<Resolution>> callback) {
    IncarnationId log =
        Stream.concat(
                streamKnownOwners(key, status),
                nodeNames.keySet().stream().filter(_ -> needsSearch(status)))
            .filter(candidate -> !drainedLogs.containsKey(candidate))
            .findFirst()
            .orElse(null);
    if (log == null) {
      callback.accept(new Success<>(new Unowned(status)));
      return;
    }
    Consumer<HistoryResult<Lease>> onLease =
        result -> {
          if (result instanceof Success<Lease>(Lease lease)
              && lease.state() == Lease.State.DRAINED) {
            drainedLogs.put(log, lease.getSuccession());
            resolveOwner(key, callback);
          } else if (isSearchPossible(status)
              && streamKnownOwners(key, status).noneMatch(log::equals)
              && !hasSearchTimedOut(key)) {
            Runnable poll = () -> resolveOwner(key, callback);
            requestSearch(
                key, status, () -> store.getScheduler().schedule(SEARCH_POLL_NANOS, poll));
          } else {
            callback.accept(new Success<>(new Owned(status, describeOwner(key, status, log))));
          }
        };
    readLease(log, onLease);
  }

  private void readLease(IncarnationId log, Consumer<HistoryResult<Lease>> callback) {
    store
        .getBucket()
        .get(Lease.getKey(log), found -> store.compute(() -> Lease.decode(log, found), callback));
  }

  /** Returns the epoch of the last record of an object that {@code log} has. */
  private long getLoggedEpoch(ObjectKey key, IncarnationId log) {
    return Objects.requireNonNull(loggedRanges.getOrDefault(key, Map.of()).get(log)).last().epoch();
  }

  /** An idle owner's log has no record, so only the nodes can tell whether one runs the object. */
  private static boolean needsSearch(HeadStatus status) {
    return status instanceof HeadStatus.Damaged && !status.witness().excludesOwner();
  }

  /** A node needs the object's name. */
  private static boolean isSearchPossible(HeadStatus status) {
    return needsSearch(status)
        && status instanceof HeadStatus.Damaged damaged
        && damaged.findId() != null;
  }

  private boolean hasSearchTimedOut(ObjectKey key) {
    Long deadlineNanos = searchDeadlinesNanos.get(key);
    return deadlineNanos != null && store.getScheduler().getMonotonicNanos() - deadlineNanos >= 0;
  }

  private Stream<IncarnationId> streamKnownOwners(ObjectKey key, HeadStatus status) {
    Head head = status.getHead();
    HeadWitness witness = status.witness();
    var candidates = new ArrayList<>(streamLogsAheadOf(key, head).toList());
    IncarnationId owner = head.owner();
    if (status instanceof HeadStatus.Damaged) {
      // The writer of an epoch that the witness has passed, or has ended, adds no record.
      candidates.removeIf(log -> getLoggedEpoch(key, log) <= witness.epoch());
      owner = witness.epoch() >= head.epoch() || witness.isOwnerless() ? witness.owner() : owner;
    }
    if (owner != null) {
      candidates.add(owner);
      Optional.ofNullable(
              drainedLogs.getOrDefault(owner, Succession.NONE).findHeirLog(key, head.epoch()))
          .ifPresent(heirLog -> candidates.add(heirLog.incarnation()));
    }
    return candidates.stream();
  }

  private Stream<IncarnationId> streamLogsAheadOf(ObjectKey key, Head head) {
    segments.checkSelected(key);
    return loggedRanges.getOrDefault(key, Map.of()).entrySet().stream()
        .filter(logged -> !isTailOf(head, logged.getKey(), logged.getValue().first()))
        .filter(logged -> head.getLineage().hasLost(logged.getValue().last()))
        .map(Map.Entry::getKey);
  }

  /** A floor passes only records that a head has, so a gap before {@code first} is a rollback. */
  private static boolean isTailOf(Head head, IncarnationId log, Position first) {
    return log.equals(head.owner())
        && first.epoch() == head.epoch()
        && first.sequence() <= head.getLastPosition().sequence() + 1;
  }

  private String describeOwner(ObjectKey key, HeadStatus status, IncarnationId log) {
    String advice =
        ", although its head is missing, damaged or out of date. A node that runs the object stores"
            + " the head again when it releases it, as for 'tenure release', and the drain of a dead node's log salvages its"
            + " writes; run this again afterwards if that is still necessary";
    if (streamLogsAheadOf(key, status.getHead()).anyMatch(log::equals)) {
      return "has confirmed writes in log " + log + advice;
    } else if (status instanceof HeadStatus.Intact) {
      return "is open on a node; stop its clients, and run this again after the node's idle timeout";
    } else if (streamKnownOwners(key, status).noneMatch(log::equals)) {
      return "has a damaged head, and any node may run it. Such a node stores the head again when it"
          + " releases the object. Otherwise send the object a request, which makes the nodes search"
          + " for its owner, and run this again once every node answers and no log awaits recovery";
    }
    return "is open on node " + nodeNames.getOrDefault(log, log.toString()) + advice;
  }

  private void awaitLogs(Runnable onRead) {
    if (logsRead == null) {
      var isRead = new Pending<Boolean>();
      logsRead = isRead;
      MemberKeys.listMembers(
          store.getBucket(),
          members -> Countdown.runAll(members, this::readLog, () -> isRead.complete(true)));
    }
    logsRead.await(_ -> onRead.run());
  }

  /** A damaged log is not drained, so it blocks the objects whose head or witness names it. */
  private void readLog(Member member, Runnable onRead) {
    IncarnationId log = member.incarnation();
    nodeNames.put(log, member.peer().name());
    var sink = new RangeSink();
    segments.readLog(
        log,
        sink,
        result -> {
          if (result instanceof SegmentReader.Records) {
            sink.ranges.forEach(
                (key, range) ->
                    loggedRanges.computeIfAbsent(key, _ -> new LinkedHashMap<>(2)).put(log, range));
          }

          onRead.run();
        });
  }

  private static final class RangeSink implements RecordSink {
    final Map<ObjectKey, LoggedRange> ranges = new LinkedHashMap<>();

    @Override
    public void addRecord(ObjectKey objectKey, byte[] record) {
      Position position = WriteRecord.peekPosition(record);
      ranges.merge(
          objectKey,
          new LoggedRange(position, position),
          (earlier, added) ->
              earlier.last.epoch() == position.epoch()
                  ? new LoggedRange(earlier.first, position)
                  : added);
    }

    @Override
    public void clear() {
      ranges.clear();
    }
  }
}
