package dev.tenure.core.cluster.placement;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells its peers for their placement decisions.
 *
 * @param sequence orders the reports of one incarnation
 * @param isAccepting false while it drains, has withdrawn or is out of memory
 * @param isOverloaded whether its load has stayed above the bound. The node decides this itself, so
 *     that all peers agree.
 * @param isSaturated whether it is overloaded, and either often congested or so by the number of
 *     its objects. Only then are objects kept apart from its sockets.
 * @param cappedLoad the load with a bound on each object's, so that hot objects do not show
 * @param isCongested see {@link CongestionProbe}
 * @param isFilling see {@link FillState}
 * @param groupCount the objects that have movable sockets on the node
 * @param deployment null in the report of a release without it
 */
record LoadReport(
    IncarnationId incarnation,
    long sequence,
    boolean isAccepting,
    boolean isOverloaded,
    boolean isSaturated,
    boolean isCongested,
    boolean isFilling,
    long load,
    long cappedLoad,
    int groupCount,
    Map<String, Integer> schemaVersions,
    @Nullable Deployment deployment) {

  /** Versions have no order, so the process that started later has the newer code. */
  record Deployment(String applicationVersion, long startMillis) {}

  boolean hasOlderCodeThan(LoadReport other) {
    return deployment != null
        && other.deployment != null
        && !deployment.applicationVersion().equals(other.deployment.applicationVersion())
        && deployment.startMillis() < other.deployment.startMillis();
  }

  boolean canHost(String type, int schemaVersion) {
    return isAccepting && schemaVersions.getOrDefault(type, -1) >= schemaVersion;
  }

  ByteWriter encode() {
    var writer = new ByteWriter().writeUuid(incarnation.value()).writeVarint(sequence);
    writer.writeBoolean(isAccepting).writeBoolean(isOverloaded).writeBoolean(isSaturated);
    writer
        .writeBoolean(isCongested)
        .writeBoolean(isFilling)
        .writeVarint(load)
        .writeVarint(cappedLoad)
        .writeVarint(groupCount);
    writer.writeVarint(schemaVersions.size());
    new TreeMap<>(schemaVersions)
        .forEach((type, version) -> writer.writeString(type).writeVarint(version));
    if (deployment != null) {
      writer.writeString(deployment.applicationVersion()).writeLong(deployment.startMillis());
    }
    return writer;
  }

  static LoadReport decode(ByteReader reader) {
    return new LoadReport(
        new IncarnationId(reader.readUuid()),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readCount(),
        readSchemaVersions(reader),
        reader.hasRemaining() ? new Deployment(reader.readString(), reader.readLong()) : null);
  }

  private static Map<String, Integer> readSchemaVersions(ByteReader reader) {
    var versions = new TreeMap<String, Integer>();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      versions.put(reader.readString(), reader.readCount());
    }
    return versions;
  }
}
