package dev.tenure.core.session.routing;

import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Carries streamed bodies over one end of a link. A gateway sends requests' bodies and receives
 * responses', and an owner does the opposite. A body has the id of its invocation.
 *
 * <p>Invariants: a sender opens its stream at the first credit, and never exceeds its credit, so a
 * slow reader does not fill the link. Senders take turns while the link is nearly empty, so they do
 * not delay confirmations.
 *
 * <p>Thread: the shard.
 */
final class LinkBodies {
  private static final int MAX_SEGMENTS_IN_BACKLOG = 4;
  private static final Kind[] KINDS = Kind.values();

  /** Follows the id of a STREAM message. The ordinal is on the wire. */
  private enum Kind {
    DATA,
    END,
    FAILURE,
    /** From the receiver, like CANCEL. */
    CREDIT,
    CANCEL
  }

  private static final class Sender {
    final long id;
    final BodyStream source;
    long creditBytes;
    boolean isOpened;

    Sender(long id, BodyStream source) {
      this.id = id;
      this.source = source;
    }
  }

  private final RoutingContext context;
  private final LinkStream link;
  private final Map<Long, Sender> senders = new LinkedHashMap<>();
  private final Map<Long, BodyStream> receivers = new LinkedHashMap<>();

  /** The senders that may have a part to send, in the order of their turns. */
  private final LinkedHashSet<Sender> readySenders = new LinkedHashSet<>();

  private boolean isClosed;

  LinkBodies(RoutingContext context, LinkStream link) {
    this.context = context;
    this.link = link;
  }

  /** Sends {@code source} once the other end, which is told of it separately, reads it. */
  void addSender(long id, BodyStream source) {
    if (isClosed) {
      source.abort("the connection between two nodes has ended");
      return;
    }
    var sender = new Sender(id, source);
    senders.put(id, sender);
    source.whenFinished(() -> context.scheduler.execute(() -> handleSourceFinished(sender)));
  }

  /** Returns the body that the other end sends as {@code id}. */
  BodyStream addReceiver(long id, long length) {
    if (length < BodyStream.UNKNOWN_LENGTH) {
      throw new MalformedDataException("a body has a negative length: " + length);
    }
    var producer =
        new BodyStream.Producer() {
          @Override
          public void handleCredit(int byteCount) {
            context.scheduler.execute(
                () -> {
                  if (receivers.containsKey(id)) {
                    beginMessage(Kind.CREDIT, id).writeInt(byteCount);
                  }
                });
          }

          @Override
          public void handleCancel(String reason) {
            context.scheduler.execute(
                () -> {
                  if (receivers.remove(id) != null) {
                    beginMessage(Kind.CANCEL, id).writeString(reason);
                  }
                });
          }
        };
    MemoryPurpose purpose = link.isGateway() ? MemoryPurpose.RESPONSE : MemoryPurpose.UPLOAD;
    var body = new BodyStream(context.memory.getBudget(), purpose, length, producer);
    receivers.put(id, body);
    return body;
  }

  /**
   * Ends the request body of an attempt that is over, as the other end does by itself. An unopened
   * source is left for the next attempt.
   */
  void endRequest(long id) {
    Sender sender = link.isGateway() ? senders.remove(id) : null;
    BodyStream received = link.isGateway() ? null : receivers.remove(id);
    if (sender != null && sender.isOpened) {
      sender.source.abort(BodyStream.REQUEST_ENDED);
    } else if (received != null) {
      received.abort(BodyStream.REQUEST_ENDED);
    }
  }

  /** Handles a STREAM message. One for a body that has ended here is ignored. */
  void handleMessage(long id, ByteReader reader) {
    switch (reader.readEnum(KINDS)) {
      case DATA -> {
        byte[] chunk = reader.readBytes();
        BodyStream body = receivers.get(id);
        if (body != null) {
          body.write(chunk);
        }
      }
      case END -> {
        BodyStream body = receivers.remove(id);
        if (body != null) {
          body.end();
        }
      }
      case FAILURE -> {
        String reason = reader.readString();
        BodyStream body = receivers.remove(id);
        if (body != null) {
          body.fail(reason);
        }
      }
      case CREDIT -> handleCredit(id, reader.readInt());
      case CANCEL -> {
        String reason = reader.readString();
        Sender sender = senders.remove(id);
        if (sender != null) {
          sender.source.abort(reason);
        }
      }
    }
  }

  private void handleCredit(long id, int byteCount) {
    if (byteCount <= 0) {
      throw new MalformedDataException("a credit must be positive, got " + byteCount);
    }
    Sender sender = senders.get(id);
    if (sender == null) {
      return;
    }
    sender.isOpened =
        sender.isOpened
            || sender.source.tryOpen(() -> context.scheduler.execute(() -> resume(sender)));
    if (sender.isOpened) {
      sender.creditBytes += byteCount;
      readySenders.add(sender);
    } else {
      sender.source.abort("an earlier attempt has read the body");
    }
  }

  private void resume(Sender sender) {
    readySenders.add(sender);
    sendParts();
  }

  /** Reports an abort, also that of a source which is not being read. */
  private void handleSourceFinished(Sender sender) {
    if (senders.remove(sender.id, sender)) {
      String reason = sender.source.findFailure();
      beginMessage(Kind.FAILURE, sender.id)
          .writeString(Objects.requireNonNullElse(reason, "another attempt has read the body"));
    }
  }

  /** Continues the senders in turn, as far as the link's backlog allows. */
  void sendParts() {
    int partBytes = link.getSegmentBytes();
    while (!readySenders.isEmpty()
        && link.getBacklogBytes() < (long) MAX_SEGMENTS_IN_BACKLOG * partBytes) {
      Sender sender = readySenders.removeFirst();
      if (sender.equals(senders.get(sender.id))) {
        sendPart(sender, (int) Math.min(partBytes, sender.creditBytes));
      }
    }
  }

  private void sendPart(Sender sender, int maxBytes) {
    switch (sender.source.read(maxBytes)) {
      case null -> {}
      case BodyStream.Data(byte[] bytes, int offset, int length) -> {
        beginMessage(Kind.DATA, sender.id).writeVarint(length).writeRaw(bytes, offset, length);
        sender.creditBytes -= length;
        readySenders.add(sender);
      }
      case BodyStream.End _ -> {
        senders.remove(sender.id);
        beginMessage(Kind.END, sender.id);
      }
      case BodyStream.Failure _ -> handleSourceFinished(sender);
    }
  }

  private ByteWriter beginMessage(Kind kind, long id) {
    return link.beginMessage(link.isGateway() ? GatewayMessage.STREAM : OwnerMessage.STREAM, id)
        .writeEnum(kind);
  }

  boolean isEmpty() {
    return senders.isEmpty() && receivers.isEmpty();
  }

  /** Fails every body. The unopened sources of a gateway are left for the next attempt. */
  void close(String reason) {
    isClosed = true;
    List<Sender> closedSenders = List.copyOf(senders.values());
    List<BodyStream> closedReceivers = List.copyOf(receivers.values());
    senders.clear();
    receivers.clear();
    readySenders.clear();
    closedSenders.stream()
        .filter(sender -> sender.isOpened || !link.isGateway())
        .forEach(sender -> sender.source.abort(reason));
    closedReceivers.forEach(body -> body.fail(reason));
  }
}
