package dev.tenure.simulation.fleet;

import dev.tenure.api.ObjectId;
import dev.tenure.core.CoreNode;
import dev.tenure.core.cluster.replication.LogStatus;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.routing.OutcomeCallback;
import dev.tenure.core.session.routing.Router;
import dev.tenure.core.shard.Shard;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.TrafficCounts;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.SupportedVersions;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine with a disk, on which one process runs at a time. Each start has a new name. */
public final class SimulatedNode {
  private static final HostError CONNECTION_LOST =
      HostError.of(ErrorCode.OUTCOME_UNKNOWN, "the connection to the node was lost");

  private final Fleet fleet;
  private final int index;
  private String zone;
  private final BucketFaults bucketFaults = new BucketFaults();
  private final TrafficCounts traffic = new TrafficCounts();
  private DataDirectory directory;
  private boolean allowsHostFailures;
  private Consumer<String> eventListener = _ -> {};
  private @Nullable NodeProcess process;
  private int startCount;
  private int peerProtocol = SupportedVersions.LOCAL.maxPeerProtocol();
  private double crowdedSocketShare = 0.3;

  SimulatedNode(Fleet fleet, int index, String zone) {
    this.fleet = fleet;
    this.index = index;
    this.zone = zone;
    this.directory = fleet.createDataDirectory();
  }

  /** Returns the share of the sockets that are put on any shard, as a crowded object's are. */
  double getCrowdedSocketShare() {
    return crowdedSocketShare;
  }

  public void setCrowdedSocketShare(double share) {
    crowdedSocketShare = share;
  }

  /** Returns the machine's number in the {@link SimulatedNetwork}. */
  public int getIndex() {
    return index;
  }

