package dev.tenure.cli.emulator;

import dev.tenure.emulator.Emulator;
import dev.tenure.node.common.HostPort;
import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the emulator until the process ends. Its store needs no clean shutdown. */
@Command(
    name = "emulator",
    description = "Runs a local S3 server with fault injection, or injects faults before another.")
public final class EmulatorCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(EmulatorCommand.class);

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address to serve. Default: 127.0.0.1:7000.")
  private HostPort listen = new HostPort("127.0.0.1", 7000);

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Store objects in DIR.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--upstream",
      paramLabel = "URL",
      description = "Forward requests to this S3 server instead of storing objects.")
  private @Nullable URI upstream;

  @Option(names = "--faults", paramLabel = "JSON", description = "The faults to start with.")
  private @Nullable String faults;

  @Override
  public Integer call() throws InterruptedException {
    try (Emulator emulator = startEmulator()) {
      if (faults != null) {
        emulator.setFaults(faults);
      }
      if (!listen.isLoopback()) {
        LOGGER.warn("the emulator authenticates no request, and {} is not loopback", listen);
      }
      System.out.println("S3 emulator at " + emulator.getEndpoint());
      emulator.waitUntilClosed();
      return 0;
    } catch (IOException e) {
      throw new OperatorException(
          e.getClass() == IOException.class ? String.valueOf(e.getMessage()) : e.toString(), e);
    }
  }

  private Emulator startEmulator() throws IOException {
    if (dataDirectory != null && upstream == null) {
      return Emulator.startWithDirectory(listen.resolve(), dataDirectory);
    }
    if (upstream != null && dataDirectory == null) {
      return Emulator.startWithUpstream(listen.resolve(), upstream);
    }
    throw new IllegalArgumentException("expected exactly one of --data-dir and --upstream");
  }
}
