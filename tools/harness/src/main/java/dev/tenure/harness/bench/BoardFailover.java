package dev.tenure.harness.bench;

/**
 * What the clients of one board saw around the fault of {@code --fault-at}. Times are microseconds
 * since the fault, or {@link #NEVER}.
 *
 * @param owner the last owner before the fault
 * @param filledBytes the shapes' bytes when the load began
 * @param attachedMicros when the first socket was attached at another owner
 * @param firstWriteScheduledMicros the scheduled time of the first write that was confirmed after
 *     that; negative if it was in flight at the fault
 * @param firstWriteConfirmedMicros when its confirmation arrived
 */
public record BoardFailover(
    String board,
    String owner,
    long filledBytes,
    long attachedMicros,
    long firstWriteScheduledMicros,
    long firstWriteConfirmedMicros) {
  public static final long NEVER = Long.MAX_VALUE;

  /** Returns whether a write was scheduled before the board had a new owner. */
  public boolean hasWaitingWrite() {
    return firstWriteScheduledMicros < attachedMicros;
  }
}
