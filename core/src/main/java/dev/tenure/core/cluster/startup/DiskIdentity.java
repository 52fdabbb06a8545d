package dev.tenure.core.cluster.startup;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.MalformedDataException;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Ties a data directory to one cluster, and names it for recoveries (R8). */
public record DiskIdentity(UUID clusterId, UUID diskId) {

  public static final String FILE_NAME = "disk.json";
  private static final int MAX_CONCURRENT_REQUESTS = 32;

  public sealed interface Result {}

  public record Loaded(DiskIdentity identity, ClusterIdentity cluster) implements Result {}

  /** The node must not start. */
  public record Refused(String reason) implements Result {}

  /**
   * Reads the identity of {@code journalDisk}, or gives an empty disk one. It creates the cluster
   * with {@code maxFormat} in an empty bucket, and waits for as long as the bucket is unavailable.
   */
  public static void load(
      Disk journalDisk,
      Bucket bucket,
      Scheduler scheduler,
      RandomGenerator random,
      int maxFormat,
      Consumer<Result> callback) {
    var client =
        new BucketClient(
            bucket, scheduler, random, MAX_CONCURRENT_REQUESTS, BucketClient.Urgency.HEDGED);
    new Loader(journalDisk, client, scheduler, random, maxFormat, callback).readDisk();
  }

  private record Loader(
      Disk disk,
      BucketClient bucket,
      Scheduler scheduler,
      RandomGenerator random,
      int maxFormat,
      Consumer<Result> callback) {
    void readDisk() {
      disk.readFile(
          FILE_NAME,
          result -> {
            switch (result) {
              case Disk.Success(byte[] stored) ->
                  decode(
                      () -> Json.decode(FILE_NAME, stored, DiskIdentity.class), this::readCluster);
              case Disk.Failure<byte[]> failure when failure.cause() == Disk.Cause.NOT_FOUND ->
                  readCluster(null);
              case Disk.Failure<byte[]> failure ->
                  refuse("cannot read " + FILE_NAME + ": " + failure.reason());
            }
          });
    }

    private void readCluster(@Nullable DiskIdentity stored) {
      bucket.get(
          ClusterIdentity.KEY,
          found -> {
            if (found.isPresent()) {
              joinCluster(stored, found.get());
            } else if (stored == null) {
              createCluster();
            } else {
              refuse(
                  "the data directory belongs to cluster %s, but the bucket has no %s"
                      .formatted(stored.clusterId(), ClusterIdentity.KEY));
            }
          });
    }

    private void createCluster() {
      byte[] body =
          Json.encode(
              new ClusterIdentity(
                  RandomIds.createId(random), Math.max(1, scheduler.getWallMillis())),
              maxFormat);
      new ConditionalWriter(bucket).write(ClusterIdentity.KEY, null, body, _ -> readCluster(null));
    }

    private void joinCluster(@Nullable DiskIdentity stored, Bucket.Found found) {
      Optional<String> refusal = FormatGate.findRefusal(found.body());
      if (refusal.isPresent()) {
        refuse(refusal.get());
        return;
      }
      decode(
          () -> ClusterIdentity.decode(found.body()),
          cluster -> {
            if (stored == null || stored.clusterId().equals(cluster.clusterId())) {
              new UpgradeGate(bucket, scheduler, random, () -> finishLoading(stored, cluster))
                  .pollMembers(Set.of());
            } else {
              refuse(
                  "the data directory belongs to cluster %s, but the bucket holds cluster %s"
                      .formatted(stored.clusterId(), cluster.clusterId()));
            }
          });
    }

    private void finishLoading(@Nullable DiskIdentity stored, ClusterIdentity cluster) {
      if (stored == null) {
        writeDisk(cluster);
      } else {
        callback.accept(new Loaded(stored, cluster));
      }
    }

    private void writeDisk(ClusterIdentity cluster) {
      var identity = new DiskIdentity(cluster.clusterId(), RandomIds.createId(random));
      disk.writeFile(
          FILE_NAME,
          Json.encode(identity),
          result -> {
            switch (result) {
              case Disk.Success<Disk.Done> _ -> callback.accept(new Loaded(identity, cluster));
              case Disk.Failure<Disk.Done> failure ->
                  refuse("cannot write " + FILE_NAME + ": " + failure.reason());
            }
          });
    }

    private <T> void decode(Supplier<T> decoder, Consumer<T> onDecoded) {
      T value;
      try {
        value = decoder.get();
      } catch (MalformedDataException e) {
        refuse(String.valueOf(e.getMessage()));
        return;
      }
      onDecoded.accept(value);
    }

    private void refuse(String reason) {
      callback.accept(new Refused(reason));
    }
  }
}
