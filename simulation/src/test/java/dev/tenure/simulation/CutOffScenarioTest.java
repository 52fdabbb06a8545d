package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.fault.LastingFault;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import dev.tenure.wire.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a node without the bucket sends its clients to other nodes, and when it does not. */
class CutOffScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void clientsLeaveANodeWithoutPeersAndBucketLongBeforeItsLeaseExpires(int nodeCount) {
    var cluster = SimulatedCluster.startNodes(nodeCount, 1);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    socket.getClient().setNodeFilter(owner::equals);
    cluster.writeAndWaitForAck(socket);
    socket.getClient().setNodeFilter(_ -> true);

    owner.getBucketFaults().outage = BucketFaults.Outage.HANG;
    cluster.isolateNodes(owner);

    assertThat(cluster.measureDuration(() -> cluster.writeAndWaitForAck(socket)))
        .isLessThan(Duration.ofSeconds(2));
    assertThat(cluster.getEventCount("gateway_withdrawn")).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"GET,REFUSED", "POST,UNKNOWN"})
  void nodeWithoutPeersAndBucketFailsItsPendingRequests(String method, Outcome expected) {
    var cluster = SimulatedCluster.startNodes(3, 1);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    owner.getBucketFaults().outage = BucketFaults.Outage.HANG;
    cluster.isolateNodes(owner);
    var results = new ArrayList<InvocationResult.Final>();

    // The write waits for its commit, and the read for its result.
    owner.submitRequest(OBJECT_ID, createRequest("POST", "first"), _ -> {});
    cluster.runFor(Duration.ofMillis(10));
    owner.submitRequest(OBJECT_ID, createRequest(method, "second"), results::add);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(results)
        .singleElement()
        .isInstanceOfSatisfying(
            InvocationResult.Failed.class,
            failed -> assertThat(failed.error().outcome()).isEqualTo(expected));
  }

  @Test
  void zoneWithoutUplinkFailsTheRequestsThatItHasForwardedInside() {
    var cluster = SimulatedCluster.startNodes(6, 1);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SimulatedNode gateway =
        cluster.getNodesExcept(owner).stream()
            .filter(node -> node.getZone().equals(owner.getZone()))
            .findFirst()
            .orElseThrow();
    cluster.read(OBJECT_ID, gateway);
    LastingFault.ZONE_LOSES_UPLINK.start(cluster.getFleet(), owner);
    var results = new ArrayList<InvocationResult.Final>();

    gateway.submitRequest(OBJECT_ID, createRequest("POST", "first"), results::add);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(results)
        .singleElement()
        .isInstanceOfSatisfying(
            InvocationResult.Failed.class,
            failed -> assertThat(failed.error().outcome()).isEqualTo(Outcome.UNKNOWN));
  }

  private static Invocation.Http createRequest(String method, String origin) {
    byte[] body =
        method.equals("GET")
            ? new byte[0]
            : new Command(origin, 1, Command.Kind.WRITE, 0, 0).encode();
    return new Invocation.Http(Principal.ANONYMOUS, method, "", "", List.of(), body, null, null);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void nodeWithoutPeersClosesItsSocketsSoonAfterItIsRevoked(int nodeCount) {
    var cluster = SimulatedCluster.startNodes(nodeCount, 1);
    cluster.runFor(Duration.ofSeconds(20));
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);

    cluster.isolateNodes(owner);

    assertThat(
            cluster.measureDuration(
                () ->
                    cluster.waitUntil(
                        "it is isolated", () -> owner.getCore().getClusterStatus().isolated())))
        .isLessThan(Duration.ofMillis(1200));
  }

  @Test
  void isolatedNodeThatHasRejoinedDelaysNoActivation() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    cluster.isolateNodes(cluster.getNodes().getFirst());
    cluster.runFor(Duration.ofSeconds(10));

    for (int index = 0; index < 20; index++) {
      ObjectId objectId = Ledger.getObjectId(index);
      assertThat(cluster.measureDuration(() -> cluster.read(objectId)))
          .isLessThan(Duration.ofMillis(500));
    }
  }

  @Test
  void bucketOutageWithAShortPartitionClosesNoSocket() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    long epoch = cluster.writeAndWaitForAck(socket).position().epoch();

    cluster.startBucketOutage();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.isolateNodes(owner);
    cluster.runFor(Duration.ofMillis(2500));
    cluster.healNetwork();
    cluster.runFor(Duration.ofMinutes(2));
    cluster.endBucketOutage();

    assertThat(cluster.writeAndWaitForAck(socket).position().epoch()).isEqualTo(epoch);
    assertThat(cluster.getEventCount("gateway_withdrawn")).isZero();
  }
}
