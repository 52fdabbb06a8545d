package dev.tenure.node.transport;

import dev.tenure.core.model.Peer;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * The first frame inside TLS, from the connecting side. An empty frame accepts it.
 *
 * @param connectionNumber increases with each connection that {@code sender} opens
 */
record Hello(Peer sender, long connectionNumber) {
  byte[] encode() {
    var writer = new ByteWriter();
    sender.write(writer);
    return writer.writeVarint(connectionNumber).toByteArray();
  }

  static Hello decode(byte[] frame) {
    var reader = new ByteReader(frame);
    return new Hello(Peer.read(reader), reader.readVarint());
  }
}
