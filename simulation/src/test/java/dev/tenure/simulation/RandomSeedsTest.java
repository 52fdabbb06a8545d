package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class RandomSeedsTest {
  /** CI sets the variable to 2,250. */
  static final int SEED_COUNT =
      Integer.parseInt(System.getenv().getOrDefault("TENURE_SIMULATION_SEEDS", "200"));

  @Test
  void everySeedKeepsThePromisesAndTogetherTheyReachTheRarePaths() {
    SeedBatch batch = SeedBatch.run(1, SEED_COUNT, Runtime.getRuntime().availableProcessors(), 5);

    System.out.println(batch.formatEventCounts() + batch.formatSummary());
    assertThat(batch.getFailures()).as("replay with bin/simulate replay SEED").isEmpty();
    assertThat(batch.getSeedCountsByEvent())
        .containsKeys(
            "claim_replaced",
            "client_diverged",
            "fault_restarts_beside_bucket_loss",
            "final_segment_adopted",
            "history_purged",
            "joint_ensemble",
            "journal_corrupt",
            "late_claim",
            "lease_resumed",
            "loss_declared",
            "object_deleted",
            "recovery_raced",
            "seal_answer_unknown",
            "simulated_crash_in_recovery",
            "simulated_format_enabling",
            "simulated_lost_sector",
            "simulated_mixed_protocols",
            "simulated_restore",
            "task_retried");
  }

  @Test
  void everySeedWithScriptsKeepsThePromises() {
    int threadCount = Runtime.getRuntime().availableProcessors();
    SeedBatch batch =
        SeedBatch.run(SeedRun.FIRST_SCRIPT_SEED, Math.max(100, SEED_COUNT / 8), threadCount, 5);

    assertThat(batch.getFailures()).as("replay with bin/simulate replay SEED").isEmpty();
    assertThat(batch.getSeedCountsByEvent())
        .containsKeys("script_lost_with_commits", "script_reset", "simulated_restore");
  }

  @Test
  void everySeedWithALongOutageAnswersItsWrites() {
    int threadCount = Runtime.getRuntime().availableProcessors();
    SeedBatch batch =
        SeedBatch.run(SeedRun.FIRST_OUTAGE_SEED, Math.max(20, SEED_COUNT / 40), threadCount, 5);

    assertThat(batch.getFailures()).as("replay with bin/simulate replay SEED").isEmpty();
    assertThat(batch.getSeedCountsByEvent())
        .containsKeys("object_hibernated", "simulated_disk_full", "simulated_write_in_outage");
  }

  @Test
  void aSeedReplaysExactlyWithOrWithoutATrace() {
    var digests = new HashSet<Long>();
    var trace = new PrintStream(OutputStream.nullOutputStream());
    for (long seed = 1; seed <= 10; seed++) {
      SeedRun.Result first = SeedRun.run(seed, null);

      assertThat(SeedRun.run(seed, trace)).isEqualTo(first);
      digests.add(first.digest());
    }
    assertThat(digests).hasSize(10);
  }
}
