package dev.tenure.core.object.turn;

import dev.tenure.api.Codec;
import dev.tenure.api.Environment;
import java.io.OutputStream;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.util.ByteArrayBuilder;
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

  /** Returns all settings and secrets by name. */
  public Map<String, String> listVariables() {
    var variables = new TreeMap<>(settings);
    variables.putAll(secrets);
    return variables;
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
      if (!HandlerMemory.CURRENT.isBound()) {
        return MAPPER.writeValueAsBytes(value);
      }
      var output = new ReservingOutput(HandlerMemory.CURRENT.get());
      try {
        MAPPER.writeValue(output, value);
      } catch (JacksonException e) {
        throw e.getCause() instanceof MemoryShortage shortage ? shortage : e;
      }
      return output.toByteArray();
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

  /** Counts each byte before it is buffered, and again before the buffers are joined. */
  private static final class ReservingOutput extends OutputStream {
    private final HandlerMemory memory;
    private final ByteArrayBuilder buffers = new ByteArrayBuilder();

    ReservingOutput(HandlerMemory memory) {
      this.memory = memory;
    }

    @Override
    public void write(int value) {
      memory.addScratch(1);
      buffers.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      memory.addScratch(length);
      buffers.write(bytes, offset, length);
    }

    byte[] toByteArray() {
      memory.addScratch(buffers.size());
      return buffers.toByteArray();
    }
  }
}
