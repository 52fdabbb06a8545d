package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Verdict;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A closed log with one segment, which follows the only write in its object's head. */
class LogRepairCommandTest extends BackupFixtureTest {
  @Test
  void declaresTheLossOfADamagedSegmentOnlyIfItIsAccepted()
      throws IOException, InterruptedException {
    createClusterIdentity("test");
    appendValue("first");
    IncarnationId log;
    try (BucketSession session = openSession("test")) {
      log =
          writeLog(
              session, LARGE_KEY, new Position(1, 2), new Lease.Closure(1, 1, 1, Verdict.COMPLETE));
    }
    String[] acceptingArguments = {"repair", "--log", log.toString(), "--accept-loss"};
    assertThat(run(acceptingArguments).output()).contains("not damaged");
    putObject(Segment.getKey(log, 0), new byte[16]);

    checkFailure(run("repair", "--log", log.toString()), "give --accept-loss");
    checkFailure(run("repair", "--log", new UUID(1, 1).toString()), "is missing");
    assertThat(listKeys(LossRecord.PREFIX)).isEmpty();
    checkSuccess(run(acceptingArguments));

    assertThat(run("losses").output()).contains("log " + log + " from offset 0");
    assertThat(run(acceptingArguments).output()).contains("not damaged");
  }
}
