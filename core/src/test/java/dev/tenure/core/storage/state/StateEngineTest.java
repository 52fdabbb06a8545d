package dev.tenure.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation.Append;
import dev.tenure.core.storage.state.Operation.Delete;
import dev.tenure.core.storage.state.Operation.DeleteRange;
import dev.tenure.core.storage.state.Operation.Overwrite;
import dev.tenure.core.storage.state.Operation.Put;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Pages, extents, compaction, heap accounting and delta snapshots, against a model. */
class StateEngineTest {
  private static final int PART_BYTES = 100_000;

  @Property(tries = 24, seed = "1")
  void matchesTheModelThroughSnapshotsDeltasAndTransfers(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    int keyCount = List.of(5, 300, 60_000).get(random.nextInt(3));
    var state = new ObjectState();
    var model = new TreeMap<String, Entry>();
    var snapshots = new LinkedHashMap<StateSnapshot, TreeMap<String, Entry>>();
    var storedParts = new ArrayList<byte[]>();
    long storedSequence = 0;
    for (int round = 0; round < 120; round++) {
      Transaction transaction = beginTransaction(state);
      var changedModel = new TreeMap<>(model);
      for (int count = round == 0 ? keyCount : random.nextInt(10 + keyCount / 60);
          count > 0;
          count--) {
        Operation operation = drawOperation(random, keyCount, changedModel, round > 0);
        transaction.apply(operation);
        applyToModel(changedModel, operation, transaction.getPosition());
      }
      if (round > 0 && random.nextInt(4) == 0) {
        transaction.rollBack();
      } else {
        transaction.commit();
        model = changedModel;
      }
      switch (random.nextInt(20)) {
        case 0 -> snapshots.put(state.snapshot(), model);
        case 1 -> state = new ObjectState(state.snapshot());
        case 2 ->
            state =
                new ObjectState(
                    StateSnapshot.decode(
                        SnapshotEncoder.createFull(state.snapshot(), storedSequence, PART_BYTES)
                            .encodeParts()));
        case 3, 4 -> {
          storedParts.addAll(
              SnapshotEncoder.createDelta(state.snapshot(), storedSequence, PART_BYTES)
                  .encodeParts());
          storedSequence = state.getPosition().sequence();
          checkState(StateSnapshot.decode(storedParts), model);
        }
        default -> {}
      }
    }
    checkState(state, model);
    snapshots.forEach(StateEngineTest::checkState);
  }

  @Test
  void deltaOfATransferredStateHoldsOnlyTheChanges() {
    ObjectState state = createState(20_000);
    var parts = new ArrayList<>(state.snapshot().encode(PART_BYTES));
    write(state, new Delete(createKey(1)));
    write(state, new DeleteRange("shape/1", "shape/2"));
    state =
        new ObjectState(
            StateSnapshot.decode(
                SnapshotEncoder.createFull(state.snapshot(), 20_000, PART_BYTES).encodeParts()));
    write(state, new Put(createKey(2), new byte[200]));

    List<byte[]> delta =
        SnapshotEncoder.createDelta(state.snapshot(), 20_000, PART_BYTES).encodeParts();

    assertThat(delta).singleElement().satisfies(part -> assertThat(part).hasSizeLessThan(400));
    assertThatThrownBy(() -> StateSnapshot.decode(delta)).hasMessageContaining("does not follow");
    parts.addAll(delta);
    assertThat(StateSnapshot.decode(parts).encode(PART_BYTES))
        .containsExactlyElementsOf(state.snapshot().encode(PART_BYTES));
  }

  @Test
  void boundsTheHeapThroughInsertsOverwritesAndDeletions() {
    int keyCount = 50_000;
    long entryBytes = createKey(0).length() + 200L;
    ObjectState state = createState(keyCount);
    assertThat(state.getHeapBytes()).isBetween(keyCount * entryBytes, keyCount * (entryBytes + 24));

    var random = new SplittableRandom(1);
    for (int count = 0; count < 4 * keyCount; count++) {
      write(state, new Put(createKey(random.nextInt(keyCount)), new byte[200]));
    }
    assertThat(state.getHeapBytes()).isLessThan(keyCount * (entryBytes + 24) * 5 / 4);

    write(state, new DeleteRange("", null));
    assertThat(state.getHeapBytes()).isLessThan(32 << 10);
  }

  @Test
  void refusesAnOverwriteOutsideTheValue() {
    ObjectState state = createState(1);
    Transaction transaction = beginTransaction(state);
    for (Overwrite overwrite :
        List.of(
            new Overwrite(createKey(0), 200, new byte[1]),
            new Overwrite(createKey(0), -1, new byte[1]),
            new Overwrite("absent", 0, new byte[0]))) {
      assertThatThrownBy(() -> transaction.apply(overwrite))
          .hasMessageContaining("within an existing value");
    }
    transaction.rollBack();
    write(state, new Overwrite(createKey(0), 198, new byte[] {1}));
    assertThat(state.getValue(createKey(0))).hasSize(200).endsWith(0, 1, 0);
  }

