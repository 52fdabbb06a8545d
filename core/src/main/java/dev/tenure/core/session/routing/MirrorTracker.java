package dev.tenure.core.session.routing;

import dev.tenure.api.Position;
import dev.tenure.wire.ClientFrame.Mirror;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Prefixes;
import java.util.ArrayList;
import java.util.List;

/**
 * Follows, from the frames that a socket is sent, through which position each of the client's
 * mirrors is complete, so that the next owner sends only the changes since.
 *
 * <p>Invariant: a reported position is exact. A mirror whose position is uncertain, because it was
 * still catching up, is not reported and therefore gets the whole state.
 *
 * <p>Thread: the shard.
 */
final class MirrorTracker {
  /** Mirrors that no frame of the current attachment has touched. */
  private List<Mirror> suspended;

  /** Mirrors that are synced, each with the position of its Synced frame. */
  private final List<Mirror> live = new ArrayList<>();

  private Position lastChange = Position.START;

  MirrorTracker(List<Mirror> initial) {
    suspended = initial;
  }

  void handleChange(Position position) {
    suspended = List.of();
    if (position.sequence() > lastChange.sequence()) {
      lastChange = position;
    }
  }

  /** The client stops updating every mirror that overlaps {@code prefix}. */
  void handleState(String prefix) {
    live.removeIf(mirror -> Prefixes.overlap(mirror.prefix(), prefix));
    suspended =
        suspended.stream().filter(mirror -> !Prefixes.overlap(mirror.prefix(), prefix)).toList();
  }

  void handleSynced(String prefix, Position position) {
    handleState(prefix);
    if (live.size() + suspended.size() < Limits.MAX_SUBSCRIPTIONS) {
      live.add(new Mirror(prefix, position));
    }
  }

  /** Returns the mirrors for a new attachment. None is live until that owner syncs it. */
  List<Mirror> suspendMirrors() {
    var mirrors = new ArrayList<>(suspended);
    for (Mirror mirror : live) {
      boolean hasChanged = lastChange.sequence() > mirror.position().sequence();
      mirrors.add(hasChanged ? new Mirror(mirror.prefix(), lastChange) : mirror);
    }
    live.clear();
    lastChange = Position.START;
    suspended = List.copyOf(mirrors);
    return suspended;
  }
}
