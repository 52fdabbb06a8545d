package dev.tenure.core.history;

import dev.tenure.api.Position;
import dev.tenure.core.state.ObjectState;

/** An object's state after the write at {@code position}. The receiver owns {@code state}. */
public record RestoredState(Position position, ObjectState state) {}
