package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.Main;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commands run in a process whose heap is smaller than a node's log. */
class LargeLogTest extends MessageFixtureTest {
  private static final int SEGMENT_COUNT = 200;
  private static final int OBJECT_COUNT = 100;

  @Test
  void needsNoHeapForTheLog() throws IOException, InterruptedException {
    createClusterWithFormat(FormatVersion.ERASURE_LIMIT);
    appendRecord(LARGE, 1, WRITE);
    claimObject(
        LARGE,
        100,
        new Lease.Closure(SEGMENT_COUNT, SEGMENT_COUNT, SEGMENT_COUNT, Verdict.COMPLETE));
    try (BucketSession session = openSession("test")) {
      IncarnationId log = session.readHead(LARGE_KEY).head().owner();
      for (int slot = 1; slot < SEGMENT_COUNT; slot++) {
        var record =
            new WriteRecord(
                new Position(100, slot),
                1,
                "user",
                1,
                List.of(new Operation.Put("key", new byte[1_000_000])));
        var entry = new ByteWriter();
        LogEntry.writeRecord(
            entry,
            ObjectKey.of(new ObjectId("board", "other" + slot % OBJECT_COUNT)),
            record.encode());
        var run = new EntryRun(slot, List.of(new LogEntry(entry.getBuffer(), 0, entry.size())));
        session.writeKey(
            Segment.getKey(log, slot),
            null,
            new Segment(log, slot, Segment.Kind.DATA, run).encode());
      }
    }

    runWithSmallHeap("inspect", "board/large");
    runWithSmallHeap("import", writeBoards("boards.jsonl", 1, "v").toString());
    runWithSmallHeap("export");
  }

  private void runWithSmallHeap(String... arguments) throws IOException, InterruptedException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+ExitOnOutOfMemoryError",
                "-Daws.disableEc2Metadata=true",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    command.addAll(listBucketArguments("test"));
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
  }
}
