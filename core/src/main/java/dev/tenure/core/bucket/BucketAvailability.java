package dev.tenure.core.bucket;

import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's one assessment of its bucket, from all of its requests.
 *
 * <ul>
 *   <li>A failed or overdue request starts a {@link Stall} of its kind, which probes then examine.
 *       The next answer to a request of that kind and size ends it.
 *   <li>Failures raise the {@link Level} of reads or of writes, and the next success in that
 *       direction resets it. A deletion has no direction: a full bucket accepts it, and a policy
 *       may deny it alone.
 * </ul>
 *
 * <p>A bucket that is slow, or that throttles only some requests, has short stalls and no outage.
 *
 * <p>Thread: any loop.
 */
@SuppressWarnings("EnumOrdinal")
public final class BucketAvailability {
  /** A route that drops large packets fails a body of this size. */
  public static final int SMALL_BODY_BYTES = 16 << 10;

  /** It counts toward an outage, but starts no stall, because no probe could be sent either. */
  public static final Bucket.Failure NOT_SENT =
      new Bucket.Failure(0, "not sent: the bucket no longer holds this cluster");

  /** Below a store's timeout, so a request that fails sooner has not waited in a queue. */
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Longer than the intervals of lease renewals and of probes, which an idle node still sends. */
  private static final long LONG_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** One operation does not fail this often between a node's periodic requests. */
  private static final int MAX_KEY_FAILURE_COUNT = 64;

  private static final long MIN_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A request is overdue after this many mean latencies, so a queue starts few stalls. */
  private static final int OVERDUE_LATENCY_FACTOR = 4;

  private static final int LATENCY_SAMPLE_COUNT = 8;

  /** Each level implies the earlier ones. */
  public enum Level {
    AVAILABLE,
    /** More than one key has failed, or the own lease has. */
    FAILING,
    /** That has lasted for a second. Requests are paced. */
    OUTAGE,
    /** The outage is no overload, and concerns probes too. Requests that need it are refused. */
    CONFIRMED_OUTAGE,
    /** Nothing has succeeded for 4 s, which confirms any outage. New lookups send no request. */
    LONG_OUTAGE;

    public boolean isAtLeast(Level other) {
      return compareTo(other) >= 0;
    }
  }

  public enum Kind {
    LIST,
    DELETE,
    PUT,
    GET,
    /** A PUT of over {@link #SMALL_BODY_BYTES}. */
    LARGE_PUT
  }

  public enum Source {
    CLIENT,
    /** The failure of this one key suffices for an outage. */
    OWN_LEASE,
    /** Its success ends no outage, because the keys of real requests may still fail. */
    PROBE
  }

  /** Instances are compared by identity. */
  public static final class Stall {
    private final Kind kind;
    private final String key;
    private volatile int bodyBytes;
    private volatile boolean isRepeated;

    private Stall(Kind kind, String key, int bodyBytes) {
      this.kind = kind;
      this.key = key;
      this.bodyBytes = bodyBytes;
    }

    public Kind getKind() {
      return kind;
    }

    /** Returns the least size of a body whose transfer ends the stall. */
    public int getBodyBytes() {
      return bodyBytes;
    }
  }

  /** The reads or the writes. */
  public final class Direction {
    /** At most {@link Level#OUTAGE}, because the higher levels follow from the time. */
    private volatile Level level = Level.AVAILABLE;

    /** Whether a failure since the last success was one that a busy store causes too. */
    private volatile boolean mayBeOverloaded;

    private volatile long lastSuccessNanos;
    private volatile long lastProbeSuccessNanos;
    private @Nullable String firstFailedKey;
    private long failingSinceNanos;
    private int failureCount;

    private Direction(long nowNanos) {
      lastSuccessNanos = nowNanos;
      lastProbeSuccessNanos = nowNanos - LONG_SILENCE_NANOS;
    }

    public boolean hasOutage() {
      return level == Level.OUTAGE;
    }

