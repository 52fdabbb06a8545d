package dev.tenure.node.admin;

import dev.tenure.core.port.EventRecorder;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.loop.NodeLoops;
import dev.tenure.node.loop.PhaseTimer;
import dev.tenure.node.s3.S3Bucket;
import dev.tenure.node.tracing.NodeTracer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's metrics, all with the prefix {@code tenure_}.
 *
 * <p>Thread: any.
 */
public final class NodeMetrics implements EventRecorder {
  /** These start at 0, because Prometheus sees no increase in a series' first sample. */
  private static final List<String> ALERTING_EVENTS =
      List.of(
          "loss_declared",
          "loss_reported",
          "client_position_unknown",
          "salvage_uploaded",
          "salvaged_message_skipped",
          "continuation_dropped",
          "entry_failed",
          "turn_slow",
          "delivery_retried",
          "task_retried",
          "lease_revoked",
          "incarnation_fenced",
          "false_suspicion",
          "journal_corrupt",
          "journal_write_failed",
          "lease_damaged",
          "cluster_identity_damaged",
          "head_recreated",
          "segment_damaged",
          "activation_damaged",
          "history_damaged",
          "activation_refused",
          "schema_refused",
          "session_throttled",
          "shard_overloaded",
          "request_window_exceeded",
          "gateway_overloaded");

  private final PrometheusMeterRegistry registry = createRegistry();
  private final Map<String, Counter> eventCounters = new ConcurrentHashMap<>();
  private final Map<String, LatencySeries> latencies = new LinkedHashMap<>();
  private final LatencySeries commitLatency =
      addLatency("commit", "From the end of a batch of writes to its commit");
  private final LatencySeries confirmDelay =
      addLatency("output.confirm", "From a Confirm's release to its socket's write, sampled");
  private final LatencySeries changeDelay =
      addLatency("output.change", "From a Change's release to each socket's write, sampled");
  private final LatencySeries syncLatency =
      addLatency("journal.sync", "One write and sync of the journal");
  private final LatencySeries bucketLatency =
      addLatency("bucket.request", "One attempt of a bucket request");
  private final LatencySeries logDelay =
      addLatency("log.delay", "The longest iteration of the log's loop in each 10 ms");
  private final Map<PhaseTimer.Phase, LatencySeries> shardPhases =
      Map.of(
          PhaseTimer.Phase.ITERATION,
              addLatency("loop.delay", "A shard's longest iteration in each 10 ms"),
          PhaseTimer.Phase.INPUT,
              addLatency("loop.input", "The same for reads, commits and timers"),
          PhaseTimer.Phase.HANDLERS, addLatency("loop.handlers", "The same for handlers"),
          PhaseTimer.Phase.OUTPUT, addLatency("loop.output", "The same for socket writes"));
  private final BucketHealth bucketHealth = new BucketHealth(System::nanoTime);
  private final StatusGauges statusGauges = new StatusGauges(registry);
  private final TypeMetrics typeMetrics = new TypeMetrics();
  private final @Nullable NodeTracer tracer;

  public NodeMetrics(@Nullable NodeTracer tracer) {
    this.tracer = tracer;
    registry.getPrometheusRegistry().register(typeMetrics);
    ALERTING_EVENTS.forEach(this::getEventCounter);
  }

  private static PrometheusMeterRegistry createRegistry() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry
        .config()
        .meterFilter(
            new MeterFilter() {
              @Override
              public Meter.Id map(Meter.Id id) {
                return id.withName("tenure." + id.getName());
              }
            });
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    return registry;
  }

  private LatencySeries addLatency(String name, String description) {
    var series = new LatencySeries(registry, name, description);
    latencies.put(name, series);
    return series;
  }

  /** Times {@code loops}, and closes an interval once a second for the life of the process. */
  public void startSampling(NodeLoops loops) {
    loops
        .log()
        .setPhaseListener(
            (phase, nanos) -> {
              if (phase == PhaseTimer.Phase.ITERATION) {
                logDelay.recordLatency(nanos);
              }
            });
    for (CoreLoop shard : loops.shards()) {
      shard.setPhaseListener(
          (phase, nanos) -> Objects.requireNonNull(shardPhases.get(phase)).recordLatency(nanos));
    }
    ScheduledExecutorService sampler =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tenure-metrics").daemon().factory());
    Runnable takeSample =
        () -> {
          long nowMillis = System.currentTimeMillis();
          latencies.values().forEach(series -> series.closeInterval(nowMillis));
        };
    var _ = sampler.scheduleWithFixedDelay(takeSample, 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void recordEvent(String eventName) {
    getEventCounter(eventName).increment();
  }

  private Counter getEventCounter(String eventName) {
    return eventCounters.computeIfAbsent(
        eventName,
        name ->
            Counter.builder("events")
                .description("Notable protocol events")
                .tag("event", name)
                .register(registry));
  }

  @Override
  public void recordCommitLatency(long nanos) {
    commitLatency.recordLatency(nanos);
  }

  @Override
  public void recordOutputDelay(boolean isConfirm, long nanos) {
    (isConfirm ? confirmDelay : changeDelay).recordLatency(nanos);
  }

  @Override
  public @Nullable NodeTracer getTracer() {
    return tracer;
  }

  public void recordSyncLatency(long nanos) {
    syncLatency.recordLatency(nanos);
  }

  public BucketHealth getBucketHealth() {
    return bucketHealth;
  }

  private record BucketCounters(Counter requests, Counter bytes) {}

  public Consumer<S3Bucket.Sample> createBucketListener(String poolName) {
    // Registering a counter again for each request would sort and filter its tags.
    var countersByOutcome = new ConcurrentHashMap<String, BucketCounters>();
    return sample -> {
      bucketHealth.recordSample(sample);
      bucketLatency.recordLatency(sample.durationNanos());
      BucketCounters counters =
          countersByOutcome.computeIfAbsent(
              sample.operation() + sample.status() + sample.isFailure(),
              _ -> registerBucketCounters(poolName, sample));
      counters.requests().increment();
      counters.bytes().increment((double) sample.byteCount());
    };
  }

  private BucketCounters registerBucketCounters(String poolName, S3Bucket.Sample sample) {
    return new BucketCounters(
        Counter.builder("bucket.requests")
            .description("Attempts of bucket requests; status 0 means no response")
            .tags("pool", poolName, "operation", sample.operation())
            .tag("status", String.valueOf(sample.status()))
            .tag("result", sample.isFailure() ? "failed" : "answered")
            .register(registry),
        Counter.builder("bucket.bytes")
            .description("Bytes of request and response bodies")
            .tags("pool", poolName, "operation", sample.operation())
            .register(registry));
  }

  /** Returns the Prometheus text, with the gauges of {@code status}. */
  synchronized String scrape(NodeStatus status) {
    statusGauges.setStatus(status);
    typeMetrics.setStatus(status);
    return registry.scrape();
  }

  Map<String, List<LatencySeries.Point>> getRecentLatencies() {
    Map<String, List<LatencySeries.Point>> points = new LinkedHashMap<>();
    latencies.forEach((name, series) -> points.put(name, series.getPoints()));
    return points;
  }
}
