package dev.tenure.core.storage.history;

import java.time.Instant;
import java.util.UUID;

/**
 * The stored state of one import or recovery (R21).
 *
 * @param command the name of the command that resumes the batch
 */
public record BatchRecord(UUID id, String command, long startMillis, State state) {
  /**
   * STAGING becomes COMMITTED or ABORTED, and COMMITTED becomes FINISHED. A batch without alarms
   * and outboxes starts as COMMITTED.
   */
  public enum State {
    STAGING,
    COMMITTED,
    FINISHED,
    ABORTED;

    public boolean isCommitted() {
      return this == COMMITTED || this == FINISHED;
    }

    public boolean isFinal() {
      return this == FINISHED || this == ABORTED;
    }
  }

  BatchRecord withState(State next) {
    return new BatchRecord(id, command, startMillis, next);
  }

  /** Returns what the state means for the batch's objects, and the operator's next step. */
  public String describeState() {
    String consequence =
        switch (state) {
          case STAGING ->
              "has not created all its objects, so the created ones are unavailable; unless it is still running, run it again or run 'tenure abort-batch %s'"
                  .formatted(id);
          case COMMITTED ->
              "has not started all alarms and outboxes; unless it is still running, run it again";
          case FINISHED -> "has finished";
          case ABORTED ->
              "was aborted, so its objects are unavailable; import or recover them again, or delete them with --force";
        };
    return "'tenure %s' of %s (batch %s) %s"
        .formatted(command, Instant.ofEpochMilli(startMillis), id, consequence);
  }
}
