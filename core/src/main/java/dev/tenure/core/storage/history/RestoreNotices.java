package dev.tenure.core.storage.history;

import dev.tenure.api.Restore;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The restores for which {@code onRestore} has not committed, as system keys in their order.
 *
 * <p>Invariant: the last record of a restore adds its notice, and the handler's record removes it.
 */
public final class RestoreNotices {
  private static final String KEY_PREFIX = "restored/";

  private RestoreNotices() {}

  public static Operation createAddition(Restore restore) {
    var value = new ByteWriter().writePosition(restore.source()).writePosition(restore.previous());
    return new Operation.SystemPut(getKey(restore), value.toByteArray());
  }

  public static Operation createRemoval(Restore restore) {
    return new Operation.SystemDelete(getKey(restore));
  }

  public static @Nullable Restore findOldest(StateView state) {
    List<String> keys = state.listSystemKeys(KEY_PREFIX);
    if (keys.isEmpty()) {
      return null;
    }
    var reader = new ByteReader(Objects.requireNonNull(state.getSystemValue(keys.getFirst())));
    return new Restore(reader.readPosition(), reader.readPosition());
  }

  public static boolean isAddition(Operation operation) {
    return operation instanceof Operation.SystemPut put && put.key().startsWith(KEY_PREFIX);
  }

  public static boolean isRemoval(Operation.SystemDelete operation) {
    return operation.key().startsWith(KEY_PREFIX);
  }

  private static String getKey(Restore restore) {
    return String.format(Locale.ROOT, "%s%019d", KEY_PREFIX, restore.previous().sequence());
  }
}
