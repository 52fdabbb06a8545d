package dev.tenure.node.clock;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.wire.ByteWriter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads the machine clocks of a few peers for a {@link NodeClock}, and answers theirs.
 *
 * <p>Thread: the log's loop.
 */
public final class ClockSurvey {
  private static final int MAX_PEER_COUNT = 4;
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long URGENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_ROUND_TRIP_MILLIS = 1000;

  private final ClusterContext context;
  private final Supplier<List<Member>> members;
  private final NodeClock clock;

  private final PeerOffsets offsets = new PeerOffsets();
  private final Set<Peer> calledPeers = new HashSet<>();

  public ClockSurvey(ClusterContext context, Supplier<List<Member>> members, NodeClock clock) {
    this.context = context;
    this.members = members;
    this.clock = clock;
  }

  public void start() {
    context
        .messenger()
        .registerCall(
            Service.CLOCK,
            (_, _, reply) -> reply.accept(new ByteWriter().writeLong(System.currentTimeMillis())));
    surveyPeers();
  }

  /**
   * A node's first handlers need the vote. So it repeats sooner until it has joined, and while only
   * the store contradicts its clock: the next peer may complete a recovery at once.
   */
  private void surveyPeers() {
    UUID localDiskId = context.localPeer().diskId();
    List<Member> current = members.get();
    List<Peer> voters =
        current.stream()
            .map(Member::peer)
            .filter(peer -> !peer.diskId().equals(localDiskId))
            // The successors in the members' order come first.
            .sorted(Comparator.comparing(peer -> peer.diskId().compareTo(localDiskId) < 0))
            .limit(MAX_PEER_COUNT)
            .toList();
    offsets.setVoters(voters.stream().map(Peer::diskId).toList(), StoreClock.readMonotonicMillis());
    voters.forEach(this::readClock);
    updateVote();
    boolean isUrgent = current.isEmpty() || (clock.isOutvoted() && offsets.listOffsets().isEmpty());
    context
        .scheduler()
        .schedule(isUrgent ? URGENT_INTERVAL_NANOS : INTERVAL_NANOS, this::surveyPeers);
  }

  private void readClock(Peer peer) {
    if (!calledPeers.add(peer)) {
      return;
    }
    long sendMillis = StoreClock.readMonotonicMillis();
    context
        .messenger()
        .call(
            peer,
            // A recovery needs this connection too, so it cannot be first.
            PeerNetwork.Lane.INTERACTIVE,
            Service.CLOCK,
            new ByteWriter(0),
            INTERVAL_NANOS,
            reply -> {
              calledPeers.remove(peer);
              long roundTripMillis = StoreClock.readMonotonicMillis() - sendMillis;
              if (reply.isPresent() && roundTripMillis <= MAX_ROUND_TRIP_MILLIS) {
                offsets.recordOffset(
                    peer.diskId(),
                    sendMillis,
                    reply.get().readLong() - sendMillis - roundTripMillis / 2);
                updateVote();
              }
            });
  }

  private void updateVote() {
    clock.updateVote(offsets.listOffsets());
  }
}
