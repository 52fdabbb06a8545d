package dev.tenure.core.object.actor;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.AlarmWork;
import dev.tenure.core.object.turn.Effect;
import dev.tenure.core.object.turn.HostWork;
import dev.tenure.core.object.turn.HttpWork;
import dev.tenure.core.object.turn.OpenWork;
import dev.tenure.core.object.turn.SalvageWork;
import dev.tenure.core.object.turn.ScriptAlarmWork;
import dev.tenure.core.object.turn.ScriptCommitWork;
import dev.tenure.core.object.turn.SendWork;
import dev.tenure.core.object.turn.SocketWork;
import dev.tenure.core.object.turn.TurnOutput;
import dev.tenure.core.object.turn.Work;
import dev.tenure.core.session.ConnectionState;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionEnd;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.state.ClientWindow;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the turns' items for an object that is a script: the commits of its instance, and the
 * work of its mailbox. Work that is certain to reach its handler goes straight to the instance,
 * many at a time. Any other work runs alone, once every earlier event has had its first commit.
 *
 * <p>Invariant: an event without an applied commit has had no effect, because all output of an
 * instance passes the gate. Its work can therefore run again when the instance is lost.
 *
 * <p>Thread: the shard. It reads the state only between turns.
 */
final class ScriptPipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScriptPipeline.class);
  private static final int MAX_UNSTARTED_COUNT = 256;
  private static final long MAX_UNSTARTED_BYTES = 1 << 20;

  /** The commits that wait for the log may be this many times as large as a mailbox. */
  private static final int COMMIT_QUEUE_FACTOR = 4;

  /** After this many losses in a row without a commit, the events fail instead of running again. */
  private static final int MAX_LOSS_COUNT = 3;

  /** The most that a Send adds to its client's window, besides its connection's present state. */
  private static final int MAX_OUTCOME_BYTES = Limits.MAX_REPLY_BYTES + (21 << 10);

  /** As on Cloudflare, timers and I/O alone keep an instance for this long after its last event. */
  private static final long BACKGROUND_TIMEOUT_NANOS = Duration.ofSeconds(70).toNanos();

  private static final int SERVICE_RESTART = 1012;

  private final ActorHandle actor;
  private final ScriptHost host;
  private final Mailbox mailbox;
  private final ActorCounters counters;
  private final Runnable requestTurn;

  /** Outlasts the instances, as the sockets do. */
  private final Map<Session, Long> autoResponseMillis = new WeakHashMap<>();

  private @Nullable Generation generation;
  private int lossCount;

  /** An event, from its dispatch to its result. */
  private static final class Event {
    final Work work;
    final boolean isExclusive;
    boolean hasTakenCommit;
    boolean isStarted;

    Event(Work work, boolean isExclusive) {
      this.work = work;
      this.isExclusive = isExclusive;
    }

    /** Returns the work as it continues after its first commit. */
    Work createContinuation() {
      return work instanceof HttpWork request
          ? new HttpWork(request.exchange(), request.http(), true)
          : work;
    }
  }

  ScriptPipeline(
      ActorHandle actor,
      ScriptHost host,
      Mailbox mailbox,
      ActorCounters counters,
      Runnable requestTurn) {
    this.counters = counters;
    this.actor = actor;
    this.host = host;
    this.mailbox = mailbox;
    this.requestTurn = requestTurn;
  }

  /** Returns the items of the next turn, which may be none. */
  Work[] takeItems() {
    var items = new ArrayList<Work>();
    if (generation != null && generation.hasEnded()) {
      recover(generation);
    }
    if (generation != null && generation.unfinishedCommitCount > 0) {
      // The last turn ended early, and has put its remaining items in front of the mailbox.
      return mailbox.take(1, Long.MAX_VALUE);
    } else if (generation != null) {
      generation.takeCommits(items);
      generation.instance.reportStateSize(
          getState().getStorageByteSize(), getState().getEntryCount());
    }
    takeFromMailbox(items);
    return items.toArray(Work[]::new);
  }

  /** Sends the event of {@code work}, which a turn has suspended. */
  void dispatchExclusively(Work work, ScriptEvent event) {
    if (generation == null) {
      generation = new Generation();
    }
    generation.dispatch(new Event(work, true), event);
  }

  /** Tells the instance that {@code session} has a refreshed principal. */
  void updatePrincipal(Session session) {
    if (generation != null) {
      generation.instance.updatePrincipal(session.getConnectionId(), session.getPrincipal());
    }
  }

  boolean needsTurn() {
    return generation != null && (!generation.commits.isEmpty() || generation.loss != null);
  }

  /** Whether the object has work in progress in its instance. */
  boolean isBusy() {
    return generation != null && !generation.isIdle();
  }

  boolean hasStreams() {
    return host.hasStreams(actor.getOwned().getId());
  }

  long getQuarantineEndMillis() {
    return generation != null ? 0 : host.getQuarantineEndMillis(actor.getOwned().getId());
  }

  /** Drops the commits that have not applied. The next turn recovers. */
  void failInstance(String message) {
    if (generation != null) {
      generation.fail(message);
    }
  }

  /** Ends the instance of an object that hibernates or stops. */
  void close() {
    if (generation != null) {
      List<Event> events = generation.close();
      generation = null;
      events.stream().filter(event -> !event.isStarted).forEach(event -> event.work.cancel());
    }
  }

  private void takeFromMailbox(List<Work> items) {
    while (!mailbox.isEmpty() && items.size() < Work.MAX_COUNT_PER_TURN) {
      Generation current = generation;
      if (current != null && !current.acceptsEvents()) {
        return;
      }
      Work work = mailbox.getFirst();
      ScriptEvent event = current == null ? null : createDirectEvent(current, work);
      if (current != null && event != null) {
        current.dispatch(new Event(mailbox.removeFirst(), false), event);
      } else if (work instanceof HostWork.Marker || work instanceof HostWork.OutboxRemoval) {
        items.add(mailbox.removeFirst());
      } else if (current != null && (current.unstartedCount > 0 || !items.isEmpty())) {
        return;
      } else {
        takeExclusive(items);
        if (!items.isEmpty()) {
          return;
        }
      }
    }
  }

  private void takeExclusive(List<Work> items) {
    Work work = mailbox.getFirst();
    Generation current = generation;
    if (current != null && work instanceof SalvageWork) {
      // It may change keys that the instance has cached.
      current.fail("salvaged writes have arrived");
      return;
    }
    mailbox.removeFirst();
    if (work instanceof AlarmWork) {
      if (current == null || !current.isAlarmRunning()) {
        items.add(ScriptAlarmWork.FIRST);
      }
      return;
    }
    if (current != null
        && work instanceof SocketWork.Close(Session session, SessionEnd cause)
        && cause == SessionEnd.DETACHED
        && isOpen(session)) {
      // No handler runs for it, but the instance has to forget the socket.
      ConnectionState state = Objects.requireNonNull(actor.getConnections().findOpenState(session));
      var event = new ScriptEvent.Close(ScriptEvent.Socket.of(session, state), cause);
      current.dispatch(new Event(work, true), event);
      return;
    }
    items.add(work);
  }

  /** Returns the event of {@code work} if no check of a turn would keep it from its handler. */
  private @Nullable ScriptEvent createDirectEvent(Generation current, Work work) {
    if (getState().getSystemValue(LifecycleMarks.DELETED) != null || current.awaitsRestore()) {
      return null;
    }
    return switch (work) {
      case HttpWork request when request.http().idempotencyKey() == null ->
          new ScriptEvent.Http(request.http());
      case SocketWork.Plain(Session session, var message)
          when isOpen(session) || current.openingSessions.contains(session) ->
          new ScriptEvent.Plain(session.getConnectionId(), message);
      case OpenWork open when open.session().isPlain() -> createOpenEvent(open.session());
      case SocketWork.Close(Session session, SessionEnd cause) when session.isPlain() ->
          createCloseEvent(session, cause);
      case SocketWork.Query(Session session, var query) when isOpen(session) ->
          new ScriptEvent.Query(session.getConnectionId(), session.getPrincipal(), query.payload());
      case SendWork(Session session, var send) when current.isCertainToRun(session, send) ->
          new ScriptEvent.Send(session.getConnectionId(), session.getPrincipal(), send.payload());
      default -> null;
    };
  }

  /** Returns null if an earlier open of {@code session} has committed, which a turn reports. */
  private @Nullable ScriptEvent createOpenEvent(Session session) {
    if (new ConnectionMarks.Mark(session.getId(), true).isStored(getState())) {
      return null;
    }
    session.setConnection(session.getId(), null, actor.getOwned().getEpoch());
    return new ScriptEvent.Open(ScriptEvent.Socket.of(session, ConnectionState.INITIAL), false);
  }

  /** Returns null unless the open has committed, because no handler runs for a refused socket. */
  private @Nullable ScriptEvent createCloseEvent(Session session, SessionEnd cause) {
    ConnectionState state = actor.getConnections().findState(session);
    return state == null || cause == SessionEnd.DETACHED
        ? null
        : new ScriptEvent.Close(ScriptEvent.Socket.of(session, state), cause);
  }

  private boolean isOpen(Session session) {
    return actor.getConnections().findOpenState(session) != null;
  }

  private ObjectState getState() {
    return actor.getOwned().getState();
  }

  /** Returns the unfinished work of {@code lost} to the mailbox, for a new instance. */
  private void recover(Generation lost) {
    ScriptHost.Loss loss = lost.getLoss();
    List<Event> events = lost.close();
    generation = null;
    lossCount = events.isEmpty() ? 0 : lossCount + 1;
    boolean repeatsEvents = !loss.isOwnFailure() && lossCount <= MAX_LOSS_COUNT;
    // The cause may quote an exception, which only the log may show.
    String message = "%s was reset; see the node's log".formatted(actor.getOwned().getId());
    for (Event event : events.reversed()) {
      Work work = event.isStarted ? event.createContinuation() : event.work;
      mailbox.addFirst(
          repeatsEvents && !event.isStarted
              ? work
              : new ScriptCommitWork.Abandonment(work, message));
    }
    boolean closesSockets =
        lost.isBusy || loss.isOwnFailure() || (lost.hasFailed && !lost.hasRefusedEvent);
    if (closesSockets || lost.hasFailed) {
      LOGGER.warn("{} was reset: {}", actor.getOwned().getId(), loss.message());
      actor.recordEvent("script_reset");
    }
    if (closesSockets) {
      closePlainSockets();
    }
  }

  /** Their clients may depend on what the instance held in memory. */
  private void closePlainSockets() {
    for (Session session : actor.getConnections().getOpenStates().keySet()) {
      if (session.isPlain()) {
        actor.submitOutput(
            new Effect.Closing(
                session, () -> session.close(SERVICE_RESTART, "the object was reset")));
      }
    }
  }

  /** One instance, with its events and its commits. */
  private final class Generation implements ScriptHost.Listener {
    final ChargedQueue<ScriptCommit> commits =
        new ChargedQueue<>(actor.getMemory(), MemoryPurpose.OUTPUT, ScriptCommit::byteCount);

    /**
     * The plain sockets whose open has no commit. An instance that refuses one ignores its
     * messages.
     */
    final Set<Session> openingSessions = new HashSet<>();

    private final Map<Long, Event> events = new LinkedHashMap<>();
    private final Map<Session, Long> lastSendNumbers = new HashMap<>();
    private final AtomicBoolean isLost = new AtomicBoolean();
    private final ScriptHost.Instance instance;
    ScriptHost.@Nullable Loss loss;
    int unstartedCount;
    int unfinishedCommitCount;
    boolean isBusy;
    boolean hasFailed;

    /** Whether it has failed because of one event, whose sender alone has to learn of that. */
    boolean hasRefusedEvent;

    private long largestCommitBytes;
    private long lastEventNanos;
    private int lastFailureCount;
    private long unstartedBytes;
    private long lastEventId;
    private boolean hasExclusiveEvent;
    private boolean mayAwaitRestore = true;

    Generation() {
      var sockets = new ArrayList<ScriptEvent.Socket>();
      actor
          .getConnections()
          .getOpenStates()
          .forEach(
              (session, state) ->
                  sockets.add(
                      ScriptEvent.Socket.of(session, state)
                          .withAutoResponseMillis(autoResponseMillis.getOrDefault(session, 0L))));
      instance = host.activate(actor.getOwned().getId(), getState().snapshot(), sockets, this);
    }

    @Override
    public void handleCommit(ScriptCommit commit) {
      lastFailureCount = commit.countFailures();
      counters.handlerFailureTotal += lastFailureCount;
      // An instance exceeds its window by one commit, which may be a large response.
      largestCommitBytes = Math.max(commits.isEmpty() ? 0 : largestCommitBytes, commit.byteCount());
      if (commits.getByteCount() - largestCommitBytes
          > COMMIT_QUEUE_FACTOR * actor.getConfig().maxMailboxBytes()) {
        fail("it writes faster than the log commits");
      } else {
        commits.addLast(commit);
        requestTurn.run();
      }
    }

    @Override
    public void handleLoss(ScriptHost.Loss cause) {
      loss = cause;
      // A handler that has aborted the instance is counted by its last commit.
      if (cause.isOwnFailure() && lastFailureCount == 0) {
        counters.handlerFailureTotal++;
      }
      requestTurn.run();
    }

    @Override
    public boolean isIdle() {
      return events.isEmpty()
          && commits.isEmpty()
          && unfinishedCommitCount == 0
          && (!isBusy || hasBackgroundTimedOut());
    }

    @Override
    public ScriptHost.InstanceLimits getLimits() {
      return new ScriptHost.InstanceLimits(
          actor.getConfig().maxObjectStateBytes(),
          COMMIT_QUEUE_FACTOR / 2 * actor.getConfig().maxMailboxBytes());
    }

    private boolean hasBackgroundTimedOut() {
      return actor.getSessions().getCount() == 0
          && !actor.hasOpenResponses()
          && actor.getScheduler().getMonotonicNanos() - lastEventNanos > BACKGROUND_TIMEOUT_NANOS;
    }

    void fail(String message) {
      if (!hasFailed) {
        hasFailed = true;
        isLost.set(true);
        instance.discard();
        commits.close();
        handleLoss(new ScriptHost.Loss(message, false));
      }
    }

    boolean hasEnded() {
      return hasFailed || (loss != null && commits.isEmpty() && unfinishedCommitCount == 0);
    }

    ScriptHost.Loss getLoss() {
      return Objects.requireNonNull(loss);
    }

    boolean acceptsEvents() {
      return loss == null
          && !hasExclusiveEvent
          && unstartedCount < MAX_UNSTARTED_COUNT
          && unstartedBytes < MAX_UNSTARTED_BYTES;
    }

    /** A restore starts a new activation, so none follows once all are reported. */
    boolean awaitsRestore() {
      mayAwaitRestore = mayAwaitRestore && RestoreNotices.findOldest(getState()) != null;
      return mayAwaitRestore;
    }

    boolean isAlarmRunning() {
      return events.values().stream().anyMatch(event -> event.work instanceof ScriptAlarmWork);
    }

    /** Predicts the checks of {@link SendWork}, for the time when all events have committed. */
    boolean isCertainToRun(Session session, ClientFrame.Send send) {
      ConnectionState connection = actor.getConnections().findOpenState(session);
      ObjectState state = getState();
      ClientWindow window = state.getClient(session.getPrincipal().name(), session.getClientId());
      if (connection == null || window == null) {
        return false;
      }
      long lastNumber = lastSendNumbers.getOrDefault(session, window.getLastNumber());
      long outcomeBytes = MAX_OUTCOME_BYTES + connection.getByteCount();
      long maxAddedBytes = (lastNumber - window.getLastNumber()) * outcomeBytes;
      long tableBytes = state.getByteSize() - state.getStorageByteSize();
      return send.number() == lastNumber + 1
          && send.confirmedThrough() < send.number()
          && window.hasRoomFor(send.confirmedThrough(), maxAddedBytes)
          && tableBytes + unstartedCount * outcomeBytes <= actor.getConfig().maxObjectStateBytes();
    }

    void dispatch(Event event, ScriptEvent content) {
      events.put(++lastEventId, event);
      countUnstarted(event, 1);
      if (event.work instanceof SendWork(Session session, var send)) {
        lastSendNumbers.put(session, send.number());
      } else if (event.work instanceof OpenWork open && open.session().isPlain()) {
        openingSessions.add(open.session());
      }
      instance.sendEvent(lastEventId, content);
    }

    void takeCommits(List<Work> items) {
      long byteCount = 0;
      while (!commits.isEmpty()
          && items.size() < Work.MAX_COUNT_PER_TURN
          && byteCount < TurnOutput.MAX_BYTES) {
        ScriptCommit commit = commits.removeFirst();
        Event event = events.get(commit.eventId());
        Work cause = null;
        if (event != null) {
          cause = event.hasTakenCommit ? event.createContinuation() : event.work;
          event.hasTakenCommit = true;
        }
        items.add(new ScriptCommitWork(commit, cause, isLost, new Finished(commit, event)));
        unfinishedCommitCount++;
        byteCount += commit.byteCount();
      }
    }

    /** Ends the instance, and returns its unfinished events. */
    List<Event> close() {
      isLost.set(true);
      instance.discard();
      commits.close();
      actor.getMemory().addBytes(MemoryPurpose.MAILBOX, -unstartedBytes);
      return List.copyOf(events.values());
    }

    private void countUnstarted(Event event, int sign) {
      long byteCount = sign * event.work.getByteCount();
      unstartedCount += sign;
      unstartedBytes += byteCount;
      actor.getMemory().addBytes(MemoryPurpose.MAILBOX, byteCount);
      if (event.isExclusive) {
        hasExclusiveEvent = sign > 0;
      }
    }

    /** Follows a commit's record, so that the events agree with what has been logged. */
    private final class Finished implements ScriptCommitWork.Completion {
      private final ScriptCommit commit;
      private final @Nullable Event event;

      Finished(ScriptCommit commit, @Nullable Event event) {
        this.commit = commit;
        this.event = event;
      }

      @Override
      public void handleLogged(boolean isApplied) {
        unfinishedCommitCount--;
        // A refused commit may be the last work of a timer.
        isBusy = commit.isBusy() || (isBusy && !isApplied);
        hasRefusedEvent |= !isApplied && !hasFailed && event != null;
        if (event != null) {
          advanceEvent(event, isApplied);
        }
        if (!isApplied) {
          fail("the host has refused one of its transactions");
        }
      }

      @Override
      public void handleReleased() {
        if (commit.releaseSequence() > 0) {
          instance.reportReleased(commit.releaseSequence());
        }
      }

      private void advanceEvent(Event advanced, boolean isApplied) {
        lossCount = 0;
        if (!advanced.isStarted) {
          advanced.isStarted = true;
          countUnstarted(advanced, -1);
        }
        if (advanced.work instanceof SendWork(Session session, var send)) {
          lastSendNumbers.remove(session, send.number());
        } else if (advanced.work instanceof OpenWork open) {
          openingSessions.remove(open.session());
        } else if (commit.autoResponseMillis() != 0
            && advanced.work instanceof SocketWork.Plain plain) {
          autoResponseMillis.put(plain.session(), commit.autoResponseMillis());
        }
        boolean mayContinue =
            advanced.work instanceof HttpWork || advanced.work instanceof ScriptAlarmWork;
        if (!isApplied || !mayContinue || commit.result() != null) {
          events.remove(commit.eventId());
          if (isBusy) {
            lastEventNanos = actor.getScheduler().getMonotonicNanos();
          }
        }
      }
    }
  }
}
