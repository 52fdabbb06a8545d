package dev.tenure.core.lease;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/** A version of a lease that is known to have been in the bucket. */
public record StoredLease(Lease lease, String etag) {
  public ByteWriter write(ByteWriter writer) {
    return writer.writeBytes(lease.encode()).writeString(etag);
  }

  public static StoredLease read(ByteReader reader) {
    return new StoredLease(Lease.decode("a peer's lease", reader.readBytes()), reader.readString());
  }
}
