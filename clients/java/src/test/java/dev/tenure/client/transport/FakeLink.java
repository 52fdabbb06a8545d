package dev.tenure.client.transport;

import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.buffer.Unpooled;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A link that opens at once, records the client's frames, and delivers what a test says. */
public final class FakeLink implements Link {
  private final URI uri;
  private final Handler handler;
  private final List<FakeLink> openLinks;
  private final List<List<ClientFrame>> sentMessages = new ArrayList<>();
  private int answeredPingCount;

  private FakeLink(URI uri, Handler handler, List<FakeLink> openLinks) {
    this.uri = uri;
    this.handler = handler;
    this.openLinks = openLinks;
  }

  /** Returns options whose links are in {@code openLinks} until they close. */
  public static TransportOptions createOptions(List<FakeLink> openLinks) {
    return new TransportOptions(
        () -> List.of(URI.create("http://127.0.0.1:1")),
        () -> "",
        Duration.ofHours(1),
        (eventLoop, uri, _, handler) -> {
          openLinks.add(new FakeLink(uri, handler, openLinks));
          eventLoop.execute(handler::onOpened);
          return openLinks.getLast();
        },
        false,
        NodeOrder.HASHED);
  }

  public void receiveFrame(ServerFrame frame) {
    handler.onBytesReceived();
    handler.onMessage(Unpooled.wrappedBuffer(ServerFrameCodec.encode(frame)));
  }

  URI getUri() {
    return uri;
  }

  void answerPings() {
    List<ClientFrame.Ping> pings = listSentFrames(ClientFrame.Ping.class);
    while (answeredPingCount < pings.size()) {
      receiveFrame(new ServerFrame.Pong(pings.get(answeredPingCount++).id()));
    }
  }

  public void refuseUpgrade(int httpStatus) {
    handler.onLost("refused", httpStatus);
  }

  public void fail() {
    handler.onLost("reset", NO_STATUS);
  }

  public <T extends ClientFrame> List<T> listSentFrames(Class<T> type) {
    return sentMessages.stream()
        .flatMap(List::stream)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  public List<ClientFrame> getLastMessage() {
    return sentMessages.getLast();
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void writeMessage(byte[] bytes, int length) {
    sentMessages.add(ClientFrameCodec.decodeAll(Arrays.copyOf(bytes, length)));
  }

  @Override
  public void close() {
    openLinks.remove(this);
  }
}
