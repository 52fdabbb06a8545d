package dev.tenure.core.cluster.lease;

import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * A version of a lease that is known to have been in the bucket. Peers exchange it in binary: the
 * JSON codec runs too rarely to be compiled, and would stall their loops for milliseconds.
 */
public record StoredLease(Lease lease, String etag) {
  /**
   * A state's code is its index, plus their count if a succession follows, which needs format 5.
   */
  private static final List<Lease.State> STATES = List.of(Lease.State.values());

  public ByteWriter write(ByteWriter writer) {
    Succession succession = lease.succession();
    lease.owner().write(writer.writeUuid(lease.incarnation().value()));
    writer.writeString(lease.applicationVersion()).writeLong(lease.durationMillis());
    writer.writeByte(STATES.indexOf(lease.state()) + (succession == null ? 0 : STATES.size()));
    writer.writeUuid(lease.writerId()).writeLong(lease.counter());
    writer.writeVarint(lease.ensemble().size());
    for (Lease.Copy copy : lease.ensemble()) {
      copy.peer().write(writer.writeLong(copy.copyId()));
      writer.writeLong(copy.syncedEnd());
    }
    lease.floor().write(writer.writeLong(lease.settledCopyId()));
    lease.uploaded().write(writer);
    writer.writeLong(lease.uploadedThroughMillis()).writeLong(lease.checkpointedEnd());
    if (lease.isClosed()) {
      Lease.Closure closure = lease.getClosure();
      writer.writeLong(closure.fenceSlot()).writeLong(closure.finalSlot());
      writer.writeLong(closure.endOffset()).writeEnum(closure.verdict());
    }
    if (succession != null) {
      succession.write(writer);
    }
    return writer.writeString(etag);
  }

  public static StoredLease read(ByteReader reader) {
    var incarnation = new IncarnationId(reader.readUuid());
    Peer owner = Peer.read(reader);
    String applicationVersion = reader.readString();
    long durationMillis = reader.readLong();
    int stateCode = reader.readByte();
    if (stateCode >= 2 * STATES.size()) {
      throw new MalformedDataException("unknown lease state: stateCode=" + stateCode);
    }
    Lease.State state = STATES.get(stateCode % STATES.size());
    var lease =
        new Lease(
            incarnation,
            owner,
            applicationVersion,
            durationMillis,
            state,
            reader.readUuid(),
            reader.readLong(),
            readEnsemble(reader),
            reader.readLong(),
            LogPoint.read(reader),
            LogPoint.read(reader),
            reader.readLong(),
            reader.readLong(),
            state.hasClosure() ? readClosure(reader) : null,
            stateCode < STATES.size() ? null : Succession.read(reader));
    return new StoredLease(lease, reader.readString());
  }

  private static List<Lease.Copy> readEnsemble(ByteReader reader) {
    var ensemble = new ArrayList<Lease.Copy>();
    for (int count = reader.readLength(); count > 0; count--) {
      ensemble.add(new Lease.Copy(reader.readLong(), Peer.read(reader), reader.readLong()));
    }
    return ensemble;
  }

  private static Lease.Closure readClosure(ByteReader reader) {
    return new Lease.Closure(
        reader.readLong(), reader.readLong(), reader.readLong(), reader.readEnum(Verdict.values()));
  }
}
