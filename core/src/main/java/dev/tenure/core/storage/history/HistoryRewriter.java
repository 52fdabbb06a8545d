package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.StoredReplies;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a manifest that holds only a part of another's history, and uploads the blobs that it
 * needs. Whole chunks are reused. The caller then writes the head, and collects the rest as
 * garbage.
 *
 * <p>Thread: the event loop.
 */
public final class HistoryRewriter {
  /** A purged sequence that precedes every stored reply. */
  private static final long NO_REPLIES = 0;

  private final HistoryStore store;
  private final BlobUploader uploader;
  private final HistoryReader reader;
  private final History history;
  private final Manifest manifest;

  private BiConsumer<HistoryPoint, Consumer<HistoryResult<ObjectState>>> stateReader;

  /** The records on both sides of one sequence. The runs are the parts of the one that held it. */
  private record Split(
      List<IndexEntry> earlierChunks,
      RecordRun earlierRun,
      RecordRun laterRun,
      List<IndexEntry> laterChunks,
      @Nullable SnapshotRef base) {}

  public HistoryRewriter(BlobUploader uploader, Manifest manifest) {
    this.uploader = uploader;
    this.store = uploader.store();
    this.reader = new HistoryReader(store);
    this.history = new History(uploader.objectKey(), manifest);
    this.manifest = manifest;
    this.stateReader = (point, callback) -> reader.readState(history, point, callback);
  }

  /**
   * Replaces how a state of the history is built, one at a time, so that the caller can count its
   * memory.
   */
  public void setStateReader(
      BiConsumer<HistoryPoint, Consumer<HistoryResult<ObjectState>>> newReader) {
    stateReader = newReader;
  }

  /** Removes the records after {@code sequence}, which is not before the start of the history. */
  public void truncateAfter(long sequence, Consumer<HistoryResult<Manifest>> callback) {
    if (sequence == manifest.getLast().sequence()) {
      storeLayout(manifest, callback);
      return;
    }
    splitAfter(
        sequence,
        chain(
            callback,
            split -> {
              SnapshotRef latest =
                  manifest.getSnapshotSequence() <= sequence ? manifest.snapshot() : split.base();
              var truncated =
                  new Manifest(
                      manifest.cut(),
                      split.earlierChunks(),
                      latest,
                      split.base(),
                      split.earlierRun(),
                      manifest.epochs().truncateAfter(sequence),
                      manifest.pinned());
              storeLayout(truncated, callback);
            }));
  }

  /**
   * Replaces the records through {@code sequence} with a snapshot. The result reaches no blob that
   * holds an earlier record or state, so it also lacks the earlier pinned snapshots.
   *
   * @param erasesReplies whether the stored replies up to {@code sequence} go too. The history must
   *     then have erased them, or a state that is in memory or in an image would differ from it.
   */
  public void purgeThrough(
      long sequence, boolean erasesReplies, Consumer<HistoryResult<Manifest>> callback) {
    List<SnapshotRef> pinned =
        manifest.pinned().stream().filter(each -> each.mark().sequence() >= sequence).toList();
    Consumer<Manifest> finish = purged -> callback.accept(new Success<>(purged.withPinned(pinned)));
    long startSequence = manifest.getStart().sequence();
    if (sequence > startSequence) {
      cutAfter(sequence, erasesReplies ? sequence : NO_REPLIES, chain(callback, finish));
    } else if (!erasesReplies || manifest.cut() == null || manifest.startsAtImport()) {
      finish.accept(manifest);
    } else {
      checkForReplies(
          startSequence,
          sequence,
          chain(
              callback,
              hasReplies -> {
                if (hasReplies) {
                  cutAfter(startSequence, sequence, chain(callback, finish));
                } else {
                  finish.accept(manifest);
                }
              }));
    }
  }

