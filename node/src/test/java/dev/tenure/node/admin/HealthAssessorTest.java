package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.Readiness;
import dev.tenure.core.cluster.health.HealthMonitor.WithdrawnPeer;
import dev.tenure.core.cluster.health.Impairment;
import dev.tenure.core.cluster.recovery.RecoveryStatus;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.node.gateway.Gateway;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class HealthAssessorTest {
  @Test
  void reportsANodeThatRefusesConnections() {
    var gateway = new Gateway.Status(9, 9, 4, "the node is full", 0, 0, 0, 0, 0);
    JsonNode status =
        JsonMapper.shared().valueToTree(Map.of("name", "a", "ready", true, "gateway", gateway));
    var bucket = new BucketStatus(List.of(), List.of(), List.of(), List.of());

    FleetHealth health = HealthAssessor.assessFleet(bucket, List.of(status), List.of(), List.of());

    assertThat(health.problems())
        .containsExactly("a: refuses connections, because the node is full; add nodes");
  }

  @Test
  void reportsFailingDeletions() {
    var requests = new BucketHealth.Status("s3://b/p", null, null, "HTTP status 403");
    JsonNode status =
        JsonMapper.shared().valueToTree(Map.of("name", "a", "ready", true, "bucket", requests));
    var bucket = new BucketStatus(List.of(), List.of(), List.of(), List.of());

    FleetHealth health = HealthAssessor.assessFleet(bucket, List.of(status), List.of(), List.of());

    assertThat(health.problems())
        .containsExactly("a: deletions in the bucket s3://b/p fail (HTTP status 403)");
  }

  @Test
  void namesTheCauseThatAWithdrawnNodeHasReportedToAPeer() {
    assertThat(assessUnreachablePeer(Impairment.BUCKET).problems())
        .containsExactly("b: " + Readiness.BUCKET_IMPAIRED.getDescription());
  }

  @Test
  void namesTheAddressOfAnUnreachablePeerThatWithdrewForImpairedLinks() {
    assertThat(assessUnreachablePeer(Impairment.PEERS).problems())
        .containsExactly(
            "b: " + Readiness.ISOLATED.getDescription(),
            "b: no answer at the peer address 127.0.0.1:1");
  }

  private static FleetHealth assessUnreachablePeer(Impairment reportedImpairment) {
    var withdrawn = new WithdrawnPeer("b", reportedImpairment);
    Map<String, ?> core = Map.of("cluster", Map.of("withdrawnPeers", List.of(withdrawn)));
    JsonNode status =
        JsonMapper.shared().valueToTree(Map.of("name", "a", "ready", true, "core", core));
    var bucket = new BucketStatus(List.of(), List.of(), List.of(), List.of());
    var peer = new Peer(new UUID(1, 1), new UUID(2, 2), "b", "", "127.0.0.1:1", "0".repeat(64));

    return HealthAssessor.assessFleet(bucket, List.of(status), List.of(peer), List.of());
  }

  @Test
  void reportsOnlyTheRecoveryThatWaitsForADamagedSegment() {
    var incarnation = new IncarnationId(new UUID(1, 2));
    List<RecoveryStatus> recoveries =
        List.of(
            new RecoveryStatus(incarnation, "b", 0, List.of(), "checksum mismatch"),
            new RecoveryStatus(incarnation, "c", 0, List.of(), null));
    Map<String, ?> core = Map.of("cluster", Map.of("recoveries", recoveries));
    JsonNode status =
        JsonMapper.shared().valueToTree(Map.of("name", "a", "ready", true, "core", core));
    var bucket = new BucketStatus(List.of(), List.of(), List.of(), List.of());

    FleetHealth health = HealthAssessor.assessFleet(bucket, List.of(status), List.of(), List.of());

    assertThat(health.problems())
        .containsExactly(
            "a: the recovery of the log of b waits for a damaged segment: checksum mismatch; put it back, or run 'tenure repair --log'");
  }
}
