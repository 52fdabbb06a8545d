package dev.tenure.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.Installation;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/**
 * Builds a successor of this release from patched sources. It has one new peer message and one new
 * stored format, each behind its version check, and this release can decode neither.
 */
final class NextRelease {
  static final int FORMAT = SupportedVersions.LOCAL.maxFormat() + 1;
  static final int PEER_PROTOCOL = SupportedVersions.LOCAL.maxPeerProtocol() + 1;

  /** The event that a node records when it receives the new message. */
  static final String MESSAGE_EVENT = "next_message_received";

  private static final String CORE = "core/src/main/java/dev/tenure/core/";

  /** Replaces the one match of the regular expression {@code pattern} in the file. */
  private record Patch(String path, String pattern, String replacement) {}

  private static final List<Patch> PATCHES =
      List.of(
          new Patch(
              "wire/src/main/java/dev/tenure/wire/SupportedVersions.java",
              "new SupportedVersions\\([^)]*\\)",
              "new SupportedVersions(%d, %d, %d)"
                  .formatted(PEER_PROTOCOL - 1, PEER_PROTOCOL, FORMAT)),
          new Patch(CORE + "peer/Service.java", "(?m)^(  [A-Z_]+);", "$1, NEXT_MESSAGE;"),
          new Patch(
              CORE + "cluster/health/PeerProbe.java",
              "link\\.recordReply\\(.*\\);",
              """
              $0
              var messenger = context.messenger();
              messenger.register(Service.NEXT_MESSAGE, (_, _) -> context.events().recordEvent("%s"));
              var target = dev.tenure.core.model.Address.ofLog(peer);
              if (messenger.sharesProtocol(target.peer(), %d)) {
                messenger.send(target, Lane.INTERACTIVE, Service.NEXT_MESSAGE, new ByteWriter(0));
              }
              """
                  .formatted(MESSAGE_EVENT, PEER_PROTOCOL)),
          new Patch(
              CORE + "cluster/lease/OwnLease.java",
              "lease\\.encode\\(\\)",
              "dev.tenure.core.bucket.Json.encode(lease, context.enabledFormat().getVersion() >= %d ? %d : %d)"
                  .formatted(FORMAT, FORMAT, FormatVersion.BASELINE)));

  private NextRelease() {}

  /** Writes a distribution with the jars of {@code base}, and the patched classes before them. */
  static Installation build(Installation base, Path home) throws IOException {
    for (String name : List.of("bin", "app", "lib")) {
      Path directory = Files.createDirectories(home.resolve(name));
      for (Path file : listFiles(base.home().resolve(name))) {
        Files.copy(file, directory.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    // Otherwise the launcher would write a class archive in the background.
    Files.deleteIfExists(home.resolve("lib/classes.txt"));

    String classDirectory = home.resolve("classes").toString();
    var arguments = new ArrayList<>(List.of("-proc:none", "-d", classDirectory));
    // The test's own class path has the annotations, which a distribution lacks.
    var classPath = new StringJoiner(":").add(System.getProperty("java.class.path"));
    listFiles(home.resolve("lib")).forEach(jar -> classPath.add(jar.toString()));
    arguments.addAll(List.of("-cp", classPath.toString()));
    for (Patch patch : PATCHES) {
      arguments.add(writePatchedSource(patch, home).toString());
    }
    runTool("javac", arguments);
    // The launcher orders the class path by file name.
    String jarPath = home.resolve("lib/0-next.jar").toString();
    runTool("jar", List.of("--create", "--file", jarPath, "-C", classDirectory, "."));
    return new Installation(home);
  }

  private static Path writePatchedSource(Patch patch, Path directory) throws IOException {
    Path original = Path.of(System.getProperty("tenure.root"), patch.path());
    var matcher = Pattern.compile(patch.pattern()).matcher(Files.readString(original));
    assertThat(matcher.results()).as("matches of %s", patch).hasSize(1);
    return Files.writeString(
        directory.resolve(original.getFileName()), matcher.replaceFirst(patch.replacement()));
  }

  private static void runTool(String name, List<String> arguments) {
    ToolProvider tool = ToolProvider.findFirst(name).orElseThrow();
    assertThat(tool.run(System.out, System.err, arguments.toArray(String[]::new)))
        .as("exit code of %s", name)
        .isZero();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory.toAbsolutePath())) {
      return files.toList();
    }
  }
}
