package dev.tenure.client;

import dev.tenure.api.Position;
import dev.tenure.client.protocol.ClientSession;
import dev.tenure.client.protocol.Mirror;
import dev.tenure.client.transport.SessionDriver;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pending calls of {@link ObjectConnection#readMirror}.
 *
 * <p>Invariant: a read succeeds only at a position that the object has shown to be in its history,
 * because later writes reuse the sequences of lost and deleted ones.
 *
 * <p>Thread: the event loop.
 */
final class MirrorReads {
  private record Read(
      String prefix, Position minimumPosition, CompletableFuture<MirrorSnapshot> result) {
    void fail(HostError error) {
      result.completeExceptionally(TenureException.fromFailure(error.withOutcome(Outcome.REFUSED)));
    }
  }

  private final List<Read> reads = new ArrayList<>();
  private final SessionDriver driver;
  private final ClientSession session;

  MirrorReads(SessionDriver driver) {
    this.driver = driver;
    this.session = driver.getSession();
  }

  void addRead(String prefix, Position minimumPosition, CompletableFuture<MirrorSnapshot> result) {
    reads.add(new Read(prefix, minimumPosition, result));
    completeReads();
  }

  void completeReads() {
    if (!reads.isEmpty()) {
      reads.removeIf(read -> read.result().isDone() || tryCompleteRead(read));
    }
  }

  private boolean tryCompleteRead(Read read) {
    Position position = read.minimumPosition();
    Mirror mirror = session.findMirror(read.prefix());
    HostError error = session.getTerminalError();
    if (session.isLost(position)) {
      String message = "minimumPosition=%s is not in the object's history".formatted(position);
      read.fail(HostError.of(ErrorCode.HISTORY_DIVERGED, message));
    } else if (mirror != null) {
      Position included = mirror.getIncludedPosition();
      boolean hasSequence = included.sequence() >= position.sequence();
      if (!session.isVerified(position)) {
        // The position of an empty object has no epoch.
        if (hasSequence || included.epoch() > position.epoch() || included.sequence() == 0) {
          driver.checkPositionIfIdle(position, failure -> handleCheckResult(position, failure));
        }
      } else if (hasSequence
          && (position.sequence() == 0 || included.epoch() >= position.epoch())) {
        // A mirror of an earlier epoch has lost writes, and the session is about to diverge.
        read.result().complete(new MirrorSnapshot(included, new TreeMap<>(mirror.getEntries())));
      }
    }
    if (error != null) {
      read.fail(error);
    }
    return read.result().isDone();
  }

  private void handleCheckResult(Position position, @Nullable HostError error) {
    if (error == null) {
      session.markVerified(position);
    } else {
      reads.stream()
          .filter(read -> read.minimumPosition().equals(position))
          .forEach(read -> read.fail(error));
    }
    completeReads();
  }
}
