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
import dev.tenure.node.clock.StoreClock;
import dev.tenure.wire.FormatVersion;
import java.util.HashMap;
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
 * Lowers the positions of a cut until it has the cause of each of its {@link MessageEvent}s.
 *
 * <p>Invariant: a record is removed, with its successors, only if a held head lacks it, or if its
 * cause follows the selection of the counterpart. Every consistent cut within the selections is
 * therefore within the result.
 *
 * <p>Thread: one thread makes one call.
 */
final class MessageCheck {
  static final String ERASURE_DEFECT =
      "%s was purged or deleted before its messages were checked, so one may be lost or repeated";

  /** Each node's clock is within the tolerance of the store's, unless its check is disabled. */
  static final long MAX_SKEW_MILLIS = 2 * StoreClock.TOLERANCE_MILLIS;

  static final String CHECK_LABEL = "check messages";
  private static final String UNDECIDED_DEFECT =
      "%s has delivered a message that its target lacks, which is lost unless a deletion or a declared loss has removed it";

  private final BucketSession session;
  private final long firstEpoch;
  private final ObjectScan scan;
  private final MessageReader reader;
  private final CutContent content;
  private final EarlierMessages earlier;
  private final boolean keepsDeletedInboxes;
  private final Map<ObjectKey, Set<Dependency>> dependenciesByCounterpart =
      new ConcurrentHashMap<>();
  private final Map<ObjectKey, Selection> loweredSelections = new ConcurrentHashMap<>();
  private final Set<ObjectKey> pendingKeys = ConcurrentHashMap.newKeySet();
  private final Set<ObjectKey> uncheckedKeys = ConcurrentHashMap.newKeySet();
  private final Set<ObjectKey> undecidedKeys = ConcurrentHashMap.newKeySet();

  MessageCheck(
      BucketSession session,
      ObjectScan scan,
      MessageReader reader,
      CutContent content,
      EarlierMessages earlier,
      int formatVersion) {
    this.session = session;
    this.firstEpoch = session.readFirstEpoch();
    this.scan = scan;
    this.reader = reader;
    this.content = content;
    this.earlier = earlier;
    this.keepsDeletedInboxes = formatVersion >= FormatVersion.APPLIED_WORK;
  }

  /**
   * Visits the lowered objects again, and describes those whose messages may not be exact, apart
   * from {@link CutContent#getErasedKeys}.
   */
  List<String> lowerPositions(String label) {
    content.drainDependencies().forEach(this::addDependency);
    pendingKeys.addAll(dependenciesByCounterpart.keySet());
    pendingKeys.addAll(earlier.getCounterparts());
    while (!pendingKeys.isEmpty()) {
      while (!pendingKeys.isEmpty()) {
        checkCounterparts();
      }
      scan.visitKeys(
          getLoweredKeys().stream()
              .filter(
                  key ->
                      content.isCovered(key)
                          && !getSelection(key).equals(content.getSelection(key)))
              .toList(),
          label,
          key ->
              content.visitObject(
                  key,
                  this::capSelection,
                  object -> capSelection(object).findRetainedSuccessor(object)));
    }
    return Stream.of(
            describeObjects(session, uncheckedKeys, ERASURE_DEFECT),
            describeObjects(session, undecidedKeys, UNDECIDED_DEFECT))
        .flatMap(List::stream)
        .toList();
  }

  Set<ObjectKey> getLoweredKeys() {
    return loweredSelections.keySet();
  }

