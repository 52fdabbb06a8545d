package dev.tenure.node.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tenure.node.common.OpenFileBudget;
import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Makes Linux close a killed node's ports and heartbeat connections first. It closes sockets from
 * the highest descriptor down, at about 20 ms for each thousand, and those have the lowest. Peers
 * would meanwhile notice nothing, and clients would reconnect to the dead node's port.
 *
 * <p>Thread: any, unless another may close the channel meanwhile.
 */
public final class ClosingOrder {
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int DUPLICATE_COUNT = 64;

  /** The kernel's table then takes 2 MiB. */
  private static final int MAX_DESCRIPTOR_COUNT = 1 << 18;

  private static final int FIRST_DESCRIPTOR =
      Math.clamp(OpenFileBudget.readFromProcess().openFileLimit(), 0, MAX_DESCRIPTOR_COUNT)
          - DUPLICATE_COUNT;

  private ClosingOrder() {}

  private static final class Calls {
    static final MethodHandle FCNTL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("fcntl"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
  }

  /**
   * Gives the socket a second, high descriptor until {@code channel} closes. Without epoll or a
   * free descriptor it does nothing, and a kill is only noticed later.
   */
  public static void prioritizeChannel(Channel channel) {
    if (channel instanceof UnixChannel socket && channel.isOpen()) {
      int duplicate = duplicateDescriptor(socket.fd().intValue());
      if (duplicate >= 0) {
        var _ = channel.closeFuture().addListener(_ -> new FileDescriptor(duplicate).close());
      }
    }
  }

  private static int duplicateDescriptor(int descriptor) {
    try {
      return (int) Calls.FCNTL.invokeExact(descriptor, F_DUPFD_CLOEXEC, FIRST_DESCRIPTOR);
    } catch (Throwable e) {
      throw new LinkageError("cannot call fcntl", e);
    }
  }
}
