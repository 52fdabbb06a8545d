package dev.tenure.cli.script;

import dev.tenure.api.Codec;
import dev.tenure.harness.cluster.Installation;
import dev.tenure.node.app.ApplicationJar;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.script.Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

  @Mixin private final EnvironmentOption environment = new EnvironmentOption();

  @ArgGroup(exclusive = false)
  private @Nullable Rollout rollout;

  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  private static final class Rollout {
    @Option(
        names = "--base",
        required = true,
        paramLabel = "FILE",
        description = "An earlier bundle, which keeps the entry, the assets and the other objects.")
    Path baseFile;

    @Option(
        names = "--percent",
        required = true,
        paramLabel = "N",
        description = "The share of the objects that run the new code, from 1 to 100.")
    int percent;

    /** Returns the base without its own candidate, and with {@code candidate}. */
    SortedMap<String, byte[]> combineFiles(SortedMap<String, byte[]> candidate) throws IOException {
      if (percent < 1 || percent > 100) {
        throw new OperatorException("--percent must be from 1 to 100, got " + percent);
      }
      var baseFiles = ApplicationJar.readEntries(baseFile, _ -> true);
      var files = new TreeMap<>(baseFiles);
      files.keySet().removeIf(name -> name.startsWith(Bundle.CANDIDATE_DIRECTORY));
      candidate.forEach((name, content) -> files.put(Bundle.CANDIDATE_DIRECTORY + name, content));
      files.put(Bundle.PERCENT_NAME, Codec.STRING.encode(String.valueOf(percent)));
      try {
        Bundle.read(baseFiles).checkNoObjectReverts(Bundle.read(files));
      } catch (IllegalArgumentException e) {
        throw new OperatorException("--base: " + e.getMessage(), e);
      }
      return files;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path project = directory.toAbsolutePath().normalize();
    if (!Files.isDirectory(project)) {
      throw new OperatorException(project + " is not a directory");
    }
    Path bundle =
        outputFile == null ? project.resolve(".tenure/app.zip") : outputFile.toAbsolutePath();
    SortedMap<String, byte[]> files =
        new BundleBuilder(Installation.locate(), environment).buildFiles(project);
    checkReplacement(bundle, Bundle.read(files).base());
    BundleBuilder.writeBundle(rollout == null ? files : rollout.combineFiles(files), bundle);
    System.out.println("Wrote " + bundle);
    return 0;
  }

  /** Nodes may run {@code bundle}, and would refuse to start again with {@code code} in it. */
  private static void checkReplacement(Path bundle, Bundle.Code code) throws IOException {
    try {
      if (ApplicationJar.hasEntry(bundle, Bundle.MANIFEST_NAME)) {
        code.checkNoTypeIsOrphaned(Bundle.read(bundle).base().getTypeNames());
      }
    } catch (IllegalArgumentException e) {
      throw new OperatorException(
          "cannot replace %s: %s. For another application or a rollback, delete that file first"
              .formatted(bundle, e.getMessage()),
          e);
    }
  }
}
