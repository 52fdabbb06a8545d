package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Appends to and overwrites the values of a {@link Tree}. */
final class ValueEdits {
  private ValueEdits() {}

  /**
   * @param current the tree's value of {@code key}
   * @param lineage identifies the tree's writer to {@link ExtentValue}
   */
  static void appendValue(
      Tree tree,
      byte[] key,
      @Nullable Object current,
      byte[] suffix,
      Position position,
      Object lineage) {
    Object value =
        current == null
            ? suffix
            : ExtentValue.from(current).append(suffix, 0, suffix.length, lineage);
    tree.put(key, value, position);
  }

  /**
   * Returns the new value. Throws {@link IllegalArgumentException} unless {@code overwrite} is
   * within {@code current}.
   */
  static ExtentValue overwriteValue(
      Tree tree,
      byte[] key,
      @Nullable Object current,
      Operation.Overwrite overwrite,
      Position position) {
    int valueLength = current == null ? -1 : StoredValue.getLength(current);
    checkOverwrite(overwrite, valueLength);
    ExtentValue changed =
        ExtentValue.from(Objects.requireNonNull(current))
            .overwrite((int) overwrite.offset(), overwrite.bytes());
    tree.put(key, changed, position);
    return changed;
  }

  /** {@code valueLength} is -1 for an absent key. */
  static void checkOverwrite(Operation.Overwrite overwrite, int valueLength) {
    if (overwrite.offset() < 0 || overwrite.offset() > valueLength - overwrite.bytes().length) {
      throw new IllegalArgumentException(
          "an overwrite must lie within an existing value: offset=%d, byteCount=%d, valueLength=%d"
              .formatted(overwrite.offset(), overwrite.bytes().length, valueLength));
    }
  }
}
