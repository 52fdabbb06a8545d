package dev.tenure.core.object.claim;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.AppliedWorkReader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.AppliedWorkBuilder;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds tombstones, which keep what their object has applied (R16). Thread: the event loop. */
public final class Tombstones {
  private Tombstones() {}

  /**
   * Builds the tombstone that replaces {@code head}.
   *
   * @param last the state at the end of {@code head}, or null to read the history
   */
  public static void buildTombstone(
      HostContext<?> host,
      ObjectKey objectKey,
      Head head,
      @Nullable StateSnapshot last,
      Consumer<Head> callback) {

    long nowMillis = host.scheduler().getWallMillis();
    Supplier<AppliedWorkBuilder> createBuilder =
        () -> SystemKeys.createAppliedWorkBuilder(head.claim().appliedWork(), nowMillis);
    Consumer<Supplier<AppliedWorkBuilder>> finish =
        builder -> mergeAppliedWork(host, head, builder, callback);
    if (last != null) {
      finish.accept(() -> createBuilder.get().addState(last));
      return;
    }
    var history = new History(objectKey, head.manifest());
    host.scheduler()
        .runUrgently(
            createBuilder,
            builder ->
                new AppliedWorkReader(host.urgentStore(), history, builder)
                    .readHistory(() -> finish.accept(() -> builder)));
  }

  /** The reservation keeps large merges from running together. */
  private static void mergeAppliedWork(
      HostContext<?> host,
      Head head,
      Supplier<AppliedWorkBuilder> builder,
      Consumer<Head> callback) {
    MemoryAccount memory = host.node().memory();
    memory.reserveEventually(
        MemoryPurpose.HISTORY,
        Math.min(
            head.claim().appliedWork().getHeapBytes(),
            memory.getBudget().getLimitBytes() / AppliedWork.BUDGET_DIVISOR),
        reservation ->
            host.scheduler()
                .runUrgently(
                    () -> head.createTombstone().withAppliedWork(builder.get().build()),
                    tombstone -> {
                      reservation.release();
                      callback.accept(tombstone);
                    }));
  }
}
