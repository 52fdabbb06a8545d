package dev.tenure.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.Position;
import dev.tenure.cli.Main;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Kills, denies, disturbs and races backups of a cluster under load, while all clocks jump and
 * objects purge. Every published generation must restore whole and consistent, hold each write that
 * was confirmed before its run began, and never change.
 *
 * <p>The property {@code tenure.backupSeed} draws other faults, and {@code tenure.backupRounds}
 * repeats them.
 */
class BackupFaultTest {
  private static final long SEED = Long.getLong("tenure.backupSeed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("tenure.backupRounds", 1);
  private static final String BACKUP_URL = "s3://tenure/backup";
  private static final List<String> DENIED_REQUESTS =
      List.of("PUT versions/", "PUT blobs/", "PUT catalog/", "PUT backup.json", "DELETE ");

  private enum Fault {
    SLOW_LOGS,
    KILL,
    DENIED_REQUEST,
    TWO_RUNS_AND_AMBIGUOUS_WRITES
  }

  private final Random random = new Random(SEED);
  private final Map<Long, Set<String>> exportsByGeneration = new HashMap<>();

  @TempDir private Path directory;
  private SkewedClocks clocks;
  private LocalCluster cluster;

  @Test
  void everyPublishedGenerationIsWholeAndConsistent() throws IOException, InterruptedException {
    clocks = new SkewedClocks(directory.resolve("clocks"));
    ClusterOptions options =
        clocks
            .applyToNodes(AccountLoad.createClusterOptions(directory))
            .addNodeArguments("--check-clock=false");
    try (var started = LocalCluster.start(options);
        var load = new AccountLoad(started.getNodes().getFirst(), SEED)) {
      cluster = started;
      String adminUrl = cluster.getNodes().getFirst().getAdminUrl().toString();
      load.repeatInBackground(
          () -> {
            Polling.sleep(Duration.ofMillis(500));
            load.getConfirmedPositions().keySet().stream()
                .filter(index -> index == 1 || index == 2)
                .forEach(
                    index ->
                        runCommand(
                            "purge",
                            "account/" + index,
                            "--before",
                            "now",
                            "--admin-url",
                            adminUrl));
          });
      var faults = new ArrayList<Fault>();
      IntStream.range(0, ROUND_COUNT).forEach(_ -> faults.addAll(List.of(Fault.values())));
      Collections.shuffle(faults, random);
      // The first run has to publish.
      Collections.swap(faults, 0, faults.indexOf(Fault.SLOW_LOGS));
      for (Fault fault : faults) {
        String context =
            "seed=%d, fault=%s, clocks=%s".formatted(SEED, fault, clocks.drawOffsets(random));
        load.waitForWrites(100);

        runCommand("purge", "account/0", "--before", "now", "--admin-url", adminUrl);
        Map<Integer, Position> confirmed = load.getConfirmedPositions();

        int successCount = runBackups(fault);

        cluster.getEmulator().clearFaults();
        System.out.println(context + ", successCount=" + successCount);
        assertThat(checkGenerations(confirmed, context))
            .as(context)
            .isGreaterThanOrEqualTo(successCount);
        if (fault == Fault.SLOW_LOGS || fault == Fault.TWO_RUNS_AND_AMBIGUOUS_WRITES) {
          assertThat(successCount)
              .as("%s%n%s", context, Files.readString(getLogPath()))
              .isPositive();
        }
      }
    }
  }

  /** Returns how many runs exited with 0. */
  private int runBackups(Fault fault) throws IOException, InterruptedException {
    String[] denied = DENIED_REQUESTS.get(random.nextInt(DENIED_REQUESTS.size())).split(" ", -1);
    cluster
        .getEmulator()
        .setFaults(
            switch (fault) {
              case SLOW_LOGS ->
                  "{\"keyPrefix\": \"test/logs/\", \"operations\": [\"PUT\"], \"latencyMillis\": 700}";
              case KILL -> "{\"keyPrefix\": \"backup/\", \"latencyProfile\": \"s3\"}";
              case DENIED_REQUEST ->
                  "{\"operations\": [\"%s\"], \"keyPrefix\": \"backup/%s\", \"accessDenied\": true}"
                      .formatted(denied[0], denied[1]);
              case TWO_RUNS_AND_AMBIGUOUS_WRITES ->
                  "{\"keyPrefix\": \"backup/\", \"spurious412Rate\": 0.1, \"appliedThenFailedRate\": 0.02, \"seed\": %d}"
                      .formatted(random.nextInt(1000));
            });
    long killedAtCount = countBackupWrites() + 1 + random.nextInt(AccountLoad.ACCOUNT_COUNT);
    var runs = new ArrayList<>(List.of(startBackup()));
    try {
      if (fault == Fault.TWO_RUNS_AND_AMBIGUOUS_WRITES) {
        runs.add(startBackup());
      }
      Polling.sleep(Duration.ofMillis(random.nextInt(3000)));
      clocks.drawOffsets(random);
      if (fault == Fault.KILL) {
        Polling.waitUntil(
            "the run has written or ended",
            AccountLoad.TIMEOUT,
            () -> !runs.getFirst().isAlive() || countBackupWrites() >= killedAtCount);
        runs.getFirst().destroyForcibly();
      }
      for (Process run : runs) {
        assertThat(run.waitFor(AccountLoad.TIMEOUT)).as("the run has ended").isTrue();
      }
      return (int) runs.stream().filter(run -> run.exitValue() == 0).count();
    } finally {
      runs.forEach(Process::destroyForcibly);
    }
  }

  private Process startBackup() throws IOException {
    String command = "backup --keep-generations 2 --grace-period 0s --backup-bucket " + BACKUP_URL;
    return clocks
        .applyToCommand(cluster.prepareBucketCommand(List.of(command.split(" ", -1))))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogPath().toFile()))
        .start();
  }

  private Path getLogPath() {
    return directory.resolve("backup.log");
  }

  private long countBackupWrites() {
    return cluster
        .getEmulator()
        .fetchStats()
        .path("byPrefix")
        .propertyStream()
        .filter(entry -> entry.getKey().startsWith("backup/"))
        .mapToLong(entry -> entry.getValue().at("/PUT/requests").asLong(0))
        .sum();
  }

  /** Returns the number of new generations. */
  private int checkGenerations(Map<Integer, Position> confirmed, String context) {
    int previousCount = exportsByGeneration.size();
    runOnBucket(BACKUP_URL, "verify");
    for (JsonNode listed :
        JsonMapper.shared().readTree(runOnBucket(BACKUP_URL, "list", "--generations", "--json"))) {
      long number = listed.required("generation").asLong();
      Set<String> exported =
          runOnBucket(BACKUP_URL, "export", "--generation", String.valueOf(number))
              .lines()
              .collect(Collectors.toSet());
      Set<String> earlier = exportsByGeneration.putIfAbsent(number, exported);
      if (earlier == null) {
        checkRestore(number, confirmed, context);
      } else {
        assertThat(exported.equals(earlier))
            .as("%s: generation %d is unchanged", context, number)
            .isTrue();
      }
    }
    return exportsByGeneration.size() - previousCount;
  }

  private void checkRestore(long number, Map<Integer, Position> confirmed, String context) {
    String url = "s3://tenure/restored-" + number;
    runOnBucket(
        url,
        "restore-backup",
        "--backup-bucket",
        BACKUP_URL,
        "--generation",
        String.valueOf(number));
    runOnBucket(url, "verify");
    var sequences = new HashMap<Integer, Long>();
    var undeliveredCounts = new HashMap<String, Long>();
    var outboxCounts = new HashMap<String, Long>();
    for (String line : runOnBucket(url, "export").lines().toList()) {
      JsonNode account = JsonMapper.shared().readTree(line);
      String name = account.required("name").asString();
      sequences.put(
          Integer.valueOf(name),
          Position.parse(account.required("position").asString()).sequence());
      for (JsonNode entry : account.required("entries")) {
        String[] key = entry.required("key").asString().split("/", -1);
        if (key.length == 2) {
          long count = Long.parseLong(Codec.STRING.decode(entry.required("base64").binaryValue()));
          boolean isSent = key[0].equals("sent");
          undeliveredCounts.merge(
              isSent ? name + " to account/" + key[1] : key[1] + " to account/" + name,
              isSent ? count : -count,
              Long::sum);
        }
      }
      for (JsonNode entry : account.path("outbox")) {
        outboxCounts.merge(name + " to " + entry.required("target").asString(), 1L, Long::sum);
      }
    }
    confirmed.forEach(
        (index, position) ->
            assertThat(sequences.getOrDefault(index, 0L))
                .as("%s: sequence of account %d in generation %d", context, index, number)
                .isGreaterThanOrEqualTo(position.sequence()));
    assertThat(undeliveredCounts).isNotEmpty();
    undeliveredCounts.forEach(
        (pair, count) ->
            assertThat(count)
                .as("%s: undelivered messages from %s in generation %d", context, pair, number)
                .isBetween(0L, outboxCounts.getOrDefault(pair, 0L)));
  }

  private String runOnBucket(String url, String... arguments) {
    String access =
        "--bucket %s --endpoint %s --region us-east-1 --access-key-id test --secret-access-key test"
            .formatted(url, cluster.getEmulator().getEndpoint());
    return runCommand(
        Stream.concat(Stream.of(arguments), Stream.of(access.split(" ", -1)))
            .toArray(String[]::new));
  }

  /** Runs a command in this process, which saves the start of a JVM, and returns its output. */
  private static String runCommand(String... arguments) {
    var output = new StringWriter();
    var errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine(Map.of(), arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments);
    assertThat(exitCode).as("%s: %s", List.of(arguments), errorOutput).isZero();
    return output.toString();
  }
}