  private void cutAfter(
      long cutSequence, long purgedSequence, Consumer<HistoryResult<Manifest>> callback) {
    Parallel.<SnapshotRef, Split, Manifest>join(
        next -> storeSnapshot(new HistoryPoint.AtSequence(cutSequence), purgedSequence, next),
        next -> splitAfter(cutSequence, next),
        callback,
        (cut, split) ->
            findFirstWithoutReplies(
                Stream.concat(
                        split.laterChunks().stream().map(IndexEntry::base),
                        Stream.of(manifest.permanentSnapshot(), manifest.snapshot()))
                    .filter(Objects::nonNull)
                    .map(HistoryRewriter::getFirstLayerSequence)
                    .filter(sequence -> sequence > cutSequence)
                    .distinct()
                    .sorted()
                    .iterator(),
                purgedSequence,
                chain(callback, minSequence -> continueFrom(cut, split, minSequence, callback))));
  }

  /**
   * Finds the first of the ascending {@code sequences} whose state, like all later ones, holds no
   * reply up to {@code purgedSequence}. Without one, the result is the largest long.
   */
  private void findFirstWithoutReplies(
      Iterator<Long> sequences, long purgedSequence, Consumer<HistoryResult<Long>> callback) {
    if (!sequences.hasNext()) {
      callback.accept(new Success<>(Long.MAX_VALUE));
      return;
    }
    long sequence = sequences.next();
    if (purgedSequence == NO_REPLIES) {
      callback.accept(new Success<>(sequence));
      return;
    }
    checkForReplies(
        sequence,
        purgedSequence,
        chain(
            callback,
            hasReplies -> {
              if (hasReplies) {
                findFirstWithoutReplies(sequences, purgedSequence, callback);
              } else {
                callback.accept(new Success<>(sequence));
              }
            }));
  }

  private void checkForReplies(
      long sequence, long purgedSequence, Consumer<HistoryResult<Boolean>> callback) {
    stateReader.accept(
        new HistoryPoint.AtSequence(sequence),
        chain(
            callback,
            state ->
                store.compute(() -> StoredReplies.hasContent(state, purgedSequence), callback)));
  }

  /**
   * Gives {@code shortened}, which starts no earlier than this history, a snapshot of each of
   * {@code pins} before its start.
   */
  public void keepPins(
      Manifest shortened, Collection<Position> pins, Consumer<HistoryResult<Manifest>> callback) {
    var kept = new ArrayList<>(manifest.pinned());
    kept.removeIf(snapshot -> !pins.contains(snapshot.mark().position()));
    long firstSequence =
        manifest.getStart().sequence()
            + (manifest.cut() == null || manifest.startsAtImport() ? 1 : 0);
    Parallel.<Position, Optional<SnapshotRef>>map(
        pins.stream()
            .distinct()
            .filter(
                pin ->
                    pin.sequence() >= firstSequence
                        && pin.epoch() >= manifest.getStart().position().epoch()
                        && pin.sequence() < shortened.getStart().sequence())
            .toList(),
        1,
        this::storePinnedSnapshot,
        chain(
            callback,
            added -> {
              added.forEach(snapshot -> snapshot.ifPresent(kept::add));
              callback.accept(new Success<>(shortened.withPinned(List.copyOf(kept))));
            }));
  }

  /** The result is empty if {@code pin} is not in the history. */
  public void storePinnedSnapshot(
      Position pin, Consumer<HistoryResult<Optional<SnapshotRef>>> callback) {
    storeSnapshot(
        new HistoryPoint.AtPosition(pin),
        pin.sequence(),
        result ->
            callback.accept(
                switch (result) {
                  case Success<SnapshotRef>(SnapshotRef snapshot) ->
                      new Success<>(Optional.of(snapshot));
                  case Failure<SnapshotRef> failure when failure.cause() == Cause.NOT_IN_HISTORY ->
                      new Success<>(Optional.empty());
                  case Failure<SnapshotRef> failure -> failure.retype();
                }));
  }

