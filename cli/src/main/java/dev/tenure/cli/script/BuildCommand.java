package dev.tenure.cli.script;

import dev.tenure.harness.cluster.Installation;
import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure build}. */
@Command(name = "build", description = "Bundles a TypeScript project for tenure node --app.")
public final class BuildCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIRECTORY",
      arity = "0..1",
      description = "Holds the Wrangler configuration. Default: the current directory.")
  private Path directory = Path.of("");

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The bundle. Default: DIRECTORY/.tenure/app.zip.")
  private @Nullable Path outputFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path project = directory.toAbsolutePath().normalize();
    if (!Files.isDirectory(project)) {
      throw new OperatorException(project + " is not a directory");
    }
    Path bundle =
        outputFile == null ? project.resolve(".tenure/app.zip") : outputFile.toAbsolutePath();
    new BundleBuilder(Installation.locate()).buildBundle(project, bundle);
    System.out.println("Wrote " + bundle);
    return 0;
  }
}
