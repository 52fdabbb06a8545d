package dev.tenure.cli.script;

import dev.tenure.core.model.Sha256;
import dev.tenure.harness.cluster.Installation;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.disk.FileOperations;
import dev.tenure.wire.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Bundles a TypeScript project with the workers' runtime. The bundler and its packages are
 * installed in the user's cache directory, because the installation may be read-only.
 */
public final class BundleBuilder {
  private final Path sourceDirectory;
  private final EnvironmentOption environment;

  public BundleBuilder(Installation installation, EnvironmentOption environment) {
    this.environment = environment;
    sourceDirectory = installation.home().resolve("typescript");
  }

  /** Returns the bundle's files by their paths. The tools write to this process's own output. */
  public SortedMap<String, byte[]> buildFiles(Path project)
      throws IOException, InterruptedException {
    Path tools = installTools();
    if (lacksPackages(project)) {
      System.err.println("Installing the packages of " + project);
      runTool(project, "npm", "install", "--no-audit", "--no-fund", "--loglevel=error");
    }
    Path outputDirectory = Files.createTempDirectory("tenure-build-");
    try {
      String script = tools.resolve("build.mjs").toString();
      runTool(project, "node", script, project.toString(), outputDirectory.toString());
      var files = new TreeMap<String, byte[]>();
      for (Path file : listFiles(outputDirectory)) {
        files.put(outputDirectory.relativize(file).toString(), Files.readAllBytes(file));
      }
      return files;
    } finally {
      FileOperations.deleteRecursively(outputDirectory);
    }
  }

  /** A workspace keeps the packages of its projects in an ancestor directory. */
  private static boolean lacksPackages(Path project) {
    Path file = project.resolve("package.json").toAbsolutePath().normalize();
    if (!Files.exists(file)) {
      return false;
    }
    JsonNode manifest;
    try {
      manifest = JsonMapper.shared().readTree(file);
    } catch (JacksonException e) {
      throw new OperatorException("cannot read " + file + ": " + e.getOriginalMessage(), e);
    }
    return Stream.of("dependencies", "devDependencies")
        .flatMap(section -> manifest.path(section).propertyNames().stream())
        .anyMatch(
            name ->
                Stream.iterate(file.getParent(), Objects::nonNull, Path::getParent)
                    .noneMatch(parent -> Files.exists(parent.resolve("node_modules", name))));
  }

  /** A directory appears only when it is complete, so several commands may install at once. */
  private Path installTools() throws IOException, InterruptedException {
    List<Path> files = listFiles(sourceDirectory);
    var content = new ByteWriter();
    for (Path file : files) {
      content.writeString(sourceDirectory.relativize(file).toString());
      content.writeBytes(Files.readAllBytes(file));
    }
    String digest = HexFormat.of().formatHex(Sha256.computeDigest(content.toByteArray()), 0, 8);
    Path cacheDirectory = Files.createDirectories(findCacheDirectory());
    Path tools = cacheDirectory.resolve("typescript-" + digest);
    if (Files.isDirectory(tools)) {
      return tools;
    }
    System.err.println("Installing the bundler in " + tools);
    Path staging = Files.createTempDirectory(cacheDirectory, "staging-");
    try {
      for (Path file : files) {
        Path copy = staging.resolve(sourceDirectory.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
      runTool(staging, "npm", "ci", "--omit=dev", "--no-audit", "--no-fund", "--loglevel=error");
      if (!staging.toFile().renameTo(tools.toFile()) && !Files.isDirectory(tools)) {
        throw new IOException("cannot create " + tools);
      }
    } finally {
      FileOperations.deleteRecursively(staging);
    }
    return tools;
  }

  private static Path findCacheDirectory() {
    String configured = System.getenv().getOrDefault("XDG_CACHE_HOME", "");
    return configured.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".cache", "tenure")
        : Path.of(configured, "tenure");
  }

  private void runTool(Path directory, String... command) throws InterruptedException {
    var builder = new ProcessBuilder(command).directory(directory.toFile()).inheritIO();
    if (environment.name != null) {
      builder.environment().put("CLOUDFLARE_ENV", environment.name);
    }
    int exitCode;
    try {
      exitCode = builder.start().waitFor();
    } catch (IOException e) {
      throw new OperatorException("install Node.js 20 or newer, with npm: " + e.getMessage(), e);
    }
    if (exitCode != 0) {
      throw new OperatorException(
          "the build failed: %s exited with code %d in %s"
              .formatted(command[0], exitCode, directory));
    }
  }

  /** Replaces {@code bundle} atomically. Equal files give equal bytes. */
  public static void writeBundle(SortedMap<String, byte[]> files, Path bundle) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var archive = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        var entry = new ZipEntry(file.getKey());
        entry.setTime(0);
        archive.putNextEntry(entry);
        archive.write(file.getValue());
      }
    }
    Files.createDirectories(bundle.getParent());
    FileOperations.replaceFile(bundle, bytes.toByteArray());
  }

  /** Returns the files below {@code directory}, in the order of their paths. */
  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
