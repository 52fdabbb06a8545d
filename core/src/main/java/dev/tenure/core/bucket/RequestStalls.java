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
 * Tracks the kinds of a node's bucket requests that make no progress. A failed or overdue request
 * starts a {@link Stall}, and the next answer to a request of that kind and size ends it. A busy
 * bucket answers some requests of each kind, so its stalls are short.
 *
 * <p>Thread: any loop.
 */
@SuppressWarnings("EnumOrdinal")
public final class RequestStalls {
  /** A route that drops large packets fails a body of this size. */
  public static final int SMALL_BODY_BYTES = 16 << 10;

  public static final String PROBE_PREFIX = "probe/";

  private static final long MIN_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A request is overdue after this many mean latencies, so a queue starts few stalls. */
  private static final int OVERDUE_LATENCY_FACTOR = 4;

  private static final int LATENCY_SAMPLE_COUNT = 8;

  /** The size of a large request explains its failure only if small ones worked for this long. */
  private static final long SMALL_FAILURE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  public enum Kind {
    LIST,
    DELETE,
    PUT,
    GET,
    /** A PUT of over {@link #SMALL_BODY_BYTES}. */
    LARGE_PUT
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

  private final AtomicReferenceArray<@Nullable Stall> stalls =
      new AtomicReferenceArray<>(Kind.values().length);
  private final AtomicLongArray meanLatencyNanos = new AtomicLongArray(Kind.values().length);
  private volatile long lastSmallFailureNanos;

  public RequestStalls(long nowNanos) {
    lastSmallFailureNanos = nowNanos - SMALL_FAILURE_WINDOW_NANOS;
  }

  /**
   * Wraps the callback of a request that {@code loop} starts now. {@code method} is not {@link
   * Kind#LARGE_PUT}, which follows from {@code uploadBytes}.
   */
  public <T> Consumer<T> observeRequest(
      Scheduler loop, Kind method, String key, int uploadBytes, Consumer<T> callback) {
    long startNanos = loop.getMonotonicNanos();
    boolean isLarge = uploadBytes > SMALL_BODY_BYTES;
    // The size of a body that has not arrived is unknown.
    int stalledBytes =
        method == Kind.GET ? SMALL_BODY_BYTES : Math.min(uploadBytes, SMALL_BODY_BYTES);
    long overdueNanos =
        Math.clamp(
            OVERDUE_LATENCY_FACTOR * meanLatencyNanos.get(method.ordinal()),
            MIN_OVERDUE_NANOS,
            MAX_OVERDUE_NANOS);
    Cancellable timer =
        loop.schedule(overdueNanos, () -> recordDelay(loop, method, key, stalledBytes, isLarge));
    return result -> {
      timer.cancel();
      if (result instanceof Bucket.Failure failure) {
        // A store that throttles has got the request, so its size was no obstacle. Another 503
        // can be a proxy's.
        boolean isThrottled = failure.isSlowDown();
        recordDelay(loop, method, key, isThrottled ? 0 : stalledBytes, isLarge);
        if (isLarge
            && !isThrottled
            && startNanos - lastSmallFailureNanos >= SMALL_FAILURE_WINDOW_NANOS) {
          startStall(Kind.LARGE_PUT, key, uploadBytes);
        }
      } else {
        int bodyBytes = result instanceof Bucket.Found found ? found.body().length : uploadBytes;
        endStall(method, key, bodyBytes);
        if (isLarge) {
          endStall(Kind.LARGE_PUT, key, bodyBytes);
        } else if (bodyBytes <= SMALL_BODY_BYTES) {
          long latencyNanos = loop.getMonotonicNanos() - startNanos;
          meanLatencyNanos.updateAndGet(
              method.ordinal(), mean -> mean + (latencyNanos - mean) / LATENCY_SAMPLE_COUNT);
        }
      }
      callback.accept(result);
    };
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

  /** Whether a small request has failed or been overdue just now, as under a shared overload. */
  public boolean hasRecentFailure(long nowNanos) {
    return nowNanos - lastSmallFailureNanos < SMALL_FAILURE_WINDOW_NANOS;
  }

  private void recordDelay(
      Scheduler loop, Kind method, String key, int bodyBytes, boolean isLarge) {
    if (!isLarge) {
      lastSmallFailureNanos = loop.getMonotonicNanos();
      stalls.set(Kind.LARGE_PUT.ordinal(), null);
    }
    // Most deletions of that prefix only clean up after the probe of another stall.
    if (method != Kind.DELETE || !key.startsWith(PROBE_PREFIX)) {
      startStall(method, key, bodyBytes);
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
