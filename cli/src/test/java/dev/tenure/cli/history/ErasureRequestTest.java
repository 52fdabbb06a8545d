package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.node.probe.BucketMarkers;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.FormatVersion;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** No copy of an object repeats a deletion or a purge that was requested during its run. */
class ErasureRequestTest extends MessageFixtureTest {
  private static final ObjectId OTHER = new ObjectId("board", "other");
  private static final Operation DELETION =
      new Operation.SystemPut(LifecycleMarks.DELETED, new byte[0]);
  private static final Operation PURGE = SystemKeys.putNumber(LifecycleMarks.PURGE, 2);

  @BeforeEach
  void createObjects() {
    createClusterWithFormat(FormatVersion.ERASURE_LIMIT);
    appendRecord(OTHER, 1, WRITE);
    appendRecord(LARGE, 1, WRITE);
    checkSuccess(runBackup());
    appendRecord(LARGE, 2, WRITE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void omitsARequestFromAfterTheStart(boolean isDeletion) {
    appendRecord(LARGE, LATER_MILLIS, isDeletion ? DELETION : PURGE);

    checkSuccess(runBackup());

    assertThat(List.of(exportSequence("backup"), exportSequence("test"))).containsOnly(2L);
    assertThat(run("export").output()).contains("\"2.2\"").doesNotContain("\"3.3\"");
  }

  @Test
  void omitsAPurgeWhoseRequestHasAnIdempotencyKey() {
    appendRecord(LARGE, LATER_MILLIS, PURGE, new Operation.IdempotentRequest("key", new byte[0]));

    checkSuccess(runBackup());

    assertThat(exportSequence("backup")).isEqualTo(2);
  }

  /** The owner has not marked the request as late. */
  @Test
  @ExpectedFailure(message = "before the deletion] expected: 2L but was: 4L")
  void omitsADeletionFromAfterTheStartTogetherWithItsMessage() {
    deliverMessage(LARGE, LATER_MILLIS, OTHER, LATER_MILLIS);
    appendRecord(LARGE, LATER_MILLIS, DELETION);

    checkSuccess(runBackup());

    assertThat(exportSequence("backup")).as("the sequence before the deletion").isEqualTo(2);
  }

  @Test
  void keepsARequestFromBeforeTheStart() {
    appendRecord(LARGE, 3, DELETION);

    checkSuccess(runBackup());
    checkSuccess(runRestore("restored"));

    assertThat(exportSequence("restored")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void omitsNoWriteAndNoMessageBecauseOfAStamp(boolean isDeletion) {
    if (isDeletion) {
      sendMessage(LARGE, OTHER, 3);
      appendRecord(LARGE, LATER_MILLIS, DELETION);
    } else {
      appendRecord(LARGE, LATER_MILLIS, PURGE);
      appendRecord(LARGE, LATER_MILLIS, WRITE);
    }

    checkSuccess(runBackup());

    assertThat(exportSequence("backup")).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoresAGenerationThatHasARequestFromAfterItsStart(boolean isDeletion) {
    appendRecord(LARGE, 5000, isDeletion ? DELETION : PURGE);
    checkSuccess(runBackup());
    setLatestGenerationTime(4000);
    deleteObject(LARGE_KEY);

    checkSuccess(runRestore("restored"));
    checkSuccess(runRestore("test", "board/large"));

    assertThat(List.of(exportSequence("restored"), exportSequence("test"))).containsOnly(2L);
  }

  @Test
  void recoversTheStateBeforeADeletionFromTheLatestGeneration() {
    sendMessage(LARGE, OTHER, 3);
    appendRecord(LARGE, 4, DELETION);
    checkSuccess(runBackup());
    deleteObject(LARGE_KEY);

    Result result = runRestore("test", "board/large");

    checkSuccess(result);
    assertThat(result.parseJson().at("/recovered/0/generation").asLong()).isEqualTo(2);
    assertThat(exportSequence("test")).isEqualTo(3);
  }

  @Test
  void namesTheGenerationsThatARecoverySkips() {
    deleteObject(LARGE_KEY);
    checkSuccess(runBackup());

    Result result = runRestore("test", "board/large");

    checkSuccess(result);
    assertThat(result.errorOutput())
        .contains("board/large is deleted or empty in the later generations [2]");
    assertThat(result.parseJson().at("/recovered/0/skippedGenerations")).hasToString("[2]");
  }

  private long exportSequence(String bucketPrefix) {
    Result result = runOnPrefix(bucketPrefix, "export", "board/large");
    checkSuccess(result);
    return Position.parse(result.parseJson().required("position").asString()).sequence();
  }

  private void setLatestGenerationTime(long timeMillis) {
    try (BucketSession backup = openSession("backup")) {
      Bucket.Found stored = backup.readKey(BucketMarkers.BACKUP_KEY).orElseThrow();
      JsonNode descriptor = Json.MAPPER.readTree(stored.body()).required("value");
      ((ObjectNode) descriptor.at("/generations/1")).put("timeMillis", timeMillis);
      backup.writeKey(BucketMarkers.BACKUP_KEY, stored.etag(), Json.encode(descriptor));
    }
  }
}
