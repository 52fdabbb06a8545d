package dev.tenure.core.storage.run;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/**
 * An entry of a part's index, which describes a block, or of a run's directory, which describes the
 * index of a part.
 *
 * @param precedesDeletedGap whether the keys between {@code lastKey} and the next span are deleted
 * @param filter the {@link BloomFilter} of a block's keys; empty for a part
 */
record Span(
    byte[] firstKey, byte[] lastKey, boolean precedesDeletedGap, Extent extent, Slice filter) {
  RunEntry encodeEntry() {
    var writer = new ByteWriter(lastKey.length + filter.length() + 24);
    extent.write(writer.writeBytes(lastKey).writeBoolean(precedesDeletedGap));
    writer.writeRaw(filter.array(), filter.offset(), filter.length());
    var value = new Slice(writer.getBuffer(), 0, writer.size());
    return new RunEntry(firstKey, RunEntry.Kind.PUT, Position.START, value, false);
  }

  static Span decodeEntry(RunEntry entry) {
    Slice value = entry.value();
    var reader = new ByteReader(value.array(), value.offset(), value.length());
    return new Span(
        entry.key(),
        reader.readBytes(),
        reader.readBoolean(),
        Extent.read(reader),
        new Slice(value.array(), reader.getIndex(), reader.getRemaining()));
  }
}
