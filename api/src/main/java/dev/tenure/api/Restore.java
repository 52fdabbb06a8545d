package dev.tenure.api;

/**
 * An operator's restore of an earlier state. {@link History#readStateAt(Position)} reads both
 * positions.
 *
 * @param source the position whose state was restored
 * @param previous the position of the last write before the restore
 */
public record Restore(Position source, Position previous) {}
