package dev.tenure.harness.bench;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One board of a run: its participants, and the checks that span them.
 *
 * <p>Invariant: all participants are ready before the first of them writes, and stay until the
 * board is quiescent. Each subscriber must therefore see exactly the confirmed writes. As it also
 * sees strictly rising positions, no two confirmations can share one.
 *
 * <p>Thread: one generator thread. The hot board has participants on several; its methods then run
 * in phases in which no other thread changes what they read.
 */
final class Board {
  final FailoverTracker failover = new FailoverTracker();

  /** The shapes' bytes that the set-up has written. */
  long filledBytes;

  /** Set before the first write, or never. It keeps about 40 bytes for each write. */
  @Nullable WriteLedger ledger;

  private final String name;
  private final List<Participant> participants = new CopyOnWriteArrayList<>();

  /** The digest of the shapes without the writes of the current participants. */
  private long baseDigest;

  private boolean baseDigestKnown;
  private long pastSentCount;

  Board(String name, boolean empty) {
    this.name = name;
    this.baseDigestKnown = empty;
  }

  String getName() {
    return name;
  }

  List<Participant> getParticipants() {
    return participants;
  }

  /** Closes those of {@code boards} that are quiescent, and removes them from the list. */
  static void closeQuiescentBoards(
      LoadContext context, List<Board> boards, Consumer<Board> onClosed) {
    for (int index = boards.size() - 1; index >= 0; index--) {
      if (boards.get(index).isQuiescent(context)) {
        Board board = boards.remove(index);
        board.close(context);
        onClosed.accept(board);
      }
    }
  }

  Participant addParticipant(LoadContext context, boolean subscribes, Runnable onReady) {
    var participant = new Participant(context, this, subscribes, onReady);
    participants.add(participant);
    return participant;
  }

  /** Connects subscribers to a board without participants, and checks the state that each gets. */
  void open(LoadContext context, int participantCount, Runnable onOpened) {
    long startNanos = System.nanoTime();
    int[] missingCount = {participantCount};
    Runnable onReady =
        () -> {
          if (missingCount[0] == participantCount) {
            context.recordLatency(LoadStatistics.OPEN, startNanos);
          }
          if (--missingCount[0] == 0) {
            participants.forEach(participant -> checkState(context, participant));
            onOpened.run();
          }
        };
    for (int index = 0; index < participantCount; index++) {
      addParticipant(context, true, onReady);
    }
  }

  /** Reads the whole state on a new socket, and checks it unless writes overlapped the read. */
  void read(LoadContext context, Runnable onFinished) {
    long sentCountBefore = hasPendingWrites() ? -1 : getSentCount();
    Participant[] reader = new Participant[1];
    reader[0] =
        new Participant(
            context,
            this,
            true,
            () -> {
              if (getSentCount() == sentCountBefore) {
                checkState(context, reader[0]);
              }
              reader[0].close();
              onFinished.run();
            });
  }

  /** Like {@link #read}, after closing this thread's sockets, which may fill the nodes' limit. */
  void readBack(LoadContext context, Runnable onFinished) {
    if (!hasPendingWrites()) {
      participants.stream()
          .filter(participant -> participant.belongsTo(context))
          .forEach(Participant::close);
    }
    read(context, onFinished);
  }

  /** Returns whether all writes are answered, and this thread's subscribers have seen the last. */
  boolean isQuiescent(LoadContext context) {
    if (hasPendingWrites()) {
      return false;
    }
    long lastSequence = getLastConfirmedSequence();
    return hasFailedParticipant()
        || participants.stream()
            .filter(participant -> participant.belongsTo(context) && participant.isSubscribed())
            .allMatch(
                participant -> participant.getChecker().getLastSeen().sequence() >= lastSequence);
  }

  /** Compares what each of this thread's subscribers saw with what all writers were told. */
  void checkSubscribers(LoadContext context) {
    if (hasFailedParticipant() || hasPendingWrites()) {
      return;
    }
    long confirmedSum =
        participants.stream().mapToLong(writer -> writer.getChecker().getConfirmedSum()).sum();
    long lastSequence = getLastConfirmedSequence();
    for (Participant participant : participants) {
      AnswerChecker checker = participant.getChecker();
      if (!participant.belongsTo(context) || !participant.isSubscribed()) {
        continue;
      }
      participant.recordSeenChanges();
      if (checker.getLastSeen().sequence() < lastSequence) {
        participant.reportViolation(
            "timeout: a subscriber is at %s, the last confirmed sequence is %d, isAttached=%b"
                .formatted(checker.getLastSeen(), lastSequence, participant.isAttached()));
      } else if (!checker.isResynchronized() && checker.getSeenSum() != confirmedSum) {
        participant.reportViolation(
            "the changes through %s differ from the confirmed writes"
                .formatted(checker.getLastSeen()));
      }
    }
    if (ledger != null && baseDigestKnown) {
      ledger.checkReceived(name, context.statistics);
    }
  }

  /** Checks and disconnects the participants, which must all belong to this thread. */
  void close(LoadContext context) {
    checkSubscribers(context);
    participants.forEach(Participant::close);
    baseDigest = getExpectedDigest();
    baseDigestKnown &= !hasFailedParticipant();
    pastSentCount = getSentCount();
    participants.clear();
  }

  /** Whether {@code shapes} are the result of exactly the writes that were sent and confirmed. */
  boolean hasConfirmedShapes(Map<String, byte[]> shapes) {
    return baseDigestKnown
        && !hasPendingWrites()
        && !hasFailedParticipant()
        && shapes.entrySet().stream()
                .mapToLong(shape -> AnswerChecker.hashEntry(shape.getKey(), shape.getValue()))
                .sum()
            == getExpectedDigest();
  }

  private void checkState(LoadContext context, Participant reader) {
    if (context.options.usesRelays || reader.hasFailed() || hasFailedParticipant()) {
      return;
    }
    long difference = reader.getChecker().getStateDigest() - getExpectedDigest();
    if (!baseDigestKnown) {
      baseDigest += difference;
      baseDigestKnown = true;
      return;
    }
    context.statistics.increment(Counter.STATES_CHECKED);
    if (difference != 0) {
      reader.reportViolation(
          "the state at %s differs from the %d confirmed writes"
              .formatted(reader.getChecker().getLastSeen(), getSentCount()));
    }
  }

  private long getLastConfirmedSequence() {
    return participants.stream()
        .mapToLong(participant -> participant.getChecker().getLastConfirmed().sequence())
        .max()
        .orElse(0);
  }

  private long getExpectedDigest() {
    return baseDigest + participants.stream().mapToLong(Participant::getDigestChange).sum();
  }

  private long getSentCount() {
    return pastSentCount + participants.stream().mapToLong(Participant::getSentCount).sum();
  }

  private boolean hasPendingWrites() {
    return participants.stream().anyMatch(Participant::hasPendingWrites);
  }

  private boolean hasFailedParticipant() {
    return participants.stream().anyMatch(Participant::hasFailed);
  }
}
