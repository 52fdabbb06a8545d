package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.simulation.fleet.FailoverRehearsal;
import org.junit.jupiter.api.Test;

class FailoverRehearsalTest {
  @Test
  void runsEachStepOfAFailover() {
    assertThat(FailoverRehearsal.rehearseFailover())
        .contains(
            "ensemble_changed",
            "lease_revoked",
            "state_prefetched",
            "log_closed",
            "session_reattached",
            "subscription_read_changes");
  }
}
