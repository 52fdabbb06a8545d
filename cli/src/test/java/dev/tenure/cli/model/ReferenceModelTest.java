package dev.tenure.cli.model;

import static org.junit.jupiter.api.Assertions.assertEquals;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/**
 * Runs random histories of the object lifecycle against the model. See docs/internals/testing.md.
 */
class ReferenceModelTest {
  private static final Logger CORE_LOGGER = (Logger) LoggerFactory.getLogger("dev.tenure.core");
  private static final int DEFAULT_SEED_COUNT = 16;
  private static final int SEED_COUNT =
      Integer.getInteger("tenure.model.seeds", DEFAULT_SEED_COUNT);
  private static final long FIRST_SEED = Long.getLong("tenure.model.first", 1);
  private static final String EXCLUDED_NAMES = System.getProperty("tenure.model.without", "");

  /** A run of the default size reaches each of these. */
  private static final List<String> COMMON_EVENTS =
      List.of(
          "loss_declared",
          "salvage_uploaded",
          "model_head_damaged",
          "model_answer_corrupt_data",
          "model_answer_deduplication_expired",
          "model_client_diverged",
          "model_cluster_restored",
          "model_cut_with_pending_send",
          "model_rolled_out",
          "model_erasure_checked_in_bucket",
          "model_delete_exit_0",
          "model_import_exit_0",
          "model_purge_exit_0",
          "model_repair_exit_0",
          "model_restore-backup_exit_0");

  private static final int RARE_EVENT_SEED_COUNT = 500;
  private static final List<String> RARE_EVENTS =
      List.of(
          "model_creation_resumed",
          "model_cut_beside_deletion",
          "model_abort-batch_exit_0",
          "model_creation_resumed_after_deletion",
          "model_pending_work_recreated",
          "model_lost_write_kept",
          "model_kept_write_applied",
          "model_restore_exit_0",
          "model_answer_reply_erased",
          "model_backup_exit_137",
          "model_repair_exit_137");

  @TempDir private Path directory;

  /** The nodes log each fault, which only a replay needs. */
  @BeforeAll
  static void silenceNodes() {
    if (SEED_COUNT > 1) {
      CORE_LOGGER.setLevel(Level.OFF);
    }
  }

  @AfterAll
  static void restoreLogLevel() {
    CORE_LOGGER.setLevel(null);
  }

  @Test
  void keepsThePromisesInRandomHistories() throws Exception {
    Set<Operation> operations = EnumSet.allOf(Operation.class);
    Pattern.compile("\\w+")
        .matcher(EXCLUDED_NAMES)
        .results()
        .forEach(name -> operations.remove(Operation.valueOf(name.group())));

    List<ModelRun.Report> reports = runSeeds(operations);

    var seedCounts = new TreeMap<String, Integer>();
    reports.forEach(
        report ->
            report.eventCounts().keySet().forEach(name -> seedCounts.merge(name, 1, Integer::sum)));
    System.out.printf("Of %d seeds, these reached each path: %s%n", SEED_COUNT, seedCounts);
    List<ModelRun.Report> failed = reports.stream().filter(each -> each.failure() != null).toList();
    failed.forEach(
        each ->
            System.out.printf("seed %d failed: %s%n", each.seed(), each.failure().getMessage()));
    if (!failed.isEmpty()) {
      throw new AssertionError(
          "%d of %d seeds failed; replay the first with -Dtenure.model.seeds=1 -Dtenure.model.first=%d"
              .formatted(failed.size(), SEED_COUNT, failed.getFirst().seed()),
          failed.getFirst().failure());
    }
    assertReached(COMMON_EVENTS, DEFAULT_SEED_COUNT, seedCounts.keySet());
    assertReached(RARE_EVENTS, RARE_EVENT_SEED_COUNT, seedCounts.keySet());
  }

  private static void assertReached(
      List<String> expectedEvents, int minSeedCount, Set<String> events) {
    if (SEED_COUNT >= minSeedCount && EXCLUDED_NAMES.isEmpty()) {
      assertEquals(
          List.of(),
          expectedEvents.stream().filter(name -> !events.contains(name)).toList(),
          "paths that no seed has reached");
    }
  }

  @Test
  void replaysASeedExactly() throws IOException {
    Set<Operation> operations = EnumSet.allOf(Operation.class);

    assertEquals(
        ModelRun.runSeed(1, operations, directory, false).digest(),
        ModelRun.runSeed(1, operations, directory, false).digest());
  }

  /** A virtual thread passes control to a coroutine faster than a platform thread does. */
  private List<ModelRun.Report> runSeeds(Set<Operation> operations) throws Exception {
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (var executor = Executors.newFixedThreadPool(threadCount, Thread.ofVirtual().factory())) {
      List<Future<ModelRun.Report>> futures =
          LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
              .mapToObj(
                  seed ->
                      executor.submit(
                          () -> ModelRun.runSeed(seed, operations, directory, SEED_COUNT == 1)))
              .toList();
      var reports = new ArrayList<ModelRun.Report>();
      for (Future<ModelRun.Report> future : futures) {
        reports.add(future.get());
      }
      return reports;
    }
  }
}
