package dev.tenure.core.session;

import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;

/**
 * The object, as its sessions see it. An offer returns false if the mailbox is full. Thread: the
 * shard.
 */
public interface SessionHandler {
  /** Checks a new attachment, and then calls {@link Session#open} or ends the session. */
  void handleAttached(Session session, SessionAttachment attachment);

  boolean offerSend(Session session, ClientFrame.Send send);

  boolean offerQuery(Session session, ClientFrame.Query query);

  boolean offerPlainMessage(Session session, PlainMessage message);

  /** A session that was opened has ended. */
  void handleEnded(Session session, SessionEnd cause);

  void handlePrincipalRefreshed(Session session);

  HostError createOverloadError();

  /** Returns the epoch of the name's last deletion. An import or a restore never lowers it. */
  long getDeletedEpoch();
}
