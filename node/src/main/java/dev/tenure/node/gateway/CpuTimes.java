package dev.tenure.node.gateway;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The ticks since boot of the CPUs on which this process may run, from proc(5). */
record CpuTimes(long idleTicks, long totalTicks) {
  static final CpuTimes UNKNOWN = new CpuTimes(0, 0);
  private static final String AFFINITY_FIELD = "Cpus_allowed:";
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;

  /** The columns after this one repeat a part of the user time. */
  private static final int STEAL_COLUMN = 8;

  /** Returns {@link #UNKNOWN} on a system without these files. */
  static CpuTimes read() {
    try {
      return parse(
          Files.readAllLines(Path.of("/proc/self/status")),
          Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException _) {
      return UNKNOWN;
    }
  }

  static CpuTimes parse(List<String> statusLines, List<String> statLines) {
    BigInteger allowedCpus =
        statusLines.stream()
            .filter(line -> line.startsWith(AFFINITY_FIELD))
            .map(line -> line.substring(AFFINITY_FIELD.length()).strip().replace(",", ""))
            .map(mask -> new BigInteger(mask, 16))
            .findFirst()
            .orElse(BigInteger.ZERO);
    long idleTicks = 0;
    long totalTicks = 0;
    for (String line : statLines) {
      if (line.matches("cpu\\d.*")) {
        String[] columns = line.substring("cpu".length()).split(" +", -1);
        if (allowedCpus.testBit(Integer.parseInt(columns[0]))) {
          for (int column = 1; column <= STEAL_COLUMN; column++) {
            long ticks = Long.parseLong(columns[column]);
            totalTicks += ticks;
            idleTicks += column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? ticks : 0;
          }
        }
      }
    }
    return new CpuTimes(idleTicks, totalTicks);
  }

  /** Counts time that a hypervisor has stolen as busy. Returns -1 if no time has passed. */
  double computeUtilizationSince(CpuTimes earlier) {
    long elapsedTicks = totalTicks - earlier.totalTicks;
    return elapsedTicks <= 0
        ? -1
        : Math.clamp(1 - (double) (idleTicks - earlier.idleTicks) / elapsedTicks, 0, 1);
  }
}
