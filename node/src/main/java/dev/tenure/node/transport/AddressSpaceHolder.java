package dev.tenure.node.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tenure.node.heap.HeapFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes Linux close this process's sockets as soon as it is killed. The kernel otherwise unmaps the
 * heap first, which takes about 0.1 s per GiB, and peers and clients see only silence meanwhile.
 *
 * <p>It clones a process that shares the address space and nothing else. That process runs no Java
 * code: it reads from a pipe whose write end only this process has, and exits at the end of file.
 * The unmapping thus happens in that process, after the descriptors are closed. If it is killed
 * too, the node is only noticed later. journal/decisions/failure-detection.md has the figures.
 *
 * <p>Invariant: the holder has no descriptor but its pipe and the heap's file, so it keeps no
 * socket and no file lock.
 *
 * <p>Thread: one of its own, which never ends, because the clone borrows its thread-local storage.
 */
public final class AddressSpaceHolder {
  /** The name of the thread, and of the process in {@code ps -e}. */
  private static final String NAME = "tenure-heap";

  private static final Logger LOG = LoggerFactory.getLogger(AddressSpaceHolder.class);

  private static final int CLONE_VM = 0x100;
  private static final int O_CLOEXEC = 0x80000;
  private static final int CLOSE_RANGE_UNSHARE = 2;
  private static final int LAST_DESCRIPTOR = -1;
  private static final int FULLY_BUFFERED = 0;
  private static final long STREAM_BUFFER_BYTES = 128;
  private static final int SIG_BLOCK = 0;
  private static final int SIGNAL_SET_BYTES = 128;
  private static final int STACK_BYTES = 64 << 10;

  /** SIGHUP, SIGINT, SIGQUIT and SIGTERM, whose JVM handlers must not run in the clone. */
  private static final long PROCESS_GROUP_SIGNALS = 1L | 1L << 1 | 1L << 2 | 1L << 14;

  private final Linker linker = Linker.nativeLinker();
  private final MethodHandle createPipe = link("pipe2", JAVA_INT, ADDRESS, JAVA_INT);
  private final MethodHandle openStream = link("fdopen", ADDRESS, JAVA_INT, ADDRESS);
  private final MethodHandle setBuffer =
      link("setvbuf", JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG);
  private final MethodHandle maskSignals =
      link("pthread_sigmask", JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private final MethodHandle closeRange =
      link("close_range", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private final MethodHandle cloneProcess =
      link("clone", JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS);

  /**
   * On a fully buffered stream with a given buffer, it takes no lock and allocates nothing. On an
   * unbuffered one, glibc locks stdout, and the holder would never exit if the JVM died with that
   * lock.
   */
  private final MemorySegment readCharacter = linker.defaultLookup().findOrThrow("fgetc_unlocked");

  private AddressSpaceHolder() {}

  /**
   * Returns the holder's process id, or nothing if the system lacks or refuses one of the calls.
   */
  public static OptionalInt start() {
    var processId = new CompletableFuture<Integer>();
    Thread.ofPlatform().name(NAME).daemon().start(() -> runThread(processId));
    try {
      return OptionalInt.of(processId.join());
    } catch (CompletionException e) {
      LOG.info(
          "A crash will close the sockets only after the heap is unmapped: {}", e.getMessage());
      return OptionalInt.empty();
    }
  }

  private static void runThread(CompletableFuture<Integer> processId) {
    try {
      processId.complete(new AddressSpaceHolder().cloneHolder());
    } catch (Throwable e) {
      processId.completeExceptionally(e);
      return;
    }
    while (true) {
      LockSupport.park();
    }
  }

  /**
   * Closes the calling thread's descriptors, so it must not log or start a thread later. The heap's
   * file stays open: ZGC commits memory on whichever thread allocates, and after one failure it
   * lowers the maximum heap to the current one for good.
   */
  private int cloneHolder() throws Throwable {
    Arena arena = Arena.global();
    MemorySegment pipe = arena.allocate(JAVA_INT, 2);
    checkResult("pipe2", (int) createPipe.invokeExact(pipe, O_CLOEXEC));
    int readEnd = pipe.get(JAVA_INT, 0);
    var stream = (MemorySegment) openStream.invokeExact(readEnd, arena.allocateFrom("r"));
    checkResult("fdopen", stream.address() == 0 ? -1 : 0);
    MemorySegment buffer = arena.allocate(STREAM_BUFFER_BYTES);
    checkResult(
        "setvbuf", (int) setBuffer.invokeExact(stream, buffer, FULLY_BUFFERED, buffer.byteSize()));

    MemorySegment signals = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES);
    signals.set(JAVA_LONG, 0, PROCESS_GROUP_SIGNALS);
    int maskError = (int) maskSignals.invokeExact(SIG_BLOCK, signals, MemorySegment.NULL);
    checkResult("pthread_sigmask", -maskError);

    MemorySegment stackTop = arena.allocate(STACK_BYTES, 16).asSlice(STACK_BYTES);
    var keptDescriptors = new TreeSet<>(HeapFile.listDescriptors());
    keptDescriptors.add(readEnd);
    checkResult(
        "close_range",
        (int)
            closeRange.invokeExact(
                keptDescriptors.last() + 1, LAST_DESCRIPTOR, CLOSE_RANGE_UNSHARE));
    int first = 0;
    for (int kept : keptDescriptors) {
      if (first < kept) {
        checkResult("close_range", (int) closeRange.invokeExact(first, kept - 1, 0));
      }
      first = kept + 1;
    }
    return checkResult(
        "clone", (int) cloneProcess.invokeExact(readCharacter, stackTop, CLONE_VM, stream));
  }

  private MethodHandle link(String name, MemoryLayout result, MemoryLayout... parameters) {
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }

  private static int checkResult(String function, int result) throws IOException {
    if (result < 0) {
      throw new IOException(function + " failed: result=" + result);
    }
    return result;
  }
}
