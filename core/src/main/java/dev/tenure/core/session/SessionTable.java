package dev.tenure.core.session;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Exclusions;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one object, and the fan-out to them.
 *
 * <p>Invariant: every accepted {@code tenure.v1} session subscribes to the presence feed, whose
 * audience therefore also takes broadcasts and ephemeral frames.
 *
 * <p>Thread: the loop.
 */
public final class SessionTable {
  /** No connection has this id. */
  public static final long NO_CONNECTION = 0;

  private static final int MAX_CONNECTION_COUNT = 32_768;

  final SessionContext context;
  final ArrayDeque<SessionBacklog> catchUpQueue = new ArrayDeque<>(1);

  private final ObjectId objectId;
  private final SessionHandler handler;
  private final Subscriptions subscriptions;
  private final Feed presenceFeed;
  private final Map<Long, Session> sessions = new LinkedHashMap<>(2);
  private @Nullable Roster roster;
  private @Nullable EphemeralRelay ephemerals;
  private @Nullable Map<Session, SessionAttachment> waitingJoiners;
  private int plainCount;

  public SessionTable(
      SessionContext context, ObjectId objectId, ChangeHistory history, SessionHandler handler) {
    this.context = context;
    this.objectId = objectId;
    this.handler = handler;
    subscriptions = new Subscriptions(context, history);
    presenceFeed = new Feed(context, ServerFrameCodec.PRESENCE, 0, () -> {});
  }

  public Session attach(SessionAttachment attachment, SessionOutput output) {
    var session = new Session(this, handler, attachment, output);
    Session previous = sessions.get(session.getId());
    if (previous != null) {
      previous.detach();
    }
    sessions.put(session.getId(), session);
    plainCount += session.isPlain() ? 1 : 0;
    if (sessions.size() > MAX_CONNECTION_COUNT) {
      session.fail(
          HostError.of(
              ErrorCode.OVERLOADED,
              "%s has its limit of %d connections".formatted(objectId, MAX_CONNECTION_COUNT)));
    } else if (!tryDelayJoin(session, attachment)) {
      handler.handleAttached(session, attachment);
    }
    return session;
  }

  public void endAll(boolean isDeleted) {
    var error = HostError.of(ErrorCode.OBJECT_DELETED, objectId + " was deleted");
    for (Session session : List.copyOf(sessions.values())) {
      if (isDeleted) {
        session.fail(error);
      } else {
        session.detach();
      }
    }
  }

  /** Sends a message to every session but {@code excludedId}. */
  public void broadcast(byte[] payload, long excludedId) {
    if (plainCount > 0) {
      broadcast(payload, session -> session.getId() != excludedId);
      return;
    }
    EncodedFrame frame = EncodedFrame.encode(new ServerFrame.Message(payload));
    List<Subscription> behind = presenceFeed.listCursors();
    presenceFeed.audience.sendToAll(
        frame, new Exclusions(new long[] {excludedId}, new int[] {frame.length()}));
    for (Subscription cursor : behind) {
      if (cursor.session.getId() != excludedId) {
        cursor.session.backlog.sendShared(frame, behind.size());
      }
    }
  }

  public void broadcastToTag(byte[] payload, String tag) {
    broadcast(payload, session -> session.getState().tags().contains(tag));
  }

  /**
   * Tells every {@code tenure.v1} session that {@code subject} is present, or with null has left.
   */
  public void announcePresence(Session subject, byte @Nullable [] info) {
    if (info != null) {
      addToRoster(subject);
    }
    ServerFrame.Presence frame = Roster.createFrame(subject, info);
    presenceFeed.append(frame, frame.info().length, Position.START);
    presenceFeed.publish();
  }

  public Subscriptions getSubscriptions() {
    return subscriptions;
  }

  public int getCount() {
    return sessions.size();
  }

  void addToRoster(Session session) {
    if (!session.isEnded()) {
      if (roster == null) {
        roster = new Roster();
      }
      roster.put(session);
    }
  }

  void handleAccepted(Session session) {
    if (session.isPlain() || session.isEnded()) {
      return;
    }
    session.backlog.subscribeToPresence(presenceFeed);
    if (roster != null) {
      for (EncodedFrame page : roster.encodePages()) {
        if (presenceFeed.isCrowded()) {
          session.backlog.sendCached(page);
        } else {
          session.backlog.sendShared(page, 1);
        }
      }
    }
  }

  void handleStateApplied(Session session) {
    if (ephemerals != null) {
      ephemerals.queueHeldFrames(session);
    }
  }

  void remove(Session session) {
    sessions.remove(session.getId(), session);
    plainCount -= session.isPlain() ? 1 : 0;
    if (waitingJoiners != null) {
      waitingJoiners.remove(session);
    }
    hideFromJoiners(session);
  }

  /** Keeps the presence and the ephemeral frames of {@code session} from later sessions. */
  void hideFromJoiners(Session session) {
    if (roster != null) {
      roster.remove(session);
    }
    if (ephemerals != null) {
      ephemerals.removeSender(session);
    }
  }

  EphemeralRelay getEphemerals() {
    if (ephemerals == null) {
      ephemerals = new EphemeralRelay(presenceFeed.audience, context.scheduler);
    }
    return ephemerals;
  }

  long getEphemeralVersion() {
    return ephemerals == null ? 0 : ephemerals.getVersion();
  }

  /** A socket that resumes, is a standby or has unanswered writes never waits for other joiners. */
  private boolean tryDelayJoin(Session session, SessionAttachment attachment) {
    long delayNanos = subscriptions.getJoinDelayNanos();
    if (delayNanos <= 0
        || attachment.savedState() != null
        || attachment.hello() == null
        || attachment.hello().isStandby()
        || attachment.hello().resendAgeMillis() > 0) {
      return false;
    }
    if (waitingJoiners == null) {
      var joiners = new LinkedHashMap<Session, SessionAttachment>();
      waitingJoiners = joiners;
      context.scheduler.schedule(
          delayNanos,
          () -> {
            waitingJoiners = null;
            joiners.forEach(handler::handleAttached);
          });
    }
    waitingJoiners.put(session, attachment);
    return true;
  }

  private void broadcast(byte[] payload, Predicate<Session> filter) {
    List<Session> receivers =
        sessions.values().stream().filter(Session::isAccepted).filter(filter).toList();
    var message = new PlainMessage(payload, false);
    EncodedFrame frame = null;
    for (Session session : receivers) {
      if (session.isPlain()) {
        session.backlog.sendPlainMessage(message, receivers.size());
      } else {
        frame = frame != null ? frame : EncodedFrame.encode(new ServerFrame.Message(payload));
        session.backlog.sendShared(frame, receivers.size());
      }
    }
  }
}
