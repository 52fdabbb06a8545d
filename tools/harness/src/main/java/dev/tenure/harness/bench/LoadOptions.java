package dev.tenure.harness.bench;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that describe a load, shared by the benchmark commands. */
public final class LoadOptions {
  /** The whiteboard profile has this many live boards for each 2,500 writes/s. */
  static final int WHITEBOARD_UNIT_BOARDS = 667;

  private static final int WHITEBOARD_UNIT_RATE = 2500;
  private static final int SIMPLE_BOARDS = 1000;

  /** The rate of {@code --rate max}. */
  public static final int CLOSED_LOOP = 0;

  /** Leaves room for the second sockets of a stall below a limit of 20,000 open files. */
  private static final int SOCKETS_PER_PROCESS = 12_000;

  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  enum Profile {
    SIMPLE,
    WHITEBOARD,
    /**
     * {@link #WHITEBOARD} on boards of heavy-tailed sizes, whose clients join, reload and return.
     */
    MIXED
  }

  enum Pacing {
    SPIN,
    SLEEP
  }

  @Option(names = "--profile", description = "simple (default), whiteboard or mixed.")
  Profile profile = Profile.SIMPLE;

  @Option(
      names = "--rate",
      paramLabel = "N|max",
      converter = RateConverter.class,
      description = "Writes per second in an open loop (default 2500), or max for a closed loop.")
  int rate = WHITEBOARD_UNIT_RATE;

  @Option(names = "--warm-up", description = "Load before the measurement. Default: 3s.")
  Duration warmUp = Duration.ofSeconds(3);

  @Option(names = "--seed", description = "Selects the traffic. Board names are new in every run.")
  long seed = ThreadLocalRandom.current().nextLong(1L << 40);

  @Option(
      names = "--boards",
      description = "Live boards. Default: 1000 (simple), otherwise 667 per 2500 writes/s.")
  @Nullable Integer boardCount;

  @Option(
      names = "--board-prefix",
      description = "Use the existing boards PREFIX + index. Needs --board-range.")
  @Nullable String boardPrefix;

  @Option(
      names = "--board-range",
      paramLabel = "FROM:TO",
      description = "Indexes from FROM to below TO. Give each process its own range.")
  @Nullable String boardRange;

  @Option(names = "--in-flight", description = "Unconfirmed writes at --rate max. Default: 8192.")
  int inFlightCount = 8192;

  @Option(names = "--threads", description = "Generator threads. Default: derived from the rate.")
  @Nullable Integer threadCount;

  @Option(
      names = "--pacing",
      description =
          "sleep (default): adds up to 0.5 ms to latencies; spin: exact, one busy core a thread.")
  Pacing pacing = Pacing.SLEEP;

  @Option(
      names = "--direct-sockets",
      description = "Use cheaper sockets than the library's. Needs Linux, and supports no TLS.")
  boolean usesDirectSockets;

  @Option(
      names = "--room-events",
      description =
          "Add visitors and group reconnects; on the hot board, pastes and mass joins too.")
  boolean hasRoomEvents;

  @Option(names = "--transactions", description = "whiteboard: add writes of many shapes.")
  boolean hasTransactions;

  @Option(names = "--hot-editors", description = "Adds one hot board with this many editors.")
  int hotEditorCount;

  @Option(names = "--hot-viewers", description = "Subscribers of the hot board that do not write.")
  int hotViewerCount;

  @Option(names = "--hot-stalled-viewers", description = "Subscribers of it that never read.")
  int hotStalledViewerCount;

  @Option(names = "--hot-slow-viewers", description = "Subscribers of it that read at 1 Mbit/s.")
  int hotSlowViewerCount;

  @Option(names = "--hot-rate", description = "The hot board's writes/s. Default: 30 an editor.")
  @Nullable Integer hotRate;

  @Option(names = "--hot-threads", description = "Generator threads for the hot board. Default: 4.")
  int hotThreadCount = 4;

  @Option(
      names = "--timeout",
      description = "Longest wait without progress before and after the load. Default: 60s.")
  Duration timeout = Duration.ofSeconds(60);

  @Option(
      names = "--shed",
      description = "Count a write as refused, and do not send it, while its socket is throttled.")
  boolean shedsWrites;

  @Option(
      names = "--max-shapes",
      description = "simple: overwrite a board's oldest shape once it has this many.")
  @Nullable Integer maxShapeCount;

  @Option(names = "--skip-read-back", description = "Do not read the boards back at the end.")
  boolean skipReadBack;

  @Option(
      names = "--move-to-owner",
      description = "Reconnect each socket to the --public-url of its board's owner.")
  boolean movesToOwner;

  @Option(
      names = "--random-entry",
      description = "Connect each socket to a random URL, not by the hash of its board's name.")
  boolean entersAtRandom;

  @Option(names = "--token", description = "The token that every connection presents.")
  String token = "";

  @Option(
      names = "--trust",
      paramLabel = "FILE",
      description = "For https URLs: the PEM certificates to trust, instead of the JDK's.")
  @Nullable Path trustedCertificate;

  @Option(
      names = "--relay",
      description = "The servers are bare relays, which share and store nothing.")
  boolean usesRelays;

  @Option(
      names = "--plain-sockets",
      description = "Open plain WebSockets at an entry, to a board that encodes the frames itself.")
  boolean usesPlainSockets;

  @Option(names = "--process-count", hidden = true, description = "Processes that share this load.")
  int processCount = 1;

  @Option(names = "--process-index", hidden = true, description = "This process among them.")
  int processIndex;

  @Option(
      names = "--fault-at",
      hidden = true,
      description = "The time of a fault, from the start of the measurement.")
  @Nullable Duration faultOffset;

