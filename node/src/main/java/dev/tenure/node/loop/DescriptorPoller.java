package dev.tenure.node.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.locks.LockSupport;

/**
 * Waits until one of several loops has input.
 *
 * <p>Thread: one at a time calls {@link #poll}, and any may call {@link #wakeUp}.
 */
interface DescriptorPoller {
  /** Returns a mask of the {@code descriptors} that may be readable. A negative one is skipped. */
  int poll(int[] descriptors, long timeoutNanos);

  /** Ends the current wait, or the next. */
  void wakeUp();

  static DescriptorPoller create(int descriptorCount) {
    return Epoll.isAvailable() ? new Linux(descriptorCount) : new Portable();
  }

  /** Waits for the loops' epoll sets with ppoll(2). */
  final class Linux implements DescriptorPoller {
    private static final MethodHandle PPOLL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("ppoll"),
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS));

    // The layout of struct pollfd.
    private static final long POLLFD_BYTES = 8;
    private static final long EVENTS_OFFSET = 4;
    private static final long RETURNED_EVENTS_OFFSET = 6;
    private static final short POLLIN = 1;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private final FileDescriptor wakeUpEvent = Native.newEventFd();
    private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);

    /** The loops' descriptors, and then {@link #wakeUpEvent}. */
    private final MemorySegment requests;

    private Linux(int descriptorCount) {
      requests = Arena.ofAuto().allocate(POLLFD_BYTES * (descriptorCount + 1), Integer.BYTES);
      for (int index = 0; index <= descriptorCount; index++) {
        requests.set(JAVA_INT, POLLFD_BYTES * index, wakeUpEvent.intValue());
        requests.set(JAVA_SHORT, POLLFD_BYTES * index + EVENTS_OFFSET, POLLIN);
      }
    }

    @Override
    public int poll(int[] descriptors, long timeoutNanos) {
      for (int index = 0; index < descriptors.length; index++) {
        requests.set(JAVA_INT, POLLFD_BYTES * index, descriptors[index]);
      }
      timeout.setAtIndex(JAVA_LONG, 0, timeoutNanos / NANOS_PER_SECOND);
      timeout.setAtIndex(JAVA_LONG, 1, timeoutNanos % NANOS_PER_SECOND);
      // A failure is a signal or a passing lack of kernel memory, and the caller polls again.
      if (callPpoll(descriptors.length + 1L) <= 0) {
        return 0;
      }
      if (isReadable(descriptors.length)) {
        Native.eventFdRead(wakeUpEvent.intValue());
      }
      int readableMask = 0;
      for (int index = 0; index < descriptors.length; index++) {
        readableMask |= isReadable(index) ? 1 << index : 0;
      }
      return readableMask;
    }

    @Override
    public void wakeUp() {
      Native.eventFdWrite(wakeUpEvent.intValue(), 1);
    }

    private boolean isReadable(int index) {
      return requests.get(JAVA_SHORT, POLLFD_BYTES * index + RETURNED_EVENTS_OFFSET) != 0;
    }

    private int callPpoll(long requestCount) {
      try {
        return (int) PPOLL.invokeExact(requests, requestCount, timeout, MemorySegment.NULL);
      } catch (Throwable e) {
        throw new LinkageError("cannot call ppoll", e);
      }
    }
  }

  /** Java cannot wait for several selectors, so it reports all of them after a short sleep. */
  final class Portable implements DescriptorPoller {
    private static final long MAX_SLEEP_NANOS = 1_000_000;

    @Override
    public int poll(int[] descriptors, long timeoutNanos) {
      LockSupport.parkNanos(Math.min(timeoutNanos, MAX_SLEEP_NANOS));
      return -1;
    }

    @Override
    public void wakeUp() {}
  }
}
