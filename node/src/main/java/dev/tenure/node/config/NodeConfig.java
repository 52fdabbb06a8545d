package dev.tenure.node.config;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.Peer;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.turn.HostEnvironment;
import dev.tenure.core.session.routing.RoutingConfig;
import dev.tenure.node.admin.AdminAccess;
import dev.tenure.node.common.HostPort;
import dev.tenure.node.common.OpenFileBudget;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.common.Urls;
import dev.tenure.node.disk.SyncMode;
import dev.tenure.node.gateway.GatewayConfig;
import dev.tenure.node.gateway.OriginPolicy;
import dev.tenure.node.gateway.TrustedProxies;
import dev.tenure.node.heap.ProcessMemory;
import dev.tenure.node.s3.S3Config;
import dev.tenure.node.script.WorkerConfig;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import dev.tenure.wire.UrlScores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A node's checked options, and the configuration of each layer that follows from them. */
public final class NodeConfig {
  private static final String NAME_PATTERN = "[A-Za-z0-9._-]{1,63}";
  private static final String NAME_RULE = "1 to 63 letters, digits, dots, underscores or hyphens";
  private static final long MAX_HEAP_LOG_BYTES = 1L << 30;
  private static final long MAX_DEFAULT_IMAGE_BYTES = 16L << 30;
  private static final int MAX_DEFAULT_HOST_LENGTH = 57;

