package dev.tenure.node;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Records how long each phase of the start takes, for one log line at readiness. A phase begins
 * where the previous one ends, so work that overlaps counts for the phase that waits for it.
 *
 * <p>Thread: any.
 */
final class StartTimeline {
  private static final Logger LOG = LoggerFactory.getLogger(StartTimeline.class);

  /** In milliseconds since the start of the JVM. */
  private final Map<String, Long> endMillisByPhase = new LinkedHashMap<>();

  synchronized void recordPhaseEnd(String phaseName) {
    endMillisByPhase.put(phaseName, ManagementFactory.getRuntimeMXBean().getUptime());
  }

  synchronized void logDurations() {
    LoggingEventBuilder line = LOG.atInfo();
    long previousEndMillis = 0;
    for (var phase : endMillisByPhase.entrySet()) {
      line = line.addKeyValue(phase.getKey() + "Millis", phase.getValue() - previousEndMillis);
      previousEndMillis = phase.getValue();
    }
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    line.addKeyValue("totalMillis", previousEndMillis)
        .addKeyValue("cpuMillis", cpuTime.toMillis())
        .log("Node ready");
  }
}
