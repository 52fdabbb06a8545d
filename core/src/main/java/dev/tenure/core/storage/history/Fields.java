package dev.tenure.core.storage.history;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes lists, optional values and 31-bit counts. */
public final class Fields {
  private Fields() {}

  public static <T> void writeList(
      ByteWriter writer, List<T> items, BiConsumer<T, ByteWriter> writeItem) {
    writer.writeVarint(items.size());
    items.forEach(item -> writeItem.accept(item, writer));
  }

  public static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> readItem) {
    var items = new ArrayList<T>();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      items.add(readItem.apply(reader));
    }
    return List.copyOf(items);
  }

  static <T> void writeOptional(
      ByteWriter writer, @Nullable T value, BiConsumer<T, ByteWriter> writeValue) {
    writer.writeBoolean(value != null);
    if (value != null) {
      writeValue.accept(value, writer);
    }
  }

  static <T> @Nullable T readOptional(ByteReader reader, Function<ByteReader, T> readValue) {
    return reader.readBoolean() ? readValue.apply(reader) : null;
  }
}
