package dev.tenure.core.model;

import org.jspecify.annotations.Nullable;

/**
 * An incarnation that is no longer an active member, and whose log is not known to be drained.
 *
 * @param succession null until its log is known to be closed
 */
public record FormerMember(Member member, @Nullable Succession succession) {
  /** Whether its objects go to heirs, or may do so once its log is closed (R22). */
  public boolean mayHaveHeirs() {
    return succession == null || !succession.listUnfinishedHeirs().isEmpty();
  }
}
