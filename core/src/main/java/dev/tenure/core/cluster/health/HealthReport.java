package dev.tenure.core.cluster.health;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells one peer with each echo request and reply.
 *
 * @param sequence orders the reports of one process, which travel on both lanes
 * @param isLinkImpaired the sender's own measurement of its link to the receiver
 * @param isSuspected whether several peers report that of the sender, which asks all to measure
 * @param impairment null unless the sender has withdrawn
 * @param resigned an incarnation that the sender has ended, and that the receiver should revoke
 * @param requestedProbeBytes the body size for the sender's stall (see {@link BucketFaultLocator}),
 *     or 0
 * @param passedProbeCount the number of bucket probes that the sender has passed
 * @param passedProbeBytes the largest body that it has passed with since it was asked
 */
record HealthReport(
    long sequence,
    boolean isLinkImpaired,
    boolean isSuspected,
    @Nullable Impairment impairment,
    @Nullable IncarnationId resigned,
    long requestedProbeBytes,
    long passedProbeCount,
    long passedProbeBytes) {

  ByteWriter write(ByteWriter writer) {
    writer.writeVarint(sequence).writeBoolean(isLinkImpaired).writeBoolean(isSuspected);
    writer.writeBoolean(impairment != null);
    if (impairment != null) {
      writer.writeEnum(impairment);
    }
    writer.writeBoolean(resigned != null);
    if (resigned != null) {
      writer.writeUuid(resigned.value());
    }
    return writer
        .writeVarint(requestedProbeBytes)
        .writeVarint(passedProbeCount)
        .writeVarint(passedProbeBytes);
  }

  static HealthReport read(ByteReader reader) {
    return new HealthReport(
        reader.readVarint(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean() ? reader.readEnum(Impairment.values()) : null,
        reader.readBoolean() ? new IncarnationId(reader.readUuid()) : null,
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }
}
