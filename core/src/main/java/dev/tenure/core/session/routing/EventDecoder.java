package dev.tenure.core.session.routing;

import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.output.OutputContext;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Reads what an {@link EventEncoder} writes, and keeps its shared frames. Thread: the sockets'
 * shard.
 */
final class EventDecoder {
  private static final EventTag[] TAGS = EventTag.values();

  private final OutputContext output;
  private final Long2ObjectHashMap<EncodedFrame> cache = new Long2ObjectHashMap<>();

  EventDecoder(OutputContext output) {
    this.output = output;
  }

  SessionEvent readEvent(ByteReader reader) {
    EventTag tag = reader.readEnum(TAGS);
    return switch (tag) {
      case FRAME, CACHE_PUT, CACHED_FRAME -> readFrame(tag, reader);
      case FEED_JOINED -> new SessionEvent.FeedJoined(reader.readVarint());
      case PREFIXES_CHANGED -> {
        var prefixes = new String[reader.readLength()];
        Arrays.setAll(prefixes, _ -> reader.readString());
        yield new SessionEvent.PrefixesChanged(List.of(prefixes));
      }
      case FEED_LEFT -> new SessionEvent.FeedLeft();
      case TRANSFER_STARTED -> new SessionEvent.TransferStarted();
      case TRANSFER_PIECE ->
          new SessionEvent.TransferPiece(readFrame(reader.readEnum(TAGS), reader));
      case TRANSFER_ENDED -> new SessionEvent.TransferEnded();
      case PLAIN_ACKNOWLEDGED -> new SessionEvent.PlainAcknowledged();
      case STATE_SAVED -> new SessionEvent.StateSaved(reader.readBytes());
      case DETACHED -> new SessionEvent.Detached();
      case FAILED -> new SessionEvent.Failed(HostError.readFrom(reader));
      case CLOSED -> new SessionEvent.Closed(reader.readInt(), reader.readString());
    };
  }

  void removeFrame(long frameId) {
    EncodedFrame removed = cache.remove(frameId);
    if (removed != null) {
      output.releaseFrame(removed);
    }
  }

  void close() {
    cache.values().forEach(output::releaseFrame);
    cache.clear();
  }

  private SessionEvent.Frame readFrame(EventTag tag, ByteReader reader) {
    if (tag == EventTag.FRAME) {
      boolean isShared = reader.readBoolean();
      return new SessionEvent.Frame(EncodedFrame.readFrom(reader), isShared);
    }
    long frameId = reader.readVarint();
    if (tag == EventTag.CACHE_PUT) {
      EncodedFrame added = EncodedFrame.readFrom(reader);
      removeFrame(frameId);
      output.retainFrame(added);
      cache.put(frameId, added);
    }
    EncodedFrame frame = cache.get(frameId);
    if (frame == null) {
      throw new MalformedDataException("no frame is cached: tag=%s, id=%d".formatted(tag, frameId));
    }
    return new SessionEvent.Frame(frame, true);
  }
}