  private void checkCounterparts() {
    Set<ObjectKey> keys =
        pendingKeys.stream()
            .filter(content::isCovered)
            .collect(Collectors.toCollection(HashSet::new));
    pendingKeys.clear();
    addEarlierDependencies(keys);
    keys.retainAll(dependenciesByCounterpart.keySet());
    var violations = new ConcurrentLinkedQueue<Dependency>();
    scan.visitKeys(
        keys, CHECK_LABEL, key -> violations.addAll(content.readObject(key, this::findViolations)));
    for (Dependency violation : violations) {
      ObjectKey key = violation.dependent();
      Selection selected = getSelection(key);
      if (violation.previous().sequence() == 0 && earlier.findPurgedState(key).isPresent()) {
        uncheckedKeys.add(key);
      } else if (new HistoryPoint.AtPosition(selected.position()).includes(violation.mark())) {
        lowerSelection(key, new Selection(violation.previous(), selected.deletedEpoch()));
      }
    }
  }

  private void lowerSelection(ObjectKey key, Selection selection) {
    loweredSelections.put(key, selection);
    pendingKeys.add(key);
  }

  /** A held head may appear after its object was selected. Only its records stay readable. */
  private Selection capSelection(StoredObject object) {
    ObjectKey key = object.history().objectKey();
    if (getSelection(key).isCappedBy(object)) {
      lowerSelection(key, Selection.create(object.head(), object.head().getLastPosition()));
    }
    return getSelection(key);
  }

  static List<String> describeObjects(BucketSession session, Set<ObjectKey> keys, String format) {
    return keys.stream().map(session::readObjectName).sorted().map(format::formatted).toList();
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

  private List<Dependency> findViolations(StoredObject counterpart) {
    ObjectKey key = counterpart.history().objectKey();
    Selection selected = capSelection(counterpart);
    List<Dependency> candidates =
        requireNonNull(dependenciesByCounterpart.get(key)).stream()
            .filter(
                each ->
                    loweredSelections.containsKey(key)
                        || !content.isKnownToInclude(key, each.cause()))
            .filter(each -> each.getLastCauseEpoch() > selected.deletedEpoch())
            .toList();
    if (candidates.isEmpty()) {
      return candidates;
    }
    if (selected.isErasedIn(counterpart)) {
      content.addErasedObject(counterpart);
    }
    Position start = selected.findRetainedSuccessor(counterpart);
    var laterEpochs = new HashMap<MessageEvent, Long>();
    candidates.forEach(each -> laterEpochs.put(each.cause(), Long.MAX_VALUE));
    reader.visitLaterEvents(
        counterpart,
        start,
        later ->
            laterEpochs.computeIfPresent(
                later.event(), (_, epoch) -> Math.min(epoch, later.mark().position().epoch())));
    MessageState latest = reader.readLatestState(counterpart);
    // A record of a later epoch than the cause's only repeats it, by salvage.
    return candidates.stream()
        .filter(
            each ->
                requireNonNull(laterEpochs.get(each.cause())) <= each.getLastCauseEpoch()
                    || (each.receipt() == null
                        ? mayBeUnread(each, counterpart, latest)
                        : counterpart.hasPositionAfter(start.sequence(), each.receipt())))
        .toList();
  }

  /**
   * Whether the cause can follow the {@code latest} state in the log of the counterpart's owner.
   * One that a deletion or a loss has removed cannot, and is no fault of the cut. A removal by an
   * earlier release has no receipt. If nothing else tells which came first, the time of the claim
   * does, which is its epoch, and the sender is reported.
   */
  private boolean mayBeUnread(
      Dependency dependency, StoredObject counterpart, MessageState latest) {
    MessageEvent cause = dependency.cause();
    long epoch = counterpart.head().epoch();
    if (latest.includes(cause)) {
      return false;
    }
    if (cause.kind() == MessageEvent.Kind.SEND) {
      return counterpart.mayHaveUnreadWrites(cause.order().epoch());
    }
    if (counterpart.isComplete() || latest.isDeleting()) {
      return false;
    }
    if (dependency.mark().timeMillis() >= epoch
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
            && dependency.mark().timeMillis() >= claim.epoch() - MAX_SKEW_MILLIS;
    return lostEpoch < firstEpoch
        && dependency.cause().order().epoch() >= firstEpoch
        && (claim.baseEpoch() < firstEpoch || hasDeletedInbox);
  }
}
