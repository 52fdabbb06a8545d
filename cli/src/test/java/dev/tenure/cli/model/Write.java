package dev.tenure.cli.model;

import dev.tenure.api.ObjectId;
import java.util.regex.Pattern;

/**
 * One run of a handler, which may or may not commit.
 *
 * @param workId names the request, message, alarm or task, which must apply once
 * @param target the receiver, if {@code kind} is {@code SEND}
 */
record Write(int id, ObjectId objectId, String workId, Kind kind, ObjectId target, long timeNanos)
    implements Comparable<Write> {
  /** What a handler does besides storing the write's marker. */
  enum Kind {
    PLAIN,
    OVERWRITE,
    SEND,
    ALARM,
    TASK,
    PURGE,
    DELETE
  }

  /** Starts the work id of a run of {@code onDelete}. */
  static final String OPERATOR_DELETION_PREFIX = "delete-";

  /** Matches {@link #getMarker} and {@link #getSecret}. */
  static final Pattern VALUE_PATTERN = Pattern.compile("<[ws](\\d+)>");

  /** Returns the value that shows this write in a state. No handler removes it. */
  String getMarker() {
    return "<w" + id + ">";
  }

  /** Returns the value that an {@code OVERWRITE} stores until the next one. */
  String getSecret() {
    return "<s" + id + ">";
  }

  /** Returns the work id of the message, alarm or task that this write starts. */
  String getFollowUpId() {
    return "after-" + id;
  }

  /** Whether a request has deleted the object, and not an operator. */
  boolean isSelfDeletion() {
    return kind == Kind.DELETE && !workId.startsWith(OPERATOR_DELETION_PREFIX);
  }

  boolean hasFollowUp() {
    return kind == Kind.SEND || kind == Kind.ALARM || kind == Kind.TASK;
  }

  Interval getIntervalThrough(Interval later) {
    return new Interval(timeNanos, later.getEndNanos());
  }

  @Override
  public int compareTo(Write other) {
    return Integer.compare(id, other.id);
  }

  @Override
  public String toString() {
    return "w%d (%s of %s on %s)".formatted(id, kind, workId, objectId);
  }
}
