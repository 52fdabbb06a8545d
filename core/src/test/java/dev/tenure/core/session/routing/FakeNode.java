package dev.tenure.core.session.routing;

import static dev.tenure.core.session.routing.PartialFakes.createFake;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.ClusterListener;
import dev.tenure.core.cluster.EnabledFormat;
import dev.tenure.core.cluster.InheritanceActivity;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.cluster.placement.SocketCensus;
import dev.tenure.core.cluster.placement.SocketMover;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.peer.LocalMessengers;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.FrameTransport;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.admission.AdmissionController;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.core.session.output.OutputStage;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** A real router and messenger. This class stands in for their network, cluster and directory. */
final class FakeNode implements ObjectDirectory<FakeNode.Resident> {
  interface Resident extends ResidentObject, ObjectEndpoint {}

  final Member member;
  final Messenger messenger;
  final Router router;
  final MemoryBudget budget;

  /** Its reads find no key, after {@link #bucketLatency}. */
  final BucketClient bucket;

  Duration bucketLatency = Duration.ofMillis(20);
  ClusterListener listener;
  boolean isPaused;
  boolean isWithdrawn;
  int lookupCount;

  /** Where this node wrongly believes the object to be, or null if it knows the truth. */
  FakeNode redirectTarget;

  /** If set, every lookup at this node fails after this delay. */
  Duration lookupFailureDelay;

  HostError lookupFailure = HostError.of(ErrorCode.UNAVAILABLE, "no node can run the object");

  final FakeFleet fleet;

  FakeNode(FakeFleet fleet, String name, RoutingConfig config, long budgetBytes) {
    budget = new MemoryBudget(budgetBytes);
    this.fleet = fleet;
    UUID id = Peer.createProcessId(fleet.random, 1);
    member = new Member(new IncarnationId(id), new Peer(id, id, name, "zone", name + ":1", ""));
    Scheduler scheduler = createFake(Scheduler.class, fleet);
    messenger =
        new LocalMessengers(member.peer())
            .addMessenger(scheduler, createFake(FrameTransport.class, this));
    Cluster cluster = createFake(Cluster.class, this);
    bucket =
        new BucketClient(
            createFake(Bucket.class, this),
            scheduler,
            fleet.random,
            8,
            BucketClient.Urgency.BACKGROUND);
    var context =
        new NodeContext(
            new ClusterIdentity(new UUID(0, 0), 1),
            new EnabledFormat(),
            0,
            scheduler,
            fleet.random,
            fleet.events::add,
            messenger,
            cluster,
            bucket,
            null,
            null,
            new MemoryAccount(budget, scheduler),
            new InheritanceActivity());
    var stage = new OutputStage(scheduler);
    router =
        new Router(
            context,
            config.withPublicUrl("http://" + name),
            this,
            stage,
            new AdmissionController(
                context, stage, config.queueDelayTarget(), config.requestTimeout()),
            new SocketMover(context, new SocketCensus(scheduler, member.peer().processId())));
    listener.handleIncarnationStarted(createFake(ReplicatedLog.class, this));
  }

  public void setReceiver(FrameTransport.Receiver receiver) {}

  public void send(Address target, PeerNetwork.Lane lane, byte[] frame) {
    fleet.transmit(this, target.peer(), lane, frame);
  }

  public int getRequestEquivalentBytes() {
    return Bucket.REQUEST_EQUIVALENT_BYTES;
  }

  public void get(String key, Consumer<Bucket.GetResult> callback) {
    createFake(Scheduler.class, fleet)
        .schedule(bucketLatency.toNanos(), () -> callback.accept(new Bucket.Absent()));
  }

  public Peer getLocalPeer() {
    return member.peer();
  }

  public void addListener(ClusterListener listener) {
    this.listener = listener;
  }

  public List<Member> getMembers() {
    return fleet.nodes.stream().map(node -> node.member).toList();
  }

  public void reportUnreachable(Member unreachable) {
    fleet.events.add("reported_unreachable");
  }

  public void resolveIncarnation(IncarnationId incarnation, Consumer<Cluster.Resolution> callback) {
    callback.accept(
        fleet.revoked.contains(incarnation)
            ? new Cluster.Closed(Verdict.COMPLETE, Succession.NONE, 0)
            : new Cluster.Active(fleet.owner.member));
  }

  public boolean isWithdrawn() {
    return isWithdrawn;
  }

  public boolean isPaused() {
    return isPaused;
  }

  public boolean isBucketFailing() {
    return false;
  }

  @Override
  public Resident findResident(ObjectId objectId) {
    return equals(getRedirectTarget()) ? createFake(Resident.class, fleet.object) : null;
  }

  @Override
  public Cancellable locate(ObjectId objectId, Hints hints, Consumer<Location<Resident>> callback) {
    lookupCount++;
    if (lookupFailureDelay != null) {
      return fleet.schedule(
          lookupFailureDelay.toNanos(), () -> callback.accept(new Failed<>(lookupFailure)));
    }
    Resident resident = findResident(objectId);
    callback.accept(
        resident != null ? new Local<>(resident) : new Remote<>(getRedirectTarget().member, true));
    return Cancellable.NONE;
  }

  private FakeNode getRedirectTarget() {
    return redirectTarget == null ? fleet.owner : redirectTarget;
  }

  @Override
  public void expedite(ObjectId objectId) {}
}
