package dev.tenure.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.Extent;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.RecordBuffer;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.emulator.Emulator;
import dev.tenure.node.s3.S3Config;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryStagingTest {
  private static final int RECORD_COUNT = 70;

  @Test
  void stagesATailThatExceedsTheLimitOfAChunk(@TempDir Path directory) throws IOException {
    var buffer = new RecordBuffer(Mark.START, HistoryConfig.createDefault().chunkBytes());
    List<Operation> operations = List.of(new Operation.Put("key", new byte[1 << 20]));
    for (int sequence = 1; sequence <= RECORD_COUNT; sequence++) {
      var record = new WriteRecord(new Position(1, sequence), 1, "user", 1, operations);
      buffer.add(record, record.encode());
    }
    var id = new ObjectId("board", "large");
    var history = new History(ObjectKey.of(id), Manifest.EMPTY, buffer.getRuns());
    var object =
        new StoredObject(
            new StoredHead(Head.ABSENT.withNewEpoch(id, null, 1), ""), history, Extent.CLOSED);
    Position last = history.getLast().position();

    try (var emulator =
            Emulator.startWithDirectory(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), directory);
        var session =
            BucketSession.openPossiblyEmpty(
                S3Config.createWithKey(
                    "s3://tenure/test", emulator.getEndpoint(), "test", "test"))) {
      var staging = new HistoryStaging(session);

      ObjectState state =
          staging.runWithHead(
              object,
              last,
              head ->
                  staging
                      .getSession()
                      .readLatestState(new History(history.objectKey(), head.manifest())));

      assertThat(state.getPosition()).isEqualTo(last);
    }
  }
}
