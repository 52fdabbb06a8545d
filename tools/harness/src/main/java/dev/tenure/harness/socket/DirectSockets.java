package dev.tenure.harness.socket;

import dev.tenure.client.transport.Link;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The WebSockets of one generator thread, directly on epoll. With tens of thousands of sockets, the
 * cache misses in a Netty channel and its pipeline cost nearly as much as the system calls
 * (journal/decisions/load-generator.md). Reads are deferred to {@link #serveReadySockets}, so that
 * a burst of input does not delay a scheduled write, nor a viewer's input a writer's confirmation.
 *
 * <p>Thread: the event loop, which must use Netty's epoll transport.
 */
public final class DirectSockets implements Link.Factory {
  static final int BUFFER_BYTES = 64 * 1024;

  /** So many bytes take about as long as one small read, and count as one. */
  private static final int BYTES_PER_READ_COST = 4096;

  final ByteBuffer receiveBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  final ByteBuf receivedBytes = Unpooled.wrappedBuffer(receiveBuffer);
  final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  final ByteBuf encodedFrame = Unpooled.buffer(BUFFER_BYTES);
  private final ArrayDeque<DirectLink> answerLinks = new ArrayDeque<>();
  private final ArrayDeque<DirectLink> otherLinks = new ArrayDeque<>();
  private final PollClock clock;

  public DirectSockets(PollClock clock) {
    this.clock = clock;
  }

  @Override
  public Link openLink(EventLoop eventLoop, URI uri, String subprotocols, Link.Handler handler) {
    var link = new DirectLink(this, handler);
    eventLoop.execute(() -> link.connect((IoEventLoop) eventLoop, uri, subprotocols));
    return link;
  }

  public boolean hasReadySockets() {
    return !answerLinks.isEmpty() || !otherLinks.isEmpty();
  }

  /** Serves up to {@code maxCount} of each kind, and returns whether more are ready. */
  public boolean serveReadySockets(int maxCount) {
    serveLinks(answerLinks, maxCount);
    serveLinks(otherLinks, maxCount);
    return hasReadySockets();
  }

  void markReady(DirectLink link) {
    if (!link.isQueued) {
      link.isQueued = true;
      link.earliestArrivalNanos = clock.getPolledArrivalNanos();
      (link.handler.isAwaitingAnswer() ? answerLinks : otherLinks).add(link);
    }
  }

  private void serveLinks(ArrayDeque<DirectLink> links, int maxCount) {
    for (int count = 0; count < maxCount && !links.isEmpty(); count++) {
      DirectLink link = links.remove();
      link.isQueued = false;
      clock.beginRead(link.earliestArrivalNanos);
      count += link.transferBytes() / BYTES_PER_READ_COST;
    }
  }
}
