package dev.tenure.core.session.routing;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the outcomes of invocations over a link. A large response body waits until the gateway has
 * reserved its memory. It then goes in pieces and only while the link is nearly empty, so that it
 * neither exceeds a peer frame nor delays confirmations.
 *
 * <p>Thread: the shard.
 */
final class OutcomeSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeSender.class);
  private static final int MAX_SEGMENTS_IN_BACKLOG = 4;

  private static final class Transfer {
    final long id;
    final InvocationResult.Answered answered;
    int sentBytes;

    Transfer(long id, InvocationResult.Answered answered) {
      this.id = id;
      this.answered = answered;
    }

    long getHeapBytes() {
      return MemoryBudget.getArrayBytes(answered.body().length);
    }
  }

  private final LinkStream stream;
  private final LinkBodies streamedBodies;
  private final ChargedQueue<Transfer> offers;
  private final ChargedQueue<Transfer> transfers;

  OutcomeSender(LinkStream stream, LinkBodies streamedBodies, MemoryAccount memory) {
    this.streamedBodies = streamedBodies;
    this.stream = stream;
    offers = new ChargedQueue<>(memory, MemoryPurpose.OUTPUT, Transfer::getHeapBytes);
    transfers = new ChargedQueue<>(memory, MemoryPurpose.OUTPUT, Transfer::getHeapBytes);
  }

  void send(long id, InvocationResult outcome) {
    if (outcome.findStream() == null) {
      streamedBodies.endRequest(id);
    }
    if (!(outcome instanceof InvocationResult.Answered answered)
        || answered.body().length <= stream.getSegmentBytes()) {
      writeOutcome(id, outcome);
    } else {
      offers.addLast(new Transfer(id, answered));
      stream.beginMessage(OwnerMessage.BODY_OFFER, id).writeInt(answered.body().length);
    }
  }

  /** A gateway that declines has answered its client itself. */
  void handleDecision(long id, boolean isAccepted) {
    Transfer transfer = offers.removeFirstMatch(offer -> offer.id == id);
    if (transfer != null && isAccepted) {
      transfers.addLast(transfer);
    }
  }

  void close() {
    offers.close();
    transfers.close();
  }

  /** Continues the transfers in turn, as far as the link's backlog allows. */
  void sendBodyParts() {
    int partBytes = stream.getSegmentBytes();
    while (!transfers.isEmpty()
        && stream.getBacklogBytes() < (long) MAX_SEGMENTS_IN_BACKLOG * partBytes) {
      Transfer transfer = transfers.removeFirst();
      byte[] body = transfer.answered.body();
      int length = Math.min(partBytes, body.length - transfer.sentBytes);
      stream
          .beginMessage(OwnerMessage.BODY_PART, transfer.id)
          .writeVarint(length)
          .writeRaw(body, transfer.sentBytes, length);
      transfer.sentBytes += length;
      if (transfer.sentBytes < body.length) {
        transfers.addLast(transfer);
      } else {
        writeOutcome(transfer.id, LinkCodec.replaceBody(transfer.answered, new byte[0]));
      }
    }
  }

  private void writeOutcome(long id, InvocationResult outcome) {
    BodyStream body = outcome.findStream();
    ByteWriter writer =
        stream.beginMessage(
            body == null ? OwnerMessage.OUTCOME : OwnerMessage.STREAMED_OUTCOME, id);
    try {
      LinkCodec.writeOutcome(writer, outcome);
      if (body != null) {
        writer.writeLong(body.getLength());
        streamedBodies.addSender(id, body);
      }
    } catch (RuntimeException e) {
      stream.discardMessage();
      var error = HostError.of(ErrorCode.INTERNAL_ERROR, "the owner cannot encode an outcome");
      LOGGER.error(error.message(), e);
      outcome.discard();
      send(id, new InvocationResult.Failed(error, null));
    }
  }
}
