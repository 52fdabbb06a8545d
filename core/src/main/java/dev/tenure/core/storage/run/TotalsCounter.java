package dev.tenure.core.storage.run;

import dev.tenure.core.storage.run.RunEntry.Kind;
import dev.tenure.wire.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the exact totals of a state after blind writes. It reads the earlier value of each changed
 * key, unless the filters exclude one, and everything in a deleted range.
 */
public final class TotalsCounter implements AutoCloseable {
  private final RunSession session;
  private final MergingScanner changes;
  private final MergingScanner olderScanner;
  private final PointReader olderReader;
  private long keyCount;
  private long byteCount;
  private byte[] previousKey = {};
  private @Nullable RunEntry change;
  private boolean isInGap;

  /**
   * Counts all layers, and reads the older ones only where the newer ones change them.
   *
   * @param newerLayers the changes, the newest first. They must not change.
   * @param olderLayers all the others, which have {@code olderTotals}
   */
  public TotalsCounter(
      RunSession session, List<Layer> newerLayers, List<Layer> olderLayers, Totals olderTotals) {
    this.session = session;
    this.changes = new MergingScanner(session, newerLayers, ScanRange.ALL_ENTRIES, false);
    this.olderScanner = new MergingScanner(session, olderLayers, ScanRange.ALL_ENTRIES, true);
    this.olderReader = new PointReader(session, olderLayers);
    this.keyCount = olderTotals.keyCount();
    this.byteCount = olderTotals.byteCount();
  }

  /** After DONE, {@link #getTotals} has the result. */
  public Step countChanges() {
    while (true) {
      if (change == null) {
        Step step = changes.advance();
        change = changes.getEntry();
        if (change == null) {
          return step;
        }
        isInGap = change.followsDeletedGap();
        if (isInGap) {
          olderScanner.seek(previousKey, false);
        }
        olderReader.seek(change.key());
      }
      Step step = subtractGap(change.key());
      step = step == Step.DONE && change.kind() != Kind.BOUNDARY ? countKey(change) : step;
      if (step != Step.DONE) {
        return step;
      }
      previousKey = change.key();
      change = null;
    }
  }

  public Totals getTotals() {
    return new Totals(keyCount, byteCount);
  }

  @Override
  public void close() {
    changes.close();
    olderScanner.close();
    olderReader.close();
  }

  private Step subtractGap(byte[] endKey) {
    while (isInGap) {
      Step step = olderScanner.advance();
      if (step != Step.DONE) {
        return step;
      }
      RunEntry deleted = olderScanner.getEntry();
      isInGap = deleted != null && Arrays.compareUnsigned(deleted.key(), endKey) < 0;
      if (deleted != null && isInGap) {
        addEntry(-1, deleted.key(), deleted.value().length());
      }
    }
    return Step.DONE;
  }

  private Step countKey(RunEntry entry) {
    Step step = olderReader.loadEntry();
    if (step != Step.DONE) {
      return step;
    }
    RunEntry older = olderReader.getEntry();
    int olderLength = older == null ? 0 : older.value().length();
    if (older != null) {
      addEntry(-1, entry.key(), olderLength);
    }
    try {
      switch (entry.kind()) {
        case PUT -> addEntry(1, entry.key(), entry.value().length());
        case PATCH -> addEntry(1, entry.key(), olderLength + Patch.getSuffixLength(entry.value()));
        case DELETE, BOUNDARY -> {}
      }
    } catch (MalformedDataException e) {
      return session.fail(Patch.describeDamage(entry, e));
    }
    return Step.DONE;
  }

  private void addEntry(int sign, byte[] key, int valueLength) {
    keyCount += sign;
    byteCount += (long) sign * (key.length + valueLength);
  }
}
