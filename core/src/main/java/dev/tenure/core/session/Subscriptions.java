package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one object's committed changes, each encoded once whatever the subscribers' prefixes,
 * and brings a new subscriber up to date (R15).
 *
 * <p>Invariant: a subscription changes when its transaction passes the output gate, so its snapshot
 * is the state at the end of the feed.
 *
 * <p>Thread: the object's shard.
 */
public final class Subscriptions {
  private static final long MAX_JOIN_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /** An object encodes at most 20 MB of shared states a second. */
  private static final long JOIN_DELAY_NANOS_PER_BYTE = 50;

  private final SessionContext context;
  private final ChangeHistory history;
  private final FeedPublisher publisher;
  private final PrefixCounts prefixCounts = new PrefixCounts();

  /** By their prefixes. A state is shared until the next write. */
  private final Map<List<String>, EncodedState> sharedStates = new LinkedHashMap<>(0);

  private @Nullable ChangePageCache changePages;
  private @Nullable SnapshotTransfers transfers;
  private long nextStateNanos;
  private long purgedSequence;

  Subscriptions(SessionContext context, ChangeHistory history, FeedPublisher publisher) {
    this.context = context;
    this.history = history;
    this.publisher = publisher;
    nextStateNanos = context.scheduler().getMonotonicNanos();
  }

  /** Shows a committed write to the subscribers. */
  public void publishChange(WriteRecord record) {
    if (!sharedStates.isEmpty()) {
      List.copyOf(sharedStates.values()).forEach(EncodedState::stopSharing);
    }
    EncodedFrame change =
        prefixCounts.isEmpty() ? null : ChangeEncoder.encodeChange(record, prefixCounts::coversKey);
    if (change != null) {
      publisher.publishFrame(change, SessionTable.NO_CONNECTION);
    }
  }

  /**
   * Keeps the changes through {@code sequence} from later subscribers, though a page may hold them.
   */
  public void handlePurge(long sequence) {
    purgedSequence = Math.max(purgedSequence, sequence);
  }

  /** Whether a session still reads a snapshot, so that dropping the state would free nothing. */
  public boolean hasTransfers() {
    return transfers != null;
  }

  /** Returns an upper estimate of what those snapshots do not share with the current state. */
  public long getRetainedBytes() {
    return transfers == null ? 0 : transfers.getRetainedBytes();
  }

  /**
   * Returns how long joiners should wait, so that they start at one position and share its state.
   */
  long getJoinDelayNanos() {
    return nextStateNanos - context.scheduler().getMonotonicNanos();
  }

  /** Makes {@code writer} continue with {@code newPrefixes} after the write at {@code position}. */
  void replacePrefixes(
      SessionWriter writer, List<String> oldPrefixes, List<String> newPrefixes, Position position) {
    prefixCounts.replacePrefixes(oldPrefixes, newPrefixes);
    writer.sendEvent(new SessionEvent.PrefixesChanged(newPrefixes));
    for (String prefix : oldPrefixes) {
      if (!newPrefixes.contains(prefix)) {
        // A State that never ends stops the mirror from advancing with other prefixes' Changes.
        writer.sendFrame(new ServerFrame.State(prefix, position, true, false, List.of()), 0);
      }
    }
  }

  void removePrefixes(List<String> prefixes) {
    prefixCounts.replacePrefixes(prefixes, List.of());
  }

  /**
   * Brings each of {@code added} to {@code snapshot}: by the changes since the client's mirror, or
   * by the whole state if that is shorter. The connection has been subscribed to all of them since
   * {@code subscribedSequence}.
   */
  void synchronizePrefixes(
      SessionWriter writer,
      List<String> added,
      List<ClientFrame.Mirror> mirrors,
      long subscribedSequence,
      StateSnapshot snapshot,
      Consumer<HostError> onDropped) {
    Consumer<Transfer> start =
        transfer -> writer.addTransfer(getTransfers().trackTransfer(transfer, snapshot, onDropped));
    var missing = new ArrayList<>(added);
    long afterSequence = snapshot.getPosition().sequence();
    for (ClientFrame.Mirror mirror : mirrors) {
      long sequence = mirror.position().sequence();
      if (isResumable(sequence, snapshot) && missing.remove(mirror.prefix())) {
        afterSequence = Math.min(afterSequence, sequence);
      }
    }
    if (afterSequence < snapshot.getPosition().sequence()) {
      List<String> resumed = added.stream().filter(prefix -> !missing.contains(prefix)).toList();
      start.accept(
          new ChangeTransfer(
              context, getChangePages(), resumed, afterSequence, subscribedSequence, snapshot));
    }
    List<String> crowded =
        missing.stream()
            .filter(prefix -> prefixCounts.getCount(prefix) >= context.limits().crowdSize())
            .toList();
    missing.removeAll(crowded);
    if (!crowded.isEmpty()) {
      start.accept(getSharedState(crowded, snapshot).openTransfer());
    }
    if (!missing.isEmpty()) {
      start.accept(new EncodedState(context, missing, snapshot).openTransfer());
    }
    added.forEach(
        prefix -> writer.sendFrame(new ServerFrame.Synced(prefix, snapshot.getPosition()), 0));
  }

  private boolean isResumable(long sequence, StateSnapshot snapshot) {
    if (sequence >= snapshot.getPosition().sequence()) {
      return sequence == snapshot.getPosition().sequence();
    }
    return sequence >= purgedSequence
        && history.estimateBytesAfter(sequence) <= snapshot.getStorageByteSize();
  }

  private EncodedState getSharedState(List<String> prefixes, StateSnapshot snapshot) {
    EncodedState shared = sharedStates.get(prefixes);
    if (shared != null) {
      context.events().recordEvent("subscription_shared_state");
      return shared;
    }
    nextStateNanos =
        context.scheduler().getMonotonicNanos()
            + Math.min(
                MAX_JOIN_DELAY_NANOS, snapshot.getStorageByteSize() * JOIN_DELAY_NANOS_PER_BYTE);
    var state = new EncodedState(context, prefixes, snapshot);
    if (state.tryShare(() -> sharedStates.remove(prefixes))) {
      sharedStates.put(prefixes, state);
    }
    return state;
  }

  private SnapshotTransfers getTransfers() {
    if (transfers == null) {
      transfers = new SnapshotTransfers(context, history, () -> transfers = null);
    }
    return transfers;
  }

  private ChangePageCache getChangePages() {
    if (changePages == null) {
      changePages = new ChangePageCache(context, history);
    }
    return changePages;
  }
}
