package dev.tenure.core.session.routing;

import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The gateway's side of {@link OutcomeSender}: it assembles large response bodies, which their
 * invocations have reserved.
 *
 * <p>Thread: the shard.
 */
final class BodyReceiver {
  private final LinkStream stream;
  private final Map<Long, ByteWriter> bodies = new LinkedHashMap<>();

  BodyReceiver(LinkStream stream) {
    this.stream = stream;
  }

  /** Answers an offer for an entry of {@code invocations}, which it removes if it declines. */
  void handleOffer(long id, int length, Map<Long, RoutedInvocation> invocations) {
    if (length < 0) {
      throw new MalformedDataException("a body has a negative length: " + length);
    }
    RoutedInvocation routed = invocations.get(id);
    if (routed == null) {
      sendDecision(id, false);
      return;
    }
    routed.reserveResponse(
        length,
        hasMemory -> {
          boolean isAccepted = hasMemory && invocations.containsKey(id);
          if (isAccepted) {
            bodies.put(id, new ByteWriter(length));
          } else {
            invocations.remove(id);
          }
          sendDecision(id, isAccepted);
        });
  }

  void handlePart(long id, ByteReader reader) {
    int length = reader.readLength();
    ByteWriter body = bodies.get(id);
    if (body == null || body.getBuffer().length - body.size() < length) {
      throw new MalformedDataException(
          "a body part was not offered: id=%d, length=%d".formatted(id, length));
    }
    body.writeRaw(reader.getBuffer(), reader.skip(length), length);
  }

  /** Passes on {@code outcome} with its body, which {@code callback} counts if it keeps it. */
  void finishBody(long id, InvocationResult outcome, Consumer<InvocationResult> callback) {
    ByteWriter body = bodies.remove(id);
    callback.accept(
        body != null && outcome instanceof InvocationResult.Answered answered
            ? LinkCodec.replaceBody(answered, body.getBuffer())
            : outcome);
  }

  void close() {
    bodies.clear();
  }

  private void sendDecision(long id, boolean isAccepted) {
    stream.beginMessage(GatewayMessage.BODY_DECISION, id).writeBoolean(isAccepted);
  }
}
