package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.FleetSize;
import dev.tenure.node.gateway.SocketAdmission.Decision;
import dev.tenure.wire.ClientFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SocketAdmissionTest {
  private static final List<ObjectId> OWN_IDS =
      IntStream.range(0, 1000).mapToObj(index -> new ObjectId("board", "own" + index)).toList();
  private static final ObjectId OTHER_ID = new ObjectId("board", "other");
  private static final ObjectId FORWARDED_ID = new ObjectId("board", "forwarded");
  private static final ClientFrame.Hello HEDGE =
      new ClientFrame.Hello(
          "library", "", Position.START, 0, 0, List.of(), "", true, true, 0, true, 1, false);

  private long nowNanos;
  private Path hintPath;
  private SocketAdmission admission;

  @BeforeEach
  void createAdmission(@TempDir Path directory) throws IOException {
    hintPath =
        Files.write(
            directory.resolve("hints"),
            SocketHints.encode(
                UUID.randomUUID(),
                Stream.concat(OWN_IDS.stream(), Stream.of(FORWARDED_ID)).toList(),
                OWN_IDS));
    admission =
        new SocketAdmission(
            new SlowStart(), SocketHints.load(hintPath).orElseThrow(), () -> nowNanos);
  }

  private Decision decideSocket(ObjectId objectId) {
    return admission.decideSocket(objectId, true, false);
  }

  @Test
  void refusesAtOnceUntilItServesIfOtherNodesHaveTakenOver() {
    assertThat(decideSocket(OWN_IDS.getFirst())).isEqualTo(Decision.REFUSE);
    assertThat(decideSocket(OTHER_ID)).isEqualTo(Decision.REFUSE);

    admission.beginServing();

    assertThat(decideSocket(OWN_IDS.getFirst())).isEqualTo(Decision.ADMIT);
    assertThat(decideSocket(OTHER_ID)).isEqualTo(Decision.ADMIT);
  }

  @Test
  void holdsAllOwnSocketsAndDelaysTheOthersUntilTheTimeout() {
    admission.beginHolding();

    assertThat(OWN_IDS).map(this::decideSocket).containsOnly(Decision.HOLD);
    assertThat(decideSocket(OTHER_ID)).isEqualTo(Decision.DELAY);
    assertThat(admission.decideSocket(OWN_IDS.getFirst(), true, true)).isEqualTo(Decision.REFUSE);

    nowNanos += SocketAdmission.HOLD_TIMEOUT.toNanos();

    assertThat(decideSocket(OWN_IDS.getFirst())).isEqualTo(Decision.REFUSE);
  }

  @Test
  void admitsOtherSocketsOnceTwoThirdsOfTheFleetServe() {
    admission.beginHolding();
    admission.beginServing();
    nowNanos += SocketAdmission.CLIENT_ROUND.toNanos();

    assertThat(admission.updateFleetSize(new FleetSize(60, 39))).isTrue();
    assertThat(decideSocket(OTHER_ID)).isEqualTo(Decision.DELAY);
    assertThat(admission.updateFleetSize(new FleetSize(60, 40))).isFalse();
    assertThat(decideSocket(OTHER_ID)).isEqualTo(Decision.HOLD);
  }

  @Test
  void delaysOtherSocketsWhileItsOwnReturnUntilTheTimeout() {
    admission.beginHolding();
    admission.beginServing();
    var fleet = new FleetSize(60, 60);

    for (int index = 0; nowNanos < SocketAdmission.CLIENT_TIMEOUT.toNanos(); index++) {
      decideSocket(OWN_IDS.get(index));
      assertThat(admission.updateFleetSize(fleet)).isTrue();
      nowNanos += SocketAdmission.CLIENT_ROUND.toNanos() / 2;
    }

    assertThat(admission.updateFleetSize(fleet)).isFalse();
  }

  @Test
  void endsTheHoldWithoutRenewalsUnlessItServes() {
    admission.beginHolding();
    for (int index = 0; index < 3; index++) {
      nowNanos += SocketAdmission.RENEWAL_TIMEOUT.toNanos() - 1;
      assertThat(decideSocket(OWN_IDS.getFirst())).isEqualTo(Decision.HOLD);
      assertThat(admission.renewHold()).isTrue();
    }

    nowNanos += SocketAdmission.RENEWAL_TIMEOUT.toNanos();
    assertThat(decideSocket(OWN_IDS.getFirst())).isEqualTo(Decision.REFUSE);

    admission.beginServing();
    assertThat(decideSocket(OWN_IDS.getFirst())).isEqualTo(Decision.HOLD);
    assertThat(admission.renewHold()).isFalse();
  }

  @Test
  void endsTheHoldAtATakeover() {
    admission.beginHolding();

    admission.recordTakeover();

    assertThat(admission.renewHold()).isFalse();
    assertThat(decideSocket(OWN_IDS.getFirst())).isEqualTo(Decision.REFUSE);
  }

  @Test
  void admitsHedgesForOtherObjectsOnlyWhileAPeerIsMissing() {
    admission.beginHolding();
    admission.beginServing();
    nowNanos += SocketAdmission.CLIENT_TIMEOUT.toNanos();
    admission.recordWaitingSocket();

    admission.updateFleetSize(new FleetSize(60, 60));
    assertThat(admission.isMisplacedHedge(OTHER_ID, HEDGE)).isTrue();
    admission.updateFleetSize(new FleetSize(60, 59));
    assertThat(admission.isMisplacedHedge(OTHER_ID, HEDGE)).isFalse();
    admission.updateFleetSize(new FleetSize(59, 59));
    assertThat(admission.isMisplacedHedge(OTHER_ID, HEDGE)).isFalse();
  }

  /** The primary socket's node is silent for its clients, but still answers its peers. */
  @Test
  void admitsLateHedgesWhileAllPeersServe() {
    admission.beginHolding();
    admission.beginServing();
    admission.recordWaitingSocket();
    nowNanos += Duration.ofSeconds(25).toNanos();
    admission.updateFleetSize(new FleetSize(3, 3));

    assertThat(admission.isMisplacedHedge(OTHER_ID, HEDGE))
        .as("the refusal of a hedge after 25 s")
        .isFalse();
  }

  @Test
  void admitsAStandbyBesideASocketOfItsObject() {
    admission.beginHolding();
    admission.beginServing();
    admission.recordWaitingSocket();
    admission.recordHeldSocket(OTHER_ID, HEDGE);
    assertThat(admission.isMisplacedHedge(OTHER_ID, HEDGE)).isTrue();

    admission.recordHeldSocket(
        OTHER_ID, new ClientFrame.Hello("library", "", Position.START, 0, 0, List.of()));

    assertThat(admission.isMisplacedHedge(OTHER_ID, HEDGE)).isFalse();
  }

  @Test
  void onlyNodeAdmitsOtherSocketsAtOnce() {
    admission.beginHolding();
    admission.beginServing();

    assertThat(admission.updateFleetSize(new FleetSize(1, 1))).isFalse();
  }

  @Test
  void limitsOnlyOtherSocketsIfTheFleetDoesNotReturn() {
    admission.beginHolding();
    admission.beginServing();
    nowNanos += SocketAdmission.FLEET_TIMEOUT.toNanos();

    assertThat(admission.updateFleetSize(new FleetSize(60, 1))).isFalse();
    assertThat(OWN_IDS).map(this::decideSocket).containsOnly(Decision.HOLD);
    assertThat(Stream.generate(() -> decideSocket(OTHER_ID)).limit(100))
        .containsOnly(Decision.HOLD);
    assertThat(decideSocket(OTHER_ID)).isEqualTo(Decision.DELAY);
  }

  @Test
  void holdsAForwardedSocketOnlyOnceItServes() {
    admission.beginHolding();
    assertThat(decideSocket(FORWARDED_ID)).isEqualTo(Decision.DELAY);

    admission.beginServing();
    assertThat(decideSocket(FORWARDED_ID)).isEqualTo(Decision.HOLD);
  }

  @Test
  void ignoresTruncatedAndCorruptHints() throws IOException {
    byte[] intact = SocketHints.encode(UUID.randomUUID(), List.of(OTHER_ID), List.of(OTHER_ID));
    assertThat(SocketHints.load(Files.write(hintPath, intact))).isPresent();

    for (int index = 0; index < intact.length; index++) {
      byte[] corrupt = intact.clone();
      corrupt[index] ^= 1;
      assertThat(SocketHints.load(Files.write(hintPath, corrupt))).isEmpty();
      assertThat(SocketHints.load(Files.write(hintPath, Arrays.copyOf(intact, index)))).isEmpty();
    }
  }
}
