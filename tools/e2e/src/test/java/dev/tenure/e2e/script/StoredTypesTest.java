package dev.tenure.e2e.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a cluster remembers of its TypeScript classes: their types, and the strings of their ids.
 */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoredTypesTest {
  /** The id of the name {@code a} in every type from before format 6. */
  private static final String SHARED_ID = "61" + "ff".repeat(31);

  private static final String ORPHAN_MESSAGE = "no class has the type \"room\" any more";

  /** {@code /CLASS/id} returns the id of the object {@code a}, and another path increments it. */
  private static final String SOURCE =
      """
      export class Room {
        constructor(ctx) { this.kv = ctx.storage.kv; }
        fetch() {
          this.kv.put('count', (this.kv.get('count') ?? 0) + 1);
          return Response.json(this.kv.get('count'));
        }
      }
      export class Board extends Room {}
      export default {
        fetch(request, env) {
          const [, name, route] = new URL(request.url).pathname.split('/');
          const text = env[name].idFromName('a').toString();
          return route === 'id' ? new Response(text) : env[name].get(env[name].idFromString(text)).fetch(request);
        },
      };
      """;

  @TempDir private Path directory;
  private Path bundle;
  private LocalCluster cluster;
  private LocalNode node;

  @BeforeEach
  void createCluster() throws IOException {
    bundle = directory.resolve("app.zip");
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory)
                .setNodeCount(0)
                .setApplicationJar(bundle)
                .addNodeArguments("--shards=1"));
    node = cluster.createNode();
    replaceBundle("{}", "Room");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesCodeThatWouldOrphanAType() throws IOException {
    restartNode();
    assertThat(fetchText("/Room/count")).isEqualTo("1");

    assertThat(buildBundle("{}", "Board").errorOutput()).contains(ORPHAN_MESSAGE);
    replaceBundle("{}", "Board");
    assertThat(cluster.runCommand("deploy", "--admin-url=" + node.getAdminUrl()).errorOutput())
        .contains("no class has the type");
    assertThat(node.terminate()).isZero();
    node.wipeDisk();
    node.start();
    assertThat(node.waitForExit()).isOne();
    assertThat(node.readLog()).contains(ORPHAN_MESSAGE);

    replaceBundle("{\"classes\": {\"Board\": {\"type\": \"room\"}}}", "Board");
    restartNode();
    assertThat(fetchText("/Board/count")).isEqualTo("2");
  }

  @Test
  void allowsARollbackAndADeclaredDeletion() throws IOException {
    restartNode();
    replaceBundle("{}", "Room", "Board");
    restartNode();
    assertThat(fetchText("/Board/count")).isEqualTo("1");

    replaceBundle("{}", "Room");
    restartNode();
    assertThat(fetchText("/Room/count")).isEqualTo("1");

    replaceBundle("{\"deleted_types\": [\"room\"]}", "Board");
    restartNode();
    replaceBundle("{}", "Board");
    restartNode();
    assertThat(fetchText("/Board/count")).isEqualTo("2");
  }

  @Test
  void onlyTypesThatAreNewSinceFormat6GetDistinctIds() throws IOException {
    restartNode("--max-format=5");
    assertThat(fetchText("/Room/id")).isEqualTo(SHARED_ID);
    restartNode();
    cluster.runBucketCommand("enable-format", "6").requireSuccess();
    assertThat(node.terminate()).isZero();
    node.wipeDisk();
    restartNode();

    replaceBundle("{}", "Room", "Board");
    restartNode();

    assertThat(fetchText("/Room/id")).isEqualTo(SHARED_ID);
    assertThat(fetchText("/Board/id")).hasSize(64).isNotEqualTo(SHARED_ID);
  }

  @Test
  void idsSurviveABackupAndAnExport() throws IOException {
    restartNode();
    String id = fetchText("/Room/id");
    assertThat(id).isNotEqualTo(SHARED_ID);
    assertThat(fetchText("/Room/count")).isEqualTo("1");
    String backup = "--backup-bucket=s3://tenure/backup";
    Path export = directory.resolve("export.jsonl");
    cluster.runBucketCommand("backup", backup).requireSuccess();
    cluster.runBucketCommand("export", "--output=" + export).requireSuccess();
    Path sharedExport = directory.resolve("shared.jsonl");
    Files.writeString(sharedExport, Files.readString(export).replace("\"distinctIds\":true,", ""));

    assertThat(cluster.runBucketCommand("import", sharedExport.toString()).errorOutput())
        .contains("set tenure.classes.CLASS.ids to \"shared\"");
    String endpoint = "--endpoint=" + cluster.getEmulator().getEndpoint();
    String[] buckets = {"--bucket=s3://tenure/restored", "--bucket=s3://tenure/imported"};
    cluster.runCommand("restore-backup", backup, buckets[0], endpoint).requireSuccess();
    cluster.runCommand("import", export.toString(), buckets[1], endpoint).requireSuccess();

    for (String bucket : buckets) {
      node.kill();
      node.wipeDisk();
      restartNode(bucket);
      assertThat(fetchText("/Room/id")).isEqualTo(id);
      assertThat(fetchText("/Room/count")).isEqualTo("2");
    }
  }

  @Test
  void idsSurviveALostRecordAndALostDisk() throws IOException {
    restartNode();
    String id = fetchText("/Room/id");
    assertThat(node.terminate()).isZero();
    node.wipeDisk();
    URI record =
        cluster
            .getEmulator()
            .getEndpoint()
            .resolve("/tenure/" + LocalCluster.KEY_PREFIX + "types.json");
    assertThat(LoopbackHttp.send("DELETE", record, "").statusCode()).isEqualTo(204);

    restartNode();

    assertThat(fetchText("/Room/id")).isEqualTo(id);
    assertThat(node.readLog()).contains("The bucket has lost types.json");
  }

  @Test
  void refusesToRecoverAnObjectWithOtherIds() throws IOException {
    restartNode("--max-format=5");
    assertThat(fetchText("/Room/count")).isEqualTo("1");
    String backup = "--backup-bucket=s3://tenure/backup";
    cluster.runBucketCommand("backup", backup).requireSuccess();
    node.kill();
    node.wipeDisk();
    String bucket = "--bucket=s3://tenure/staging";
    restartNode(bucket);
    String endpoint = "--endpoint=" + cluster.getEmulator().getEndpoint();

    assertThat(
            cluster.runCommand("restore-backup", "room/a", backup, bucket, endpoint).errorOutput())
        .contains("set tenure.classes.CLASS.ids to \"shared\"");
  }

  private CommandResult buildBundle(String tenureSettings, String... classNames)
      throws IOException {
    Path project = Files.createDirectories(directory.resolve("project"));
    String bindings =
        Arrays.stream(classNames)
            .map("{\"name\": \"%s\", \"class_name\": \"%1$s\"}"::formatted)
            .collect(Collectors.joining(","));
    Files.writeString(project.resolve("index.js"), SOURCE);
    Files.writeString(
        project.resolve("wrangler.json"),
        "{\"main\": \"index.js\", \"durable_objects\": {\"bindings\": [%s]}, \"tenure\": %s}"
            .formatted(bindings, tenureSettings));
    return cluster.runCommand("build", project.toString(), "--output=" + bundle);
  }

  private void replaceBundle(String tenureSettings, String... classNames) throws IOException {
    Files.deleteIfExists(bundle);
    buildBundle(tenureSettings, classNames).requireSuccess();
  }

  private void restartNode(String... arguments) {
    if (node.isRunning()) {
      assertThat(node.terminate()).isZero();
    }
    node.setExtraArguments(arguments);
    cluster.startStoppedNodes();
  }

  private String fetchText(String path) {
    return LoopbackHttp.send("GET", node.getUrl().resolve(path), "").body();
  }
}
