package dev.tenure.emulator.fault;

import java.util.LinkedHashMap;

/**
 * Per-key periods of one duration, during which writes are refused. It remembers a bounded number
 * of keys, and is safe for any thread.
 */
final class KeyWindows {
  private static final int MAX_KEYS = 100_000;

  enum State {
    CLOSED,
    OPEN,
    /** Reported once, after a window's end. */
    JUST_CLOSED
  }

  private final long durationNanos;
  private final LinkedHashMap<String, Long> endNanosByKey = new LinkedHashMap<>();

  KeyWindows(int durationMillis) {
    durationNanos = durationMillis * 1_000_000L;
  }

  synchronized State poll(String key, long nowNanos) {
    Long endNanos = endNanosByKey.get(key);
    if (endNanos == null) {
      return State.CLOSED;
    }
    if (endNanos - nowNanos > 0) {
      return State.OPEN;
    }
    endNanosByKey.remove(key);
    return State.JUST_CLOSED;
  }

  /** Opens a window for {@code key}, or returns false if one is open. */
  synchronized boolean tryOpen(String key, long nowNanos) {
    if (poll(key, nowNanos) == State.OPEN) {
      return false;
    }
    if (durationNanos > 0) {
      endNanosByKey.put(key, nowNanos + durationNanos);
    }
    if (endNanosByKey.size() > MAX_KEYS) {
      endNanosByKey.pollFirstEntry();
    }
    return true;
  }
}
