package dev.tenure.e2e.stress;

import dev.tenure.api.Codec;
import dev.tenure.e2e.stress.Store.Command;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * What a {@link Store} must hold. It keeps the commands that generate each value, not its bytes.
 */
final class StoreModel {
  /** The heap of a key and its entry at a node. */
  private static final long ENTRY_BYTES = 200;

  private record Part(Command command, int index) {}

  private record Value(List<Part> parts, long checksum) {}

  private final TreeMap<String, Value> values = new TreeMap<>();
  private long byteCount;

  StoreModel createCopy() {
    var copy = new StoreModel();
    copy.values.putAll(values);
    copy.byteCount = byteCount;
    return copy;
  }

  void applyWrite(Command command) {
    switch (command.operation()) {
      case "clear" -> {
        values.clear();
        byteCount = 0;
      }
      case "put", "upload", "append" ->
          IntStream.range(0, command.count()).forEach(index -> addPart(new Part(command, index)));
      default -> {}
    }
  }

  List<String> listKeys() {
    return List.copyOf(values.keySet());
  }

  int getValueLength(String key) {
    Value value = values.get(key);
    return value == null ? 0 : value.parts().stream().mapToInt(part -> part.command().size()).sum();
  }

  long getByteCount() {
    return byteCount;
  }

  long estimateHeapBytes() {
    return byteCount + ENTRY_BYTES * values.size();
  }

  long getDigest() {
    return values.values().stream().mapToLong(Value::checksum).sum();
  }

  long computeValueChecksum(String key) {
    return Store.computeChecksum("", generateParts(values.get(key).parts()));
  }

  /** Returns the checksum of the JSON object of all keys and values. */
  long computeListChecksum() {
    var checksum = new CRC32C();
    String separator = "";
    checksum.update('{');
    for (var entry : values.entrySet()) {
      var value = new ByteArrayOutputStream();
      generateParts(entry.getValue().parts()).forEach(value::writeBytes);
      checksum.update(Codec.STRING.encode(separator + "\"" + entry.getKey() + "\":\""));
      checksum.update(Base64.getEncoder().encode(value.toByteArray()));
      checksum.update('"');
      separator = ",";
    }
    checksum.update('}');
    return checksum.getValue();
  }

  private void addPart(Part part) {
    String key = part.command().getKey(part.index());
    var parts = new ArrayList<Part>(1);
    if (part.command().operation().equals("append") && values.containsKey(key)) {
      parts.addAll(values.get(key).parts());
    }
    parts.add(part);
    byteCount -= getValueLength(key);
    values.put(key, new Value(parts, Store.computeChecksum(key, generateParts(parts))));
    byteCount += getValueLength(key);
  }

  private static List<byte[]> generateParts(List<Part> parts) {
    return parts.stream().map(part -> part.command().createValue(part.index())).toList();
  }
}
