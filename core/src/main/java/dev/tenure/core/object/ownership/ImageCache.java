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
 * the data.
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

  private record Image(ImageId id, List<ImageFile> files) {
    long getByteCount() {
      return files.stream().mapToLong(ImageFile::byteCount).sum();
    }
  }

  private final NodeContext node;
  private final TimedDisk disk;
  private final long capacityBytes;
  private final int partBytes;

  /** Oldest first. */
  private final LinkedHashMap<ObjectKey, Image> images = new LinkedHashMap<>();

  /**
   * The latest write of each object. One that is removed or replaced here ends without an image.
   */
  private final Map<ObjectKey, ImageWrite> writes = new HashMap<>();

  private final TaskLimiter writeQueue = new TaskLimiter(1);

  /** The objects whose image was written or removed while the index loads; null afterwards. */
  private @Nullable Set<ObjectKey> changedKeys = new HashSet<>();

  private long storedBytes;

  private long nextWriteNanos;

  ImageCache(NodeContext node, long capacityBytes, int partBytes) {
    this.node = node;
    this.disk = new TimedDisk(node.scheduler(), node.imageDisk());
    this.capacityBytes = capacityBytes;
    this.partBytes = partBytes;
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
          } else if (!isCurrent(image)) {
            deleteFiles(image);
          }
        },
        () -> changedKeys = null);
  }

  private boolean isCurrent(Image listed) {
    ImageWrite write = writes.get(listed.id.key());
    Image stored = images.get(listed.id.key());
    return (write != null && write.image.id.equals(listed.id))
        || (stored != null && stored.id.equals(listed.id));
  }

  private void markChanged(ObjectKey objectKey) {
    if (changedKeys != null) {
      changedKeys.add(objectKey);
    }
  }

  /** Reads the object's image if it saves reading a snapshot. The callback may run in the call. */
  void readImage(History history, HistoryStore store, Consumer<Optional<StateSnapshot>> callback) {
    Image image = images.get(history.objectKey());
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
            callback.accept(Optional.empty());
          } else if (result instanceof HistoryResult.Failure<?> failure) {
            LOGGER.warn("ignoring an unreadable image: {}", failure.message());
            node.events().recordEvent("image_unreadable");
            if (images.remove(image.id.key(), image)) {
              discardImage(image);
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
    Image existing = images.get(history.objectKey());
    if (capacityBytes == 0
        || disk.isStalled()
        || state.getByteSize() > capacityBytes
        || (existing != null && existing.id.position().equals(state.getPosition()))) {
      return;
    }
    var write = new ImageWrite(history.objectKey(), state);
    if (!write.reservation.tryGrowTo(
        state.getHeapBytes() + ENCODING_COPY_COUNT * Math.min(state.getByteSize(), partBytes))) {
      return;
    }
    long storedSequence = history.manifest().getSnapshotSequence();
    writes.put(history.objectKey(), write);
    markChanged(history.objectKey());
    node.scheduler()
        .runInBackground(
            () -> SnapshotEncoder.createFull(state, storedSequence, partBytes),
            encoder -> writeQueue.submit(onEnded -> write.encodeNextPart(encoder, onEnded)));
  }

  @Nullable Position findImagePosition(ObjectKey objectKey) {
    Image image = images.get(objectKey);
    return image == null ? null : image.id.position();
  }

  void removeImage(ObjectKey objectKey) {
    markChanged(objectKey);
    ImageWrite write = writes.remove(objectKey);
    if (write != null) {
      deleteFiles(write.image);
    }
    discardImage(images.remove(objectKey));
  }

  public void evictExpired() {
    long oldestMillis = node.scheduler().getWallMillis() - MAX_AGE_MILLIS;
    evictWhile(oldest -> oldest.id.createdMillis() < oldestMillis);
  }

  public void evictAll() {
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
      evictWhile(_ -> storedBytes > capacityBytes);
    }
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

    ImageWrite(ObjectKey objectKey, StateSnapshot state) {
      long nowMillis = Math.max(0, node.scheduler().getWallMillis());
      image = new Image(new ImageId(objectKey, state.getPosition(), nowMillis), new ArrayList<>());
    }

    void encodeNextPart(SnapshotEncoder encoder, Runnable onEnded) {
      int partIndex = image.files.size();
      if (partIndex == encoder.getPartCount() || isCancelled()) {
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
      if (writes.remove(image.id.key(), this)) {
        addImage(image);
      } else {
        deleteFiles(image);
      }
      onEnded.run();
    }
  }
}
