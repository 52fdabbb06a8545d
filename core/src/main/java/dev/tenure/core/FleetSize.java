package dev.tenure.core;

/**
 * How much of the fleet runs, as one ready node knows it.
 *
 * @param listedCount the disks in {@code members/}, those of undrained dead nodes included
 * @param servingCount this node, and the peers that have reported that they accept objects
 */
public record FleetSize(long listedCount, long servingCount) {}
