package dev.tenure.harness.bench;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.client.transport.ObjectUris;
import dev.tenure.client.transport.SessionDriver;
import dev.tenure.harness.BoardMessages;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * One simulated user: a socket to one board, on the production client's session.
 *
 * <p>Thread: its generator thread. Others read its totals only after a phase barrier.
 */
final class Participant implements SessionListener {
  /** A shape that this participant may still move or delete, with its share of the digest. */
  record OwnShape(long id, long hash) {}

  private record PendingWrite(long scheduledNanos, long contentHash, long digestChange) {}

  private final LoadContext context;
  private final Board board;
  private final boolean subscribes;
  private SessionDriver driver;
  private final AnswerChecker checker = new AnswerChecker(this::reportViolation);
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final Consumer<CallResult> resultHandler = this::handleResult;
  private final long authorId;
  private @Nullable Runnable onReady;
  private @Nullable Histogram ownerLatencies;
  private @Nullable OwnShape lastShape;
  private long digestChange;
  private long sentDigestChange;
  private long recordedSequence;
  private long recordedSeenSum;
  private long sentCount;
  private boolean failed;
  private boolean wasRefused;
  private boolean writable = true;
  private boolean offline;
  private boolean isReloading;
  private long liveSinceNanos = Long.MAX_VALUE;

  /** {@code onReady} runs once: when attached and, if subscribed, synced; or on failure. */
  Participant(LoadContext context, Board board, boolean subscribes, Runnable onReady) {
    this.context = context;
    this.board = board;
    this.subscribes = subscribes;
    this.onReady = onReady;
    this.authorId = context.createShapeId();
    this.driver = createDriver();
    context.openParticipants.add(this);
    driver.start();
  }

  private SessionDriver createDriver() {
    String target =
        ObjectUris.buildPath(new ObjectId(BoardMessages.TYPE, board.getName()))
            + (subscribes ? "" : BoardMessages.WITHOUT_SUBSCRIPTION);
    return new SessionDriver(
        context.eventLoop, context.createTransportOptions(board), target, this, false);
  }

  byte[] createPayload(byte operation, long shapeId, int bodyLength, long scheduledNanos) {
    return ShapePayloads.create(
        operation, shapeId, bodyLength, scheduledNanos, authorId, context.random);
  }

  /** Puts a shape with a new id and body, and returns it. */
  OwnShape putNewShape(int bodyLength, long scheduledNanos) {
    return replaceShape(new OwnShape(context.createShapeId(), 0), bodyLength, scheduledNanos);
  }

  /** Puts a new body under the id of {@code old}, and returns the result. */
  OwnShape replaceShape(OwnShape old, int bodyLength, long scheduledNanos) {
    byte[] payload = createPayload(BoardMessages.PUT_SHAPE, old.id(), bodyLength, scheduledNanos);
    long hash = ShapePayloads.hashBody(payload, old.id());
    changeDigest(hash - old.hash());
    sendPayload(payload, Digests.hashOperation(payload[0], hash), scheduledNanos);
    return new OwnShape(old.id(), hash);
  }

  /** Returns whether a scheduled write counts as refused, as a {@code trySend} would be. */
  boolean shedWrite(long scheduledNanos) {
    if (!context.options.shedsWrites
        || context.options.isClosedLoop()
        || !driver.getSession().isThrottled()) {
      return false;
    }
    if (context.isMeasured(scheduledNanos)) {
      context.statistics.increment(Counter.REFUSED_WRITES);
      context.statistics.add(Counter.REFUSED_SOCKETS, wasRefused ? 0 : 1);
      wasRefused = true;
    }
    return true;
  }

  /** Sends a write, whose effect the caller has passed to {@link #changeDigest}. */
  void send(byte[] payload, long shapeId, long scheduledNanos) {
    long bodyHash = ShapePayloads.hashBody(payload, shapeId);
    sendPayload(payload, Digests.hashOperation(payload[0], bodyHash), scheduledNanos);
  }

