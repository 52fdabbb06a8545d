package dev.tenure.e2e.objectapi;

import static dev.tenure.e2e.objectapi.ProbeCluster.toProbeId;

import dev.tenure.client.ObjectListener;
import dev.tenure.client.TenureClient;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * A socket that keeps an object at its owner while a test connects through the other nodes. Without
 * it, the object could reach its idle timeout and activate again at one of those nodes.
 */
final class OwnerPin implements AutoCloseable {
  private final ProbeCluster cluster;
  private final String name;
  private final TenureClient client;

  OwnerPin(ProbeCluster cluster, String name) throws ExecutionException, InterruptedException {
    this.cluster = cluster;
    this.name = name;
    client =
        TenureClient.builder(cluster.nodes.getNodeUrls()).setTokenSupplier(() -> "pin").build();
    client.connect(toProbeId(name), "", new ObjectListener() {}).query(new byte[0]).get();
  }

  List<URI> listGatewayUrls() {
    URI ownerUrl = cluster.nodes.findOwner(toProbeId(name)).getUrl();
    return cluster.nodes.getNodeUrls().stream().filter(url -> !url.equals(ownerUrl)).toList();
  }

  /** Closes the socket, and waits until the object has run {@code onClose} for it. */
  void release() {
    client.close();
    cluster.waitUntilKeyEquals(name, "closed", "pin;");
  }

  @Override
  public void close() {
    client.close();
  }
}
