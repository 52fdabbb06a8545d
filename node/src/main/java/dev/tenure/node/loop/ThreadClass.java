package dev.tenure.node.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Tells the Linux scheduler which threads are on the write path. Without it, a thread that wakes on
 * a busy core waits out the running thread's slice of about 3 ms; see
 * journal/decisions/write-path.md. No class needs a privilege, and other systems ignore them.
 */
public enum ThreadClass {
  /** Asks for the shortest slice, with which it preempts on waking (Linux 6.12 and later). */
  LATENCY_CRITICAL(0, 100_000),

  /** Compression and uploads: it keeps a share of a busy core, but yields to the write path. */
  BACKGROUND(5, 0),

  /** Gets under 2% of a busy core. The kernel caps the resulting nice value at 19. */
  IDLE(19, 0);

  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_FLAG_RESET_ON_FORK = 1;
  private static final int PRIO_PROCESS = 0;

  private final int niceIncrement;
  private final long sliceNanos;

  ThreadClass(int niceIncrement, long sliceNanos) {
    this.niceIncrement = niceIncrement;
    this.sliceNanos = sliceNanos;
  }

  /** Creates daemon threads of this class, named {@code name} and a number. */
  public ThreadFactory createFactory(String name) {
    var threadCount = new AtomicInteger();
    return task -> createThread(name + "-" + threadCount.incrementAndGet(), task);
  }

  public Thread createThread(String name, Runnable task) {
    Runnable classifiedTask =
        () -> {
          applyToThread(0);
          task.run();
        };
    var thread = new FastThreadLocalThread(classifiedTask, name);
    thread.setDaemon(true);
    return thread;
  }

  /** {@code threadId} is the kernel's, or 0 for the current thread. */
  void applyToThread(long threadId) {
    Syscalls syscalls = Syscalls.INSTANCE;
    if (syscalls == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      // The layout is struct sched_attr of sched_setattr(2), with policy SCHED_OTHER.
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
      attributes.set(JAVA_LONG, 8, SCHED_FLAG_RESET_ON_FORK);
      int processId = (int) ProcessHandle.current().pid();
      int processNice = (int) syscalls.getPriority().invokeExact(PRIO_PROCESS, processId);
      attributes.set(JAVA_INT, 16, processNice + niceIncrement);
      attributes.set(JAVA_LONG, 24, sliceNanos);
      long result =
          (long)
              syscalls
                  .syscall()
                  .invokeExact(syscalls.setAttributesNumber(), threadId, attributes, 0L);
      if (result != 0) {
        LoggerFactory.getLogger(ThreadClass.class).debug("sched_setattr was refused for {}", this);
      }
    } catch (Throwable e) {
      throw new LinkageError("cannot call sched_setattr", e);
    }
  }

  /** The C library has no wrapper for sched_setattr before glibc 2.41. */
  private record Syscalls(
      MethodHandle syscall, MethodHandle getPriority, long setAttributesNumber) {
    static final @Nullable Syscalls INSTANCE = link();

    private static @Nullable Syscalls link() {
      long number =
          switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
            case "Linux amd64" -> 314;
            case "Linux aarch64" -> 274;
            default -> 0;
          };
      if (number == 0) {
        return null;
      }
      Linker linker = Linker.nativeLinker();
      return new Syscalls(
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
              Linker.Option.firstVariadicArg(1)),
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("getpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT)),
          number);
    }
  }
}
