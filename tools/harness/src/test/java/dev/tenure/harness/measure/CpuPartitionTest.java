package dev.tenure.harness.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuPartitionTest {
  @Test
  void givesServersAndGeneratorThreadsDisjointCpus() {
    CpuPartition partition = CpuPartition.divideCpus("0-2,5,8-11", 2, 2);

    assertThat(partition.cpusByServer()).containsExactly(List.of(0, 1), List.of(2, 5));
    assertThat(partition.generatorCpus()).containsExactly(9, 10);
    assertThat(partition.helperCpus()).containsExactly(0, 1, 2, 5, 8, 11);
    assertThat(partition.createJavaOption()).isEqualTo("-XX:ActiveProcessorCount=2");
  }

  @Test
  void rejectsTooFewCpus() {
    assertThatThrownBy(() -> CpuPartition.divideCpus("0-3", 3, 1))
        .hasMessage("--partition-cpus needs 5 CPUs for 3 servers and 1 generator threads, got 4");
  }
}
