package dev.tenure.core.session.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketOutputTest {
  private static final long FEED_ID = 1;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final MemoryBudget budget = new MemoryBudget(1 << 30);
  private final MemoryAccount memory = new MemoryAccount(budget, scheduler);
  private final List<Duration> confirmDelays = new ArrayList<>();
  private final List<Duration> changeDelays = new ArrayList<>();
  private final EventRecorder recorder =
      new EventRecorder() {
        @Override
        public void recordEvent(String eventName) {}

        @Override
        public void recordOutputDelay(boolean isConfirm, long nanos) {
          (isConfirm ? confirmDelays : changeDelays).add(Duration.ofNanos(nanos));
        }
      };
  private final OutputContext context =
      new OutputContext(
          new OutputStage(scheduler), memory, new DelaySampler(scheduler, recorder), 16 << 20);
  private final FeedTable feeds = new FeedTable(context, new UUID(0, 0));

  /** Records the type and sequence of each frame. */
  private final class Socket implements OutputSocket, SocketOutput.Listener {
    final SocketOutput output =
        new SocketOutput(context, this, this, new ObjectId("board", "a"), 1, false);
    final List<String> frames = new ArrayList<>();
    int queuedBytes;
    int packetCount;
    int checkCount;
    long deliveredSequence;

    Socket(String prefix) {
      output.joinFeed(feeds, FEED_ID);
      output.addEvent(new SessionEvent.PrefixesChanged(List.of(prefix)));
      scheduler.runIteration();
    }

    @Override
    public void queueFrame(EncodedFrame frame) {
      ServerFrame decoded = ServerFrameCodec.decodeAll(frame.toByteArray()).getFirst();
      frames.add(decoded.getClass().getSimpleName() + " " + frame.getPosition().sequence());
      queuedBytes += frame.getLength();
    }

    @Override
    public int getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public boolean isWritable() {
      checkCount++;
      return true;
    }

    @Override
    public int writeChunk() {
      int writtenBytes = queuedBytes;
      queuedBytes = 0;
      packetCount++;
      return writtenBytes;
    }

    @Override
    public void deliverFrame(EncodedFrame frame) {
      queueFrame(frame);
    }

    @Override
    public void handleChangesDelivered(Position position) {
      deliveredSequence = position.sequence();
    }

    @Override
    public void handlePiecesTaken(int byteCount) {}

    @Override
    public void handleEndReached(SessionEvent.End end) {
      output.close();
    }

    @Override
    public void handleOverflow(long backlogBytes) {
      throw new AssertionError("the socket was dropped: backlogBytes=" + backlogBytes);
    }
  }

  @Test
  void appliesEachEventBetweenTheChangesThatWerePublishedAroundIt() {
    var socket = new Socket("a/");
    publishChange(1, List.of("a/"));
    socket.output.addEvent(createConfirm(1));
    publishChange(2, List.of("b/"));
    publishChange(3, List.of("a/"));
    socket.output.addEvent(new SessionEvent.PrefixesChanged(List.of("b/")));
    publishChange(4, List.of("a/"));
    publishChange(5, List.of("b/"));
    socket.output.addEvent(new SessionEvent.FeedLeft());
    publishChange(6, List.of("b/"));
    socket.output.addEvent(createConfirm(6));

    scheduler.runIteration();

    assertThat(socket.frames)
        .containsExactly("Change 1", "Confirm 1", "Change 3", "Change 5", "Confirm 6");
    assertThat(socket.deliveredSequence).isEqualTo(5);
    assertThat(socket.packetCount).isOne();
    assertThat(getChargedBytes()).isZero();
  }

  @Test
  void holdsLaterOutputBehindATransferAndDiscardsItWithTheAttachment() {
    var socket = new Socket("a/");
    publishChange(1, List.of("a/"));
    socket.output.addEvent(new SessionEvent.TransferStarted());
    publishChange(2, List.of("a/"));
    socket.output.addEvent(createConfirm(2));
    var state = new ServerFrame.State("b/", new Position(1, 1), true, false, List.of());
    socket.output.addEvent(
        new SessionEvent.TransferPiece(new SessionEvent.Frame(EncodedFrame.encode(state), false)));

    socket.output.drain();
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(socket.frames).containsExactly("Change 1", "State 1");
    assertThat(socket.deliveredSequence).isOne();
    assertThat(getChargedBytes()).isZero();
  }

  @Test
  void sendsAWaitingCursorWithTheNextChange() {
    var socket = new Socket("a/");
    var cursor = new ServerFrame.EphemeralFrom(7, "cursor", new byte[8]);
    feeds.publishFrame(FEED_ID, EncodedFrame.encode(cursor), 0);
    scheduler.runFor(Duration.ofMillis(30));
    assertThat(socket.frames).isEmpty();

    publishChange(1, List.of("a/"));
    scheduler.runIteration();

    assertThat(socket.frames).containsExactly("EphemeralFrom 0", "Change 1");
    assertThat(socket.packetCount).isOne();
  }

  /** Each drawer writes every 33 ms, and the second one 10 ms after the first. */
  @ParameterizedTest
  @CsvSource({"0, 2, 60, 17", "0.5, 2, 30, 15", "0.5, 1, 30, 0", "1, 1, 15, 38", "1, 2, 20, 38"})
  void mergesChangesUnderLoadWithinOneFrame(
      double utilization, int drawerCount, int expectedPacketCount, int maxDelayMillis) {
    context.stage().getPacer().setCpuUtilization(utilization);
    Socket viewer = Stream.generate(() -> new Socket("a/")).limit(4).toList().getLast();
    scheduler.runFor(Duration.ofSeconds(1));
    var publishedMillis = new ArrayList<Integer>();

    for (int millis = 0; millis < 1_100; millis++) {
      if (millis < 30 * 33 && (millis % 33 == 0 || (drawerCount == 2 && millis % 33 == 10))) {
        publishedMillis.add(millis);
        publishChange(publishedMillis.size(), List.of("a/"));
      }
      scheduler.runFor(Duration.ofMillis(1));
      if (viewer.frames.size() < publishedMillis.size()) {
        assertThat(millis - publishedMillis.get(viewer.frames.size())).isLessThan(maxDelayMillis);
      }
    }

    assertThat(viewer.packetCount).isBetween(expectedPacketCount - 1, expectedPacketCount + 2);
  }

  @Test
  void filtersALargeChangeForOneSocketInEachIteration() {
    List<Socket> sockets =
        IntStream.range(0, 20).mapToObj(index -> new Socket("user/%d/".formatted(index))).toList();
    scheduler.runFor(Duration.ofSeconds(1));
    sockets.forEach(socket -> socket.checkCount = 0);

    publishChange(1, IntStream.range(0, 20_000).mapToObj(index -> "user/19/" + index).toList());
    scheduler.runIteration();
    assertThat(sockets).filteredOn(socket -> socket.checkCount > 0).hasSize(1);

    scheduler.runFor(Duration.ofMillis(10));
    assertThat(sockets).flatMap(socket -> socket.frames).containsExactly("Change 1");
  }

  @Test
  void timesASampleOfTheFramesUntilEachSocketIsWritten() {
    Socket writer = new Socket("a/");
    Socket viewer = new Socket("a/");

    for (int sequence = 1; sequence <= 10 * DelaySampler.FRAMES_PER_SAMPLE; sequence++) {
      publishChange(sequence, List.of("a/"));
      writer.output.addEvent(createConfirm(sequence));
      scheduler.runFor(Duration.ofMillis(1));
    }

    assertThat(viewer.packetCount).isLessThan(40);
    assertThat(confirmDelays).hasSize(10).allMatch(delay -> delay.toNanos() == 100_000);
    assertThat(changeDelays).hasSize(20);
    assertThat(Collections.max(changeDelays))
        .isBetween(Duration.ofMillis(12), Duration.ofMillis(17));
  }

  private void publishChange(long sequence, List<String> keys) {
    List<ChangeOperation> operations =
        keys.stream().<ChangeOperation>map(ChangeOperation.Delete::new).toList();
    var change = new ServerFrame.Change(new Position(1, sequence), operations);
    feeds.publishFrame(FEED_ID, EncodedFrame.encode(change), 0);
  }

  private static SessionEvent createConfirm(long sequence) {
    var confirm = new ServerFrame.Confirm(sequence, new Position(1, sequence), new byte[0]);
    return new SessionEvent.Frame(EncodedFrame.encode(confirm), false);
  }

  private long getChargedBytes() {
    return budget.getUsedBytes(MemoryPurpose.SOCKET) - memory.getSpareBytes(MemoryPurpose.SOCKET);
  }
}
