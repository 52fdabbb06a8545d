package dev.tenure.core.state;

import dev.tenure.api.Position;

/**
 * A key, its value and the position of the write that last changed it. {@code value} may be the
 * stored array, and must not be modified.
 */
public record Entry(String key, byte[] value, Position position) {}