  @Test
  void keepsEarlierVersionsThroughConsecutiveOverwritesOfOneValue() {
    ObjectState state = createState(1);
    String key = createKey(0);
    write(state, new Overwrite(key, 0, new byte[] {1}));
    StateSnapshot earlier = state.snapshot();

    for (boolean commits : List.of(false, true)) {
      Transaction transaction = beginTransaction(state);
      assertThat(state.getValue(key)).startsWith(1, 0, 0, 0);
      transaction.apply(new Overwrite(key, 0, new byte[0]));
      transaction.apply(new Overwrite(key, 1, new byte[] {2}));
      transaction.apply(new Overwrite(key, 3, new byte[] {3}));
      assertThatThrownBy(() -> transaction.apply(new Overwrite(key, 200, new byte[1])))
          .hasMessageContaining("within an existing value");
      transaction.apply(new Overwrite(key, 4, new byte[] {4}));
      if (commits) {
        transaction.commit();
      } else {
        transaction.rollBack();
      }
    }

    assertThat(state.getValue(key)).startsWith(1, 2, 0, 3, 4);
    assertThat(earlier.getValue(key)).startsWith(1, 0, 0, 0, 0);
  }

  private static ObjectState createState(int keyCount) {
    var state = new ObjectState();
    for (int number = 0; number < keyCount; number++) {
      write(state, new Put(createKey(number), new byte[200]));
    }
    return state;
  }

  private static String createKey(long number) {
    return "shape/%016x".formatted(number * 0x9e3779b97f4a7c15L);
  }

  private static void write(ObjectState state, Operation operation) {
    var position = new Position(1, state.getPosition().sequence() + 1);
    state.apply(
        WriteRecord.decode(new WriteRecord(position, 0, "user", 1, List.of(operation)).encode()));
  }

  private static Transaction beginTransaction(ObjectState state) {
    return state.beginTransaction(
        new Position(1, state.getPosition().sequence() + 1), 0, "user", 1);
  }

  private static Operation drawOperation(
      SplittableRandom random,
      int keyCount,
      NavigableMap<String, Entry> model,
      boolean mayDeleteRange) {
    int number = random.nextInt(keyCount);
    // Long shared infixes make the heads of different keys equal.
    String key = "k" + number % 997 + "/infix\0".repeat(number % 3) + number / 997;
    var bytes = new byte[random.nextInt(random.nextInt(keyCount / 50 + 4) == 0 ? 40_000 : 100)];
    random.nextBytes(bytes);
    int choice = random.nextInt(10);
    if (mayDeleteRange && random.nextInt(keyCount / 20 + 50) == 0) {
      return new DeleteRange(
          key, random.nextInt(10) == 0 ? null : "k" + (number % 997 + random.nextInt(60)));
    } else if (choice < 2 && model.containsKey(key)) {
      int length = model.get(key).value().length;
      int offset = random.nextInt(length + 1);
      return new Overwrite(
          key, offset, Arrays.copyOf(bytes, Math.min(bytes.length, length - offset)));
    }
    return choice == 2
        ? new Delete(key)
        : choice < 5 ? new Append(key, bytes) : new Put(key, bytes);
  }

  private static void applyToModel(
      NavigableMap<String, Entry> model, Operation operation, Position position) {
    switch (operation) {
      case Put(String key, byte[] value) -> model.put(key, new Entry(key, value, position));
      case Append(String key, byte[] suffix) ->
          applyToModel(
              model,
              new Overwrite(
                  key, model.containsKey(key) ? model.get(key).value().length : 0, suffix),
              position);
      case Overwrite(String key, long offset, byte[] bytes) -> {
        byte[] previous = model.containsKey(key) ? model.get(key).value() : new byte[0];
        byte[] value =
            Arrays.copyOf(previous, Math.max(previous.length, (int) offset + bytes.length));
        System.arraycopy(bytes, 0, value, (int) offset, bytes.length);
        model.put(key, new Entry(key, value, position));
      }
      case Delete(String key) -> model.remove(key);
      case DeleteRange(String start, String end) ->
          model.tailMap(start).keySet().removeIf(key -> end == null || key.compareTo(end) < 0);
      default -> throw new AssertionError("unexpected operation: " + operation);
    }
  }

  private static void checkState(StateView state, NavigableMap<String, Entry> model) {
    assertThat(state.getEntryCount()).isEqualTo(model.size());
    Iterator<Entry> entries = state.scanPrefix("");
    long expectedBytes = 0;
    for (Entry expected : model.values()) {
      for (Entry actual : List.of(entries.next(), state.getEntry(expected.key()))) {
        if (!actual.key().equals(expected.key())
            || !actual.position().equals(expected.position())
            || !Arrays.equals(actual.value(), expected.value())) {
          throw new AssertionError("expected %s, got %s".formatted(expected, actual));
        }
      }
      expectedBytes += Tree.getEntrySize(expected.key().length(), expected.value().length);
    }
    assertThat(entries).isExhausted();
    assertThat(state.getStorageByteSize()).isEqualTo(expectedBytes);
    assertThat(computeFixedHeapBytes(state.values)).isEqualTo(computeFixedHeapBytes(new Tree()));
  }

  /** Subtracts what a traversal finds from the total that the tree maintains incrementally. */
  private static long computeFixedHeapBytes(Tree tree) {
    return tree.getHeapBytes()
        - sumHeapBytes(tree.getRoot())
        - tree.getCells().getHeapBytes()
        - tree.getDeletions().content().getHeapBytes();
  }

  private static long sumHeapBytes(TreeNode node) {
    long byteCount = node.getHeapBytes();
    for (int index = 0; index < node.size; index++) {
      byteCount +=
          switch (node) {
            case InnerNode inner -> sumHeapBytes(inner.getChild(index));
            case LeafNode leaf ->
                leaf.getExternal(index) == null ? 0 : leaf.getExternal(index).getHeapBytes();
          };
    }
    return byteCount;
  }
}
