package dev.tenure.core.peer;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls that must be sent at most once, and must pass a broken link. An echo first finds a path
 * that works, directly or through one other member, and the request then takes only that path.
 *
 * <p>Thread: the loop of the messenger.
 */
public final class IndirectCaller {
  private static final long PATH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long INTERMEDIARY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final int MAX_INTERMEDIARY_COUNT = 3;

  /**
   * The way to {@code target}, which is direct if {@code intermediary} is null.
   *
   * @param clockOffsetNanos a lower bound of the target's monotonic clock minus this node's, if
   *     {@link #findPath} has found the path
   */
  public record Path(Address target, @Nullable Peer intermediary, long clockOffsetNanos) {
    public Path(Address target, @Nullable Peer intermediary) {
      this(target, intermediary, 0);
    }
  }

  private final Messenger messenger;
  private final Scheduler scheduler;

  public IndirectCaller(Messenger messenger, Scheduler scheduler) {
    this.messenger = messenger;
    this.scheduler = scheduler;
  }

  /** Answers echoes, and forwards the calls of other nodes. */
  public void registerHandlers() {
    messenger.registerCall(Service.ECHO, (_, _, reply) -> reply.accept(createPathReply(scheduler)));
    messenger.registerCall(
        Service.INDIRECT_CALL, (_, request, reply) -> forwardCall(request, reply));
  }

  /** Returns the start of every reply to {@link Service#ECHO}. */
  public static ByteWriter createEchoReply(Scheduler scheduler) {
    return new ByteWriter().writeLong(scheduler.getMonotonicNanos());
  }

  /**
   * Returns the reply to an empty {@link Service#ECHO}. A node of protocol 4 requires its last
   * byte.
   */
  public static ByteWriter createPathReply(Scheduler scheduler) {
    return createEchoReply(scheduler).writeBoolean(true);
  }

  /** Reports the first path on which {@code target} answers, or nothing if there is none. */
  public void findPath(
      Address target, List<Peer> intermediaries, Consumer<Optional<Path>> callback) {
    var found = new Pending<Optional<Path>>();
    Consumer<Path> probe =
        path ->
            call(
                path,
                Service.ECHO,
                new ByteWriter(0),
                PATH_TIMEOUT_NANOS,
                reply ->
                    reply.ifPresent(
                        echo -> found.complete(Optional.of(addClockOffset(path, echo)))));
    Cancellable intermediaryTimer =
        scheduler.schedule(
            INTERMEDIARY_DELAY_NANOS,
            () ->
                intermediaries.stream()
                    .filter(intermediary -> !intermediary.equals(target.peer()))
                    .limit(MAX_INTERMEDIARY_COUNT)
                    .forEach(intermediary -> probe.accept(new Path(target, intermediary))));
    Cancellable timeout =
        scheduler.schedule(PATH_TIMEOUT_NANOS, () -> found.complete(Optional.empty()));
    found.await(
        path -> {
          intermediaryTimer.cancel();
          timeout.cancel();
          callback.accept(path);
        });
    probe.accept(new Path(target, null));
  }

  /** Like {@link Messenger#call}, on the bulk lane. */
  public void call(
      Path path,
      Service service,
      ByteWriter request,
      long timeoutNanos,
      Consumer<Optional<ByteReader>> callback) {
    if (path.intermediary() == null) {
      messenger.call(path.target(), Lane.BULK, service, request, timeoutNanos, callback);
      return;
    }
    var wrapped = new ByteWriter();
    path.target().write(wrapped);
    wrapped
        .writeEnum(service)
        .writeVarint(timeoutNanos)
        .writeRaw(request.getBuffer(), 0, request.size());
    messenger.call(
        path.intermediary(), Lane.BULK, Service.INDIRECT_CALL, wrapped, timeoutNanos, callback);
  }

  private Path addClockOffset(Path path, ByteReader echo) {
    return new Path(
        path.target(), path.intermediary(), echo.readLong() - scheduler.getMonotonicNanos());
  }

  private void forwardCall(ByteReader request, Consumer<ByteWriter> reply) {
    var path = new Path(Address.read(request), null);
    Service service = request.readEnum(Service.values());
    long timeoutNanos = request.readVarint();
    call(
        path,
        service,
        appendRemaining(request, new ByteWriter()),
        timeoutNanos,
        result -> result.map(reader -> appendRemaining(reader, new ByteWriter())).ifPresent(reply));
  }

  /** Copies the unread bytes of a frame that is being forwarded. */
  public static ByteWriter appendRemaining(ByteReader reader, ByteWriter writer) {
    return writer.writeRaw(reader.getBuffer(), reader.getIndex(), reader.getRemaining());
  }
}
