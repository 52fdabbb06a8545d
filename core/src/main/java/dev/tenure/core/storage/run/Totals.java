package dev.tenure.core.storage.run;

/**
 * The size of a state's live entries.
 *
 * @param byteCount that of their keys and values
 */
public record Totals(long keyCount, long byteCount) {
  public static final Totals ZERO = new Totals(0, 0);

  /** An entry's lengths, flags and position usually take this much. */
  private static final int ENTRY_OVERHEAD_BYTES = 13;

  /** Estimates the {@link Layer#contentBytes} of a run with exactly these entries. */
  public long estimateContentBytes() {
    return byteCount + ENTRY_OVERHEAD_BYTES * keyCount;
  }
}
