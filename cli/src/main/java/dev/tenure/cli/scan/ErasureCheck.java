package dev.tenure.cli.scan;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.HistoryPoint;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the messages that are in transit in a cut, and that an erasure of one end has taken out of
 * it. No choice of positions brings those back, so it follows {@link MessageCheck}.
 *
 * <p>Thread: one thread makes one call.
 */
final class ErasureCheck {
  private static final String DAMAGE_DEFECT =
      "%s has a damaged history, so its messages were not checked and one may be lost or repeated";
  private static final String DELETED_SENDER_DEFECT =
      "%s lacks a message that may have been in transit at --at, because its sender was deleted later";
  private static final String DELETED_TARGET_DEFECT =
      "%s has a message in transit at --at that is not delivered again, because its target has applied it and was deleted";

  private final BucketSession session;
  private final ObjectScan scan;
  private final MessageReader reader;
  private final CutContent content;
  private final EarlierMessages earlier;
  private final HistoryPoint.@Nullable AtTime point;
  private final Set<ObjectKey> purgedSenderKeys = ConcurrentHashMap.newKeySet();
  private final Set<ObjectKey> damagedKeys = ConcurrentHashMap.newKeySet();
  private final Set<ObjectKey> keysWithDeletedTarget = ConcurrentHashMap.newKeySet();
  private final Set<MessageEvent> applicationsWithDeletedSender = ConcurrentHashMap.newKeySet();
  private final Set<MessageEvent> pendingApplications = ConcurrentHashMap.newKeySet();

  /** {@code point} is null for a current cut, which follows every deletion that it shows. */
  ErasureCheck(
      BucketSession session,
      ObjectScan scan,
      MessageReader reader,
      CutContent content,
      EarlierMessages earlier,
      HistoryPoint.@Nullable AtTime point) {
    this.session = session;
    this.scan = scan;
    this.reader = reader;
    this.content = content;
    this.earlier = earlier;
    this.point = point;
  }

  List<String> findDefects() {
    if (earlier.hasPurgedSender() || checksDeletions()) {
      // A target may have been written or created between its visit and the sender's.
      if (content.getNamedKeys().isEmpty()) {
        scan.visit(List.of(), MessageCheck.CHECK_LABEL, this::checkObject);
      } else {
        scan.visitKeys(content.getNamedKeys(), MessageCheck.CHECK_LABEL, this::checkObject);
      }
    }
    damagedKeys.addAll(earlier.getDamagedKeys());
    // An import or a recovery may have put the message of a deleted sender into its outbox again.
    Set<ObjectKey> keysWithDeletedSender =
        applicationsWithDeletedSender.stream()
            .filter(application -> !pendingApplications.contains(application))
            .map(MessageEvent::target)
            .collect(Collectors.toSet());
    return Stream.of(
            MessageCheck.describeObjects(session, purgedSenderKeys, MessageCheck.ERASURE_DEFECT),
            MessageCheck.describeObjects(session, keysWithDeletedSender, DELETED_SENDER_DEFECT),
            MessageCheck.describeObjects(session, keysWithDeletedTarget, DELETED_TARGET_DEFECT),
            MessageCheck.describeObjects(session, damagedKeys, DAMAGE_DEFECT))
        .flatMap(List::stream)
        .toList();
  }

  private boolean checksDeletions() {
    return point != null && content.hasAnyDeletion();
  }

  private void checkObject(ObjectKey key) {
    if (!content.isCovered(key)) {
      return;
    }
    try {
      session.readObjectOrTombstone(
          key,
          object -> {
            Selection selected = content.getSelection(key);
            if (!selected.isErasedIn(object)) {
              checkLaterApplications(object, selected.position());
              checkOutbox(object, selected.position());
            }
            return selected;
          });
    } catch (BucketSession.HistoryException e) {
      damagedKeys.add(key);
    }
  }

  private void checkLaterApplications(StoredObject target, Position selected) {
    if (selected.sequence() < target.history().getLast().sequence()
        && !reader.readLatestState(target).getInbox().isEmpty()) {
      reader.visitLaterEvents(
          target,
          selected,
          later -> {
            if (later.event().kind() == MessageEvent.Kind.APPLICATION) {
              checkLaterApplication(later.event());
            }
          });
    }
  }

  /**
   * A deletion erases the stamp of a send. Only its epoch, which is the time of a claim on the same
   * clock, can still show that it follows the cut.
   */
  private void checkLaterApplication(MessageEvent application) {
    ObjectKey senderKey = application.getCounterpart();
    long epoch = application.order().epoch();
    if (point != null
        && content.hasDeletion(senderKey)
        && epoch <= content.getSelection(senderKey).deletedEpoch()) {
      if (epoch <= point.timeMillis()) {
        applicationsWithDeletedSender.add(application);
      }
    } else if (earlier
        .findPurgedState(senderKey)
        .filter(sender -> sender.isRemoved(application.order()))
        .isPresent()) {
      purgedSenderKeys.add(senderKey);
    }
  }

  private void checkOutbox(StoredObject sender, Position selected) {
    if (!checksDeletions()) {
      return;
    }
    ObjectKey key = sender.history().objectKey();
    // The records of an import are no events, so a visit may have kept no state for them.
    List<MessageEvent> applications =
        content
            .findState(key)
            .or(
                () ->
                    sender.head().manifest().startsAtImport()
                        ? Optional.of(reader.readState(sender, selected))
                        : earlier.findState(key))
            .map(MessageState::listPendingApplications)
            .orElse(List.of());
    pendingApplications.addAll(applications);
    if (applications.stream().anyMatch(this::isAppliedByDeletedTarget)) {
      keysWithDeletedTarget.add(key);
    }
  }

  private boolean isAppliedByDeletedTarget(MessageEvent application) {
    return content.hasDeletion(application.target())
        && session.readObjectOrTombstone(
            application.target(),
            target -> reader.readState(target, Position.START).includes(application));
  }
}
