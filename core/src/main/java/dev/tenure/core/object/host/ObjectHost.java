package dev.tenure.core.object.host;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterListener;
import dev.tenure.core.cluster.DrainControl;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.cluster.placement.LoadSource;
import dev.tenure.core.cluster.placement.MovePlanner;
import dev.tenure.core.cluster.placement.ObjectLoad;
import dev.tenure.core.cluster.placement.Placement;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.activation.ActivationContext;
import dev.tenure.core.object.activation.Locator;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ObjectEraser;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentFactory;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.directory.OwnerSearch;
import dev.tenure.core.object.directory.PlacementSelector;
import dev.tenure.core.object.directory.SchemaRefusals.SchemaRefusal;
import dev.tenure.core.object.lifecycle.LogDrainer;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.lifecycle.ObjectCommands;
import dev.tenure.core.object.lifecycle.SalvageDelivery;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.maintenance.HoldSweeper;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The activation layer of a shard: it claims, checkpoints, moves and releases objects. All state of
 * an incarnation is replaced as a whole when the next one starts.
 *
 * <p>Thread: the event loop.
 */
public final class ObjectHost<R extends ResidentObject>
    implements ObjectDirectory<R>, ClusterListener, LogConsumer, LoadSource {
  static final int BUSIEST_OBJECT_COUNT = 10;

  /** A resident object's recent request rate and size. */
  public record BusyObject(String object, double requestsPerSecond, long stateBytes) {}

  /**
   * The layer's gauges.
   *
   * @param activatingCount objects that requests are waiting for
   * @param load in the units of placement, where an idle, small object counts 1
   */
  public record Status(
      int residentCount,
      int activatingCount,
      long memoryBytes,
      long memoryLimitBytes,
      long imageBytes,
      double load,
      boolean isDraining,
      List<BusyObject> busiestObjects,
      List<SchemaRefusal> schemaRefusals) {
    public Status add(Status other) {
      return new Status(
          residentCount + other.residentCount,
          activatingCount + other.activatingCount,
          Math.max(memoryBytes, other.memoryBytes),
          memoryLimitBytes,
          imageBytes + other.imageBytes,
          load + other.load,
          isDraining || other.isDraining,
          Stream.concat(busiestObjects.stream(), other.busiestObjects.stream())
              .sorted(Comparator.comparingDouble(BusyObject::requestsPerSecond).reversed())
              .limit(BUSIEST_OBJECT_COUNT)
              .toList(),
          Stream.concat(schemaRefusals.stream(), other.schemaRefusals.stream()).toList());
    }
  }

  private record Incarnation<R extends ResidentObject>(
      Ownership<R> ownership,
      ActivationContext<R> context,
      Locator<R> locator,
      Maintenance<R> maintenance,
      ObjectMover<R> mover,
      HandoverReceiver<R> receiver) {}

  private final HostContext<R> host;
  private final LogDrainer drainer;
  private final ObjectCommands<R> commands;
  private final List<Runnable> releaseCallbacks = new ArrayList<>();
  private @Nullable Incarnation<R> current;

  /** Aborts the objects of the previous incarnation. */
  private @Nullable SlicedVisit<?> pendingAborts;

  private boolean isDraining;

  public ObjectHost(
      NodeContext node, ActivationConfig config, ResidentFactory<R> factory, Placement placement) {
    host = HostContext.create(node, config, factory, placement);
    drainer = new LogDrainer(host);
    commands =
        new ObjectCommands<>(
            host,
            this,
            this::findObject,
            id -> reportLostHead(id, host.cluster().getLocalPeer().processId()));
  }

  /** Registers with the cluster. It is called before the cluster starts its first incarnation. */
  public void start() {
    host.cluster().addListener(this);
    host.node()
        .messenger()
        .registerCall(Service.HANDOVER, (_, request, reply) -> handleHandover(request, reply));
    commands.registerHandler();
    ObjectEraser.registerHandler(host);
    host.factory()
        .setDeletionHandler(
            (key, revision, maxEpoch, callback) ->
                ObjectEraser.finishDeletion(
                    host,
                    key,
                    revision,
                    maxEpoch,
                    result -> callback.accept(result instanceof HistoryResult.Success<?>)));
    OwnerSearch.registerHandler(
        host,
        this::findObject,
        this::reportLostHead,
        (id, processId) -> current != null && current.locator().isAcquiring(id, processId));
    host.images().loadIndex();
    if (host.node().shardIndex() == 0) {
      new HoldSweeper(host.backgroundStore(), () -> current != null).scheduleSweep();
    }
  }

  @Override
  public @Nullable R findResident(ObjectId objectId) {
    return current == null ? null : current.locator().findResident(objectId);
  }

  @Override
  public Cancellable locate(ObjectId objectId, Hints hints, Consumer<Location<R>> callback) {
    if (current != null) {
      return current.locator().locate(objectId, hints, callback);
    }
    Placement placement = host.placement();
    Member target =
        placement.chooseTarget(
            ObjectKey.of(objectId),
            objectId.type(),
            0,
            member ->
                placement.isOnLocalDisk(member)
                    || hints.unreachable().contains(member.incarnation()));
    callback.accept(
        target == null || hints.hopCount() >= PlacementSelector.MAX_HOP
            ? new Failed<>(ErrorCode.UNAVAILABLE, "the node has no lease")
            : new Remote<>(target, false));
    return Cancellable.NONE;
  }

  @Override
  public void expedite(ObjectId objectId) {
    if (current != null) {
      current.locator().expedite(objectId);
    }
  }

  /** Runs an operator's command on the object's owner, wherever that is. */
  public void execute(
      ObjectId objectId, ObjectCommand command, Consumer<ObjectCommand.Result> callback) {
    commands.execute(objectId, command, callback);
  }

  /** Reports whether a hold may keep an erased history of the object (R20). */
  public void checkHeld(ObjectId objectId, Consumer<Boolean> callback) {
    new HeldHeads(host.urgentStore())
        .readHeads(
            ObjectKey.of(objectId),
            heads -> callback.accept(!heads.equals(new HistoryResult.Success<>(List.of()))));
  }

  /**
   * Stops accepting objects for good, and hands over or releases the resident ones. {@code onDone}
   * runs when no head names this incarnation, or when the incarnation ends.
   */
  public void releaseAll(Runnable onDone) {
    isDraining = true;
    releaseCallbacks.add(onDone);
    if (current != null) {
      current.ownership().startDraining();
    }
    continueDrain();
  }

  @Override
  public void handleMembersChanged() {
    host.placement().handleMembersChanged();
    commands.handleMembersChanged();
  }

  @Override
  public void handleDiskFull() {
    host.images().evictAll();
  }

  /** Takes constant time, because health checks and scrapes call it. */
  public Status getStatus() {
    return new Status(
        current == null ? 0 : current.ownership().getObjectCount(),
        current == null ? 0 : current.locator().getLookupCount(),
        current == null ? 0 : current.ownership().getMemoryBytes(),
        Math.min(
            host.config().memoryLimitBytes(),
            host.node().memory().getBudget().getCapacityBytes(MemoryPurpose.STATE)),
        host.images().getStoredBytes(),
        current == null ? 0 : current.mover().getLocalLoad(),
        isDraining,
        (current == null ? Stream.<ObjectLoad>empty() : current.mover().getBusiestLoads().stream())
            .sorted(Comparator.comparingDouble(ObjectLoad::requestsPerSecond).reversed())
            .map(
                load ->
                    new BusyObject(
                        load.id().toString(), load.requestsPerSecond(), load.stateBytes()))
            .toList(),
        current == null ? List.of() : current.context().schemaRefusals().listRefusals());
  }

  @Override
  public void handleIncarnationStarted(ReplicatedLog log) {
    // An object that outlived its log could otherwise run, and pass the gate of the new one.
    if (pendingAborts != null) {
      pendingAborts.finish();
      pendingAborts = null;
    }
    var ownership = new Ownership<>(host, log);
    var context = ActivationContext.create(ownership);
    var locator = new Locator<>(context);
    var mover = new ObjectMover<>(ownership, locator);
    var incarnation =
        new Incarnation<>(
            ownership,
            context,
            locator,
            new Maintenance<>(ownership, mover),
            mover,
            new HandoverReceiver<>(context, locator));
    current = incarnation;
    if (isDraining) {
      ownership.startDraining();
    }
    repeat(
        ownership,
        host.config().maintenanceInterval(),
        onDone -> {
          host.images().evictExpired();
          continueDrain();
          incarnation.maintenance().maintainObjects(onDone);
        });
  }

  @Override
  public void handleLogProgress() {
    if (current != null) {
      current.ownership().getOwnLog().handleProgress();
    }
  }

  @Override
  public void handleIncarnationEnded() {
    Incarnation<R> ended = current;
    current = null;
    if (ended != null) {
      pendingAborts = ended.ownership().end();
      ended.locator().failLookups();
    }
    continueDrain();
  }

  @Override
  public void measureLoad(Consumer<Measurement> callback) {
    if (current != null) {
      current.mover().measureLoad(callback);
    }
  }

  @Override
  public void moveObjects(List<MovePlanner.Move> moves) {
    if (current != null) {
      current.mover().moveObjects(moves);
    }
  }

  @Override
  public void drainObjects(
      IncarnationId incarnation,
      List<LoggedObject> objects,
      DrainControl control,
      Runnable onDone) {
    drainer.drainObjects(incarnation, objects, control, onDone);
  }

  @Override
  public void finishInheritance(IncarnationId log, IncarnationId heir, Runnable onDone) {
    if (current != null && current.ownership().getLog().getIncarnation().equals(heir)) {
      current.context().finishInheritance(log, onDone);
    }
  }

  @Override
  public void storeSalvage(ObjectKey objectKey, List<byte[]> records, Runnable onDone) {
    host.salvageStore().storeRecords(objectKey, records, onDone);
  }

  @Override
  public void deliverSalvage(ObjectKey objectKey, List<byte[]> records, Runnable onDone) {
    new SalvageDelivery(host, commands, objectKey, records, () -> isDraining, onDone).start();
  }

  private @Nullable ClaimedObject<R> findObject(ObjectId objectId) {
    return current == null ? null : current.ownership().findObject(objectId);
  }

  private void reportLostHead(ObjectId objectId, UUID askingProcessId) {
    if (current != null) {
      current.locator().reportLostHead(objectId, askingProcessId);
    }
  }

  private void continueDrain() {
    if (releaseCallbacks.isEmpty()) {
      return;
    }
    Incarnation<R> incarnation = current;
    if (incarnation != null) {
      incarnation.mover().drainObjects();
      if (incarnation.ownership().getObjectCount() > 0
          || incarnation.locator().hasClaimsInProgress()
          || incarnation.receiver().expectsTransfer()
          || host.heads().witnesses().isBusy()) {
        return;
      }
      incarnation.ownership().measureObjects(_ -> {}, () -> {});
    }
    List<Runnable> callbacks = List.copyOf(releaseCallbacks);
    releaseCallbacks.clear();
    callbacks.forEach(Runnable::run);
  }

  private void handleHandover(ByteReader request, Consumer<ByteWriter> reply) {
    LongConsumer onAnswer = offerId -> reply.accept(new ByteWriter().writeVarint(offerId));
    if (current == null) {
      onAnswer.accept(HandoverMessage.DECLINED);
    } else {
      current.receiver().handleMessage(HandoverMessage.decode(request), onAnswer);
    }
  }

  /** Runs {@code task} again {@code interval} after each time that it has called back. */
  private void repeat(Ownership<R> ownership, Duration interval, Consumer<Runnable> task) {
    host.scheduler()
        .schedule(
            interval.toNanos(),
            () -> {
              if (!ownership.isEnded()) {
                task.accept(() -> repeat(ownership, interval, task));
              }
            });
  }
}
