package dev.tenure.core.model;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The incarnations that may run a closed log's objects before their heads name them (R22).
 *
 * <p>Invariant: after the lease has closed, only {@link Heir#isFinished} changes, from false to
 * true.
 *
 * @param epoch the lowest epoch of an inherited object, from the clock of the node that closed the
 *     lease
 */
public record Succession(long epoch, List<Heir> heirs) {
  public static final Succession NONE = new Succession(0, List.of());

  /**
   * One heir. Its disk selects its objects, as in placement.
   *
   * @param isFinished whether it inherits no further object, and has stored the head and the
   *     witness of each inherited one
   */
  public record Heir(IncarnationId incarnation, UUID diskId, boolean isFinished) {}

  /**
   * The log that may continue an object whose head names its predecessor, and the epoch of those
   * records.
   */
  public record HeirLog(IncarnationId incarnation, long epoch) {}

  /**
   * Returns the heir of an object whose head names this log in {@code headEpoch}, unless that heir
   * has finished. Every reader of such a head follows it.
   */
  public @Nullable HeirLog findHeirLog(ObjectKey objectKey, long headEpoch) {
    return heirs.stream()
        .max(Comparator.comparingLong(heir -> ObjectOrder.computeScore(objectKey, heir.diskId)))
        .filter(heir -> !heir.isFinished)
        .map(heir -> new HeirLog(heir.incarnation, Math.max(headEpoch + 1, epoch)))
        .orElse(null);
  }

  public List<IncarnationId> listUnfinishedHeirs() {
    return heirs.stream().filter(heir -> !heir.isFinished).map(Heir::incarnation).toList();
  }

  public Succession finishHeirs(Set<IncarnationId> finished) {
    return new Succession(
        epoch,
        heirs.stream()
            .map(
                heir ->
                    finished.contains(heir.incarnation)
                        ? new Heir(heir.incarnation, heir.diskId, true)
                        : heir)
            .toList());
  }

  public void write(ByteWriter writer) {
    writer.writeVarint(epoch).writeVarint(heirs.size());
    for (Heir heir : heirs) {
      writer
          .writeUuid(heir.incarnation.value())
          .writeUuid(heir.diskId)
          .writeBoolean(heir.isFinished);
    }
  }

  public static Succession read(ByteReader reader) {
    long epoch = reader.readVarint();
    var heirs = new ArrayList<Heir>();
    for (int count = reader.readLength(); count > 0; count--) {
      heirs.add(
          new Heir(new IncarnationId(reader.readUuid()), reader.readUuid(), reader.readBoolean()));
    }
    return new Succession(epoch, heirs);
  }
}
