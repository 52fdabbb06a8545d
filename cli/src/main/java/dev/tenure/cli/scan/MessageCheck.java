package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.CutContent.Dependency;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.LossEntry;
import dev.tenure.node.s3.StoreClock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lowers the positions of a cut that cannot grow, because it is of a given time or a log is not in
 * the bucket, until it has the cause of each of its {@link MessageEvent}s.
 *
 * <p>Invariant: a record is removed, with its successors, only if its cause is a later record of
 * the counterpart or can still be in the counterpart's log.
 *
 * <p>Thread: one thread makes one call.
 */
final class MessageCheck {
  static final String ERASURE_DEFECT =
      "%s was purged or deleted before its messages were checked, so one may be lost or repeated";

  /** Each node's clock is within the tolerance of the store's, unless its check is disabled. */
  static final long MAX_SKEW_MILLIS = 2 * StoreClock.TOLERANCE_MILLIS;

  private static final String CHECK_LABEL = "check messages";
  private static final String DAMAGE_DEFECT =
      "%s has a damaged history, so its messages were not checked and one may be lost or repeated";
  private static final String UNDECIDED_DEFECT =
      "%s has delivered a message that its target lacks, which is lost unless a deletion or a declared loss has removed it";

  private final BucketSession session;
  private final long firstEpoch;
  private final boolean keepsDeletedInboxes;
  private final ObjectScan scan;
  private final MessageReader reader;
  private final CutContent content;
  private final EarlierMessages earlier;
  private final HistoryPoint.AtTime point;
  private final Map<ObjectKey, Set<Dependency>> dependenciesByCounterpart =
      new ConcurrentHashMap<>();
  private final Map<ObjectKey, Selection> loweredSelections = new ConcurrentHashMap<>();
  private final Map<ObjectKey, Optional<MessageState>> senderStates = new ConcurrentHashMap<>();
  private final Set<ObjectKey> uncheckedKeys = ConcurrentHashMap.newKeySet();
  private final Set<ObjectKey> undecidedKeys = ConcurrentHashMap.newKeySet();
  private final Set<ObjectKey> damagedKeys = ConcurrentHashMap.newKeySet();

  MessageCheck(
      BucketSession session,
      ObjectScan scan,
      MessageReader reader,
      CutContent content,
      EarlierMessages earlier,
      HistoryPoint.AtTime point) {
    this.session = session;
    this.firstEpoch = session.readFirstEpoch();
    this.keepsDeletedInboxes = new DeletedInboxes(session).isEnabled();
    this.scan = scan;
    this.reader = reader;
    this.content = content;
    this.earlier = earlier;
    this.point = point;
  }

  /** Visits the lowered objects again, and describes those whose messages may not be exact. */
  List<String> lowerPositions(String label) {
    content.drainDependencies().values().forEach(list -> list.forEach(this::addDependency));
    Set<ObjectKey> pendingKeys = new HashSet<>(dependenciesByCounterpart.keySet());
    pendingKeys.addAll(earlier.getCounterparts());
    while (!pendingKeys.isEmpty()) {
      pendingKeys.removeIf(key -> !content.isCovered(key));
      addEarlierDependencies(pendingKeys);
      pendingKeys.retainAll(dependenciesByCounterpart.keySet());
      var violations = new ConcurrentLinkedQueue<Dependency>();
      scan.visitKeys(
          pendingKeys,
          CHECK_LABEL,
          key -> violations.addAll(content.readObject(key, this::findViolations)));
      pendingKeys = new HashSet<>();
      for (Dependency violation : violations) {
        ObjectKey key = violation.dependent();
        Selection selected = getSelection(key);
        Position previous = violation.previous();
        if (previous.sequence() == 0 && earlier.findPurgedState(key).isPresent()) {
          uncheckedKeys.add(key);
        } else if (previous.sequence() < selected.position().sequence()) {
          loweredSelections.put(
              key, new Selection(previous, selected.deletedEpoch(), previous.epoch()));
          pendingKeys.add(key);
        }
      }
    }
    if (earlier.hasPurgedSender() || earlier.hasPossibleDeletion()) {
      // A target may have been written or created between its visit and the sender's.
      if (content.getNamedKeys().isEmpty()) {
        scan.visit(List.of(), CHECK_LABEL, this::checkErasedSenders);
      } else {
        scan.visitKeys(content.getNamedKeys(), CHECK_LABEL, this::checkErasedSenders);
      }
    }
    scan.visitKeys(
        loweredSelections.keySet(),
        label,
        key -> {
          Selection lowered = getSelection(key);
          content.visitObject(key, _ -> lowered, lowered::findRetainedSuccessor);
        });
    content
        .drainErasedObjects()
        .forEach(
            (key, erased) -> {
              if (erased.isDeleted()
                  || erased.state().hasUsedOutbox()
                  || !erased.state().getInbox().isEmpty()) {
                uncheckedKeys.add(key);
              }
            });
    damagedKeys.addAll(earlier.getDamagedKeys());
    return Stream.of(
            describeObjects(uncheckedKeys, ERASURE_DEFECT),
            describeObjects(undecidedKeys, UNDECIDED_DEFECT),
            describeObjects(damagedKeys, DAMAGE_DEFECT))
        .flatMap(List::stream)
        .sorted()
        .toList();
  }

