package dev.tenure.harness.relay;

import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.Limits;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code tenure bench-relay}: the roofline of a node. It serves the same frames on the same
 * libraries, with no state, log, peer or handover between threads: each thread has its own port,
 * and the generator sends all sockets of a board to one port.
 */
@Command(
    name = "bench-relay",
    hidden = true,
    description = "Relays whiteboard traffic without storing it, and prints its URLs. Needs Linux.")
public final class RelayCommand implements Callable<Integer> {
  private static final int MAX_UPGRADE_REQUEST_BYTES = 8192;
  private static final WebSocketServerProtocolConfig WEBSOCKET_CONFIG =
      WebSocketServerProtocolConfig.newBuilder()
          .websocketPath("/objects")
          .checkStartsWith(true)
          .subprotocols(ClientFrame.SUBPROTOCOL)
          .withUTF8Validator(false)
          .maxFramePayloadLength(Limits.MAX_CLIENT_WEBSOCKET_MESSAGE_BYTES)
          .build();

  @Option(names = "--threads", description = "Event loops, each with a port. Default: 4.")
  private int threadCount = 4;

  @Option(names = "--host", description = "The address to listen on. Default: 127.0.0.1.")
  private String host = "127.0.0.1";

  @Option(names = "--first-port", description = "The first loop's port. Default: any free ports.")
  private int firstPort;

  /** Serves until standard input is closed. */
  @Override
  public Integer call() throws IOException {
    var group = new MultiThreadIoEventLoopGroup(threadCount, EpollIoHandler.newFactory());
    var urls = new StringJoiner(",");
    for (int index = 0; index < threadCount; index++) {
      var boards = new HashMap<String, RelaySession.Board>();
      ServerBootstrap bootstrap =
          new ServerBootstrap().group(group.next()).channel(EpollServerSocketChannel.class);
      var address = new InetSocketAddress(host, firstPort == 0 ? 0 : firstPort + index);
      urls.add(
          bindListener(bootstrap, address, channel -> new RelaySession(channel, boards))
              .toString());
    }
    System.out.println(urls);
    System.in.transferTo(OutputStream.nullOutputStream());
    return 0;
  }

  /** Accepts tenure.v1 WebSockets on {@code address}, and returns its URL. */
  public static URI bindListener(
      ServerBootstrap bootstrap,
      InetSocketAddress address,
      Function<Channel, ChannelHandler> sessionFactory) {
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    new HttpServerCodec(),
                    new HttpObjectAggregator(MAX_UPGRADE_REQUEST_BYTES),
                    new WebSocketServerProtocolHandler(WEBSOCKET_CONFIG),
                    sessionFactory.apply(channel));
          }
        };
    Channel listener =
        bootstrap.childHandler(initializer).bind(address).syncUninterruptibly().channel();
    return URI.create(
        "http://%s:%d"
            .formatted(
                address.getHostString(), ((InetSocketAddress) listener.localAddress()).getPort()));
  }
}
