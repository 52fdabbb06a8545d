package dev.tenure.node.probe;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.s3.BucketUrl;
import dev.tenure.node.s3.ReplicaDetector;
import dev.tenure.wire.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Recognizes a prefix that another tool copied while its cluster was running. Such a copy can lack
 * any write and still look whole, because a head that is copied early fits a log that is copied
 * late.
 *
 * <p>The store stamps {@link #ANCHOR_KEY} with a time, and {@link #ORIGIN_KEY} holds that time and
 * the URL. A copy changes one of the two. A node starts on it only with the {@link #VERIFIED_KEY}
 * of a comparison with the original. Without a comparison, it counts as torn if it has no lease, or
 * if one of its leases is open, or was written after the oldest key was copied. A replica that
 * keeps the modification times cannot show the last.
 *
 * <p>Thread: the loop.
 */
public final class BucketOrigin {
  private static final String ANCHOR_KEY = "cluster.anchor";
  public static final String ORIGIN_KEY = ReplicaDetector.ORIGIN_KEY;
  private static final String VERIFIED_KEY = "cluster.verified";
  private static final int MAX_CONCURRENT_READS = 16;

  /** S3 rounds a modification time down to a second, and its clock is not the nodes'. */
  private static final long TIME_TOLERANCE_MILLIS = 2000;

  private final BucketClient bucket;
  private final BucketUrl url;
  private boolean wasPrefixLost;

  public BucketOrigin(BucketClient bucket, BucketUrl url) {
    this.bucket = bucket;
    this.url = url;
  }

  /** Returns the URL in the body of {@link #ORIGIN_KEY}, or empty if that is damaged. */
  public static Optional<BucketUrl> parseOriginalUrl(byte[] stored) {
    try {
      return Optional.of(
          BucketUrl.parse(new String(stored, StandardCharsets.UTF_8).split(" ", -1)[0]));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  /** Reports why the prefix is a torn copy, if it is one. */
  public void findDefect(Consumer<Optional<String>> callback) {
    inspectPrefix(callback, (_, _) -> callback.accept(Optional.empty()));
  }

  /** Reports whether the prefix is a copy on which no node has started, or lacks its origin. */
  public void detectCopy(Consumer<Boolean> callback) {
    readOrigin(
        (actual, stored) -> {
          if (stored.isEmpty() && actual.isEmpty()) {
            detectFormerMarkers(callback);
          } else {
            callback.accept(stored.filter(found -> isOriginal(actual, found)).isEmpty());
          }
        });
  }

  /** A node writes both markers before its lease, unless it is of stored format 1. */
  private void detectFormerMarkers(Consumer<Boolean> callback) {
    bucket.get(
        ClusterIdentity.KEY,
        identity -> {
          if (identity.isEmpty() || Json.hasOlderVersion(identity.get().body())) {
            callback.accept(false);
          } else {
            bucket.listPage(Lease.PREFIX, "", page -> callback.accept(!page.entries().isEmpty()));
          }
        });
  }

  /** Reports why no node may run on the prefix, or else marks it as the original. */
  public void adoptPrefix(Consumer<Optional<String>> callback) {
    var refusal = new Pending<Optional<String>>();
    BucketMarkers.findRefusal(bucket, refusal::complete);
    inspectPrefix(
        callback,
        (actual, stored) ->
            refusal.await(
                reason -> {
                  if (reason.isPresent()) {
                    callback.accept(Optional.of(url + " " + reason.get()));
                  } else if (stored.isEmpty() || isOriginal(actual, stored.get())) {
                    markAsOriginal(actual, stored, callback);
                  } else {
                    adoptCopy(actual, stored.get(), callback);
                  }
                }));
  }

  /**
   * Marks the prefix as the original when a running node has lost it and then resumes on it. Keys
   * that were copied back have new modification times, as those of a copy do.
   */
  public void adoptAfterRepair(boolean isPrefixLost, Runnable onDone) {
    boolean isRepaired = wasPrefixLost && !isPrefixLost;
    wasPrefixLost = isPrefixLost;
    if (isRepaired) {
      readOrigin((actual, stored) -> markAsOriginal(actual, stored, _ -> onDone.run()));
    } else {
      onDone.run();
    }
  }

  /** Records that the prefix, which is a copy, has been found to equal its original. */
  public void markAsVerified(Runnable onDone) {
    readOrigin(
        (actual, stored) -> {
          if (stored.isEmpty() || isOriginal(actual, stored.get())) {
            onDone.run();
          } else {
            bucket.get(
                VERIFIED_KEY,
                existing ->
                    new ConditionalWriter(bucket)
                        .write(
                            VERIFIED_KEY,
                            existing.map(Bucket.Found::etag).orElse(null),
                            encodeVerification(actual),
                            _ -> onDone.run()));
          }
        });
  }

  private void adoptCopy(
      Optional<byte[]> actual, Bucket.Found origin, Consumer<Optional<String>> callback) {
    checkVerified(
        actual,
        isVerified -> {
          if (isVerified) {
            markAsOriginal(actual, Optional.of(origin), callback);
          } else {
            callback.accept(
                Optional.of(
                    ("%s is a copy that has not been compared with its original, and may lack confirmed writes of any age;"
                            + " run 'tenure verify' on it, or delete %s to accept the copy")
                        .formatted(url, ORIGIN_KEY)));
          }
        });
  }

  /** Another node that adopts a copy without an anchor may have added one. */
  private void checkVerified(Optional<byte[]> actual, Consumer<Boolean> callback) {
    bucket.get(
        VERIFIED_KEY,
        verified ->
            callback.accept(
                verified.isPresent()
                    && Stream.of(actual, Optional.<byte[]>empty())
                        .anyMatch(
                            body ->
                                Arrays.equals(verified.get().body(), encodeVerification(body)))));
  }

  /** It names this prefix, so a copy of a verified copy is not verified. */
  private byte[] encodeVerification(Optional<byte[]> actual) {
    return actual.orElseGet(() -> url.toString().getBytes(StandardCharsets.UTF_8));
  }

  private void markAsOriginal(
      Optional<byte[]> actual, Optional<Bucket.Found> stored, Consumer<Optional<String>> callback) {
    var writer = new ConditionalWriter(bucket);
    if (actual.isEmpty()) {
      writer.write(
          ANCHOR_KEY,
          null,
          Json.encode(Map.of()),
          _ ->
              inspectPrefix(
                  callback, (created, current) -> markAsOriginal(created, current, callback)));
    } else if (stored.isPresent() && Arrays.equals(actual.get(), stored.get().body())) {
      callback.accept(Optional.empty());
    } else {
      writer.write(
          ORIGIN_KEY,
          stored.map(Bucket.Found::etag).orElse(null),
          actual.get(),
          _ -> callback.accept(Optional.empty()));
    }
  }

  /** {@code onWhole} gets the body that {@link #ORIGIN_KEY} should have, and that key. */
  private void inspectPrefix(
      Consumer<Optional<String>> onTorn,
      BiConsumer<Optional<byte[]>, Optional<Bucket.Found>> onWhole) {
    readOrigin(
        (actual, stored) -> {
          if (stored.isEmpty() || isOriginal(actual, stored.get())) {
            onWhole.accept(actual, stored);
            return;
          }
          detectTornCopy(
              actual,
              stored.get(),
              wasRunning ->
                  bucket.get(
                      ORIGIN_KEY,
                      current -> {
                        // Another node may have adopted the copy, and written a lease, in
                        // the meantime.
                        boolean isUnchanged =
                            current
                                .filter(found -> found.etag().equals(stored.get().etag()))
                                .isPresent();
                        if (isUnchanged && wasRunning) {
                          onTorn.accept(
                              Optional.of(
                                  ("%s was copied while its cluster was running or after a crash, and may lack confirmed writes of"
                                          + " any age; use 'tenure backup' and 'tenure restore-backup', or delete"
                                          + " %s to accept the copy")
                                      .formatted(url, ORIGIN_KEY)));
                        } else {
                          onWhole.accept(actual, current);
                        }
                      }));
        });
  }

  /** Reports the body that {@link #ORIGIN_KEY} should have, and that key. */
  private void readOrigin(BiConsumer<Optional<byte[]>, Optional<Bucket.Found>> callback) {
    var origin = new Pending<Optional<Bucket.Found>>();
    bucket.get(ORIGIN_KEY, origin::complete);
    bucket.listAll(
        ANCHOR_KEY,
        anchors ->
            origin.await(
                stored ->
                    callback.accept(anchors.stream().findFirst().map(this::encodeOrigin), stored)));
  }

  /** Without an anchor, which a first start may still be writing, only the URL can be compared. */
  private boolean isOriginal(Optional<byte[]> actual, Bucket.Found stored) {
    return actual
        .map(body -> Arrays.equals(body, stored.body()))
        .orElseGet(() -> parseOriginalUrl(stored.body()).equals(Optional.of(url)));
  }

  /** The text is only compared, and so has no format version that a release could change. */
  private byte[] encodeOrigin(Bucket.Entry anchor) {
    return (url + " " + Instant.ofEpochSecond(anchor.modifiedMillis() / 1000))
        .getBytes(StandardCharsets.UTF_8);
  }

  /** Reports whether a node may have run since the copying began, unless the copy is verified. */
  private void detectTornCopy(
      Optional<byte[]> actual, Bucket.Found origin, Consumer<Boolean> callback) {
    boolean keepsTimes =
        actual
            .map(BucketOrigin::parseAnchorTime)
            .equals(Optional.of(parseAnchorTime(origin.body())));
    LongConsumer onLastLease =
        leaseMillis -> {
          if (keepsTimes) {
            callback.accept(leaseMillis == Long.MAX_VALUE);
          } else {
            detectOlderKey(leaseMillis, "", callback);
          }
        };
    checkVerified(
        actual,
        isVerified -> {
          if (isVerified) {
            callback.accept(false);
          } else {
            findLastLeaseMillis(onLastLease);
          }
        });
  }

  private static String parseAnchorTime(byte[] origin) {
    String text = new String(origin, StandardCharsets.UTF_8);
    return text.substring(text.lastIndexOf(' ') + 1);
  }

  /** Reports whether a key after {@code startAfter} was stored before {@code leaseMillis}. */
  private void detectOlderKey(long leaseMillis, String startAfter, Consumer<Boolean> callback) {
    bucket.listPage(
        "",
        startAfter,
        page -> {
          boolean hasOlderKey =
              page.entries().stream()
                  .anyMatch(entry -> entry.modifiedMillis() + TIME_TOLERANCE_MILLIS < leaseMillis);
          if (hasOlderKey || !page.truncated()) {
            callback.accept(hasOlderKey);
          } else {
            detectOlderKey(leaseMillis, page.entries().getLast().key(), callback);
          }
        });
  }

  private void findLastLeaseMillis(LongConsumer callback) {
    var times = new LongSummaryStatistics();
    bucket.listAll(
        Lease.PREFIX,
        entries ->
            Countdown.runAll(
                entries,
                MAX_CONCURRENT_READS,
                (entry, onRead) ->
                    bucket.get(
                        entry.key(),
                        found -> {
                          found.ifPresent(
                              lease -> times.accept(decodeLeaseMillis(entry.key(), lease.body())));
                          onRead.run();
                        }),
                () -> callback.accept(entries.isEmpty() ? Long.MAX_VALUE : times.getMax())));
  }

  /**
   * Returns until when the owner ran, which is unbounded for an open lease. The readers of a
   * damaged lease report it.
   */
  private static long decodeLeaseMillis(String key, byte[] stored) {
    try {
      Lease lease = Lease.decode(key, stored);
      return lease.isClosed() ? lease.uploadedThroughMillis() : Long.MAX_VALUE;
    } catch (MalformedDataException e) {
      return 0;
    }
  }
}
