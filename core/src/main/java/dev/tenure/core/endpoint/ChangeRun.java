package dev.tenure.core.endpoint;

import dev.tenure.wire.ServerFrame;
import java.util.List;

/** Consecutive Changes, at least one, that are encoded, forwarded and queued as a unit. */
public record ChangeRun(List<ServerFrame.Change> changes) {}
