package dev.tenure.client.protocol;

import dev.tenure.api.Position;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Prefixes;
import dev.tenure.wire.ServerFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The mirrors of one session, by prefix.
 *
 * <p>Invariant: a State replaces a mirror only with its last piece, so a connection that breaks in
 * the middle of a transfer leaves the previous entries readable. The mirrors that are not
 * superseded never overlap, because a Change covers only the subscribed one of two nested prefixes.
 *
 * <p>Thread: the session's.
 */
final class MirrorSet {
  private final boolean retainsValues;
  private final Map<String, Mirror> complete = new LinkedHashMap<>(4);
  private final Map<String, Mirror> loading = new LinkedHashMap<>(4);

  MirrorSet(boolean retainsValues) {
    this.retainsValues = retainsValues;
  }

  @Nullable Mirror find(String prefix) {
    return complete.get(prefix);
  }

  /** Returns false if {@code piece} does not continue a transfer. */
  boolean applyState(ServerFrame.State piece) {
    if (piece.first()) {
      for (Mirror previous : complete.values()) {
        previous.markCatchingUp();
        if (Prefixes.overlap(previous.getPrefix(), piece.prefix())) {
          previous.markSuperseded();
        }
      }
      loading.put(piece.prefix(), new Mirror(piece.prefix(), piece.position(), retainsValues));
    }
    Mirror mirror = loading.get(piece.prefix());
    if (mirror == null || !mirror.getPosition().equals(piece.position())) {
      return false;
    }
    mirror.addEntries(piece.entries());
    if (piece.last()) {
      loading.remove(piece.prefix());
      complete.put(piece.prefix(), mirror);
    }
    return true;
  }

  /** Returns false if every mirror that {@code change} touches has it already. */
  boolean applyChange(ServerFrame.Change change) {
    boolean isNew = false;
    for (Mirror mirror : complete.values()) {
      isNew |= mirror.apply(change);
    }
    return isNew;
  }

  /** Returns false if the prefix has no mirror that follows its Changes. */
  boolean applySynced(ServerFrame.Synced synced) {
    Mirror mirror = complete.get(synced.prefix());
    if (mirror == null || mirror.isSuperseded()) {
      return false;
    }
    mirror.markSynced(synced.position());
    return true;
  }

  void markConfirmed(Position writePosition) {
    for (Mirror mirror : complete.values()) {
      mirror.markConfirmed(writePosition);
    }
  }

  /** Called for each attachment to an owner, which starts every subscription again. */
  void restartSubscriptions() {
    loading.clear();
    complete.values().forEach(Mirror::markCatchingUp);
  }

  void clear() {
    loading.clear();
    complete.clear();
  }

  /** Returns what a Hello presents. An omitted mirror is replaced by a State. */
  List<ClientFrame.Mirror> listPositions() {
    return complete.values().stream()
        .filter(mirror -> !mirror.isSuperseded())
        .limit(Limits.MAX_SUBSCRIPTIONS)
        .map(mirror -> new ClientFrame.Mirror(mirror.getPrefix(), mirror.getPosition()))
        .toList();
  }
}
