package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.state.SnapshotEncoder;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds records and a snapshot to a manifest, and uploads the blobs that the result refers to. All
 * uploads run in parallel, because blob ids are drawn in advance.
 *
 * <p>Thread: the event loop.
 */
final class ManifestWriter {
  private static final int MAX_CONCURRENT_UPLOADS = 8;

  /** The head keeps this many pages' worth of the chunks that an activation reads. */
  private static final int MAX_RECENT_PAGE_COUNT = 4;

  private final HistoryStore store;
  private final HistoryConfig config;
  private final ObjectKey objectKey;
  private final long baseRevision;
  private final Manifest base;
  private final List<Consumer<Runnable>> uploads = new ArrayList<>();
  private final List<IndexEntry> index;

  ManifestWriter(BlobUploader uploader, Manifest base) {
    this.store = uploader.store();
    this.config = uploader.config();
    this.objectKey = uploader.objectKey();
    this.baseRevision = uploader.baseRevision();
    this.base = base;
    this.index = new ArrayList<>(base.index());
  }

  /** See {@link BlobUploader#appendRuns}. It is called once. */
  void append(
      List<? extends RunSource> runs,
      @Nullable StateSnapshot state,
      int inlineBytes,
      Consumer<Manifest> callback) {
    var pendingRuns = new ArrayList<RunSource>(List.of(base.inline()));
    for (RunSource run : runs) {
      checkFollows(pendingRuns.getLast().last().position(), run.previous().position());
      pendingRuns.add(run);
    }
    Mark last = pendingRuns.getLast().last();
    EpochTable epochs =
        runs.isEmpty()
            ? base.epochs()
            : base.epochs()
                .add(
                    new Position(last.position().epoch(), base.getLast().sequence() + 1),
                    config.maxEpochCount());
    if (state == null
        && RecordRun.sumLengths(pendingRuns)
            <= store.getMemory().getBudget().limitInlineBytes(inlineBytes)) {
      readRuns(
          pendingRuns,
          loaded ->
              finish(
                  base.snapshot(),
                  base.permanentSnapshot(),
                  RecordRun.concatenate(loaded),
                  epochs,
                  callback),
          () -> {});
      return;
    }

    addChunks(pendingRuns);
    RecordRun inline = RecordRun.createEmpty(last);
    if (state == null) {
      finish(base.snapshot(), base.permanentSnapshot(), inline, epochs, callback);
      return;
    }
    checkFollows(last.position(), state.getPosition());
    store
        .getScheduler()
        .runInBackground(
            () -> SnapshotPlan.create(base, RecordRun.sumLengths(runs), state, config),
            plan -> {
              SnapshotRef snapshot = addSnapshot(plan, last, state.getByteSize());
              SnapshotRef permanent = plan.isPermanent() ? snapshot : base.permanentSnapshot();
              finish(snapshot, permanent, inline, epochs, callback);
            });
  }

  private void addChunks(List<RunSource> runs) {
    var group = new ArrayList<RunSource>();
    for (RunSource run : runs) {
      long groupBytes = RecordRun.sumLengths(group);
      // A few inline records join the full run after them instead of costing a PUT of their own.
      if (groupBytes > config.inlineBytes() && groupBytes + run.length() > config.chunkBytes()) {
        addChunk(List.copyOf(group));
        group.clear();
      }
      group.add(run);
    }
    if (RecordRun.sumLengths(group) > 0) {
      addChunk(group);
    }
  }

  private void addChunk(List<RunSource> runs) {
    BlobId id = store.createBlobId(baseRevision);
    var entry =
        new IndexEntry(
            0,
            id,
            runs.getFirst().previous(),
            runs.getLast().last(),
            RecordRun.sumLengths(runs),
            base.permanentSnapshot());
    index.add(entry);
    BiConsumer<Runnable, Runnable> upload =
        (onCreated, onFailure) ->
            readRuns(
                runs,
                loaded ->
                    store.createBlob(
                        HistoryKeys.getEntryKey(objectKey, entry),
                        Math.toIntExact(entry.byteCount()),
                        () -> BlobCodec.encodeChunk(objectKey, id, RecordRun.concatenate(loaded)),
                        onCreated),
                onFailure);
    uploads.add(
        onCreated -> {
          if (runs.stream().allMatch(RunSource::isInHeap)) {
            upload.accept(onCreated, () -> {});
          } else {
            store
                .getBacklogLimiter()
                .submit(
                    onEnded ->
                        upload.accept(
                            () -> {
                              onEnded.run();
                              onCreated.run();
                            },
                            onEnded));
          }
        });
  }

