package dev.tenure.node;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.RequestLimiter;
import dev.tenure.core.model.Address;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.LoopBound;
import dev.tenure.core.port.Ports;
import dev.tenure.core.port.ShardPorts;
import dev.tenure.node.admin.NodeMetrics;
import dev.tenure.node.clock.NodeClock;
import dev.tenure.node.config.NodeConfig;
import dev.tenure.node.disk.DataDirectory;
import dev.tenure.node.disk.FileDisk;
import dev.tenure.node.disk.SyncMode;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.loop.NodeLoops;
import dev.tenure.node.probe.StartupProbe;
import dev.tenure.node.s3.LoopBucket;
import dev.tenure.node.s3.S3Bucket;
import dev.tenure.node.s3.S3Store;
import dev.tenure.node.tracing.NodeTracer;
import dev.tenure.node.transport.LoopTransport;
import dev.tenure.node.transport.ProcessCertificate;
import dev.tenure.node.transport.TlsPeerNetwork;
import java.io.IOException;
import java.net.URI;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real implementations of the core's ports. They last until the process ends. */
record Adapters(
    DataDirectory dataDirectory,
    NodeLoops loops,
    NodeMetrics metrics,
    String fingerprint,
    TlsPeerNetwork network,
    StartupProbe probe,
    Bucket objectPool,
    NodeClock clock,
    Ports ports) {

  private static final int LEASE_CONNECTION_COUNT = 40;
  private static final int LOG_CONNECTION_COUNT = 100;
  private static final int OBJECT_CONNECTION_COUNT = RequestLimiter.MAX_IN_FLIGHT_COUNT;
  private static final int ADMIN_CONNECTION_COUNT = 16;
  private static final int SEED_BYTES = 48;

  /** Locks the data directory. The slow parts (SDK, probe, key generation) overlap. */
  static Adapters open(NodeConfig config) throws IOException {
    var certificate = startStep(ProcessCertificate::generate);
    var pendingMetrics = startStep(() -> new NodeMetrics(createTracer(config)));
    var pendingLoops = startStep(() -> NodeLoops.start(config.getShardCount()));
    var store = new S3Store(config.getBucket(), config.getName());
    DataDirectory directory = DataDirectory.open(config.getDataDirectory());
    StartupProbe probe = StartupProbe.start(store, config.getDataDirectory(), config.allowsTmpfs());
    NodeLoops loops = pendingLoops.join();
    var clock = new NodeClock(store.getClock());
    if (config.checksClock()) {
      loops.listByAddress().forEach(each -> each.setWallClock(clock::getWallMillis));
    }
    CoreLoop loop = loops.log();
    NodeMetrics metrics = pendingMetrics.join();
    metrics.startSampling(loops);

    S3Bucket leaseBucket = store.openBucket("lease", LEASE_CONNECTION_COUNT, loop);
    S3Bucket logBucket = store.openBucket("log", LOG_CONNECTION_COUNT, loop);
    S3Bucket objectBucket =
        store.openBucket("object", OBJECT_CONNECTION_COUNT + ADMIN_CONNECTION_COUNT, Runnable::run);
    leaseBucket.setSampleListener(metrics.createBucketListener("lease"));
    logBucket.setSampleListener(metrics.createBucketListener("log"));
    objectBucket.setSampleListener(metrics.createBucketListener("object"));

    var journalDisk =
        new FileDisk(
            directory.getJournalPath(), config.getSyncMode(), loop, metrics::recordSyncLatency);
    journalDisk.enableCopyDetection();
    var imageDisk = new FileDisk(directory.getImagePath(), SyncMode.BUFFERED, loop, _ -> {});
    // It has its own threads, so that a failover never waits for an image.
    var indexDisk = new FileDisk(directory.getImagePath(), SyncMode.BUFFERED, loop, _ -> {});
    var network = new TlsPeerNetwork(loops.listByAddress(), certificate.join());
    var shards = new ArrayList<ShardPorts>();
    for (CoreLoop shard : loops.shards()) {
      shards.add(
          new ShardPorts(
              shard,
              createRandom(),
              network.getTransport(1 + shards.size()),
              imageDisk.bindToLoop(shard),
              new LoopBucket(objectBucket, shard)));
    }
    var ports =
        new Ports(
            loop,
            createRandom(),
            metrics,
            network,
            network.getTransport(Address.LOG_LOOP_INDEX),
            journalDisk,
            indexDisk,
            leaseBucket,
            logBucket,
            shards);
    String fingerprint = certificate.join().getFingerprint();
    return new Adapters(
        directory, loops, metrics, fingerprint, network, probe, objectBucket, clock, ports);
  }

  private static <T> CompletableFuture<T> startStep(Supplier<T> step) {
    return CompletableFuture.supplyAsync(
        step, Thread.ofPlatform().name("start-up").daemon()::start);
  }

  private static @Nullable NodeTracer createTracer(NodeConfig config) {
    URI endpoint = config.getTraceEndpoint();
    return endpoint == null
        ? null
        : new NodeTracer(endpoint, config.getTraceRatio(), config.getName());
  }

  /** Identifiers come from this generator, so its seed has to be unique among all processes. */
  private static RandomGenerator createRandom() {
    var seed = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    return RandomGeneratorFactory.of("L128X256MixRandom").create(seed);
  }

  /** Creates a client with its own queue, so that operators do not wait behind checkpoints. */
  BucketClient createAdminBucketClient() {
    return new BucketClient(
        new LoopBucket(objectPool, loops.log()),
        loops.log(),
        ports.random(),
        ADMIN_CONNECTION_COUNT,
        BucketClient.Urgency.HEDGED);
  }

  /** The counters of one loop and its peer connections, or their sum. */
  record Status(CoreLoop.Status loop, LoopTransport.Status peers) {
    Status add(Status other) {
      return new Status(loop.add(other.loop), peers.add(other.peers));
    }
  }

  /** Reports the sum over all loops, on the log's loop. */
  void collectStatus(Consumer<Status> callback) {
    List<CoreLoop> all = loops.listByAddress();
    LoopBound.<Integer, Status>callAll(
        IntStream.range(0, all.size())
            .mapToObj(index -> new LoopBound<>(all.get(index), index))
            .toList(),
        loops.log(),
        (index, reply) -> {
          boolean isCounted = all.indexOf(all.get(index)) < index;
          reply.accept(
              new Status(
                  isCounted ? new CoreLoop.Status(0, 0, 0, 0) : all.get(index).getStatus(),
                  network.getTransport(index).getStatus()));
        },
        statuses -> callback.accept(statuses.stream().reduce(Status::add).orElseThrow()));
  }
}
