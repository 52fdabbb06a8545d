package dev.tenure.core.session.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.session.output.OutputStage.Urgency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputStageTest {
  private static final int SENDS_PER_ITERATION =
      OutputStage.ITERATION_COST_BYTES / OutputStage.SEND_COST_BYTES;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final OutputStage stage = new OutputStage(scheduler);
  private final List<Sender> runs = new ArrayList<>();

  /** Each run costs one send. */
  private final class Sender implements OutputStage.Producer {
    final OutputStage.Handle handle;
    Urgency nextUrgency = Urgency.NONE;
    boolean isPending;

    Sender(Object ownerKey) {
      handle = stage.addProducer(ownerKey, this);
    }

    @Override
    public int produceOutput() {
      runs.add(this);
      isPending = false;
      handle.requestRun(nextUrgency);
      return OutputStage.SEND_COST_BYTES;
    }
  }

  @Test
  void runsABoundedNumberOfProducersInAnIterationAndEachOnce() {
    List<Sender> crowd = requestRuns("crowd", 1000, Urgency.NEXT_FRAME);
    assertThat(runs).isEmpty();

    scheduler.runIteration();
    assertThat(runs).hasSize(SENDS_PER_ITERATION);

    scheduler.runFor(Duration.ofMillis(10));
    assertThat(runs).isEqualTo(crowd);
    assertThat(scheduler.isIdle()).isTrue();
  }

  @Test
  void runsAnAnswerFirstAndASmallObjectWithoutWaitingForACrowd() {
    List<Sender> crowd = requestRuns("crowd", 1000, Urgency.BULK);
    Sender other = requestRuns("other", 1, Urgency.BULK).getFirst();
    crowd.getLast().handle.requestRun(Urgency.ANSWER);

    scheduler.runIteration();
    assertThat(runs).startsWith(crowd.getLast()).contains(other);

    scheduler.runFor(Duration.ofMillis(10));
    assertThat(runs).hasSize(1001).doesNotHaveDuplicates();
  }

  @Test
  void sharesEndlessOutputEquallyBetweenObjectsAndStarvesNoUrgency() {
    List<Sender> crowd = requestRuns("crowd", 100, Urgency.BULK);
    Sender download = requestRuns("download", 1, Urgency.BULK).getFirst();
    Sender writer = requestRuns("writer", 1, Urgency.ANSWER).getFirst();
    crowd.forEach(sender -> sender.nextUrgency = Urgency.BULK);
    download.nextUrgency = Urgency.BULK;
    writer.nextUrgency = Urgency.ANSWER;

    IntStream.range(0, 100).forEach(_ -> scheduler.runIteration());

    assertThat(runs).filteredOn(writer::equals).hasSize(100 * SENDS_PER_ITERATION);
    assertThat(runs).filteredOn(download::equals).hasSize(50 * SENDS_PER_ITERATION);
    assertThat(runs).filteredOn(crowd.getLast()::equals).hasSize(SENDS_PER_ITERATION / 2);
  }

  @ParameterizedTest
  @CsvSource({"NEXT_FRAME, 0, 60", "EPHEMERAL, 0, 25", "NEXT_FRAME, 21, 24", "NEXT_FRAME, 900, 5"})
  void stretchesFramesToTwiceTheStandingCommitDelay(
      Urgency urgency, int delayMillis, int expectedRunCount) {
    requestRuns("object", 1, urgency).getFirst().nextUrgency = urgency;
    countRunsInASecond(delayMillis, delayMillis);

    assertThat(countRunsInASecond(delayMillis, delayMillis))
        .isBetween(expectedRunCount - 1, expectedRunCount + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "NEXT_FRAME, 0.7, 40, 60",
    "NEXT_FRAME, 0.775, 40, 37",
    "NEXT_FRAME, 1, 40, 26",
    "NEXT_FRAME, 1, 2, 43",
    "NEXT_FRAME, 1, 1, 60",
    "EPHEMERAL, 0.25, 40, 25",
    "EPHEMERAL, 0.55, 40, 10",
    "EPHEMERAL, 1, 40, 5",
    "EPHEMERAL, 1, 2, 15"
  })
  void stretchesFramesWithCpuUtilizationAndSocketCount(
      Urgency urgency, double utilization, int socketCount, int expectedRunCount) {
    stage.getPacer().setCpuUtilization(utilization);
    requestRuns("object", socketCount - 1, Urgency.NONE);
    requestRuns("object", 1, urgency).getFirst().nextUrgency = urgency;
    assertThat(countRunsInASecond(1, 1)).isBetween(expectedRunCount - 1, expectedRunCount + 1);
  }

  @ParameterizedTest
  @CsvSource({"ANSWER", "NEXT_FRAME"})
  void sendsAHeldEphemeralFrameWithOtherOutputAtOnce(Urgency otherUrgency) {
    stage.getPacer().setCpuUtilization(1);
    Sender sender = requestRuns("object", 40, Urgency.EPHEMERAL).getFirst();
    scheduler.runFor(Duration.ofMillis(100));
    assertThat(runs).isEmpty();
    sender.handle.requestRun(otherUrgency);
    scheduler.runIteration();
    assertThat(runs).containsExactly(sender);
    scheduler.runFor(Duration.ofMillis(101));
    assertThat(runs).hasSize(40).doesNotHaveDuplicates();
  }

  @Test
  void keepsShortFramesWhileAnyCommitIsFastAndAfterCommitsEnd() {
    requestRuns("object", 1, Urgency.NEXT_FRAME).getFirst().nextUrgency = Urgency.NEXT_FRAME;
    assertThat(countRunsInASecond(1, 900)).isBetween(59, 61);

    assertThat(countRunsInASecond(900, 900)).isLessThan(20);
    scheduler.runFor(Duration.ofMillis(500));
    runs.clear();
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(runs).hasSizeBetween(59, 61);
  }

  @Test
  void losesNoRequestAndRunsNoClosedOrFlushedProducer() {
    var random = new Random(1);
    var senders = new ArrayList<>(Stream.generate(() -> new Sender(0)).limit(50).toList());
    for (int round = 0; round < 100; round++) {
      for (int step = 0; step < 300; step++) {
        int index = random.nextInt(senders.size());
        Sender sender = senders.get(index);
        switch (random.nextInt(8)) {
          case 0 -> {
            sender.handle.close();
            sender.handle.requestRun(Urgency.ANSWER);
            senders.set(index, new Sender(random.nextInt(5)));
          }
          case 1 -> {
            sender.handle.markFlushed();
            sender.isPending = false;
          }
          case 2 -> {
            List<Sender> pending = senders.stream().filter(other -> other.isPending).toList();
            runs.clear();
            scheduler.runFor(Duration.ofNanos(random.nextInt(3_000_000)));
            assertThat(runs).isSubsetOf(pending).doesNotHaveDuplicates();
          }
          default -> {
            sender.handle.requestRun(
                List.of(Urgency.values()).get(random.nextInt(1, Urgency.values().length)));
            sender.isPending = true;
          }
        }
      }
      scheduler.runFor(Duration.ofMillis(41));
      assertThat(senders).noneMatch(sender -> sender.isPending);
      assertThat(scheduler.isIdle()).isTrue();
    }
  }

  private List<Sender> requestRuns(Object ownerKey, int count, Urgency urgency) {
    List<Sender> senders = Stream.generate(() -> new Sender(ownerKey)).limit(count).toList();
    senders.forEach(sender -> sender.handle.requestRun(urgency));
    return senders;
  }

  /** The commits' delays alternate between {@code firstMillis} and {@code secondMillis}. */
  private int countRunsInASecond(int firstMillis, int secondMillis) {
    runs.clear();
    for (int index = 0; index < 100; index++) {
      Duration delay = Duration.ofMillis(index % 2 == 0 ? firstMillis : secondMillis);
      stage.getPacer().recordCommitDelay(delay.toNanos(), scheduler.getMonotonicNanos());
      scheduler.runFor(Duration.ofMillis(10));
    }
    return runs.size();
  }
}