  private List<String> describeObjects(Set<ObjectKey> keys, String format) {
    return keys.stream().map(session::readObjectName).map(format::formatted).toList();
  }

  private Selection getSelection(ObjectKey key) {
    return loweredSelections.getOrDefault(key, content.getSelection(key));
  }

  private void addDependency(Dependency dependency) {
    dependenciesByCounterpart
        .computeIfAbsent(dependency.getCounterpart(), _ -> ConcurrentHashMap.newKeySet())
        .add(dependency);
  }

  /** Adds those of {@link EarlierMessages} that the selections of {@code counterpartKeys} lack. */
  private void addEarlierDependencies(Set<ObjectKey> counterpartKeys) {
    var statesByDependent = new ConcurrentHashMap<ObjectKey, Map<ObjectKey, MessageState>>();
    scan.visitKeys(
        counterpartKeys.stream().filter(this::mayLackEarlierCause).toList(),
        CHECK_LABEL,
        key ->
            content
                .readObject(key, this::readIncompleteState)
                .ifPresent(
                    state ->
                        earlier.getCauses(key).stream()
                            .filter(highest -> !state.includes(highest.cause()))
                            .forEach(
                                highest ->
                                    statesByDependent
                                        .computeIfAbsent(
                                            highest.dependent(), _ -> new ConcurrentHashMap<>())
                                        .put(key, state))));
    statesByDependent.keySet().removeIf(key -> !content.isCovered(key));
    scan.visitKeys(
        statesByDependent.keySet(),
        CHECK_LABEL,
        key ->
            content
                .readObject(
                    key,
                    object ->
                        readEarlierDependencies(object, requireNonNull(statesByDependent.get(key))))
                .forEach(this::addDependency));
  }

  private boolean mayLackEarlierCause(ObjectKey key) {
    Optional<MessageState> selected =
        loweredSelections.containsKey(key)
            ? Optional.empty()
            : content.findState(key).or(() -> earlier.findState(key));
    return earlier.getCauses(key).stream()
        .anyMatch(highest -> selected.filter(state -> state.includes(highest.cause())).isEmpty());
  }

  /** Reads the selected state, if records can follow it. */
  private Optional<MessageState> readIncompleteState(StoredObject object) {
    ObjectKey key = object.history().objectKey();
    Selection selected = getSelection(key);
    if (object.isComplete()
        && object.history().getLast().sequence() == selected.position().sequence()) {
      return Optional.empty();
    }
    if (selected.isErasedIn(object)) {
      uncheckedKeys.add(key);
      return Optional.empty();
    }
    return Optional.of(reader.readState(object, selected.position()));
  }

  private List<Dependency> readEarlierDependencies(
      StoredObject object, Map<ObjectKey, MessageState> counterpartStates) {
    if (earlier.isErased(object)) {
      uncheckedKeys.add(object.history().objectKey());
      return List.of();
    }
    return earlier.readDependencies(
        object,
        event -> {
          MessageState state = counterpartStates.get(event.getCounterpart());
          return state != null && !state.includes(event.findCause().orElseThrow());
        });
  }

  private void checkErasedSenders(ObjectKey targetKey) {
    if (!content.isCovered(targetKey)) {
      return;
    }
    try {
      uncheckedKeys.addAll(session.readObjectOrTombstone(targetKey, this::findErasedSenders));
    } catch (BucketSession.HistoryException e) {
      damagedKeys.add(targetKey);
    }
  }

  /**
   * Finds the senders that have erased the removal of a message whose application is not selected.
   */
  private Set<ObjectKey> findErasedSenders(StoredObject target) {
    Selection selected = getSelection(target.history().objectKey());
    var senderKeys = new HashSet<ObjectKey>();
    if (selected.position().sequence() < target.history().getLast().sequence()
        && !selected.isErasedIn(target)
        && !reader.readLatestState(target).getInbox().isEmpty()) {
      reader.visitLaterEvents(
          target,
          selected.position(),
          later -> {
            MessageEvent event = later.event();
            if (event.kind() == MessageEvent.Kind.APPLICATION
                && (isRemovalPurged(event) || isSendDeleted(event))) {
              senderKeys.add(event.getCounterpart());
            }
          });
    }
    return senderKeys;
  }

  private boolean isRemovalPurged(MessageEvent application) {
    return earlier
        .findPurgedState(application.getCounterpart())
        .filter(sender -> sender.isRemoved(application.order()))
        .isPresent();
  }

