package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What {@code verify} finds in a prefix that nothing marks as a copy, such as a store's replica.
 */
class StaleHeadTest extends BackupFixtureTest {
  @Test
  void findsAHeadThatIsOlderThanItsBlobs() throws IOException, InterruptedException {
    createCluster();
    String headKey = HistoryKeys.getHeadKey(LARGE_KEY);
    try (BucketSession session = openSession("test")) {
      byte[] earlierHead = session.readKey(headKey).orElseThrow().body();
      appendValue("second");
      appendValue("third");
      checkSuccess(run("verify"));

      putObject(headKey, earlierHead);
    }

    checkFailure(run("verify"), "is older than history/");
  }

  @Test
  void findsHeadsThatLackTheRecordsOfALog() throws IOException {
    createCluster();
    var absentKey = ObjectKey.of(new ObjectId("board", "absent"));
    try (BucketSession session = openSession("test")) {
      Position last = session.readHead(LARGE_KEY).head().getLastPosition();
      writeLog(session, LARGE_KEY, last);
      checkSuccess(run("verify", "--allow-incomplete"));

      writeLog(session, LARGE_KEY, new Position(last.epoch() + 1, last.sequence() + 1));
      writeLog(session, absentKey, new Position(1, 1));
    }

    Result result = run("verify", "--allow-incomplete");
    checkFailure(result, LARGE_KEY + ": is out of date: log ");
    checkFailure(result, absentKey + ": is missing, but log ");
  }

  @Test
  void findsTheMissingHeadOfAnImportedObject(@TempDir Path inputDirectory) throws IOException {
    createCluster();
    Path file =
        Files.writeString(
            inputDirectory.resolve("import.jsonl"),
            "{\"type\": \"board\", \"name\": \"small\", \"entries\": [{\"key\": \"a\", \"text\": \"1\"}]}");
    checkSuccess(run("import", file.toString()));
    String headKey = HistoryKeys.getHeadKey(ObjectKey.of(new ObjectId("board", "small")));
    try (BucketSession session = openSession("test")) {
      session.deleteKey(headKey);
    }

    checkFailure(run("verify"), headKey + " is missing");
  }

  @Test
  void saysThatItHasNotCheckedCompleteness() throws IOException {
    createCluster();

    Result result = run("verify", "--json");

    checkSuccess(result);
    assertThat(result.parseJson().required("comparedWithOriginal").asBoolean()).isFalse();
    assertThat(result.errorOutput())
        .contains("Not checked: whether this prefix has every confirmed write");
  }
}
