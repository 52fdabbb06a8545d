package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.StreamClient.createPattern;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Request;
import dev.tenure.api.RequestBody;
import dev.tenure.api.Response;
import dev.tenure.api.ResponseStream;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.PeerProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streamed requests and responses of a Java object, on its own node and through another. */
class StreamedBodyTest {
  private static final int MIB = 1 << 20;
  private static final int LARGE_BYTES = 24 * MIB + 5;

  private final List<String> failures = new ArrayList<>();
  private ObjectFleet fleet = startFleet(1);

  private final class Streaming extends ScriptedObject {
    private final List<ResponseStream> subscribers = new ArrayList<>();

    Streaming(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      switch (request.path()) {
        case "/upload" -> {
          return readChunks(context.getRequestBody(), 0);
        }
        case "/download" -> writeChunks(context.streamResponse(), 0);
        case "/events" -> subscribers.add(context.streamResponse());
        case "/publish" -> {
          storage.append("events", toBytes("x"));
          subscribers.forEach(subscriber -> subscriber.write(toBytes("x")));
        }
        case "/flood" -> subscribers.forEach(subscriber -> subscriber.write(new byte[4 * MIB]));
        case "/count" -> {
          return Response.text(
              200, "" + subscribers.stream().filter(ResponseStream::isOpen).count());
        }
        case "/rollback" -> {
          subscribers.forEach(subscriber -> subscriber.write(toBytes("secret")));
          throw new IllegalStateException();
        }
        default -> {
          return super.onRequest(request);
        }
      }
      return Response.bytes(200, new byte[0]);
    }

    private Response readChunks(RequestBody body, long offset) {
      return body.readChunk()
          .respondWith(
              chunk -> {
                if (!Arrays.equals(chunk, createPattern(offset, chunk.length))) {
                  throw new IllegalStateException("the chunk at byte " + offset + " is wrong");
                }
                storage.put("size", toBytes("" + (offset + chunk.length)));
                return chunk.length == 0
                    ? Response.text(200, "" + offset)
                    : readChunks(body, offset + chunk.length);
              },
              failure -> {
                failures.add(failure.message());
                return Response.text(400, "incomplete");
              });
    }

    private void writeChunks(ResponseStream stream, int offset) {
      if (offset == LARGE_BYTES) {
        stream.end();
        return;
      }
      stream
          .awaitCapacity()
          .whenDone(
              capacity -> {
                int length = Math.min(capacity, LARGE_BYTES - offset);
                stream.write(createPattern(offset, length));
                writeChunks(stream, offset + length);
              },
              failure -> failures.add(failure.message()));
    }
  }

  private ObjectFleet startFleet(long seed) {
    return new ObjectFleet(
        seed, ActorConfig.createDefault(), ObjectDefinition.of("test", Streaming::new));
  }

  private SimulatedNode findGateway(boolean isRemote) {
    SimulatedNode owner = fleet.findOwner(FIRST);
    return fleet.fleet.getReadyNodes().stream()
        .filter(node -> node.equals(owner) != isRemote)
        .findFirst()
        .orElseThrow();
  }

  private StreamClient createClient(boolean isRemote) {
    return new StreamClient(fleet, findGateway(isRemote));
  }

  private StreamClient waitForEnd(StreamClient client) {
    fleet.waitUntil("the response has ended", () -> client.lastPart != null);
    return client;
  }

  private String post(String path) {
    return waitForEnd(createClient(false).send(FIRST, "POST", path)).getText();
  }

  private StreamClient subscribe(boolean isRemote) {
    StreamClient client = createClient(isRemote).send(FIRST, "GET", "/events");
    fleet.waitUntil("the head has arrived", () -> client.outcome != null);
    return client;
  }