  /**
   * Whether a deletion has erased a send that may belong to the cut. A tombstone has no stamps, so
   * only the epoch of the send, which is the time of a claim, can show that it follows the cut. An
   * import or a recovery may have put the message into the outbox again.
   */
  private boolean isSendDeleted(MessageEvent application) {
    ObjectKey senderKey = application.getCounterpart();
    Position order = application.order();
    long deletedEpoch = getSelection(senderKey).deletedEpoch();
    return content.findVisited(senderKey).isPresent()
        && deletedEpoch >= order.epoch()
        && order.epoch() - MAX_SKEW_MILLIS <= point.timeMillis()
        && content
            .findState(senderKey)
            .or(() -> earlier.findState(senderKey))
            .or(() -> readSenderState(senderKey))
            .filter(sender -> !sender.isRemoved(order))
            .isEmpty();
  }

  /** The records of an import are no events, so a visit keeps no state for them. */
  private Optional<MessageState> readSenderState(ObjectKey key) {
    Selection selected = getSelection(key);
    if (selected.position().sequence() == 0) {
      return Optional.empty();
    }
    return senderStates.computeIfAbsent(
        key,
        _ ->
            session.readObjectOrTombstone(
                key,
                sender ->
                    selected.isErasedIn(sender)
                        ? Optional.empty()
                        : Optional.of(reader.readState(sender, selected.position()))));
  }

  private List<Dependency> findViolations(StoredObject counterpart) {
    ObjectKey key = counterpart.history().objectKey();
    Selection selected = getSelection(key);
    var violations = new ArrayList<>(requireNonNull(dependenciesByCounterpart.get(key)));
    if (!loweredSelections.containsKey(key)) {
      violations.removeIf(dependency -> content.isKnownToInclude(key, dependency.cause()));
    }
    if (violations.isEmpty()) {
      return violations;
    }
    if (selected.isErasedIn(counterpart)) {
      uncheckedKeys.add(key);
      return List.of();
    }
    violations.removeIf(
        dependency ->
            dependency.receipt() != null
                && !counterpart.hasWriteAfter(
                    selected.position().sequence(), dependency.receipt()));
    Set<MessageEvent> unseenCauses =
        violations.stream()
            .filter(dependency -> dependency.receipt() == null)
            .map(Dependency::cause)
            .collect(Collectors.toCollection(HashSet::new));
    if (!unseenCauses.isEmpty()) {
      reader.visitLaterEvents(
          counterpart, selected.position(), later -> unseenCauses.remove(later.event()));
    }
    if (!unseenCauses.isEmpty()) {
      MessageState latest = reader.readLatestState(counterpart);
      violations.removeIf(
          dependency ->
              unseenCauses.contains(dependency.cause())
                  && !mayBeInLog(dependency, counterpart, latest));
    }
    return violations;
  }

  /**
   * Whether the cause can follow the {@code latest} state in the log of the counterpart's owner.
   * One that a deletion or a loss has removed cannot, and is no fault of the cut. A removal by an
   * earlier release has no receipt. If nothing else tells which came first, the time of the claim
   * does, which is its epoch, and the sender is reported.
   */
  private boolean mayBeInLog(Dependency dependency, StoredObject counterpart, MessageState latest) {
    MessageEvent cause = dependency.cause();
    long epoch = counterpart.head().epoch();
    if (counterpart.isComplete() || latest.isDeleting() || latest.includes(cause)) {
      return false;
    }
    if (cause.kind() == MessageEvent.Kind.SEND) {
      return counterpart.mayHaveUnreadWrites(cause.order().epoch());
    }
    if (dependency.timeMillis() >= epoch
        || (!latest.mayInclude(cause) && hasWholeInbox(counterpart.head(), latest, dependency))) {
      return true;
    }
    undecidedKeys.add(dependency.dependent());
    return false;
  }

  /**
   * Whether the {@code latest} state of the target would show an application in an earlier epoch.
   */
  private boolean hasWholeInbox(Head head, MessageState latest, Dependency dependency) {
    Claim claim = head.claim();
    long lostEpoch = claim.losses().stream().mapToLong(LossEntry::epoch).max().orElse(0);
    InboxEntry previous = latest.getInbox().get(dependency.cause().inboxKey());
    if (previous != null
        && previous.receiverEpoch()
            > Math.max(Math.max(lostEpoch, claim.baseEpoch()), firstEpoch - 1)) {
      return true;
    }
    // An older deletion may precede the format in which a tombstone keeps its inbox.
    boolean hasDeletedInbox =
        keepsDeletedInboxes
            && !head.manifest().startsAtImport()
            && dependency.timeMillis() >= claim.epoch() - MAX_SKEW_MILLIS;
    return lostEpoch < firstEpoch
        && dependency.cause().order().epoch() >= firstEpoch
        && (claim.baseEpoch() < firstEpoch || hasDeletedInbox);
  }
}
