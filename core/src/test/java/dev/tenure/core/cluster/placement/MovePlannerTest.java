package dev.tenure.core.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.placement.SocketCensus.Spread;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.wire.ByteReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MovePlannerTest {
  private static final long SETTLED_NANOS = Duration.ofMinutes(1).toNanos();
  private static final UUID PEER_ID = new UUID(1, 1);
  private static final Member PEER =
      new Member(
          new IncarnationId(PEER_ID), new Peer(PEER_ID, PEER_ID, "peer", "zone", "peer:1", "00"));

  private static final Spread NO_SOCKETS = new Spread(0, 0, 0, null, 0, 0, false);
  private static final Spread LOCAL = new Spread(3, 3, 0, null, 0, 0, false);
  private static final Spread CROWD = new Spread(1000, 1000, 0, null, 0, 0, false);
  private static final Spread AT_PEER = new Spread(3, 0, 0, PEER_ID, 3, SETTLED_NANOS, false);
  private static final Spread JUST_MOVED = new Spread(3, 0, 0, PEER_ID, 3, 0, true);

  private int objectCount = 40;
  private boolean isOverloaded;
  private boolean isCongested;
  private boolean isPeerCongested;
  private LoadReport.Deployment peerDeployment = new LoadReport.Deployment("local", 1000);

  @Test
  void leavesObjectsAtTheirSocketsUnlessTheGainExceedsTheForwarding() {
    assertThat(countMoves(LOCAL, 1400, 100)).as("only the peer is idle").isZero();
    isOverloaded = true;

    assertThat(countMoves(LOCAL, 1400, 1000)).isZero();
    assertThat(countMoves(NO_SOCKETS, 1400, 1000)).isEqualTo(16);
    assertThat(countMoves(LOCAL, 1400, 700)).isEqualTo(16);
  }

  @Test
  void movesNoObjectWithAPlainSocket() {
    var forwarded = new Spread(3, 0, 1, null, 0, 0, false);
    var local = new Spread(3, 3, 1, null, 0, 0, false);
    assertThat(countMoves(forwarded, 1400, 100)).as("the peer is idle").isZero();
    isOverloaded = true;

    assertThat(countMoves(forwarded, 1400, 100)).as("this node is saturated").isZero();
    assertThat(countMoves(local, 1400, 100)).as("this node is saturated").isZero();
  }

  @Test
  void doesNotMoveAnObjectWhoseLoadIsFanOut() {
    isOverloaded = true;

    assertThat(countMoves(CROWD, 5000, 100)).isZero();
  }

  @Test
  void followsMovedSocketsAtOnceAndOtherSocketsAtABoundedRate() {
    assertThat(countMoves(JUST_MOVED, 1000, 1000)).isEqualTo(40);
    assertThat(countMoves(AT_PEER, 1000, 1000)).isEqualTo(16);
  }

  @Test
  void movesNothingWhileAllNodesAreCongested() {
    isOverloaded = true;
    isCongested = true;
    assertThat(countMoves(NO_SOCKETS, 1400, 100)).as("the peer has capacity").isEqualTo(16);
    isPeerCongested = true;

    assertThat(List.of(NO_SOCKETS, LOCAL, AT_PEER, JUST_MOVED))
        .allSatisfy(sockets -> assertThat(countMoves(sockets, 1400, 100)).isZero());
  }

  @Test
  void leavesAFewObjectsApartFromTheirSockets() {
    objectCount = 7;

    assertThat(countMoves(AT_PEER, 1000, 1000)).isZero();
  }

  @Test
  void movesObjectsForAnIdlePeerOnlyToANodeFarBelowTheMean() {
    assertThat(countMoves(NO_SOCKETS, 1050, 950)).isZero();
    assertThat(countMoves(NO_SOCKETS, 1400, 100)).isEqualTo(16);
  }

  @Test
  void movesNothingToOlderCode() {
    isOverloaded = true;
    peerDeployment = new LoadReport.Deployment("other", 1000);

    assertThat(List.of(NO_SOCKETS, LOCAL, AT_PEER, JUST_MOVED))
        .allSatisfy(sockets -> assertThat(countMoves(sockets, 1400, 100)).isZero());
  }

  @Test
  void movesToCodeThatWasDeployedLaterOrIsUnknown() {
    peerDeployment = new LoadReport.Deployment("other", 3000);
    assertThat(countMoves(JUST_MOVED, 1000, 1000)).isEqualTo(40);

    peerDeployment = null;
    assertThat(countMoves(JUST_MOVED, 1000, 1000)).isEqualTo(40);
  }

  private int countMoves(Spread sockets, long localLoad, long peerLoad) {
    var situation =
        new MovePlanner.Situation(
            createReport(
                localLoad, isOverloaded, isCongested, new LoadReport.Deployment("local", 2000)),
            "zone",
            true,
            16,
            128);
    var peer =
        new MovePlanner.Candidate(
            PEER,
            LoadReport.decode(
                new ByteReader(
                    createReport(peerLoad, false, isPeerCongested, peerDeployment)
                        .encode()
                        .toByteArray())));
    List<PlacedObject> objects =
        IntStream.range(0, objectCount)
            .mapToObj(index -> new ObjectId("board", "b" + index))
            .map(id -> new ObjectLoad(id, ObjectKey.of(id), 1, 20, 0, SETTLED_NANOS))
            .map(object -> new PlacedObject(object, sockets, false))
            .toList();
    return new MovePlanner(PlacementConfig.createDefault(), situation, List.of(peer))
        .planMoves(objects)
        .size();
  }

  private static LoadReport createReport(
      long load, boolean isOverloaded, boolean isCongested, LoadReport.Deployment deployment) {
    return new LoadReport(
        PEER.incarnation(),
        0,
        true,
        isOverloaded,
        isOverloaded,
        isCongested,
        false,
        load,
        load,
        0,
        Map.of("board", 1),
        deployment);
  }
}
