package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.model.Member;
import dev.tenure.core.object.ownership.ObjectDirectory.Hints;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.core.session.output.FeedTable;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.HostError;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the sockets of one shard to the objects of another shard of the same node. Everything
 * crosses by reference, in order, and once for each iteration of the sending loop.
 *
 * <p>Thread: the sockets' shard. What it hands to an object runs on that object's shard.
 */
final class ShardLink implements EndpointDirectory {
  /** The tasks of one loop for the other. */
  private static final class Direction {
    private static final int MAX_QUEUED_BATCH_COUNT = 256;

    private final AtomicInteger queuedBatchCount = new AtomicInteger();
    private final Scheduler source;
    private final Scheduler target;
    private List<Runnable> batch = new ArrayList<>();

    Direction(Scheduler source, Scheduler target) {
      this.source = source;
      this.target = target;
    }

    void post(Runnable task) {
      if (batch.isEmpty()) {
        source.defer(this::flush);
      }
      batch.add(task);
    }

    private void flush() {
      List<Runnable> tasks = batch;
      batch = new ArrayList<>();
      queuedBatchCount.incrementAndGet();
      target.execute(
          () -> {
            queuedBatchCount.decrementAndGet();
            tasks.forEach(Runnable::run);
          });
    }

    boolean isBehind() {
      return queuedBatchCount.get() > MAX_QUEUED_BATCH_COUNT;
    }
  }

  private final EndpointDirectory homeDirectory;
  private final Direction toObjects;
  private final Direction toSockets;
  private final Relay relay;

  /** {@code feeds} belongs to the shard of {@code sockets}. */
  ShardLink(ShardPeer sockets, ShardPeer objects, FeedTable feeds) {
    homeDirectory = objects.directory();
    toObjects = new Direction(sockets.scheduler(), objects.scheduler());
    toSockets = new Direction(objects.scheduler(), sockets.scheduler());
    relay =
        new Relay() {
          @Override
          public UUID getProcessId() {
            return feeds.getProcessId();
          }

          @Override
          public void publishFrame(long feedId, EncodedFrame frame, long excludedId) {
            if (frame.isEphemeral() && toSockets.isBehind()) {
              return;
            }
            objects.output().retainFrame(frame);
            toSockets.post(
                () -> {
                  feeds.publishFrame(feedId, frame, excludedId);
                  sockets.output().releaseFrame(frame);
                });
          }
        };
  }

  @Override
  public @Nullable ObjectEndpoint findResident(ObjectId objectId) {
    return null;
  }

  @Override
  public void locate(ObjectId objectId, Hints hints, Callback callback) {
    var forwarder =
        new Callback() {
          @Override
          public void handleLocal(ObjectEndpoint endpoint) {
            toSockets.post(() -> callback.handleLocal(new Endpoint(endpoint)));
          }

          @Override
          public void handleRedirect(Member member) {
            toSockets.post(() -> callback.handleRedirect(member));
          }

          @Override
          public void handleLookupFailure(HostError error) {
            toSockets.post(() -> callback.handleLookupFailure(error));
          }
        };
    toObjects.post(() -> homeDirectory.findOrLocate(objectId, hints, forwarder));
  }

  @Override
  public void expedite(ObjectId objectId) {
    toObjects.post(() -> homeDirectory.expedite(objectId));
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
      SessionOutput forwarder = event -> toSockets.post(() -> output.sendEvent(event));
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
      // The gateway has charged every other frame, until its answer.
      if (!(frame instanceof ClientFrame.Ephemeral && toObjects.isBehind())) {
        toObjects.post(() -> getTarget().handleFrame(frame));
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
