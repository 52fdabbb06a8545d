package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.FrameWeigher;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectDirectory.Hints;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.core.session.output.FeedTable;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the sockets of one shard to the objects of another shard of the same node. Everything
 * crosses by reference, in order, and once for each iteration of the sending loop.
 *
 * <p>Thread: the sockets' shard. What it hands to an object runs on that object's shard.
 */
final class ShardLink implements EndpointDirectory {
  /** Approximates the heap of a task with a decoded frame, without its payload. */
  private static final int INPUT_OVERHEAD_BYTES = 192;

  /** The gateway holds and charges all input but ephemeral frames, until its answer. */
  private static final ChargedQueue.Weigher<Runnable> INPUT_WEIGHER =
      task ->
          INPUT_OVERHEAD_BYTES
              + (task instanceof InputTask(Input _, ClientFrame.Ephemeral frame)
                  ? frame.payload().length
                  : 0L);

  private static final FrameWeigher<Runnable> OUTPUT_WEIGHER =
      new FrameWeigher<>(
          task ->
              switch (task) {
                case PublishTask publication -> publication.frame();
                case EventTask delivery -> delivery.event().findFrame();
                default -> null;
              });

  private record InputTask(Input input, ClientFrame frame) implements Runnable {
    @Override
    public void run() {
      input.getTarget().handleFrame(frame);
    }
  }

  private record PublishTask(FeedTable feeds, long feedId, EncodedFrame frame, long excludedId)
      implements Runnable {
    @Override
    public void run() {
      feeds.publishFrame(feedId, frame, excludedId);
    }
  }

  private record EventTask(SessionOutput output, SessionEvent event) implements Runnable {
    @Override
    public void run() {
      output.sendEvent(event);
    }
  }

  /** The tasks of one loop for the other. Thread: the source. */
  private static final class Direction {
    /** The backlog at which ephemeral frames are dropped, in small reservations: up to 512 KiB. */
    private static final int MAX_BACKLOG_FACTOR = 8;

    /** The bytes of the batches that the target has not finished. */
    private final AtomicLong flushedBytes = new AtomicLong();

    private final ShardPeer source;
    private final ShardPeer target;
    private final MemoryPurpose purpose;
    private final ChargedQueue.Weigher<Runnable> weigher;
    private ChargedQueue<Runnable> batch;

    Direction(
        ShardPeer source,
        ShardPeer target,
        MemoryPurpose purpose,
        ChargedQueue.Weigher<Runnable> weigher) {
      this.source = source;
      this.target = target;
      this.purpose = purpose;
      this.weigher = weigher;
      batch = new ChargedQueue<>(source.memory(), purpose, weigher);
    }

    void post(Runnable task) {
      if (batch.isEmpty()) {
        source.scheduler().defer(this::flush);
      }
      batch.addLast(task);
    }

    private void flush() {
      ChargedQueue<Runnable> tasks = batch;
      batch = new ChargedQueue<>(source.memory(), purpose, weigher);
      long byteCount = tasks.getByteCount();
      flushedBytes.addAndGet(byteCount);
      target
          .scheduler()
          .execute(
              () -> {
                tasks.setAccount(target.memory());
                tasks.drain(Runnable::run);
                flushedBytes.addAndGet(-byteCount);
              });
    }

    boolean isBehind() {
      return flushedBytes.get() + batch.getByteCount()
          > MAX_BACKLOG_FACTOR * source.memory().getBudget().getSmallBytes();
    }
  }

  private final EndpointDirectory homeDirectory;
  private final Direction toObjects;
  private final Direction toSockets;
  private final Relay relay;

