package dev.tenure.core.cluster.recovery;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Cancellable;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to store a damaged segment again, from the entries of disks.
 *
 * <p>Invariant: it writes only the slot's original entries, and never turns a fence into an owner's
 * segment (R10). Thread: the log's loop.
 */
final class SegmentRepair implements Cancellable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepair.class);

  private final ClusterContext context;
  private final String key;
  private final Consumer<Optional<Segment>> onEnd;
  private boolean isCancelled;

  private SegmentRepair(ClusterContext context, String key, Consumer<Optional<Segment>> onEnd) {
    this.context = context;
    this.key = key;
    this.onEnd = onEnd;
  }

  /**
   * Passes the segment to {@code onEnd} once it is stored, or nothing if the attempt fails.
   *
   * @param available the known entries from the start offset of {@code slot} on
   */
  static Cancellable start(
      ClusterContext context,
      IncarnationId incarnation,
      long slot,
      EntryRun available,
      Consumer<Optional<Segment>> onEnd) {
    var repair = new SegmentRepair(context, Segment.getKey(incarnation, slot), onEnd);
    context
        .recoveryBucket()
        .get(
            repair.key,
            found ->
                context
                    .scheduler()
                    .runInBackground(
                        () ->
                            found.flatMap(
                                damaged ->
                                    Segment.rebuild(incarnation, slot, available, damaged.body())),
                        rebuilt ->
                            rebuilt.ifPresentOrElse(
                                repair::encodeSegment, () -> repair.finish(Optional.empty()))));
    return repair;
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void encodeSegment(Segment segment) {
    context.scheduler().runInBackground(segment::encode, body -> storeSegment(segment, body));
  }

  private void storeSegment(Segment segment, byte[] body) {
    if (isCancelled) {
      return;
    }
    new ConditionalWriter(context.recoveryBucket())
        .createOrRepair(
            key,
            body,
            outcome -> {
              if (outcome instanceof ConditionalWriter.Applied) {
                LOGGER.warn("repaired segment {} from the copies on disks", key);
                context.events().recordEvent("segment_repaired");
                finish(Optional.of(segment));
              } else {
                finish(Optional.empty());
              }
            });
  }

  private void finish(Optional<Segment> stored) {
    if (!isCancelled) {
      onEnd.accept(stored);
    }
  }
}
