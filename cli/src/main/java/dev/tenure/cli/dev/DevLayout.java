package dev.tenure.cli.dev;

import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The ports and paths of a development cluster. Node N has the ports from basePort + 10 N. */
record DevLayout(Path directory, int basePort, int nodeCount) {
  static final String BUCKET_URL = "s3://tenure/dev";
  private static final int PORTS_PER_NODE = 10;
  private static final int MAX_NODE_COUNT = 99;
  private static final int MAX_PORT = 65535;

  DevLayout {
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException("--nodes must be from 1 to 99, but is " + nodeCount);
    }
    int maxBasePort = MAX_PORT - PORTS_PER_NODE * (nodeCount + 1);
    if (basePort < 1 || basePort > maxBasePort) {
      throw new IllegalArgumentException(
          "--base-port must be from 1 to %d, but is %d".formatted(maxBasePort, basePort));
    }
  }

  record Node(String name, Path dataDirectory, int clientPort, int peerPort, int adminPort) {}

  static String formatAddress(int port) {
    return "127.0.0.1:" + port;
  }

  static URI formatUrl(int port) {
    return URI.create("http://" + formatAddress(port));
  }

  List<Node> getNodes() {
    return IntStream.rangeClosed(1, nodeCount).mapToObj(this::getNode).toList();
  }

  private Node getNode(int number) {
    String name = "node-" + number;
    int port = basePort + PORTS_PER_NODE * number;
    return new Node(name, directory.resolve(name), port, port + 1, port + 2);
  }

  Path getLogFile(String processName) {
    return directory.resolve(processName + ".log");
  }

  Path getClusterFile() {
    return directory.resolve("cluster.json");
  }

  /** Without this check, another server's answer could be taken for readiness. */
  void checkPortsAreFree() {
    checkPortIsFree(basePort);
    for (Node node : getNodes()) {
      List.of(node.clientPort(), node.peerPort(), node.adminPort())
          .forEach(DevLayout::checkPortIsFree);
    }
  }

  private static void checkPortIsFree(int port) {
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
    } catch (IOException e) {
      throw new OperatorException(
          "port %d is not available (%s); choose another --base-port"
              .formatted(port, e.getMessage()),
          e);
    }
  }
}
