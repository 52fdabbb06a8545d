package dev.tenure.api;

import java.nio.charset.StandardCharsets;
import java.util.function.Function;

/** Converts typed values to bytes and back. {@link Environment#getJsonCodec} gives one for JSON. */
public interface Codec<T> {
  /** Text as UTF-8. */
  Codec<String> STRING =
      of(
          text -> text.getBytes(StandardCharsets.UTF_8),
          bytes -> new String(bytes, StandardCharsets.UTF_8));

  /** A number as decimal text. */
  Codec<Long> LONG =
      of(value -> STRING.encode(value.toString()), bytes -> Long.valueOf(STRING.decode(bytes)));

  byte[] encode(T value);

  /** Decodes {@code bytes}, or throws {@link IllegalArgumentException}. */
  T decode(byte[] bytes);

  static <T> Codec<T> of(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        return encoder.apply(value);
      }

      @Override
      public T decode(byte[] bytes) {
        return decoder.apply(bytes);
      }
    };
  }
}
