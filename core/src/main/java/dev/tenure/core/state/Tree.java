package dev.tenure.core.state;

import dev.tenure.api.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy-on-write B+ tree from byte keys to values and positions, with an undo log.
 *
 * <p>Invariant: a node that another tree can reach is never modified. {@link #fork} replaces the
 * token that marks this tree's private nodes. No node but the root is empty.
 *
 * <p>Thread: one at a time. A tree that nobody modifies may be read and forked by any number.
 */
@SuppressWarnings("ReferenceEquality") // Ownership is by identity.
final class Tree {
  /** Approximates the heap that an entry takes beyond its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 48;

  private static final TreeNode EMPTY_LEAF = new TreeNode(null, true, 0, 0);

  /** A larger range is cut out by whole nodes, which costs a fork in a transaction. */
  private static final int MAX_SINGLE_REMOVAL_COUNT = 64;

  private sealed interface Undo {}

  private record RestoreEntry(byte[] key, @Nullable Object value, Position position)
      implements Undo {}

  private record RestoreTree(Tree tree) implements Undo {}

  private TreeNode root;
  private Object token = new Object();
  private int entryCount;
  private long byteSize;
  private int modificationCount;
  private final ArrayList<Undo> undoLog = new ArrayList<>();
  private boolean isRecordingUndo;

  Tree() {
    this(EMPTY_LEAF, 0, 0);
  }

  private Tree(TreeNode root, int entryCount, long byteSize) {
    this.root = root;
    this.entryCount = entryCount;
    this.byteSize = byteSize;
  }

  /** Builds a tree over {@code leaves}, which are in key order and not empty. */
  static Tree fromLeaves(List<TreeNode> leaves, int entryCount, long byteSize) {
    List<TreeNode> level = leaves;
    while (level.size() > 1) {
      var parents = new ArrayList<TreeNode>();
      for (TreeNode child : level) {
        appendToLevel(parents, false, child.getKey(0), child, Position.START);
      }
      level = parents;
    }
    return new Tree(level.isEmpty() ? EMPTY_LEAF : level.getFirst(), entryCount, byteSize);
  }

  /** Appends a slot to the last node of {@code level}, or to a new node if that one is full. */
  static void appendToLevel(
      List<TreeNode> level, boolean isLeaf, byte[] key, Object slot, Position position) {
    if (level.isEmpty() || level.getLast().size == TreeNode.MAX_SIZE) {
      level.add(new TreeNode(null, isLeaf, level.isEmpty() ? 0 : TreeNode.MAX_SIZE, 0));
    }
    level.getLast().insert(level.getLast().size, key, slot, position);
  }

  static long getEntrySize(byte[] key, Object value) {
    return (long) ENTRY_OVERHEAD_BYTES + key.length + StoredValue.getLength(value);
  }

  /** Returns an independent tree with the same entries, in constant time. */
  Tree fork() {
    if (root.owner == token) {
      token = new Object();
    }
    return new Tree(root, entryCount, byteSize);
  }

  TreeNode getRoot() {
    return root;
  }

  int getEntryCount() {
    return entryCount;
  }

  long getByteSize() {
    return byteSize;
  }

  int getModificationCount() {
    return modificationCount;
  }

  TreeNode findLeaf(byte[] key) {
    TreeNode node = root;
    while (!node.isLeaf) {
      node = node.getChild(node.findChild(key));
    }
    return node;
  }

  @Nullable Object get(byte[] key) {
    TreeNode leaf = findLeaf(key);
    int index = leaf.findKey(key);
    return index < 0 ? null : leaf.getSlot(index);
  }

  void put(byte[] key, Object value, Position position) {
    modificationCount++;
    root = getPrivateNode(root);
    TreeNode sibling = put(root, key, value, position);
    if (sibling != null) {
      var parent = new TreeNode(token, false, 2, 0);
      parent.insert(0, new byte[0], root, Position.START);
      parent.insert(1, sibling.getKey(0), sibling, Position.START);
      root = parent;
    }
  }

  void remove(byte[] key) {
    if (get(key) == null) {
      return;
    }
    modificationCount++;
    root = getPrivateNode(root);
    remove(root, key);
    shrinkRoot();
  }

  /** Removes from {@code startKey} up to, not including, {@code endKey}; null is unbounded. */
  void removeRange(byte[] startKey, byte @Nullable [] endKey) {
    var cursor = new TreeCursor(this, startKey, endKey, false);
    for (int count = 0; cursor.advance(); count++) {
      if (count == MAX_SINGLE_REMOVAL_COUNT) {
        if (isRecordingUndo) {
          undoLog.add(new RestoreTree(fork()));
        }
        modificationCount++;
        root = getPrivateNode(root);
        cutRange(root, startKey, endKey);
        shrinkRoot();
        return;
      }
      remove(cursor.getKey());
    }
  }

  void startUndoLog() {
    isRecordingUndo = true;
  }

  /** Ends the undo log, and first reverts its changes if {@code shouldRevert}. */
  void endUndoLog(boolean shouldRevert) {
    isRecordingUndo = false;
    if (shouldRevert) {
      for (Undo undo : undoLog.reversed()) {
        revert(undo);
      }
    }
    boolean wasLarge = undoLog.size() > TreeNode.MAX_SIZE;
    undoLog.clear();
    if (wasLarge) {
      undoLog.trimToSize();
    }
  }

  private void revert(Undo undo) {
    switch (undo) {
      case RestoreEntry(byte[] key, Object value, Position position) -> {
        if (value == null) {
          remove(key);
        } else {
          put(key, value, position);
        }
      }
      case RestoreTree(Tree tree) -> {
        modificationCount++;
        root = tree.root;
        entryCount = tree.entryCount;
        byteSize = tree.byteSize;
      }
    }
  }

  private void shrinkRoot() {
    while (!root.isLeaf && root.size <= 1) {
      root = root.size == 0 ? EMPTY_LEAF : getPrivateNode(root.getChild(0));
    }
  }

  /** Only the two children at the ends of the range are entered; those between are dropped. */
  private void cutRange(TreeNode node, byte[] startKey, byte @Nullable [] endKey) {
    if (node.isLeaf) {
      for (int index = node.size - 1;
          index >= 0 && node.compareKey(index, startKey) >= 0;
          index--) {
        if (endKey == null || node.compareKey(index, endKey) < 0) {
          subtractSlot(node, index);
          node.remove(index);
        }
      }
      return;
    }
    int firstIndex = node.findChild(startKey);
    int lastIndex = endKey == null ? node.size - 1 : node.findChild(endKey);
    for (int index = lastIndex; index >= firstIndex; index--) {
      if (index > firstIndex && index < lastIndex) {
        subtractSlot(node, index);
        node.remove(index);
      } else {
        cutRange(getPrivateChild(node, index), startKey, endKey);
        if (node.getChild(index).size == 0) {
          node.remove(index);
        }
      }
    }
  }

  /** Takes the entry or the subtree in a slot out of the totals. */
  private void subtractSlot(TreeNode node, int index) {
    if (node.isLeaf) {
      entryCount--;
      byteSize -= getEntrySize(node.getKey(index), node.getSlot(index));
    } else {
      TreeNode child = node.getChild(index);
      for (int childIndex = 0; childIndex < child.size; childIndex++) {
        subtractSlot(child, childIndex);
      }
    }
  }

  /** Returns the new right sibling of {@code node} if it was split. */
  private @Nullable TreeNode put(TreeNode node, byte[] key, Object value, Position position) {
    if (!node.isLeaf) {
      int index = node.findChild(key);
      TreeNode sibling = put(getPrivateChild(node, index), key, value, position);
      return sibling == null
          ? null
          : insert(node, index + 1, sibling.getKey(0), sibling, Position.START);
    }
    byteSize += getEntrySize(key, value);
    int index = node.findKey(key);
    if (index >= 0) {
      discardValue(node, index, key);
      node.set(index, value, position);
      return null;
    }
    entryCount++;
    if (isRecordingUndo) {
      undoLog.add(new RestoreEntry(key, null, Position.START));
    }
    return insert(node, -index - 1, key, value, position);
  }

  private @Nullable TreeNode insert(
      TreeNode node, int index, byte[] key, Object slot, Position position) {
    if (node.size < TreeNode.MAX_SIZE) {
      node.insert(index, key, slot, position);
      return null;
    }
    // Ascending keys never return to the left node, so an even split would leave it half empty.
    int splitIndex = index == node.size ? node.size * 7 / 8 : node.size / 2;
    TreeNode sibling = node.copy(splitIndex, token);
    node.truncate(splitIndex);
    if (index <= splitIndex) {
      node.insert(index, key, slot, position);
    } else {
      sibling.insert(index - splitIndex, key, slot, position);
    }
    return sibling;
  }

  private void remove(TreeNode node, byte[] key) {
    if (node.isLeaf) {
      int index = node.findKey(key);
      discardValue(node, index, key);
      entryCount--;
      node.remove(index);
      return;
    }
    int index = node.findChild(key);
    TreeNode child = getPrivateChild(node, index);
    remove(child, key);
    if (child.size == 0) {
      node.remove(index);
    } else if (child.isLeaf && node.size > 1) {
      mergeSparseLeaves(node, Math.max(0, index - 1));
    }
  }

  /** Inner nodes are not merged: they are a thirty-second of the nodes. */
  private void mergeSparseLeaves(TreeNode parent, int leftIndex) {
    TreeNode right = parent.getChild(leftIndex + 1);
    if (parent.getChild(leftIndex).size + right.size <= TreeNode.MAX_SIZE / 2) {
      TreeNode left = getPrivateChild(parent, leftIndex);
      for (int index = 0; index < right.size; index++) {
        left.insert(left.size, right.getKey(index), right.getSlot(index), right.getPosition(index));
      }
      parent.remove(leftIndex + 1);
    }
  }

  private void discardValue(TreeNode leaf, int index, byte[] key) {
    byteSize -= getEntrySize(key, leaf.getSlot(index));
    if (isRecordingUndo) {
      undoLog.add(new RestoreEntry(key, leaf.getSlot(index), leaf.getPosition(index)));
    }
  }

  private TreeNode getPrivateNode(TreeNode node) {
    return node.owner == token ? node : node.copy(0, token);
  }

  private TreeNode getPrivateChild(TreeNode parent, int index) {
    TreeNode child = parent.getChild(index);
    if (child.owner != token) {
      child = child.copy(0, token);
      parent.set(index, child, Position.START);
    }
    return child;
  }
}
