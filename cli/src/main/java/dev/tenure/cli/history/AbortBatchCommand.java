package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.CreationMark;
import dev.tenure.core.storage.history.Head;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.s3.BucketOptions;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Ends a staged batch that nobody will resume, and lists the objects that it has left (R21). */
@Command(
    name = "abort-batch",
    description =
        "Give up an unfinished import or restore-backup, and list its objects. They stay unavailable until they are created again, or deleted with --force.")
public final class AbortBatchCommand implements Callable<Integer> {
  private record Report(
      UUID batch, List<String> unavailableObjects, List<ObjectScan.ObjectError> errors) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @Parameters(paramLabel = "ID", description = "A batch that 'tenure status' names.")
  private UUID id = new UUID(0, 0);

  @Override
  public Integer call() {
    try (var session = BucketSession.open(bucket)) {
      session.checkWritable();
      var batches = new BatchStore(session.getStore());
      BatchRecord batch = session.read(callback -> batches.abortBatch(id, callback));
      if (batch.state().isCommitted()) {
        throw new OperatorException(
            "a committed batch cannot be aborted, because its objects may have run: "
                + batch.describeState());
      }
      var names = new ConcurrentSkipListSet<String>();
      var scan = new ObjectScan(session, output.getErr());
      scan.visit(
          List.of(),
          "list",
          key -> {
            Head head = session.readHead(key).head();
            CreationMark mark = head.creation();
            if (mark != null && mark.batchId().equals(id) && mark.isUnclaimedIn(head)) {
              names.add(String.valueOf(head.id()));
            }
          });
      output.print(
          new Report(id, List.copyOf(names), scan.getErrors()),
          Stream.concat(names.stream(), Stream.of(batch.describeState())).toArray(String[]::new));
      return scan.getExitCode();
    }
  }
}
