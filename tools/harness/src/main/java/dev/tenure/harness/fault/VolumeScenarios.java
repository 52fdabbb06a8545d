package dev.tenure.harness.fault;

import dev.tenure.api.ObjectId;
import dev.tenure.client.Reply;
import dev.tenure.client.TenureClient;
import dev.tenure.client.transport.ObjectUris;
import dev.tenure.harness.BoardMessages;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.harness.fault.BucketFaults.Outage;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Scenarios that need much data, many boards or many activations. */
final class VolumeScenarios {
  private static final int MIB = 1 << 20;

  private VolumeScenarios() {}

  static List<Scenario> list() {
    return List.of(
        Scenario.create(
                "evict-and-wake",
                "Boards are released and activated again many times, with a crash in between.",
                VolumeScenarios::evictAndWake)
            .withNodeArguments("--idle-timeout", "1s"),
        Scenario.create(
                "large-tail",
                "An owner dies with a large tail outside the bucket, and a recoverer dies part-way.",
                VolumeScenarios::recoverLargeTail)
            // The tail has 60 MiB, and a log may have a sixteenth of the heap.
            .withNodeJavaOptions("-Xmx1g"),
        Scenario.create(
            "log-limit",
            "Clients write until failing checkpoints fill the log, and are refused retryably.",
            VolumeScenarios::fillLogInOutage),
        Scenario.create(
            "disk-backlog",
            "An outage of uploads and checkpoints leaves a backlog that exceeds the heaps.",
            VolumeScenarios::writeBacklogInOutage),
        Scenario.create(
            "long-history",
            "A board with 200,000 writes is restored for clients that give up after 50 ms.",
            VolumeScenarios::restoreLongHistory),
        Scenario.create(
            "mass-activation",
            "2,000 boards open at once on a throttled bucket, and nobody is fenced.",
            VolumeScenarios::activateManyBoards),
        Scenario.create(
            "bounded-disks",
            "Journals are trimmed across crashes: disk use stays far below the bytes written.",
            VolumeScenarios::boundDiskUse),
        Scenario.create(
                "full-disk",
                "One node's disk fills up, and another node is then killed.",
                VolumeScenarios::fillDisk)
            .withNamespaces());
  }

  private static void evictAndWake(FaultContext context) {
    for (int count = 0; count < 5; count++) {
      long epochChangeCount = context.getCounters().epochChanges().sum();
      context.getWorkload().suspend();
      // Around the idle timeout, so that some calls arrive during a release.
      context.runLoad(count == 0 ? 5 : context.random.nextDouble(1, 2.5));
      context.getWorkload().resume();
      context.waitForProgress();
      if (count == 0) {
        context.expect(
            context.getCounters().epochChanges().sum() > epochChangeCount, "no board was released");
      } else if (count == 2) {
        RestartScenarios.crashAndRestartOwner(context);
      }
    }
  }

  private static void recoverLargeTail(FaultContext context) {
    try (var board = new BulkBoard(context, "large-tail")) {
      LocalNode owner = context.cluster.findOwner(board.getId());
      context.setBucketFaults(
          Outage.WRITES.toRuleForKeys("logs/"), Outage.WRITES.toRuleForKeys("history/"));
      board.write(60, MIB);
      context.kill(owner);
      context.setBucketFaults("{\"latencyMillis\": 500}");
      context.runLoad(3);
      LocalNode recoverer = context.pickNodeOtherThan(owner);
      context.kill(recoverer);
      context.wipe(owner);
      context.start(recoverer);
      board.checkShapes();
      context.start(owner);
    }
  }

