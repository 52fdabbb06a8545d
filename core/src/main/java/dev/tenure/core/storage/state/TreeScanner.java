package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteWriter;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Visits a key range of a {@link Tree}. The tree may change between calls of {@link #advance}: the
 * scanner then continues after the key that it returned last.
 */
final class TreeScanner {
  private final Tree tree;
  private final byte[] startKey;
  private final byte @Nullable [] endKey;
  private final int step;
  private LeafNode leaf = LeafNode.EMPTY;
  private int index;
  private byte[] key;
  private boolean hasStarted;
  private int modificationCount;

  /** {@code startKey} is inclusive; {@code endKey} is exclusive, or null for no bound. */
  TreeScanner(Tree tree, byte[] startKey, byte @Nullable [] endKey, boolean isDescending) {
    this.tree = tree;
    this.startKey = startKey;
    this.endKey = endKey;
    this.step = isDescending ? -1 : 1;

    this.key = startKey;
  }

  /** Moves to the next entry. After a false result the scanner is not used again. */
  boolean advance() {
    boolean isFound;
    if (!hasStarted) {
      hasStarted = true;
      isFound = seek(tree.getRoot(), step > 0 ? startKey : endKey, step > 0);
    } else if (modificationCount == tree.getModificationCount() && isInLeaf(index + step)) {
      index += step;
      isFound = true;
    } else {
      isFound = seek(tree.getRoot(), key, false);
    }
    modificationCount = tree.getModificationCount();
    if (!isFound || isBeyondRange()) {
      return false;
    }
    key = leaf.getKey(index, tree.getCells());
    return true;
  }

  byte[] getKey() {
    return key;
  }

  Object getValue() {
    return leaf.getValue(index, tree.getCells());
  }

  byte[] getBytes() {
    return StoredValue.toBytes(getValue());
  }

  Position getPosition() {
    return leaf.getPosition(index, tree.getCells());
  }

  long getEntrySize() {
    return leaf.getEntrySize(index, tree.getCells());
  }

  /** Writes the entry in the form of a {@link Cell}. */
  void writeEntry(ByteWriter writer) {
    LeafNode.External external = leaf.getExternal(index);
    if (external == null) {
      Cell cell = leaf.getCell(index, tree.getCells());
      writer.writeRaw(cell.page(), cell.offset(), cell.getSize());
      return;
    }
    writer.writeBytes(key).writePosition(getPosition());
    if (external.value() instanceof ExtentValue value) {
      value.writeRaw(writer.writeVarint(value.getLength()));
    } else {
      writer.writeBytes(getBytes());
    }
  }

  /**
   * Converts an entry in {@code next}, so that an iterator which waits after {@code hasNext} holds
   * no copy of a value. If {@code treeMayChange}, it has to convert the entry that {@code hasNext}
   * finds.
   */
  <T> Iterator<T> toIterator(Function<TreeScanner, T> converter, boolean treeMayChange) {
    return new Iterator<>() {
      private @Nullable T nextItem;
      private boolean isAtNext;
      private boolean isExhausted;

      @Override
      public boolean hasNext() {
        if (!isAtNext && !isExhausted) {
          isAtNext = advance();
          isExhausted = !isAtNext;
          nextItem = isAtNext && treeMayChange ? converter.apply(TreeScanner.this) : null;
        }
        return isAtNext;
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        T item = nextItem == null ? converter.apply(TreeScanner.this) : nextItem;
        isAtNext = false;
        nextItem = null;
        return item;
      }
    };
  }

  private boolean isBeyondRange() {
    return step > 0
        ? endKey != null && leaf.compareKey(index, endKey, tree.getCells()) >= 0
        : leaf.compareKey(index, startKey, tree.getCells()) < 0;
  }

  private boolean isInLeaf(int candidateIndex) {
    return candidateIndex >= 0 && candidateIndex < leaf.size;
  }

  /** Finds the first entry past {@code bound} in the scanner's direction; null is no bound. */
  private boolean seek(TreeNode node, byte @Nullable [] bound, boolean isInclusive) {
    int outerIndex = step > 0 ? 0 : node.size - 1;
    if (!(node instanceof InnerNode inner)) {
      leaf = (LeafNode) node;
      index =
          bound == null
              ? outerIndex
              : getIndexPast(leaf.findKey(bound, tree.getCells()), isInclusive);
      return isInLeaf(index);
    }
    int childIndex = bound == null ? outerIndex : inner.findChild(bound, tree.getCells());
    if (seek(inner.getChild(childIndex), bound, isInclusive)) {
      return true;
    }
    childIndex += step;
    return childIndex >= 0
        && childIndex < node.size
        && seek(inner.getChild(childIndex), null, true);
  }

  private int getIndexPast(int searchResult, boolean isInclusive) {
    if (searchResult >= 0) {
      return isInclusive ? searchResult : searchResult + step;
    }
    int insertionIndex = -searchResult - 1;
    return step > 0 ? insertionIndex : insertionIndex - 1;
  }
}
