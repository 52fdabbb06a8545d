package dev.tenure.node.transport;

import dev.tenure.wire.SupportedVersions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;

/**
 * The 7 bytes that each side sends before TLS: magic, protocol version and purpose. The connecting
 * side goes first, with its highest version, and the reply has the highest version of both. The
 * layout is the same in all versions, so that a refusal can be explained.
 */
record Preamble(int version, int purposeCode) {
  private static final int MAGIC = 0x544e5250;
  private static final int BYTES = 7;

  ByteBuf encode() {
    return Unpooled.buffer(BYTES).writeInt(MAGIC).writeShort(version).writeByte(purposeCode);
  }

  static Preamble createOffer(int purposeCode) {
    return new Preamble(SupportedVersions.LOCAL.maxPeerProtocol(), purposeCode);
  }

  /** Returns the reply to this offer: the nearest version that this release supports. */
  Preamble createReply() {
    SupportedVersions local = SupportedVersions.LOCAL;
    return new Preamble(
        Math.clamp(version, local.minPeerProtocol(), local.maxPeerProtocol()), purposeCode);
  }

  void checkVersion() throws VersionMismatchException {
    if (!SupportedVersions.LOCAL.supportsPeerProtocol(version)) {
      throw new VersionMismatchException(version);
    }
  }

  /** The other side speaks a version of the peer protocol that this build does not. */
  static final class VersionMismatchException extends ProtocolException {
    private static final long serialVersionUID = 1L;

    VersionMismatchException(int version) {
      super(
          "the peer speaks peer protocol version %d, and this node supports %s; upgrade the older node"
              .formatted(version, SupportedVersions.LOCAL.formatPeerProtocols()));
    }
  }

  /** Decodes one preamble, and removes itself. */
  static final class Decoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
        throws ProtocolException {
      if (input.readableBytes() < BYTES) {
        return;
      }
      if (input.readableBytes() > BYTES || input.readInt() != MAGIC) {
        input.skipBytes(input.readableBytes());
        throw new ProtocolException("the other side does not speak the peer protocol");
      }
      output.add(new Preamble(input.readUnsignedShort(), input.readUnsignedByte()));
      context.pipeline().remove(this);
    }
  }
}
