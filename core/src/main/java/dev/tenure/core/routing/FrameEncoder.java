package dev.tenure.core.routing;

import dev.tenure.core.endpoint.ChangeRun;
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
  private @Nullable Object lastOutput;
  private @Nullable EncodedFrame lastEncoded;

  FrameEncoder(String ownerName, String ownerUrl) {
    this.ownerName = ownerName;
    this.ownerUrl = ownerUrl;
  }

  EncodedFrame encode(ServerFrame frame) {
    EncodedFrame cached = findCached(frame);
    if (cached != null) {
      return cached;
    }
    ServerFrameCodec.writeFrame(
        writer,
        frame instanceof ServerFrame.Welcome welcome
            ? new ServerFrame.Welcome(
                welcome.connectionId(), welcome.position(), ownerName, ownerUrl)
            : frame);
    return cache(frame, EncodedFrame.read(takeBytes()));
  }

  EncodedFrame encode(ChangeRun run) {
    EncodedFrame cached = findCached(run);
    if (cached != null) {
      return cached;
    }
    run.changes().forEach(change -> ServerFrameCodec.writeFrame(writer, change));
    return cache(run, EncodedFrame.wrapChanges(takeBytes(), run.changes().getLast().position()));
  }

  @SuppressWarnings("ReferenceEquality") // Comparing contents would cost as much as encoding.
  private @Nullable EncodedFrame findCached(Object output) {
    return output == lastOutput ? lastEncoded : null;
  }

  private EncodedFrame cache(Object output, EncodedFrame encoded) {
    lastOutput = output;
    lastEncoded = encoded;
    return encoded;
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
