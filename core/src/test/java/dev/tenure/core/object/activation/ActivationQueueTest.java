package dev.tenure.core.object.activation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.activation.ActivationQueue.Ticket;
import dev.tenure.core.session.output.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ActivationQueueTest {
  private static final long MAX_RETAINED_BYTES = 1000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Ticket> started = new ArrayList<>();
  private boolean isCongested;
  private final ActivationQueue queue =
      new ActivationQueue(
          scheduler, new MemoryBudget(1L << 30), 1, MAX_RETAINED_BYTES, () -> isCongested);

  @Test
  void boundsTheIdleTakeoversOfAllLogsTogether() {
    isCongested = true;
    IntStream.range(0, 300).forEach(index -> queueTakeover(index % 20, false));
    assertThat(started).hasSize(8);

    isCongested = false;
    scheduler.runFor(Duration.ofMillis(100));

    assertThat(started).hasSize(ActivationQueue.MAX_RUNNING_COUNT);
  }

  @Test
  void startsNoIdleTakeoverWhileAnUrgentOneWaits() {
    isCongested = true;
    List<Ticket> urgent = IntStream.range(0, 60).mapToObj(_ -> queueTakeover(0, true)).toList();
    Ticket idle = queueTakeover(1, false);
    Ticket raised = queueTakeover(1, false);
    raised.markUrgent();
    assertThat(started).hasSize(40);

    for (int index = 0; index < started.size(); index++) {
      started.get(index).release();
      scheduler.runFor(Duration.ofMillis(1));
    }

    assertThat(started).startsWith(urgent.toArray(Ticket[]::new)).endsWith(raised, idle);
  }

  @Test
  void passesTheTakeoversOfABlockedLog() {
    IntStream.range(0, 500).forEach(_ -> queueTakeover(0, false));
    Ticket other = queueTakeover(1, false);

    scheduler.runFor(Duration.ofMillis(2100));

    assertThat(started).hasSize(ActivationQueue.MAX_RUNNING_COUNT + 1).endsWith(other);
  }

  @Test
  void prefetchesFromACongestedBucketOnlyForAWaitingWrite() {
    isCongested = true;
    Ticket remote = queue.createTicket();
    remote.queuePrefetch(getLogId(0), false, () -> started.add(remote));
    Ticket local = queue.createTicket();
    local.queuePrefetch(getLogId(1), true, () -> started.add(local));
    assertThat(started).containsExactly(local);

    remote.markUrgent();

    assertThat(started).containsExactly(local, remote);
  }

  @Test
  void retainsPrefetchedStatesUpToItsLimit() {
    Ticket first = queue.createTicket();
    Ticket second = queue.createTicket();
    assertThat(first.tryRetainPrefetch(MAX_RETAINED_BYTES)).isTrue();
    assertThat(second.tryRetainPrefetch(1)).isFalse();

    first.release();

    assertThat(second.tryRetainPrefetch(MAX_RETAINED_BYTES)).isTrue();
  }

  private Ticket queueTakeover(int logIndex, boolean isUrgent) {
    Ticket ticket = queue.createTicket();
    if (isUrgent) {
      ticket.markUrgent();
    }
    ticket.queueTakeover(getLogId(logIndex), () -> started.add(ticket));
    return ticket;
  }

  private static IncarnationId getLogId(int index) {
    return new IncarnationId(new UUID(0, index));
  }
}
