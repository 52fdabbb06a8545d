package dev.tenure.core.object.actor;

import dev.tenure.core.object.turn.SendWork;
import dev.tenure.core.object.turn.SocketWork;
import dev.tenure.core.session.ChangeHistory;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionEnd;
import dev.tenure.core.session.SessionHandler;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.function.Consumer;

/**
 * Turns the input of an object's sessions into items of its mailbox, and reads its history for
 * them. Thread: the shard.
 */
record SocketDispatcher(Actor actor) implements SessionHandler, ChangeHistory {
  @Override
  public void handleAttached(Session session, SessionAttachment attachment) {
    if (actor.isStopping()) {
      session.detach();
    } else {
      SessionOpener.open(actor, session, attachment);
    }
  }

  @Override
  public boolean offerSend(Session session, ClientFrame.Send send) {
    return actor.offer(new SendWork(session, send));
  }

  @Override
  public boolean offerQuery(Session session, ClientFrame.Query query) {
    return actor.offer(new SocketWork.Query(session, query));
  }

  @Override
  public boolean offerPlainMessage(Session session, PlainMessage message) {
    return actor.offer(new SocketWork.Plain(session, message));
  }

  @Override
  public void handleEnded(Session session, SessionEnd cause) {
    actor.enqueue(new SocketWork.Close(session, cause));
  }

  @Override
  public void handlePrincipalRefreshed(Session session) {
    actor.updateScriptPrincipal(session);
  }

  @Override
  public long getDeletedEpoch() {
    return actor.getOwned().getHead().erasureLimit().deletedEpoch();
  }

  @Override
  public HostError createOverloadError() {
    return actor.createOverloadError();
  }

  @Override
  public long estimateBytesAfter(long sequence) {
    return actor.getOwned().getHistory().interpolateBytesAfter(sequence);
  }

  @Override
  public boolean isLocalAfter(long sequence) {
    return actor.getOwned().getHistory().isLocalAfter(sequence);
  }

  @Override
  public long getSupersededBytes() {
    return actor.getOwned().getMemory().getSupersededBytes();
  }

  @Override
  public void readRecords(long afterSequence, long maxBytes, Consumer<List<WriteRecord>> callback) {
    actor
        .getOwned()
        .getHistoryReader()
        .readRecords(
            afterSequence,
            maxBytes,
            result ->
                callback.accept(
                    result
                                instanceof
                                HistoryResult.Success<List<WriteRecord>>(List<WriteRecord> records)
                            && records.stream().noneMatch(SocketDispatcher::isPartOfCopyOrRestore)
                        ? records
                        : List.of()));
  }

  /** A subscriber that has missed such a record gets the state instead. */
  private static boolean isPartOfCopyOrRestore(WriteRecord record) {
    return CopyMarks.getRole(record) != CopyMarks.Role.NONE
        || RestoreMarks.leavesPartialRestore(record)
        || record.operations().stream().anyMatch(RestoreNotices::isAddition);
  }
}
