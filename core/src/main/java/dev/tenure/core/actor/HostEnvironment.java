package dev.tenure.core.actor;

import dev.tenure.api.Codec;
import dev.tenure.api.Environment;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** An application's settings, secrets and JSON codecs. It is usable from any thread. */
public final class HostEnvironment implements Environment {
  public static final HostEnvironment EMPTY = new HostEnvironment(Map.of(), Map.of());

  private final Map<String, String> settings;
  private final Map<String, String> secrets;

  public HostEnvironment(Map<String, String> settings, Map<String, String> secrets) {
    this.settings = Map.copyOf(settings);
    this.secrets = Map.copyOf(secrets);
  }

  @Override
  public Optional<String> getSetting(String name) {
    return Optional.ofNullable(settings.get(name));
  }

  @Override
  public Optional<String> getSecret(String name) {
    return Optional.ofNullable(secrets.get(name));
  }

  @Override
  public <T> Codec<T> getJsonCodec(Class<T> type) {
    return new JsonCodec<>(type, JsonCodec.MAPPER.readerFor(type));
  }

  private record JsonCodec<T>(Class<T> type, ObjectReader reader) implements Codec<T> {
    /** A stored value may lack a field that a later version of its class adds. */
    static final JsonMapper MAPPER =
        JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

    @Override
    public byte[] encode(T value) {
      return MAPPER.writeValueAsBytes(value);
    }

    @Override
    public T decode(byte[] bytes) {
      T value;
      try {
        value = reader.readValue(bytes);
      } catch (JacksonException e) {
        throw new IllegalArgumentException(
            "invalid JSON for " + type.getSimpleName() + ": " + e.getOriginalMessage(), e);
      }
      if (value == null) {
        throw new IllegalArgumentException(
            "expected JSON for " + type.getSimpleName() + ", got null");
      }
      return value;
    }
  }
}
