package dev.tenure.simulation.check;

import dev.tenure.api.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client learned that an object's state is that of {@code execution}.
 *
 * @param position the position that came with it, if any
 * @param expected what this observation must include: for a read, the newest executions that anyone
 *     had observed when it started
 * @param acknowledgedCommand the write that this answers, if any
 */
public record Observation(
    String clientName,
    Execution execution,
    @Nullable Position position,
    List<Execution> expected,
    @Nullable Command acknowledgedCommand) {}
