package dev.tenure.core.storage.state;

import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cuts a snapshot, or its changes since an earlier one, into parts in the format that {@link
 * SnapshotDecoder} reads. Creating an encoder visits every entry.
 *
 * <p>Thread: any. The parts may be encoded in parallel.
 */
public final class SnapshotEncoder {
  private static final int HEADER_BYTES = 128;

  /** What is encoded of one tree: {@code deletions}, and the entries after {@code baseSequence}. */
  private record Source(Tree tree, DeletionLog deletions, long baseSequence) {
    boolean advance(TreeScanner scanner) {
      while (scanner.advance()) {
        if (baseSequence == 0 || scanner.getPosition().sequence() > baseSequence) {
          return true;
        }
      }
      return false;
    }
  }

  /** The entries of one part, with an array element for each source. */
  private static final class PartPlan {
    final byte[][] startKeys = {HostTable.NO_BYTES, HostTable.NO_BYTES};
    final int[] entryCounts = {0, 0};
    long byteSize;
  }

  private final StateView.Header header;
  private final long baseSequence;
  private final List<Source> sources = new ArrayList<>();
  private final List<PartPlan> plans = new ArrayList<>(List.of(new PartPlan()));

  private SnapshotEncoder(
      StateSnapshot snapshot,
      long baseSequence,
      long deletionsAfterSequence,
      long targetPartBytes) {
    this.header = snapshot.getHeader();
    this.baseSequence = baseSequence;
    for (Tree tree : List.of(snapshot.hostTables, snapshot.values)) {
      DeletionLog deletions = tree.getDeletions().dropThrough(deletionsAfterSequence);
      sources.add(
          new Source(tree, deletions, deletions.startSequence() > baseSequence ? 0 : baseSequence));
      plans.getFirst().byteSize += deletions.content().getLength();
    }
    for (int index = 0; index < sources.size(); index++) {
      planSource(index, targetPartBytes);
    }
  }

  /**
   * Encodes the whole state. It includes the log of the deletions after {@code storedSequence}, so
   * that the decoded state can give a delta to a stored snapshot at that sequence.
   */
  public static SnapshotEncoder createFull(
      StateSnapshot snapshot, long storedSequence, long targetPartBytes) {
    return new SnapshotEncoder(snapshot, 0, storedSequence, targetPartBytes);
  }

  /** Encodes the changes since the state of the same history at {@code baseSequence}. */
  public static SnapshotEncoder createDelta(
      StateSnapshot snapshot, long baseSequence, long targetPartBytes) {
    return new SnapshotEncoder(snapshot, baseSequence, baseSequence, targetPartBytes);
  }

  /** Returns the size of the encoded entries, counted as by {@link StateView#getByteSize}. */
  public long getByteSize() {
    return plans.stream().mapToLong(plan -> plan.byteSize).sum();
  }

  /** Returns at least 1. */
  public int getPartCount() {
    return plans.size();
  }

  /** Returns an upper estimate of the bytes that {@link #writePart} writes. */
  public int estimatePartBytes(int partIndex) {
    return Math.toIntExact(plans.get(partIndex).byteSize + HEADER_BYTES);
  }

  public byte[] encodePart(int partIndex) {
    return writePart(partIndex, new ByteWriter(estimatePartBytes(partIndex))).toByteArray();
  }

  public List<byte[]> encodeParts() {
    return IntStream.range(0, getPartCount()).mapToObj(this::encodePart).toList();
  }

  public ByteWriter writePart(int partIndex, ByteWriter writer) {
    PartPlan plan = plans.get(partIndex);
    new PartHeader(header, partIndex, plans.size(), baseSequence).write(writer);
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      if (partIndex == 0) {
        source.deletions.write(writer);
      }
      writer.writeVarint(plan.entryCounts[index]);
      var scanner = new TreeScanner(source.tree, plan.startKeys[index], null, false);
      for (int count = 0; count < plan.entryCounts[index] && source.advance(scanner); count++) {
        scanner.writeEntry(writer);
      }
    }
    return writer;
  }

  private void planSource(int sourceIndex, long targetPartBytes) {
    Source source = sources.get(sourceIndex);
    var scanner = new TreeScanner(source.tree, HostTable.NO_BYTES, null, false);
    while (source.advance(scanner)) {
      if (plans.getLast().byteSize >= targetPartBytes) {
        plans.add(new PartPlan());
      }
      PartPlan plan = plans.getLast();
      if (plan.entryCounts[sourceIndex]++ == 0) {
        plan.startKeys[sourceIndex] = scanner.getKey();
      }
      plan.byteSize += scanner.getEntrySize();
    }
  }
}
