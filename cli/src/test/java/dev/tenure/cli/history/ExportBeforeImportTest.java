package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.object.model.OutboxEntry;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code export --at} selects a time before the import of a sender that is new to the cluster. */
class ExportBeforeImportTest extends MessageFixtureTest {
  private static final ObjectId SENDER = new ObjectId("board", "sender");
  private static final ObjectId TARGET = new ObjectId("board", "target");

  private OutboxEntry.Delivery message;

  @BeforeEach
  void importSender() {
    createClusterWithFormat(4);
    message = sendMessage(SENDER, TARGET, 1);
    String file = directory.resolve("export.jsonl").toString();
    checkSuccess(run("export", "--output", file));
    listKeys("")
        .filter(key -> !key.equals(ClusterIdentity.KEY))
        .forEach(key -> deleteKey("test", key));
    appendRecord(TARGET, 1, WRITE);
    enableFormat5();
    checkSuccess(run("import", file));
  }

  @Test
  void omitsASenderWhoseMessageIsPending() {
    checkEarlierExport();
  }

  @Test
  void omitsASenderWhoseMessageWasAppliedLater() {
    applyMessage(SENDER, message, LATER_MILLIS);

    checkEarlierExport();
  }

  private void checkEarlierExport() {
    Result result = run("export", "--at", Instant.now().minusSeconds(3600).toString());

    checkSuccess(result);
    assertThat(result.output()).contains("\"target\"").doesNotContain("\"sender\"");
  }
}
