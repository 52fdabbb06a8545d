package dev.tenure.core;

/**
 * How much of the fleet runs, as one ready node knows it.
 *
 * @param listedCount the disks in {@code members/}, those of undrained dead nodes included
 * @param servingCount this node, and the peers that have reported that they accept objects
 */
public record FleetSize(long listedCount, long servingCount) {
  /** Two thirds of a fleet must carry its load anyway, when a zone is lost. */
  public boolean areTwoThirdsServing() {
    return 3 * servingCount >= 2 * listedCount;
  }
}
