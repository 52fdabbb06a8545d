package dev.tenure.core.cluster.replication;

import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * From an owner to a follower. An empty run is a probe, which is acknowledged at once.
 *
 * @param openCopyId if positive, asks the follower to open that copy at the start of the run
 * @param barrier the id of the last read barrier that the owner has started
 * @param syncsCommitMark asks to sync {@code commitMark} even without entries. It is set only for a
 *     follower that reports its synced mark.
 * @param offeredMark if positive, the owner's disk has synced this end, so the follower may mark as
 *     much of it as its own disk has synced
 */
record Append(
    IncarnationId incarnation,
    long openCopyId,
    long commitMark,
    long floorOffset,
    LogPoint uploaded,
    long barrier,
    EntryRun run,
    boolean syncsCommitMark,
    long offeredMark) {

  void write(ByteWriter writer) {
    writer.writeUuid(incarnation.value()).writeVarint(openCopyId);
    uploaded.write(writer.writeVarint(commitMark).writeVarint(floorOffset));
    run.write(writer.writeVarint(barrier));
    if (syncsCommitMark || offeredMark > 0) {
      writer.writeBoolean(syncsCommitMark).writeVarint(offeredMark);
    }
  }

  static Append read(ByteReader reader) {
    return new Append(
        new IncarnationId(reader.readUuid()),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        LogPoint.read(reader),
        reader.readVarint(),
        EntryRun.read(reader),
        reader.hasRemaining() && reader.readBoolean(),
        reader.hasRemaining() ? reader.readVarint() : 0);
  }
}
