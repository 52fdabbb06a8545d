package dev.tenure.cli.backup;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ObjectScan;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;

/** Runs a {@link RecoveryBatch} on sessions whose requests a test intercepts. */
public final class RecoveryRunner {
  private RecoveryRunner() {}

  /** Returns the names of the objects with errors. */
  public static List<String> recoverObjects(
      BucketSession backup, BucketSession target, List<ObjectId> ids) {
    var scan = new ObjectScan(backup, new PrintWriter(Writer.nullWriter()));
    var batch = new RecoveryBatch(target, scan, Replacement.NONE, null);
    batch.selectSources(backup, BackupDescriptor.readCompleted(backup), null, ids);
    batch.recoverObjects(new byte[0], new PrintWriter(Writer.nullWriter()));
    return scan.getErrors().stream().map(ObjectScan.ObjectError::object).toList();
  }
}
