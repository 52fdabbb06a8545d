package dev.tenure.core.object.residency;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.residency.ImageFile.ImageId;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.Disk.Failure;
import dev.tenure.core.port.Disk.Success;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.port.TimedDisk;
import dev.tenure.core.storage.head.HeadContext;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.ReadPipeline;
import dev.tenure.core.storage.state.SnapshotDecoder;
import dev.tenure.core.storage.state.SnapshotEncoder;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ByteReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Local copies of committed state, at most one for each object. One directory listing restores the
 * index. Images are written one part at a time and at a bounded rate, because the journal may share
 * their disk.
 *
 * <p>Invariant (R13): the caller uses an image only if its position is in the history. Every
 * failure is a cache miss. Images expire, which bounds how long a node that missed a deletion keeps
 * the data. A pinned image is the only local copy of a claimed object's state, so only a full disk
 * deletes it.
 *
 * <p>Thread: the event loop.
 */
public final class ImageCache implements HeadContext.Images {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImageCache.class);
  private static final long MAX_AGE_MILLIS = TimeUnit.HOURS.toMillis(24);

  /** For how long after the start loads wait for the index, instead of reading the bucket. */
  private static final long INDEX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A part is in this many arrays while it is encoded. */
  private static final int ENCODING_COPY_COUNT = 3;

  /** For the whole node. */
  private static final long WRITE_BYTES_PER_SECOND = 64 << 20;

  /** The same for the images of running objects, which nothing waits for. */
  private static final long REFRESH_BYTES_PER_SECOND = 8 << 20;

  /** A smaller file counts as this much toward that rate, because each takes two syncs. */
  private static final int MIN_REFRESH_FILE_BYTES = 256 << 10;

  /** A refresh leaves this much of the disk to the journal, or the capacity if that is less. */
  private static final long MIN_FREE_BYTES = 1L << 30;

  /** A refresh evicts no younger image, so running objects do not evict each other's in a loop. */
  private static final long MIN_EVICTION_AGE_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** No refresh starts for this long after a full disk, or a write that has failed. */
  private static final long REFRESH_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A file takes whole blocks of the disk. */
  private static final int BLOCK_BYTES = 4096;

  /** The index takes about 400 bytes for each image, and so about an 80th of the budget. */
  private static final int BUDGET_BYTES_PER_IMAGE = 32 << 10;

  private static final int MIN_IMAGE_LIMIT = 1024;

  /** The writes of all shards take this part of the budget even if it is exhausted. */
  private static final int BUFFER_BUDGET_DIVISOR = 16;

  private static final int MIN_BUFFER_BYTES = 1 << 20;

  private record Image(ImageId id, List<ImageFile> files) {
    long getByteCount() {
      return files.stream()
          .mapToLong(file -> Math.ceilDiv(file.byteCount(), BLOCK_BYTES) * BLOCK_BYTES)
          .sum();
    }
  }

  /** {@code isRemoved} tells that the image is deleted once it is unpinned. */
  private record Pin(Image image, long stateHeapBytes, boolean isRemoved) {}

  private final NodeContext node;
  private final TimedDisk disk;
  private final long capacityBytes;
  private final int partBytes;
  private final long maxImageCount;

  /** Those that are not pinned, oldest first. */
  private final LinkedHashMap<ObjectKey, Image> images = new LinkedHashMap<>();

  private final Map<ObjectKey, Pin> pins = new HashMap<>();

  /**
   * The latest write of each object. One that is removed or replaced here ends without an image.
   */
  private final Map<ObjectKey, ImageWrite> writes = new HashMap<>();

  private final WriteQueue evictionQueue;
  private final WriteQueue refreshQueue;

  /** The images of released objects share the evictions' rate, but no eviction waits for them. */
  private final TaskLimiter releaseLimiter = new TaskLimiter(1);

  private final Pending<Boolean> isIndexLoaded = new Pending<>();

  /** The objects whose image was written or removed while the index loads; null afterwards. */
  private @Nullable Set<ObjectKey> changedKeys = new HashSet<>();

  private long storedBytes;
  private long pinnedBytes;
  private long refreshResumeNanos;

  public ImageCache(NodeContext node, long capacityBytes, int partBytes) {
    this.node = node;
    this.disk = new TimedDisk(node.scheduler(), node.imageDisk());
    this.capacityBytes = capacityBytes;
    long budgetBytes = node.memory().getBudget().getLimitBytes() / node.getShardCount();
    long assuredBufferBytes = Math.max(MIN_BUFFER_BYTES, budgetBytes / BUFFER_BUDGET_DIVISOR);
    this.partBytes = (int) Math.min(partBytes, assuredBufferBytes / ENCODING_COPY_COUNT / 2);
    this.maxImageCount = Math.max(MIN_IMAGE_LIMIT, budgetBytes / BUDGET_BYTES_PER_IMAGE);
    this.evictionQueue = new WriteQueue(WRITE_BYTES_PER_SECOND, 0, assuredBufferBytes);
    this.refreshQueue = new WriteQueue(REFRESH_BYTES_PER_SECOND, MIN_REFRESH_FILE_BYTES, 0);
    this.refreshResumeNanos = node.scheduler().getMonotonicNanos();
  }

  public void loadIndex() {
    node.imageDisk()
        .listFiles(
            result -> {
              if (result instanceof Success<List<String>>(List<String> names)) {
                RecordSpill.deleteLeftovers(node, names);
                node.scheduler().runInBackground(() -> parseImages(names), this::addListedImages);
              } else {
                finishIndex();
              }
            });
    // A listing that outlasts the timeout is still used, because it finds the images to delete.
    node.scheduler().schedule(INDEX_TIMEOUT_NANOS, () -> isIndexLoaded.complete(false));
  }

  private void finishIndex() {
    changedKeys = null;
    isIndexLoaded.complete(true);
  }

  /** Runs {@code task}, possibly in the call, once the index is loaded or overdue. */
  void waitForIndex(Runnable task) {
    isIndexLoaded.await(_ -> task.run());
  }

  /** Returns this shard's images, oldest first. It runs off the loop. */
  private List<Image> parseImages(List<String> fileNames) {
    return fileNames.stream()
        .flatMap(name -> ImageFile.parseName(name).stream())
        .filter(file -> node.isOnShard(file.image().key()))
        .sorted(
            Comparator.<ImageFile>comparingLong(file -> file.image().createdMillis())
                .thenComparingInt(ImageFile::partIndex))
        .collect(Collectors.groupingBy(ImageFile::image, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(entry -> new Image(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** A listed image is deleted if its object's image was removed or rewritten since the start. */
  private void addListedImages(List<Image> listed) {
    SlicedVisit.start(
        node.scheduler(),
        SlicedVisit.Pace.SCAN,
        listed.iterator(),
        image -> {
          if (changedKeys == null || !changedKeys.contains(image.id.key())) {
            addImage(image);
            evictExcess();
          } else if (!isCurrent(image)) {
            deleteFiles(image);
          }
        },
        this::finishIndex);
  }

  private boolean isCurrent(Image listed) {
    ImageWrite write = writes.get(listed.id.key());
    Image stored = findImage(listed.id.key());
    return (write != null && write.image.id.equals(listed.id))
        || (stored != null && stored.id.equals(listed.id));
  }

  private void markChanged(ObjectKey objectKey) {
    if (changedKeys != null) {
      changedKeys.add(objectKey);
    }
  }

  private @Nullable Image findImage(ObjectKey objectKey) {
    Pin pin = pins.get(objectKey);
    return pin == null ? images.get(objectKey) : pin.image;
  }

  /** Returns the position of the image if it is in the history, and saves reading a snapshot. */
  @Nullable Position findUsablePosition(History history) {
    Position position = findImagePosition(history.objectKey());
    return position == null || disk.isStalled() || !history.isUsefulBase(position)
        ? null
        : position;
  }

  /** Returns the position of the image if a tail that follows the history may contain it. */
  @Nullable Position findPositionAfter(History history) {
    Position position = findImagePosition(history.objectKey());
    Position last = history.getLast().position();
    return position != null
            && !disk.isStalled()
            && position.epoch() >= last.epoch()
            && position.sequence() > last.sequence()
        ? position
        : null;
  }

  /**
   * Reads the object's image if that is still at {@code position}. Only a lack of memory is a
   * failure. The callback may run in the call.
   */
  void readImage(
      ObjectKey objectKey,
      Position position,
      HistoryStore store,
      Consumer<HistoryResult<Optional<StateSnapshot>>> onResult) {
    Consumer<Optional<StateSnapshot>> callback =
        state -> onResult.accept(new HistoryResult.Success<>(state));
    Image image = findImage(objectKey);
    if (image == null || disk.isStalled() || !image.id.position().equals(position)) {
      callback.accept(Optional.empty());
      return;
    }
    var decoder = new SnapshotDecoder();
    var steps = new ArrayList<ReadPipeline.Step>();
    for (ImageFile file : image.files) {
      steps.add(
          new ReadPipeline.Step(
              file.byteCount(), onTask -> readPart(file, decoder, store, onTask)));
    }
    steps.add(ReadPipeline.Step.of(() -> decoder.checkPosition(image.id.position())));
    ReadPipeline.runSteps(
        store,
        steps,
        decoder::getHeapBytes,
        result -> {
          if (result instanceof HistoryResult.Failure<?> failure
              && failure.cause() == HistoryResult.Cause.NO_MEMORY) {
            onResult.accept(new HistoryResult.Failure<>(failure.cause(), failure.message()));
          } else if (result instanceof HistoryResult.Failure<?> failure) {
            // The files of an image that was replaced or removed during the read are gone.
            if (image.equals(findImage(image.id.key()))) {
              LOGGER.warn("ignoring an unreadable image: {}", failure.message());
              node.events().recordEvent("image_unreadable");
              discardImage(takeImage(image.id.key()));
            }
            callback.accept(Optional.empty());
          } else {
            node.events().recordEvent("image_used");
            callback.accept(Optional.of(decoder.getSnapshot()));
          }
        });
  }

  /** Stores {@code state}, whose writes are all committed, unless the disk is behind. */
  public void writeImage(History history, StateSnapshot state) {
    if (!canStore(state.getByteSize()) || hasImage(history.objectKey(), state.getPosition())) {
      return;
    }
    var write = new ImageWrite(evictionQueue, history.objectKey(), state, () -> {});
    if (write.reservation.tryGrowTo(state.getHeapBytes())) {
      write.limiter = releaseLimiter;
      write.start(history, state);
    }
  }

  /**
   * Stores {@code state}, whose writes are all committed and whose memory the caller still counts.
   * {@code onFinished} may call {@link #tryPinImage}, and may run in the call.
   *
   * @param isOnlyCopy whether the object has dropped the state, so that the image counts as pinned
   */
  void prepareImage(History history, StateSnapshot state, boolean isOnlyCopy, Runnable onFinished) {
    if (hasImage(history.objectKey(), state.getPosition())) {
      onFinished.run();
    } else {
      var write = new ImageWrite(evictionQueue, history.objectKey(), state, onFinished);
      write.isOnlyCopy = isOnlyCopy;
      write.start(history, state);
    }
  }

  /** Whether the disk and the capacity have room for the image of a running object. */
  public boolean canRefresh(ObjectKey objectKey, long stateBytes) {
    Map.Entry<ObjectKey, Image> oldest = images.firstEntry();
    boolean hasRoom =
        (storedBytes + stateBytes <= capacityBytes && images.size() < maxImageCount)
            || images.containsKey(objectKey)
            || (oldest != null
                && oldest.getValue().id.createdMillis()
                    < node.scheduler().getWallMillis() - MIN_EVICTION_AGE_MILLIS);
    return changedKeys == null
        && hasRoom
        && canStore(stateBytes)
        && !writes.containsKey(objectKey)
        && node.scheduler().getMonotonicNanos() - refreshResumeNanos >= 0;
  }

  /**
   * Stores {@code state} of a running object at a low rate. Its writes are all committed, and the
   * caller counts its memory until {@code onFinished} runs, which is never in the call.
   */
  public Cancellable refreshImage(History history, StateSnapshot state, Runnable onFinished) {
    long reservedBytes = Math.min(MIN_FREE_BYTES, capacityBytes * node.getShardCount());
    if (node.imageDisk().pollFreeBytes() - state.getByteSize() < reservedBytes) {
      suspendRefreshes();
      node.scheduler().defer(onFinished);
      return Cancellable.NONE;
    }
    var write = new ImageWrite(refreshQueue, history.objectKey(), state, onFinished);
    write.start(history, state);
    return write::cancel;
  }

  private void suspendRefreshes() {
    refreshResumeNanos = node.scheduler().getMonotonicNanos() + REFRESH_BACKOFF_NANOS;
  }

  /** Keeps the image of {@code position} until {@link #unpinImage}, if it exists and fits. */
  boolean tryPinImage(ObjectKey objectKey, Position position, long stateHeapBytes) {
    Image image = images.get(objectKey);
    if (image == null
        || !image.id.position().equals(position)
        || pinnedBytes + image.getByteCount() > capacityBytes) {
      return false;
    }
    images.remove(objectKey);
    pins.put(objectKey, new Pin(image, stateHeapBytes, false));
    pinnedBytes += image.getByteCount();
    markChanged(objectKey);
    return true;
  }

  void unpinImage(ObjectKey objectKey) {
    Pin pin = pins.get(objectKey);
    if (pin == null) {
      return;
    }
    takeImage(objectKey);
    if (pin.isRemoved || isExpired(pin.image)) {
      discardImage(pin.image);
    } else {
      images.put(objectKey, pin.image);
    }
  }

  /** Returns the memory of the state in the pinned image, or 0 if there is none. */
  long getPinnedHeapBytes(ObjectKey objectKey) {
    Pin pin = pins.get(objectKey);
    return pin == null ? 0 : pin.stateHeapBytes;
  }

  /** Whether the disk answers, and the pinned images leave room for {@code stateBytes}. */
  boolean canStore(long stateBytes) {
    return !disk.isStalled() && pinnedBytes + Math.max(BLOCK_BYTES, stateBytes) <= capacityBytes;
  }

  /** Whether a further image would wait for over two seconds. */
  public boolean isBacklogged() {
    return evictionQueue.queuedBytes > 2 * WRITE_BYTES_PER_SECOND / node.getShardCount();
  }

  private boolean hasImage(ObjectKey objectKey, Position position) {
    return position.equals(findImagePosition(objectKey));
  }

  @Override
  public @Nullable Position findImagePosition(ObjectKey objectKey) {
    Image image = findImage(objectKey);
    return image == null ? null : image.id.position();
  }

  /**
   * A pinned image stays until it is unpinned. It has the current state, and the erasure may be
   * that of an earlier object with this key.
   */
  @Override
  public void removeImage(ObjectKey objectKey) {
    markChanged(objectKey);
    ImageWrite write = writes.get(objectKey);
    if (write != null && write.isOnlyCopy) {
      write.isRemoved = true;
    } else if (write != null) {
      writes.remove(objectKey);
      deleteFiles(write.image);
    }
    removeStoredImage(objectKey);
  }

  private void removeStoredImage(ObjectKey objectKey) {
    pins.computeIfPresent(objectKey, (_, pin) -> new Pin(pin.image, pin.stateHeapBytes, true));
    discardImage(images.remove(objectKey));
  }

  public void evictExpired() {
    evictWhile(this::isExpired);
  }

  private boolean isExpired(Image image) {
    return image.id.createdMillis() < node.scheduler().getWallMillis() - MAX_AGE_MILLIS;
  }

  /** Frees the disk for the journal. */
  public void evictAll() {
    suspendRefreshes();
    writes.values().removeIf(write -> write.queue.equals(refreshQueue));
    pins.forEach((objectKey, pin) -> images.put(objectKey, pin.image));
    pins.clear();
    pinnedBytes = 0;
    evictWhile(_ -> true);
  }

  public long getStoredBytes() {
    return storedBytes;
  }

  private void readPart(
      ImageFile file,
      SnapshotDecoder decoder,
      HistoryStore store,
      Consumer<HistoryResult<Runnable>> onTask) {
    // Unlike readFile, this syncs nothing, and does not wait for the writes.
    disk.readRange(
        file.getName(),
        0,
        Math.toIntExact(file.byteCount()),
        result -> {
          switch (result) {
            case Success<byte[]>(byte[] stored) ->
                store.compute(
                    () -> {
                      ByteReader part = file.unwrapPart(stored);
                      return () -> decoder.addPart(part);
                    },
                    onTask);
            case Failure<byte[]> failure ->
                onTask.accept(
                    new HistoryResult.Failure<>(HistoryResult.Cause.DAMAGED, failure.reason()));
          }
        });
  }

  private void addImage(Image image) {
    if (image.files.size() != image.files.getFirst().partCount()) {
      deleteFiles(image);
    } else if (!image.equals(images.get(image.id.key()))) {
      discardImage(images.remove(image.id.key()));
      images.put(image.id.key(), image);
      storedBytes += image.getByteCount();
    }
  }

  private void evictExcess() {
    evictWhile(_ -> storedBytes > capacityBytes || images.size() > maxImageCount);
  }

  /** Removes an image from the index, whether or not it is pinned. */
  private @Nullable Image takeImage(ObjectKey objectKey) {
    Pin pin = pins.remove(objectKey);
    if (pin == null) {
      return images.remove(objectKey);
    }
    pinnedBytes -= pin.image.getByteCount();
    return pin.image;
  }

  private void evictWhile(Predicate<Image> condition) {
    Iterator<Image> evicted =
        Stream.generate(images::firstEntry)
            .takeWhile(oldest -> oldest != null && condition.test(oldest.getValue()))
            .map(Map.Entry::getValue)
            .iterator();
    SlicedVisit.start(
        node.scheduler(),
        SlicedVisit.Pace.ACTION,
        evicted,
        image -> discardImage(images.remove(image.id.key())),
        () -> {});
  }

  private void discardImage(@Nullable Image image) {
    if (image != null) {
      storedBytes -= image.getByteCount();
      deleteFiles(image);
    }
  }

  private void deleteFiles(Image image) {
    image.files.forEach(file -> node.imageDisk().deleteFile(file.getName(), _ -> {}));
  }

  /** Runs writes one at a time, and bounds their rate. */
  private final class WriteQueue {
    final TaskLimiter limiter = new TaskLimiter(1);
    final long bytesPerSecond;
    final int minFileBytes;

    /** What a write takes even from an exhausted budget, because it may free memory. */
    final long assuredBufferBytes;

    long queuedBytes;
    long nextWriteNanos = node.scheduler().getMonotonicNanos();

    WriteQueue(long bytesPerSecond, int minFileBytes, long assuredBufferBytes) {
      this.bytesPerSecond = bytesPerSecond;
      this.minFileBytes = minFileBytes;
      this.assuredBufferBytes = assuredBufferBytes;
    }

    /** Returns the delay after which {@code byteCount} may be written. */
    long reserveBandwidth(int byteCount) {
      long nowNanos = node.scheduler().getMonotonicNanos();
      long delayNanos = Math.max(0, nextWriteNanos - nowNanos);
      long chargedBytes = Math.max(byteCount, minFileBytes);
      nextWriteNanos =
          nowNanos
              + delayNanos
              + TimeUnit.SECONDS.toNanos(chargedBytes) / bytesPerSecond * node.getShardCount();
      return delayNanos;
    }
  }

  /** Writes the files of one image. */
  private final class ImageWrite {
    private final WriteQueue queue;
    private final Image image;
    private final Reservation reservation =
        new Reservation(node.memory().getBudget(), MemoryPurpose.IMAGE);
    private final Reservation buffers =
        new Reservation(node.memory().getBudget(), MemoryPurpose.IMAGE);
    private final long stateBytes;
    private final Runnable onFinished;
    private TaskLimiter limiter;
    private boolean isOnlyCopy;

    /** Whether the image is removed once it is stored, and possibly pinned. */
    private boolean isRemoved;

    /** It retains the state. Null before the first part, and after {@link #cancel}. */
    private @Nullable SnapshotEncoder encoder;

    /** {@code onFinished} runs before a stored image can be evicted, and also after a failure. */
    ImageWrite(WriteQueue queue, ObjectKey objectKey, StateSnapshot state, Runnable onFinished) {
      this.queue = queue;
      this.limiter = queue.limiter;
      this.stateBytes = state.getByteSize();
      this.onFinished = onFinished;
      long nowMillis = Math.max(0, node.scheduler().getWallMillis());
      image = new Image(new ImageId(objectKey, state.getPosition(), nowMillis), new ArrayList<>());
    }

    void start(History history, StateSnapshot state) {
      long storedSequence = history.manifest().getSnapshotSequence();
      writes.put(history.objectKey(), this);
      queue.queuedBytes += stateBytes;
      markChanged(history.objectKey());
      node.scheduler()
          .runInBackground(
              () -> SnapshotEncoder.createFull(state, storedSequence, partBytes),
              created -> {
                encoder = isCancelled() ? null : created;
                limiter.submit(this::encodeNextPart);
              });
    }

    void cancel() {
      writes.remove(image.id.key(), this);
      encoder = null;
    }

    /** It does not wait, because the write may be what frees the memory. */
    private boolean tryReserveBuffers(long byteCount) {
      buffers.resizeTo(Math.min(byteCount, queue.assuredBufferBytes));
      return buffers.tryGrowTo(byteCount);
    }

    private void encodeNextPart(Runnable onEnded) {
      SnapshotEncoder encoder = this.encoder;
      int partIndex = image.files.size();
      if (encoder == null || partIndex == encoder.getPartCount() || isCancelled()) {
        finish(onEnded);
      } else if (!tryReserveBuffers(
          (long) ENCODING_COPY_COUNT * encoder.estimatePartBytes(partIndex))) {
        writes.remove(image.id.key());
        suspendRefreshes();
        finish(onEnded);
      } else {
        // The rate of refreshes also bounds their processor time, so it counts uncompressed bytes.
        int encodedBytes = encoder.estimatePartBytes(partIndex);
        node.scheduler()
            .runInBackground(
                () -> ImageFile.encodePart(image.id.key(), encoder, partIndex),
                stored ->
                    node.scheduler()
                        .schedule(
                            queue.reserveBandwidth(
                                queue.equals(refreshQueue) ? encodedBytes : stored.length),
                            () -> writePart(stored, onEnded)));
      }
    }

    private void writePart(byte[] stored, Runnable onEnded) {
      if (encoder == null || isCancelled()) {
        finish(onEnded);
        return;
      }
      var file = new ImageFile(image.id, stored.length, image.files.size(), encoder.getPartCount());
      image.files.add(file);
      disk.writeFile(
          file.getName(),
          stored,
          result -> {
            if (result instanceof Failure<Disk.Done>(Disk.Cause cause, String reason)) {
              LOGGER.warn("cannot write an image: cause={}, reason={}", cause, reason);
              writes.remove(image.id.key(), this);
              suspendRefreshes();
              evictWhile(_ -> cause == Disk.Cause.FULL);
            }
            encodeNextPart(onEnded);
          });
    }

    private boolean isCancelled() {
      return !equals(writes.get(image.id.key()));
    }

    private void finish(Runnable onEnded) {
      reservation.release();
      buffers.release();
      queue.queuedBytes -= stateBytes;
      if (writes.remove(image.id.key(), this)) {
        addImage(image);
        if (queue.equals(refreshQueue)) {
          node.events().recordEvent("image_refreshed");
        }
      } else {
        deleteFiles(image);
      }
      onFinished.run();
      if (isRemoved) {
        removeStoredImage(image.id.key());
      }
      evictExcess();
      onEnded.run();
    }
  }
}
