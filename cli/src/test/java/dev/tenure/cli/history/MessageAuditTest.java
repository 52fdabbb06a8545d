package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HistoryKeys;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code verify} concludes from the two ends of a message. */
class MessageAuditTest extends MessageFixtureTest {
  private static final ObjectId SENDER = new ObjectId("board", "sender");
  private static final ObjectId TARGET = new ObjectId("board", "target");

  @BeforeEach
  void createObjects() {
    createClusterWithFormat(3);
    appendRecord(SENDER, 1, WRITE);
    appendRecord(TARGET, 1, WRITE);
  }

  @ParameterizedTest
  @CsvSource({"board/sender, has not sent", "board/target, has not applied"})
  void findsAHeadThatIsOlderThanAMessage(String name, String expectedMessage)
      throws IOException, InterruptedException {
    String headKey = HistoryKeys.getHeadKey(ObjectKey.of(ObjectId.parse(name)));
    try (BucketSession session = openSession("test")) {
      byte[] earlierHead = session.readKey(headKey).orElseThrow().body();
      deliverMessage(SENDER, 2, TARGET, 2);
      checkSuccess(run("verify"));

      putObject(headKey, earlierHead);
    }

    checkFailure(run("verify"), name + ": is missing or out of date: it " + expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"200, 0", "201, 1"})
  void acceptsOnlyTheUnreadSendOfAnHeir(long sendEpoch, int expectedExitCode) {
    claimObject(SENDER, 100, new Lease.Closure(1, 1, 1, Verdict.COMPLETE));
    try (BucketSession session = openSession("test")) {
      IncarnationId heir = writeLog(session, ObjectKey.of(TARGET), new Position(1, 1));
      String key = Lease.getKey(session.readHead(ObjectKey.of(SENDER)).head().owner());
      Bucket.Found stored = session.readKey(key).orElseThrow();
      Lease closed = Lease.decode(key, stored.body());
      var succession =
          new Succession(200, List.of(new Succession.Heir(heir, new UUID(1, 2), false)));
      session.writeKey(
          key,
          stored.etag(),
          closed
              .transitionTo(closed.state(), closed.writerId(), closed.closure(), succession)
              .encode());
    }
    applyMessage(
        SENDER,
        new OutboxEntry.Delivery(
            1, TARGET, CLUSTER_ID, new Position(sendEpoch, 1), new byte[0], false),
        2);

    Result result = run("verify", "--allow-incomplete");
    assertThat(result.exitCode()).as(result.errorOutput()).isEqualTo(expectedExitCode);
  }

  @Test
  void warnsOfATargetThatHasContinuedAfterTheLossOfItsHead() {
    deliverMessage(SENDER, 2, TARGET, 2);
    deleteKey("test", HistoryKeys.getHeadKey(ObjectKey.of(TARGET)));
    checkFailure(run("verify"), "has not applied");

    // The third record has epoch 3, which follows the delivery at time 2.
    IntStream.range(0, 3).forEach(_ -> appendRecord(TARGET, 3, WRITE));

    Result result = run("verify");
    checkSuccess(result);
    assertThat(result.errorOutput()).contains("warning: board/target has continued after a loss");
  }

  @ParameterizedTest
  @ValueSource(strings = {"board/sender", "board/target"})
  void acceptsAnEndThatWasDeletedOrRecovered(String name) {
    checkSuccess(runBackup());
    deliverMessage(SENDER, 2, TARGET, 2);

    eraseObject(ObjectId.parse(name), "delete");
    checkSuccess(run("verify"));
    enableFormat5();
    checkSuccess(runRestore("test", name));
    checkSuccess(run("verify"));
  }
}
