package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;
import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.ObjectState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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
  private final HistoryStore store;
  private final HistoryConfig config;
  private final HistoryReader reader;
  private final History history;
  private final Manifest manifest;
  private final long baseRevision;
  private BiConsumer<HistoryPoint, Consumer<HistoryResult<ObjectState>>> stateReader;

  /** The records on both sides of one sequence. The runs are the parts of the one that held it. */
  private record Split(
      List<IndexEntry> earlierChunks,
      RecordRun earlierRun,
      RecordRun laterRun,
      List<IndexEntry> laterChunks,
      @Nullable SnapshotRef base) {}

  /** Prepares one attempt to replace the head with {@code baseRevision}. */
  public HistoryRewriter(
      HistoryStore store,
      HistoryConfig config,
      ObjectKey objectKey,
      long baseRevision,
      Manifest manifest) {
    this.store = store;
    this.config = config;
    this.reader = new HistoryReader(store);
    this.history = new History(objectKey, manifest);
    this.manifest = manifest;
    this.baseRevision = baseRevision;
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
      storeLayout(manifest, config.inlineBytes(), stored -> callback.accept(new Success<>(stored)));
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
              storeLayout(
                  truncated,
                  config.inlineBytes(),
                  stored -> callback.accept(new Success<>(stored)));
            }));
  }

  /**
   * Replaces the records through {@code sequence} with a snapshot. The result reaches no blob that
   * holds an earlier record or state, so it also lacks the earlier pinned snapshots.
   */
  public void purgeThrough(long sequence, Consumer<HistoryResult<Manifest>> callback) {
    if (sequence <= manifest.getStart().sequence()) {
      callback.accept(
          new Success<>(
              manifest.withPinned(
                  manifest.pinned().stream()
                      .filter(pinned -> pinned.mark().sequence() >= sequence)
                      .toList())));
      return;
    }
    var point = new HistoryPoint.AtSequence(sequence);
    Parallel.<SnapshotRef, Split, Manifest>join(
        next -> storeSnapshot(point, next),
        next -> splitAfter(sequence, next),
        callback,
        (cut, split) -> continueFrom(cut, split, stored -> callback.accept(new Success<>(stored))));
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

  private void storePinnedSnapshot(
      Position pin, Consumer<HistoryResult<Optional<SnapshotRef>>> callback) {
    storeSnapshot(
        new HistoryPoint.AtPosition(pin),
        result ->
            callback.accept(
                switch (result) {
                  case Success<SnapshotRef>(SnapshotRef snapshot) ->
                      new Success<>(Optional.of(snapshot));
                  case Failure<SnapshotRef> failure when failure.cause() == Cause.DAMAGED ->
                      failure.retype();
                  case Failure<SnapshotRef> _ -> new Success<>(Optional.empty());
                }));
  }

  /** A manifest without a snapshot gets a full one, which shares no part with an earlier state. */
  private void storeSnapshot(HistoryPoint point, Consumer<HistoryResult<SnapshotRef>> callback) {
    Parallel.<HistoryReader.Prefix, ObjectState, SnapshotRef>join(
        next -> reader.findPrefix(history, point, next),
        next -> stateReader.accept(point, next),
        callback,
        (prefix, state) ->
            createWriter(Manifest.createFragment(RecordRun.createEmpty(prefix.last())))
                .append(
                    List.of(),
                    state.snapshot(),
                    0,
                    stored -> callback.accept(new Success<>(requireNonNull(stored.snapshot())))));
  }

  private void continueFrom(SnapshotRef cut, Split split, Consumer<Manifest> callback) {
    boolean splitsInlineRun = cut.mark().sequence() >= manifest.inline().previous().sequence();
    storeLayout(
        Manifest.createFragment(split.laterRun()),
        splitsInlineRun ? Integer.MAX_VALUE : 0,
        fragment -> {
          List<IndexEntry> index =
              Stream.concat(fragment.index().stream(), split.laterChunks().stream())
                  .map(chunk -> chunk.withBase(selectIfLater(chunk.base(), cut)))
                  .toList();
          SnapshotRef permanent = selectIfLater(manifest.permanentSnapshot(), cut);
          RecordRun inline = splitsInlineRun ? fragment.inline() : manifest.inline();
          storeLayout(
              new Manifest(
                  cut,
                  index,
                  selectIfLater(manifest.snapshot(), permanent),
                  permanent,
                  inline,
                  manifest.epochs(),
                  List.of()),
              config.inlineBytes(),
              callback);
        });
  }

  /** Returns {@code snapshot} if all of its layers are later than {@code fallback}. */
  private static SnapshotRef selectIfLater(@Nullable SnapshotRef snapshot, SnapshotRef fallback) {
    return snapshot != null
            && snapshot.listLayers().getFirst().mark().sequence() > fallback.mark().sequence()
        ? snapshot
        : fallback;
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

  /**
   * Moves more than {@code inlineBytes} of inline records into a chunk, and full levels into pages.
   */
  private void storeLayout(Manifest flat, int inlineBytes, Consumer<Manifest> callback) {
    createWriter(flat).append(List.of(), null, inlineBytes, callback);
  }

  private ManifestWriter createWriter(Manifest base) {
    return new ManifestWriter(store, config, history.objectKey(), baseRevision, base);
  }
}
