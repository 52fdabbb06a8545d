package dev.tenure.cli.model;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tenure.api.Codec;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends reads and keyed requests, repeats old ones, and passes every answer to the model. */
final class Clients {
  private record KeyedRequest(ObjectModel object, String key, String body) {}

  private final Deployment deployment;
  private final World world;
  private final ReferenceModel model;
  private final EventLog log;
  private final List<Write.Kind> kinds = new ArrayList<>();
  private final List<KeyedRequest> requests = new ArrayList<>();
  private final Map<ObjectModel, HostError> lastErrors = new HashMap<>();
  private int pauseCount;

  Clients(Deployment deployment, ReferenceModel model, EventLog log, Set<Operation> operations) {
    this.deployment = deployment;
    this.world = deployment.world;
    this.model = model;
    this.log = log;
    kinds.addAll(Collections.nCopies(8, Write.Kind.PLAIN));
    kinds.addAll(Collections.nCopies(10, Write.Kind.OVERWRITE));
    kinds.addAll(Collections.nCopies(14, Write.Kind.SEND));
    kinds.addAll(Collections.nCopies(6, Write.Kind.ALARM));
    kinds.addAll(Collections.nCopies(3, Write.Kind.TASK));
    if (operations.contains(Operation.SELF_PURGE)) {
      kinds.add(Write.Kind.PURGE);
    }
    if (operations.contains(Operation.SELF_DELETE)) {
      kinds.add(Write.Kind.DELETE);
    }
  }

  /** Sends a request now and then, except during {@link #runPaused}. */
  void startTraffic() {
    if (pauseCount == 0) {
      ObjectModel object = world.drawElement(model.getObjects());
      List<Observation> positions = object.listPositions();
      if (world.drawChance(0.55)) {
        sendWrite(object);
      } else if (world.drawChance(0.3) && !requests.isEmpty()) {
        int count = Math.min(requests.size(), world.drawChance(0.5) ? 15 : 1000);
        sendKeyedRequest(world.drawElement(requests.reversed().subList(0, count)), 0);
      } else if (world.drawChance(0.2) && !positions.isEmpty()) {
        sendRead(object, world.drawElement(positions), _ -> {});
      } else {
        sendRead(object, null, _ -> {});
      }
    }
    world.schedule(world.drawNanos(5, 3000), this::startTraffic);
  }

  /** Runs {@code steps} without new background requests. Earlier ones are still repeated. */
  void runPaused(Runnable steps) {
    pauseCount++;
    steps.run();
    pauseCount--;
  }

  void sendWrite(ObjectModel object) {
    sendWrite(
        object,
        world.drawElement(kinds),
        world.drawElement(model.getObjects()),
        world.drawNanos(100, 20_000) / 1_000_000);
  }

  void sendWrite(ObjectModel object, Write.Kind kind, ObjectModel target, long alarmDelayMillis) {
    String key = "request-" + requests.size();
    String body = "%s %s %s %d".formatted(key, kind, target.getId().name(), alarmDelayMillis);
    requests.add(new KeyedRequest(object, key, body));
    sendKeyedRequest(requests.getLast(), 3);
  }

  HostError getLastError(ObjectModel object) {
    return lastErrors.get(object);
  }

  /** Blocks until a read is answered, and returns empty for an error. */
  Optional<Observation> read(ObjectModel object) {
    deployment.coroutines.sleep(Duration.ofMillis(1));
    var result = new CompletableFuture<Optional<Observation>>();
    sendRead(object, null, result::complete);
    if (!deployment.coroutines.waitFor(result, Deployment.PROGRESS_TIMEOUT)) {
      throw new Violation("progress", "a read of %s has no answer", object.getId());
    }
    return result.join();
  }

  private void sendRead(
      ObjectModel object, Observation presented, Consumer<Optional<Observation>> callback) {
    submitRequest(
        object,
        createRequest("GET", "", null, presented == null ? null : presented.position()),
        (result, interval) -> {
          Observation read = null;
          if (result instanceof InvocationResult.Answered answer) {
            State state = model.parseState(Codec.STRING.decode(answer.body()));
            read = new Observation("the read", state, answer.position(), interval);
            object.checkRead(read);
            if (presented != null) {
              object.checkContinuation(presented, read);
            }
          } else if (result instanceof InvocationResult.Diverged) {
            log.countPath("client_diverged");
            object.checkDivergence(presented, interval);
          }
          callback.accept(Optional.ofNullable(read));
        });
  }

  private void sendKeyedRequest(KeyedRequest request, int retryCount) {
    submitRequest(
        request.object,
        createRequest("POST", request.body, request.key, null),
        (result, interval) -> {
          if (result instanceof InvocationResult.Answered answer) {
            if (answer.status() == 200) {
              checkConfirmation(request, answer, interval);
            } else {
              assertTrue(
                  Codec.STRING.decode(answer.body()).contains("reply_erased"),
                  Codec.STRING.decode(answer.body()));
              log.countPath("answer_reply_erased");
            }
          } else if (retryCount > 0) {
            world.schedule(
                world.drawNanos(100, 8000), () -> sendKeyedRequest(request, retryCount - 1));
          }
        });
  }

  private void checkConfirmation(
      KeyedRequest request, InvocationResult.Answered answer, Interval interval) {
    Write write = model.parseState(Codec.STRING.decode(answer.body())).secretWrite();
    if (write == null || !write.workId().equals(request.key)) {
      throw new Violation("once", "%s has the answer of %s", request.key, write);
    } else if (request.object.isErased(write.getSecret(), interval)) {
      throw new Violation("erased", "a repeat has got the erased answer of %s", write);
    }
    request.object.checkObservation(
        new Observation(
            "the confirmation of w" + write.id(),
            model.getStateAfter(write),
            null,
            write.getIntervalThrough(interval)));
  }

  private void submitRequest(
      ObjectModel object,
      Invocation.Http request,
      BiConsumer<InvocationResult.Final, Interval> callback) {
    var interval = new Interval(world.getNowNanos());
    Consumer<InvocationResult.Final> onResult =
        result -> {
          interval.closeAt(world.getNowNanos());
          if (result instanceof InvocationResult.Failed failed) {
            checkError(object, failed.error(), interval);
          }
          callback.accept(result, interval);
        };
    List<SimulatedNode> nodes = deployment.fleet.getReadyNodes();
    if (nodes.isEmpty()) {
      onResult.accept(
          new InvocationResult.Failed(
              HostError.of(ErrorCode.UNAVAILABLE, "no node is ready"), null));
    } else {
      world.drawElement(nodes).submitRequest(object.getId(), request, onResult);
    }
  }

  private void checkError(ObjectModel object, HostError error, Interval interval) {
    log.print("%s answers %s: %s", object.getId(), error.code(), error.message());
    log.countPath("answer_" + error.code());
    lastErrors.put(object, error);
    if (error.hasCode(ErrorCode.CORRUPT_DATA) && !object.mayBeDamaged(interval)) {
      throw new Violation("healthy", "%s is called damaged: %s", object.getId(), error.message());
    }
  }

  private static Invocation.Http createRequest(
      String method, String body, String key, Position lastPosition) {
    return new Invocation.Http(
        Principal.named("user"),
        method,
        "/",
        "",
        List.of(),
        Codec.STRING.encode(body),
        key,
        lastPosition);
  }
}
