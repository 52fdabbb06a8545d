package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Verdict;
import dev.tenure.node.admin.RegisteredNode;
import dev.tenure.wire.SupportedVersions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The bucket holds the lease of a node that does not run, and that no other node has revoked. */
class LivenessCommandsTest extends EmulatedBucketTest {
  private static final int MAX_FORMAT = SupportedVersions.LOCAL.maxFormat();
  private static final long LONG_LEASE_MILLIS = 20_000;

  private final Peer peer =
      new Peer(UUID.randomUUID(), UUID.randomUUID(), "n1", "", "127.0.0.1:1", "0".repeat(64));
  private final IncarnationId incarnation = new IncarnationId(UUID.randomUUID());
  private final Lease lease = createLease(peer.address(), 1000, 1);

  private Lease createLease(String address, long durationMillis, long counter) {
    var owner =
        new Peer(peer.processId(), peer.diskId(), peer.name(), "", address, peer.fingerprint());
    return new Lease(
        incarnation,
        owner,
        "",
        durationMillis,
        Lease.State.ACTIVE,
        owner.processId(),
        counter,
        List.of(new Lease.Copy(1, owner, 0)),
        1,
        LogPoint.START,
        LogPoint.START,
        0,
        0,
        null,
        null);
  }

  @BeforeEach
  void storeCluster() throws IOException, InterruptedException {
    putObject(
        ClusterIdentity.KEY,
        Json.encode(new ClusterIdentity(UUID.randomUUID(), 1), MAX_FORMAT - 1));
    putObject(Lease.getKey(lease.incarnation()), lease.encode());
    putObject(
        MemberKeys.getKey(lease.getMember()).replace("%", "%25"),
        Json.encode(SupportedVersions.LOCAL));
    putObject(new RegisteredNode(peer.name(), peer.diskId()).toKey(), new byte[] {'\n'});
  }

  @Test
  void statusShowsTheNodeAsDown() {
    assertThat(run("status").output()).contains("n1: down without a clean shutdown");
  }

  @Test
  void statusKeepsTheDiskOfAReplacedCluster() throws IOException, InterruptedException {
    try (var session = openSession("test")) {
      session.listKeys("").forEach(session::deleteKey);
    }
    putObject(
        ClusterIdentity.KEY, Json.encode(new ClusterIdentity(UUID.randomUUID(), 2), MAX_FORMAT));

    Result status = run("status");

    // No key of the new cluster refers to the old disk, so the report can only exclude it by its
    // id.
    assertThat(status.exitCode()).isZero();
    assertThat(status.output().lines().filter(line -> line.contains("discard")))
        .containsExactly(
            "No loss is declared. Every disk of this cluster is safe to discard.",
            "This report knows no earlier cluster of this prefix, so discard no disk whose disk.json has another clusterId than cluster.json.");
  }

  @Test
  void forgetNodeAcceptsIt() {
    assertThat(run("forget-node", "n1").exitCode()).isZero();
    assertThat(listKeys(RegisteredNode.PREFIX)).isEmpty();
  }

  @Test
  void forgetNodeWaitsForALateRenewal() throws Exception {
    try (var executor = Executors.newSingleThreadExecutor()) {
      String key = Lease.getKey(incarnation);
      putObject(key, createLease(peer.address(), LONG_LEASE_MILLIS, 1).encode());
      int initialPutCount = getPutCount();
      // Each probe write accounts for at least 0.5 s, so the renewal follows two missed intervals
      // of under 2 s.
      Future<?> renewal =
          executor.submit(
              () -> {
                waitForPutCount(initialPutCount + 9);
                putObject(key, createLease(peer.address(), LONG_LEASE_MILLIS, 2).encode());
                return true;
              });

      assertThat(run("forget-node", "n1").exitCode()).isEqualTo(1);
      assertThat(listKeys(RegisteredNode.PREFIX)).hasSize(1);
      renewal.get(1, TimeUnit.MINUTES);
    }
  }

