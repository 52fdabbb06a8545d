package dev.tenure.core.storage.history;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Restore;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The restores for which {@code onRestore} has not committed, as system keys in their order.
 *
 * <p>Invariant: the last record of a restore adds its notice, and the handler's record removes it.
 * A forced restore replaces it, so that no handler runs on the state of a later restore.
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
    return readNotice(state, keys.getFirst());
  }

  /** Only an earlier release leaves more than one. */
  public static List<Restore> listPending(StateView state) {
    return state.listSystemKeys(KEY_PREFIX).stream().map(key -> readNotice(state, key)).toList();
  }

  /**
   * Returns the operations that put the notice of {@code restore} in place of the {@code pending}
   * ones. No handler has seen their states, so it takes the previous position of the first.
   */
  public static List<Operation> createReplacement(List<Restore> pending, Restore restore) {
    Position previous = (pending.isEmpty() ? restore : pending.getFirst()).previous();
    return Stream.concat(
            pending.stream().skip(1).map(RestoreNotices::createRemoval),
            Stream.of(createAddition(new Restore(restore.source(), previous))))
        .toList();
  }

  /** Returns the failure of a restore that would replace a notice. */
  public static <T> HistoryResult.Failure<T> createRefusal(ObjectId id) {
    return new HistoryResult.Failure<>(
        HistoryResult.Cause.CONFLICT,
        "object %s has not finished onMigrate and onRestore for its last restore; repeat the command later, or give --force to replace that restore without its onRestore"
            .formatted(id));
  }

  public static boolean isAddition(Operation operation) {
    return operation instanceof Operation.SystemPut put && put.key().startsWith(KEY_PREFIX);
  }

  public static boolean isRemoval(Operation.SystemDelete operation) {
    return operation.key().startsWith(KEY_PREFIX);
  }

  private static Restore readNotice(StateView state, String key) {
    var reader = new ByteReader(Objects.requireNonNull(state.getSystemValue(key)));
    return new Restore(reader.readPosition(), reader.readPosition());
  }

  private static String getKey(Restore restore) {
    return String.format(Locale.ROOT, "%s%019d", KEY_PREFIX, restore.previous().sequence());
  }
}
