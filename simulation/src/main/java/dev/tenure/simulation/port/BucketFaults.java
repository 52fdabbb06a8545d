package dev.tenure.simulation.port;

import dev.tenure.core.port.Bucket.Failure;
import org.jspecify.annotations.Nullable;

/** The faults of the requests from one node to the bucket. Rates are probabilities per request. */
public final class BucketFaults {
  public enum Outage {
    NONE,
    /** Every request gets a 503. */
    ERROR,
    /** No request is answered. */
    HANG,
    /** Every connection is reset. */
    RESET,
    /** Writes and deletions fail; reads work. */
    WRITES
  }

  public Outage outage = Outage.NONE;

  /** Whether latencies are those of S3, instead of about a millisecond. */
  public boolean hasS3Latency;

  /** The time that a distant store adds to each request, and to each response. */
  public long addedOneWayNanos;

  public double spurious409Rate;
  public double spurious412Rate;
  public double appliedThenFailedRate;
  public double delayedApplyRate;
  public double slowDownRate;

  /** Every write of a key with this prefix gets a 409, also beside an error page. */
  public @Nullable String conflictingPrefix;

  /** Every request for a key with this prefix gets a 503. */
  public @Nullable String unavailablePrefix;

  /** No request for a key with this prefix is answered. */
  public @Nullable String hangingPrefix;

  /** Every write or deletion of a key with this prefix gets a 503. */
  public @Nullable String unwritablePrefix;

  /** A read of a key with this prefix gets an error page with status 200, and a write gets 405. */
  public @Nullable String errorPagePrefix;

  /** Every request with this method gets {@link #methodFailure}: GET, PUT, LIST or DELETE. */
  public @Nullable String failingMethod;

  public Failure methodFailure = new Failure(403, "AccessDenied");

  /** A PUT with a larger body is not answered. */
  public int maxBodyBytes = Integer.MAX_VALUE;

  /** Whether every request gets the 404 of a deleted bucket. */
  public boolean isBucketMissing;

  public int maxPageSize = 1000;

  /** Ends every fault. Latency and page size are properties of the store, and stay. */
  public void clear() {
    outage = Outage.NONE;
    spurious409Rate = 0;
    spurious412Rate = 0;
    appliedThenFailedRate = 0;
    delayedApplyRate = 0;
    slowDownRate = 0;
    conflictingPrefix = null;
    unavailablePrefix = null;
    hangingPrefix = null;
    unwritablePrefix = null;
    errorPagePrefix = null;
    failingMethod = null;
    maxBodyBytes = Integer.MAX_VALUE;
    isBucketMissing = false;
  }
}
