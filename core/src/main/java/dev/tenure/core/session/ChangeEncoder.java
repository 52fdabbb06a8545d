package dev.tenure.core.session;

import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes the writes of a record as one Change. */
final class ChangeEncoder {
  private ChangeEncoder() {}

  /** Returns null if no operation is a range's deletion or has a key that is subscribed. */
  static @Nullable EncodedFrame encodeChange(WriteRecord record, Predicate<String> isSubscribed) {
    List<Operation> operations = record.operations();
    var changes = new ArrayList<ChangeOperation>(operations.size());
    int payloadBytes = 0;
    for (int index = 0; index < operations.size(); index++) {
      switch (operations.get(index)) {
        case Operation.Put(String key, byte[] value) when isSubscribed.test(key) -> {
          changes.add(new ChangeOperation.Put(key, value));
          payloadBytes += key.length() + value.length;
        }
        case Operation.Append(String key, byte[] suffix) when isSubscribed.test(key) -> {
          changes.add(new ChangeOperation.Append(key, suffix));
          payloadBytes += key.length() + suffix.length;
        }
        case Operation.Delete(String key) when isSubscribed.test(key) -> {
          changes.add(new ChangeOperation.Delete(key));
          payloadBytes += key.length();
        }
        case Operation.DeleteRange range ->
            changes.add(
                new ChangeOperation.DeleteRange(
                    range.startKey(), Objects.requireNonNullElse(range.endKey(), "")));
        default -> {}
      }
    }
    return changes.isEmpty()
        ? null
        : EncodedFrame.encode(
            new ServerFrame.Change(record.position(), changes), payloadBytes, changes.size());
  }
}
