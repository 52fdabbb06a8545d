package dev.tenure.core.cluster.lease;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The record of one incarnation and its log. Only the owner writes it while it is ACTIVE; from
 * REVOKED on, everything but the state and the closure is frozen.
 *
 * @param writerId the process that wrote this version; with {@code counter} it makes the body
 *     unique
 * @param counter rises by one with each version
 * @param settledCopyId a copy with an id up to this that is not in the ensemble never will be
 * @param floor every record below it is in a head
 * @param uploaded every slot from the floor up to it holds a segment of the owner
 * @param uploadedThroughMillis every entry that was appended before this time, by the owner's
 *     clock, is in a segment
 * @param checkpointedEnd every record below it is in a head. It is stated only while that is beyond
 *     {@code uploaded}, and is otherwise 0.
 * @param closure present from CLOSED on
 * @param succession null unless the log may have heirs (R22), which requires its stop records. It
 *     is empty before CLOSED.
 */
public record Lease(
    IncarnationId incarnation,
    Peer owner,
    String applicationVersion,
    long durationMillis,
    State state,
    UUID writerId,
    long counter,
    List<Copy> ensemble,
    long settledCopyId,
    LogPoint floor,
    LogPoint uploaded,
    long uploadedThroughMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long checkpointedEnd,
    @JsonSetter(nulls = Nulls.SET) @Nullable Closure closure,
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonSetter(nulls = Nulls.SET)
        @Nullable Succession succession) {

  public static final String PREFIX = "leases/";

  /** The size of a full ensemble. */
  public static final int MAX_COPY_COUNT = 3;

  public enum State {
    ACTIVE,
    REVOKED,
    CLOSED,
    DRAINED;

    boolean hasClosure() {
      return this == CLOSED || this == DRAINED;
    }
  }

  /** A member of the ensemble, which had synced every offset below {@code syncedEnd}. */
  public record Copy(long copyId, Peer peer, long syncedEnd) {}

  /** The slots from {@code fenceSlot} to {@code finalSlot} were written by recoverers. */
  public record Closure(long fenceSlot, long finalSlot, long endOffset, Verdict verdict) {}

  public static String getKey(IncarnationId incarnation) {
    return PREFIX + incarnation;
  }

  /** Returns the time after a renewal by which the owner has paused, even on a slow clock. */
  public long getOwnerExpiryNanos() {
    return durationMillis * 1_250_000;
  }

  /** Returns the time without a renewal after which a node revokes this lease (R5). */
  public Duration getRevocationTimeout() {
    return Duration.ofMillis(
        Math.min(durationMillis, ClusterConfig.MAX_REVOCATION_TIMEOUT.toMillis()));
  }

  public Member getMember() {
    return new Member(incarnation, owner);
  }

  public Closure getClosure() {
    if (closure == null) {
      throw new IllegalStateException("lease " + incarnation + " is not closed: state=" + state);
    }
    return closure;
  }

  public Succession getSuccession() {
    return succession == null ? Succession.NONE : succession;
  }

  public boolean isClosed() {
    return closure != null;
  }

  /**
   * Whether the ensemble's disks may hold the only intact copy of a write. A log is closed without
   * a read of the owner's segments, so only its drain proves them intact.
   */
  public boolean needsDisks() {
    return closure == null || (state == State.CLOSED && closure.endOffset() > floor.offset());
  }

  /**
   * Returns an offset that no entry had reached which was committed when the owner created this
   * version. Such an entry is in a segment, or synced by members of the ensemble (R1).
   */
  public long getCommittedEndBound() {
    return ensemble.stream().mapToLong(Copy::syncedEnd).reduce(uploaded.offset(), Math::max);
  }

  /** Whether the copy with {@code copyId} is in the ensemble, or may still join it. */
  public boolean dependsOn(long copyId) {
    return (state == State.ACTIVE && (copyId > settledCopyId || copyId == LogCopy.OWNER_COPY_ID))
        || ensemble.stream().anyMatch(copy -> copy.copyId() == copyId);
  }

  /** Returns the next version. Equal arguments give equal bytes, so a retry is a resend (R4). */
  public Lease transitionTo(State nextState, UUID nextWriterId, @Nullable Closure nextClosure) {
    return transitionTo(nextState, nextWriterId, nextClosure, succession);
  }

  public Lease transitionTo(
      State nextState,
      UUID nextWriterId,
      @Nullable Closure nextClosure,
      @Nullable Succession nextSuccession) {
    return new Lease(
        incarnation,
        owner,
        applicationVersion,
        durationMillis,
        nextState,
        nextWriterId,
        counter + 1,
        ensemble,
        settledCopyId,
        floor,
        uploaded,
        uploadedThroughMillis,
        checkpointedEnd,
        nextClosure,
        nextSuccession);
  }

  public byte[] encode() {
    return Json.encode(
        this, succession == null ? FormatVersion.BASELINE : FormatVersion.SUCCESSION);
  }

  public static Lease decode(String key, byte[] stored) {
    Lease lease =
        Json.decode(
            key,
            stored,
            Lease.class,
            Map.of("uploadedThroughMillis", 0L, "checkpointedEnd", 0L),
            "succession");
    if (lease.isClosed() != lease.state.hasClosure()) {
      throw new MalformedDataException(
          "cannot read %s: state=%s, closure=%s".formatted(key, lease.state, lease.closure));
    }
    return lease;
  }

  /** Decodes the result of a read. Leases are never deleted, so a missing one is damage. */
  public static Lease decode(IncarnationId incarnation, Optional<Found> found) {
    String key = getKey(incarnation);
    Lease lease =
        decode(
            key, found.orElseThrow(() -> new MalformedDataException(key + " is missing")).body());
    if (!lease.incarnation().equals(incarnation)) {
      throw new MalformedDataException(key + " holds the lease of " + lease.incarnation());
    }
    return lease;
  }

  /** A damaged lease is not active, because its owner's next renewal fails. */
  public static Optional<Lease> decodeIfActive(IncarnationId incarnation, Optional<Found> found) {
    try {
      return Optional.of(decode(incarnation, found)).filter(lease -> lease.state == State.ACTIVE);
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }
}