  @Test
  void statusShowsANodeWithAnOpenPeerPortAsDownAfterItsLeaseDuration() throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      String address = "127.0.0.1:" + listener.getLocalPort();
      putObject(Lease.getKey(incarnation), createLease(address, 3500, 1).encode());

      assertThat(run("status").output()).contains("n1: down without a clean shutdown");
    }
  }

  /** Behind a rejecting firewall, a node may run and renew until its lease has expired. */
  @Test
  void statusWatchesTheWholeLeaseIfAFirewallRefusesThePeerPort() throws Exception {
    putObject(Lease.getKey(incarnation), createLease(peer.address(), 10_000, 1).encode());
    int initialPutCount = getPutCount();

    assertThat(run("status").output()).contains("n1: down without a clean shutdown");

    // Each probe write accounts for at most 1 s of the lease duration.
    assertThat(getPutCount() - initialPutCount)
        .as("probe writes before the node is down")
        .isGreaterThanOrEqualTo(10);
  }

  private void waitForPutCount(int count) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (getPutCount() < count) {
      assertThat(System.nanoTime() - startNanos)
          .as("the wait for probe writes")
          .isLessThan(TimeUnit.MINUTES.toNanos(1));
      Thread.sleep(50);
    }
  }

  private int getPutCount() {
    return JsonMapper.shared()
        .readTree(emulator.getStatsJson())
        .at("/byMethod/PUT/requests")
        .asInt();
  }

  @Test
  void enableFormatRefuses() {
    assertThat(run("enable-format", String.valueOf(MAX_FORMAT)).errorOutput())
        .contains("n1 is down");
  }

  private void storeFormat4() throws IOException, InterruptedException {
    putObject(ClusterIdentity.KEY, Json.encode(new ClusterIdentity(UUID.randomUUID(), 1), 4));
    putObject(
        MemberKeys.getKey(lease.getMember()).replace("%", "%25"),
        Json.encode(new SupportedVersions(3, 4, 4)));
  }

  @Test
  void enableFormatAcceptsAKilledNodeOfFormat4() throws Exception {
    storeFormat4();

    assertThat(run("enable-format", "5").output()).contains("5 is enabled");

    try (var session = openSession("test")) {
      assertThat(Lease.decode(incarnation, session.readKey(Lease.getKey(incarnation))).state())
          .as("the lease of a node that may only be paused")
          .isEqualTo(Lease.State.REVOKED);
    }
  }

  @Test
  void enableFormatRefusesWhileANodeOfFormat4Runs() throws Exception {
    storeFormat4();
    String key = Lease.getKey(incarnation);
    putObject(key, createLease(peer.address(), LONG_LEASE_MILLIS, 1).encode());
    int initialPutCount = getPutCount();
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<?> renewal =
          executor.submit(
              () -> {
                waitForPutCount(initialPutCount + 2);
                putObject(key, createLease(peer.address(), LONG_LEASE_MILLIS, 2).encode());
                return true;
              });

      assertThat(run("enable-format", "5").errorOutput()).contains("n1 does not support it");
      renewal.get(1, TimeUnit.MINUTES);
    }
  }

  @Test
  void giveUpDiskRefusesWithoutProofThatTheBucketAcceptsWrites() {
    emulator.setFaults("{\"outage\": \"writes\", \"keyPrefix\": \"test/probe/\"}");

    assertThat(run("give-up-disk", "n1").errorOutput()).contains("may be running or down");
    assertThat(listKeys("abandoned-disks/")).isEmpty();
  }

  @Test
  void statusKeepsTheDiskOfAClosedLogThatIsNotDrained() throws IOException, InterruptedException {
    var closure = new Lease.Closure(1, 1, 5, Verdict.COMPLETE);
    putObject(
        Lease.getKey(lease.incarnation()),
        lease.transitionTo(Lease.State.CLOSED, UUID.randomUUID(), closure).encode());

    assertThat(run("status").output()).contains("CLOSED log of n1");
  }
}
