package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LossReport;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the commands show a damaged object, and end that state. */
class RepairCommandTest extends BackupFixtureTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(LARGE_KEY);
  private static final String ADVICE = "tenure repair board/large";

  @BeforeEach
  void createObject() throws IOException {
    createCluster();
    appendValue("second");
    storeCurrentWitness();
  }

  @Test
  void namesADamagedObjectUntilItIsRepaired() {
    String history = readHistory("test", "board/large");
    deleteKey("test", HEAD_KEY);
    try (BucketSession session = openSession("test")) {
      var report = new LossReport(LARGE_KEY.toString(), Position.START, Position.START, 1);
      session.runOperation(onDone -> report.store(session.getBucketClient(), onDone));
    }
    assertThat(run("status").output()).contains(ADVICE);
    checkFailure(run("verify"), ADVICE);
    checkFailure(run("verify", "board/large"), ADVICE);

    Result result = run("repair", "--all", "--json");

    checkSuccess(result);
    assertThat(result.parseJson().required("objects")).hasSize(1);
    assertThat(result.parseJson().at("/objects/0/outcome").asString()).isEqualTo("REPAIRED");
    assertThat(readHistory("test", "board/large")).isEqualTo(history);
    assertThat(run("status").output()).doesNotContain(ADVICE);
    checkSuccess(run("verify"));
    assertThat(run("repair", "board/large").output()).contains("not damaged");
  }

  @Test
  void needsTheNameAndAnAcceptedLossWithoutTheWitness() {
    deleteKey("test", HEAD_KEY);
    deleteKey("test", HeadWitness.PREFIX + LARGE_KEY);

    checkFailure(run("repair", "--all", "--accept-loss"), "no longer has its name");
    checkFailure(run("repair", "board/large"), "--accept-loss");
    checkSuccess(run("repair", "board/large", "--accept-loss"));

    checkSuccess(run("verify"));
  }

  @Test
  void collectsNothingOfARolledBackHead() throws IOException, InterruptedException {
    try (BucketSession session = openSession("test")) {
      byte[] earlierHead = session.readKey(HEAD_KEY).orElseThrow().body();
      appendValue("third");
      storeCurrentWitness();
      byte[] latestHead = session.readKey(HEAD_KEY).orElseThrow().body();
      putObject(HEAD_KEY, earlierHead);

      checkFailure(run("collect", "--retention", "1d"), ADVICE);

      putObject(HEAD_KEY, latestHead);
    }
    checkSuccess(run("verify"));
  }

  @Test
  void repairsAHeadThatIsRolledBackToBeforeARetention() throws IOException, InterruptedException {
    String entries = run("export", "board/large").parseJson().required("entries").toString();
    try (BucketSession session = openSession("test")) {
      byte[] earlierHead = session.readKey(HEAD_KEY).orElseThrow().body();
      checkSuccess(run("collect", "--retention", "1d"));
      putObject(HEAD_KEY, earlierHead);
    }

    checkFailure(run("collect"), ADVICE);

    checkSuccess(run("repair", "board/large"));
    assertThat(run("export", "board/large").parseJson().required("entries")).hasToString(entries);
  }

  @Test
  void collectReplacesALostWitnessWithOneOfTheEnabledFormat() {
    deleteKey("test", HeadWitness.PREFIX + LARGE_KEY);

    checkSuccess(run("collect", "--retention", "1d"));

    try (BucketSession session = openSession("test")) {
      assertThat(session.readWitness(LARGE_KEY))
          .isEqualTo(HeadWitness.createForCollection(session.readHead(LARGE_KEY).head()));
    }
  }

  @Test
  void rejectsAMissingOrAmbiguousSelection() {
    assertThat(run("repair").exitCode()).isEqualTo(2);
    assertThat(run("repair", "--all", "board/large").exitCode()).isEqualTo(2);
    checkFailure(run("repair", "board/unknown"), "does not exist");
  }
}