  /** Puts {@code shapeCount} new shapes in one write. */
  void sendTransaction(int shapeCount, long scheduledNanos) {
    var writes = new ArrayList<byte[]>(shapeCount);
    long contentHash = 0;
    for (int index = 0; index < shapeCount; index++) {
      long shapeId = context.createShapeId();
      writes.add(
          createPayload(
              BoardMessages.PUT_SHAPE, shapeId, Drawing.drawBodyLength(context), scheduledNanos));
      long bodyHash = ShapePayloads.hashBody(writes.getLast(), shapeId);
      changeDigest(bodyHash);
      contentHash += Digests.hashOperation(BoardMessages.PUT_SHAPE, bodyHash);
    }
    sendPayload(BoardMessages.encodeTransaction(writes), contentHash, scheduledNanos);
  }

  /** Closes the socket for a time. The changes that it misses do not count as seen late. */
  void goOffline(long offlineMillis) {
    offline = true;
    liveSinceNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(offlineMillis);
    driver.reconnect(offlineMillis);
  }

  /** Continues as a new client without a copy of the board, as a reloaded page does. */
  void reload() {
    offline = true;
    isReloading = true;
    liveSinceNanos = System.nanoTime();
    driver.close();
    driver = createDriver();
    driver.start();
  }

  /** Passes the changes since the last state or call to the board's ledger. */
  void recordSeenChanges() {
    long sequence = checker.getLastSeen().sequence();
    if (board.ledger != null && sequence > recordedSequence) {
      board.ledger.addChanges(recordedSequence, sequence, checker.getSeenSum() - recordedSeenSum);
      recordedSequence = sequence;
      recordedSeenSum = checker.getSeenSum();
    }
  }

  private void sendPayload(byte[] payload, long contentHash, long scheduledNanos) {
    pendingWrites.add(
        new PendingWrite(scheduledNanos, contentHash, digestChange - sentDigestChange));
    sentDigestChange = digestChange;
    sentCount++;
    if (context.isMeasured(scheduledNanos)) {
      context.statistics.add(Counter.PAYLOAD_BYTES, payload.length);
    }
    context.pendingWriteCount++;
    driver.getSession().send(payload, resultHandler);
  }

  void sendCursor() {
    byte[] coordinates = new byte[16];
    context.random.nextBytes(coordinates);
    driver.getSession().sendEphemeral(BoardMessages.CURSOR_CHANNEL, coordinates);
  }

  /** Adds the effect of the next write to the board's expected state. */
  void changeDigest(long difference) {
    digestChange += difference;
  }

  @Nullable OwnShape takeLastShape() {
    OwnShape shape = lastShape;
    lastShape = null;
    return shape;
  }

  void setLastShape(OwnShape shape) {
    lastShape = shape;
  }

  void stopWriting() {
    writable = false;
  }

  boolean isWritable() {
    return writable && !offline;
  }

  void close() {
    recordSeenChanges();
    context.openParticipants.remove(this);
    driver.close();
  }

  Board getBoard() {
    return board;
  }

  AnswerChecker getChecker() {
    return checker;
  }

  long getDigestChange() {
    return digestChange;
  }

  long getSentCount() {
    return sentCount;
  }

  boolean hasPendingWrites() {
    return !pendingWrites.isEmpty();
  }

  boolean isSubscribed() {
    return subscribes;
  }

  boolean isAttached() {
    return driver.getSession().isAttached();
  }

  boolean isReady() {
    return onReady == null;
  }

  /** Returns whether a write or the connection failed, so that the board's state is not known. */
  boolean hasFailed() {
    return failed;
  }

  boolean belongsTo(LoadContext otherContext) {
    return context.equals(otherContext);
  }

  void reportViolation(String description) {
    context.statistics.recordViolation(board.getName() + ": " + description);
  }

  @Override
  public void onFrame(ServerFrame frame) {
    switch (frame) {
      case ServerFrame.Confirm _ -> context.progressCount++;
      case ServerFrame.Change change -> handleChange(change);
      case ServerFrame.EphemeralFrom _ -> context.statistics.increment(Counter.CURSORS_SEEN);
      case ServerFrame.Retry _ -> context.statistics.increment(Counter.RETRIES);
      case ServerFrame.Welcome welcome -> {
        checker.restartChanges();
        board.failover.recordWelcome(context, welcome);
        if (ownerLatencies == null) {
          recordFirstOwner(welcome);
        }
        if (!subscribes) {
          reportReady();
        }
      }
      case ServerFrame.State piece when piece.prefix().equals(BoardMessages.SHAPE_PREFIX) ->
          handleState(piece);
      case ServerFrame.Synced synced when synced.prefix().equals(BoardMessages.SHAPE_PREFIX) ->
          handleSynced();
      default -> {}
    }
  }

