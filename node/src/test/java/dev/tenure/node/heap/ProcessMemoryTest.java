package dev.tenure.node.heap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessMemoryTest {
  @ParameterizedTest
  @CsvSource({"512, 65536, 355, 88", "1024, 1536, 739, 128", "8192, 1024, 547, 34"})
  void derivesTheBudgetFromTheHeapAndTheProcessLimit(
      long heapMib, long processMib, long expectedBudgetMib, long expectedSocketMib) {
    var memory = new ProcessMemory(heapMib << 20, processMib << 20);

    assertThat(memory.getBudgetBytes() >> 20).isEqualTo(expectedBudgetMib);
    assertThat(memory.getSocketBytes() >> 20).isEqualTo(expectedSocketMib);
  }
}
