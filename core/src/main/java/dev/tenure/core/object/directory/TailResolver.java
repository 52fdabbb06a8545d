package dev.tenure.core.object.directory;

import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.storage.history.Head;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from a head that names an owner which node may run the object, or else which logs hold
 * its tail (R12, R22). It waits for the recovery of each of them.
 *
 * <p>Thread: the event loop.
 *
 * @param onLog runs before the wait for each log
 */
public record TailResolver(
    Cluster cluster, ObjectKey objectKey, Head head, Consumer<IncarnationId> onLog) {
  public sealed interface Result {}

  /** The owner's log is open. */
  public record Owned(Member owner) implements Result {}

  /**
   * The owner's log is closed, and only {@code heir} may replace the head.
   *
   * @param revocationSeenNanos see {@link Cluster.Closed}
   */
  public record Inherited(Member heir, HeirLog heirLog, long revocationSeenNanos)
      implements Result {}

  /**
   * Any node may replace the head, with the tail of its owner's log and then that of {@code
   * heirLog}.
   */
  public record Closed(@Nullable HeirLog heirLog) implements Result {}

  public TailResolver(Cluster cluster, ObjectKey objectKey, Head head) {
    this(cluster, objectKey, head, _ -> {});
  }

  /** {@code local} is a member whose lease need not be read, because it is the caller's. */
  public void resolveTail(@Nullable Member local, Consumer<Result> callback) {
    resolveLog(
        Objects.requireNonNull(head.owner()),
        resolution -> {
          switch (resolution) {
            case Cluster.Active(Member owner) -> callback.accept(new Owned(owner));
            case Cluster.Closed closed -> resolveHeir(closed, local, callback);
          }
        });
  }

  private void resolveHeir(
      Cluster.Closed closed, @Nullable Member local, Consumer<Result> callback) {
    HeirLog heirLog = closed.succession().findHeirLog(objectKey, head.epoch());
    if (heirLog == null) {
      callback.accept(new Closed(null));
    } else if (local != null && local.incarnation().equals(heirLog.incarnation())) {
      callback.accept(new Inherited(local, heirLog, closed.revocationSeenNanos()));
    } else {
      resolveLog(
          heirLog.incarnation(),
          resolution ->
              callback.accept(
                  resolution instanceof Cluster.Active(Member heir)
                      ? new Inherited(heir, heirLog, closed.revocationSeenNanos())
                      : new Closed(heirLog)));
    }
  }

  private void resolveLog(IncarnationId log, Consumer<Cluster.Resolution> callback) {
    onLog.accept(log);
    cluster.resolveIncarnation(log, callback);
  }
}