  @Mixin final Surge surge = new Surge();

  /** Returns options whose default profile is {@code whiteboard}. */
  public static LoadOptions createForWhiteboard() {
    var options = new LoadOptions();
    options.profile = Profile.WHITEBOARD;
    return options;
  }

  /** Makes the report tell apart the answers before and after a fault at {@code offset}. */
  public void setFaultOffset(Duration offset) {
    faultOffset = offset;
  }

  public Surge getSurge() {
    return surge;
  }

  public int getRate() {
    return rate;
  }

  public String formatRate() {
    return isClosedLoop() ? "max" : Integer.toString(rate);
  }

  public void setRate(int writesPerSecond) {
    rate = writesPerSecond;
  }

  /** Makes the generators use TLS, and trust {@code certificateFile}. */
  public void setTrustedCertificate(Path certificateFile) {
    trustedCertificate = certificateFile;
  }

  public boolean usesRelays() {
    return usesRelays;
  }

  /** Throws {@link IllegalArgumentException} for values that no run can use. */
  public void validate() {
    requireAtLeast("--boards", getBoardCount(), 1);
    requireAtLeast("--threads", getThreadCount(), 1);
    requireAtLeast("--in-flight", inFlightCount, 1);
    requireAtLeast("--hot-threads", hotThreadCount, 1);
    requireAtLeast("--hot-viewers", hotViewerCount, 0);
    requireAtLeast("--hot-stalled-viewers", hotStalledViewerCount, 0);
    requireAtLeast(
        "--hot-editors",
        hotEditorCount,
        hotViewerCount + hotStalledViewerCount > 0 || hotRate != null ? 1 : 0);
    requireAtLeast("--hot-rate", getHotRate(), hotEditorCount > 0 ? 1 : 0);
    requireAtLeast("--max-shapes", maxShapeCount == null ? 1 : maxShapeCount, 1);
    if (profile == Profile.MIXED && (boardPrefix != null || usesRelays)) {
      throw new IllegalArgumentException("--profile mixed excludes --board-prefix and --relay");
    }
    if (faultOffset != null && hotEditorCount > 0) {
      throw new IllegalArgumentException("a run with a timed fault excludes --hot-editors");
    }
    if (trustedCertificate != null) {
      requireTlsSupport();
    }
    if ((boardPrefix == null) != (boardRange == null)) {
      throw new IllegalArgumentException("--board-prefix and --board-range need each other");
    }
  }

  /** Throws {@link IllegalArgumentException} if a part of the load cannot use TLS. */
  public void requireTlsSupport() {
    if (usesDirectSockets || usesRelays || hotSlowViewerCount + hotStalledViewerCount > 0) {
      throw new IllegalArgumentException(
          "TLS excludes --direct-sockets, --relay, --hot-slow-viewers and --hot-stalled-viewers");
    }
  }

  boolean isClosedLoop() {
    return rate == CLOSED_LOOP;
  }

  public int getBoardCount() {
    if (boardCount != null) {
      return boardCount;
    }
    if (profile == Profile.SIMPLE) {
      return SIMPLE_BOARDS;
    }
    return isClosedLoop()
        ? WHITEBOARD_UNIT_BOARDS
        : (int) Math.ceilDiv((long) rate * WHITEBOARD_UNIT_BOARDS, WHITEBOARD_UNIT_RATE);
  }

  /** Returns the threads of the profile in all processes. */
  int getThreadCount() {
    int writesPerThread = profile == Profile.SIMPLE ? 25_000 : usesDirectSockets ? 6250 : 2500;
    int neededCount =
        isClosedLoop()
            ? Math.min(8, PROCESSOR_COUNT / 4)
            : Math.min(Math.ceilDiv(rate * surge.factor, writesPerThread), PROCESSOR_COUNT);
    int defaultCount = Math.max(neededCount, getNeededProcessCount());
    return Math.min(threadCount != null ? threadCount : defaultCount, getBoardCount());
  }

  public int getTotalThreadCount() {
    return getThreadCount() + Math.min(hotThreadCount, hotEditorCount);
  }

  /** Returns the processes that the profile's sockets need. */
  public int getNeededProcessCount() {
    double socketsPerBoard = profile == Profile.SIMPLE ? 1 : WhiteboardWorkload.MEAN_PARTICIPANTS;
    return (int) Math.ceil(socketsPerBoard * getBoardCount() / SOCKETS_PER_PROCESS);
  }

  /** Returns how many of {@link #processCount} run the profile. A hot board gets the last one. */
  int getProfileProcessCount() {
    return hotEditorCount > 0 ? Math.max(1, processCount - 1) : processCount;
  }

  /** Returns null for the JDK's trust store. */
  @Nullable SslContext createSslContext() {
    if (trustedCertificate == null) {
      return null;
    }
    try {
      return SslContextBuilder.forClient().trustManager(trustedCertificate.toFile()).build();
    } catch (SSLException e) {
      throw new IllegalArgumentException(
          "--trust %s: %s".formatted(trustedCertificate, e.getMessage()), e);
    }
  }

  int getHotRate() {
    return hotRate != null ? hotRate : hotEditorCount * Drawing.WRITES_PER_SECOND;
  }

  private static void requireAtLeast(String option, int value, int minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s must be at least %d, got %d".formatted(option, minimum, value));
    }
  }

  /** Parses a number of writes per second, or {@code max}. */
  public static final class RateConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("max|[1-9][0-9]{0,7}")) {
        throw new TypeConversionException("'" + text + "' is neither max nor 1 to 99999999");
      }
      return text.equals("max") ? CLOSED_LOOP : Integer.parseInt(text);
    }
  }
}
