package dev.tenure.emulator.fault;

import dev.tenure.emulator.fault.Fault.ExecuteSilently;
import dev.tenure.emulator.fault.Fault.ExecuteThenReject;
import dev.tenure.emulator.fault.KeyWindows.State;
import dev.tenure.emulator.s3.Deviations;
import dev.tenure.emulator.s3.Deviations.Preconditions;
import dev.tenure.emulator.s3.S3Request;
import dev.tenure.emulator.s3.S3Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A filter and the faults for the requests that pass it. docs/internals/emulator.md describes each
 * field.
 *
 * <p>Thread: safe for any thread.
 */
final class FaultRule {
  enum Outage {
    NONE,
    ERROR,
    HANG,
    RESET,
    WRITES
  }

  private static final List<String> OPERATIONS = List.of("GET", "HEAD", "LIST", "PUT", "DELETE");

  private final Random random;
  private final String keyPrefix;
  private final List<String> nodes;
  private final List<String> operations;
  private final int minBodyBytes;
  private final LatencyProfile latencyProfile;
  private final int latencyMillis;
  private final Outage outage;
  private final boolean accessDenied;
  private final double slowDownRate;
  private final RateLimiter writeLimiter;
  private final RateLimiter readLimiter;
  private final KeyWindows keyWriteIntervals;
  private final double conflictRunRate;
  private final KeyWindows conflictRuns;
  private final double spurious409Rate;
  private final double spurious412Rate;
  private final double appliedThenFailedRate;
  private final double delayedApplyRate;
  private final int delayedApplyMillis;
  private final double truncatedBodyRate;
  private final double emptyListPageRate;
  private final Deviations deviations;

  FaultRule(FaultFields fields, Random random) {
    this.random = random;
    keyPrefix = S3Request.encodeKey(fields.readString("keyPrefix"));
    nodes = fields.readStrings("nodes");
    operations = fields.readStrings("operations");
    if (!OPERATIONS.containsAll(operations)) {
      throw new IllegalArgumentException(
          "operations must be among %s, got %s".formatted(OPERATIONS, operations));
    }
    minBodyBytes = fields.readInt("minBodyBytes", 0, 0);
    latencyProfile = fields.readEnum("latencyProfile", LatencyProfile.values());
    latencyMillis = fields.readInt("latencyMillis", 0, 0);
    outage = fields.readEnum("outage", Outage.values());
    accessDenied = fields.readBoolean("accessDenied");
    slowDownRate = fields.readRate("slowDownRate");
    writeLimiter = new RateLimiter(fields.readInt("maxWritesPerSecond", 0, 1));
    readLimiter = new RateLimiter(fields.readInt("maxReadsPerSecond", 0, 1));
    keyWriteIntervals = new KeyWindows(fields.readInt("minKeyWriteIntervalMillis", 0, 0));
    FaultFields conflictRunFields = fields.readObject("conflictRuns");
    conflictRunRate = conflictRunFields.readRate("rate");
    conflictRuns = new KeyWindows(conflictRunFields.readInt("durationMillis", 10_000, 1));
    conflictRunFields.rejectUnknownFields();
    spurious409Rate = fields.readRate("spurious409Rate");
    spurious412Rate = fields.readRate("spurious412Rate");
    appliedThenFailedRate = fields.readRate("appliedThenFailedRate");
    delayedApplyRate = fields.readRate("delayedApplyRate");
    delayedApplyMillis = fields.readInt("delayedApplyMillis", 5000, 1);
    truncatedBodyRate = fields.readRate("truncatedBodyRate");
    emptyListPageRate = fields.readRate("emptyListPageRate");
    deviations =
        new Deviations(
            fields.readEnum("preconditions", Preconditions.values()),
            fields.readIntOf("missingKeyStatus", 404, List.of(404, 412, 200)),
            fields.readInt("maxListKeys", Deviations.NONE.maxListKeys(), 1),
            fields.readBoolean("ignoreRange"),
            fields.readBoolean("deleteMarkers"));
    fields.rejectUnknownFields();
  }

  boolean matches(S3Request request) {
    return request.getKeyOrPrefix().startsWith(keyPrefix)
        && (operations.isEmpty() || operations.contains(request.getOperation()))
        && request.body().length >= minBodyBytes
        && (nodes.isEmpty() || nodes.stream().anyMatch(node -> isSentBy(request, node)));
  }

