package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command fails for one object, another deletes itself, and the rerun has corrected input. */
class ChangedRerunTest extends MessageFixtureTest {
  private static final ObjectId JOB = new ObjectId("board", "job");
  private static final ObjectId REFUSED = new ObjectId("board", "refused");

  @BeforeEach
  void createJob() {
    createClusterWithFormat(4);
    appendRecord(JOB, 1, WRITE);
  }

  @Test
  @ExpectedFailure(message = "the objects after the rerun")
  void importOfAnEditedFileKeepsADeletion() throws IOException {
    appendRecord(REFUSED, 1, WRITE);
    Path file = directory.resolve("export.jsonl");
    checkSuccess(run("export", "--output", file.toString()));
    eraseObject(JOB, "delete");
    checkFailure(run("import", file.toString()), "board/refused: exists with other content");
    deleteCreatedJob();
    Files.writeString(file, Files.readString(file).replace("\"refused\"", "\"renamed\""));

    checkSuccess(run("import", file.toString()));

    checkJobIsDeleted();
  }

  @Test
  @ExpectedFailure(message = "the objects after the rerun")
  void recoveryFromAnotherGenerationKeepsADeletion() {
    checkSuccess(runBackup());
    appendRecord(REFUSED, 1, WRITE);
    checkSuccess(runBackup());
    eraseObject(JOB, "delete");
    eraseObject(REFUSED, "delete");
    checkFailure(recoverObjects("1"), "board/refused: has no writes");
    deleteCreatedJob();

    checkSuccess(recoverObjects("2"));

    checkJobIsDeleted();
  }

  private Result recoverObjects(String generation) {
    return runRestore("test", "board/job", "board/refused", "--generation", generation);
  }

  private void deleteCreatedJob() {
    assertThat(exportObjects()).contains("\"job\"");
    eraseObject(JOB, "delete");
  }

  private void checkJobIsDeleted() {
    assertThat(exportObjects()).as("the objects after the rerun").doesNotContain("\"job\"");
  }

  private String exportObjects() {
    Result result = run("export");
    checkSuccess(result);
    return result.output();
  }
}
