package dev.tenure.core.state;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Consecutive entries of one tree, decoded into leaves. The stored form is the entry count, and the
 * key, position and value of each entry in ascending key order.
 */
record SnapshotSection(List<TreeNode> leaves, int entryCount, long byteSize) {

  static SnapshotSection read(ByteReader reader, BiFunction<byte[], byte[], Object> valueDecoder) {
    int entryCount = reader.readLength();
    var leaves = new ArrayList<TreeNode>();
    long byteSize = 0;
    for (int index = 0; index < entryCount; index++) {
      byte[] key = reader.readBytes();
      Position position = reader.readPosition();
      Object value = valueDecoder.apply(key, reader.readBytes());
      checkKeyFollows(leaves, key);
      Tree.appendToLevel(leaves, true, key, value, position);
      byteSize += Tree.getEntrySize(key, value);
    }
    return new SnapshotSection(leaves, entryCount, byteSize);
  }

  static Tree join(List<SnapshotSection> sections) {
    var leaves = new ArrayList<TreeNode>();
    int entryCount = 0;
    long byteSize = 0;
    for (SnapshotSection section : sections) {
      if (section.entryCount > 0) {
        checkKeyFollows(leaves, section.leaves.getFirst().getKey(0));
        leaves.addAll(section.leaves);
        entryCount += section.entryCount;
        byteSize += section.byteSize;
      }
    }
    return Tree.fromLeaves(leaves, entryCount, byteSize);
  }

  private static void checkKeyFollows(List<TreeNode> leaves, byte[] key) {
    if (!leaves.isEmpty() && leaves.getLast().compareKey(leaves.getLast().size - 1, key) >= 0) {
      throw new MalformedDataException("snapshot keys are not in ascending order");
    }
  }
}
