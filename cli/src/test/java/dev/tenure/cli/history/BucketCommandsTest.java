package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StoredOutcome;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Runs the commands that need no node against an emulator in this process. */
class BucketCommandsTest extends EmulatedBucketTest {
  @Test
  void exportsWhatItImportedDespiteBucketFaults() throws IOException {
    Path file = writeBoards("boards.jsonl", 40, "v");
    Files.writeString(file, createLine("large", "x".repeat(3 << 20)), StandardOpenOption.APPEND);
    emulator.setFaults("{\"spurious409Rate\": 0.2, \"spurious412Rate\": 0.2, \"seed\": 1}");

    assertThat(run("import", "--json", file.toString()).parseJson().path("created").asInt())
        .isEqualTo(41);

    assertThat(run("verify", "--json").parseJson().path("verifiedObjects").asInt()).isEqualTo(41);
    assertThat(run("list", "--json", "--prefix", "board/b1").parseJson()).hasSize(11);
    Path exported = directory.resolve("exported.jsonl");
    assertThat(run("export", "--output", exported.toString()).exitCode()).isZero();
    assertThat(
            run("import", "--json", exported.toString())
                .parseJson()
                .path("alreadyImported")
                .asInt())
        .isEqualTo(41);
    assertThat(run("export", "--output", exported.toString()).errorOutput())
        .contains("exists already");
  }

