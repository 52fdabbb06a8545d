package dev.tenure.node.s3;

import dev.tenure.emulator.Emulator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import tools.jackson.databind.json.JsonMapper;

/** An emulator in this process, and a client of it that is named node-1. */
public final class EmulatedStore implements AutoCloseable {
  private final Emulator emulator;
  private final S3Store store;

  public EmulatedStore(Path directory) throws IOException {
    emulator =
        Emulator.startWithDirectory(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), directory);
    store =
        new S3Store(
            S3Config.createWithKey("s3://bucket/test", emulator.getEndpoint(), "id", "secret"),
            "node-1");
  }

  public S3Store getStore() {
    return store;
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
    emulator.close();
  }
}