  /**
   * Stores a state without the replies up to {@code purgedSequence}. A manifest without a snapshot
   * gets a full one, which shares no part with an earlier state.
   */
  private void storeSnapshot(
      HistoryPoint point, long purgedSequence, Consumer<HistoryResult<SnapshotRef>> callback) {
    Parallel.<HistoryReader.Prefix, StateSnapshot, SnapshotRef>join(
        next -> reader.findPrefix(history, point, next),
        next ->
            stateReader.accept(
                point,
                chain(
                    next,
                    state ->
                        store.compute(
                            () ->
                                StoredReplies.copyWithoutContent(state.snapshot(), purgedSequence),
                            next))),
        callback,
        (prefix, state) -> uploader.storeSnapshot(prefix.last(), state, callback));
  }

  /** Keeps the snapshots whose layers are all at or after {@code minSequence}. */
  private void continueFrom(
      SnapshotRef cut, Split split, long minSequence, Consumer<HistoryResult<Manifest>> callback) {
    boolean splitsInlineRun = cut.mark().sequence() >= manifest.inline().previous().sequence();
    uploader.appendRuns(
        Manifest.createFragment(split.laterRun()),
        List.of(),
        null,
        splitsInlineRun ? Integer.MAX_VALUE : 0,
        fragment -> {
          List<IndexEntry> index =
              Stream.concat(fragment.index().stream(), split.laterChunks().stream())
                  .map(chunk -> chunk.withBase(selectIfLater(chunk.base(), minSequence, cut)))
                  .toList();
          SnapshotRef permanent = selectIfLater(manifest.permanentSnapshot(), minSequence, cut);
          RecordRun inline = splitsInlineRun ? fragment.inline() : manifest.inline();
          storeLayout(
              new Manifest(
                  cut,
                  index,
                  selectIfLater(manifest.snapshot(), minSequence, permanent),
                  permanent,
                  inline,
                  manifest.epochs(),
                  List.of()),
              callback);
        });
  }

  /**
   * Returns {@code snapshot} if all of its layers are later than {@code fallback}, and none
   * precedes {@code minSequence}.
   */
  private static SnapshotRef selectIfLater(
      @Nullable SnapshotRef snapshot, long minSequence, SnapshotRef fallback) {
    return snapshot != null
            && getFirstLayerSequence(snapshot)
                >= Math.max(minSequence, fallback.mark().sequence() + 1)
        ? snapshot
        : fallback;
  }

  private static long getFirstLayerSequence(SnapshotRef snapshot) {
    return snapshot.listLayers().getFirst().mark().sequence();
  }

  private void splitAfter(long sequence, Consumer<HistoryResult<Split>> callback) {
    reader.listChunks(
        history.objectKey(),
        manifest.index(),
        manifest::dropExpired,
        chain(
            callback,
            chunks -> {
              List<IndexEntry> later = Manifest.selectAfter(chunks, sequence);
              List<IndexEntry> earlier = chunks.subList(0, chunks.size() - later.size());
              SnapshotRef base =
                  later.isEmpty() ? manifest.permanentSnapshot() : later.getFirst().base();
              Consumer<RecordRun> splitRun =
                  run ->
                      store.compute(
                          () -> {
                            List<RecordRun> parts = run.splitAfter(sequence);
                            return new Split(
                                earlier,
                                parts.getFirst(),
                                parts.getLast(),
                                later.stream().skip(1).toList(),
                                base);
                          },
                          callback);
              if (later.isEmpty()) {
                splitRun.accept(manifest.inline());
              } else {
                store.readChunk(history.objectKey(), later.getFirst(), chain(callback, splitRun));
              }
            }));
  }

  /** Moves excess inline records into a chunk, and full levels into pages. */
  private void storeLayout(Manifest flat, Consumer<HistoryResult<Manifest>> callback) {
    uploader.appendRuns(flat, List.of(), stored -> callback.accept(new Success<>(stored)));
  }
}
