package dev.tenure.core.routing;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the frames of this node's objects. Consecutive calls with the same instance return the
 * same result, which is how a fan-out is encoded once.
 *
 * <p>Thread: the loop.
 */
final class FrameEncoder {
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  private final String ownerName;
  private final String ownerUrl;
  private ByteWriter writer = new ByteWriter();
  private @Nullable ServerFrame lastFrame;
  private @Nullable EncodedFrame lastEncoded;

  FrameEncoder(String ownerName, String ownerUrl) {
    this.ownerName = ownerName;
    this.ownerUrl = ownerUrl;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing contents would cost as much as encoding.
  EncodedFrame encode(ServerFrame frame) {
    if (frame == lastFrame && lastEncoded != null) {
      return lastEncoded;
    }
    ServerFrameCodec.writeFrame(
        writer,
        frame instanceof ServerFrame.Welcome welcome
            ? new ServerFrame.Welcome(
                welcome.connectionId(), welcome.position(), ownerName, ownerUrl)
            : frame);
    lastFrame = frame;
    if (writer.size() > MAX_RETAINED_BUFFER_BYTES) {
      lastEncoded = EncodedFrame.read(new ByteReader(writer.getBuffer()));
      writer = new ByteWriter();
    } else {
      lastEncoded = EncodedFrame.read(new ByteReader(writer.toByteArray()));
      writer.truncate(0);
    }
    return lastEncoded;
  }
}