  private static boolean isSentBy(S3Request request, String node) {
    String userAgent = " " + request.headers().get(HttpHeaderNames.USER_AGENT, "") + " ";
    return userAgent.contains(" tenure/" + node + " ");
  }

  long drawLatencyNanos(S3Request request) {
    return latencyMillis * 1_000_000L + latencyProfile.drawLatencyNanos(request.isWrite(), random);
  }

  double getNanosPerByte() {
    return latencyProfile.getNanosPerByte();
  }

  boolean hasDeviations() {
    return emptyListPageRate > 0 || !deviations.equals(Deviations.NONE);
  }

  Deviations drawDeviations(S3Request request) {
    return request.isListing() && draw(emptyListPageRate)
        ? deviations.combine(new Deviations(Preconditions.ENFORCED, 404, 0, false, false))
        : deviations;
  }

  @Nullable Fault drawFault(S3Request request) {
    if (outage == Outage.HANG) {
      return new Fault("outage", new Fault.Hang());
    }
    if (outage == Outage.RESET) {
      return new Fault("outage", new Fault.Reset());
    }
    if (outage == Outage.ERROR || (outage == Outage.WRITES && request.isWrite())) {
      return Fault.createError("outage", 503, "ServiceUnavailable");
    }
    if (accessDenied) {
      return Fault.createError("accessDenied", 403, "AccessDenied");
    }
    if (draw(slowDownRate)) {
      return Fault.createError("slowDownRate", 503, "SlowDown");
    }
    return request.isWrite() ? drawWriteFault(request) : drawReadFault();
  }

  private @Nullable Fault drawReadFault() {
    if (!readLimiter.tryAcquire(System.nanoTime())) {
      return Fault.createError("maxReadsPerSecond", 503, "SlowDown");
    }
    return draw(truncatedBodyRate)
        ? new Fault("truncatedBodyRate", new Fault.TruncateBody())
        : null;
  }

  private @Nullable Fault drawWriteFault(S3Request request) {
    long nowNanos = System.nanoTime();
    String key = request.bucket() + "/" + request.key();
    if (!writeLimiter.tryAcquire(nowNanos)) {
      return Fault.createError("maxWritesPerSecond", 503, "SlowDown");
    }
    if (!keyWriteIntervals.tryOpen(key, nowNanos)) {
      return Fault.createError("minKeyWriteIntervalMillis", 429, "TooManyRequests");
    }
    if (request.isConditional()) {
      if (isInConflictRun(key, nowNanos)) {
        return Fault.createError("conflictRuns", 409, "ConditionalRequestConflict");
      }
      // One draw for both, so that each rate is a share of all conditional writes.
      double sample = random.nextDouble();
      if (sample < spurious409Rate) {
        return Fault.createError("spurious409Rate", 409, "ConditionalRequestConflict");
      }
      if (sample < spurious409Rate + spurious412Rate) {
        return Fault.createError("spurious412Rate", 412, "PreconditionFailed");
      }
    }
    double sample = random.nextDouble();
    if (sample < appliedThenFailedRate) {
      return drawAppliedThenFailed();
    }
    if (sample < appliedThenFailedRate + delayedApplyRate) {
      long delayMillis = random.nextLong(delayedApplyMillis / 2, delayedApplyMillis + 1L);
      return new Fault("delayedApplyRate", new ExecuteSilently(Duration.ofMillis(delayMillis)));
    }
    return null;
  }

  /** The first write after a run always passes, so that a rate of 1 gives runs, not an outage. */
  private boolean isInConflictRun(String key, long nowNanos) {
    return switch (conflictRuns.poll(key, nowNanos)) {
      case State.OPEN -> true;
      case State.JUST_CLOSED -> false;
      case State.CLOSED -> draw(conflictRunRate) && conflictRuns.tryOpen(key, nowNanos);
    };
  }

  private Fault drawAppliedThenFailed() {
    String field = "appliedThenFailedRate";
    return new Fault(
        field,
        switch (random.nextInt(3)) {
          case 0 -> new ExecuteThenReject(S3Response.createPreconditionFailed());
          case 1 -> new ExecuteThenReject(Fault.createResponse(field, 500, "InternalError"));
          default -> new ExecuteSilently(Duration.ZERO);
        });
  }

  private boolean draw(double rate) {
    return rate > 0 && random.nextDouble() < rate;
  }
}
