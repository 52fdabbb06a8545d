package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class CpuTimesTest {
  @Test
  void countsStolenTimeAsBusyAndOnlyTheAllowedCpus() {
    CpuTimes times =
        CpuTimes.parse(
            List.of("Name:\tjava", "Cpus_allowed:\t00000001,00000002", "Cpus_allowed_list:\t1,32"),
            List.of(
                "cpu  50 0 20 140 10 0 10 70 30 0",
                "cpu0 0 0 0 100 0 0 0 0 0 0",
                "cpu1 30 0 10 20 0 0 5 35 30 0",
                "cpu32 20 0 10 20 10 0 5 35 0 0",
                "intr 5 0 0"));

    assertThat(times.computeUtilizationSince(new CpuTimes(0, 0))).isEqualTo(0.75);
    assertThat(times.computeUtilizationSince(times)).isNegative();
  }
}
