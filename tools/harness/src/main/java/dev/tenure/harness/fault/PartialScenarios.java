package dev.tenure.harness.fault;

import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.harness.fault.BucketFaults.Outage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/**
 * Scenarios in which one node or zone is half broken. Every client must be served while the fault
 * lasts, and no other node may withdraw.
 */
final class PartialScenarios {
  private static final int MAX_PACKET_BYTES = 1500;
  private static final int MAX_BODY_BYTES = 2000;
  private static final Duration CPU_PAUSE = Duration.ofMillis(990);
  private static final Duration CPU_SLICE = Duration.ofMillis(10);

  private PartialScenarios() {}

  static List<Scenario> list() {
    return List.of(
        Scenario.create(
                "large-packets-lost",
                "An owner's peer packets over 1,500 bytes are dropped.",
                context -> dropPackets(context, "meta length > " + MAX_PACKET_BYTES))
            .withNamespaces(),
        Scenario.create(
                "one-way-loss",
                "An owner can connect to no peer, while they can connect to it.",
                PartialScenarios::blockOutboundConnections)
            .withNamespaces(),
        Scenario.create(
                "blocked-lane",
                "An owner's connections of the bulk lane go silent.",
                PartialScenarios::blockBulkLane)
            .withNamespaces(),
        Scenario.create(
                "lossy-node",
                "An owner loses 10%, then 30% and then 50% of its peer packets.",
                PartialScenarios::increasePacketLoss)
            .withNamespaces(),
        Scenario.create(
                "zone-loses-peers",
                "A zone with two of five nodes loses the other zones.",
                context -> cutOffZone(context, false))
            .withNodeCount(5)
            .withNamespaces(),
        Scenario.create(
                "zone-loses-uplink",
                "A zone with two of five nodes loses the other zones and the bucket.",
                context -> cutOffZone(context, true))
            .withNodeCount(5)
            .withNamespaces(),
        Scenario.create(
            "large-uploads-fail",
            "An owner's uploads over 2,000 bytes hang, and its renewals succeed.",
            PartialScenarios::failLargeUploads),
        Scenario.create(
            "denied-operations",
            "The bucket denies one node its GETs, and then other nodes their PUTs and LISTs.",
            PartialScenarios::denyOperations),
        Scenario.create(
            "slow-cpu", "An owner runs for 10 ms of each second.", PartialScenarios::throttleCpu),
        Scenario.create(
            "slow-disk",
            "Each write to one node's disk takes 100 ms. It needs a C compiler.",
            PartialScenarios::slowDownDisk));
  }

  private static void dropPackets(FaultContext context, String match) {
    LocalNode owner = context.pickOwner();
    context.log("drop peer packets of " + owner + " with " + match);
    forEachLink(
        context,
        List.of(owner),
        (source, target) -> context.firewall.dropMatching(source, target, match));
    expectWithdrawal(context, List.of(owner), "links to most peers");
  }

  private static void blockOutboundConnections(FaultContext context) {
    LocalNode owner = context.pickOwner();
    context.log("block all connections from " + owner);
    context.getRunningNodes().forEach(peer -> context.firewall.block(owner, peer));
    expectWithdrawal(context, List.of(owner), "links to most peers");
  }

  private static void blockBulkLane(FaultContext context) {
    LocalNode owner = context.pickOwner();
    // A connection shows its lane only in its first bytes, so the node has to reconnect.
    context.terminate(owner);
    context.firewall.markBulkConnections();
    context.start(owner);
    context.waitUntilHealthy();
    context.waitUntilPlacementSettles();
    context.log("block the bulk lane of " + owner);
    forEachLink(
        context,
        List.of(owner),
        (source, target) ->
            context.firewall.dropMatching(source, target, PeerFirewall.BULK_LANE_MATCH));
    expectWithdrawal(context, List.of(owner), "links to most peers");
  }

  private static void increasePacketLoss(FaultContext context) {
    LocalNode owner = context.pickOwner();
    for (int percentage : new int[] {10, 30, 50}) {
      context.log("drop " + percentage + "% of the peer packets of " + owner);
      context.firewall.heal();
      forEachLink(
          context,
          List.of(owner),
          (source, target) -> context.firewall.dropPackets(source, target, percentage));
      context.runLoad(10);
      context.waitForProgress();
    }
    expectWithdrawal(context, List.of(owner), "links to most peers");
  }