  /** {@code feeds} belongs to the shard of {@code sockets}. */
  ShardLink(ShardPeer sockets, ShardPeer objects, FeedTable feeds) {
    homeDirectory = objects.directory();
    toObjects = new Direction(sockets, objects, MemoryPurpose.FEED, INPUT_WEIGHER);
    toSockets = new Direction(objects, sockets, MemoryPurpose.SOCKET, OUTPUT_WEIGHER);
    relay =
        new Relay() {
          @Override
          public UUID getProcessId() {
            return feeds.getProcessId();
          }

          @Override
          public void publishFrame(long feedId, EncodedFrame frame, long excludedId) {
            if (!(frame.isEphemeral() && toSockets.isBehind())) {
              toSockets.post(new PublishTask(feeds, feedId, frame, excludedId));
            }
          }
        };
  }

  @Override
  public @Nullable ObjectEndpoint findResident(ObjectId objectId) {
    return null;
  }

  @Override
  public Cancellable locate(ObjectId objectId, Hints hints, Callback callback) {
    var lookup = new Lookup(callback);
    toObjects.post(() -> lookup.waiter = homeDirectory.findOrLocate(objectId, hints, lookup));
    return lookup;
  }

  @Override
  public void expedite(ObjectId objectId) {
    toObjects.post(() -> homeDirectory.expedite(objectId));
  }

  private final class Lookup implements Callback, Cancellable {
    private final Callback callback;

    /** Used on the object's shard only. */
    private Cancellable waiter = Cancellable.NONE;

    /** Used on the socket's shard only. */
    private boolean isEnded;

    Lookup(Callback callback) {
      this.callback = callback;
    }

    @Override
    public void handleLocal(ObjectEndpoint endpoint) {
      postResult(() -> callback.handleLocal(new Endpoint(endpoint)));
    }

    @Override
    public void handleRedirect(Member member) {
      postResult(() -> callback.handleRedirect(member));
    }

    @Override
    public void handleLookupFailure(HostError error) {
      postResult(() -> callback.handleLookupFailure(error));
    }

    private void postResult(Runnable deliver) {
      toSockets.post(
          () -> {
            if (!isEnded) {
              isEnded = true;
              deliver.run();
            }
          });
    }

    @Override
    public void cancel() {
      if (!isEnded) {
        isEnded = true;
        toObjects.post(() -> waiter.cancel());
      }
    }
  }

  private final class Endpoint implements ObjectEndpoint {
    private final ObjectEndpoint target;

    Endpoint(ObjectEndpoint target) {
      this.target = target;
    }

    @Override
    public SessionInput attachSession(
        SessionAttachment attachment, SessionOutput output, Relay feeds) {
      var input = new Input();
      SessionOutput forwarder = event -> toSockets.post(new EventTask(output, event));
      toObjects.post(() -> input.target = target.attachSession(attachment, forwarder, relay));
      return input;
    }

    @Override
    public void invoke(Invocation invocation, Consumer<InvocationResult> callback) {
      toObjects.post(
          () -> target.invoke(invocation, result -> toSockets.post(() -> callback.accept(result))));
    }
  }

  private final class Input implements SessionInput {
    /** Used on the object's shard only, and set there before any input arrives. */
    private @Nullable SessionInput target;

    @Override
    public void handleFrame(ClientFrame frame) {
      if (!(frame instanceof ClientFrame.Ephemeral && toObjects.isBehind())) {
        toObjects.post(new InputTask(this, frame));
      }
    }

    @Override
    public void handlePlainMessage(PlainMessage message) {
      toObjects.post(() -> getTarget().handlePlainMessage(message));
    }

    @Override
    public void handlePrincipalRefreshed(Principal principal) {
      toObjects.post(() -> getTarget().handlePrincipalRefreshed(principal));
    }

    @Override
    public void handlePiecesTaken(int byteCount) {
      toObjects.post(() -> getTarget().handlePiecesTaken(byteCount));
    }

    @Override
    public void handleClosed(boolean mayResume) {
      toObjects.post(() -> getTarget().handleClosed(mayResume));
    }

    private SessionInput getTarget() {
      return Objects.requireNonNull(target);
    }
  }
}