  /** Returns what streams have reserved on the node that holds the most. */
  private long measureStreamBytes() {
    return fleet.fleet.getRunningNodes().stream()
        .map(node -> node.getCore().getContext().memory().getBudget())
        .mapToLong(
            budget ->
                budget.getUsedBytes(MemoryPurpose.UPLOAD)
                    + budget.getUsedBytes(MemoryPurpose.RESPONSE))
        .max()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transfersLargeBodiesWithinOneWindowEach(boolean isRemote) {
    fleet.fleet.getNetwork().resetRate = 0.002;
    StreamClient upload = createClient(isRemote).withUpload(LARGE_BYTES);
    upload.send(FIRST, "PUT", "/upload");
    StreamClient download = createClient(isRemote).send(FIRST, "GET", "/download");

    fleet.waitUntil(
        "both responses have ended",
        () -> {
          assertThat(measureStreamBytes()).isLessThanOrEqualTo(2L * BodyStream.MAX_WINDOW_BYTES);
          return upload.lastPart != null && download.lastPart != null;
        });

    assertThat(upload.getText()).isEqualTo("" + LARGE_BYTES);
    assertThat(download.isComplete()).isTrue();
    assertThat(Arrays.equals(download.getBytes(), createPattern(0, LARGE_BYTES))).isTrue();
    assertThat(measureStreamBytes()).isZero();
  }

  @Test
  void slowsOnlyTheStreamOfASlowReader() {
    StreamClient slow = createClient(true).pauseReading().send(FIRST, "GET", "/download");
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(waitForEnd(createClient(true).send(FIRST, "GET", "/download")).isComplete())
        .isTrue();
    assertThat(measureStreamBytes()).isBetween(1L, (long) BodyStream.MAX_WINDOW_BYTES);
    slow.resumeReading();
    assertThat(waitForEnd(slow).getBytes()).hasSize(LARGE_BYTES);
  }

  @Test
  void disconnectsAReaderThatFallsBehindAnObjectThatDoesNotWait() {
    StreamClient slow = subscribe(true).pauseReading();
    for (int index = 0; index < 7; index++) {
      post("/flood");
    }

    assertThat(post("/count")).isEqualTo("0");
    slow.resumeReading();
    assertThat(waitForEnd(slow).isComplete()).isFalse();
    assertThat(measureStreamBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tellsTheObjectOfADisconnect(boolean isRemote) {
    StreamClient download = createClient(isRemote).pauseReading().send(FIRST, "GET", "/download");
    StreamClient upload = createClient(isRemote).withUpload(LARGE_BYTES);
    upload.withChunkDelay(Duration.ofMillis(100)).send(FIRST, "PUT", "/upload");
    fleet.runFor(Duration.ofSeconds(2));

    download.disconnect();
    upload.disconnect();
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(failures).hasSize(2).allMatch(message -> message.contains("has disconnected"));
    assertThat(measureStreamBytes()).isZero();
  }

  @Test
  void cancelsTheStreamsOfAGatewayThatHasCrashed() {
    SimulatedNode gateway = findGateway(true);
    subscribe(true);
    assertThat(post("/count")).isEqualTo("1");

    gateway.kill();
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(post("/count")).isEqualTo("0");
  }

  @Test
  void holdsAChunkUntilItsWriteIsDurable() {
    StreamClient subscriber = subscribe(false);
    SimulatedNode owner = fleet.findOwner(FIRST);
    List<Integer> others =
        fleet.fleet.getFollowers(owner).stream().map(SimulatedNode::getIndex).toList();
    fleet.setUnavailablePrefix("");
    fleet.fleet.getNetwork().blockLinks(List.of(owner.getIndex()), others);

    new StreamClient(fleet, owner).send(FIRST, "POST", "/publish");
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(subscriber.getText()).isEmpty();

    fleet.setUnavailablePrefix(null);
    fleet.fleet.getNetwork().unblockLinks();
    fleet.waitUntil("the event has arrived", () -> subscriber.getText().equals("x"));
  }

  @Test
  void keepsASilentStreamOpenInTheSmallestWindow() {
    StreamClient subscriber = subscribe(true);
    fleet.runFor(Duration.ofMinutes(12));
    post("/publish");

    fleet.waitUntil("the event has arrived", () -> subscriber.getText().equals("x"));
    assertThat(measureStreamBytes()).isEqualTo(BodyStream.MIN_WINDOW_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "shutdown", "exception", "deletion"})
  void neverCompletesTheResponseOfAnInstanceThatHasEnded(String cause) {
    StreamClient subscriber = subscribe(true);
    post("/publish");
    fleet.waitUntil("the event has arrived", () -> subscriber.getText().equals("x"));

    switch (cause) {
      case "crash" -> fleet.findOwner(FIRST).kill();
      case "shutdown" -> fleet.findOwner(FIRST).shutDown(() -> {});
      case "exception" -> post("/rollback");
      default -> fleet.post(FIRST, "delete-object");
    }

    assertThat(waitForEnd(subscriber).isComplete()).isFalse();
    assertThat(subscriber.getText()).isEqualTo("x");
  }

  @Test
  void extendsTheDeadlineOnlyWhileAnUploadMakesProgress() {
    StreamClient steady = createClient(true).withUpload(MIB).withChunkDelay(Duration.ofSeconds(10));
    StreamClient silent = createClient(true).withUpload(MIB).withChunkDelay(Duration.ofHours(1));
    steady.send(FIRST, "PUT", "/upload");
    silent.send(FIRST, "PUT", "/upload");

    assertThat(waitForEnd(steady).getText()).isEqualTo("" + MIB);
    assertThat(silent.lastPart.toString()).contains("deadline_exceeded");
  }

  @Test
  void takesAnUnreadBodyToTheNextOwner() {
    SimulatedNode gateway = findGateway(true);
    waitForEnd(new StreamClient(fleet, gateway).send(FIRST, "POST", "/publish"));
    fleet.findOwner(FIRST).kill();
    fleet.runFor(Duration.ofMillis(10));

    var upload = new StreamClient(fleet, gateway).withUpload(MIB).send(FIRST, "PUT", "/upload");

    assertThat(waitForEnd(upload).getText()).isEqualTo("" + MIB);
  }

  @Test
  void refusesALargeBodyThatTheHandlerTakesWhole() {
    StreamClient upload = createClient(true).withUpload(LARGE_BYTES).send(FIRST, "PUT", "/");

    assertThat(waitForEnd(upload).lastPart.toString()).contains("too_large");
  }

  @Test
  void buffersBodiesForANodeOfProtocol4() {
    SimulatedNode old = fleet.fleet.getNodes().getFirst();
    old.kill();
    old.setPeerProtocol(PeerProtocol.V4);
    old.start();
    fleet.waitUntilSettled();
    ObjectId objectId =
        IntStream.range(0, 100)
            .mapToObj(index -> new ObjectId("test", "object-" + index))
            .filter(candidate -> fleet.findOwner(candidate).equals(old))
            .findFirst()
            .orElseThrow();
    Supplier<StreamClient> clients =
        () -> new StreamClient(fleet, fleet.fleet.getNodes().getLast());

    StreamClient small = clients.get().withUpload(4 * MIB).send(objectId, "PUT", "/upload");
    StreamClient large = clients.get().withUpload(4 * MIB + 1).send(objectId, "PUT", "/upload");
    StreamClient events = clients.get().send(objectId, "GET", "/events");

    assertThat(waitForEnd(small).getText()).isEqualTo("" + 4 * MIB);
    assertThat(waitForEnd(large).lastPart.toString()).contains("too_large", "earlier release");
    assertThat(waitForEnd(events).lastPart.toString()).contains("without streamed");
    assertThat(measureStreamBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void completesOnlyWholeBodiesUnderRandomFaults(long seed) {
    fleet = startFleet(seed);
    fleet.fleet.getNetwork().resetRate = 0.01;
    SimulatedNode owner = fleet.findOwner(FIRST);
    StreamClient upload = createClient(true).withUpload(LARGE_BYTES).send(FIRST, "PUT", "/upload");
    StreamClient download = createClient(true).send(FIRST, "GET", "/download");
    fleet.runFor(Duration.ofNanos(fleet.world.drawNanos(1, 300)));

    switch ((int) (seed % 4)) {
      case 0 -> owner.kill();
      case 1 -> owner.shutDown(() -> {});
      case 2 -> fleet.world.schedule(Duration.ofSeconds(20).toNanos(), owner.suspend(true));
      default -> fleet.fleet.getNetwork().blockLinks(List.of(owner.getIndex()), List.of(0, 1, 2));
    }
    byte[] bytes = waitForEnd(download).getBytes();
    fleet.runFor(Duration.ofMinutes(1));

    assertThat(Arrays.equals(bytes, createPattern(0, bytes.length))).isTrue();
    assertThat(bytes.length == LARGE_BYTES || !download.isComplete()).isTrue();
    assertThat(waitForEnd(upload).getText()).isIn("", "incomplete", "" + LARGE_BYTES);
    assertThat(measureStreamBytes()).isZero();
  }
}
