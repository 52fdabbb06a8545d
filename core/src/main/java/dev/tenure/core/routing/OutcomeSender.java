package dev.tenure.core.routing;

import dev.tenure.core.endpoint.Invocation;
import dev.tenure.core.endpoint.InvocationResult;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Sends the outcomes of invocations over a link. A large response body goes in pieces and only
 * while the link is nearly empty, so that it neither exceeds a peer frame nor delays confirmations.
 *
 * <p>Thread: the loop.
 */
final class OutcomeSender {
  private static final int MAX_SEGMENTS_IN_BACKLOG = 4;
  private static final long MAX_PENDING_BODY_BYTES = 256L << 20;

  private static final class Transfer {
    final long id;
    final InvocationResult.Answered answered;
    int sentBytes;

    Transfer(long id, InvocationResult.Answered answered) {
      this.id = id;
      this.answered = answered;
    }
  }

  private final LinkStream stream;
  private final Deque<Transfer> transfers = new ArrayDeque<>();
  private long pendingBodyBytes;

  OutcomeSender(LinkStream stream) {
    this.stream = stream;
  }

  void send(long id, Invocation invocation, InvocationResult outcome) {
    if (!(outcome instanceof InvocationResult.Answered answered)
        || answered.body().length <= stream.getSegmentBytes()) {
      writeOutcome(id, outcome);
    } else if (pendingBodyBytes < MAX_PENDING_BODY_BYTES) {
      pendingBodyBytes += answered.body().length;
      transfers.addLast(new Transfer(id, answered));
      sendBodyParts();
    } else {
      boolean isRead = invocation instanceof Invocation.Http http && http.isReadOnly();
      HostError error =
          HostError.of(
              isRead ? ErrorCode.OVERLOADED : ErrorCode.OUTCOME_UNKNOWN,
              "the owner has too many large responses in progress");
      writeOutcome(id, new InvocationResult.Failed(error, answered.position()));
    }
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
          .writeInt(body.length)
          .writeVarint(length)
          .writeRaw(body, transfer.sentBytes, length);
      transfer.sentBytes += length;
      if (transfer.sentBytes < body.length) {
        transfers.addLast(transfer);
      } else {
        pendingBodyBytes -= body.length;
        writeOutcome(transfer.id, LinkCodec.replaceBody(transfer.answered, new byte[0]));
      }
    }
  }

  private void writeOutcome(long id, InvocationResult outcome) {
    LinkCodec.writeOutcome(stream.beginMessage(OwnerMessage.OUTCOME, id), outcome);
  }
}
