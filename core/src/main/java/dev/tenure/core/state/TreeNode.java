package dev.tenure.core.state;

import dev.tenure.api.Position;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link Tree}. Keys are packed into one array, so that a search reads a few adjacent
 * cache lines and a key is not a heap object.
 *
 * <p>A leaf's slots hold values and their positions. An inner node's slots hold children, and key
 * {@code i} is a lower bound of child {@code i}; key 0 is not used.
 *
 * <p>Invariant: only the tree whose current token is {@code owner} modifies the node.
 */
final class TreeNode {
  static final int MAX_SIZE = 32;
  private static final long[] NO_POSITIONS = {};

  final @Nullable Object owner;
  final boolean isLeaf;
  int size;
  private byte[] keyBytes;
  private int[] keyOffsets;
  private Object[] slots;
  private long[] positions;

  TreeNode(@Nullable Object owner, boolean isLeaf, int capacity, int keyCapacity) {
    this.owner = owner;
    this.isLeaf = isLeaf;
    keyBytes = new byte[keyCapacity];
    keyOffsets = new int[capacity + 1];
    slots = new Object[capacity];
    positions = isLeaf ? new long[2 * capacity] : NO_POSITIONS;
  }

  /** Returns the index of {@code key} in a leaf, or {@code -insertionIndex - 1}. */
  int findKey(byte[] key) {
    return search(key, 0);
  }

  int findChild(byte[] key) {
    int index = search(key, 1);
    return index >= 0 ? index : -index - 2;
  }

  private int search(byte[] key, int firstIndex) {
    int low = firstIndex;
    int high = size - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compareKey(middle, key);
      if (order < 0) {
        low = middle + 1;
      } else if (order > 0) {
        high = middle - 1;
      } else {
        return middle;
      }
    }
    return -low - 1;
  }

  int compareKey(int index, byte[] key) {
    return Arrays.compareUnsigned(
        keyBytes, keyOffsets[index], keyOffsets[index + 1], key, 0, key.length);
  }

  byte[] getKey(int index) {
    return Arrays.copyOfRange(keyBytes, keyOffsets[index], keyOffsets[index + 1]);
  }

  Object getSlot(int index) {
    return slots[index];
  }

  TreeNode getChild(int index) {
    return (TreeNode) slots[index];
  }

  Position getPosition(int index) {
    return new Position(positions[2 * index], positions[2 * index + 1]);
  }

  void set(int index, Object slot, Position position) {
    slots[index] = slot;
    if (isLeaf) {
      positions[2 * index] = position.epoch();
      positions[2 * index + 1] = position.sequence();
    }
  }

  void insert(int index, byte[] key, Object slot, Position position) {
    reserve(key.length);
    int keyStart = keyOffsets[index];
    System.arraycopy(
        keyBytes, keyStart, keyBytes, keyStart + key.length, keyOffsets[size] - keyStart);
    System.arraycopy(key, 0, keyBytes, keyStart, key.length);
    for (int offsetIndex = size; offsetIndex >= index; offsetIndex--) {
      keyOffsets[offsetIndex + 1] = keyOffsets[offsetIndex] + key.length;
    }
    moveSlots(index, index + 1);
    size++;
    set(index, slot, position);
  }

  void remove(int index) {
    int keyEnd = keyOffsets[index + 1];
    int keyLength = keyEnd - keyOffsets[index];
    System.arraycopy(keyBytes, keyEnd, keyBytes, keyEnd - keyLength, keyOffsets[size] - keyEnd);
    for (int offsetIndex = index + 1; offsetIndex < size; offsetIndex++) {
      keyOffsets[offsetIndex] = keyOffsets[offsetIndex + 1] - keyLength;
    }
    moveSlots(index + 1, index);
    truncate(size - 1);
  }

  /** Copies the entries from {@code start} on into a new node of the same capacity. */
  TreeNode copy(int start, Object newOwner) {
    var copy = new TreeNode(newOwner, isLeaf, slots.length, keyBytes.length);
    copy.size = size - start;
    int keyStart = keyOffsets[start];
    System.arraycopy(keyBytes, keyStart, copy.keyBytes, 0, keyOffsets[size] - keyStart);
    for (int index = 1; index <= copy.size; index++) {
      copy.keyOffsets[index] = keyOffsets[start + index] - keyStart;
    }
    System.arraycopy(slots, start, copy.slots, 0, copy.size);
    if (isLeaf) {
      System.arraycopy(positions, 2 * start, copy.positions, 0, 2 * copy.size);
    }
    return copy;
  }

  void truncate(int newSize) {
    Arrays.fill(slots, newSize, size, null);
    size = newSize;
  }

  private void moveSlots(int sourceIndex, int targetIndex) {
    int count = size - sourceIndex;
    if (count > 0) {
      System.arraycopy(slots, sourceIndex, slots, targetIndex, count);
      if (isLeaf) {
        System.arraycopy(positions, 2 * sourceIndex, positions, 2 * targetIndex, 2 * count);
      }
    }
  }

  private void reserve(int keyLength) {
    if (size == slots.length) {
      int capacity = Math.min(MAX_SIZE, Math.max(2, 2 * size));
      slots = Arrays.copyOf(slots, capacity);
      keyOffsets = Arrays.copyOf(keyOffsets, capacity + 1);
      positions = isLeaf ? Arrays.copyOf(positions, 2 * capacity) : NO_POSITIONS;
    }
    int requiredBytes = keyOffsets[size] + keyLength;
    if (requiredBytes > keyBytes.length) {
      int averageKeyLength = Math.ceilDiv(requiredBytes, size + 1);
      keyBytes = Arrays.copyOf(keyBytes, averageKeyLength * slots.length);
    }
  }
}
