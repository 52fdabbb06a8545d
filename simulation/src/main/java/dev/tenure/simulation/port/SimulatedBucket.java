package dev.tenure.simulation.port;

import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.port.Bucket;
import dev.tenure.simulation.port.BucketFaults.Outage;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One process's connection to the {@link BucketStore}. A request is evaluated between its start and
 * its response, and is evaluated even if its process ends meanwhile.
 */
public final class SimulatedBucket implements Bucket {
  private static final long TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();
  static final Failure TIMEOUT = new Failure(0, "timeout");
  private static final Found ERROR_PAGE =
      new Found("<html>restarting</html>".getBytes(StandardCharsets.UTF_8), "error-page");

  private final World world;
  private final BucketStore store;
  private final SimulatedProcess process;
  private final BucketFaults faults;
  private final TrafficCounts traffic;

  public SimulatedBucket(
      World world,
      BucketStore store,
      SimulatedProcess process,
      BucketFaults faults,
      TrafficCounts traffic) {
    this.world = world;
    this.store = store;
    this.process = process;
    this.faults = faults;
    this.traffic = traffic;
  }

  @Override
  public int getRequestEquivalentBytes() {
    return REQUEST_EQUIVALENT_BYTES / store.getByteScale();
  }

  @Override
  public void get(String key, Consumer<GetResult> callback) {
    new Request<>("GET", key, callback, callback::accept).read(() -> readBody(key));
  }

  @Override
  public void getRange(String key, long offset, int length, Consumer<GetResult> callback) {
    var request = new Request<>("GET", key, callback, callback::accept);
    request.maxDownloadBytes = length;
    request.read(
        () ->
            switch (readBody(key)) {
              case Found found -> found.selectRange(offset, length);
              case GetResult other -> other;
            });
  }

  private GetResult readBody(String key) {
    return hasPrefix(key, faults.errorPagePrefix) ? ERROR_PAGE : store.get(key);
  }