  /** Two cores are left for the log, the disk, the collector and uploads. */
  private static final int DEFAULT_SHARD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() - 2L, 1, 8);

  private final NodeOptions options;
  private final S3Config bucket;
  private final AdminAccess adminAccess;
  private final HostEnvironment applicationEnvironment;

  /** Throws {@link IllegalArgumentException} with the option and its allowed values. */
  public NodeConfig(NodeOptions options) {
    this.options = options;
    bucket = options.bucket.toConfig();
    adminAccess = createAdminAccess(options);
    checkAddresses(options, adminAccess.token().isPresent());
    checkValues(options);
    applicationEnvironment = createApplicationEnvironment(options);
  }

  private static AdminAccess createAdminAccess(NodeOptions options) {
    Optional<String> adminToken = options.adminToken.readToken();
    Optional<String> metricsToken =
        AdminTokenOption.readToken(
            "--metrics-token", options.metricsToken, options.metricsTokenFile);
    if (metricsToken.isPresent() && (adminToken.isEmpty() || adminToken.equals(metricsToken))) {
      throw new IllegalArgumentException("--metrics-token needs an --admin-token that differs");
    }
    return new AdminAccess(adminToken, metricsToken, options.allowsAnonymous);
  }

  private static void checkAddresses(NodeOptions options, boolean hasAdminToken) {
    Map.of(
            "--listen", options.listen,
            "--peer-listen", options.peerListen,
            "--admin-listen", options.adminListen)
        .forEach(
            (name, address) ->
                require(!address.resolve().isUnresolved(), name, address, "a host that resolves"));
    require(
        hasAdminToken || options.adminListen.isLoopback(),
        "--admin-listen",
        options.adminListen,
        "a loopback address, unless --admin-token or --admin-token-file is set");
    if (options.advertise == null) {
      require(
          !options.peerListen.isWildcard(),
          "--peer-listen",
          options.peerListen,
          "an address that other nodes can reach, unless --advertise is set");
    } else {
      require(
          options.advertise.port() != 0 && !options.advertise.isWildcard(),
          "--advertise",
          options.advertise,
          "an address that other nodes can reach");
    }
    if (options.traceEndpoint != null) {
      require(
          options.traceEndpoint.toString().matches("https?://.+")
              && options.traceEndpoint.getHost() != null,
          "--trace-endpoint",
          Urls.hideCredentials(options.traceEndpoint.toString()),
          "an http or https URL, with no underscore in its host");
    }
    require(
        options.traceRatio >= 0 && options.traceRatio <= 1,
        "--trace-ratio",
        options.traceRatio,
        "between 0 and 1");
    if (options.publicUrl != null) {
      require(
          options.publicUrl.toString().matches("https?://[^/?#*]+([/?#].*)?"),
          "--public-url",
          Urls.hideCredentials(options.publicUrl.toString()),
          "an http or https URL");
    }
    for (String origin : Objects.requireNonNullElse(options.allowedOrigins, List.<String>of())) {
      require(
          OriginPolicy.isValidOrigin(origin),
          "--allow-origin",
          origin,
          "SCHEME://HOST[:PORT] without a path, or *");
    }
    for (String network : Objects.requireNonNullElse(options.trustedProxies, List.<String>of())) {
      require(
          TrustedProxies.isValidNetwork(network),
          "--trusted-proxy",
          network,
          "an IP address or a CIDR range, such as 10.0.0.0/24");
    }
  }

  private static void checkValues(NodeOptions options) {
    if (options.name != null) {
      require(options.name.matches(NAME_PATTERN), "--name", options.name, NAME_RULE);
    }
    require(
        options.zone.isEmpty() || options.zone.matches(NAME_PATTERN),
        "--zone",
        options.zone,
        NAME_RULE);
    requireAtLeast("--lease-duration", options.leaseDuration, 1000);
    requireAtLeast("--recovery-grace", options.recoveryGrace, 1000);
    requireAtLeast("--idle-timeout", getIdleTimeout(options), 100);
    requireAtLeast("--claim-timeout", getClaimTimeout(options), getIdleTimeout(options).toMillis());
    requireAtLeast("--handler-timeout", options.handlerTimeout, 100);
    requireAtLeast("--shutdown-timeout", options.shutdownTimeout, 1000);
    requireAtLeast("--request-read-timeout", options.requestReadTimeout, 100);
    requireAtLeast("--slow-reader-timeout", options.slowReaderTimeout, 100);
    requireAtLeast("--queue-delay-target", options.queueDelayTarget, 1);
    if (options.retention != null) {
      requireAtLeast("--history-retention", options.retention, 1000);
    }
    if (options.memoryLimit != null) {
      long limitBytes = options.memoryLimit.bytes();
      long heapBytes = Runtime.getRuntime().maxMemory();
      require(
          limitBytes >= 1 << 20 && limitBytes <= heapBytes,
          "--memory-limit",
          limitBytes,
          "from 1MiB to the heap size of " + (heapBytes >> 20) + "MiB");
    }
    if (options.maxFormat != null) {
      int latestFormat = SupportedVersions.LOCAL.maxFormat();
      require(
          options.maxFormat >= FormatVersion.MIN_ENABLED && options.maxFormat <= latestFormat,
          "--max-format",
          options.maxFormat,
          "from %d to %d".formatted(FormatVersion.MIN_ENABLED, latestFormat));
    }
    require(options.maxConnections > 0, "--max-connections", options.maxConnections, "positive");
    long maxObjectBytes = options.maxObjectSize.bytes();
    require(maxObjectBytes >= 1024, "--max-object-state", maxObjectBytes, "at least 1KiB");
    int shardCount = Objects.requireNonNullElse(options.shardCount, 1);
    require(
        shardCount >= 1 && shardCount <= Peer.MAX_SHARD_COUNT,
        "--shards",
        shardCount,
        "from 1 to " + Peer.MAX_SHARD_COUNT);
    if (options.gatewayThreadCount != null) {
      int count = options.gatewayThreadCount;
      require(count >= 1 && count <= 256, "--gateway-threads", count, "from 1 to 256");
    }
    if ((options.tlsCertificate == null) != (options.tlsKey == null)) {
      throw new IllegalArgumentException("--tls-certificate and --tls-key must be set together");
    }
  }

  private static void requireAtLeast(String optionName, Duration value, long minimumMillis) {
    require(
        value.toMillis() >= minimumMillis,
        optionName,
        value.toMillis() + "ms",
        "at least " + minimumMillis + "ms");
  }

  private static void require(boolean condition, String optionName, Object value, String allowed) {
    if (!condition) {
      throw new IllegalArgumentException(
          "%s is '%s', but must be %s".formatted(optionName, value, allowed));
    }
  }

  private static HostEnvironment createApplicationEnvironment(NodeOptions options) {
    Map<String, String> settings = KeyValue.toMap(options.settings);
    settings.put("tenure.allow-anonymous", String.valueOf(options.allowsAnonymous));
    Map<String, String> secrets = KeyValue.toMap(options.secrets);
    Map<String, String> secretFiles = KeyValue.toMap(options.secretFiles);
    if (OptionSources.hasPrecedence(options.command, "--secret", "--secret-file")) {
      secretFiles.keySet().removeAll(secrets.keySet());
    }
    secretFiles.forEach(
        (key, file) -> secrets.put(key, SecretFiles.read("--secret-file " + key, Path.of(file))));
    return new HostEnvironment(settings, secrets);
  }

  public int getMaxFormat() {
    return Objects.requireNonNullElse(options.maxFormat, SupportedVersions.LOCAL.maxFormat());
  }

  private static Duration getIdleTimeout(NodeOptions options) {
    return Objects.requireNonNullElse(options.idleTimeout, Duration.ofSeconds(60));
  }

  private static Duration getClaimTimeout(NodeOptions options) {
    return Objects.requireNonNullElse(
        options.claimTimeout, Objects.requireNonNullElse(options.idleTimeout, Duration.ofHours(1)));
  }

  public CoreConfig createCoreConfig(String applicationVersion, long diskBytes) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new CoreConfig(
        ClusterConfig.create(
                applicationVersion,
                options.leaseDuration,
                options.recoveryGrace,
                // A recovering node holds this much of about five logs, and each object its
                // records.
                Math.min(MAX_HEAP_LOG_BYTES, heapBytes / 16))
            .withLogOnDisk(options.keepsLongLog ? diskBytes : 0)
            .withMaxFormat(getMaxFormat()),
        ActivationConfig.create(
                getIdleTimeout(options),
                options.retention,
                options.memoryLimit != null ? options.memoryLimit.bytes() : heapBytes,
                options.imageCapacity != null
                    ? options.imageCapacity.bytes()
                    : Math.min(MAX_DEFAULT_IMAGE_BYTES, diskBytes / 4))
            .withClaimTimeout(getClaimTimeout(options)),
        ActorConfig.create(options.maxObjectSize.bytes(), options.handlerTimeout)
            .withQueueLimit(heapBytes / 16),
        RoutingConfig.createDefault()
            .withPublicUrl(Objects.toString(options.publicUrl, ""))
            .withQueueDelayTarget(options.queueDelayTarget));
  }

  public MemoryBudget createMemoryBudget(LongPredicate heapProbe) {
    ProcessMemory memory = ProcessMemory.readFromProcess();
    return new MemoryBudget(memory.getBudgetBytes(), memory.getSocketBytes(), heapProbe);
  }

  public WorkerConfig createWorkerConfig(MemoryBudget memory) {
    long sharedBytes = ProcessMemory.readFromProcess().getWorkerBytes();
    var configured = options.workerMemory;
    return new WorkerConfig(
        getDataDirectory().toAbsolutePath().normalize().resolve("script"),
        options.handlerTimeout,
        ActorConfig.createDefault().quarantineDuration(),
        configured == null ? sharedBytes : configured.bytes(),
        configured == null
            ? Math.max(ProcessMemory.MIN_WORKER_BYTES, sharedBytes / getShardCount())
            : configured.bytes(),
        applicationEnvironment.listVariables(),
        memory);
  }

  public GatewayConfig createGatewayConfig() {
    int defaultThreadCount = GatewayConfig.createDefault(options.listen.resolve()).threadCount();
    return new GatewayConfig(
        options.listen.resolve(),
        Objects.requireNonNullElse(options.gatewayThreadCount, defaultThreadCount),
        getAllowedOrigins(),
        new TrustedProxies(Objects.requireNonNullElse(options.trustedProxies, List.of())),
        options.allowsAnonymous,
        options.tlsCertificate == null || options.tlsKey == null
            ? null
            : new GatewayConfig.Tls(options.tlsCertificate, options.tlsKey),
        fitMaxConnections(),
        options.requestReadTimeout,
        options.slowReaderTimeout);
  }

  private int fitMaxConnections() {
    OpenFileBudget budget = OpenFileBudget.readFromProcess();
    if (budget.openFileLimit() < OpenFileBudget.MIN_OPEN_FILE_LIMIT) {
      throw new OperatorException(
          "the open-file limit is %d, but must be at least %d; raise it with ulimit -n"
              .formatted(budget.openFileLimit(), OpenFileBudget.MIN_OPEN_FILE_LIMIT));
    }
    int fittingCount = GatewayConfig.fitConnectionLimit(budget.getClientSocketLimit());
    if (fittingCount < options.maxConnections) {
      LoggerFactory.getLogger(NodeConfig.class)
          .info(
              "The open-file limit of {} lowers --max-connections from {} to {}",
              budget.openFileLimit(),
              options.maxConnections,
              fittingCount);
    }
    return Math.min(options.maxConnections, fittingCount);
  }

  /** Includes the origin of {@code --public-url}, which is the node's own. */
  private List<String> getAllowedOrigins() {
    var origins =
        new ArrayList<String>(Objects.requireNonNullElse(options.allowedOrigins, List.of()));
    if (options.publicUrl != null) {
      origins.add(options.publicUrl.getScheme() + "://" + options.publicUrl.getRawAuthority());
    }
    return origins;
  }

  public String getName() {
    return options.name != null ? options.name : readHostName() + "-" + options.listen.port();
  }

  /** Reads the kernel's host name, because the JDK's method needs name resolution. */
  private static String readHostName() {
    try {
      return abbreviateHostName(Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
    } catch (IOException e) {
      return "node";
    }
  }

  /** A hash keeps the names of different hosts distinct: a node replaces one with the same name. */
  static String abbreviateHostName(String hostName) {
    if (hostName.matches(NAME_PATTERN) && hostName.length() <= MAX_DEFAULT_HOST_LENGTH) {
      return hostName;
    }

    String suffix = "-%08x".formatted(hostName.hashCode());
    String prefix =
        hostName.substring(
            0, Math.min(hostName.length(), MAX_DEFAULT_HOST_LENGTH - suffix.length()));
    return (prefix.matches(NAME_PATTERN) ? prefix : "node") + suffix;
  }

  public HostPort getAdvertisedAddress(int boundPeerPort) {
    return Objects.requireNonNullElse(
        options.advertise, new HostPort(options.peerListen.host(), boundPeerPort));
  }

  /** Returns the hash by which a client finds this node among its URLs. */
  public long computeAddressHash() {
    if (options.publicUrl != null && options.publicUrl.getHost() != null) {
      return UrlScores.computeAddressHash(options.publicUrl);
    }
    String host = (options.listen.isWildcard() ? getAdvertisedAddress(0) : options.listen).host();
    return UrlScores.computeAddressHash(new HostPort(host, options.listen.port()).toString());
  }

  public @Nullable URI getTraceEndpoint() {
    return options.traceEndpoint;
  }

  public double getTraceRatio() {
    return options.traceRatio;
  }

  public String getZone() {
    return options.zone;
  }

  public S3Config getBucket() {
    return bucket;
  }

  public Path getDataDirectory() {
    return options.dataDirectory;
  }

  public Path getApplicationJar() {
    return options.applicationJar;
  }

  public HostEnvironment getApplicationEnvironment() {
    return applicationEnvironment;
  }

  public HostPort getPeerListen() {
    return options.peerListen;
  }

  public HostPort getAdminListen() {
    return options.adminListen;
  }

  public AdminAccess getAdminAccess() {
    return adminAccess;
  }

  public int getShardCount() {
    return Objects.requireNonNullElse(options.shardCount, DEFAULT_SHARD_COUNT);
  }

  public boolean allowsAnonymous() {
    return options.allowsAnonymous;
  }

  public boolean checksClock() {
    return options.checksClock;
  }

  public boolean allowsTmpfs() {
    return options.tmpfs.isAllowed();
  }

  public SyncMode getSyncMode() {
    return options.syncMode;
  }

  public Duration getShutdownTimeout() {
    return options.shutdownTimeout;
  }
}
