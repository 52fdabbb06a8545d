package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway keeps, so that the next owner can resume its socket.
 *
 * @param connectionId the id by which the application knows the connection
 * @param position the owner's epoch, and the sequence of its last write, when it saved the state
 * @param openOrder null in a log
 * @param lastNumberAtOpen the client's last applied Send when the socket attached, or 0
 */
public record SavedConnection(
    long connectionId,
    Position position,
    ConnectionState state,
    @Nullable OpenOrder openOrder,
    long lastNumberAtOpen) {
  public SavedConnection(long connectionId, Position position, ConnectionState state) {
    this(connectionId, position, state, null, 0);
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeVarint(connectionId)
            .writePosition(position)
            .writeBytes(state.encode());
    if (openOrder != null) {
      writer
          .writeVarint(openOrder.epoch())
          .writeVarint(openOrder.number())
          .writeVarint(lastNumberAtOpen);
    }
    return writer.toByteArray();
  }

  public static SavedConnection decode(byte[] encoded) {
    var reader = new ByteReader(encoded);
    return new SavedConnection(
        reader.readVarint(),
        reader.readPosition(),
        ConnectionState.decode(reader.readBytes()),
        reader.hasRemaining() ? new OpenOrder(reader.readVarint(), reader.readVarint()) : null,
        reader.hasRemaining() ? reader.readVarint() : 0);
  }
}
