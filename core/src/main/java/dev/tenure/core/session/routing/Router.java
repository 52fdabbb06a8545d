package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterListener;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.cluster.placement.SocketMover;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.SlicedVisit;
import dev.tenure.core.session.admission.AdmissionController;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.core.session.output.OutputStage;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes sessions, HTTP requests and calls to the owners of their objects, and serves those that
 * other nodes forward to this one. Callers have authorized the client and validated its input.
 *
 * <p>Thread: the shard.
 */
public final class Router {

  /**
   * The gauges of routing.
   *
   * @param heldInputBytes client input that waits for an answer
   * @param relayedLinkCount links to owners that this node reaches only through another member
   */
  public record Status(
      int sessionCount,
      int pendingInvocationCount,
      long heldInputBytes,
      int cachedOwnerCount,
      int linkCount,
      int relayedLinkCount) {
    public Status add(Status other) {
      return new Status(
          sessionCount + other.sessionCount,
          pendingInvocationCount + other.pendingInvocationCount,
          heldInputBytes + other.heldInputBytes,
          cachedOwnerCount + other.cachedOwnerCount,
          linkCount + other.linkCount,
          relayedLinkCount + other.relayedLinkCount);
    }
  }

  private final RoutingContext context;
  private final LinkTable links;
  private final InvocationTable invocations;

  /** Registers with the messenger and the cluster, which must not have started yet. */
  public <R extends ObjectEndpoint> Router(
      NodeContext node,
      RoutingConfig config,
      ObjectDirectory<R> directory,
      OutputStage stage,
      AdmissionController admission,
      SocketMover socketMover) {
    context =
        new RoutingContext(
            node, config, new EndpointDirectory.Local<>(directory), stage, admission, socketMover);
    links = new LinkTable(context, node.messenger());
    invocations = new InvocationTable(context, links);
    node.cluster()
        .addListener(
            new ClusterListener() {
              @Override
              public void handleIncarnationStarted(ReplicatedLog log) {
                context.setLog(log);
              }

              @Override
              public void handleWithdrawal() {
                invocations.handleWithdrawal();
                SlicedVisit.forEach(
                    context.scheduler,
                    List.copyOf(context.sessions),
                    session -> {
                      if (context.cluster.isWithdrawn() && context.sessions.contains(session)) {
                        session.fail(context.reportWithdrawal());
                      }
                    });
              }

              @Override
              public void handleLeaseRevoked(IncarnationId incarnation) {
                links.handleLeaseRevoked(incarnation);
              }
            });
  }

  /** Opens a session, on any shard. {@code socket} may be called before this returns. */
  public ClientSession openSession(SessionRequest request, ClientSocket socket) {
    GatewaySession session =
        request.hello() == null
            ? new PlainSession(context, links, request, socket)
            : new FramedSession(context, links, request, request.hello(), socket);
    context.sessions.add(session);
    if (admitSession(request)) {
      session.findOwner();
    } else {
      session.fail(HostError.of(ErrorCode.UNAVAILABLE, "a move to this node has no gain"));
    }
    return session;
  }

  /**
   * Reports exactly one outcome within the request timeout, possibly inside this call. {@code
   * objectKey} is the key of {@code objectId}, if the caller has computed it.
   */
  public void submitRequest(
      ObjectId objectId,
      @Nullable ObjectKey objectKey,
      Invocation.Http request,
      OutcomeCallback callback) {
    invocations.submit(objectId, objectKey, request, callback);
  }

  /** Reports exactly one outcome within the request timeout, possibly inside this call. */
  public void callObject(
      ObjectId objectId, Invocation.Call call, Consumer<InvocationResult.Final> callback) {
    invocations.submit(objectId, null, call, (outcome, _) -> callback.accept(outcome));
  }

  /** Lets a socket on any of a node's shards reach the objects of the others, before they start. */
  public static void connectShards(List<Router> routers) {
    List<RoutingContext> contexts = routers.stream().map(router -> router.context).toList();
    contexts.forEach(shard -> shard.connectShards(contexts));
  }

  /** Whether the object runs on this shard. */
  public boolean isResident(ObjectId objectId) {
    return context.directory.findResident(objectId) != null;
  }

  private boolean admitSession(SessionRequest request) {
    long moveTicket = request.hello() == null ? 0 : request.hello().moveTicket();
    return moveTicket == 0
        || context.socketMover.admitSocket(
            request.objectId(), moveTicket, isResident(request.objectId()));
  }

  /** {@code utilization} is the busy share, from 0 to 1, of the CPUs that the node can use. */
  public void setCpuUtilization(double utilization) {
    context.output.stage().getPacer().setCpuUtilization(utilization);
  }

  public Status getStatus() {
    return new Status(
        context.sessions.size(),
        invocations.size(),
        context.inputBudget.getUsedBytes(),
        context.owners.size(),
        links.getLinkCount(),
        links.getIndirectLinkCount());
  }
}
