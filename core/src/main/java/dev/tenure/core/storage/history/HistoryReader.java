package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads records and states from a {@link History}. A lookup by position or by time reads one index
 * page per level and one chunk. Callbacks may run inside the call.
 *
 * <p>Thread: the event loop.
 */
public final class HistoryReader {
  private static final int MAX_CONCURRENT_READS = 32;

  /** The end of a prefix of the history, and the latest permanent snapshot inside it. */
  public record Prefix(Mark last, @Nullable SnapshotRef base) {}

  private final HistoryStore store;

  public HistoryReader(HistoryStore store) {
    this.store = store;
  }

  /** Finds the prefix that {@code point} selects. */
  public void findPrefix(
      History history, HistoryPoint point, Consumer<HistoryResult<Prefix>> callback) {
    Manifest manifest = history.manifest();
    if (manifest.startsAtImport() && point.isAt(Position.START)) {
      callback.accept(new Success<>(new Prefix(manifest.getStart(), manifest.cut())));
    } else if (!point.includes(manifest.getStart())) {
      callback.accept(createExpiredFailure(manifest));
    } else if (point.includes(history.getLast())) {
      callback.accept(new Success<>(new Prefix(history.getLast(), manifest.permanentSnapshot())));
    } else if (point.includes(manifest.inline().previous())) {
      findFirstExcluded(history.getLocalRuns(), RunSource::last, point)
          .readRun(
              chain(
                  callback,
                  run ->
                      store.compute(
                          () -> new Prefix(findLast(run, point), manifest.permanentSnapshot()),
                          callback)));
    } else {
      descend(history.objectKey(), manifest.index(), point, callback);
    }
  }

  /** Whether {@link #findSurvivingPosition} has to read a chunk. */
  public static boolean needsBucketToCheck(History history, Position position) {
    var point = new HistoryPoint.AtPosition(position);
    return history.findSurvivingPosition(position) == null
        && point.includes(history.manifest().getStart())
        && !point.includes(history.manifest().inline().previous());
  }

  /** Finds the last write that is not after {@code position} in epoch or in sequence (R15). */
  public void findSurvivingPosition(
      History history, Position position, Consumer<HistoryResult<Position>> callback) {
    Position surviving = history.findSurvivingPosition(position);
    if (surviving != null) {
      callback.accept(new Success<>(surviving));
      return;
    }
    findPrefix(
        history,
        new HistoryPoint.AtPosition(position),
        HistoryResult.map(callback, prefix -> prefix.last().position()));
  }

  /**
   * Builds the state at {@code point}. A position must be one of the history's. One inside a
   * restore has the keys of the whole restore.
   */
  public void readState(
      History history, HistoryPoint point, Consumer<HistoryResult<ObjectState>> callback) {
    for (SnapshotRef pinned : history.manifest().pinned()) {
      if (point.isAt(pinned.mark().position())) {
        RestorePlan.fromSnapshot(store, history.objectKey(), pinned).buildState(callback);
        return;
      }
    }
    if (point.isAt(Position.START)) {
      callback.accept(new Success<>(new ObjectState()));
      return;
    }
    findExactPrefix(
        history,
        point,
        chain(
            callback,
            prefix -> {
              SnapshotRef latest = history.manifest().snapshot();
              long sequence = prefix.last().sequence();
              if (history.manifest().startsAtImport()
                  && sequence == history.manifest().getStart().sequence()) {
                callback.accept(new Success<>(new ObjectState()));
                return;
              }
              boolean usesLatest = SnapshotRef.getMark(latest).sequence() <= sequence;
              restore(
                  history,
                  usesLatest ? latest : prefix.base(),
                  sequence,
                  chain(callback, state -> completeRestore(history, state, callback)));
            }));
  }

  /**
   * Finds the sequence through which a purge before {@code point} erases. Before the start of the
   * history, it tells which pinned snapshots are erased. A later position must be one of the
   * history's.
   */
  public void findPurgeSequence(
      History history, HistoryPoint point, Consumer<HistoryResult<Long>> callback) {
    if (point.includes(history.manifest().getStart())) {
      findExactPrefix(
          history, point, HistoryResult.map(callback, prefix -> prefix.last().sequence()));
    } else if (point instanceof HistoryPoint.AtPosition(Position position)) {
      callback.accept(
          new Success<>(Math.min(position.sequence(), history.manifest().getStart().sequence())));
    } else {
      // The sequence of an expired point is unknown, and stored answers may precede it.
      callback.accept(
          new Success<>(
              history.manifest().pinned().stream()
                  .map(SnapshotRef::mark)
                  .filter(mark -> !point.includes(mark))
                  .mapToLong(Mark::sequence)
                  .min()
                  .orElse(history.manifest().getStart().sequence())));
    }
  }

