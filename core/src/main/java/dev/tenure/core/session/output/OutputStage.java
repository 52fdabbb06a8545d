package dev.tenure.core.session.output;

import dev.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each producer of one shard's output runs. A send costs far more than the bytes in
 * it, so a producer is asked for everything that it has, and asked again only a frame later unless
 * a client waits for an answer. See journal/decisions/output-stage.md.
 *
 * <p>Invariant: an iteration of the shard does a bounded amount of output, in which objects take
 * turns and answers go first. A producer that has to wait accumulates more, so the cost of a write
 * falls as the load rises.
 *
 * <p>Thread: the shard.
 */
public final class OutputStage {
  /** A send takes about as long as copying this many bytes to the socket. */
  static final int SEND_COST_BYTES = 16 << 10;

  private static final int SLICE_COST_BYTES = 8 * SEND_COST_BYTES;

  /** For answers, and again for other output. Each takes about 0.2 ms. */
  static final int ITERATION_COST_BYTES = 16 * SEND_COST_BYTES;

  /** How soon output has to leave, in rising order. */
  public enum Urgency {
    NONE,
    /** It waits for other output to share a packet with, and longer while the CPUs are busy. */
    EPHEMERAL,
    /** Like {@link #NEXT_FRAME}, but more is about to follow, for which it may wait a frame. */
    BUSY_FEED,
    /** It shows other people's work, and leaves a frame after the previous output. */
    NEXT_FRAME,
    /** It leaves after the answers. */
    BULK,
    /** A client waits for it. */
    ANSWER
  }

  /** A socket, a transfer or a link. */
  @FunctionalInterface
  public interface Producer {
    /** Produces a bounded amount, and returns its cost as a number of copied bytes. */
    int produceOutput();
  }

  /** A producer's registration. */
  public final class Handle {
    private final Owner owner;
    private final Producer producer;
    private Urgency requested = Urgency.NONE;
    private long lastTick = getNowTick() - 2L * FramePacer.MAX_FRAME_TICKS;
    private long dueTick;
    private boolean isClosed;

    private Handle(Owner owner, Producer producer) {
      this.owner = owner;
      this.producer = producer;
    }

    /** Makes the producer run once, and never inside this call. */
    public void requestRun(Urgency urgency) {
      if (isClosed || urgency.compareTo(requested) <= 0) {
        return;
      }
      requested = urgency;
      switch (urgency) {
        case ANSWER -> owner.answers = answers.addHandle(owner.answers, this);
        case BULK -> owner.others = others.addHandle(owner.others, this);
        default -> delayRun(this);
      }
    }

    boolean isAwaitingFrame() {
      return requested == Urgency.NEXT_FRAME || requested == Urgency.BUSY_FEED;
    }

    /** Notes that the producer has sent everything by itself. */
    public void markFlushed() {
      requested = Urgency.NONE;
      lastTick = getNowTick();
    }

    /** Ends the registration, after which requests are ignored. It is called once. */
    public void close() {
      isClosed = true;
      requested = Urgency.NONE;
      if (--owner.handleCount == 0) {
        owners.remove(owner.key);
      }
    }
  }

  /** The producers that share one turn, such as the sockets of an object. */
  private static final class Owner {
    final Object key;
    int handleCount;

    /** Null unless the queue is in its {@link RoundRobin}: a new one costs no cache miss. */
    @Nullable HandleQueue answers;

    @Nullable HandleQueue others;

    Owner(Object key) {
      this.key = key;
    }
  }

  private record HandleQueue(Owner owner, ArrayDeque<Handle> handles) {}

  /** The queues that have handles of one urgency. A handle whose request has changed is skipped. */
  private final class RoundRobin {
    private final Urgency urgency;
    private final ArrayDeque<HandleQueue> queues = new ArrayDeque<>();

    RoundRobin(Urgency urgency) {
      this.urgency = urgency;
    }

    /** Returns the queue of the handle's owner, which is {@code listed} unless that is null. */
    HandleQueue addHandle(@Nullable HandleQueue listed, Handle handle) {
      HandleQueue queue = listed;
      if (queue == null) {
        queue = new HandleQueue(handle.owner, new ArrayDeque<>(1));
        queues.add(queue);
        deferIteration();
      }
      queue.handles.add(handle);
      return queue;
    }

    void runSlices() {
      for (int costBytes = 0; costBytes < ITERATION_COST_BYTES && !queues.isEmpty(); ) {
        costBytes += runSlice(queues.remove());
      }
    }

    private int runSlice(HandleQueue queue) {
      int costBytes = 0;
      while (costBytes < SLICE_COST_BYTES && !queue.handles.isEmpty()) {
        Handle handle = queue.handles.remove();
        if (handle.requested == urgency) {
          handle.requested = Urgency.NONE;
          handle.lastTick = iterationTick;
          costBytes += handle.producer.produceOutput();
        }
      }
      if (!queue.handles.isEmpty()) {
        queues.add(queue);
      } else if (urgency == Urgency.ANSWER) {
        queue.owner.answers = null;
      } else {
        queue.owner.others = null;
      }
      return costBytes;
    }
  }

  private final Scheduler scheduler;
  private final Map<Object, Owner> owners = new HashMap<>();
  private final RoundRobin answers = new RoundRobin(Urgency.ANSWER);
  private final RoundRobin others = new RoundRobin(Urgency.BULK);
  private final TimingWheel<Handle> delayedHandles;
  private final FramePacer pacer;
  private final Runnable iterationTask = this::runIteration;
  private boolean isIterationDeferred;
  private long iterationTick;

  public OutputStage(Scheduler scheduler) {
    this.scheduler = scheduler;
    delayedHandles = new TimingWheel<>(scheduler, OutputStage::releaseHandle);
    pacer = new FramePacer(getNowTick());
  }

  /** Producers with an equal {@code ownerKey} share one turn. */
  public Handle addProducer(Object ownerKey, Producer producer) {
    Owner owner = owners.computeIfAbsent(ownerKey, Owner::new);
    owner.handleCount++;
    return new Handle(owner, producer);
  }

  public FramePacer getPacer() {
    return pacer;
  }

  private void delayRun(Handle handle) {
    long nowTick = getNowTick();
    handle.dueTick =
        pacer.computeDueTick(handle.requested, handle.lastTick, nowTick, handle.owner.handleCount);
    if (handle.dueTick <= nowTick) {
      handle.requestRun(Urgency.BULK);
    } else {
      delayedHandles.addItem(handle, handle.dueTick);
    }
  }

  private static void releaseHandle(Handle handle, long tick) {
    if (handle.requested != Urgency.NONE && TimingWheel.isSameSlot(handle.dueTick, tick)) {
      handle.requestRun(Urgency.BULK);
    }
  }

  private void deferIteration() {
    if (!isIterationDeferred) {
      isIterationDeferred = true;
      scheduler.deferFlush(iterationTask);
    }
  }

  private void runIteration() {
    iterationTick = getNowTick();
    answers.runSlices();
    others.runSlices();
    isIterationDeferred = false;
    if (!answers.queues.isEmpty() || !others.queues.isEmpty()) {
      deferIteration();
    }
  }

  long getNowTick() {
    return delayedHandles.getNowTick();
  }
}
