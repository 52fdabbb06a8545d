package dev.tenure.core.session.output;

import dev.tenure.api.KeyRange;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.EncodedFrame.Span;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Restricts an encoded Change to the prefixes of a subscription, without copying its values. */
public final class ChangeFilter {
  /** Comparing one key with one prefix takes about as long as copying this many bytes. */
  private static final int COMPARISON_COST_BYTES = 64;

  private ChangeFilter() {}

  /** Returns the work of {@link #restrictChange}, as a number of copied bytes. */
  static long estimateCost(EncodedFrame change, List<String> prefixes) {
    return (long) COMPARISON_COST_BYTES * prefixes.size() * skipHeader(change).readLength();
  }

  /** Returns the operations of {@code change} under {@code prefixes}, or null if it has none. */
  public static @Nullable EncodedFrame restrictChange(EncodedFrame change, List<String> prefixes) {
    ByteReader reader = skipHeader(change);
    int totalCount = reader.readLength();
    var spans = new ArrayList<Span>(2);
    int keptCount = 0;
    boolean isWhole = true;
    for (int index = 0; index < totalCount; index++) {
      int startIndex = reader.getIndex();
      int tag = reader.readByte();
      String key = reader.readString();
      if (tag == ServerFrameCodec.DELETE_RANGE) {
        keptCount += addIntersections(spans, key, reader.readString(), prefixes);
        isWhole = false;
        continue;
      }
      if (tag != ServerFrameCodec.DELETE) {
        reader.skip(reader.readLength());
      }
      if (hasPrefix(key, prefixes)) {
        keptCount++;
        addSpan(spans, new Span(change.getBuffer(), startIndex, reader.getIndex() - startIndex));
      } else {
        isWhole = false;
      }
    }
    return keptCount == 0 ? null : isWhole ? change : assembleChange(change, keptCount, spans);
  }

  /** Returns a reader at the count of the operations. */
  private static ByteReader skipHeader(EncodedFrame change) {
    var reader = new ByteReader(change.getBuffer(), 1, change.getLength() - 1);
    reader.readLength();
    reader.readPosition();
    return reader;
  }

  private static boolean hasPrefix(String key, List<String> prefixes) {
    for (int index = 0; index < prefixes.size(); index++) {
      if (key.startsWith(prefixes.get(index))) {
        return true;
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // Only ranges of one array can be adjacent.
  private static void addSpan(List<Span> spans, Span span) {
    Span last = spans.isEmpty() ? null : spans.getLast();
    if (last != null
        && last.buffer() == span.buffer()
        && last.offset() + last.length() == span.offset()) {
      spans.set(
          spans.size() - 1, new Span(last.buffer(), last.offset(), last.length() + span.length()));
    } else {
      spans.add(span);
    }
  }

  /** An empty {@code toKey} means no upper bound. Returns the number of added operations. */
  private static int addIntersections(
      List<Span> spans, String fromKey, String toKey, List<String> prefixes) {
    int addedCount = 0;
    for (String prefix : prefixes) {
      String prefixEnd = Objects.requireNonNullElse(KeyRange.withPrefix(prefix).end(), "");
      String start = fromKey.compareTo(prefix) > 0 ? fromKey : prefix;
      String end =
          toKey.isEmpty() || (!prefixEnd.isEmpty() && prefixEnd.compareTo(toKey) < 0)
              ? prefixEnd
              : toKey;
      if (end.isEmpty() || start.compareTo(end) < 0) {
        var writer = new ByteWriter();
        ServerFrameCodec.writeOperation(writer, new ChangeOperation.DeleteRange(start, end));
        spans.add(new Span(writer.getBuffer(), 0, writer.size()));
        addedCount++;
      }
    }
    return addedCount;
  }

  private static EncodedFrame assembleChange(
      EncodedFrame source, int operationCount, List<Span> spans) {
    ByteWriter fields =
        new ByteWriter(24).writePosition(source.getPosition()).writeVarint(operationCount);
    ByteWriter header =
        new ByteWriter(32)
            .writeByte(ServerFrameCodec.CHANGE)
            .writeVarint(fields.size() + spans.stream().mapToLong(Span::length).sum())
            .writeRaw(fields.getBuffer(), 0, fields.size());
    spans.addFirst(new Span(header.getBuffer(), 0, header.size()));
    return source.createExcerpt(ServerFrameCodec.CHANGE, spans);
  }
}
