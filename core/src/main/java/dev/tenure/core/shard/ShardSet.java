package dev.tenure.core.shard;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterListener;
import dev.tenure.core.cluster.DrainControl;
import dev.tenure.core.cluster.InheritanceActivity;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.cluster.replication.OwnerLog;
import dev.tenure.core.model.FormerMember;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.LoopBound;
import dev.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A node's shards, as the cluster layer sees them. It passes on that layer's events, and shares the
 * log of the current incarnation among them.
 *
 * <p>Invariant (R14): the log's floor is the minimum over all shards, a stalled one included.
 *
 * <p>Thread: the log's loop.
 */
public final class ShardSet implements LogConsumer {
  private static final class Writer {
    final LoopBound<ShardCluster> shard;
    final LogIntake intake;
    LogProgress reported;

    Writer(LoopBound<ShardCluster> shard, LogIntake intake) {
      this.shard = shard;
      this.intake = intake;
      this.reported = intake.getProgress();
    }
  }

  private final Scheduler logLoop;
  private final List<LoopBound<Shard>> shards = new ArrayList<>();
  private final List<Writer> writers = new ArrayList<>();
  private final InheritanceActivity inheritanceActivity = new InheritanceActivity();
  private List<FormerMember> formerMembers = List.of();
  private boolean wasWithdrawn;

  public ShardSet(Scheduler logLoop) {
    this.logLoop = logLoop;
  }

  /** Adds the shard with the next index. All are added before any of them starts. */
  public void addShard(Shard shard) {
    shards.add(new LoopBound<>(shard.getContext().scheduler(), shard));
  }

  /** Any thread may call it. */
  public List<LoopBound<Shard>> getShards() {
    return Collections.unmodifiableList(shards);
  }

  /** Any thread may call it. */
  public LoopBound<Shard> getShard(ObjectId objectId) {
    return shards.get(ObjectKey.getShardIndex(objectId, shards.size()));
  }

  InheritanceActivity getInheritanceActivity() {
    return inheritanceActivity;
  }

  public void startIncarnation(OwnerLog log) {
    IncarnationId incarnation = log.getIncarnation();
    for (LoopBound<Shard> shard : shards) {
      var intake = new LogIntake(log, logLoop, () -> advanceFloor(log));
      var writer = new Writer(shard.selectPart(Shard::getCluster), intake);
      LogProgress progress = writer.reported;
      writers.add(writer);
      writer.shard.send(cluster -> cluster.startIncarnation(incarnation, intake, progress));
    }
  }

  public void reportProgress() {
    for (Writer writer : writers) {
      LogProgress progress = writer.intake.getProgress();
      if (!progress.equals(writer.reported)) {
        writer.reported = progress;
        writer.shard.send(cluster -> cluster.setProgress(progress));
      }
    }
  }

  /** No shard starts a turn or opens a gate after this call (R3). */
  public void endIncarnation() {
    writers.forEach(writer -> writer.intake.end());
    writers.clear();
    notifyListeners(ClusterListener::handleIncarnationEnded);
  }

  public void setMembers(List<Member> members) {
    sendToAll(cluster -> cluster.setMembers(members));
  }

  /** It is called on every tick. */
  public void setFormerMembers(List<FormerMember> current) {
    if (!current.equals(formerMembers)) {
      formerMembers = current;
      sendToAll(cluster -> cluster.setFormerMembers(current));
    }
  }

  /** It is called on every tick. */
  public void setWithdrawn(boolean isWithdrawn) {
    if (isWithdrawn || wasWithdrawn) {
      sendToAll(cluster -> cluster.setWithdrawn(isWithdrawn));
    }
    wasWithdrawn = isWithdrawn;
  }

  public void setMayOwnObjects(boolean isPermitted) {
    sendToAll(cluster -> cluster.setMayOwnObjects(isPermitted));
  }

  public void notifyListeners(Consumer<ClusterListener> event) {
    sendToAll(cluster -> cluster.notifyListeners(event));
  }

  @Override
  public void drainObjects(
      IncarnationId incarnation,
      List<LoggedObject> objects,
      DrainControl control,
      Runnable onDone) {
    runOnAll(
        (shard, onDrained) ->
            shard
                .getContext()
                .scheduler()
                .runInBackground(
                    () ->
                        objects.stream()
                            .filter(object -> shard.getContext().isOnShard(object.key()))
                            .toList(),
                    selected ->
                        shard
                            .getObjectHost()
                            .drainObjects(incarnation, selected, control, onDrained)),
        onDone);
  }

  @Override
  public void finishInheritance(IncarnationId log, IncarnationId heir, Runnable onDone) {
    runOnAll(
        (shard, onFinished) -> shard.getObjectHost().finishInheritance(log, heir, onFinished),
        onDone);
  }

  @Override
  public void storeSalvage(ObjectKey objectKey, List<byte[]> records, Runnable onDone) {
    runOnShard(
        objectKey, (host, onStored) -> host.storeSalvage(objectKey, records, onStored), onDone);
  }

  @Override
  public void deliverSalvage(ObjectKey objectKey, List<byte[]> records, Runnable onDone) {
    runOnShard(
        objectKey,
        (host, onDelivered) -> host.deliverSalvage(objectKey, records, onDelivered),
        onDone);
  }

  private void runOnShard(
      ObjectKey objectKey, BiConsumer<LogConsumer, Runnable> operation, Runnable onDone) {
    shards
        .get(objectKey.getShardIndex(shards.size()))
        .<Boolean>call(
            logLoop,
            (shard, reply) -> operation.accept(shard.getObjectHost(), () -> reply.accept(true)),
            _ -> onDone.run());
  }

  /** Runs {@code onDone} when {@code operation} has completed on every shard. */
  public void runOnAll(BiConsumer<Shard, Runnable> operation, Runnable onDone) {
    LoopBound.<Shard, Boolean>callAll(
        shards,
        logLoop,
        (shard, reply) -> operation.accept(shard, () -> reply.accept(true)),
        _ -> onDone.run());
  }

  private void sendToAll(Consumer<ShardCluster> action) {
    shards.forEach(target -> target.send(shard -> action.accept(shard.getCluster())));
  }

  private void advanceFloor(OwnerLog log) {
    long floor = Long.MAX_VALUE;
    for (Writer writer : writers) {
      floor = Math.min(floor, writer.intake.getLogFloor());
    }
    log.advanceFloor(floor);
  }
}
