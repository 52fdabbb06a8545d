package dev.tenure.node.gateway;

import dev.tenure.api.AccessRequest;
import dev.tenure.api.AccessRule;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.turn.AccessErrors;
import dev.tenure.core.object.turn.ApplicationException;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Promise;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each type's access rule before anything reaches routing, so that a client without access
 * activates no object. A rule that may block runs on threads of its own type, with a bounded queue
 * and a timeout, and therefore delays no other type and no established socket.
 *
 * <p>Invariant: a check that starts has the whole timeout. One that has waited too long, or whose
 * client has left, does not start, so a backlog wastes none of the threads' time.
 *
 * <p>Thread: any I/O thread.
 */
final class Authorizer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Authorizer.class);
  private static final int THREADS_PER_TYPE = 32;
  private static final int MAX_QUEUED_PER_TYPE = 10_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);
  private static final long THREAD_IDLE_SECONDS = 60;
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Result ANONYMOUS = new Admitted(Principal.ANONYMOUS);

  /** What a check is for. */
  enum Purpose {
    HTTP_REQUEST,
    NEW_SOCKET,
    /** Its refusal would close a socket, so it outlasts the new clients ahead of it. */
    REFRESH
  }

  sealed interface Result {}

  record Admitted(Principal principal) implements Result {}

  record Rejected(HostError error) implements Result {}

  private final Application application;
  private final boolean allowsAnonymous;
  private final Map<String, ExecutorService> pools = new ConcurrentHashMap<>();
  private final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());
  private volatile Predicate<String> mayPeerHaveType = _ -> true;

  Authorizer(Application application, boolean allowsAnonymous) {
    this.application = application;
    this.allowsAnonymous = allowsAnonymous;
    for (ObjectDefinition definition : application.getDefinitions()) {
      if (definition.accessRule() == null && !allowsAnonymous) {
        LOG.warn("Refusing clients: {}", describeMissingRule(definition.type()));
      }
    }
  }

  void setPeerTypes(Predicate<String> predicate) {
    mayPeerHaveType = predicate;
  }

  /**
   * Reports one result on the thread of {@code channel}, or inside this call if no rule has to be
   * waited for.
   */
  void authorize(
      ObjectRequest request,
      String frameToken,
      Purpose purpose,
      Channel channel,
      Consumer<Result> callback) {
    boolean isWebSocket = purpose != Purpose.HTTP_REQUEST;
    String type = request.objectId().type();
    ObjectDefinition definition = application.findDefinition(type).orElse(null);
    AccessRule rule = definition == null ? null : definition.accessRule();
    if (definition == null) {
      callback.accept(rejectUnknownType(type));
    } else if (rule == null) {
      callback.accept(
          allowsAnonymous ? ANONYMOUS : reject(ErrorCode.FORBIDDEN, describeMissingRule(type)));
    } else if (rule instanceof AccessRule.Public) {
      callback.accept(ANONYMOUS);
    } else if (rule.mayBlock()) {
      new PooledCheck(type, () -> runRule(rule, request, frameToken, isWebSocket), channel)
          .submit(purpose == Purpose.REFRESH ? MAX_WAIT.plus(TIMEOUT) : MAX_WAIT, callback);
    } else {
      callback.accept(runRule(rule, request, frameToken, isWebSocket));
    }
  }

  /** During a deploy, only a node that has the type also has its access rule. */
  private Result rejectUnknownType(String type) {
    return mayPeerHaveType.test(type)
        ? reject(
            ErrorCode.UNAVAILABLE,
            "the application on this node has no object type %s, but that on another node may have it"
                .formatted(type))
        : reject(ErrorCode.UNKNOWN_TYPE, "the application has no object type " + type);
  }

  /** A check on the threads of its type. */
  private final class PooledCheck {
    private final String type;
    private final Supplier<Result> check;
    private final Channel channel;
    private final Promise<Result> result;
    private final FutureTask<Boolean> task = new FutureTask<>(this::runCheck, true);
    private final AtomicBoolean isWaiting = new AtomicBoolean(true);

    PooledCheck(String type, Supplier<Result> check, Channel channel) {
      this.type = type;
      this.check = check;
      this.channel = channel;
      result = channel.eventLoop().newPromise();
    }

    void submit(Duration maxWait, Consumer<Result> callback) {
      scheduleUnlessDecided(maxWait, this::refuseIfWaiting);
      try {
        pools.computeIfAbsent(type, Authorizer::createPool).execute(task);
      } catch (RejectedExecutionException _) {
        refuseIfWaiting();
      }
      var _ = result.addListener(_ -> callback.accept(result.getNow()));
    }

    private void runCheck() {
      if (!channel.isActive()) {
        refuseIfWaiting();
      } else if (isWaiting.getAndSet(false)) {
        scheduleUnlessDecided(TIMEOUT, this::interruptCheck);
        result.trySuccess(check.get());
      }
    }

    private void refuseIfWaiting() {
      if (isWaiting.getAndSet(false)) {
        result.trySuccess(
            reject(ErrorCode.OVERLOADED, "too many requests wait for the access rule of " + type));
      }
    }

    private void interruptCheck() {
      result.trySuccess(
          reject(
              ErrorCode.UNAVAILABLE,
              "the access rule of type %s did not decide within %d s"
                  .formatted(type, TIMEOUT.toSeconds())));
      task.cancel(true);
    }

    private void scheduleUnlessDecided(Duration delay, Runnable action) {
      var timer = channel.eventLoop().schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
      var _ = result.addListener(_ -> timer.cancel(false));
    }
  }

  private static ExecutorService createPool(String type) {
    var pool =
        new ThreadPoolExecutor(
            THREADS_PER_TYPE,
            THREADS_PER_TYPE,
            THREAD_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_PER_TYPE),
            Thread.ofPlatform().name("access-" + type + "-", 1).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private Result runRule(
      AccessRule rule, ObjectRequest request, String frameToken, boolean isWebSocket) {
    try {
      AccessRequest accessRequest = request.createAccessRequest(frameToken, isWebSocket);
      return switch (rule.authorize(accessRequest)) {
        case AccessRule.Allowed(Principal principal) ->
            principal.expiresAt() == null || principal.expiresAt().isAfter(accessRequest.time())
                ? new Admitted(principal)
                : reject(ErrorCode.UNAUTHORIZED, "the token has expired");
        case AccessRule.Denied denied -> new Rejected(AccessErrors.fromDenial(denied));
      };
    } catch (RefusedException e) {
      return new Rejected(AccessErrors.fromRefusal(e));
    } catch (Throwable e) {
      String type = request.objectId().type();
      long nowNanos = System.nanoTime();
      if (nowNanos - nextLogNanos.get() >= 0) {
        nextLogNanos.set(nowNanos + LOG_INTERVAL_NANOS);
        LOG.warn("The access rule of type {} threw", type, ApplicationException.copyOf(e));
      }
      return new Rejected(AccessErrors.fromFailure(type, e));
    }
  }

  private static String describeMissingRule(String type) {
    return "type "
        + type
        + " has no access rule;"
        + " set @ObjectType(access = ...), or start the node with --allow-anonymous";
  }

  private static Result reject(ErrorCode code, String message) {
    return new Rejected(HostError.of(code, message));
  }

  @Override
  public void close() {
    pools.values().forEach(ExecutorService::shutdownNow);
  }
}
