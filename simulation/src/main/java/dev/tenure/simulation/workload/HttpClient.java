package dev.tenure.simulation.workload;

import static dev.tenure.wire.Outcome.REFUSED;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Execution;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP requests to one object with the last position that it has seen, and reports each
 * answer to the checker. It has one request in flight.
 */
public final class HttpClient {
  private final Fleet fleet;
  private final Checker checker;
  private final String name;
  private final ObjectId objectId;
  private Predicate<SimulatedNode> nodeFilter = _ -> true;
  private @Nullable Position lastPosition;
  private int commandCount;
  private boolean isBusy;
  private boolean isScript;

  public HttpClient(Fleet fleet, Checker checker, String name, ObjectId objectId) {
    this.fleet = fleet;
    this.checker = checker;
    this.name = name;
    this.objectId = objectId;
  }

  public boolean isBusy() {
    return isBusy;
  }

  /** Restricts the nodes that later requests go to. */
  public void setNodeFilter(Predicate<SimulatedNode> filter) {
    nodeFilter = filter;
  }

  void expectScript() {
    isScript = true;
  }

  /** Reads until there is an answer. */
  public void read(Consumer<Observation> onAnswer) {
    new Exchange(null, null, 0, onAnswer).send();
  }

  /**
   * Writes under an idempotency key until there is an answer, and then {@code repeatCount} times.
   */
  public void writeIdempotently(
      Command.Kind kind, int argument, int repeatCount, Consumer<Observation> onAnswer) {
    Command command = createCommand(kind, argument);
    new Exchange(command, command.origin(), repeatCount, onAnswer).send();
  }

  /** Sends two different writes under one key. The second must not get the first one's answer. */
  public void writeTwiceUnderOneKey() {
    Command first = createCommand(Command.Kind.WRITE, 0);
    new Exchange(
            first,
            first.origin(),
            0,
            _ ->
                new Exchange(createCommand(Command.Kind.WRITE, 0), first.origin(), 0, _ -> {})
                    .send())
        .send();
  }

  /** Writes without a key, and so tries only once. */
  public void writeOnce(Command.Kind kind, int argument) {
    new Exchange(createCommand(kind, argument), null, 0, _ -> {}).send();
  }

  private Command createCommand(Command.Kind kind, int argument) {
    return new Command(name + "-" + ++commandCount, 1, kind, argument, 20);
  }

  private final class Exchange {
    private final @Nullable Command command;
    private final @Nullable String idempotencyKey;
    private final Consumer<Observation> onAnswer;
    private final List<Execution> expected = checker.getObservedLeaves(objectId);
    private int repeatCount;

    Exchange(
        @Nullable Command command,
        @Nullable String idempotencyKey,
        int repeatCount,
        Consumer<Observation> onAnswer) {
      this.command = command;
      this.idempotencyKey = idempotencyKey;
      this.repeatCount = repeatCount;
      this.onAnswer = onAnswer;
    }

    void send() {
      isBusy = true;
      List<SimulatedNode> nodes = fleet.getReadyNodes().stream().filter(nodeFilter).toList();
      if (nodes.isEmpty()) {
        sendLater();
        return;
      }
      var request =
          new Invocation.Http(
              Principal.ANONYMOUS,
              command == null ? "GET" : "POST",
              "",
              "",
              List.of(),
              command == null ? new byte[0] : command.encode(),
              idempotencyKey,
              lastPosition);
      SimulatedNode node = fleet.getWorld().drawElement(nodes);
      fleet
          .getWorld()
          .trace(name, () -> "sends %s for %s to %s".formatted(command, objectId, node));
      node.submitRequest(objectId, request, this::handleOutcome);
    }

    private void sendLater() {
      isBusy = true;
      fleet.getWorld().schedule(fleet.getWorld().drawNanos(20, 500), this::send);
    }

    private void handleOutcome(InvocationResult.Final outcome) {
      fleet.getWorld().trace(name, () -> "receives " + outcome);
      isBusy = false;
      switch (outcome) {
        case InvocationResult.Answered answer when answer.status() == 409 ->
            checkErasedAnswer(answer);
        case InvocationResult.Answered answer -> handleAnswer(answer);
        case InvocationResult.Diverged diverged -> {
          checker.recordDivergence(name, objectId);
          lastPosition = null;
          handleFailure(!diverged.mayHaveApplied());
        }
        case InvocationResult.Failed(HostError error, _)
            when hasTwoTransactions() && error.outcome() != REFUSED -> {}
        case InvocationResult.Failed(HostError error, _)
            when error.isRetryable()
                || checker.getRequestedEdits().explainsError(objectId, error) ->
            handleFailure(error.outcome() == REFUSED);
        case InvocationResult.Failed(HostError error, _)
            when error.hasCode(ErrorCode.IDEMPOTENCY_KEY_REUSED)
                && command != null
                && !command.origin().equals(idempotencyKey) -> {}
        case InvocationResult.Failed(HostError error, _)
            when idempotencyKey != null
                && checker.isRepeatAfterDeletion(objectId, idempotencyKey, error) -> {}
        case InvocationResult.Failed failed ->
            throw new Violation("progress", "a request of %s failed: %s", name, failed);
      }
    }

    private void checkErasedAnswer(InvocationResult.Answered answer) {
      var problem = Json.MAPPER.readTree(answer.body());
      if (command == null
          || !checker.getRequestedEdits().wasPurged(objectId)
          || !problem.path("code").asString().equals("reply_erased")
          || !problem.path("outcome").asString().equals("applied")) {
        throw new Violation("progress", "a request of %s failed: %s", name, problem);
      }
      checker.checkErasedAnswer(objectId, command, answer.position());
    }

    private void handleAnswer(InvocationResult.Answered answer) {
      if (lastPosition == null || answer.position().sequence() > lastPosition.sequence()) {
        lastPosition = answer.position();
      }
      Execution execution = checker.resolveMarker(objectId, answer.body(), answer.position());
      var observation =
          new Observation(
              name, execution, hasTwoTransactions() ? null : answer.position(), expected, command);
      checker.recordObservation(observation);
      if (repeatCount-- > 0) {
        sendLater();
      } else {
        onAnswer.accept(observation);
      }
    }

    /** Such a request may be interrupted, and is answered at a later position than its write. */
    private boolean hasTwoTransactions() {
      return isScript && command != null && command.kind() == Command.Kind.SET_ALARM;
    }

    private void handleFailure(boolean isRefused) {
      if (command == null || idempotencyKey != null) {
        sendLater();
      } else if (isRefused) {
        checker.recordRefusal(command);
      }
    }
  }

  @Override
  public String toString() {
    return name + " of " + objectId;
  }
}
