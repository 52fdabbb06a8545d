package dev.tenure.node.s3;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import picocli.CommandLine;

/** An {@link S3Store} whose requests go to a handler on loopback. */
public final class StubStore implements AutoCloseable {
  private final HttpServer server;
  private final S3Store store;

  public StubStore(HttpHandler handler, boolean hasUnquotedEtags) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = HttpServer.create(address, 0, "/", handler);
    server.start();
    BucketOptions options =
        CommandLine.populateCommand(
            new BucketOptions(),
            "--bucket=s3://bucket",
            "--endpoint=http://127.0.0.1:" + server.getAddress().getPort(),
            "--region=us-east-1",
            "--access-key-id=id",
            "--secret-access-key=secret",
            "--unquoted-etags=" + hasUnquotedEtags);
    store = new S3Store(options.toConfig().withProgressTimeout(Duration.ofMinutes(1)), "test");
  }

  public S3Store getStore() {
    return store;
  }

  @Override
  public void close() {
    store.close();
    server.stop(0);
  }
}
