package dev.tenure.core.session.output;

import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Relay;
import java.util.UUID;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The feeds that one source publishes to the sockets of a shard. A feed exists while it has
 * readers.
 *
 * <p>Thread: the sockets' shard.
 */
public final class FeedTable implements Relay {
  private final OutputContext context;
  private final UUID processId;
  private final Long2ObjectHashMap<Feed> feeds = new Long2ObjectHashMap<>();

  public FeedTable(OutputContext context, UUID localProcessId) {
    this.context = context;
    this.processId = localProcessId;
  }

  @Override
  public UUID getProcessId() {
    return processId;
  }

  @Override
  public void publishFrame(long feedId, EncodedFrame frame, long excludedId) {
    Feed feed = feeds.get(feedId);
    if (feed != null) {
      feed.appendFrame(frame, excludedId);
    }
  }

  Feed.Reader addReader(long feedId, Feed.Consumer consumer) {
    return feeds
        .computeIfAbsent(feedId, (long _) -> new Feed(context, () -> feeds.remove(feedId)))
        .addReader(consumer);
  }
}
