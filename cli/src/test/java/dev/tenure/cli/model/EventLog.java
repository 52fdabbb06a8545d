package dev.tenure.cli.model;

import dev.tenure.simulation.port.World;
import java.util.Locale;

/** Counts the paths that a run reaches, and prints its steps if {@code isPrinted}. */
record EventLog(World world, boolean isPrinted) {
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  void print(String format, Object... arguments) {
    if (isPrinted) {
      System.out.printf(
          Locale.ROOT,
          "%11.6f model      %s%n",
          world.getNowNanos() / 1e9,
          format.formatted(arguments));
    }
  }

  void countPath(String name) {
    world.countEvent("model", "model_" + name);
  }
}