  /** The leases still renew, so that only the limits stop the writes. */
  private static void fillLogInOutage(FaultContext context) {
    URI shape =
        context
            .pickOwner()
            .getUrl()
            .resolve(ObjectUris.buildPath(new ObjectId(BoardMessages.TYPE, "full")) + "/shapes/0");
    String body = "x".repeat(MIB);
    LoopbackHttp.sendExpectingSuccess("PUT", shape, body);
    context.setBucketFaults(
        Outage.WRITES.toRuleForKeys("history/"), Outage.WRITES.toRuleForKeys("heads/"));
    var lastConfirmedNanos = new AtomicLong(System.nanoTime());
    var refusal = new CompletableFuture<String>();
    Runnable writeUntilRefused =
        () -> {
          while (!refusal.isDone()) {
            HttpResponse<String> response = LoopbackHttp.send("PUT", shape, body);
            if (response.statusCode() / 100 == 2) {
              lastConfirmedNanos.set(System.nanoTime());
            } else if (System.nanoTime() - lastConfirmedNanos.get() > TimeUnit.SECONDS.toNanos(3)) {
              refusal.complete(response.statusCode() + " " + response.body());
            } else {
              context.runLoad(0.2);
            }
          }
        };
    // More clients than the mailbox holds.
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 48).forEach(_ -> clients.execute(writeUntilRefused));
      String answer =
          refusal
              .completeOnTimeout(
                  "no refusal", RecordedWorkload.PROGRESS_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .join();
      context.expect(answer.matches("(?s)503 .*\"refused\".*"), "beyond the limits: " + answer);
      context.clearBucketFaults();
    }
    context.waitForProgress();
    LoopbackHttp.sendExpectingSuccess("PUT", shape, "after the outage");
  }

  private static void writeBacklogInOutage(FaultContext context) {
    try (var board = new BulkBoard(context, "backlog")) {
      board.write(1, MIB);
      context.setBucketFaults(
          Outage.WRITES.toRuleForKeys("logs/"),
          Outage.WRITES.toRuleForKeys("history/"),
          Outage.WRITES.toRuleForKeys("heads/"));
      context.expectNoEpochChange(
          () -> {
            board.write(400, MIB);
            context.clearBucketFaults();
            Polling.waitUntil(
                "the floors have passed the backlog",
                RecordedWorkload.PROGRESS_TIMEOUT,
                () ->
                    context.getRunningNodes().stream()
                        .allMatch(node -> node.sumMetric("tenure_log_retained_bytes") < 48 * MIB));
          });
      board.checkShapes();
    }
  }

  private static void restoreLongHistory(FaultContext context) {
    try (var board = new BulkBoard(context, "long-history")) {
      board.write(200_000, 200);
      LocalNode owner = context.cluster.findOwner(board.getId());
      context.killAndWipe(owner);
      URI shape =
          URI.create(
              context.pickOwner().getUrl() + ObjectUris.buildPath(board.getId()) + "/shapes/0");
      Polling.waitUntil(
          "a request with a 50 ms timeout is answered",
          RecordedWorkload.PROGRESS_TIMEOUT,
          () -> isAnsweredWithin(shape, Duration.ofMillis(50)));
      board.checkShapes();
      context.start(owner);
    }
  }

  private static boolean isAnsweredWithin(URI uri, Duration timeout) {
    try {
      return LoopbackHttp.send("GET", uri, "", timeout).statusCode() == 200;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  private static void activateManyBoards(FaultContext context) {
    context.setBucketFaults("{\"maxWritesPerSecond\": 500}");
    try (TenureClient client = TenureClient.builder(context.cluster::getNodeUrls).build()) {
      var replies = new ArrayList<CompletableFuture<Reply>>();
      byte[] increment = BoardMessages.encode(BoardMessages.INCREMENT_COUNTER, "votes");
      List<String> incarnations = context.cluster.listIncarnations();
      for (int index = 0; index < 2000; index++) {
        var id = new ObjectId(BoardMessages.TYPE, "new-" + index);
        replies.add(client.connect(id).send(increment));
      }
      Polling.waitUntil(
          "all new boards answer",
          RecordedWorkload.PROGRESS_TIMEOUT,
          () -> replies.stream().allMatch(CompletableFuture::isDone));
      context.expect(
          replies.stream()
              .allMatch(
                  reply -> !reply.isCompletedExceptionally() && reply.join().getText().equals("1")),
          "the first increment of a new board did not return 1");
      context.expect(incarnations.equals(context.cluster.listIncarnations()), "a node was fenced");
    }
  }

  private static void boundDiskUse(FaultContext context) {
    int roundCount = 3;
    int roundMebibytes = 300;
    try (var board = new BulkBoard(context, "bulk")) {
      for (int count = 0; count < roundCount; count++) {
        board.write(roundMebibytes, MIB);
        RestartScenarios.crashAndRestartOwner(context);
      }
      RestartScenarios.killAllInOutage(context).forEach(context::start);
      board.checkShapes();
    }
    long maxBytes = (long) roundCount * roundMebibytes * MIB / 3;
    for (LocalNode node : context.getRunningNodes()) {
      Polling.waitUntil(
          "the disk of " + node + " holds less than " + maxBytes + " bytes",
          RecordedWorkload.PROGRESS_TIMEOUT,
          () -> DiskFaults.measureBytes(node) < maxBytes);
    }
  }

  private static void fillDisk(FaultContext context) {
    LocalNode node = context.pickOwner();
    context.terminate(node);
    String disk = node.getDataDirectory().toString();
    PrivateNamespaces.runCommand("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk);
    try (var board = new BulkBoard(context, "bulk")) {
      context.start(node);
      context.waitUntilHealthy();
      context.log("fill the disk of " + node);
      PrivateNamespaces.runCommand("sh", "-c", "cat /dev/zero > \"$0\"/filler || true", disk);
      board.write(150, MIB);
      context.waitForProgress();
      LocalNode other = context.pickNodeOtherThan(node);
      context.kill(other);
      context.start(other);
      context.waitForProgress();
      board.checkShapes();
      context.log("free the disk of " + node);
      PrivateNamespaces.runCommand("rm", disk + "/filler");
      context.waitUntilHealthy();
      context.terminate(node);
    } finally {
      node.kill();
      PrivateNamespaces.runCommand("umount", disk);
    }
    context.wipe(node);
    context.start(node);
  }
}
