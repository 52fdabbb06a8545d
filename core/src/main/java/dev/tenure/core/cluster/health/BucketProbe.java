package dev.tenure.core.cluster.health;

import dev.tenure.core.bucket.BucketAvailability;
import dev.tenure.core.bucket.BucketAvailability.Kind;
import dev.tenure.core.bucket.BucketAvailability.Source;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Bucket;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends requests for keys under {@code probe/}, where no real request shows whether the bucket
 * works. It repeats none, and so bypasses the limiter.
 *
 * <p>Thread: the log's loop.
 */
final class BucketProbe {
  /** Stores limit the writes of one key, and a bounded set of keys bounds what a crash leaves. */
  private static final int KEY_COUNT = 8;

  private static final long KEY_WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  enum Result {
    PASSED,
    /** The store has answered the write with a conflict, so the probe shows nothing more. */
    REJECTED,
    FAILED
  }

  private final ClusterContext context;
  private long startedCount;

  BucketProbe(ClusterContext context) {
    this.context = context;
  }

  /** Sends a request of {@code kind}, and those that it needs before and after it. */
  void probeKind(Kind kind, int bodyBytes, Consumer<Result> callback) {
    Set<Kind> steps =
        switch (kind) {
          case LIST, DELETE -> EnumSet.of(kind);
          case PUT, LARGE_PUT -> EnumSet.of(Kind.PUT, Kind.DELETE);
          case GET -> EnumSet.of(Kind.PUT, Kind.GET, Kind.DELETE);
        };
    new Run(steps, callback).writeKey(bodyBytes);
  }

  /** Sends a request with each method. It does not read a large body back. */
  void probeAllMethods(int bodyBytes, Consumer<Result> callback) {
    Set<Kind> steps = EnumSet.of(Kind.PUT, Kind.LIST, Kind.DELETE);
    if (bodyBytes <= BucketAvailability.SMALL_BODY_BYTES) {
      steps.add(Kind.GET);
    }
    new Run(steps, callback).writeKey(bodyBytes);
  }

  private final class Run {
    private final Bucket bucket = context.probeBucket();
    private final String key =
        "probe/" + context.localPeer().diskId() + "/" + startedCount++ % KEY_COUNT;
    private final Set<Kind> steps;
    private final Consumer<Result> callback;
    private Result result = Result.PASSED;

    Run(Set<Kind> steps, Consumer<Result> callback) {
      this.steps = steps;
      this.callback = callback;
    }

    void writeKey(int bodyBytes) {
      if (!steps.contains(Kind.PUT)) {
        readKey();
        return;
      }
      var memory = new Reservation(context.memory().getBudget(), MemoryPurpose.LOG);
      memory.resizeTo(Math.max(0, bodyBytes - BucketAvailability.SMALL_BODY_BYTES));
      ConditionalWriter.createOnce(
          bucket,
          key,
          new byte[bodyBytes],
          observe(
              Kind.PUT,
              bodyBytes,
              answer -> {
                memory.release();
                result = answer instanceof Bucket.Rejected ? Result.REJECTED : result;
                continueAfter(answer, this::readKey);
              }));
    }

    private void readKey() {
      if (steps.contains(Kind.GET)) {
        bucket.get(key, observe(Kind.GET, 0, answer -> continueAfter(answer, this::listKey)));
      } else {
        listKey();
      }
    }

    private void listKey() {
      if (steps.contains(Kind.LIST)) {
        bucket.list(
            key, "", observe(Kind.LIST, 0, answer -> continueAfter(answer, this::deleteKey)));
      } else {
        deleteKey();
      }
    }

    private void deleteKey() {
      if (steps.contains(Kind.DELETE)) {
        bucket.delete(key, observe(Kind.DELETE, 0, this::handleDeletion));
      } else {
        callback.accept(result);
      }
    }

    /** A store may throttle the deletion after a write, because it is the key's second write. */
    private void handleDeletion(Bucket.DeleteResult answer) {
      if (answer instanceof Bucket.Failure failure) {
        if (result == Result.PASSED && steps.contains(Kind.PUT) && failure.isThrottled()) {
          context
              .scheduler()
              .schedule(
                  KEY_WRITE_INTERVAL_NANOS,
                  () -> bucket.delete(key, observe(Kind.DELETE, 0, _ -> {})));
        } else {
          result = Result.FAILED;
        }
      }
      callback.accept(result);
    }

    private <T> Consumer<T> observe(Kind kind, int uploadBytes, Consumer<T> onAnswer) {
      return context
          .getBucketAvailability()
          .observeRequest(context.scheduler(), Source.PROBE, kind, key, uploadBytes, onAnswer);
    }

    /** A write that has failed may have been applied, so every run ends with its deletion. */
    private void continueAfter(Object answer, Runnable nextStep) {
      if (answer instanceof Bucket.Failure) {
        result = Result.FAILED;
        deleteKey();
      } else {
        nextStep.run();
      }
    }
  }
}
