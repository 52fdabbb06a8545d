package dev.tenure.client.protocol;

import dev.tenure.api.Position;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ServerFrame;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A local copy of the keys under one prefix.
 *
 * <p>Invariant: the entries equal the object's as of {@link #getPosition}. A value array is never
 * modified once stored.
 *
 * <p>Thread: the session's.
 */
public final class Mirror {
  private final String prefix;
  private final boolean retainsValues;
  private final NavigableMap<String, byte[]> entries = new TreeMap<>();
  private Position position;
  private Position confirmedPosition = Position.START;
  private boolean live;
  private boolean superseded;

  Mirror(String prefix, Position position, boolean retainsValues) {
    this.prefix = prefix;
    this.position = position;
    this.retainsValues = retainsValues;
  }

  public String getPrefix() {
    return prefix;
  }

  public Position getPosition() {
    return position;
  }

  /** Returns {@link #getPosition}, or that of a later confirmed write that sent no Change. */
  public Position getIncludedPosition() {
    return confirmedPosition.sequence() > position.sequence() ? confirmedPosition : position;
  }

  /** Returns a read-only view, which is empty if the session does not retain values. */
  public NavigableMap<String, byte[]> getEntries() {
    return Collections.unmodifiableNavigableMap(entries);
  }

  void addEntries(List<ServerFrame.Entry> newEntries) {
    if (retainsValues) {
      newEntries.forEach(entry -> entries.put(entry.key(), entry.value()));
    }
  }

  void markSynced(Position syncedPosition) {
    live = true;
    if (syncedPosition.sequence() > position.sequence()) {
      position = syncedPosition;
    }
  }

  /** On a live subscription, the Changes through a write precede its Confirm. */
  void markConfirmed(Position writePosition) {
    if (live && writePosition.sequence() > confirmedPosition.sequence()) {
      confirmedPosition = writePosition;
    }
  }

  void markCatchingUp() {
    live = false;
  }

  /**
   * A State has begun for an overlapping prefix, or the subscription has ended. It stays readable.
   */
  void markSuperseded() {
    superseded = true;
  }

  boolean isSuperseded() {
    return superseded;
  }

  /** Returns whether {@code change} was new to this mirror and touched its prefix. */
  boolean apply(ServerFrame.Change change) {
    if (superseded || change.position().sequence() <= position.sequence()) {
      return false;
    }
    boolean affected = false;
    for (ChangeOperation operation : change.operations()) {
      if (isAffectedBy(operation)) {
        affected = true;
        if (retainsValues) {
          applyOperation(operation);
        }
      }
    }
    // While this mirror catches up, another prefix's change says nothing about its own progress.
    if (affected || live) {
      position = change.position();
    }
    return affected;
  }

  private boolean isAffectedBy(ChangeOperation operation) {
    return switch (operation) {
      case ChangeOperation.Put put -> put.key().startsWith(prefix);
      case ChangeOperation.Append append -> append.key().startsWith(prefix);
      case ChangeOperation.Delete delete -> delete.key().startsWith(prefix);
      case ChangeOperation.DeleteRange(String fromKey, String toKey) ->
          (toKey.isEmpty() || toKey.compareTo(prefix) > 0)
              && (fromKey.compareTo(prefix) < 0 || fromKey.startsWith(prefix));
    };
  }

  private void applyOperation(ChangeOperation operation) {
    switch (operation) {
      case ChangeOperation.Put(String key, byte[] value) -> entries.put(key, value);
      case ChangeOperation.Append(String key, byte[] suffix) ->
          entries.merge(key, suffix, Mirror::concatenate);
      case ChangeOperation.Delete(String key) -> entries.remove(key);
      case ChangeOperation.DeleteRange(String fromKey, String toKey) -> {
        if (toKey.isEmpty()) {
          entries.tailMap(fromKey).clear();
        } else if (fromKey.compareTo(toKey) < 0) {
          entries.subMap(fromKey, toKey).clear();
        }
      }
    }
  }

  private static byte[] concatenate(byte[] value, byte[] suffix) {
    byte[] joined = Arrays.copyOf(value, value.length + suffix.length);
    System.arraycopy(suffix, 0, joined, value.length, suffix.length);
    return joined;
  }
}
