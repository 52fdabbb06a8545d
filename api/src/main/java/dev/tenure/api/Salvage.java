package dev.tenure.api;

import java.util.List;

/** Writes that were declared lost, and then found on a disk that returned. */
public interface Salvage {
  /** Returns the writes in order, with their original positions. */
  List<Write> getWrites();

  /** Whether the object has had no write since the loss, apart from earlier salvage of it. */
  boolean isObjectUnchanged();

  /**
   * Applies the writes again after this transaction, each at a new position. If one of them deleted
   * the object and {@link #isObjectUnchanged} is false, all are kept for the operator instead.
   */
  void reapply();
}