  /** Builds the state at the end of the history. */
  public void readLatestState(History history, Consumer<HistoryResult<ObjectState>> callback) {
    restore(history, history.manifest().snapshot(), history.getLast().sequence(), callback);
  }

  /** Builds the latest state from {@code image}, whose position is in the history. */
  public void rollForward(
      History history, StateSnapshot image, Consumer<HistoryResult<ObjectState>> callback) {
    replay(
        new RestorePlan(store, history.objectKey(), image),
        history,
        image.getPosition().sequence(),
        history.getLast().sequence(),
        callback);
  }

  /** Reads from {@code afterSequence + 1} until the records add up to {@code maxBytes}. */
  public void readRecords(
      History history,
      long afterSequence,
      long maxBytes,
      Consumer<HistoryResult<List<WriteRecord>>> callback) {
    readRuns(
        history,
        afterSequence,
        Long.MAX_VALUE,
        maxBytes,
        chain(
            callback,
            runs -> store.compute(() -> decodeRecords(runs, afterSequence, maxBytes), callback)));
  }

  /** Reads a snapshot; null stands for the empty state. */
  public void readSnapshot(
      ObjectKey objectKey,
      @Nullable SnapshotRef snapshot,
      Consumer<HistoryResult<StateSnapshot>> callback) {
    RestorePlan.fromSnapshot(store, objectKey, snapshot)
        .buildState(HistoryResult.map(callback, state -> state.snapshot()));
  }

  /**
   * Reads the adjacent runs that overlap the range. The first one is always read, and further ones
   * while those after the first add up to less than {@code maxBytes}.
   */
  public void readRuns(
      History history,
      long afterSequence,
      long lastSequence,
      long maxBytes,
      Consumer<HistoryResult<List<RecordRun>>> callback) {
    Manifest manifest = history.manifest();
    if (afterSequence < manifest.getStart().sequence()) {
      callback.accept(createExpiredFailure(manifest));
      return;
    }
    Consumer<List<RecordRun>> onChunks =
        chunks -> {
          var runs = new ArrayList<RunSource>(chunks);
          long end = chunks.isEmpty() ? afterSequence : chunks.getLast().last().sequence();
          if (end >= manifest.inline().previous().sequence()) {
            runs.addAll(selectLocalRuns(history, end, maxBytes));
          }
          Parallel.map(runs, MAX_CONCURRENT_READS, RunSource::readRun, callback);
        };
    listChunks(
        history.objectKey(),
        manifest.index(),
        entries -> selectRange(entries, afterSequence, lastSequence, maxBytes),
        chain(
            callback,
            entries ->
                Parallel.<IndexEntry, RecordRun>map(
                    entries,
                    MAX_CONCURRENT_READS,
                    (entry, onRun) -> store.readChunk(history.objectKey(), entry, onRun),
                    chain(callback, onChunks))));
  }

  /** Expands pages level by level, applying {@code selector} to each level, down to chunks. */
  public void listChunks(
      ObjectKey objectKey,
      List<IndexEntry> entries,
      UnaryOperator<List<IndexEntry>> selector,
      Consumer<HistoryResult<List<IndexEntry>>> callback) {
    List<IndexEntry> selected = selector.apply(entries);
    if (selected.stream().allMatch(IndexEntry::isChunk)) {
      callback.accept(new Success<>(selected));
      return;
    }
    Parallel.<IndexEntry, List<IndexEntry>>map(
        selected,
        MAX_CONCURRENT_READS,
        (entry, onChildren) -> {
          if (entry.isChunk()) {
            onChildren.accept(new Success<>(List.of(entry)));
          } else {
            store.readPage(objectKey, entry, onChildren);
          }
        },
        chain(
            callback,
            pages -> {
              List<IndexEntry> children = pages.stream().flatMap(List::stream).toList();
              listChunks(objectKey, children, selector, callback);
            }));
  }

  private void findExactPrefix(
      History history, HistoryPoint point, Consumer<HistoryResult<Prefix>> callback) {
    findPrefix(
        history,
        point,
        chain(
            callback,
            prefix -> {
              if (point instanceof HistoryPoint.AtPosition(Position position)
                  && position.sequence() > 0
                  && !position.equals(prefix.last().position())) {
                String message =
                    "position %s is not in the history; the last write before it is %s"
                        .formatted(position, prefix.last().position());
                callback.accept(new Failure<>(Cause.NOT_IN_HISTORY, message));
                return;
              }
              callback.accept(new Success<>(prefix));
            }));
  }

  /**
   * Applies the remaining records of a partial restore to {@code state}, and keeps its position.
   */
  private void completeRestore(
      History history, ObjectState state, Consumer<HistoryResult<ObjectState>> callback) {
    HistoryPoint end = RestoreMarks.findEnd(state);
    if (end == null) {
      callback.accept(new Success<>(state));
      return;
    }
    Position position = state.getPosition();
    Consumer<ObjectState> onCompleted =
        completed ->
            callback.accept(
                new Success<>(new ObjectState(completed.snapshot().withPosition(position))));
    findPrefix(
        history,
        end,
        chain(
            callback,
            prefix ->
                replay(
                    new RestorePlan(store, history.objectKey(), state),
                    history,
                    position.sequence(),
                    prefix.last().sequence(),
                    chain(callback, onCompleted))));
  }

