package dev.tenure.core.cluster.lease;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * What a node tells its peers about its work on a log. It follows the lease in a notice, where
 * earlier releases ignore it.
 */
public sealed interface LeaseReport {
  /** The sender's work toward the next state of the lease advances. */
  record Progress() implements LeaseReport {}

  /** {@code heir} has finished (R22), and asks the receiver to write that to the lease. */
  record HeirFinished(IncarnationId heir) implements LeaseReport {}

  default ByteWriter write(ByteWriter writer) {
    return switch (this) {
      case Progress _ -> writer.writeBoolean(false);
      case HeirFinished(IncarnationId heir) -> writer.writeBoolean(true).writeUuid(heir.value());
    };
  }

  static LeaseReport read(ByteReader reader) {
    return reader.readBoolean()
        ? new HeirFinished(new IncarnationId(reader.readUuid()))
        : new Progress();
  }
}