  @Override
  public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
    new Request<>("LIST", prefix, callback, callback::accept)
        .read(
            () -> {
              Page page = store.list(prefix, startAfter, faults.maxPageSize);
              traffic.countListedKeys(page.entries().size());
              return page;
            });
  }

  @Override
  public void delete(String key, Consumer<DeleteResult> callback) {
    var request = new Request<>("DELETE", key, callback, callback::accept);
    request.start(() -> request.write(() -> store.delete(key), request::failAmbiguously));
  }

  @Override
  public void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
    var request = new Request<>("PUT", key, callback, callback::accept);
    request.recordTransit(body);
    request.uploadBytes = store.getUsage().weighBody(key, body.length);
    Runnable rejectWith412 = () -> request.respond(new Rejected(412));
    request.start(
        () -> {
          if (body.length > faults.maxBodyBytes) {
            request.fail(TIMEOUT);
          } else if (hasPrefix(key, faults.errorPagePrefix)
              && !hasPrefix(key, faults.conflictingPrefix)) {
            request.respond(new Failure(405, "MethodNotAllowed"));
          } else if (world.drawChance(faults.spurious409Rate)
              || hasPrefix(key, faults.conflictingPrefix)) {
            request.respond(new Rejected(409));
          } else if (world.drawChance(faults.spurious412Rate)) {
            rejectWith412.run();
          } else {
            request.write(
                () -> store.put(key, expectedEtag, body),
                world.drawChance(0.33) ? rejectWith412 : request::failAmbiguously);
          }
        });
  }

  private static boolean hasPrefix(String key, @Nullable String prefix) {
    return prefix != null && key.startsWith(prefix);
  }

  private final class Request<T> {
    private final String method;
    private final String key;
    private final Consumer<T> onResult;
    private final Consumer<Failure> onFailure;
    private final boolean isWrite;
    private final String kind;
    private long segmentBytes;
    private long uploadBytes;
    private int maxDownloadBytes = Integer.MAX_VALUE;

    Request(String method, String key, Consumer<T> onResult, Consumer<Failure> onFailure) {
      this.method = method;
      this.key = key;
      this.onResult = onResult;
      this.onFailure = onFailure;
      this.isWrite = method.equals("PUT") || method.equals("DELETE");
      int slashIndex = key.indexOf('/');
      this.kind = method + " " + (slashIndex < 0 ? key : key.substring(0, slashIndex));
    }

    void read(Supplier<T> operation) {
      start(() -> respond(operation.get()));
    }

    /** Runs {@code onArrival} when the request reaches a store that is up. */
    void start(Runnable onArrival) {
      if (!process.isAlive()) {
        return;
      }
      world.schedule(
          drawOneWayNanos(),
          () -> {
            if (faults.outage == Outage.HANG || hasPrefix(key, faults.hangingPrefix)) {
              fail(TIMEOUT);
            } else if (faults.isBucketMissing) {
              fail(new Failure(404, "NoSuchBucket: the bucket does not exist"));
            } else if (method.equals(faults.failingMethod)) {
              fail(faults.methodFailure);
            } else if (faults.outage == Outage.RESET) {
              fail(new Failure(0, "connection reset"));
            } else if (faults.outage == Outage.ERROR
                || (faults.outage == Outage.WRITES && isWrite)
                || (isWrite && hasPrefix(key, faults.unwritablePrefix))
                || hasPrefix(key, faults.unavailablePrefix)) {
              fail(new Failure(503, "ServiceUnavailable"));
            } else if (world.drawChance(faults.slowDownRate)) {
              fail(new Failure(503, "SlowDown"));
            } else {
              waitForCapacity(onArrival);
            }
          });
      store.getUsage().addCount(kind, 1, uploadBytes);
      traffic.countBucketRequest(kind);
    }

    private void waitForCapacity(Runnable onServed) {
      BucketCapacity capacity = store.getCapacity();
      if (capacity == null) {
        onServed.run();
        return;
      }
      byte[] body = method.equals("GET") ? store.findBody(key) : null;
      long byteCount =
          body == null
              ? uploadBytes
              : store.getUsage().weighBody(key, Math.min(body.length, maxDownloadBytes));
      capacity.enqueueRequest(isWrite, byteCount, onServed, this::fail);
    }

    void write(Supplier<T> operation, Runnable reportFalseFailure) {
      if (world.drawChance(faults.delayedApplyRate)) {
        fail(TIMEOUT);
        world.schedule(world.drawNanos(300, 30_000), () -> traceResult("late", operation.get()));
      } else if (world.drawChance(faults.appliedThenFailedRate)) {
        traceResult("unreported", operation.get());
        reportFalseFailure.run();
      } else {
        respond(operation.get());
      }
    }

    void failAmbiguously() {
      fail(world.drawChance(0.5) ? TIMEOUT : new Failure(500, "InternalError"));
    }

    void respond(T result) {
      traceResult("->", result);
      if (result instanceof Found found) {
        recordTransit(found.body());
        store.getUsage().addCount(kind, 0, store.getUsage().weighBody(key, found.body().length));
      }
      endAfter(drawOneWayNanos(), () -> onResult.accept(result));
    }

    void recordTransit(byte[] body) {
      if (key.startsWith(Segment.PREFIX)) {
        segmentBytes = Math.max(0, Envelope.readDeclaredContentSize(body));
        traffic.addTransitSegmentBytes(segmentBytes);
      }
    }

    private void endAfter(long delayNanos, Runnable callback) {
      process.post(
          delayNanos,
          () -> {
            traffic.addTransitSegmentBytes(-segmentBytes);
            callback.run();
          });
    }

    private void fail(Failure failure) {
      traceResult("->", failure);
      long delayNanos = failure.equals(TIMEOUT) ? TIMEOUT_NANOS : drawOneWayNanos();
      endAfter(delayNanos, () -> onFailure.accept(failure));
    }

    private void traceResult(String label, @Nullable Object result) {
      world.trace(
          process,
          () ->
              "%s %s %s %s"
                  .formatted(
                      method,
                      key,
                      label,
                      switch (result) {
                        case Found found -> "Found[etag=" + found.etag() + "]";
                        case Page page -> page.entries().size() + " keys";
                        case null, default -> result;
                      }));
    }

    private long drawOneWayNanos() {
      return faults.addedOneWayNanos + drawServiceNanos();
    }

    private long drawServiceNanos() {
      if (!faults.hasS3Latency) {
        return world.drawNanos(0.2, 2);
      }
      double medianMillis = isWrite ? 20 : 12;
      return world.drawNanos(medianMillis / 2, medianMillis * (world.drawChance(0.05) ? 12 : 2));
    }
  }
}
