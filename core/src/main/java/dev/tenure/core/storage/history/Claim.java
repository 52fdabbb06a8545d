package dev.tenure.core.storage.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The part of a head that says who owns the object, and how earlier owners ended.
 *
 * @param owner null once released
 * @param baseEpoch no write up to it is in the history: the epoch of the last deletion, or the one
 *     before an import or before the cluster's first. It judges positions, and erases nothing; see
 *     {@link ErasureLimit}.
 * @param losses all since the last deletion, because an evicted one would look undeclared
 * @param indexedWakeUpMillis the time of a wake-up entry that exists unless the owner's log
 *     replaces it, or {@link Long#MAX_VALUE}
 * @param appliedWork what the deleted objects of this name have applied
 */
public record Claim(
    @Nullable IncarnationId owner,
    long epoch,
    long baseEpoch,
    List<LossEntry> losses,
    Takeovers takeovers,
    long indexedWakeUpMillis,
    AppliedWork appliedWork) {
  static final Claim NONE =
      new Claim(null, 0, 0, List.of(), Takeovers.NONE, Long.MAX_VALUE, AppliedWork.NONE);

  void write(ByteWriter writer, int formatVersion) {
    Fields.writeOptional(writer, owner, (value, target) -> target.writeUuid(value.value()));
    writer.writeVarint(epoch).writeVarint(baseEpoch);
    Fields.writeList(writer, losses, LossEntry::write);
    writer
        .writeVarint(takeovers.count())
        .writeVarint(takeovers.lastMillis())
        .writeVarint(indexedWakeUpMillis);
    if (formatVersion >= FormatVersion.APPLIED_WORK) {
      appliedWork.write(writer);
    }
  }

  static Claim read(ByteReader reader) {
    return new Claim(
        Fields.readOptional(reader, source -> new IncarnationId(source.readUuid())),
        reader.readVarint(),
        reader.readVarint(),
        Fields.readList(reader, LossEntry::read),
        new Takeovers(reader.readCount(), reader.readVarint()),
        reader.readVarint(),
        reader.getFormatVersion() >= FormatVersion.APPLIED_WORK
            ? AppliedWork.read(reader)
            : AppliedWork.NONE);
  }

  /** Returns the last epoch that a declared loss has ended, or 0. */
  public long getLastLostEpoch() {
    return losses.isEmpty() ? 0 : losses.getLast().epoch();
  }

  Claim raiseEpoch(@Nullable IncarnationId newOwner, long minEpoch) {
    return withOwner(newOwner, Math.max(epoch + 1, minEpoch), takeovers);
  }

  Claim skipEpochsThrough(long lastEpoch) {
    return withOwner(owner, Math.max(epoch, lastEpoch), takeovers)
        .withBaseEpoch(Math.max(baseEpoch, lastEpoch));
  }

  public Claim withBaseEpoch(long newBaseEpoch) {
    long newEpoch = Math.max(epoch, newBaseEpoch);
    return new Claim(
        owner, newEpoch, newBaseEpoch, losses, takeovers, indexedWakeUpMillis, appliedWork);
  }

  Claim release() {
    return withOwner(null, epoch, takeovers);
  }

  Claim resetTakeoversIfAhead(long nowMillis) {
    return withOwner(owner, epoch, takeovers.resetIfAhead(nowMillis));
  }

  Claim takeOver(long nowMillis) {
    return withOwner(null, epoch, takeovers.add(nowMillis, epoch));
  }

  Claim addLoss(Position survivingPosition) {
    var all = new ArrayList<>(losses);
    all.add(new LossEntry(requireNonNull(owner), epoch, survivingPosition));
    return withLosses(List.copyOf(all));
  }

  /**
   * Declares every write after {@code survivingPosition}, in the epochs up to {@code lastEpoch}, as
   * lost.
   */
  Claim forkAt(Position survivingPosition, long lastEpoch, UUID clusterId) {
    return withOwner(new IncarnationId(clusterId), Math.max(epoch, lastEpoch), Takeovers.NONE)
        .withIndexedWakeUp(Long.MAX_VALUE)
        .addLoss(survivingPosition)
        .release();
  }

  Claim withIndexedWakeUp(long timeMillis) {
    return new Claim(owner, epoch, baseEpoch, losses, takeovers, timeMillis, appliedWork);
  }

  public Claim withLosses(List<LossEntry> entries) {
    return new Claim(owner, epoch, baseEpoch, entries, takeovers, indexedWakeUpMillis, appliedWork);
  }

  public Claim withAppliedWork(AppliedWork work) {
    return new Claim(owner, epoch, baseEpoch, losses, takeovers, indexedWakeUpMillis, work);
  }

  Claim delete() {
    return new Claim(null, epoch, epoch, List.of(), Takeovers.NONE, Long.MAX_VALUE, appliedWork);
  }

  private Claim withOwner(@Nullable IncarnationId newOwner, long newEpoch, Takeovers recent) {
    return new Claim(
        newOwner, newEpoch, baseEpoch, losses, recent, indexedWakeUpMillis, appliedWork);
  }
}
