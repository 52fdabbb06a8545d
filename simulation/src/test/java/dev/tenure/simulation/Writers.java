package dev.tenure.simulation;

import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Clients that write one at a time. Each object has a client on every node. */
final class Writers {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(250);
  private static final int PADDING_BYTES = 2000;

  private final SimulatedCluster cluster;
  private final List<SocketClient> sockets = new ArrayList<>();
  private final Map<SocketClient, Long> sendNanos = new LinkedHashMap<>();
  private int objectCount;
  private long maxWaitNanos;

  Writers(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    cluster.getNodes().forEach(this::addObject);
    writeFor(Duration.ofSeconds(3));
  }

  /** The client on {@code firstNode} comes first, so that node usually becomes the owner. */
  void addObject(SimulatedNode firstNode) {
    int objectIndex = objectCount++;
    Stream.concat(Stream.of(firstNode), cluster.getNodesExcept(firstNode).stream().limit(4))
        .forEach(
            node -> {
              SocketClient socket = cluster.connectSocket(Ledger.getObjectId(objectIndex));
              socket.getClient().setNodeFilter(other -> other.equals(node) || !node.isReady());
              sockets.add(socket);
              if (node.equals(firstNode)) {
                writeFor(WRITE_INTERVAL);
              }
            });
  }

  /** Returns the longest wait of a write so far, those that still wait included. */
  Duration writeFor(Duration duration) {
    for (long count = duration.dividedBy(WRITE_INTERVAL); count > 0; count--) {
      for (SocketClient socket : sockets) {
        if (sendNanos.putIfAbsent(socket, getNowNanos()) == null) {
          socket.write(
              Command.Kind.WRITE, 0, PADDING_BYTES, _ -> recordWait(sendNanos.remove(socket)));
        }
      }
      cluster.runFor(WRITE_INTERVAL);
    }
    sendNanos.values().forEach(this::recordWait);
    return Duration.ofNanos(maxWaitNanos);
  }

  private void recordWait(long startNanos) {
    maxWaitNanos = Math.max(maxWaitNanos, getNowNanos() - startNanos);
  }

  private long getNowNanos() {
    return cluster.getFleet().getWorld().getNowNanos();
  }
}
