package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The named positions whose states a retention keeps. They are one system key of the object. */
public final class Pins {
  public static final String KEY = "pins";

  private Pins() {}

  /** Returns a mutable copy. */
  public static SortedMap<String, Position> loadPins(StateView state) {
    return decodePins(state.getSystemValue(KEY));
  }

  public static SortedMap<String, Position> decodePins(byte @Nullable [] stored) {
    var pins = new TreeMap<String, Position>();
    for (var reader = new ByteReader(stored == null ? new byte[0] : stored);
        reader.hasRemaining(); ) {
      pins.put(reader.readString(), reader.readPosition());
    }
    return pins;
  }

  public static Operation.SystemPut createOperation(SortedMap<String, Position> pins) {
    var writer = new ByteWriter();
    pins.forEach((name, position) -> writer.writeString(name).writePosition(position));
    return new Operation.SystemPut(KEY, writer.toByteArray());
  }
}