  /** A run is unreadable only once its incarnation ends, so no head waits for the manifest then. */
  private static void readRuns(
      List<RunSource> runs, Consumer<List<RecordRun>> onRead, Runnable onFailure) {
    Parallel.<RunSource, RecordRun>map(
        runs,
        MAX_CONCURRENT_UPLOADS,
        RunSource::readRun,
        result -> {
          if (result instanceof HistoryResult.Success(List<RecordRun> loaded)) {
            onRead.accept(loaded);
          } else {
            onFailure.run();
          }
        });
  }

  private void addUpload(String key, int byteCount, Supplier<byte[]> encoder) {
    uploads.add(onCreated -> store.createBlob(key, byteCount, encoder, onCreated));
  }

  private SnapshotRef addSnapshot(SnapshotPlan plan, Mark mark, long byteCount) {
    BlobId id = store.createBlobId(baseRevision);
    SnapshotEncoder encoder = plan.encoder();
    for (int partIndex : IntStream.range(0, encoder.getPartCount()).toArray()) {
      addUpload(
          HistoryKeys.getPartKey(objectKey, id, partIndex),
          encoder.estimatePartBytes(partIndex),
          () -> BlobCodec.encodePart(objectKey, id, partIndex, encoder));
    }
    return new SnapshotRef(
        id, mark, encoder.getPartCount(), byteCount, encoder.getByteSize(), plan.parent());
  }

  /** Moves the oldest entries of each full level into a page, which joins the level above. */
  private void foldIndex(long snapshotSequence) {
    int pageSize = config.pageEntryCount();
    long recentCount = Manifest.selectAfter(index, snapshotSequence).size();
    long keptCount = Math.min(recentCount, (long) MAX_RECENT_PAGE_COUNT * pageSize);
    int levelEnd = index.size();
    for (int level = 0; levelEnd > 0; level++, keptCount = 0) {
      int levelStart = levelEnd;
      while (levelStart > 0 && index.get(levelStart - 1).level() == level) {
        levelStart--;
      }
      while (levelEnd - levelStart >= pageSize + keptCount) {
        List<IndexEntry> range = index.subList(levelStart, levelStart + pageSize);
        IndexEntry page = addPage(List.copyOf(range));
        range.clear();
        index.add(levelStart++, page);
        levelEnd -= pageSize - 1;
      }
      levelEnd = levelStart;
    }
  }

  private IndexEntry addPage(List<IndexEntry> children) {
    IndexEntry page = IndexEntry.summarize(store.createBlobId(baseRevision), children);
    addUpload(
        HistoryKeys.getEntryKey(objectKey, page),
        0,
        () -> BlobCodec.encodePage(objectKey, page.id(), children));
    return page;
  }

  private void finish(
      @Nullable SnapshotRef snapshot,
      @Nullable SnapshotRef permanentSnapshot,
      RecordRun inline,
      EpochTable epochs,
      Consumer<Manifest> callback) {
    foldIndex(SnapshotRef.getMark(snapshot).sequence());
    var manifest =
        new Manifest(
            base.cut(),
            List.copyOf(index),
            snapshot,
            permanentSnapshot,
            inline,
            epochs,
            base.pinned());
    Countdown.runAll(
        uploads, MAX_CONCURRENT_UPLOADS, Consumer::accept, () -> callback.accept(manifest));
  }

  private void checkFollows(Position expected, Position actual) {
    if (!expected.equals(actual)) {
      throw new InvariantViolationException(
          "bucket history would not be contiguous: objectKey=%s, expected=%s, actual=%s"
              .formatted(objectKey, expected, actual));
    }
  }
}
