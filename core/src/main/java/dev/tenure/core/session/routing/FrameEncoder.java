package dev.tenure.core.session.routing;

import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;

/**
 * Encodes the frames that go to a single session.
 *
 * <p>Thread: the loop.
 */
final class FrameEncoder {
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  private final String ownerName;
  private final String ownerUrl;
  private ByteWriter writer = new ByteWriter();

  FrameEncoder(String ownerName, String ownerUrl) {
    this.ownerName = ownerName;
    this.ownerUrl = ownerUrl;
  }

  EncodedFrame encode(ServerFrame frame) {

    ServerFrameCodec.writeFrame(
        writer,
        frame instanceof ServerFrame.Welcome welcome
            ? new ServerFrame.Welcome(
                welcome.connectionId(),
                welcome.position(),
                ownerName,
                ownerUrl,
                welcome.principal())
            : frame);
    return EncodedFrame.read(takeBytes());
  }

  /** Returns the writer's content, and empties it. A large buffer is handed over, not copied. */
  private ByteReader takeBytes() {
    if (writer.size() > MAX_RETAINED_BUFFER_BYTES) {
      var content = new ByteReader(writer.getBuffer(), 0, writer.size());
      writer = new ByteWriter();
      return content;
    }
    var content = new ByteReader(writer.toByteArray());
    writer.truncate(0);
    return content;
  }
}
