package dev.tenure.core.storage.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns entries in ascending order into the parts of a run. It holds one part, twice while it joins
 * it. Call {@link #takePart} after each step.
 */
public final class RunWriter implements AutoCloseable {
  /** A part also ends when its index is this share of its target size, as with very long keys. */
  private static final int INDEX_DIVISOR = 32;

  private final RunSession session;
  private final RunLayout layout;
  private final BlockBuilder block;
  private final BlockBuilder index;
  private final BlockBuilder directory;
  private final PartBuilder part;
  private RunProgress progress;
  private byte @Nullable [] lastKey;
  private int partEntryCount;
  private int partContentBytes;
  private int listedPartCount;
  private @Nullable RunPart finishedPart;

  /** Continues after {@code progress}. The next key must be above those of its parts. */
  public RunWriter(RunSession session, RunLayout layout, RunProgress progress) {
    this.session = session;
    this.layout = layout;
    this.block = new BlockBuilder(session);
    this.index = new BlockBuilder(session);
    this.directory = new BlockBuilder(session);
    this.part = new PartBuilder(session);
    this.progress = progress;
    this.lastKey = progress.parts.isEmpty() ? null : progress.parts.getLast().lastKey();
  }

  /** After YIELD, the entry has not been added: pass it again. */
  public Step addEntry(RunEntry entry) {
    if (lastKey == null
        ? entry.followsDeletedGap()
        : Arrays.compareUnsigned(lastKey, entry.key()) >= 0) {
      throw new IllegalArgumentException(
          "keys must ascend, and the first follows no deleted gap: key=0x%s"
              .formatted(HexFormat.of().formatHex(entry.key())));
    }
    int entryBytes = BlockBuilder.estimateEntryBytes(entry);
    Step step = Step.DONE;
    if (block.getContentBytes() + entryBytes > layout.blockBytes()) {
      step = endBlock(entry.followsDeletedGap());
    }
    if (step == Step.DONE
        && block.isEmpty()
        && (partContentBytes + entryBytes > layout.partBytes()
            || index.getContentBytes()
                > Math.max(layout.blockBytes(), layout.partBytes() / INDEX_DIVISOR))) {
      step = endPart(entry.followsDeletedGap(), false);
    }
    if (step != Step.DONE) {
      return step;
    }
    if (!block.tryAddEntry(entry)) {
      return Step.FAILED;
    }
    lastKey = entry.key();
    partEntryCount++;
    return Step.DONE;
  }

  /** Ends the run. After DONE and {@link #takePart}, {@link #getProgress} has its reference. */
  public Step finish() {
    Step step = endBlock(false);
    return step == Step.DONE ? endPart(false, true) : step;
  }

  public boolean hasPart() {
    return finishedPart != null;
  }

  /** Returns a finished part once, or null. */
  public @Nullable RunPart takePart() {
    RunPart taken = finishedPart;
    finishedPart = null;
    return taken;
  }

  /** Covers the finished parts. */
  public RunProgress getProgress() {
    return progress;
  }

  @Override
  public void close() {
    block.close();
    index.close();
    directory.close();
    part.close();
    RunPart untaken = takePart();
    if (untaken != null) {
      untaken.reservation().release();
    }
  }

  private Step endBlock(boolean precedesDeletedGap) {
    if (block.isEmpty()) {
      return Step.DONE;
    }
    Step step = block.writeTo(part);
    if (step != Step.DONE) {
      return step;
    }
    if (!index.tryAddEntry(block.createSpan(precedesDeletedGap).encodeEntry())) {
      return Step.FAILED;
    }
    partContentBytes += block.getContentBytes();
    block.clear();
    return Step.DONE;
  }

  private Step endPart(boolean precedesDeletedGap, boolean isLast) {
    if (index.isEmpty() || lastKey == null) {
      return Step.DONE;
    }
    if (finishedPart != null) {
      throw new IllegalStateException("nobody has taken " + finishedPart.key());
    }
    Step step = index.writeTo(part);
    if (step != Step.DONE) {
      return step;
    }
    var parts = new ArrayList<>(progress.parts);
    parts.add(
        new Span(index.getFirstKey(), lastKey, precedesDeletedGap, index.getExtent(), Slice.EMPTY));
    step = isLast ? writeDirectory(parts) : Step.DONE;
    step = step == Step.DONE ? part.joinFrames() : step;
    if (step != Step.DONE) {
      return step;
    }
    finishedPart = part.takePart(RunRef.getPartKey(progress.name, progress.parts.size()));
    progress =
        new RunProgress(
            progress.name,
            parts,
            progress.entryCount + partEntryCount,
            progress.contentBytes + partContentBytes,
            progress.storedBytes + finishedPart.body().length,
            isLast ? directory.getExtent() : null);
    partEntryCount = 0;
    partContentBytes = 0;
    index.clear();
    return Step.DONE;
  }

  private Step writeDirectory(List<Span> parts) {
    for (; listedPartCount < parts.size(); listedPartCount++) {
      if (session.shouldYield()) {
        return Step.YIELD;
      }
      session.addWork(100);
      if (!directory.tryAddEntry(parts.get(listedPartCount).encodeEntry())) {
        return Step.FAILED;
      }
    }
    return directory.writeTo(part);
  }
}
