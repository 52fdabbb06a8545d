package dev.tenure.core.session.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.output.OutputStage.Urgency;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedReaderTest {
  private static final long FEED_ID = 1;
  private static final int MAX_BACKLOG_BYTES = 8 << 20;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final MemoryBudget budget = new MemoryBudget(1 << 30);
  private final MemoryAccount memory = new MemoryAccount(budget, scheduler);
  private final FeedTable feeds =
      new FeedTable(
          new OutputContext(
              new OutputStage(scheduler),
              memory,
              new DelaySampler(scheduler, _ -> {}),
              MAX_BACKLOG_BYTES),
          new UUID(0, 0));
  private final List<Client> clients = new ArrayList<>();

  /** A reader, and as its model the list of the frames that it has yet to get. */
  private final class Client implements Feed.Consumer {
    final Feed.Reader reader = feeds.addReader(FEED_ID, this);
    final List<EncodedFrame> expected = new ArrayList<>();
    Urgency requested = Urgency.NONE;
    boolean isWaiting = true;
    boolean isBlocked;

    Client() {
      clients.add(this);
    }

    @Override
    public long getConnectionId() {
      return 1;
    }

    /** Returns the number of entries that it has passed, the empty ones included. */
    int readEntries(int maxCount) {
      int count = 0;
      for (FeedEntry entry;
          count < maxCount && (entry = reader.readEntry(Long.MAX_VALUE)) != null;
          count++) {
        if (entry.frame != null) {
          assertThat(entry.frame).isSameAs(expected.removeFirst());
        }
      }
      reader.finishReading();
      requested = Urgency.NONE;
      isWaiting = reader.isAtEnd();
      assertThat(isWaiting).isEqualTo(expected.isEmpty());
      return count;
    }

    void close() {
      reader.close();
      clients.remove(this);
    }

    @Override
    public void requestRun(Urgency urgency) {
      assertThat(clients).contains(this);
      requested = urgency.compareTo(requested) > 0 ? urgency : requested;
    }

    @Override
    public boolean isBlocked() {
      return isBlocked;
    }

    @Override
    public void handleOverflow(long backlogBytes) {
      close();
    }
  }

  @Test
  void givesEachReaderEveryFrameButTheReplacedOnesAndFreesAll() {
    var random = new Random(1);
    for (int step = 0; step < 50_000; step++) {
      int choice = random.nextInt(20);
      if (clients.isEmpty() || (choice == 0 && clients.size() < 6)) {
        assertThat(new Client().reader.isAtEnd()).isTrue();
      } else if (choice == 1) {
        clients.get(random.nextInt(clients.size())).close();
      } else if (choice < 10) {
        clients.get(random.nextInt(clients.size())).readEntries(random.nextInt(10));
      } else if (choice < 17) {
        publishCursor(random.nextInt(2), "channel-" + random.nextInt(2));
      } else {
        publishMessage(random.nextBoolean() ? 10 : EncodedFrame.LARGE_BYTES);
      }
      if (clients.stream().allMatch(client -> client.expected.isEmpty())) {
        assertThat(getChargedBytes()).isZero();
      }
    }
  }

  @Test
  void keepsNoReplacedEntryForABlockedReader() {
    var blocked = new Client();
    var healthy = new Client();
    for (int count = 0; count < 1000; count++) {
      publishCursor(1, "cursor");
      healthy.readEntries(1);
      publishCursor(1, "cursor");
      healthy.readEntries(1);
    }

    assertThat(blocked.readEntries(Integer.MAX_VALUE)).isOne();
  }

  @Test
  void chargesAFrameOnceAndDropsOnlyTheReaderThatIsBlockedAndFarBehind() {
    List<Client> readers = Stream.generate(Client::new).limit(3).toList();
    Client delayed = readers.get(1);
    Client recent = readers.get(2);
    readers.getFirst().isBlocked = true;
    recent.isBlocked = true;

    for (int count = 0; count < 20; count++) {
      recent.readEntries(1);
      publishMessage(MAX_BACKLOG_BYTES / 16 - 1000);
      assertThat(clients).hasSize(count <= 16 ? 3 : 2);
    }

    assertThat(clients).containsExactly(delayed, recent);
    assertThat(getChargedBytes()).isBetween(9L << 20, 21L << 20);
  }

  @Test
  void wakesBothSocketsOfAConnectionOnlyForTheCursorsOfOthers() {
    List<Client> sockets = List.of(new Client(), new Client());
    long ownId = sockets.getFirst().getConnectionId();
    var cursor = new ServerFrame.EphemeralFrom(ownId, "cursor", new byte[8]);

    feeds.publishFrame(FEED_ID, EncodedFrame.encode(cursor), ownId);
    assertThat(sockets).allMatch(socket -> socket.requested == Urgency.NONE);
    publishCursor(ownId + 1, "cursor");

    assertThat(sockets).allMatch(socket -> socket.requested == Urgency.EPHEMERAL);
  }

  private void publishCursor(long senderId, String channel) {
    for (Client client : clients) {
      client.expected.removeIf(
          old ->
              old.isEphemeral() && old.getNumber() == senderId && old.getPrefix().equals(channel));
    }
    publishFrame(new ServerFrame.EphemeralFrom(senderId, channel, new byte[8]), Urgency.EPHEMERAL);
  }

  private void publishMessage(int payloadBytes) {
    publishFrame(new ServerFrame.Message(new byte[payloadBytes]), Urgency.NEXT_FRAME);
  }

  private void publishFrame(ServerFrame frame, Urgency expectedUrgency) {
    EncodedFrame encoded = EncodedFrame.encode(frame);
    feeds.publishFrame(FEED_ID, encoded, 0);
    for (Client client : clients) {
      client.expected.add(encoded);
      if (client.isWaiting) {
        assertThat(client.requested).isGreaterThanOrEqualTo(expectedUrgency);
      }
    }
  }

  private long getChargedBytes() {
    return budget.getUsedBytes(MemoryPurpose.SOCKET) - memory.getSpareBytes(MemoryPurpose.SOCKET);
  }
}
