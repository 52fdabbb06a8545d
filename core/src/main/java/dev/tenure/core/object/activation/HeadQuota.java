package dev.tenure.core.object.activation;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds and counts the inline records of the heads that one shard's activations hold while they
 * wait for a recovery, a tail or a load. An activation beyond the quota drops its head, and reads
 * it again in turn.
 *
 * <p>Invariant: a few activations for each former owner exceed the quota, so that a recovery that
 * waits for disks delays no other. Thread: the event loop.
 */
final class HeadQuota {
  private static final int BUDGET_DIVISOR = 16;

  /** A forced deletion or a repair may have replaced the head of a waiting activation. */
  private static final long REREAD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The activations whose heads name one owner, or none. */
  private static final class Group {
    final SequencedSet<Share> waiting = new LinkedHashSet<>();
    int holderCount;
  }

  /** One activation's part of the quota. */
  final class Share {
    private @Nullable Group group;
    private long byteCount;
    private boolean isHeld;
    private Runnable readHead = () -> {};
    private Cancellable timer = Cancellable.NONE;

    /**
     * Returns whether the activation may keep a head with {@code inlineBytes}. Otherwise {@code
     * onRetry} runs later, unless the share is released first.
     */
    boolean tryHold(@Nullable IncarnationId owner, long inlineBytes, Runnable onRetry) {
      if (isHeld) {
        addBytes(inlineBytes - byteCount);
        byteCount = inlineBytes;
        return true;
      }
      release();
      group = groupsByOwner.computeIfAbsent(Optional.ofNullable(owner), _ -> new Group());
      byteCount = inlineBytes;
      if (inlineBytes == 0 || (group.waiting.isEmpty() && hasRoom(group))) {
        hold(group);
        return true;
      }
      readHead = onRetry;
      group.waiting.add(this);
      timer =
          scheduler.schedule(
              REREAD_NANOS,
              () -> {
                release();
                onRetry.run();
              });
      return false;
    }

    /** It may be called repeatedly. */
    void release() {
      Group left = group;
      if (left == null) {
        return;
      }
      group = null;
      timer.cancel();
      left.waiting.remove(this);
      if (isHeld) {
        isHeld = false;
        left.holderCount--;
        addBytes(-byteCount);
      }
      if (left.holderCount == 0 && left.waiting.isEmpty()) {
        groupsByOwner.values().remove(left);
      }
      if (groupsByOwner.values().stream().anyMatch(each -> !each.waiting.isEmpty())) {
        scheduler.defer(HeadQuota.this::startWaiting);
      }
    }

    private void hold(Group joined) {
      isHeld = true;
      joined.holderCount++;
      addBytes(byteCount);
    }
  }

  private final Scheduler scheduler;
  private final MemoryBudget budget;
  private final long maxBytes;
  private final int minHolderCount;
  private final Map<Optional<IncarnationId>, Group> groupsByOwner = new LinkedHashMap<>();
  private long heldBytes;

  HeadQuota(Scheduler scheduler, MemoryBudget budget, int shardCount) {
    this.scheduler = scheduler;
    this.budget = budget;
    this.maxBytes = budget.getLimitBytes() / BUDGET_DIVISOR / shardCount;
    this.minHolderCount = Math.ceilDiv(ActivationQueue.MAX_RUNNING_COUNT, shardCount);
  }

  Share createShare() {
    return new Share();
  }

  private boolean hasRoom(Group group) {
    return heldBytes < maxBytes || group.holderCount < minHolderCount;
  }

  private void startWaiting() {
    for (Group group : List.copyOf(groupsByOwner.values())) {
      while (!group.waiting.isEmpty() && hasRoom(group)) {
        Share share = group.waiting.removeFirst();
        share.timer.cancel();
        share.hold(group);
        share.readHead.run();
      }
    }
  }

  private void addBytes(long difference) {
    heldBytes += difference;
    budget.addBytes(MemoryPurpose.HEAD, difference);
  }
}
