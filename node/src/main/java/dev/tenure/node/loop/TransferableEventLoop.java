package dev.tenure.node.loop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A Netty event loop that never blocks, and that any thread can run between two iterations.
 *
 * <p>Invariant: the owner changes only while no Netty code is on the old owner's stack.
 *
 * <p>Thread: {@link #execute} and the shutdown methods are called on any thread, and the rest on
 * the owner. The task queue is bounded by its producers, which each limit their work in flight.
 */
final class TransferableEventLoop extends AbstractScheduledEventExecutor implements IoEventLoop {

  private static final int MAX_TASKS_PER_BATCH = 4096;

  /** A crowd's upgrades and lookups are tasks, and must not keep the open sockets waiting. */
  private static final long MAX_TASK_NANOS_PER_POLL = TimeUnit.MILLISECONDS.toNanos(5);

  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(1024);
  private final Promise<Boolean> termination = GlobalEventExecutor.INSTANCE.newPromise();

  private final IoHandler ioHandler;
  private final Runnable wakeUp;
  private volatile @Nullable Thread owner;
  private volatile boolean shuttingDown;

  /** The tasks that have run of a batch that the next poll continues, or 0. */
  private int batchTaskCount;

  /** {@code wakeUp} follows each queued task. */
  TransferableEventLoop(Runnable wakeUp) {
    this.wakeUp = wakeUp;
    ioHandler = SocketTransport.createIoHandlerFactory().newHandler(this);
    ioHandler.initialize();
  }

  void setOwner(@Nullable Thread thread) {
    owner = thread;
  }

  int getPollDescriptor() {
    return SocketTransport.getPollDescriptor(ioHandler);
  }

  /** Any thread may call it. */
  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Returns the time until the next timer, and at most {@code maxNanos}. */
  long getTimerDelayNanos(long maxNanos) {
    // Unlike pollScheduledTask, delayNanos subtracts the ticker's origin itself.
    return Math.min(maxNanos, delayNanos(System.nanoTime(), maxNanos));
  }

  /** Runs socket events, queued tasks and due timers, in that order. Returns the event count. */
  int runEvents(boolean readsSockets) {
    int eventCount = readsSockets ? ioHandler.run(NON_BLOCKING) : 0;
    runQueuedTasks(MAX_TASK_NANOS_PER_POLL);
    long nowNanos = ticker().nanoTime();
    // A timeout must not overtake the answer that is queued.
    for (Runnable timer; !isInsideBatch() && (timer = pollScheduledTask(nowNanos)) != null; ) {
      timer.run();
    }
    return eventCount;
  }

  /** Whether the last poll has left tasks for lack of time. */
  boolean isInsideBatch() {
    return batchTaskCount > 0;
  }

  private void runQueuedTasks(long maxNanos) {
    long startNanos = System.nanoTime();
    for (Runnable task; batchTaskCount < MAX_TASKS_PER_BATCH && (task = tasks.poll()) != null; ) {
      task.run();
      batchTaskCount++;
      if (System.nanoTime() - startNanos > maxNanos && hasTasks()) {
        return;
      }
    }
    batchTaskCount = 0;
  }

  /** Closes every channel and the selector. */
  void terminate() {
    try {
      ioHandler.prepareToDestroy();
      batchTaskCount = 0;
      runQueuedTasks(Long.MAX_VALUE);
      ioHandler.destroy();
    } finally {
      termination.setSuccess(true);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (!termination.isDone()) {
      tasks.add(task);
      wakeUp.run();
    }
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return thread.equals(owner);
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    Promise<IoRegistration> promise = newPromise();
    Runnable registration =
        () -> {
          try {
            promise.setSuccess(ioHandler.register(SocketTransport.selectIoHandle(handle)));
          } catch (Exception e) {
            promise.setFailure(e);
          }
        };
    if (inEventLoop()) {
      registration.run();
    } else {
      execute(registration);
    }
    return promise;
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return ioHandler.isCompatible(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return handlerType.isInstance(ioHandler);
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public IoEventLoopGroup parent() {
    return this;
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    shutdown();
    return termination;
  }

  @Override
  public void shutdown() {
    execute(() -> shuttingDown = true);
  }

  @Override
  public Future<?> terminationFuture() {
    return termination;
  }

  @Override
  public boolean isShuttingDown() {
    return shuttingDown;
  }

  @Override
  public boolean isShutdown() {
    return termination.isDone();
  }

  @Override
  public boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return termination.await(timeout, unit);
  }
}
