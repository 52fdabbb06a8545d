package dev.tenure.node.config;

import static picocli.CommandLine.Help.Visibility.ALWAYS;

import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.node.common.HostPort;
import dev.tenure.node.config.OptionTypes.ByteSize;
import dev.tenure.node.disk.SyncMode;
import dev.tenure.node.s3.BucketOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The one definition of a node's options, variables and file keys; see {@link OptionSources}.
 * {@link NodeConfig} checks the values. docs/reference/configuration.md lists them, and a test
 * compares it.
 */
@SuppressWarnings("NullAway.Init") // picocli sets the fields that are required or have a default.
public final class NodeOptions {
  @Spec CommandSpec command;

  public enum LogFormat {
    TEXT,
    JSON
  }

  @Option(
      names = OptionSources.CONFIG_OPTION,
      paramLabel = "FILE",
      description = "A TOML file with further options.")
  @Nullable Path configFile;

  @Mixin BucketOptions bucket;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory for the journal and the images, on a local disk.")
  Path dataDirectory;

  @Mixin TmpfsOption tmpfs;

  @Option(
      names = "--app",
      required = true,
      paramLabel = "JAR",
      description = "The application's jar, or the bundle from tenure build.")
  Path applicationJar;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name in logs, status and Tenure-Owner. Without it: HOST-PORT.")
  @Nullable String name;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "The failure domain. Followers are chosen in other zones.")
  String zone = "";

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:7010",
      showDefaultValue = ALWAYS,
      paramLabel = "HOST:PORT",
      description = "The address for clients.")
  HostPort listen;

  @Option(
      names = "--peer-listen",
      defaultValue = "127.0.0.1:7011",
      showDefaultValue = ALWAYS,
      paramLabel = "HOST:PORT",
      description = "The address for other nodes.")
  HostPort peerListen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address at which other nodes reach --peer-listen, if it differs.")
  @Nullable HostPort advertise;

  /**
   * Lets clients that opt in skip the forwarding hop. Unset by default, because a node behind a
   * load balancer has no such URL; set it if clients reach each node. See
   * journal/decisions/moving-to-the-owner.md.
   */
  @Option(
      names = "--public-url",
      paramLabel = "URL",
      description = "The URL at which clients reach this node, if they may connect to owners.")
  @Nullable URI publicUrl;

  @Option(
      names = "--admin-listen",
      defaultValue = "127.0.0.1:7012",
      showDefaultValue = ALWAYS,
      paramLabel = "HOST:PORT",
      description = "The address for metrics and operators. Beyond loopback it needs a token.")
  HostPort adminListen;

  @Mixin AdminTokenOption adminToken;

  @Option(
      names = "--metrics-token",
      paramLabel = "TOKEN",
      description = "A second token for the admin port, which only reads this node's counters.")
  @Nullable String metricsToken;

  @Option(
      names = "--metrics-token-file",
      paramLabel = "FILE",
      description = "A file that holds the metrics token.")
  @Nullable Path metricsTokenFile;

  /**
   * Saves the set-up of access rules and tokens. Off by default, because a proxy can forward anyone
   * to a loopback port; set it in development only. See journal/decisions/safe-defaults.md.
   */
  @Option(
      names = "--allow-anonymous",
      fallbackValue = "true",
      arity = "0..1",
      description = "Admit everyone to types without an access rule, and to a tokenless admin API.")
  boolean allowsAnonymous;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "A PEM certificate chain, to serve clients over TLS.")
  @Nullable Path tlsCertificate;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "The PEM private key (PKCS #8) of --tls-certificate.")
  @Nullable Path tlsKey;

  @Option(
      names = "--allow-origin",
      split = ",",
      paramLabel = "ORIGIN",
      description = "A browser origin, besides the node's own, that may use objects.")
  @Nullable List<String> allowedOrigins;

  // Empty by default, because any peer that is listed can claim any client's address.
  @Option(
      names = "--trusted-proxy",
      split = ",",
      paramLabel = "NETWORK",
      description =
          "The IP address or CIDR range of a proxy whose X-Forwarded-For and X-Forwarded-Proto count.")
  @Nullable List<String> trustedProxies;

  @Option(
      names = "--setting",
      split = OptionSources.ENTRY_SEPARATOR,
      hideParamSyntax = true,
      paramLabel = "KEY=VALUE",
      description = "A setting for the application. Repeatable.")
  @Nullable List<KeyValue> settings;

  @Option(
      names = "--secret",
      split = OptionSources.ENTRY_SEPARATOR,
      hideParamSyntax = true,
      paramLabel = "KEY=VALUE",
      description = "A secret for the application. Prefer the variable or the file. Repeatable.")
  @Nullable List<KeyValue> secrets;

  @Option(
      names = "--secret-file",
      split = OptionSources.ENTRY_SEPARATOR,
      hideParamSyntax = true,
      paramLabel = "KEY=FILE",
      description = "A secret for the application, read from a file. Repeatable.")
  @Nullable List<KeyValue> secretFiles;

  @Option(
      names = "--lease-duration",
      defaultValue = ClusterConfig.NODE_LEASE_SECONDS + "s",
      showDefaultValue = ALWAYS,
      paramLabel = "DURATION",
      description =
          "How long the node serves without the bucket. A recovery that has lost two disks waits 1.25 times this.")
  Duration leaseDuration;

  @Option(
      names = "--recovery-grace",
      defaultValue = "10m",
      showDefaultValue = ALWAYS,
      paramLabel = "DURATION",
      description = "How long a recovery waits for missing disks before it declares a loss.")
  Duration recoveryGrace;

  @Option(
      names = "--max-format",
      paramLabel = "VERSION",
      description =
          "The stored format of a cluster that this node creates. 'tenure enable-format' refuses a higher one while this node runs. Default: the latest.")
  @Nullable Integer maxFormat;

  @Option(
      names = "--idle-timeout",
      paramLabel = "DURATION",
      description = "How long an unused object stays in memory. Default: 60s.")
  @Nullable Duration idleTimeout;

  @Option(
      names = "--claim-timeout",
      paramLabel = "DURATION",
      description =
          "How long an unused object stays on its node, and reopens without the bucket. Default: --idle-timeout if that is set, otherwise 1h.")
  @Nullable Duration claimTimeout;

  /**
   * Bounds the bucket's growth. Unset by default, because it deletes data for good; set it if old
   * versions have no value or must not be kept. See journal/decisions/history-layout.md.
   */
  @Option(
      names = "--history-retention",
      paramLabel = "DURATION",
      description = "History older than this may be removed. Without it, all history is kept.")
  @Nullable Duration retention;

  @Option(
      names = "--memory-limit",
      paramLabel = "SIZE",
      description = "Keeps resident objects below their share of the memory budget.")
  @Nullable ByteSize memoryLimit;

  /**
   * It takes 75,000 whiteboard writes/s to 2.3 PUTs and LISTs for 1,000 writes. It is off because
   * that run's p99 was about twice as high, and a failover moves longer tails. Turn it on where
   * requests cost more than that; see journal/decisions/bucket-requests.md.
   */
  @Option(
      names = "--long-log",
      fallbackValue = "true",
      arity = "0..1",
      description =
          "Keep a log of up to 2.5GiB on disk, which saves bucket requests and may raise latency.")
  boolean keepsLongLog;

  @Option(
      names = "--image-capacity",
      paramLabel = "SIZE",
      description = "The disk space for images. Without it: a quarter of the disk, up to 16GiB.")
  @Nullable ByteSize imageCapacity;

  @Option(
      names = "--handler-timeout",
      defaultValue = "10s",
      showDefaultValue = ALWAYS,
      paramLabel = "DURATION",
      description = "How long a handler may run before it is interrupted.")
  Duration handlerTimeout;

  @Option(
      names = "--shutdown-timeout",
      defaultValue = "2m",
      showDefaultValue = ALWAYS,
      paramLabel = "DURATION",
      description = "How long a clean shutdown may take. After it, the node exits with 1.")
  Duration shutdownTimeout;

  @Option(
      names = "--request-read-timeout",
      defaultValue = "30s",
      showDefaultValue = ALWAYS,
      paramLabel = "DURATION",
      description = "How long a client may take to send each 16 KiB of a request.")
  Duration requestReadTimeout;

  @Option(
      names = "--slow-reader-timeout",
      defaultValue = "60s",
      showDefaultValue = ALWAYS,
      paramLabel = "DURATION",
      description = "How long a client may leave its output unread.")
  Duration slowReaderTimeout;

  @Option(
      names = "--max-connections",
      defaultValue = "100000",
      showDefaultValue = ALWAYS,
      paramLabel = "N",
      description = "The most client connections, within what the open-file limit leaves.")
  int maxConnections;

  @Option(
      names = "--queue-delay-target",
      defaultValue = "100ms",
      showDefaultValue = ALWAYS,
      paramLabel = "DURATION",
      description = "The standing delay above which busy clients are slowed down or refused.")
  Duration queueDelayTarget;

  @Option(
      names = "--max-object-state",
      defaultValue = "512MiB",
      showDefaultValue = ALWAYS,
      paramLabel = "SIZE",
      description = "The largest state of one object.")
  ByteSize maxObjectSize;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      description =
          "The most memory of one worker of a TypeScript application. Without it, the workers"
              + " share half of the node's budget, or half of the memory outside the heap up to"
              + " 4GiB if that is more.")
  @Nullable ByteSize workerMemory;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Event loops for objects and WebSockets, up to 16. Without it: 1 to 8, by cores.")
  @Nullable Integer shardCount;

  @Option(
      names = "--gateway-threads",
      paramLabel = "N",
      description = "Threads for HTTP and TLS handshakes. Without it: 1 to 4, by cores.")
  @Nullable Integer gatewayThreadCount;

  @Option(
      names = "--sync-mode",
      defaultValue = "direct",
      showDefaultValue = ALWAYS,
      paramLabel = "MODE",
      description = "How the journal is synced: direct or buffered. Both are durable.")
  SyncMode syncMode;

  @Option(
      names = "--heap-holder",
      defaultValue = "true",
      showDefaultValue = ALWAYS,
      fallbackValue = "true",
      arity = "0..1",
      description = "Start the process tenure-heap, with which a crash is noticed sooner.")
  boolean hasHeapHolder;

  @Option(
      names = "--check-clock",
      defaultValue = "true",
      showDefaultValue = ALWAYS,
      fallbackValue = "true",
      arity = "0..1",
      description = "Replace this machine's clock while the peers and the store outvote it.")
  boolean checksClock;

  /**
   * Unset by default, so that nothing leaves the node; set it to see where a request spends its
   * time. See journal/decisions/object-diagnostics.md.
   */
  @Option(
      names = "--trace-endpoint",
      paramLabel = "URL",
      description = "Exports traces over OTLP/HTTP, such as to http://collector:4318/v1/traces.")
  @Nullable URI traceEndpoint;

  @Option(
      names = "--trace-ratio",
      defaultValue = "0.001",
      showDefaultValue = ALWAYS,
      paramLabel = "RATIO",
      description = "The share of requests and turns without a traceparent that are traced.")
  double traceRatio;

  @Option(
      names = "--log-format",
      defaultValue = "text",
      showDefaultValue = ALWAYS,
      paramLabel = "FORMAT",
      description = "The format of the log on standard error: text or json.")
  LogFormat logFormat;

  @Option(
      names = "--log-level",
      defaultValue = "info",
      showDefaultValue = ALWAYS,
      paramLabel = "LEVEL",
      description = "The lowest level that is logged: error, warn, info, debug or trace.")
  Level logLevel;

  public boolean hasHeapHolder() {
    return hasHeapHolder;
  }

  public LogFormat getLogFormat() {
    return logFormat;
  }

  public Level getLogLevel() {
    return logLevel;
  }
}
