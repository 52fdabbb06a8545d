package dev.tenure.cli.model;

import java.util.SortedSet;
import java.util.TreeSet;

/** The content of an object: its writes, and the one among them whose secret it has, or null. */
record State(SortedSet<Write> writes, Write secretWrite) {
  static final State EMPTY = new State(new TreeSet<>(), null);

  boolean contains(Write write) {
    return writes.contains(write);
  }

  boolean containsWork(String workId) {
    return writes.stream().anyMatch(write -> write.workId().equals(workId));
  }

  /** Whether the object takes no further work, and is erased once its outbox is empty. */
  boolean isDeleting() {
    return writes.stream().anyMatch(write -> write.kind() == Write.Kind.DELETE);
  }

  State apply(Write write) {
    var result = new TreeSet<>(writes);
    result.add(write);
    return new State(result, write.kind() == Write.Kind.OVERWRITE ? write : secretWrite);
  }

  @Override
  public String toString() {
    return writes.stream().map(write -> "w" + write.id()).toList()
        + (secretWrite == null ? "" : secretWrite.getSecret());
  }
}
