package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the subscribers of a crowded object share, and what each of them receives. */
class FeedTest {
  private static final int NODE_COUNT = 3;
  private static final int SOCKET_COUNT = 12 * NODE_COUNT;

  private final ObjectFleet fleet =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public void onOpen(Connection connection) {
                  connection.subscribe("s/");
                  connection.setPresence(new byte[0]);
                }
              });
  private final Map<Integer, byte[]> tickets = new HashMap<>();
  private int clientCount;

  @Test
  void joinersShareTheirStatesDuringWritesAndMissNoEarlierWrite() {
    fleet.post(FIRST, "fill s/large 4000000");
    TestSocket writer = connectSockets(SOCKET_COUNT, List.of()).getFirst();
    var joiners = new ArrayList<TestSocket>();
    for (int index = 0; index < SOCKET_COUNT; index++) {
      writer.send("append s/log x");
      joiners.add(openSocket(List.of()));
    }

    for (TestSocket joiner : joiners) {
      Position synced = joiner.waitFor(ServerFrame.Synced.class).position();
      List<ServerFrame.State> pieces = joiner.getFrames(ServerFrame.State.class);
      assertThat(pieces).extracting(ServerFrame.State::position).containsOnly(synced);
      assertThat(readLog(pieces)).hasSizeGreaterThan(joiners.indexOf(joiner));
    }
    assertThat(sumDistinctBuffers(joiners)).isLessThan(NODE_COUNT * 3 * 4_100_000L);
  }

  @Test
  void readsTheHistoryOnceForAllReconnects() {
    Position mirrored = fleet.post(FIRST, "fill s/large 3000000").position();
    connectAndDropViewers(SOCKET_COUNT);
    writeMegabyte();

    checkResumedByChanges(mirrored);
    assertThat(fleet.getEventCount("subscription_read_changes")).isOne();
  }

  @Test
  void encodesTheHistoryOnceForReconnectsBetweenWrites() {
    Position mirrored = fleet.post(FIRST, "fill s/large 3000000").position();
    connectAndDropViewers(12);
    writeMegabyte();

    var sockets = new ArrayList<TestSocket>();
    for (int count = 0; count < 12; count++) {
      sockets.add(openSocket(List.of(new ClientFrame.Mirror("s/", mirrored))));
      sockets.getLast().waitFor(ServerFrame.Synced.class);
      assertThat(readLog(sockets.getLast().frames)).hasSize(50 + count);
      fleet.post(FIRST, "append s/log x");
    }

    assertThat(sumDistinctBuffers(sockets)).isLessThan(NODE_COUNT * 1_200_000L);
  }

  @Test
  void servesNoPurgedChange() {
    Position mirrored = fleet.post(FIRST, "fill s/large 10000").position();
    connectSockets(SOCKET_COUNT, List.of());
    fleet.post(FIRST, "put s/comment erased");
    fleet.post(FIRST, "put s/comment empty;purge");

    TestSocket socket = openSocket(List.of(new ClientFrame.Mirror("s/", mirrored)));
    socket.waitFor(ServerFrame.Synced.class);

    assertThat(socket.getFrames(ServerFrame.Change.class)).isEmpty();
  }

  @Test
  void encodesTheHistoryOnceForReconnectsAfterAFailover() {
    Position mirrored = fleet.post(FIRST, "fill s/large 3000000").position();
    // The size of the missed changes is estimated from their chunk, so the state gets its own.
    fleet.restartOwner(FIRST);
    connectAndDropViewers(SOCKET_COUNT);
    writeMegabyte();
    SimulatedNode owner = fleet.findOwner(FIRST);
    owner.kill();
    // An heir takes over, which unlike a new process has the keys of all tickets.
    fleet.findOwner(FIRST);
    owner.start();
    fleet.waitUntilSettled();
    // How many crash markers fall between the joins depends on the seed, so the probation ends
    // first.
    fleet.findOwner(FIRST);
    fleet.runFor(Duration.ofSeconds(5));

    checkResumedByChanges(mirrored);
    assertThat(fleet.getEventCount("probation_started")).isPositive();
    assertThat(fleet.getEventCount("subscription_read_changes")).isOne();
  }

  @Test
  void givesASlowReaderTheSameFramesInTheSameOrder() {
    List<TestSocket> sockets = connectSockets(SOCKET_COUNT, List.of());
    TestSocket slow = sockets.get(1);
    TestSocket fast = sockets.get(1 + NODE_COUNT);
    sockets.forEach(socket -> socket.frames.clear());
    slow.setClientReading(false);
    for (int index = 0; index < 40; index++) {
      sockets
          .getFirst()
          .send("fill s/large 100000;present p%d;broadcast-except m%d".formatted(index, index));
    }
    sockets.getFirst().write(new ClientFrame.Ephemeral("cursor", toBytes("latest")));
    fast.waitFor(ServerFrame.EphemeralFrom.class);
    assertThat(slow.getFrames(ServerFrame.Change.class)).hasSizeLessThan(30);
    slow.setClientReading(true);
    slow.waitFor(ServerFrame.EphemeralFrom.class);

    assertThat(hashFrames(slow)).hasSize(3 * 40 + 1).isEqualTo(hashFrames(fast));
    assertThat(sockets.getFirst().getMessages()).isEmpty();
  }

  @Test
  void deliversAPasteInOrder() {
    List<TestSocket> sockets = connectSockets(SOCKET_COUNT, List.of());
    TestSocket writer = sockets.get(1);
    writer.startSend("append s/log a");
    writer.startSend("fill s/paste 1000000;append s/log b");
    writer.send("append s/log c");
    assertThat(readLog(writer.frames)).isEqualTo("abc");
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(sockets).extracting(socket -> readLog(socket.frames)).containsOnly("abc");
    assertThat(sumDistinctBuffers(sockets)).isLessThan(NODE_COUNT * 2_500_000L);
  }

  @Test
  void changesPrefixesWithoutAGapWhileBehind() {
    List<TestSocket> sockets = connectSockets(SOCKET_COUNT, List.of());
    TestSocket slow = sockets.get(1);
    slow.setClientReading(false);
    fleet.post(FIRST, "fill s/large 3000000");
    slow.startSend("append s/log a");
    slow.startSend("append s/log b;subscribe t/");
    slow.startSend("append s/log c");
    slow.startSend("append s/log d;unsubscribe t/");
    slow.startSend("append s/log e;unsubscribe s/");
    long lastNumber = slow.startSend("append s/log f");
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(readLog(slow.frames)).isEmpty();
    slow.setClientReading(true);
    slow.waitForAnswer(lastNumber);

    assertThat(readLog(slow.frames)).isEqualTo("abcde");
  }

  @Test
  void relaysEachCursorToAllButItsSenderHoweverMuchItSends() {
    List<TestSocket> sockets = connectSockets(SOCKET_COUNT, List.of());

    for (int count = 0; count < 300; count++) {
      sockets.get(1).write(new ClientFrame.Ephemeral("cursor", new byte[16_000]));
      fleet.runFor(Duration.ofMillis(20));
    }
    fleet.runFor(Duration.ofMillis(100));
    sockets.forEach(socket -> socket.frames.clear());
    sockets.forEach(socket -> socket.write(new ClientFrame.Ephemeral("cursor", new byte[1])));
    fleet.runFor(Duration.ofSeconds(1));

    for (TestSocket socket : sockets) {
      assertThat(socket.getFrames(ServerFrame.EphemeralFrom.class))
          .extracting(ServerFrame.EphemeralFrom::connectionId)
          .containsExactlyInAnyOrderElementsOf(
              listIds(sockets.stream().filter(other -> !other.equals(socket)).toList()));
    }
  }

  /** The two indexes cover both directions between the object's shard and the other one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void boundsACursorFloodBetweenShards(int senderShardIndex) {
    SimulatedNode owner = fleet.findOwner(FIRST);
    var sockets = new ArrayList<TestSocket>();
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      var hello = new ClientFrame.Hello("client" + shardIndex, "", Position.START, 0, 0, List.of());
      var request = new SessionRequest(FIRST, Principal.named("user"), "", "", hello);
      sockets.add(new TestSocket(fleet, owner, request, shardIndex));
      sockets.getLast().waitFor(ServerFrame.Synced.class);
    }
    TestSocket sender = sockets.get(senderShardIndex);
    TestSocket receiver = sockets.get(1 - senderShardIndex);
    long idleBytes = new HeapWalk(fleet.world, owner).getByteCount();

    for (int count = 0; count < 100_000; count++) {
      sender.write(new ClientFrame.Ephemeral("cursor", new byte[8]));
    }

    assertThat(new HeapWalk(fleet.world, owner).getByteCount()).isLessThan(idleBytes + (1 << 20));
    assertThat(sender.send("append s/log x")).isInstanceOf(ServerFrame.Confirm.class);
    sender.write(new ClientFrame.Ephemeral("cursor", new byte[1]));
    receiver.waitFor(ServerFrame.EphemeralFrom.class, cursor -> cursor.payload().length == 1);
    assertThat(readLog(receiver.frames)).isEqualTo("x");
  }

  @Test
  void showsEveryoneTheSameParticipantsAfterJoinsAndLeaves() {
    var sockets = new ArrayList<>(connectSockets(150, List.of()));
    for (int count = 0; count < 100; count++) {
      sockets.remove(count % 50).disconnect();
    }
    sockets.addAll(connectSockets(100, List.of()));

    for (TestSocket socket : sockets) {
      var present = new HashSet<Long>();
      for (ServerFrame.Presence frame : socket.getFrames(ServerFrame.Presence.class)) {
        if (frame.joined()) {
          assertThat(present.add(frame.connectionId())).isTrue();
        } else {
          present.remove(frame.connectionId());
        }
      }
      assertThat(present).isEqualTo(Set.copyOf(listIds(sockets)));
    }
  }

  @Test
  void holdsALargeChangeOnceForEachNodeWhateverThePrefixes() {
    List<TestSocket> sockets = connectSockets(SOCKET_COUNT, List.of());
    var script = new StringBuilder("fill s/paste 1000000");
    for (int index = 0; index < SOCKET_COUNT; index++) {
      sockets.get(index).send("subscribe user/%d/".formatted(index));
      script.append(";put user/%d/name %d".formatted(index, index));
    }
    fleet.runFor(Duration.ofMillis(100));
    sockets.forEach(socket -> socket.buffers.clear());

    fleet.post(FIRST, script.toString());

    for (int index = 0; index < SOCKET_COUNT; index++) {
      assertThat(sockets.get(index).waitFor(ServerFrame.Change.class).operations())
          .extracting(operation -> ((ChangeOperation.Put) operation).key())
          .containsExactly("s/paste", "user/%d/name".formatted(index));
    }
    assertThat(sumDistinctBuffers(sockets)).isBetween(1_000_000L, NODE_COUNT * 1_100_000L);
  }

  @Test
  void fallsBackToTheStateWhileTheFeedMovesOn() {
    Position mirrored = fleet.post(FIRST, "fill other 4000000").position();
    for (int count = 0; count < 30; count++) {
      fleet.post(FIRST, "fill s/paste 100000;append s/log a");
    }
    connectSockets(SOCKET_COUNT, List.of());
    TestSocket slow = openSocket(List.of(new ClientFrame.Mirror("s/", mirrored)));
    slow.setClientReading(false);
    fleet.runFor(Duration.ofSeconds(6));
    fleet.post(FIRST, "append s/log b;purge");
    fleet.runFor(Duration.ofSeconds(6));
    fleet.post(FIRST, "append s/log c");

    slow.setClientReading(true);
    slow.waitFor(ServerFrame.Synced.class);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(fleet.getEventCount("subscription_fell_back_to_state")).isOne();
    int stateIndex = slow.frames.indexOf(slow.getFrames(ServerFrame.State.class).getFirst());
    assertThat(readLog(slow.frames.subList(stateIndex, slow.frames.size())))
        .isEqualTo("a".repeat(30) + "bc");
  }

  @Test
  void sendsChangesWhoseLocalReadIsSlow() {
    Position mirrored = fleet.post(FIRST, "fill s/ballast 1000000").position();
    fleet.post(FIRST, "fill s/paste 300000;append s/log a");
    MemoryBudget budget = fleet.findOwner(FIRST).getCore().getContext().memory().getBudget();
    // The read waits for its turn in the queue for this memory.
    var work = new Reservation(budget, MemoryPurpose.HISTORY);
    work.resizeTo(budget.getAvailableBytes(MemoryPurpose.HISTORY) - 100_000);

    TestSocket socket = openSocket(List.of(new ClientFrame.Mirror("s/", mirrored)));
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(socket.getFrames(ServerFrame.Synced.class)).isEmpty();
    work.release();
    socket.waitFor(ServerFrame.Synced.class);

    assertThat(socket.getFrames(ServerFrame.State.class)).isEmpty();
    assertThat(readLog(socket.frames)).isEqualTo("a");
  }

  @Test
  void sendsAViewerOnePacketForEachFrameAndAWriterEachConfirmAtOnce() {
    List<TestSocket> sockets = connectSockets(SOCKET_COUNT, List.of());
    TestSocket viewer = sockets.get(1);
    viewer.packetCount = 0;

    for (int count = 0; count < 200; count++) {
      long number = sockets.get(count % 2 * 2).startSend("append s/log x");
      fleet.runFor(Duration.ofMillis(5));
      assertThat(sockets.get(count % 2 * 2).getFrames(ServerFrame.Confirm.class))
          .hasSize((int) number);
    }
    fleet.runFor(Duration.ofMillis(20));

    assertThat(readLog(viewer.frames)).hasSize(200);
    assertThat(viewer.packetCount).isBetween(50, 70);
  }

  @Test
  void doesNotDelayAChangeForTheReceiversOwnCursor() {
    List<TestSocket> sockets = connectSockets(SOCKET_COUNT, List.of());
    TestSocket mover = sockets.get(1);
    for (int count = 1; count <= 20; count++) {
      fleet.runFor(Duration.ofMillis(100));
      mover.write(new ClientFrame.Ephemeral("cursor", new byte[1]));
      sockets.getFirst().startSend("append s/log x");
      fleet.runFor(Duration.ofMillis(5));

      assertThat(readLog(mover.frames)).hasSize(count);
    }
  }

  private void writeMegabyte() {
    for (int count = 0; count < 50; count++) {
      fleet.post(FIRST, "fill s/paste 20000;append s/log x");
    }
  }

  /** The next {@code viewerCount} sockets are those of the same clients. */
  private void connectAndDropViewers(int viewerCount) {
    for (TestSocket viewer : connectSockets(viewerCount, List.of())) {
      tickets.put(tickets.size(), viewer.waitFor(ServerFrame.SubscriptionTicket.class).ticket());
      viewer.disconnect();
    }
    clientCount = 0;
  }

  private void checkResumedByChanges(Position mirrored) {
    List<TestSocket> sockets =
        connectSockets(SOCKET_COUNT, List.of(new ClientFrame.Mirror("s/", mirrored)));

    for (TestSocket socket : sockets) {
      assertThat(socket.getFrames(ServerFrame.State.class)).isEmpty();
      assertThat(readLog(socket.frames)).hasSize(50);
    }
    assertThat(sumDistinctBuffers(sockets)).isLessThan(NODE_COUNT * 2_500_000L);
  }

  private List<TestSocket> connectSockets(int socketCount, List<ClientFrame.Mirror> mirrors) {
    var sockets = new ArrayList<TestSocket>();
    for (int index = 0; index < socketCount; index++) {
      sockets.add(openSocket(mirrors));
    }
    sockets.forEach(socket -> socket.waitFor(ServerFrame.Synced.class));
    fleet.runFor(Duration.ofMillis(100));
    return sockets;
  }

  private TestSocket openSocket(List<ClientFrame.Mirror> mirrors) {
    var hello =
        new ClientFrame.Hello("client-" + clientCount, "", Position.START, 0, 0, mirrors)
            .withResumption(false, tickets.getOrDefault(clientCount, new byte[0]));
    return new TestSocket(
        fleet, fleet.fleet.getNodes().get(clientCount++ % NODE_COUNT), FIRST, hello);
  }

  private static List<Long> listIds(List<TestSocket> sockets) {
    return sockets.stream().map(socket -> socket.connectionId).toList();
  }

  private static List<Integer> hashFrames(TestSocket socket) {
    return socket.frames.stream()
        .filter(frame -> !(frame instanceof ServerFrame.SubscriptionTicket))
        .map(ServerFrameCodec::encode)
        .map(Arrays::hashCode)
        .toList();
  }

  private static long sumDistinctBuffers(List<TestSocket> sockets) {
    return sockets.stream()
        .flatMap(socket -> socket.buffers.stream())
        .distinct()
        .mapToLong(buffer -> buffer.length)
        .sum();
  }

  /** Returns the value of {@code s/log} in a mirror that has received {@code frames}. */
  private static String readLog(List<? extends ServerFrame> frames) {
    var log = new StringBuilder();
    for (ServerFrame frame : frames) {
      if (frame instanceof ServerFrame.State state) {
        state.entries().stream()
            .filter(entry -> entry.key().equals("s/log"))
            .forEach(entry -> log.append(toText(entry.value())));
      } else if (frame instanceof ServerFrame.Change change
          && change.operations().getLast() instanceof ChangeOperation.Append append) {
        log.append(toText(append.suffix()));
      }
    }
    return log.toString();
  }
}
