package dev.tenure.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.core.port.Turn;
import dev.tenure.wire.SupportedVersions;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsPeerNetworkTest {
  private final TestPeer sender = new TestPeer(0);
  private final TestPeer receiver = new TestPeer(0);

  @AfterEach
  void closePeers() {
    sender.close();
    receiver.close();
    assertThat(sender.fatalError).isNotDone();
    assertThat(receiver.fatalError).isNotDone();
  }

  @ParameterizedTest
  @EnumSource(Lane.class)
  void deliversFramesOfAllSizesInOrder(Lane lane) throws InterruptedException {
    var random = new Random(1);
    List<byte[]> expected = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      var frame = new byte[index == 1000 ? PeerNetwork.MAX_FRAME_BYTES : random.nextInt(100)];
      random.nextBytes(frame);
      expected.add(frame);
      sender.sendFrame(receiver.peer, lane, frame);
    }

    for (byte[] frame : expected) {
      assertThat(receiver.frames.take()).isEqualTo(frame);
    }
    assertThat(sender.lostLanes).isEmpty();
  }

  @Test
  void keepsItsConnectionsWhenTheLoopMovesToAnotherThread() throws InterruptedException {
    sender.sendFrame(receiver.peer, Lane.INTERACTIVE, new byte[] {1});
    receiver.frames.take();
    var release = new CompletableFuture<Boolean>();
    for (TestPeer peer : List.of(sender, receiver)) {
      peer.loop
          .<Boolean>startOperation(
              onDetached ->
                  peer.loop.submitTurn(
                      new Turn() {
                        @Override
                        public void run() {
                          release.join();
                        }

                        @Override
                        public void complete() {}

                        @Override
                        public void handleDetached(Runnable interruptThread) {
                          onDetached.accept(true);
                        }
                      }))
          .join();
    }

    sender.sendFrame(receiver.peer, Lane.INTERACTIVE, new byte[] {2});

    assertThat(receiver.frames.take()).containsExactly(2);
    assertThat(sender.lostLanes).isEmpty();
    release.complete(true);
  }

  @Test
  void deliversNothingFromAnUnpublishedPeerUntilItIsPublished() throws InterruptedException {
    receiver.authorizing = false;
    sender.sendFrame(receiver.peer, Lane.INTERACTIVE, new byte[] {1});
    assertThat(sender.lostLanes.take()).isEqualTo(Lane.INTERACTIVE);

    receiver.authorizing = true;
    sender.sendFrame(receiver.peer, Lane.INTERACTIVE, new byte[] {2});

    assertThat(receiver.frames.take()).containsExactly(2);
  }

  @Test
  void deliversNothingFromAPeerThatNamesAnotherCertificate() throws InterruptedException {
    sender.loop.execute(() -> sender.network.setLocalPeer(copyWithOtherFingerprint(sender.peer)));
    sender.sendFrame(receiver.peer, Lane.BULK, new byte[] {1});

    assertThat(sender.lostLanes.take()).isEqualTo(Lane.BULK);
    assertThat(receiver.frames).isEmpty();
  }

  @Test
  void treatsAnotherProcessAtTheAddressAsARefusal() throws InterruptedException {
    Peer predecessor = copyWithOtherFingerprint(receiver.peer);
    PeerNetwork.Watch watch = sender.startWatch(predecessor);
    sender.sendFrame(predecessor, Lane.INTERACTIVE, new byte[] {1});

    assertThat(sender.refusedPeers.take()).isEqualTo(predecessor);
    assertThat(sender.lostLanes.take()).isEqualTo(Lane.INTERACTIVE);
    assertThat(watch.hasReplied()).isFalse();
    assertThat(receiver.frames).isEmpty();
  }

  @Test
  void tellsAPortThatNoProcessServesFromARunningPeer() throws IOException {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + server.getLocalPort();
      PeerNetwork.Watch paused =
          sender.startWatch(
              new Peer(
                  UUID.randomUUID(),
                  UUID.randomUUID(),
                  "paused",
                  "",
                  address,
                  sender.peer.fingerprint()));
      PeerNetwork.Watch running = sender.startWatch(receiver.peer);
      while (!paused.isUnanswered() || !running.hasReplied()) {
        Thread.onSpinWait();
      }

      assertThat(paused.isRefused()).isFalse();
      assertThat(running.isUnanswered()).isFalse();
    }
  }

  @Test
  void reportsThatARunningPeerHasNotAuthorizedThisProcess() {
    receiver.authorizing = false;
    PeerNetwork.Watch watch = sender.startWatch(receiver.peer);
    while (!watch.isAuthorizationPending()) {
      Thread.onSpinWait();
    }
    assertThat(watch.hasReplied()).isFalse();

    receiver.authorizing = true;
    while (!watch.hasReplied()) {
      Thread.onSpinWait();
    }
    assertThat(watch.isAuthorizationPending()).isFalse();
  }

  @Test
  void reportsLossAndRefusalWhenAWatchedPeerEnds() throws InterruptedException {
    PeerNetwork.Watch watch = sender.startWatch(receiver.peer);
    sender.sendFrame(receiver.peer, Lane.INTERACTIVE, new byte[] {1});
    receiver.frames.take();
    while (!watch.hasReplied()) {
      Thread.onSpinWait();
    }
    assertThat(watch.isRefused()).isFalse();

    receiver.close();

    assertThat(sender.refusedPeers.take()).isEqualTo(receiver.peer);
    assertThat(sender.lostLanes.take()).isEqualTo(Lane.INTERACTIVE);
  }

  @Test
  void dropsFramesBeyondTheQueueBoundAndReportsIt() throws InterruptedException {
    var frame = new byte[1 << 20];
    LoopTransport.Status status =
        sender
            .loop
            .<LoopTransport.Status>startOperation(
                done -> {
                  for (int index = 0; index < 100; index++) {
                    sender
                        .network
                        .getTransport(0)
                        .send(Address.ofLog(receiver.peer), Lane.BULK, frame);
                  }
                  done.accept(sender.network.getTransport(0).getStatus());
                })
            .join();

    assertThat(status.queuedBytes()).isLessThanOrEqualTo(OutboundConnection.MAX_QUEUED_BYTES);
    assertThat(status.droppedFrameTotal()).isPositive();
    assertThat(sender.lostLanes.take()).isEqualTo(Lane.BULK);
  }

  @Test
  void answersAnOlderProtocolVersionWithItsOwnAndCloses() throws IOException {
    int purposeCode = Purpose.BULK.code;
    int minVersion = SupportedVersions.LOCAL.minPeerProtocol();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
      socket.getOutputStream().write(encodePreamble(minVersion - 1, purposeCode));

      assertThat(socket.getInputStream().readAllBytes())
          .isEqualTo(encodePreamble(minVersion, purposeCode));
    }
  }

  @Test
  void answersANewerProtocolVersionWithItsHighest() throws IOException {
    int purposeCode = Purpose.BULK.code;
    int maxVersion = SupportedVersions.LOCAL.maxPeerProtocol();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
      socket.getOutputStream().write(encodePreamble(maxVersion + 1, purposeCode));

      byte[] expected = encodePreamble(maxVersion, purposeCode);
      assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNothingAfterAReplyWithAnUnsupportedVersion(boolean isNewer) throws IOException {
    SupportedVersions local = SupportedVersions.LOCAL;
    int version = isNewer ? local.maxPeerProtocol() + 1 : local.minPeerProtocol() - 1;
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      UUID id = UUID.randomUUID();
      var other = new Peer(id, id, "other", "", "127.0.0.1:" + server.getLocalPort(), "");
      sender.sendFrame(other, Lane.BULK, new byte[] {1});
      try (Socket socket = server.accept()) {
        byte[] offer = encodePreamble(local.maxPeerProtocol(), Purpose.BULK.code);
        assertThat(socket.getInputStream().readNBytes(offer.length)).isEqualTo(offer);
        socket.getOutputStream().write(encodePreamble(version, Purpose.BULK.code));

        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void closesAConnectionThatSendsOtherData() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
      socket.getOutputStream().write(new byte[7]);

      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
  }

  private static byte[] encodePreamble(int version, int purposeCode) {
    return ByteBufUtil.getBytes(new Preamble(version, purposeCode).encode());
  }

  private static Peer copyWithOtherFingerprint(Peer peer) {
    return new Peer(
        peer.processId(), peer.diskId(), peer.name(), peer.zone(), peer.address(), "0".repeat(64));
  }
}
