package dev.tenure.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClosingOrderTest {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  @Test
  void socketHasAHighDescriptorUntilItsChannelCloses() throws Exception {
    assumeTrue(Epoll.isAvailable(), "the order is that of Linux");
    EventLoopGroup group = SocketTransport.createEventLoopGroup("test", 1);
    try {
      var channel = new EpollServerSocketChannel();
      group.register(channel).sync();
      int original = channel.fd().intValue();
      String socket = readTarget(DESCRIPTORS.resolve(Integer.toString(original)));

      group.submit(() -> ClosingOrder.prioritizeChannel(channel)).sync();
      List<Integer> descriptors = listDescriptors(socket);
      channel.close().sync();

      assertThat(descriptors).hasSize(2).startsWith(original);
      assertThat(descriptors.getLast()).isGreaterThan(900);
      assertThat(listDescriptors(socket)).isEmpty();
    } finally {
      var _ = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private static List<Integer> listDescriptors(String target) throws IOException {
    try (var links = Files.list(DESCRIPTORS)) {
      return links
          .filter(link -> readTarget(link).equals(target))
          .map(link -> Integer.valueOf(link.getFileName().toString()))
          .sorted()
          .toList();
    }
  }

  /** Another thread may have closed the descriptor. */
  private static String readTarget(Path link) {
    try {
      return Files.readSymbolicLink(link).toString();
    } catch (IOException _) {
      return "";
    }
  }
}
