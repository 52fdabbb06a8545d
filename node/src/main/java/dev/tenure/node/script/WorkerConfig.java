package dev.tenure.node.script;

import dev.tenure.core.memory.MemoryBudget;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * The settings of a node's workers.
 *
 * @param directory holds the bundle's files
 * @param timeout for one uninterrupted run of the application's code
 * @param maxMemoryBytes the resident memory of one worker, less what the others hold
 * @param assuredMemoryBytes what a worker may use whatever the others hold
 * @param variables the application's settings and secrets
 * @param memory the node's budget, for streamed bodies
 */
public record WorkerConfig(
    Path directory,
    Duration timeout,
    Duration quarantineDuration,
    long maxMemoryBytes,
    long assuredMemoryBytes,
    Map<String, String> variables,
    MemoryBudget memory) {
  WorkerConfig withDirectory(Path other) {
    return new WorkerConfig(
        other, timeout, quarantineDuration, maxMemoryBytes, assuredMemoryBytes, variables, memory);
  }
}
