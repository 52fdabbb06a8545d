package dev.tenure.cli.scan;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.CreationBatch;
import dev.tenure.core.storage.maintenance.HeadInstaller;
import java.io.PrintWriter;
import java.util.Collection;

/** One run of {@code import} or {@code restore-backup OBJECT} in its batch. Thread: any. */
public record CreationRun(BucketSession session, CreationBatch batch) {
  /** See {@link CreationBatch#openBatch}. */
  public static CreationRun start(
      BucketSession session, String command, byte[] sourceDigest, boolean hasPendingWork) {
    session.requireCluster();
    HeadInstaller installer = session.createInstaller(session.readClusterIdentity().orElseThrow());

    return new CreationRun(
        session,
        session.read(
            callback ->
                CreationBatch.openBatch(
                    installer, command, sourceDigest, hasPendingWork, callback)));
  }

  /** The entries follow the commit, because refused ones would fill the nodes' wake-up queues. */
  public void commitAndWake(Collection<WakeUpEntry> entries) {
    session.read(batch::commit);
    Workers.runAll(entries, entry -> WakeUps.writeEntry(session, entry));
  }

  /** Finishes the batch after a complete run, and otherwise tells what it leaves behind. */
  public void endRun(boolean isComplete, PrintWriter errorOutput) {
    if (isComplete) {
      session.read(batch::finish);
    } else {
      session
          .read(batch::findIfUncommitted)
          .ifPresent(uncommitted -> errorOutput.println(uncommitted.describeState()));
    }
  }
}
