package dev.tenure.node.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tenure.node.loop.SocketTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An experiment that gives each client connection to the core that serves its object's hash; see
 * journal/log-per-core.md. The cores with one index form a cluster, so no two copies of a log share
 * a process. It supports neither TLS nor calls between objects, and only the first core drains.
 *
 * <p>Thread: the accepting thread, until the connection moves.
 */
public final class CoreDispatcher extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Pattern OBJECT_PATH = Pattern.compile("\\S+ /objects/([^/]+/[^/? ]+)");
  private static final int MAX_HEAD_BYTES = 64 << 10;

  private final List<Gateway> gateways;
  private String input = "";

  private CoreDispatcher(List<Gateway> gateways) {
    this.gateways = gateways;
  }

  public static void bind(InetSocketAddress address, List<Gateway> gateways) {
    SocketTransport.bindServer(
        new ServerBootstrap()
            .group(SocketTransport.createEventLoopGroup("dispatcher", 1))
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new CoreDispatcher(gateways));
                  }
                }),
        address);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    input += bytes.toString(ISO_8859_1);
    if (input.contains("\r\n\r\n")) {
      dispatchConnection(context.channel());
    } else if (input.length() > MAX_HEAD_BYTES) {
      var _ = context.close();
    }
  }

  private void dispatchConnection(Channel channel) {
    Matcher path = OBJECT_PATH.matcher(input);
    Gateway gateway =
        gateways.get(
            path.lookingAt() ? Math.floorMod(path.group(1).hashCode(), gateways.size()) : 0);
    // A second request on this connection could name an object of another core.
    String request =
        input.toLowerCase(Locale.ROOT).contains("upgrade: websocket")
            ? input
            : input.replaceFirst("\r\n", "\r\nConnection: close\r\n");
    channel.pipeline().remove(this);
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> gateway.adoptConnection(channel, Unpooled.copiedBuffer(request, ISO_8859_1)));
  }
}