    public Level getLevel(long nowNanos) {
      Level current = level;
      if (current != Level.OUTAGE || getSilenceNanos(nowNanos) < SECOND_NANOS) {
        return current;
      } else if (getSilenceNanos(nowNanos) >= LONG_SILENCE_NANOS) {
        return Level.LONG_OUTAGE;
      }
      return mayBeOverloaded || nowNanos - lastProbeSuccessNanos < LONG_SILENCE_NANOS
          ? Level.OUTAGE
          : Level.CONFIRMED_OUTAGE;
    }

    /** Returns the time since the last success, or since the node's start. */
    public long getSilenceNanos(long nowNanos) {
      return nowNanos - lastSuccessNanos;
    }

    synchronized long getOutageNanos(long nowNanos) {
      return hasOutage() ? nowNanos - failingSinceNanos : 0;
    }

    void recordSuccess(Scheduler loop) {
      boolean hadOutage;
      synchronized (this) {
        hadOutage = hasOutage();
        lastSuccessNanos = loop.getMonotonicNanos();
        firstFailedKey = null;
        failureCount = 0;
        level = Level.AVAILABLE;
        mayBeOverloaded = false;
      }
      if (hadOutage) {
        onOutageEnded.accept(loop);
      }
    }

    private synchronized void recordFailure(
        String key, Bucket.Failure failure, Source source, long startNanos, long nowNanos) {
      mayBeOverloaded |= failure.isSlowDown() || nowNanos - startNanos >= SECOND_NANOS;
      if (firstFailedKey == null) {
        firstFailedKey = key;
        failingSinceNanos = startNanos - lastSuccessNanos > 0 ? startNanos : lastSuccessNanos;
      }
      if (level != Level.AVAILABLE
          || source == Source.OWN_LEASE
          || ++failureCount > MAX_KEY_FAILURE_COUNT
          || !firstFailedKey.equals(key)) {
        level = nowNanos - failingSinceNanos >= SECOND_NANOS ? Level.OUTAGE : Level.FAILING;
      }
    }
  }

  public final Direction reads;
  public final Direction writes;
  private final Consumer<Scheduler> onOutageEnded;
  private final AtomicReferenceArray<@Nullable Stall> stalls =
      new AtomicReferenceArray<>(Kind.values().length);
  private final AtomicLongArray meanLatencyNanos = new AtomicLongArray(Kind.values().length);
  private volatile long lastSmallFailureNanos;

  /** {@code onOutageEnded} runs on the loop that it gets. */
  BucketAvailability(long nowNanos, Consumer<Scheduler> onOutageEnded) {
    this.reads = new Direction(nowNanos);
    this.writes = new Direction(nowNanos);
    this.onOutageEnded = onOutageEnded;
    this.lastSmallFailureNanos = nowNanos - SECOND_NANOS;
  }

  Direction getDirection(boolean isWrite) {
    return isWrite ? writes : reads;
  }

  public boolean hasOutage() {
    return reads.hasOutage() || writes.hasOutage();
  }

  public boolean hasConfirmedOutage(long nowNanos) {
    return reads.getLevel(nowNanos).isAtLeast(Level.CONFIRMED_OUTAGE)
        || writes.getLevel(nowNanos).isAtLeast(Level.CONFIRMED_OUTAGE);
  }

  /** Whether a small request has failed or been overdue just now, as under a shared overload. */
  public boolean hasRecentFailure(long nowNanos) {
    return nowNanos - lastSmallFailureNanos < SECOND_NANOS;
  }

  /** The retry of a large request shows as much as a probe, so its first failure is not listed. */
  public List<Stall> listStalls() {
    return Stream.of(Kind.values())
        .flatMap(kind -> Stream.ofNullable(stalls.get(kind.ordinal())))
        .filter(stall -> stall.kind != Kind.LARGE_PUT || stall.isRepeated)
        .toList();
  }

  public void dismissStall(Stall stall) {
    stalls.compareAndSet(stall.kind.ordinal(), stall, null);
  }

