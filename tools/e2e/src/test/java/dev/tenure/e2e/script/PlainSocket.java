package dev.tenure.e2e.script;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A WebSocket whose short text messages, and then whose close, are read in order. */
final class PlainSocket implements WebSocket.Listener, AutoCloseable {
  private final HttpClient client = HttpClient.newHttpClient();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final WebSocket socket;

  PlainSocket(URI nodeUrl, String path) {
    URI url = URI.create("ws://" + nodeUrl.getAuthority() + path);
    socket = client.newWebSocketBuilder().buildAsync(url, this).join();
  }

  String exchangeText(String text) throws InterruptedException {
    socket.sendText(text, true).join();
    return takeEvent();
  }

  String takeEvent() throws InterruptedException {
    return Objects.requireNonNull(events.poll(60, TimeUnit.SECONDS), "no message within 60 s");
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket source, CharSequence text, boolean isLast) {
    events.add(text.toString());
    source.request(1);
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket source, int statusCode, String reason) {
    events.add("closed " + statusCode);
    return null;
  }

  @Override
  public void close() {
    socket.abort();
    client.shutdownNow();
  }
}
