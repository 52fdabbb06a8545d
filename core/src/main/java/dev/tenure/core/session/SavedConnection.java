package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * What a gateway keeps, so that the next owner can resume its socket.
 *
 * @param connectionId the id by which the application knows the connection
 * @param position the owner's epoch, and the sequence of its last write, when it saved the state
 */
public record SavedConnection(long connectionId, Position position, ConnectionState state) {
  public byte[] encode() {
    return new ByteWriter()
        .writeVarint(connectionId)
        .writePosition(position)
        .writeBytes(state.encode())
        .toByteArray();
  }

  public static SavedConnection decode(byte[] encoded) {
    var reader = new ByteReader(encoded);
    return new SavedConnection(
        reader.readVarint(), reader.readPosition(), ConnectionState.decode(reader.readBytes()));
  }
}