  @Override
  public void onSkippedChange(ServerFrame.Change change) {
    checker.addSkippedChange(change);
  }

  @Override
  public void onDisconnected(String reason) {
    context.statistics.increment(Counter.DISCONNECTS);
    context.lastDisconnectReason = reason;
  }

  @Override
  public void onDiverged(Position survivingPosition) {
    failed = true;
    reportViolation("writes after " + survivingPosition + " were seen and then lost");
  }

  @Override
  public void onProtocolViolation(String description) {
    reportViolation(description);
  }

  @Override
  public void onFailed(HostError error) {
    failed = true;
    reportViolation("the connection was refused: " + error.code() + ": " + error.message());
    reportReady();
  }

  private void recordFirstOwner(ServerFrame.Welcome welcome) {
    ownerLatencies =
        context.statistics.getHistogram(LoadStatistics.OWNER_PREFIX + welcome.ownerName());
    context.statistics.increment(Counter.ATTACHED_SOCKETS);
    URI nodeUrl = driver.findNodeUrl();
    if (nodeUrl != null
        && nodeUrl.getAuthority().equals(URI.create(welcome.ownerUrl()).getAuthority())) {
      context.statistics.increment(Counter.SOCKETS_AT_OWNER);
    }
  }

  private void handleState(ServerFrame.State piece) {
    context.progressCount++;
    recordSeenChanges();
    checker.addState(piece);
    for (ServerFrame.Entry entry : piece.entries()) {
      context.statistics.add(Counter.STATE_BYTES, entry.key().length() + entry.value().length);
    }
    if (!piece.last()) {
      return;
    }
    recordedSequence = piece.position().sequence();
    if (board.ledger != null) {
      board.ledger.addState(recordedSequence, checker.getStateDigest());
    }
    if (checker.isResynchronized() && !isReloading) {
      context.statistics.increment(Counter.RESYNCHRONIZATIONS);
    }
  }

  private void handleSynced() {
    if (offline) {
      context.recordLatency(
          isReloading ? LoadStatistics.RELOAD : LoadStatistics.REJOIN, liveSinceNanos);
    }
    if (offline || !isReady()) {
      liveSinceNanos = System.nanoTime();
    }
    offline = false;
    isReloading = false;
    reportReady();
  }

  private void handleChange(ServerFrame.Change change) {
    context.progressCount++;
    context.statistics.increment(Counter.CHANGES_SEEN);
    checker.addChange(change);
    List<ChangeOperation> operations = change.operations();
    byte[] body =
        switch (operations.isEmpty() ? null : operations.getFirst()) {
          case ChangeOperation.Put put -> put.value();
          case ChangeOperation.Append append -> append.suffix();
          case null, default -> null;
        };
    if (body != null
        && body.length >= ShapePayloads.MIN_BODY_BYTES
        && ShapePayloads.readAuthorId(body) != authorId
        && !offline
        && ShapePayloads.readScheduledNanos(body) >= liveSinceNanos) {
      context.recordSeen(ShapePayloads.readScheduledNanos(body));
    }
  }

  private void handleResult(CallResult result) {
    PendingWrite write = pendingWrites.remove();
    context.pendingWriteCount--;
    switch (result) {
      case CallResult.Success(Position position, byte[] _) -> {
        long previousEpoch = checker.getLastConfirmed().epoch();
        if (previousEpoch != 0 && previousEpoch != position.epoch()) {
          context.recordEpochChange(write.scheduledNanos());
        }
        checker.addConfirmation(position, write.contentHash());
        board.failover.recordConfirmation(context, write.scheduledNanos());
        if (board.ledger != null) {
          board.ledger.addWrite(
              position.sequence(),
              write.digestChange(),
              Digests.hashWrite(position, write.contentHash()));
        }
      }
      case CallResult.Rejected(Position _, HostError error) -> {
        failed = true;
        reportViolation("a valid write was rejected: " + error.code() + ": " + error.message());
      }
      case CallResult.Failed _, CallResult.ReplyErased _ -> failed = true;
    }
    context.recordAnswer(
        write.scheduledNanos(), result instanceof CallResult.Success, ownerLatencies, board);
  }

  private void reportReady() {
    Runnable callback = onReady;
    onReady = null;
    if (callback != null) {
      context.progressCount++;
      callback.run();
    }
  }
}
