package dev.tenure.e2e.objectapi.application;

import dev.tenure.api.Codec;
import dev.tenure.api.Task;
import dev.tenure.api.TaskRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads the file that the payload names, so a test decides when the task can succeed. The task
 * {@code sleep} instead creates that file and sleeps, and its next run returns its own number.
 */
public final class ProbeTasks implements TaskRunner {
  @Override
  public byte[] run(Task task) throws IOException {
    Path path = Path.of(Codec.STRING.decode(task.payload()));
    if (!task.name().equals("sleep")) {
      return Files.readAllBytes(path);
    }
    if (Files.exists(path)) {
      return Codec.STRING.encode(String.valueOf(task.run()));
    }
    Files.createFile(path);
    try {
      Thread.sleep(Long.MAX_VALUE);
    } catch (InterruptedException _) {
      Files.writeString(path, String.valueOf(task.run()));
    }
    return new byte[0];
  }
}
