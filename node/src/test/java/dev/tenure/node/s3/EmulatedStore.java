package dev.tenure.node.s3;

import dev.tenure.emulator.Emulator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import tools.jackson.databind.json.JsonMapper;

/** An emulator in this process, and clients of it that are named node-1. */
public final class EmulatedStore implements AutoCloseable {
  private final Emulator emulator;
  private final S3Store store;
  private final S3Store defaultTimeoutStore;

  public EmulatedStore(Path directory) throws IOException {
    emulator =
        Emulator.startWithDirectory(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), directory);
    var config = S3Config.createWithKey("s3://bucket/test", emulator.getEndpoint(), "id", "secret");
    store = new S3Store(config.withProgressTimeout(Duration.ofMinutes(5)), "node-1");
    defaultTimeoutStore = new S3Store(config, "node-1");
  }

  /** Returns a client for which a slow machine does not turn an answer into a timeout. */
  public S3Store getStore() {
    return store;
  }

  /** Returns a client for faults that leave a request unanswered. */
  public S3Store getDefaultTimeoutStore() {
    return defaultTimeoutStore;
  }

  /** Accepts single quotes in {@code json}. */
  public void setFaults(String json) {
    emulator.setFaults(json.replace('\'', '"'));
  }

  public int getRequestCount() {
    return JsonMapper.shared().readTree(emulator.getStatsJson()).at("/total/requests").asInt();
  }

  @Override
  public void close() throws IOException {
    store.close();
    defaultTimeoutStore.close();
    emulator.close();
  }
}