  private void restore(
      History history,
      @Nullable SnapshotRef snapshot,
      long lastSequence,
      Consumer<HistoryResult<ObjectState>> callback) {
    replay(
        RestorePlan.fromSnapshot(store, history.objectKey(), snapshot),
        history,
        SnapshotRef.getMark(snapshot).sequence(),
        lastSequence,
        callback);
  }

  /**
   * Adds the records of a range to {@code plan}, which gives the state at {@code afterSequence}.
   */
  private void replay(
      RestorePlan plan,
      History history,
      long afterSequence,
      long lastSequence,
      Consumer<HistoryResult<ObjectState>> callback) {
    Manifest manifest = history.manifest();
    if (afterSequence < manifest.getStart().sequence()) {
      callback.accept(createExpiredFailure(manifest));
      return;
    }
    listChunks(
        history.objectKey(),
        manifest.index(),
        entries -> selectRange(entries, afterSequence, lastSequence, Long.MAX_VALUE),
        chain(
            callback,
            chunks -> {
              chunks.forEach(chunk -> plan.addChunk(chunk, lastSequence));
              plan.addFinalRuns(
                  selectLocalRuns(history, afterSequence, Long.MAX_VALUE), lastSequence);
              plan.buildState(callback);
            }));
  }

  private void descend(
      ObjectKey objectKey,
      List<IndexEntry> entries,
      HistoryPoint point,
      Consumer<HistoryResult<Prefix>> callback) {
    IndexEntry entry = findFirstExcluded(entries, IndexEntry::last, point);
    if (entry.isChunk()) {
      store.readChunk(
          objectKey,
          entry,
          chain(
              callback,
              run ->
                  store.compute(() -> new Prefix(findLast(run, point), entry.base()), callback)));
    } else {
      store.readPage(
          objectKey, entry, chain(callback, page -> descend(objectKey, page, point, callback)));
    }
  }

  private static <T> T findFirstExcluded(
      List<T> ranges, Function<T, Mark> getLast, HistoryPoint point) {
    return ranges.stream()
        .filter(range -> !point.includes(getLast.apply(range)))
        .findFirst()
        .orElseThrow();
  }

  private static Mark findLast(RecordRun run, HistoryPoint point) {
    Mark[] last = {run.previous()};
    run.visitRecords(
        item -> {
          boolean isIncluded = point.includes(item.mark());
          if (isIncluded) {
            last[0] = item.mark();
          }
          return isIncluded;
        });
    return last[0];
  }

  private static List<IndexEntry> selectRange(
      List<IndexEntry> entries, long afterSequence, long lastSequence, long maxBytes) {
    var selected = new ArrayList<IndexEntry>();
    long byteCount = 0;
    for (IndexEntry entry : entries) {
      if (entry.previous().sequence() >= lastSequence || byteCount >= maxBytes) {
        break;
      }
      if (entry.last().sequence() > afterSequence) {
        selected.add(entry);
        byteCount += entry.previous().sequence() >= afterSequence ? entry.byteCount() : 0;
      }
    }
    return selected;
  }

  /** Like {@link #selectRange}. Only the runs on disk count toward {@code maxBytes}. */
  private static List<RunSource> selectLocalRuns(
      History history, long afterSequence, long maxBytes) {
    var selected = new ArrayList<RunSource>();
    long byteCount = 0;
    for (RunSource run : history.getLocalRuns()) {
      if (!run.isInHeap() && byteCount >= maxBytes && !selected.isEmpty()) {
        break;
      }
      if (run.last().sequence() > afterSequence) {
        selected.add(run);
        byteCount += run.isInHeap() || run.previous().sequence() < afterSequence ? 0 : run.length();
      }
    }
    return selected;
  }

  private static List<WriteRecord> decodeRecords(
      List<RecordRun> runs, long afterSequence, long maxBytes) {
    var records = new ArrayList<WriteRecord>();
    long[] byteCount = {0};
    for (int index = 0; index < runs.size() && byteCount[0] < maxBytes; index++) {
      runs.get(index)
          .visitRecordsAfter(
              afterSequence,
              item -> {
                records.add(item.record());
                byteCount[0] += item.byteCount();
                return byteCount[0] < maxBytes;
              });
    }
    return records;
  }

  private static <T> Failure<T> createExpiredFailure(Manifest manifest) {
    return new Failure<>(
        Cause.EXPIRED,
        "the history is no longer available before position " + manifest.getStart().position());
  }
}