  private static void cutOffZone(FaultContext context, boolean losesBucket) {
    List<LocalNode> nodes = context.killAll();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).setExtraArguments("--zone", "zone-" + index % 3);
      context.start(nodes.get(index));
    }
    context.waitUntilHealthy();
    Polling.waitUntil(
        "the logs are spread over the zones",
        RecordedWorkload.PROGRESS_TIMEOUT,
        () -> fetchProblems(nodes.getFirst()).equals("[]"));
    context.getCounters().slowestWriteNanos().reset();
    List<LocalNode> zone = List.of(nodes.get(0), nodes.get(3));
    context.log("cut off " + zone);
    if (losesBucket) {
      context.setBucketFaults(zone.stream().map(Outage.HANG::toRuleForNode).toArray(String[]::new));
    }
    forEachLink(context, zone, context.firewall::block);
    expectWithdrawal(context, zone, losesBucket ? "nor the bucket" : "links to most peers");
  }

  private static void failLargeUploads(FaultContext context) {
    LocalNode owner = context.pickOwner();
    context.setBucketFaults(BucketFaults.createHangingUploads(owner, MAX_BODY_BYTES));
    expectWithdrawal(context, List.of(owner), "bucket requests fail");
  }

  private static void denyOperations(FaultContext context) {
    for (String operation : List.of("GET", "PUT", "LIST")) {
      LocalNode owner = context.pickOwner();
      context.setBucketFaults(BucketFaults.createDenial(owner, operation));
      expectWithdrawal(context, List.of(owner), "bucket requests fail");
    }
  }

  private static void throttleCpu(FaultContext context) {
    LocalNode owner = context.pickOwner();
    context.log("throttle " + owner);
    var isThrottling = new AtomicBoolean(true);
    var throttle =
        CompletableFuture.runAsync(
            () -> {
              while (isThrottling.get()) {
                owner.pause();
                Polling.sleep(CPU_PAUSE);
                owner.resume();
                Polling.sleep(CPU_SLICE);
              }
            },
            Thread::startVirtualThread);
    try {
      expectService(context, List.of(owner));
      context.runLoad(20);
      expectService(context, List.of(owner));
    } finally {
      isThrottling.set(false);
      throttle.join();
    }
  }

  private static void slowDownDisk(FaultContext context) {
    LocalNode node = context.pickOwner();
    context.terminate(node);
    node.setExtraEnvironment(Map.of("LD_PRELOAD", compileSlowDisk(context.directory).toString()));
    context.start(node);
    context.waitUntilHealthy();
    context.waitUntilPlacementSettles();
    context.getCounters().slowestWriteNanos().reset();
    expectService(context, List.of());
  }

  private static Path compileSlowDisk(Path directory) {
    Path source = directory.resolve("slow-disk.c");
    Path library = directory.resolve("slow-disk.so").toAbsolutePath();
    try (InputStream input = PartialScenarios.class.getResourceAsStream("slow-disk.c")) {
      Files.copy(Objects.requireNonNull(input), source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    CommandResult.run(
            new ProcessBuilder(
                "cc", "-shared", "-fPIC", "-o", library.toString(), source.toString()))
        .requireSuccess();
    return library;
  }

  /** Applies {@code fault} to both directions of each link that leaves {@code side}. */
  private static void forEachLink(
      FaultContext context, List<LocalNode> side, BiConsumer<LocalNode, LocalNode> fault) {
    for (LocalNode outside : context.getRunningNodes()) {
      if (!side.contains(outside)) {
        side.forEach(inside -> fault.accept(inside, outside));
        side.forEach(inside -> fault.accept(outside, inside));
      }
    }
  }

  /** Also ends the fault, and waits until the nodes have returned. */
  private static void expectWithdrawal(
      FaultContext context, List<LocalNode> impaired, String cause) {
    for (LocalNode node : impaired) {
      Polling.waitUntil(
          node + " has withdrawn, and names the cause: " + cause,
          RecordedWorkload.PROGRESS_TIMEOUT,
          () -> node.fetchAdminJson("/api/node").path("readiness").asString().contains(cause));
    }
    context.log(impaired + " withdrawn");
    expectService(context, impaired);
    context.log(
        "status: " + fetchProblems(context.pickNodeOtherThan(impaired.toArray(LocalNode[]::new))));
    context.healFaults();
    context.waitUntilHealthy();
  }

  private static void expectService(FaultContext context, List<LocalNode> impaired) {
    context.waitForProgress();
    context.runLoad(5);
    context.waitForProgress();
    context.log(
        "slowest write so far: %d ms"
            .formatted(context.getCounters().slowestWriteNanos().get() / 1_000_000));
    for (LocalNode node : context.getRunningNodes()) {
      context.expect(
          impaired.contains(node) || node.sumMetric("tenure_isolated") == 0,
          node + " has withdrawn without a fault");
    }
  }

  private static String fetchProblems(LocalNode node) {
    return node.fetchAdminJson("/api/fleet").at("/health/problems").toString();
  }
}
