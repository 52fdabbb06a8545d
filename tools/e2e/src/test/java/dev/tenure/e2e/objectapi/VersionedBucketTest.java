package dev.tenure.e2e.objectapi;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.e2e.objectapi.application.ProbeVersion1;
import dev.tenure.e2e.store.ExternalStores;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.ExternalStore;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.ByteReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A handler's erasures in a versioned bucket of MinIO. */
@Timeout(240)
class VersionedBucketTest {
  private static final String BUCKET_NAME = "tenure";
  private static final String SECRET = "a-deleted-comment";

  /** A name that is erased like the data. */
  private static final String NAME = SECRET;

  private static final String KEPT_METRIC = "tenure_events_total{event=\"versions_kept";

  @TempDir private Path directory;

  @Test
  void purgeAndDeletionLeaveNoVersionOfTheirData() throws IOException {
    try (ExternalStore minio =
            ExternalStores.startOrSkip(ExternalStore.Kind.MINIO, directory.resolve("minio"));
        S3Client client = createClient(minio)) {

      try (var cluster =
          new ProbeCluster(
              directory,
              ProbeVersion1.class,
              new ClusterOptions(directory).setNodeCount(1).setUpstream(minio.getEndpoint()))) {
        storeValue(client, cluster, "unversioned", SECRET, HistoryKeys.HEAD_PREFIX);
        enableVersioning(client);
        for (String name : List.of("purged", "deleted")) {
          storeValue(client, cluster, name, SECRET, HistoryKeys.HEAD_PREFIX);
          storeValue(client, cluster, name, SECRET.repeat(3000), HistoryKeys.BLOB_PREFIX);
        }
        cluster.runCommand("purged", "put title kept");
        assertThat(findCopies(client, "logs/")).isNotEmpty();

        cluster.runCommand("unversioned", "erase comment");
        cluster.runCommand("purged", "erase comment");
        cluster.runCommand("deleted", "delete-object");

        for (String prefix : List.of(HistoryKeys.HEAD_PREFIX, HistoryKeys.BLOB_PREFIX)) {
          Polling.waitUntil(
              prefix + " has no copy",
              ProbeCluster.TIMEOUT,
              () -> findCopies(client, prefix).isEmpty());
        }
        assertThat(cluster.readKey("purged", "title")).isEqualTo("kept");
        LocalNode node = cluster.nodes.getNodes().getFirst();
        cluster
            .nodes
            .runCommand(
                "purge",
                "probe/purged",
                "--before",
                "now",
                "--admin-url",
                node.getAdminUrl().toString())
            .requireSuccess();
        assertThat(node.sumMetric(KEPT_METRIC)).isZero();
        node.terminate();
        assertThat(findCopies(client, "")).isEmpty();
        cluster.nodes.runBucketCommand("verify").requireSuccess();
      }
    }
  }

  @Test
  void deletionAfterACrashLeavesNoVersionOfTheDataOrTheName() throws IOException {
    try (ExternalStore minio =
            ExternalStores.startOrSkip(ExternalStore.Kind.MINIO, directory.resolve("minio"));
        S3Client client = createClient(minio);
        var cluster =
            new ProbeCluster(
                directory,
                ProbeVersion1.class,
                new ClusterOptions(directory).setNodeCount(3).setUpstream(minio.getEndpoint()))) {
      enableVersioning(client);
      cluster.nodes.waitUntilHealthy();
      cluster.runCommand(NAME, "put title first");
      LocalNode owner = cluster.nodes.findOwner(ProbeCluster.toProbeId(NAME));
      cluster
          .nodes
          .getEmulator()
          .setFaults(
"""
{"rules": [{"keyPrefix": "test/logs/", "operations": ["PUT"], "accessDenied": true}]}""");
      cluster.runCommand(NAME, "put comment " + SECRET);
      owner.kill();
      cluster.nodes.getEmulator().setFaults("{}");
      cluster.nodes.startStoppedNodes();
      cluster.waitUntilKeyEquals(NAME, "comment", SECRET);

      // The probe's onDelete would send the name to another object.
      cluster
          .nodes
          .runCommand("delete", "--force", "probe/" + NAME, "--admin-url=" + owner.getAdminUrl())
          .requireSuccess();
      cluster.nodes.getNodes().forEach(LocalNode::terminate);

      assertThat(findCopies(client, "")).isEmpty();
    }
  }

  private static void enableVersioning(S3Client client) {
    client.putBucketVersioning(
        request ->
            request
                .bucket(BUCKET_NAME)
                .versioningConfiguration(config -> config.status("Enabled")));
  }

  private static void storeValue(
      S3Client client, ProbeCluster cluster, String name, String value, String prefix) {
    cluster.runCommand(name, "put comment " + value);
    String objectPrefix = prefix + ObjectKey.of(ProbeCluster.toProbeId(name));
    Polling.waitUntil(
        objectPrefix + " has a copy",
        ProbeCluster.TIMEOUT,
        () -> !findCopies(client, objectPrefix).isEmpty());
  }

  /** Returns the keys under {@code prefix} of which a version holds the secret. */
  private static List<String> findCopies(S3Client client, String prefix) {
    return client
        .listObjectVersionsPaginator(
            request -> request.bucket(BUCKET_NAME).prefix(LocalCluster.KEY_PREFIX + prefix))
        .versions()
        .stream()
        .filter(version -> containsSecret(client, version))
        .map(ObjectVersion::key)
        .toList();
  }

  private static boolean containsSecret(S3Client client, ObjectVersion version) {
    byte[] body;
    try {
      body =
          client
              .getObjectAsBytes(
                  request ->
                      request.bucket(BUCKET_NAME).key(version.key()).versionId(version.versionId()))
              .asByteArray();
    } catch (S3Exception e) {
      assertThat(e.statusCode())
          .as("the status for a version that was just deleted")
          .isEqualTo(404);
      return false;
    }
    String text = new String(body, StandardCharsets.ISO_8859_1);
    if (text.startsWith("TN")) {
      ByteReader content =
          new Envelope("version", text.substring(0, 4), Integer.MAX_VALUE)
              .unwrap(version.key(), body);
      text = new String(content.readRaw(content.getRemaining()), StandardCharsets.ISO_8859_1);
    }
    return text.contains(SECRET);
  }

  private static S3Client createClient(ExternalStore store) {
    return S3Client.builder()
        .endpointOverride(store.getEndpoint())
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .defaultsMode(DefaultsMode.STANDARD)
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    ClusterOptions.ACCESS_KEY_ID, ClusterOptions.SECRET_ACCESS_KEY)))
        .build();
  }
}
