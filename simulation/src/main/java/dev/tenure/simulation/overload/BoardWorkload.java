package dev.tenure.simulation.overload;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.ClientSession;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.client.transport.HedgeBudget;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.LibraryClient;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of the whiteboard benchmark, in an open loop. One write stands for a whole stroke.
 * The workload has its own random source, so a seed sends the same writes to every build.
 */
final class BoardWorkload {
  private static final double MEAN_INTERVAL_SECONDS = 16;
  private static final int MEAN_STROKE_BYTES = 5000;
  private static final int MEDIAN_CONTENT_BYTES = 60_000;
  private static final int MAX_CONTENT_BYTES = 8 << 20;
  private static final long MAX_BACKOFF_MILLIS = 2000;

  /** The client libraries leave a silent node this long after a write, or after an idle Ping. */
  private static final long WRITE_SILENCE_NANOS = 500_000_000;

  private static final double IDLE_SILENCE_SECONDS = 2;
  private static final double PING_INTERVAL_SECONDS = 15;

  static final class Write {
    final int boardIndex;
    final long sentNanos;
    long confirmedNanos = Long.MAX_VALUE;

    Write(int boardIndex, long sentNanos) {
      this.boardIndex = boardIndex;
      this.sentNanos = sentNanos;
    }
  }

  private final Fleet fleet;
  private final World world;
  private final SplittableRandom random;
  private final List<Write> writes = new ArrayList<>();
  private final List<Participant> participants = new ArrayList<>();

  private final OverloadModel model;
  private HedgeBudget hedgeBudget = new HedgeBudget();
  private int wholeStateCount;
  private int indirectReturnCount;
  private long countedNanos;

  BoardWorkload(Fleet fleet, OverloadModel model, long seed) {
    this.model = model;
    this.fleet = fleet;
    this.world = fleet.getWorld();
    this.random = new SplittableRandom(seed).split();
  }

  /** Returns all writes in the order in which they were sent. */
  List<Write> getWrites() {
    return writes;
  }

  /** Connects the sockets of a new board. The first one writes at once. */
  void openBoard(int boardIndex, boolean hasContent) {
    var confirmedCounts = new BitSet();
    var first = new Participant(boardIndex, confirmedCounts);
    double contentBytes = MEDIAN_CONTENT_BYTES * StrictMath.exp(1.7 * random.nextGaussian());
    first.sendWrite(hasContent ? Math.min(MAX_CONTENT_BYTES, contentBytes) : MEAN_STROKE_BYTES);
    first.scheduleStroke();
    for (int count = drawParticipantCount(); count > 1; count--) {
      new Participant(boardIndex, confirmedCounts).scheduleStroke();
    }
  }

  /** Returns the library's counts since the last call. */
  PhaseResult.Sockets takeSocketCounts() {
    int forwardedCount = 0;
    int attemptCount = 0;
    var returnSeconds = DoubleStream.builder();
    for (Participant participant : participants) {
      LibraryClient library = participant.library;
      if (library != null) {
        forwardedCount += participant.isAtOwner(library) ? 0 : 1;
        attemptCount += library.links.size() - participant.countedLinkCount;
        participant.countedLinkCount = library.links.size();
        if (participant.returnedNanos > countedNanos) {
          returnSeconds.add((participant.returnedNanos - countedNanos) / 1e9);
        }
      }
    }
    var counts =
        new PhaseResult.Sockets(
            participants.size(),
            forwardedCount,
            attemptCount,
            indirectReturnCount,
            wholeStateCount,
            new PhaseResult.Latencies(returnSeconds.build().toArray()));
    wholeStateCount = 0;
    indirectReturnCount = 0;
    countedNanos = world.getNowNanos();
    return counts;
  }

  /**
   * Makes the clients of these boards reconnect only when they would notice {@code silentNodes}.
   */
  void delayReconnects(BitSet boardIndexes, List<SimulatedNode> silentNodes) {
    for (Participant participant : participants) {
      if (participant.library != null) {
        participant.library.silenceNodes(silentNodes);
      } else if (boardIndexes.get(participant.boardIndex)) {
        double seconds = IDLE_SILENCE_SECONDS + random.nextDouble(PING_INTERVAL_SECONDS);
        participant.reconnectNanos =
            world.getNowNanos()
                + (participant.pendingCount > 0 ? WRITE_SILENCE_NANOS : (long) (1e9 * seconds));
      }
    }
  }

