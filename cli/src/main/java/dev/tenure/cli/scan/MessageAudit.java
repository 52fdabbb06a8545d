package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.state.StateView;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compares the outboxes and inboxes of a cluster's bucket, to find an object whose head is missing
 * or older than a message that its counterpart has applied or removed.
 *
 * <p>Invariant: an object is read after its evidence, and is reported only if neither its owner's
 * log, a deletion, a declared loss nor a recovery can explain the difference.
 *
 * <p>Thread: any for {@link #addObject}.
 */
public final class MessageAudit {
  /** {@code isSuperseded} if the object has continued without its part of the message. */
  private record Defect(String description, boolean isSuperseded) {}

  /**
   * A record of {@code object} that presupposes an event of its counterpart.
   *
   * @param lastEpoch the counterpart's claims above this epoch followed the event
   */
  private record Evidence(ObjectId object, long lastEpoch) {}

  private final BucketSession session;
  private final MessageReader reader;
  private final Optional<ClusterIdentity> cluster;

  private final Map<ObjectKey, Map<MessageEvent, Evidence>> causesByObject =
      new ConcurrentHashMap<>();

  public MessageAudit(BucketSession session) {
    this.session = session;
    this.reader = new MessageReader(session);
    this.cluster = session.readClusterIdentity();
  }

  /** Notes the last message from and to each counterpart. */
  public void addObject(StoredObject object, StateView latest) {
    var state = new MessageState(object.head(), latest);
    ObjectId id = requireNonNull(object.head().id());
    state
        .getInbox()
        .forEach(
            (inboxKey, entry) ->
                addCause(
                    new Evidence(id, entry.order().epoch()),
                    new MessageEvent(
                        MessageEvent.Kind.APPLICATION,
                        inboxKey,
                        object.history().objectKey(),
                        entry.order())));
    if (state.hasUsedOutbox()) {
      var lastRemovals = new HashMap<ObjectKey, MessageReader.RecordedEvent>();
      reader.visitLaterEvents(
          object,
          Selection.getFirstPosition(object),
          recorded -> {
            if (recorded.event().kind() == MessageEvent.Kind.REMOVAL) {
              lastRemovals.put(recorded.event().target(), recorded);
            }
          });
      // A claim takes its epoch from the clock.
      lastRemovals
          .values()
          .forEach(
              removal -> addCause(new Evidence(id, removal.mark().timeMillis()), removal.event()));
    }
  }

  /**
   * Adds an error to {@code scan} for each object that lacks its part of a message. One that a node
   * has claimed since gets a warning: the node records such a loss, and the operator may have
   * cleared that record.
   */
  public void reportMissingCauses(ObjectScan scan, PrintWriter errorOutput) {
    Workers.runAll(
        causesByObject.keySet(),
        key ->
            findDefect(key)
                .ifPresent(
                    defect -> {
                      String name = session.readObjectName(key);
                      if (defect.isSuperseded()) {
                        errorOutput.println(
                            Output.escape(
                                "warning: %s has continued after a loss: %s"
                                    .formatted(name, defect.description())));
                      } else {
                        scan.addError(name, "is missing or out of date: " + defect.description());
                      }
                    }));
  }

  /** The other end of a message of another cluster need not have been imported. */
  private void addCause(Evidence evidence, MessageEvent event) {
    if (cluster.isPresent()
        && event.inboxKey().startsWith(SystemKeys.INBOX_PREFIX + cluster.get().clusterId())) {
      causesByObject
          .computeIfAbsent(event.getCounterpart(), _ -> new ConcurrentHashMap<>(1))
          .put(event.findCause().orElseThrow(), evidence);
    }
  }

  private Optional<Defect> findDefect(ObjectKey key) {
    try {
      return session.readObjectOrTombstone(key, this::findMissingCause);
    } catch (BucketSession.HistoryException e) {
      // The replay has reported the damage.
      return Optional.empty();
    }
  }

  private Optional<Defect> findMissingCause(StoredObject object) {
    MessageState latest = reader.readLatestState(object);
    return requireNonNull(causesByObject.get(object.history().objectKey())).entrySet().stream()
        .filter(
            cause ->
                !latest.mayInclude(cause.getKey())
                    && !latest.isDeleting()
                    && !explainsAbsence(object, cause.getKey()))
        .map(cause -> createDefect(object.head().claim(), cause.getKey(), cause.getValue()))
        .min(Comparator.comparing(Defect::isSuperseded));
  }

  private static Defect createDefect(Claim claim, MessageEvent cause, Evidence evidence) {
    return new Defect(
        cause.kind() == MessageEvent.Kind.SEND
            ? "it has not sent message %s, which %s has applied"
                .formatted(cause.order(), evidence.object())
            : "it has not applied message %s, which %s has delivered"
                .formatted(cause.order(), evidence.object()),
        claim.epoch() > evidence.lastEpoch());
  }

  private boolean explainsAbsence(StoredObject object, MessageEvent cause) {
    Claim claim = object.head().claim();
    if (cause.kind() == MessageEvent.Kind.SEND) {
      long epoch = cause.order().epoch();
      return (claim.owner() != null && (claim.epoch() == epoch || isHeirEpoch(object, epoch)))
          || claim.losses().stream().anyMatch(loss -> loss.epoch() >= epoch);
    }
    return claim.owner() != null
        || !claim.losses().isEmpty()
        || claim.baseEpoch() >= cluster.orElseThrow().firstEpoch();
  }

  /** An heir sends before it writes a head, and possibly before it uploads a record (R22). */
  private boolean isHeirEpoch(StoredObject object, long epoch) {
    String key = Lease.getKey(requireNonNull(object.head().owner()));
    return session
        .readKey(key, stored -> Lease.decode(key, stored))
        .map(Lease::getSuccession)
        .filter(succession -> !succession.heirs().isEmpty())
        .filter(succession -> Math.max(object.head().epoch() + 1, succession.epoch()) == epoch)
        .isPresent();
  }
}
