package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.startup.FormatProposal;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The test stands for the command of a later release, which enables the next format. */
class FormatGateScenarioTest {
  private static final int MAX_FORMAT = SupportedVersions.LOCAL.maxFormat();

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final BucketStore bucket = cluster.getFleet().getBucket();
  private final ClusterIdentity identity = ClusterIdentity.decode(readDocument());

  @Test
  void joiningNodeWithdrawsAProposalThatItDoesNotSupport() {
    String proposalEtag = storeProposal(MAX_FORMAT + 1);

    SimulatedNode node = addNode();

    assertThat(node.isReady()).isTrue();
    assertThat(bucket.getEtag(ClusterIdentity.KEY)).isNotEqualTo(proposalEtag);
    assertThat(FormatProposal.readProposedVersion(readDocument())).isEqualTo(FormatProposal.NONE);
    assertThat(ClusterIdentity.decode(readDocument())).isEqualTo(identity);
  }

  @Test
  void joiningNodeKeepsAProposalThatItSupports() {
    String proposalEtag = storeProposal(MAX_FORMAT);

    assertThat(addNode().isReady()).isTrue();
    assertThat(bucket.getEtag(ClusterIdentity.KEY)).isEqualTo(proposalEtag);
  }

  static IntStream listUnwritableFormats() {
    return IntStream.concat(
        IntStream.range(1, FormatVersion.MIN_ENABLED), IntStream.of(MAX_FORMAT + 1));
  }

  @ParameterizedTest
  @MethodSource("listUnwritableFormats")
  void startingNodeWritesNothingInAFormatThatItDoesNotWrite(int format) {
    storeDocument(Json.encode(identity, format));
    List<String> leaseKeys = bucket.listKeys("leases/");

    SimulatedNode node = addNode();

    assertThat(node.isReady()).isFalse();
    assertThat(node.getDirectory().getJournal().copyFiles()).isEmpty();
    assertThat(bucket.listKeys("leases/")).isEqualTo(leaseKeys);
    assertThat(Json.findFormatVersion(readDocument())).hasValue(format);
  }

  @Test
  void nodeThatWasPausedWhileANewerFormatWasEnabledExits() {
    SimulatedNode node = cluster.getNodes().getFirst();
    Runnable resume = node.suspend(true);
    cluster.runFor(Duration.ofMinutes(1));
    storeDocument(Json.encode(identity, MAX_FORMAT + 1));

    resume.run();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(node.isRunning()).isFalse();
  }

  private SimulatedNode addNode() {
    SimulatedNode node = cluster.getFleet().addNode("zone-0");
    cluster.runFor(Duration.ofSeconds(10));
    return node;
  }

  private String storeProposal(int formatVersion) {
    storeDocument(FormatProposal.replaceProposal(readDocument(), formatVersion, new UUID(1, 1)));
    return bucket.getEtag(ClusterIdentity.KEY);
  }

  private byte[] readDocument() {
    return bucket.getBody(ClusterIdentity.KEY);
  }

  private void storeDocument(byte[] body) {
    bucket.put(ClusterIdentity.KEY, bucket.getEtag(ClusterIdentity.KEY), body);
  }
}