  private int drawParticipantCount() {
    int percentile = random.nextInt(100);
    if (percentile < 87) {
      return percentile < 62 ? 1 : 2;
    }
    return percentile < 99 ? random.nextInt(3, 10) : random.nextInt(24, 49);
  }

  private final class Participant implements SessionListener {
    private final int boardIndex;
    private final BitSet confirmedCounts;
    private final ClientSession session;
    private final @Nullable LibraryClient library;
    private int countedLinkCount;
    private boolean isDisconnected;
    private long returnedNanos;
    private long reconnectNanos;
    private int pendingCount;

    Participant(int boardIndex, BitSet confirmedCounts) {
      this.boardIndex = boardIndex;
      this.confirmedCounts = confirmedCounts;
      ObjectId objectId = Board.getObjectId(boardIndex);
      if (model.entry() == null) {
        library = null;
        session = connectToRandomNodes(objectId);
      } else {
        if (participants.size() % model.sessionsPerProcess() == 0) {
          hedgeBudget = new HedgeBudget();
        }
        String name = "user-" + participants.size();
        library = new LibraryClient(fleet, name, objectId, model.entry(), hedgeBudget, this);
        session = library.getSession();
      }
      participants.add(this);
    }

    @Override
    public void onDisconnected(String reason) {
      isDisconnected = true;
    }

    @Override
    public void onFrame(ServerFrame frame) {
      if (frame instanceof ServerFrame.Welcome && isDisconnected && library != null) {
        isDisconnected = false;
        returnedNanos = world.getNowNanos();
        indirectReturnCount += isAtOwner(library) ? 0 : 1;
      } else if (frame instanceof ServerFrame.State state
          && state.first()
          && state.prefix().equals("first")) {
        wholeStateCount++;
      }
    }

    private boolean isAtOwner(LibraryClient client) {
      ObjectId objectId = Board.getObjectId(boardIndex);
      return !client.listOpenLinks().isEmpty()
          && client.getNode().isRunning()
          && client.getNode().getCore().getShard(objectId).getRouter().isResident(objectId);
    }

    private ClientSession connectToRandomNodes(ObjectId objectId) {
      var client =
          new SimulatedClient(
              fleet,
              objectId,
              hello -> new SessionRequest(objectId, Principal.ANONYMOUS, "", "", hello),
              this);
      client.enableMoves();
      client.enableBackoff(MAX_BACKOFF_MILLIS);
      client.setConnectCondition(() -> world.getNowNanos() >= reconnectNanos);
      return client.getSession();
    }

    void scheduleStroke() {
      world.schedule(
          (long) (1e9 * MEAN_INTERVAL_SECONDS * random.nextExponential()),
          () -> {
            sendWrite(MEAN_STROKE_BYTES * random.nextDouble(0.2, 1.8));
            scheduleStroke();
          });
    }

    void sendWrite(double unscaledBytes) {
      var payload = new byte[(int) (unscaledBytes / OverloadModel.BYTE_SCALE)];
      random.nextBytes(payload);
      var write = new Write(boardIndex, world.getNowNanos());
      writes.add(write);
      pendingCount++;
      reconnectNanos = Math.min(reconnectNanos, write.sentNanos + WRITE_SILENCE_NANOS);
      session.send(payload, result -> checkResult(write, result));
    }

    /** A count that is confirmed twice shows a lost write. */
    private void checkResult(Write write, CallResult result) {
      if (!(result instanceof CallResult.Success(_, byte[] reply))) {
        throw new Violation("progress", "a write of board %d failed: %s", boardIndex, result);
      }
      int writeCount = Board.decodeCount(reply);
      if (confirmedCounts.get(writeCount)) {
        throw new Violation("P1", "board %d confirmed write %d twice", boardIndex, writeCount);
      }
      confirmedCounts.set(writeCount);
      pendingCount--;
      write.confirmedNanos = world.getNowNanos();
    }
  }
}
