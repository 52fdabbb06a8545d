package dev.tenure.core.session;

import dev.tenure.api.ObjectId;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one object, and the fan-out to them.
 *
 * <p>Invariant: the accepted sessions are the readers of the object's feed, which carries its
 * Changes, presence, broadcasts and ephemeral frames.
 *
 * <p>Thread: the object's shard.
 */
public final class SessionTable {
  /** No connection has this id. */
  public static final long NO_CONNECTION = 0;

  private static final int MAX_CONNECTION_COUNT = 32_768;

  /** A larger roster is sent at its reader's pace, because it would count as a backlog. */
  private static final int MAX_UNPACED_BYTES = 1 << 20;

  final SessionContext context;

  final ObjectId objectId;

  /** Thread: the turns. */
  final AtomicLong openCount = new AtomicLong();

  final InterruptedSubscriptions interruptedSubscriptions;
  private final SessionHandler handler;
  private final Subscriptions subscriptions;
  private final FeedPublisher publisher;
  private final Map<Long, Session> sessions = new LinkedHashMap<>(2);
  private @Nullable Roster roster;

  private @Nullable Map<Session, SessionAttachment> waitingJoiners;

  public SessionTable(
      SessionContext context,
      ObjectId objectId,
      long feedId,
      ChangeHistory history,
      SessionHandler handler) {
    this.context = context;
    this.objectId = objectId;
    this.handler = handler;
    interruptedSubscriptions = new InterruptedSubscriptions(context.scheduler());
    publisher = new FeedPublisher(feedId);
    subscriptions = new Subscriptions(context, history, publisher);
  }

  public Session attach(SessionAttachment attachment, SessionOutput output, Relay relay) {
    var session = new Session(this, handler, attachment, output, relay);
    Session previous = sessions.get(session.getId());
    if (previous != null) {
      previous.detach();
    }
    sessions.put(session.getId(), session);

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
    if (isDeleted) {
      failAll(HostError.of(ErrorCode.OBJECT_DELETED, objectId + " was deleted"));
    } else {
      List.copyOf(sessions.values()).forEach(Session::detach);
    }
  }

  public void failAll(HostError error) {
    List.copyOf(sessions.values()).forEach(session -> session.fail(error));
  }

  /** Sends a message to every session but {@code excludedId}. */
  public void broadcast(byte[] payload, long excludedId) {
    publisher.publishFrame(encodeMessage(payload), excludedId);
  }

  /** Sends {@code frame}, a whole plain message, to every plain session but {@code excludedId}. */
  public void publishPlainFrame(EncodedFrame frame, long excludedId) {
    if (publisher.carriesPlainFrames()) {
      publisher.publishFrame(frame, excludedId);
      return;
    }
    var event = new SessionEvent.Frame(frame, true);
    for (Session session : sessions.values()) {
      if (session.isAccepted() && session.isPlain() && session.getId() != excludedId) {
        session.writer.sendEvent(event);
      }
    }
  }

  public void broadcastToTag(byte[] payload, String tag, long excludedId) {
    var framed = new SessionEvent.Frame(encodeMessage(payload), true);
    var plain =
        new SessionEvent.Frame(EncodedFrame.wrapPlain(new PlainMessage(payload, false)), true);
    for (Session session : sessions.values()) {
      if (session.isAccepted()
          && session.getId() != excludedId
          && session.getState().tags().contains(tag)) {
        session.writer.sendEvent(session.isPlain() ? plain : framed);
      }
    }
  }

  /**
   * Tells every {@code tenure.v1} session that {@code subject} is present, or with null has left.
   */
  public void announcePresence(Session subject, byte @Nullable [] info) {
    if (info != null) {
      addToRoster(subject);
    }
    publisher.publishFrame(EncodedFrame.encode(Roster.createFrame(subject, info)), NO_CONNECTION);
  }

  /**
   * Returns the socket that the client of {@code standby} uses. Unless {@code includesAllGateways},
   * another gateway must serve it, and be responsive.
   */
  public @Nullable Session findPredecessor(Session standby, boolean includesAllGateways) {
    return sessions.values().stream()
        .filter(
            session ->
                !session.isPlain()
                    && session.getClientId().equals(standby.getClientId())
                    && session.getPrincipal().name().equals(standby.getPrincipal().name())
                    && !session.isAwaitingActivation())
        .reduce((_, newer) -> newer)
        .filter(
            session ->
                includesAllGateways
                    || (session.relay.isResponsive()
                        && !session.relay.getProcessId().equals(standby.relay.getProcessId())))
        .orElse(null);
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
    publisher.addReader(session.relay, session.writer::sendEvent);
    if (roster != null && !session.isPlain()) {
      boolean isShared = publisher.getReaderCount() >= context.limits().crowdSize();
      List<SessionEvent.Frame> pages =
          roster.encodePages().stream()
              .map(page -> new SessionEvent.Frame(page, isShared))
              .toList();
      if (pages.stream().mapToLong(page -> page.frame().getLength()).sum() > MAX_UNPACED_BYTES) {
        session.writer.addTransfer(new RosterTransfer(pages));
      } else {
        pages.forEach(session.writer::sendEvent);
      }
    }
  }

  void removeReader(Session session) {
    publisher.removeReader(session.relay);
    subscriptions.removePrefixes(session.getState().prefixes());
  }

  void publishEphemeral(Session sender, ClientFrame.Ephemeral frame) {
    if (publisher.getReaderCount() > 1
        && sender.isAccepted()
        && sender.getState().isEphemeralAllowed()) {
      var relayed =
          new ServerFrame.EphemeralFrom(sender.getConnectionId(), frame.channel(), frame.payload());
      publisher.publishFrame(
          EncodedFrame.encode(relayed, frame.payload().length, 1), sender.getId());
    }
  }

  /** Nothing is relayed while a node of peer protocol 4 has one of the sockets. */
  void publishPlainEphemeral(Session sender, PlainMessage message) {
    if (publisher.getReaderCount() > 1 && publisher.carriesPlainFrames()) {
      publisher.publishFrame(EncodedFrame.wrapPlainEphemeral(message), sender.getId());
    }
  }

  void remove(Session session) {
    sessions.remove(session.getId(), session);

    if (waitingJoiners != null) {
      waitingJoiners.remove(session);
    }
    hideFromJoiners(session);
  }

  /** Keeps the presence of {@code session} from later sessions. */
  void hideFromJoiners(Session session) {
    if (roster != null) {
      roster.remove(session);
    }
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
      context
          .scheduler()
          .schedule(
              delayNanos,
              () -> {
                waitingJoiners = null;
                joiners.forEach(handler::handleAttached);
              });
    }
    waitingJoiners.put(session, attachment);
    return true;
  }

  private static EncodedFrame encodeMessage(byte[] payload) {
    return EncodedFrame.encode(new ServerFrame.Message(payload), payload.length, 0);
  }
}
