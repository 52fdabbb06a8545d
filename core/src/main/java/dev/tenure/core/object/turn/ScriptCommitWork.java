package dev.tenure.core.object.turn;

import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Response;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.turn.ScriptObject.Application;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionEnd;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a script's commit, and continues the work that caused it.
 *
 * <p>Invariant: the instance's copy of the state includes {@code commit}, so no later commit
 * applies unless this one has.
 *
 * @param cause the work of the commit's event, if it has one
 * @param isInstanceLost shared by all commits of the instance
 */
public record ScriptCommitWork(
    ScriptCommit commit, @Nullable Work cause, AtomicBoolean isInstanceLost, Completion completion)
    implements Work {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScriptCommitWork.class);
  private static final String HANDLER_NAME = "the script's transaction";

  /** Learns what became of a commit. Thread: the shard. */
  public interface Completion {
    /** The commit's record, if it has one, has been passed to the log. */
    void handleLogged(boolean isApplied);

    /** The commit has applied, and has passed the output gate. */
    void handleReleased();
  }

  private record Finished(Completion completion, boolean isApplied) implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      completion.handleLogged(isApplied);
    }

    @Override
    public void release(ActorHandle actor) {
      if (isApplied) {
        completion.handleReleased();
      }
    }
  }

  /** Refuses {@code work}, whose instance has ended, without running it. */
  public record Abandonment(Work work, String message) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      work.refuse(runtime, Refusal.of(ErrorCode.HANDLER_FAILED, message));
    }

    @Override
    public void cancel() {
      work.cancel();
    }
  }

  @Override
  public void run(ObjectRuntime runtime) {
    if (!isInstanceLost.get()) {
      var object = (ScriptObject) runtime.getInstanceHolder().getOrCreateInstance();
      finish(runtime, apply(runtime, object));
    }
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    if (!isInstanceLost.get()) {
      if (cause != null) {
        cause.refuse(runtime, refusal);
      }
      // Only the answer is lost, such as a large one for which the node has no memory.
      boolean isOnlyAnswer =
          commit.operations().isEmpty()
              && commit.result() != null
              && (cause instanceof HttpWork || cause instanceof SocketWork.Query);
      finish(runtime, isOnlyAnswer);
    }
  }

  @Override
  public boolean mayContinueAlarm() {
    return cause == null || cause instanceof ScriptAlarmWork;
  }

  @Override
  public boolean waitsForRestoreReport() {
    return false;
  }

  @Override
  public ShortagePolicy getShortagePolicy() {
    return cause != null
            && !(cause instanceof SocketWork.Close)
            && cause.getShortagePolicy() == ShortagePolicy.FAIL
        ? ShortagePolicy.FAIL
        : ShortagePolicy.WAIT_IN_ORDER;
  }

  @Override
  public long getByteCount() {
    return commit.byteCount();
  }

  private void finish(ObjectRuntime runtime, boolean isConsistent) {
    if (!isConsistent) {
      isInstanceLost.set(true);
    }
    runtime.emit(new Finished(completion, isConsistent));
  }

  /** Returns whether the instance and the host still agree. */
  private boolean apply(ObjectRuntime runtime, ScriptObject object) {
    return switch (cause) {
      case null -> applyAlone(runtime, object, commit.principal(), List.of()) == null;
      case HttpWork request -> applyToRequest(runtime, object, request);
      case ScriptAlarmWork alarm -> {
        boolean isApplied = applyAlone(runtime, object, Principal.SYSTEM, List.of()) == null;
        if (!isApplied || commit.result() != null) {
          alarm.retryIfStillSet(runtime);
        }
        yield isApplied;
      }
      case SocketWork.Close close -> applyToClose(runtime, object, close);
      default -> applyInHandler(runtime, object, cause);
    };
  }

  /** The connection is removed last, so that this work can run again after a memory shortage. */
  private boolean applyToClose(ObjectRuntime runtime, ScriptObject object, SocketWork.Close close) {
    Session session = close.session();
    boolean hasHandler = close.cause() != SessionEnd.DETACHED;
    var mark = new ConnectionMarks.Mark(session.getConnectionId(), session.isPlain());
    List<Operation> markers =
        hasHandler && mark.isStored(runtime.getState()) ? List.of(mark.createRemoval()) : List.of();
    Principal principal = hasHandler ? session.getPrincipal() : Principal.SYSTEM;
    boolean isApplied = applyAlone(runtime, object, principal, markers) == null;
    close.removeConnection(runtime);
    return isApplied;
  }

  private boolean applyInHandler(ObjectRuntime runtime, ScriptObject object, Work work) {
    Application application = object.runWithCommit(commit, () -> work.run(runtime));
    if (application == Application.APPLIED) {
      return true;
    } else if (work instanceof OpenWork) {
      return commit.result() != null
          && commit.result().refusal() != null
          && commit.operations().isEmpty();
    } else if (commit.operations().isEmpty()) {
      return true;
    }
    // The socket has closed meanwhile. Only work that is deduplicated needs its own transaction.
    return application == Application.NO_HANDLER_RAN
        && (work instanceof SocketWork.Plain || work instanceof SocketWork.Query)
        && applyAlone(runtime, object, Principal.SYSTEM, List.of()) == null;
  }

  /** A request that continues stores the markers of {@link HttpWork} with its first commit. */
  private boolean applyToRequest(ObjectRuntime runtime, ScriptObject object, HttpWork request) {
    ScriptCommit.Result result = commit.result();
    if (result != null && result.response() != null) {
      Response response = result.response();
      RefusedException thrown = result.refusal();
      HostError failure =
          thrown == null
              ? null
              : ScriptCommit.createRequestError(
                  thrown.getCode(), String.valueOf(thrown.getMessage()));
      Runnable respond =
          () ->
              request.respond(
                  runtime,
                  HANDLER_NAME,
                  _ -> {
                    object.applyOperations();
                    runtime
                        .getTransaction()
                        .getRequestScope()
                        .setScriptStream(result.responseStream());
                    return response;
                  },
                  failure);
      return object.runWithCommit(commit, respond) == Application.APPLIED
          || commit.operations().isEmpty();
    }
    Refusal refusal =
        applyAlone(runtime, object, request.http().principal(), request.createMarkers());
    if (refusal != null) {
      request.refuse(runtime, refusal);
    } else {
      request.emitPartialOutcome(runtime);
    }
    return refusal == null;
  }

  private @Nullable Refusal applyAlone(
      ObjectRuntime runtime, ScriptObject object, Principal principal, List<Operation> markers) {
    HandlerTransaction transaction = runtime.begin(principal, false);
    var refusals = new Refusal[1];
    object.runWithCommit(
        commit, () -> refusals[0] = runtime.invoke(HANDLER_NAME, _ -> object.applyOperations()));
    if (refusals[0] != null) {
      LOGGER.warn(
          "refusing a transaction of {}: {}", runtime.getObjectId(), refusals[0].error().message());
    } else {
      markers.forEach(transaction::applyUnchecked);
    }
    transaction.commit();
    return refusals[0];
  }
}
