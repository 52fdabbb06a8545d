package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ByteWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One run of a write handler, whether or not it ever commits. Its parent is the execution whose
 * state it read, so an object's executions form a tree, and a correct history is one path in it. A
 * restore is an execution too, and a deletion starts the tree of the next generation.
 */
public final class Execution {
  /** Precedes an id in stored values, so that disks and bucket can be searched for a write. */
  static final long MARKER_MAGIC = 0xf3c1_9d47_b58e_62a1L;

  /** The key under which an object stores the marker of its last execution. */
  public static final String MARKER_KEY = "last";

  private final int id;
  private final ObjectId objectId;
  private final @Nullable Execution parent;
  private final int depth;
  private final Command command;
  private final int generation;
  private final @Nullable IncarnationId logId;
  private Execution source = this;
  private long stateHash;
  private long timeMillis = Long.MAX_VALUE;

  private Execution(
      int id,
      ObjectId objectId,
      int generation,
      @Nullable Execution parent,
      Command command,
      @Nullable IncarnationId logId) {
    this.id = id;
    this.objectId = objectId;
    this.generation = generation;
    this.parent = parent;
    this.depth = parent == null ? 0 : parent.depth + 1;
    this.command = command;
    this.logId = logId;
  }

  static Execution createRoot(int id, ObjectId objectId, int generation) {
    return new Execution(id, objectId, generation, null, Command.createWrite("root", 0), null);
  }

  Execution createChild(int childId, Command childCommand, @Nullable IncarnationId childLogId) {
    return new Execution(childId, objectId, generation, this, childCommand, childLogId);
  }

  Execution createRestore(int childId, Execution restoredSource) {
    Execution restore = createChild(childId, Command.createWrite("restore", childId), null);
    restore.source = restoredSource;
    restore.stateHash = restoredSource.stateHash;
    return restore;
  }

  public int getId() {
    return id;
  }

  public ObjectId getObjectId() {
    return objectId;
  }

  /** Whether this stands for the object before its first write. */
  public boolean isRoot() {
    return parent == null;
  }

  public Execution getParent() {
    return Objects.requireNonNull(parent, "the root has no parent");
  }

  public Command getCommand() {
    return command;
  }

  /** Returns the number of times that the object had been deleted. */
  public int getGeneration() {
    return generation;
  }

  /** Returns the execution whose marker the state holds: this one, unless it is a restore. */
  public Execution getSource() {
    return source;
  }

  /** Returns the log of the handler's node, or null for a root or a restore. */
  @Nullable IncarnationId getLogId() {
    return logId;
  }

  long getStateHash() {
    return stateHash;
  }

  /** Returns the time of its record, or {@link Long#MAX_VALUE} for a root or a restore. */
  long getTimeMillis() {
    return timeMillis;
  }

  public void recordTime(Instant time) {
    timeMillis = time.toEpochMilli();
  }

  /** Records what the object's storage holds after this execution. */
  public void recordState(Map<String, byte[]> entries) {
    stateHash = hashState(entries);
  }

  /** Returns the stored value that identifies this execution. */
  public byte[] createMarker() {
    return new ByteWriter(12).writeLong(MARKER_MAGIC).writeInt(id).getBuffer();
  }

  /** Whether this execution is {@code other}, descends from it, or follows its deletion. */
  public boolean includes(Execution other) {
    return generation > other.generation || getAncestorAt(other.depth).equals(other);
  }

  /** Returns the first execution on the path to this one that {@code other} does not include. */
  Execution findFirstMissingFrom(Execution other) {
    Execution first = this;
    while (!other.includes(first.getParent())) {
      first = first.getParent();
    }
    return first;
  }

  /** Returns the nearest execution, from this one up, whose command matches. */
  public @Nullable Execution findLast(Predicate<Command> predicate) {
    for (Execution current = this; !current.isRoot(); current = current.getParent()) {
      if (predicate.test(current.command)) {
        return current;
      }
    }
    return null;
  }

  static long hashState(Map<String, byte[]> entries) {
    long hash = 0;
    for (var entry : entries.entrySet()) {
      // Subscribers do not follow the pages of a database.
      if (!entry.getKey().startsWith(Operation.DATABASE_PREFIX)) {
        hash +=
            (entry.getKey().hashCode() * 0x9e3779b97f4a7c15L) ^ Arrays.hashCode(entry.getValue());
      }
    }
    return hash;
  }

  private Execution getAncestorAt(int maxDepth) {
    Execution current = this;
    while (current.depth > maxDepth) {
      current = current.getParent();
    }
    return current;
  }

  @Override
  public String toString() {
    return "execution %d (%s, write %d of %s)".formatted(id, command, depth, objectId);
  }
}