  @Test
  void indexesAnImportedAlarmAndContinuesTheExportedSequenceInAHigherEpoch() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("alarm.jsonl"),
            """
            {"type": "board", "name": "a", "position": "7000000000000000.90", "entries": [],
             "alarms": [{"name": "expire", "time": "2999-01-01T01:00:00+01:00"}]}
            {"type": "board", "name": "b", "entries": []}
            """);

    assertThat(run("import", file.toString()).exitCode()).isZero();

    assertThat(listKeys(WakeUpEntry.PREFIX).map(WakeUpEntry::parseKey))
        .containsExactly(
            Optional.of(
                new WakeUpEntry(
                    ObjectKey.of(new ObjectId("board", "a")),
                    Instant.parse("2999-01-01T00:00:00Z").toEpochMilli())));
    assertThat(run("export", "board/a").output())
        .contains("\"position\":\"7000000000000001.91\"", "2999-01-01T00:00:00Z");
    assertThat(
            run("history", "board/a", "--after", "0.0", "--json")
                .parseJson()
                .findValuesAsString("position"))
        .containsExactly("7000000000000001.91");
    assertThat(run("inspect", "board/a", "--at", "0.0").output()).contains("at 0.0: 0 keys");
    assertThat(run("export", "--at", "2020-01-01T00:00:00Z")).isEqualTo(new Result(0, "", ""));
    assertThat(run("import", file.toString()).output()).contains("2 already imported");
    assertThat(run("verify").output()).contains("2 objects verified, with 2 writes");
    assertThat(listKeys(HistoryKeys.BLOB_PREFIX)).isEmpty();
  }

  @Test
  void reportsHistoryWhoseHeadIsMissing() throws IOException, InterruptedException {
    run("import", writeBoards("boards.jsonl", 20, "v").toString());
    emulator.setFaults("{\"maxListKeys\": 3}");
    for (String name : List.of("b1", "b2", "b3", "b4", "headless")) {
      putBlob(name, 1);
    }
    putBlob("interrupted-import", 0);

    Result result = run("verify", "--json");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.parseJson().path("errors").findValuesAsString("object"))
        .containsExactly(HistoryKeys.getHeadKey(ObjectKey.of(new ObjectId("board", "headless"))));
  }

  @Test
  void resumesAnImportAndNeverOverwrites() throws IOException {
    run("import", writeBoards("part.jsonl", 5, "v").toString());

    JsonNode resumed =
        run("import", "--json", writeBoards("all.jsonl", 12, "v").toString()).parseJson();
    Result conflicting = run("import", writeBoards("other.jsonl", 1, "changed").toString());

    assertThat(resumed.path("alreadyImported").asInt()).isEqualTo(5);
    assertThat(resumed.path("created").asInt()).isEqualTo(7);
    assertThat(conflicting.exitCode()).isEqualTo(1);
    assertThat(conflicting.errorOutput()).contains("board/b0: exists with other content");
    assertThat(run("inspect", "board/b0").output())
        .containsPattern("shape/a  [(][0-9]+[.]1, 2 bytes[)]  v0");
  }

  @Test
  void importsNothingFromAFileWithAnErrorAtItsEnd() throws IOException {
    Path file = writeBoards("boards.jsonl", 3, "v");
    Files.writeString(file, createLine("b1", "again"), StandardOpenOption.APPEND);

    assertThat(run("import", file.toString()).errorOutput())
        .contains("line 4: object board/b1 occurs twice");

    Result verified = run("verify");
    assertThat(verified.exitCode()).isEqualTo(1);
    assertThat(verified.errorOutput()).contains("holds no cluster and no objects");
  }

  @Test
  void printsControlCharactersInNamesAsEscapes() throws IOException {
    run(
        "import",
        Files.writeString(directory.resolve("names.jsonl"), createLine("a\\nb\\u001b[2J", "v"))
            .toString());

    assertThat(run("list").output()).containsOnlyOnce("\n").doesNotContain("\033");
    assertThat(run("list", "--json").parseJson().path(0).path("name").asString())
        .isEqualTo("a\nb\033[2J");
  }

  @Test
  void reportsMissingObjectsAndBadArguments() throws IOException {
    run("import", writeBoards("boards.jsonl", 1, "v").toString());

    assertThat(run("losses", "--json").output()).isEqualToIgnoringNewLines("[]");
    assertThat(run("verify", "board/absent").exitCode()).isEqualTo(1);
    assertThat(run("history", "board/absent").errorOutput()).contains("does not exist");
    assertThat(run("inspect", "board/b0", "--at", "2.1").errorOutput())
        .contains("not in the history");
    assertThat(run("inspect", "board/b0", "--at", "2027-01-31T09:00").errorOutput())
        .contains("a time with a zone");
    assertThat(run("inspect", "no-slash").exitCode()).isEqualTo(2);
    assertThat(run("status", "--object", "no-slash").exitCode()).isEqualTo(2);
  }

  @Test
  void listsSalvagedWritesThatNoObjectHasApplied() throws IOException, InterruptedException {
    run("import", writeBoards("boards.jsonl", 1, "v").toString());
    String imported =
        run("history", "board/b0", "--json").parseJson().findValue("position").asString();
    var position = new Position(Position.parse(imported).epoch(), 2);
    putSalvagedWrite(position);

    assertThat(run("salvage").output())
        .startsWith("KEPT    board/b0  " + position)
        .contains("delete shape/a");
    assertThat(run("salvage", "board/other", "--json").parseJson()).isEmpty();
  }

  @Test
  void verifyReportsADamagedSalvageSegment() throws IOException, InterruptedException {
    run("import", writeBoards("boards.jsonl", 1, "v").toString());
    String key = "losses/" + new UUID(1, 1) + "/salvage-7-8";
    putObject(key, new byte[16]);

    assertThat(run("verify", "--json").parseJson().path("errors").toString()).contains(key);
  }

  @Test
  void collectsTheUploadsOfALostRaceAndNothingElse() throws IOException, InterruptedException {
    Path file =
        Files.writeString(
            directory.resolve("large.jsonl"), createLine("large", "x".repeat(1 << 20)));
    run("import", file.toString());
    putBlob("large", 0);

    JsonNode report = run("collect", "--json", "--retention", "1h").parseJson();

    assertThat(report.path("deletedBytes").asInt()).isEqualTo(5);
    assertThat(run("verify").exitCode()).isZero();
  }

  /** An image of the object would otherwise differ from the replay of its history. */
  @Test
  void retentionKeepsStoredAnswers() {
    var id = new ObjectId("board", "answered");
    var request = new Operation.IdempotentRequest("key", new byte[] {1, 2, 3, 4, 5});
    try (BucketSession session = openSession("test")) {
      appendRecords(
          session,
          id,
          List.of(new WriteRecord(new Position(1, 1), 1, "user", 1, List.of(request))));

      assertThat(run("collect", "--retention", "1s").exitCode()).isZero();

      StoredObject object = session.readExisting(id, Function.identity());
      assertThat(object.head().manifest().getStart().sequence()).isOne();
      assertThat(session.readState(object, null).getIdempotentResponse("user", "key"))
          .extracting(StoredOutcome::bytes)
          .isEqualTo(request.response());
    }
  }

  @Test
  void listsSalvagedWritesOfALostHeadThatAnImportHasReplaced()
      throws IOException, InterruptedException {
    var position = new Position(System.currentTimeMillis() - 60_000, 2);
    putSalvagedWrite(position);
    assertThat(run("import", writeBoards("boards.jsonl", 1, "v").toString()).exitCode()).isZero();

    assertThat(run("salvage").output())
        .as("the salvaged writes")
        .startsWith("KEPT    board/b0  " + position);
  }

  private void putSalvagedWrite(Position position) throws IOException, InterruptedException {
    var lost = new WriteRecord(position, 0, "user", 1, List.of(new Operation.Delete("shape/a")));
    var batch = new ByteWriter();
    LogEntry.writeRecord(batch, ObjectKey.of(new ObjectId("board", "b0")), lost.encode());
    var entries = new EntryRun(7, List.of(new LogEntry(batch.getBuffer(), 0, batch.size())));
    var incarnation = new IncarnationId(new UUID(1, 1));
    putObject(
        "losses/" + incarnation + "/salvage-7-8",
        new Segment(incarnation, 0, Segment.Kind.DATA, entries).encode());
  }

  private void putBlob(String boardName, int baseRevision)
      throws IOException, InterruptedException {
    String prefix = HistoryKeys.getBlobPrefix(ObjectKey.of(new ObjectId("board", boardName)));
    putObject(prefix + "%016x-%016x.chunk".formatted(baseRevision, 1), new byte[5]);
  }
}
