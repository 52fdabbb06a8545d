package dev.tenure.cli.dev;

import dev.tenure.harness.cluster.Installation;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.disk.DirectoryLock;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a development cluster until a signal ends this process. */
@Command(name = "dev", description = "Runs an S3 emulator and a cluster on this machine.")
public final class DevCommand implements Callable<Integer> {
  @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes. Default: 3.")
  private int nodeCount = 3;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Holds the bucket, the disks, the logs and cluster.json. Default: .tenure/dev.")
  private Path dataDirectory = Path.of(".tenure", "dev");

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The emulator's port. Node N uses three ports from P + 10 N. Default: 7000.")
  private int basePort = 7000;

  @Option(
      names = "--app",
      paramLabel = "JAR",
      description =
          "The application, which is redeployed when it changes. Default: the whiteboard.")
  private @Nullable Path applicationJar;

  @Parameters(paramLabel = "NODE_OPTIONS", description = "After --, options for every node.")
  private List<String> nodeOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var layout = new DevLayout(dataDirectory.toAbsolutePath().normalize(), basePort, nodeCount);
    Installation installation = Installation.locate();
    Path jar =
        applicationJar == null ? installation.getWhiteboardJar() : applicationJar.toAbsolutePath();
    if (!Files.isRegularFile(jar)) {
      throw new OperatorException("--app: " + jar + " is not a file");
    }
    var output = new PrintWriter(System.out, true, System.out.charset());
    try (var _ = DirectoryLock.acquire(layout.directory())) {
      layout.checkPortsAreFree();
      var watcher = new JarWatcher(jar);
      var cluster = new DevCluster(layout, installation.getLauncher(), jar, nodeOptions);
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::stop, "tenure-dev-stop"));
      cluster.start();
      printAddresses(layout, output);
      if (applicationJar == null) {
        Thread.sleep(Long.MAX_VALUE);
      }
      while (true) {
        watcher.waitForRebuild();
        output.println(jar.getFileName() + " changed; restarting the nodes one at a time");
        cluster.restartNodes(output);
      }
    }
  }

  private static void printAddresses(DevLayout layout, PrintWriter output) {
    output.printf("Open %s/%n", DevLayout.formatUrl(layout.getNodes().getFirst().clientPort()));
    for (DevLayout.Node node : layout.getNodes()) {
      output.printf(
          "  %s  %s/  admin %s/%n",
          node.name(),
          DevLayout.formatUrl(node.clientPort()),
          DevLayout.formatUrl(node.adminPort()));
    }
    output.printf(
        "  bucket  %s at %s%n", DevLayout.BUCKET_URL, DevLayout.formatUrl(layout.basePort()));
    output.printf("Logs and cluster.json are in %s. Press Ctrl-C to stop.%n", layout.directory());
  }
}
