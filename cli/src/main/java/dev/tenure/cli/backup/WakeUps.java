package dev.tenure.cli.backup;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.StateView;
import java.security.SecureRandom;

/** Makes a cluster do a restored object's pending work without a client. */
final class WakeUps {
  private static final SecureRandom RANDOM = new SecureRandom();

  private WakeUps() {}

  /** Writes an entry if {@code state} has an outbox entry, an erasure or an alarm. */
  static void writeEntry(BucketSession cluster, ObjectKey key, StateView state) {
    boolean isDue = state.scanOutbox(0).hasNext() || LifecycleMarks.hasPendingErasure(state);
    var alarms = state.scanAlarms();
    if (isDue || alarms.hasNext()) {
      var entry = new WakeUpEntry(key, isDue ? WakeUpEntry.AT_ONCE : alarms.next().timeMillis());
      cluster.runOperation(onDone -> entry.write(cluster.getBucketClient(), RANDOM, onDone));
    }
  }
}
