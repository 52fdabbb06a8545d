package dev.tenure.core.object.ownership;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.ownership.ImageFile.ImageId;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.Disk.Failure;
import dev.tenure.core.port.Disk.Success;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.port.TimedDisk;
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
 * <p>Invariant (R13): an image is returned only if its position is in the given history. Every
 * failure is a cache miss. Images expire, which bounds how long a node that missed a deletion keeps
 * the data. A pinned image is the only local copy of a claimed object's state, so only a full disk
 * deletes it.
 *
 * <p>Thread: the event loop.
 */
public final class ImageCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImageCache.class);
  private static final long MAX_AGE_MILLIS = TimeUnit.HOURS.toMillis(24);

  /** A part is in this many arrays while it is encoded. */
  private static final int ENCODING_COPY_COUNT = 3;

  /** For the whole node. */
  private static final long WRITE_BYTES_PER_SECOND = 64 << 20;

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
  private final long assuredBufferBytes;

  /** Those that are not pinned, oldest first. */
  private final LinkedHashMap<ObjectKey, Image> images = new LinkedHashMap<>();

  private final Map<ObjectKey, Pin> pins = new HashMap<>();

  /**
   * The latest write of each object. One that is removed or replaced here ends without an image.
   */
  private final Map<ObjectKey, ImageWrite> writes = new HashMap<>();

  private final TaskLimiter writeQueue = new TaskLimiter(1);

  /** The objects whose image was written or removed while the index loads; null afterwards. */
  private @Nullable Set<ObjectKey> changedKeys = new HashSet<>();

  private long storedBytes;
  private long pinnedBytes;
  private long queuedBytes;
  private long nextWriteNanos;

  ImageCache(NodeContext node, long capacityBytes, int partBytes) {
    this.node = node;
    this.disk = new TimedDisk(node.scheduler(), node.imageDisk());
    this.capacityBytes = capacityBytes;
    long budgetBytes = node.memory().getBudget().getLimitBytes() / node.getShardCount();
    this.assuredBufferBytes = Math.max(MIN_BUFFER_BYTES, budgetBytes / BUFFER_BUDGET_DIVISOR);
    this.partBytes = (int) Math.min(partBytes, assuredBufferBytes / ENCODING_COPY_COUNT / 2);
    this.maxImageCount = Math.max(MIN_IMAGE_LIMIT, budgetBytes / BUDGET_BYTES_PER_IMAGE);
    this.nextWriteNanos = node.scheduler().getMonotonicNanos();
  }

  public void loadIndex() {
    node.imageDisk()
        .listFiles(
            result -> {
              if (result instanceof Success<List<String>>(List<String> names)) {
                RecordSpill.deleteLeftovers(node, names);
                node.scheduler().runInBackground(() -> parseImages(names), this::addListedImages);
              } else {
                changedKeys = null;
              }
            });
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
        () -> changedKeys = null);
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

  /**
   * Reads the object's image if it saves reading a snapshot. Only a lack of memory is a failure.
   * The callback may run in the call.
   */
  void readImage(
      History history,
      HistoryStore store,
      Consumer<HistoryResult<Optional<StateSnapshot>>> onResult) {
    Consumer<Optional<StateSnapshot>> callback =
        state -> onResult.accept(new HistoryResult.Success<>(state));
    Image image = findImage(history.objectKey());
    if (image == null || disk.isStalled() || !history.isUsefulBase(image.id.position())) {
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
            LOGGER.warn("ignoring an unreadable image: {}", failure.message());
            node.events().recordEvent("image_unreadable");
            if (image.equals(findImage(image.id.key()))) {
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
  void writeImage(History history, StateSnapshot state) {
    if (!canStore(state.getByteSize()) || hasImage(history.objectKey(), state.getPosition())) {
      return;
    }
    var write = new ImageWrite(history.objectKey(), state, () -> {});
    if (write.reservation.tryGrowTo(state.getHeapBytes())) {
      write.start(history, state);
    }
  }

  /**
   * Stores {@code state}, whose writes are all committed and whose memory the caller still counts.
   * {@code onFinished} may call {@link #tryPinImage}, and may run in the call.
   */
  void prepareImage(History history, StateSnapshot state, Runnable onFinished) {
    if (hasImage(history.objectKey(), state.getPosition())) {
      onFinished.run();
    } else {
      new ImageWrite(history.objectKey(), state, onFinished).start(history, state);
    }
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
    return queuedBytes > 2 * WRITE_BYTES_PER_SECOND / node.getShardCount();
  }

  private boolean hasImage(ObjectKey objectKey, Position position) {
    return position.equals(findImagePosition(objectKey));
  }

  @Nullable Position findImagePosition(ObjectKey objectKey) {
    Image image = findImage(objectKey);
    return image == null ? null : image.id.position();
  }

  /**
   * A pinned image stays until it is unpinned. It has the current state, and the erasure may be
   * that of an earlier object with this key.
   */
  void removeImage(ObjectKey objectKey) {
    pins.computeIfPresent(objectKey, (_, pin) -> new Pin(pin.image, pin.stateHeapBytes, true));
    markChanged(objectKey);
    ImageWrite write = writes.remove(objectKey);
    if (write != null) {
      deleteFiles(write.image);
    }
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
    disk.readFile(
        file.getName(),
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

  /** Writes the files of one image. */
  private final class ImageWrite {
    private final Image image;
    private final Reservation reservation =
        new Reservation(node.memory().getBudget(), MemoryPurpose.IMAGE);
    private final Reservation buffers =
        new Reservation(node.memory().getBudget(), MemoryPurpose.IMAGE);
    private final long stateBytes;
    private final Runnable onFinished;

    /** {@code onFinished} runs before a stored image can be evicted, and also after a failure. */
    ImageWrite(ObjectKey objectKey, StateSnapshot state, Runnable onFinished) {
      this.stateBytes = state.getByteSize();
      this.onFinished = onFinished;
      long nowMillis = Math.max(0, node.scheduler().getWallMillis());
      image = new Image(new ImageId(objectKey, state.getPosition(), nowMillis), new ArrayList<>());
    }

    void start(History history, StateSnapshot state) {
      long storedSequence = history.manifest().getSnapshotSequence();
      writes.put(history.objectKey(), this);
      queuedBytes += stateBytes;
      markChanged(history.objectKey());
      node.scheduler()
          .runInBackground(
              () -> SnapshotEncoder.createFull(state, storedSequence, partBytes),
              encoder -> writeQueue.submit(onEnded -> encodeNextPart(encoder, onEnded)));
    }

    /** It does not wait, because the write may be what frees the memory. */
    private boolean tryReserveBuffers(long byteCount) {
      buffers.resizeTo(Math.min(byteCount, assuredBufferBytes));
      return buffers.tryGrowTo(byteCount);
    }

    private void encodeNextPart(SnapshotEncoder encoder, Runnable onEnded) {
      int partIndex = image.files.size();
      if (partIndex == encoder.getPartCount() || isCancelled()) {
        finish(onEnded);
      } else if (!tryReserveBuffers(
          (long) ENCODING_COPY_COUNT * encoder.estimatePartBytes(partIndex))) {
        writes.remove(image.id.key());
        finish(onEnded);
      } else {
        node.scheduler()
            .runInBackground(
                () -> ImageFile.encodePart(image.id.key(), encoder, partIndex),
                stored ->
                    node.scheduler()
                        .schedule(
                            reserveBandwidth(stored.length),
                            () -> writePart(encoder, stored, onEnded)));
      }
    }

    private void writePart(SnapshotEncoder encoder, byte[] stored, Runnable onEnded) {
      if (isCancelled()) {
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
              evictWhile(_ -> cause == Disk.Cause.FULL);
            }
            encodeNextPart(encoder, onEnded);
          });
    }

    /** Returns the delay after which {@code byteCount} may be written. */
    private long reserveBandwidth(int byteCount) {
      long nowNanos = node.scheduler().getMonotonicNanos();
      long delayNanos = Math.max(0, nextWriteNanos - nowNanos);
      nextWriteNanos =
          nowNanos
              + delayNanos
              + TimeUnit.SECONDS.toNanos(byteCount) / WRITE_BYTES_PER_SECOND * node.getShardCount();
      return delayNanos;
    }

    private boolean isCancelled() {
      return !equals(writes.get(image.id.key()));
    }

    private void finish(Runnable onEnded) {
      reservation.release();
      buffers.release();
      queuedBytes -= stateBytes;
      if (writes.remove(image.id.key(), this)) {
        addImage(image);
      } else {
        deleteFiles(image);
      }
      onFinished.run();
      evictExcess();
      onEnded.run();
    }
  }
}
