package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * Declares that writes of {@code epoch} after {@code survivingPosition} may have been acknowledged
 * and then lost, because the log of {@code incarnation} closed without a quorum (R10). After a
 * restore from a backup, {@code incarnation} holds the id of the new cluster.
 */
public record LossEntry(IncarnationId incarnation, long epoch, Position survivingPosition) {
  /**
   * The epochs after that of the surviving write have no write in the history, at any sequence.
   * They may be of another object of this name, whose sequences started again at 1.
   */
  boolean covers(Position position) {
    return position.epoch() <= epoch
        && Positions.WRITE_ORDER.compare(position, survivingPosition) > 0;
  }

  void write(ByteWriter writer) {
    writer.writeUuid(incarnation.value()).writeVarint(epoch).writePosition(survivingPosition);
  }

  static LossEntry read(ByteReader reader) {
    return new LossEntry(
        new IncarnationId(reader.readUuid()), reader.readVarint(), reader.readPosition());
  }
}
