package dev.tenure.core.storage.history;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.UUID;

/** States that the batch {@code batchId} has installed a name's head of {@code epoch} (R21). */
public record CreationMark(UUID batchId, long epoch) {
  /** Whether {@code head} is still the installed object: a claim would have raised its epoch. */
  public boolean isUnclaimedIn(Head head) {
    return head.isLive() && head.epoch() == epoch;
  }

  void write(ByteWriter writer) {
    writer.writeUuid(batchId).writeVarint(epoch);
  }

  static CreationMark read(ByteReader reader) {
    return new CreationMark(reader.readUuid(), reader.readVarint());
  }
}
