package dev.tenure.core.session;

import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The relays that hold an object's sockets. A frame for all sockets goes to each relay once, so its
 * cost here does not grow with their number.
 *
 * <p>Thread: the object's shard.
 */
final class FeedPublisher {
  private static final class Target {
    final Relay relay;
    int readerCount;

    Target(Relay relay) {
      this.relay = relay;
    }
  }

  private final long feedId;
  private final List<Target> targets = new ArrayList<>(1);
  private int readerCount;

  /** The relay of the only target, which most objects have, or else null. */
  private @Nullable Relay soleRelay;

  /** No other object of this process has {@code feedId}. */
  FeedPublisher(long feedId) {
    this.feedId = feedId;
  }

  void addReader(Relay relay, SessionOutput output) {
    Target target = findTarget(relay);
    if (target == null) {
      target = new Target(relay);
      targets.add(target);
      updateSoleRelay();
    }
    target.readerCount++;
    readerCount++;
    output.sendEvent(new SessionEvent.FeedJoined(feedId));
  }

  void removeReader(Relay relay) {
    Target target = Objects.requireNonNull(findTarget(relay));
    readerCount--;
    if (--target.readerCount == 0) {
      targets.remove(target);
      updateSoleRelay();
    }
  }

  int getReaderCount() {
    return readerCount;
  }

  boolean carriesPlainFrames() {
    return soleRelay != null
        ? soleRelay.carriesPlainFrames()
        : targets.stream().allMatch(target -> target.relay.carriesPlainFrames());
  }

  void publishFrame(EncodedFrame frame, long excludedId) {
    if (soleRelay != null) {
      soleRelay.publishFrame(feedId, frame, excludedId);
      return;
    }
    for (int index = 0; index < targets.size(); index++) {
      targets.get(index).relay.publishFrame(feedId, frame, excludedId);
    }
  }

  private void updateSoleRelay() {
    soleRelay = targets.size() == 1 ? targets.getFirst().relay : null;
  }

  private @Nullable Target findTarget(Relay relay) {
    return targets.stream().filter(target -> target.relay.equals(relay)).findAny().orElse(null);
  }
}