  /** Returns the URL by which clients know this machine. */
  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + (1 + index));
  }

  /** Takes effect at the next start. */
  public void setZone(String zone) {
    this.zone = zone;
  }

  /** Sets the highest peer protocol of the node's processes, from the next start on. */
  public void setPeerProtocol(int version) {
    peerProtocol = version;
  }

  int getPeerProtocol() {
    return peerProtocol;
  }

  public String getZone() {
    return zone;
  }

  public BucketFaults getBucketFaults() {
    return bucketFaults;
  }

  public TrafficCounts getTraffic() {
    return traffic;
  }

  public DataDirectory getDirectory() {
    return directory;
  }

  /** Replaces the disk of a stopped node. */
  public void setDirectory(DataDirectory newDirectory) {
    checkStopped();
    directory = newDirectory;
  }

  /** Sets what is told of each event that the core records. */
  public void setEventListener(Consumer<String> listener) {
    eventListener = listener;
  }

  public boolean isRunning() {
    return process != null;
  }

  public boolean isReady() {
    CoreNode core = process == null ? null : process.getCore();
    return core != null && core.isReady();
  }

  /** Returns the log's loop, which also stands for the whole process. */
  public SimulatedProcess getLoop() {
    return getProcess().loop;
  }

  /** Returns the loop of {@link CoreNode#getShard}. */
  public SimulatedProcess getLoop(ObjectId objectId) {
    return getLoop().getShardLoops().get(getCore().getShard(objectId).getContext().shardIndex());
  }

  /** Returns the sum over all shards. */
  public Shard.Status getShardStatus() {
    return getCore().getShards().stream()
        .map(Shard::getStatus)
        .reduce(Shard.Status::add)
        .orElseThrow();
  }

  public CoreNode getCore() {
    return Objects.requireNonNull(getProcess().getCore(), "the core has not started");
  }

  public LogStatus getLogStatus() {
    return Objects.requireNonNull(getCore().getClusterStatus().log(), "the node has no log");
  }

  public int getConnectionCount() {
    return getProcess().getConnectionCount();
  }

  public void start() {
    checkStopped();
    process = new NodeProcess(fleet, this, "n" + index + "." + startCount++);
    process.loadIdentity();
  }

  /** Ends the process as SIGKILL does: peers are refused, and unsynced writes stay in the cache. */
  public void kill() {
    terminate("killed", true);
  }

  /** Cuts the power: peers hear nothing, and any unsynced write may be lost. */
  public void losePower() {
    terminate("lost power", false);
    directory.getJournal().losePower();
    directory.getImages().losePower();
  }

  /** Starts a clean shutdown of a ready node. {@code onStopped} runs only if it completes. */
  public void shutDown(Runnable onStopped) {
    shutDown(Duration.ofMinutes(2), onStopped);
  }

  /** Passes {@code timeout} to {@link CoreNode#shutDown}, and does not enforce it. */
  public void shutDown(Duration timeout, Runnable onStopped) {
    CoreNode core = getCore();
    Runnable exit =
        () -> {
          terminate("exited", true);
          onStopped.run();
        };
    SimulatedProcess loop = getLoop();
    loop.runTask(() -> core.shutDown(timeout, () -> loop.post(0, exit)));
  }

  /**
   * Stops the loop, and returns what continues it.
   *
   * @param stopsHeartbeats true as with SIGSTOP; false as with a loop that is stuck
   */
  public Runnable suspend(boolean stopsHeartbeats) {
    NodeProcess suspended = getProcess();
    suspended.loop.suspend();
    suspended.setFrozen(stopsHeartbeats);
    return () -> {
      suspended.setFrozen(false);
      suspended.loop.resume();
    };
  }

  /** Sends an HTTP request to a ready node. The outcome is "unknown" if the process ends first. */
  public void submitRequest(
      ObjectId objectId, Invocation.Http request, Consumer<InvocationResult.Final> callback) {

    Cancellable exitListener =
        addExitListener(() -> callback.accept(new InvocationResult.Failed(CONNECTION_LOST, null)));
    World world = fleet.getWorld();
    Router router = getCore().getShard(objectId).getRouter();
    OutcomeCallback onOutcome =
        (outcome, _) -> {
          if (isRunning()) {
            exitListener.cancel();
            world.schedule(world.drawNanos(0.1, 5), () -> callback.accept(outcome));
          }
        };
    getLoop(objectId)
        .post(
            world.drawNanos(0.1, 5),
            () -> router.submitRequest(objectId, null, request, onOutcome));
  }

  /** Sends an operator's command to a ready node, with the outcomes of {@link #submitRequest}. */
  public void submitCommand(
      ObjectId objectId, ObjectCommand command, Consumer<ObjectCommand.Result> callback) {
    Cancellable exitListener =
        addExitListener(() -> callback.accept(new ObjectCommand.Failed(CONNECTION_LOST)));
    Shard shard = getCore().getShard(objectId);
    Consumer<ObjectCommand.Result> onResult =
        result -> {
          exitListener.cancel();
          callback.accept(result);
        };
    getLoop(objectId)
        .post(
            fleet.getWorld().drawNanos(0.1, 5),
            () -> shard.getObjectHost().execute(objectId, command, onResult));
  }

  /** Runs {@code listener} shortly after the current process has ended. */
  Cancellable addExitListener(Runnable listener) {
    return getProcess().addExitListener(listener);
  }

  void handleEvent(String eventName) {
    fleet.getWorld().countEvent(this, eventName);
    eventListener.accept(eventName);
    if (eventName.equals("host_code_failed") && !allowsHostFailures) {
      throw new AssertionError("host code failed on " + this + "; the log has the exception");
    }
  }

  /** Lets the node contain an exception of its own code, which otherwise fails the simulation. */
  public void allowHostFailures() {
    allowsHostFailures = true;
  }

  private void terminate(String cause, boolean hasPower) {
    NodeProcess ended = getProcess();
    fleet.getWorld().trace(ended.loop, () -> cause);
    process = null;
    ended.terminate(hasPower);
  }

  private NodeProcess getProcess() {
    return Objects.requireNonNull(process, "the node is not running");
  }

  private void checkStopped() {
    if (process != null) {
      throw new IllegalStateException(this + " is running");
    }
  }

  @Override
  public String toString() {
    return process == null ? "n" + index : process.loop.toString();
  }
}
