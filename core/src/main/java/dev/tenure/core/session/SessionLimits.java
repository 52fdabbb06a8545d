package dev.tenure.core.session;

/**
 * The bounds of transfers.
 *
 * @param pieceBytes the size of a piece of a state, and twice that of a piece of missed changes
 * @param crowdSize the number of subscribers of a prefix from which joiners share its encoded state
 */
public record SessionLimits(int pieceBytes, int crowdSize) {}
