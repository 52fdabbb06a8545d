package dev.tenure.cli.dev;

import dev.tenure.cli.script.BundleBuilder;
import dev.tenure.cli.script.EnvironmentOption;
import dev.tenure.harness.cluster.Installation;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.disk.DirectoryLock;
import dev.tenure.node.script.Bundle;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
      paramLabel = "PATH",
      description =
          "A jar or a TypeScript project, which is redeployed when it changes. Default: the whiteboard.")
  private @Nullable Path applicationJar;

  @Mixin private final EnvironmentOption environment = new EnvironmentOption();

  @Parameters(paramLabel = "NODE_OPTIONS", description = "After --, options for every node.")
  private List<String> nodeOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var layout = new DevLayout(dataDirectory.toAbsolutePath().normalize(), basePort, nodeCount);
    Installation installation = Installation.locate();
    Path jar =
        applicationJar == null ? installation.getWhiteboardJar() : applicationJar.toAbsolutePath();
    if (!Files.exists(jar)) {
      throw new OperatorException("--app: " + jar + " is not a file or a directory");
    }
    var output = new PrintWriter(System.out, true, System.out.charset());
    try (var _ = DirectoryLock.acquire(layout.directory())) {
      layout.checkPortsAreFree();
      if (Files.isDirectory(jar)) {
        runProject(jar.normalize(), layout, installation, output);
      }
      var watcher = new JarWatcher(jar);
      DevCluster cluster = startCluster(layout, installation, jar, output);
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

  /** Builds and runs a TypeScript project, and does not return. */
  private void runProject(
      Path project, DevLayout layout, Installation installation, PrintWriter output)
      throws IOException, InterruptedException {
    var builder = new BundleBuilder(installation, environment);
    Path bundle = layout.directory().resolve("app.zip");
    var watcher = new SourceWatcher(project, layout.directory());
    BundleBuilder.writeBundle(builder.buildFiles(project), bundle);
    // Each shard has a worker process.
    nodeOptions.addAll(0, List.of("--shards", "2"));
    DevCluster cluster = startCluster(layout, installation, bundle, output);
    // Null while the nodes may differ.
    Bundle.Types types = readTypes(bundle);
    while (true) {
      watcher.waitForChange();
      byte[] deployed = Files.readAllBytes(bundle);
      try {
        BundleBuilder.writeBundle(builder.buildFiles(project), bundle);
      } catch (OperatorException e) {
        output.println(e.getMessage() + "\nThe previous version is still running.");
      }
      if (Arrays.equals(deployed, Files.readAllBytes(bundle))) {
        continue;
      }
      var newTypes = readTypes(bundle);
      if (newTypes.equals(types)) {
        cluster.deployBundle(output);
      } else {
        output.println("The object types have changed; restarting the nodes one at a time");
        types = cluster.restartNodes(output) ? newTypes : null;
      }
    }
  }

  private static Bundle.Types readTypes(Path bundle) throws IOException {
    return Bundle.read(bundle).base().types();
  }

  private DevCluster startCluster(
      DevLayout layout, Installation installation, Path application, PrintWriter output)
      throws IOException {
    var cluster = new DevCluster(layout, installation.getLauncher(), application, nodeOptions);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::stop, "tenure-dev-stop"));
    cluster.start();
    printAddresses(layout, output);
    return cluster;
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
