package dev.tenure.cli.init;

import dev.tenure.cli.script.BundleBuilder;
import dev.tenure.harness.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Writes a TypeScript project from the installation's template, with the runtime's types. */
final class ScriptProjectGenerator {
  private ScriptProjectGenerator() {}

  static void writeProject(Path directory, Installation installation) throws IOException {
    Path project = directory.toAbsolutePath().normalize();
    ProjectGenerator.checkDirectory(project);
    // Wrangler allows fewer characters in a name than npm does.
    String name = String.valueOf(project.getFileName()).toLowerCase(Locale.ROOT).replace('.', '-');
    Path sources = installation.home().resolve("typescript");
    copyFiles(sources.resolve("template"), project, name, installation);
    copyFiles(sources.resolve("types"), project.resolve(".tenure/types"), name, installation);
  }

  private static void copyFiles(Path source, Path target, String name, Installation installation)
      throws IOException {
    for (Path file : BundleBuilder.listFiles(source)) {
      String relativePath = source.relativize(file).toString();
      Path copy = target.resolve(relativePath.equals("gitignore") ? ".gitignore" : relativePath);
      Files.createDirectories(copy.getParent());
      Files.writeString(
          copy,
          Files.readString(file)
              .replace("{{name}}", name)
              .replace("{{tenure}}", installation.getLauncher().toString()));
    }
  }
}
