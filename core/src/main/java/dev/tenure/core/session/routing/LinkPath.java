package dev.tenure.core.session.routing;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import org.jspecify.annotations.Nullable;

/** The way to a shard of another process: direct, or through {@code intermediary}. */
record LinkPath(Address shard, @Nullable Peer intermediary) {
  Peer peer() {
    return shard.peer();
  }

  LinkPath withIntermediary(@Nullable Peer newRelay) {
    return new LinkPath(shard, newRelay);
  }
}
