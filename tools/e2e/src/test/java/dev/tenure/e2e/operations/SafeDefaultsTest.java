package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node refuses and protects unless the operator asks otherwise. */
class SafeDefaultsTest {
  private static final String SHAPE_PATH = "/objects/board/a/shapes/a";

  private ClusterOptions options;
  private LocalCluster cluster;
  private LocalNode node;

  @BeforeEach
  void startEmulator(@TempDir Path directory) {
    options = new ClusterOptions(directory).setNodeCount(0);
    cluster = LocalCluster.start(options);
    node = cluster.createNode();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** A request that nginx's default proxy_pass relays has the same headers as these. */
  @Test
  void grantsOnlyMonitoringToLoopbackClients() {
    node.setExtraArguments("--allow-anonymous=false");
    cluster.startStoppedNodes();
    URI adminUrl = node.getAdminUrl();

    assertThat(sendRequest("PUT", node.getUrl(), SHAPE_PATH).statusCode()).isEqualTo(403);
    assertThat(sendRequest("POST", adminUrl, "/api/drain").statusCode()).isEqualTo(403);
    assertThat(sendRequest("GET", adminUrl, "/api/fleet").statusCode()).isEqualTo(403);
    assertThat(
            cluster
                .runCommand("delete", "board/a", "--admin-url", adminUrl.toString())
                .errorOutput())
        .contains("403", "--admin-token");
    assertThat(sendRequest("GET", adminUrl, "/api/node").body())
        .contains("residentCount")
        .doesNotContain("busiestObjects", "slowestObjects");
    assertThat(sendRequest("GET", adminUrl, "/api/object-status?object=board/a").statusCode())
        .isEqualTo(403);
    for (String path : List.of("/live", "/ready", "/metrics", "/api/node")) {
      assertThat(sendRequest("GET", adminUrl, path).statusCode()).as(path).isEqualTo(200);
    }
  }

  @Test
  void hidesDataFromCachesAndOtherUsers() throws IOException {
    Path journal = Files.createDirectories(node.getDataDirectory().resolve("journal"));
    Files.setPosixFilePermissions(journal, PosixFilePermissions.fromString("rwxr-xr-x"));
    cluster.startStoppedNodes();

    for (String method : List.of("GET", "PUT", "GET", "PATCH")) {
      assertThat(
              sendRequest(method, node.getUrl(), SHAPE_PATH).headers().allValues("Cache-Control"))
          .containsExactly("no-store");
    }
    assertThat(node.terminate()).isZero();

    try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
      assertThat(paths.skip(1))
          .hasSizeGreaterThan(2)
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .endsWith("------"));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void refusesADataDirectoryOnTmpfs() throws IOException {
    Path directory = Files.createTempDirectory(Path.of("/dev/shm"), "tenure-test-");
    try {
      node.setDataDirectory(directory);
      node.setExtraArguments("--allow-tmpfs=false");
      assertNodeAndDoctorFail("accept that with --allow-tmpfs");

      node.setExtraArguments("--allow-tmpfs");
      cluster.startStoppedNodes();
      assertThat(sendRequest("PUT", node.getUrl(), SHAPE_PATH).statusCode()).isEqualTo(204);
    } finally {
      node.kill();
      Directories.deleteRecursively(directory);
    }
  }

  /** A regular file fails the same library load as a noexec mount, and needs no privilege. */
  @Test
  void refusesATemporaryDirectoryFromWhichNoLibraryLoads() {
    String javaOptions =
        ClusterOptions.SMALL_JAVA_OPTIONS
            + " -Djava.io.tmpdir="
            + options.getDirectory().resolve("emulator.log");
    options.setNodeJavaOptions(javaOptions).setToolJavaOptions(javaOptions);

    assertNodeAndDoctorFail("not mounted noexec");
  }

  @Test
  void refusesFastJniAccessorsUnderZgc() {
    options.addNodeJavaOptions("-XX:+UseFastJNIAccessors");

    node.start();

    assertThat(node.waitForExit()).isEqualTo(1);
    assertThat(node.readLog()).contains("-XX:-UseFastJNIAccessors");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "bench", "emulator", "backup"})
  void startsEveryCommandWithoutFastJniAccessors(String command) {
    options.setToolJavaOptions("-XX:+PrintFlagsFinal -version");

    assertThat(cluster.runCommand(command).output())
        .containsPattern("UseFastJNIAccessors += false");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void opensStandardInputReadOnly() throws IOException {
    options.addNodeCommandPrefix("sh", "-c", "exec \"$@\" 0<>/dev/null", "sh");
    cluster.startStoppedNodes();
    Path descriptor = Path.of("/proc", Long.toString(node.getPid()), "fd", "0");

    assertThat(Files.readSymbolicLink(descriptor)).hasToString("/dev/null");
    assertThat(Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS))
        .doesNotContain(PosixFilePermission.OWNER_WRITE);
  }

  private void assertNodeAndDoctorFail(String expectedMessage) {
    node.start();
    CommandResult doctor =
        cluster.runBucketCommand("doctor", "--races=1", "--data-dir=" + node.getDataDirectory());

    assertThat(doctor.exitCode()).isEqualTo(1);
    assertThat(doctor.output()).contains(expectedMessage);
    assertThat(node.waitForExit()).isEqualTo(1);
    assertThat(node.readLog()).contains(expectedMessage);
  }

  private static HttpResponse<String> sendRequest(String method, URI baseUrl, String path) {
    return LoopbackHttp.send(method, baseUrl.resolve(path), "");
  }
}
