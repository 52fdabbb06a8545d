package dev.tenure.cli.init;

import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;

/**
 * Writes a project from the templates beside this class. Tenure's own jars are copied into the
 * project, so that it builds on any machine with Maven Central alone.
 *
 * <p>Invariant: nothing is written unless every argument is valid, and no file is overwritten.
 */
final class ProjectGenerator {
  private static final Pattern ARTIFACT_ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]*");
  private static final List<String> COPIED_ARTIFACTS =
      List.of(
          "tenure-api",
          "tenure-testkit",
          "tenure-simulation",
          "tenure-core",
          "tenure-wire",
          "tenure-client");

  /** The test kit's libraries. The template names each one's version as {@code @ARTIFACT@}. */
  private static final List<String> CENTRAL_ARTIFACTS =
      List.of("agrona", "jackson-databind", "zstd-jni", "slf4j-api");

  private final Path directory;
  private final String artifactId;
  private final String packageName;
  private final Path libraryDirectory;

  ProjectGenerator(Path directory, String packageName, Path libraryDirectory) {
    this.directory = directory.toAbsolutePath().normalize();
    this.artifactId = Objects.toString(this.directory.getFileName(), "");
    this.packageName = packageName;
    this.libraryDirectory = libraryDirectory;
  }

  String getArtifactId() {
    return artifactId;
  }

  void writeProject() throws IOException {
    checkArguments();
    var variables = new LinkedHashMap<String, String>();
    variables.put("package", packageName);
    variables.put("artifactId", artifactId);
    variables.put("tenure", findVersion("tenure-api"));
    for (String artifact : CENTRAL_ARTIFACTS) {
      variables.put(artifact, findVersion(artifact));
    }
    var jars = new LinkedHashMap<String, Path>();
    for (String artifact : COPIED_ARTIFACTS) {
      jars.put(artifact, libraryDirectory.resolve(artifact + "-" + findVersion(artifact) + ".jar"));
    }

    String packagePath = packageName.replace('.', '/');
    writeTemplate("pom.xml", "pom.xml", variables);
    writeTemplate("gitignore", ".gitignore", variables);
    writeTemplate("Counter.java", "src/main/java/" + packagePath + "/Counter.java", variables);
    writeTemplate(
        "CounterTest.java", "src/test/java/" + packagePath + "/CounterTest.java", variables);
    Path jarDirectory = Files.createDirectories(directory.resolve("lib"));
    for (var jar : jars.entrySet()) {
      Files.copy(jar.getValue(), jarDirectory.resolve(jar.getKey() + ".jar"));
    }
  }

  private void checkArguments() throws IOException {
    if (!SourceVersion.isName(packageName) || !packageName.matches("[A-Za-z0-9_.]+")) {
      throw new OperatorException(
          "--package must be an ASCII Java package name, got: " + packageName);
    }
    checkDirectory(directory);
  }

  /** {@code directory} is absolute, and its name becomes that of the project. */
  static void checkDirectory(Path directory) throws IOException {
    String artifactId = Objects.toString(directory.getFileName(), "");
    if (!ARTIFACT_ID_PATTERN.matcher(artifactId).matches()) {
      throw new OperatorException(
          "the directory's name must match %s, got: %s".formatted(ARTIFACT_ID_PATTERN, artifactId));
    }
    if (Files.exists(directory) && !isEmptyDirectory(directory)) {
      throw new OperatorException(directory + " exists, and is not an empty directory");
    }
  }

  private static boolean isEmptyDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.allMatch(entry -> entry.endsWith(".git"));
    }
  }

  /** Reads an artifact's version from the name of its jar in this installation. */
  private String findVersion(String artifact) throws IOException {
    try (var jars = Files.newDirectoryStream(libraryDirectory, artifact + "-[0-9]*.jar")) {
      for (Path jar : jars) {
        String name = jar.getFileName().toString();
        return name.substring(artifact.length() + 1, name.length() - ".jar".length());
      }
    }
    throw new OperatorException("%s has no jar of %s".formatted(libraryDirectory, artifact));
  }

  private void writeTemplate(
      String templateName, String relativePath, Map<String, String> variables) throws IOException {
    String text;
    try (InputStream template =
        ProjectGenerator.class.getResourceAsStream(templateName + ".template")) {
      text =
          new String(
              Objects.requireNonNull(template, templateName).readAllBytes(),
              StandardCharsets.UTF_8);
    }
    for (var variable : variables.entrySet()) {
      text = text.replace("@" + variable.getKey() + "@", variable.getValue());
    }
    Path file = directory.resolve(relativePath);
    Files.createDirectories(Objects.requireNonNull(file.getParent()));
    Files.writeString(file, text);
  }
}
