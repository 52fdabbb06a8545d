package dev.tenure.cli.init;

import dev.tenure.harness.cluster.Installation;
import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure init}. */
@Command(name = "init", description = "Creates a project with one object and its test.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class InitCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "A new or empty directory. Its name becomes that of the project.")
  Path directory;

  @Option(
      names = "--package",
      paramLabel = "NAME",
      description = "The Java package and group id. Default: ${DEFAULT-VALUE}.")
  String packageName = "com.example";

  @Option(
      names = "--language",
      paramLabel = "NAME",
      description = "java or typescript. Default: ${DEFAULT-VALUE}.")
  String language = "java";

  @Override
  public Integer call() throws IOException {
    String home = System.getProperty("tenure.home");
    if (home == null) {
      throw new OperatorException("the property tenure.home is not set; run bin/tenure");
    }
    if (language.equals("typescript")) {
      ScriptProjectGenerator.writeProject(directory, Installation.locate());
      spec.commandLine()
          .getOut()
          .printf("Created %1$s. Run it with:%n  tenure dev --app %1$s%n", directory);
      return 0;
    } else if (!language.equals("java")) {
      throw new OperatorException("--language must be java or typescript, got: " + language);
    }
    var generator = new ProjectGenerator(directory, packageName, Path.of(home, "lib"));
    generator.writeProject();
    spec.commandLine()
        .getOut()
        .printf(
            """
            Created %s. In that directory, run:
              export JAVA_HOME=%s
              mvn package
              tenure dev --app target/%s.jar
            """,
            directory, System.getProperty("java.home"), generator.getArtifactId());
    return 0;
  }
}
