package dev.tenure.harness.bench;

import dev.tenure.wire.ServerFrame;

/** Collects the {@link BoardFailover} of one board. Thread: the board's generator thread. */
final class FailoverTracker {
  private String owner = "";
  private long attachedMicros = BoardFailover.NEVER;
  private long firstWriteScheduledMicros = BoardFailover.NEVER;
  private long firstWriteConfirmedMicros = BoardFailover.NEVER;

  /** Returns the last owner before the fault, or an empty string for a board that opened later. */
  String getOwner() {
    return owner;
  }

  void recordWelcome(LoadContext context, ServerFrame.Welcome welcome) {
    long nowMicros = context.getMicrosSinceFault(System.nanoTime());
    if (nowMicros < 0) {
      owner = welcome.ownerName();
    } else if (!owner.isEmpty() && !owner.equals(welcome.ownerName())) {
      attachedMicros = Math.min(attachedMicros, nowMicros);
    }
  }

  /** A write that the old owner logged is confirmed by the new one, with its old position. */
  void recordConfirmation(LoadContext context, long scheduledNanos) {
    if (attachedMicros != BoardFailover.NEVER && firstWriteConfirmedMicros == BoardFailover.NEVER) {
      firstWriteScheduledMicros = context.getMicrosSinceFault(scheduledNanos);
      firstWriteConfirmedMicros = context.getMicrosSinceFault(System.nanoTime());
    }
  }

  BoardFailover createResult(String board, long filledBytes) {
    return new BoardFailover(
        board,
        owner,
        filledBytes,
        attachedMicros,
        firstWriteScheduledMicros,
        firstWriteConfirmedMicros);
  }
}