  /**
   * Wraps the callback of a request that {@code loop} starts now. {@code kind} is not {@link
   * Kind#LARGE_PUT}, which follows from {@code uploadBytes}.
   */
  public <T> Consumer<T> observeRequest(
      Scheduler loop, Source source, Kind kind, String key, int uploadBytes, Consumer<T> callback) {
    var request = new Request(loop, source, kind, key, uploadBytes, loop.getMonotonicNanos());
    long meanNanos = meanLatencyNanos.get(kind.ordinal());
    Cancellable timer =
        loop.schedule(
            Math.clamp(OVERDUE_LATENCY_FACTOR * meanNanos, MIN_OVERDUE_NANOS, MAX_OVERDUE_NANOS),
            () -> recordDelay(request, false));
    return result -> {
      timer.cancel();
      if (result instanceof Bucket.Failure failure) {
        recordFailure(request, failure);
      } else {
        recordAnswer(request, result);
      }
      callback.accept(result);
    };
  }

  private record Request(
      Scheduler loop, Source source, Kind kind, String key, int uploadBytes, long startNanos) {
    boolean isLarge() {
      return uploadBytes > SMALL_BODY_BYTES;
    }
  }

  private void recordFailure(Request request, Bucket.Failure failure) {
    if (!failure.equals(NOT_SENT)) {
      // A store that throttles has got the request, so its size was no obstacle. Another 503 can
      // be a proxy's. Otherwise the size explains the failure only if small requests have worked.
      recordDelay(request, failure.isSlowDown());
      if (request.isLarge() && !failure.isSlowDown() && !hasRecentFailure(request.startNanos)) {
        startStall(Kind.LARGE_PUT, request.key, request.uploadBytes);
      }
    }
    if (request.kind != Kind.DELETE && request.source != Source.PROBE) {
      long nowNanos = request.loop.getMonotonicNanos();
      getDirection(request.kind == Kind.PUT)
          .recordFailure(request.key, failure, request.source, request.startNanos, nowNanos);
    }
  }

  private void recordAnswer(Request request, @Nullable Object result) {
    long nowNanos = request.loop.getMonotonicNanos();
    int bodyBytes =
        result instanceof Bucket.Found found ? found.body().length : request.uploadBytes;
    endStall(request.kind, request.key, bodyBytes);
    if (request.isLarge()) {
      endStall(Kind.LARGE_PUT, request.key, bodyBytes);
    } else if (bodyBytes <= SMALL_BODY_BYTES) {
      long latencyNanos = nowNanos - request.startNanos;
      meanLatencyNanos.updateAndGet(
          request.kind.ordinal(), mean -> mean + (latencyNanos - mean) / LATENCY_SAMPLE_COUNT);
    }
    if (request.kind != Kind.DELETE && request.source != Source.PROBE) {
      getDirection(request.kind == Kind.PUT).recordSuccess(request.loop);
    } else if (result instanceof Bucket.Stored) {
      // An idle node writes only its lease, and would refuse lookups if only that fails.
      writes.lastProbeSuccessNanos = nowNanos;
      writes.lastSuccessNanos = nowNanos;
    }
  }

  private void recordDelay(Request request, boolean isThrottled) {
    if (!request.isLarge()) {
      lastSmallFailureNanos = request.loop.getMonotonicNanos();
      stalls.set(Kind.LARGE_PUT.ordinal(), null);
    }
    // The size of a body that has not arrived is unknown.
    int bodyBytes =
        request.kind == Kind.GET
            ? SMALL_BODY_BYTES
            : Math.min(request.uploadBytes, SMALL_BODY_BYTES);
    // Most deletions of a probe only clean up after another stall.
    if (request.kind != Kind.DELETE || request.source != Source.PROBE) {
      startStall(request.kind, request.key, isThrottled ? 0 : bodyBytes);
    }
  }

  private void startStall(Kind kind, String key, int bodyBytes) {
    Stall current =
        stalls.compareAndExchange(kind.ordinal(), null, new Stall(kind, key, bodyBytes));
    if (current != null) {
      current.bodyBytes = Math.min(current.bodyBytes, bodyBytes);
      current.isRepeated = true;
    }
  }

  private void endStall(Kind kind, String key, int bodyBytes) {
    Stall stall = stalls.get(kind.ordinal());
    if (stall != null
        && (bodyBytes >= stall.bodyBytes || (kind == Kind.GET && key.equals(stall.key)))) {
      dismissStall(stall);
    }
  }
}
