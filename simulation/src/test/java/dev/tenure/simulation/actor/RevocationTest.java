package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A viewer whose permission is removed reads nothing later, wherever its socket was attached. */
class RevocationTest {
  private final ObjectFleet fleet = ObjectFleet.start(Guarded::new);
  private final SimulatedNode owner = fleet.findOwner(FIRST);
  private final SimulatedNode gateway = fleet.fleet.getNodes().get((owner.getIndex() + 1) % 3);
  private final TestSocket viewer =
      new TestSocket(
          fleet,
          gateway,
          FIRST,
          new ClientFrame.Hello("viewer", "", Position.START, 0, 0, List.of()));

  private static final class Guarded extends ScriptedObject {
    Guarded(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      if (storage.containsKey("revoked")) {
        throw new RefusedException(403, "revoked", "the permission was removed");
      }
      connection.addTag("viewer");
      connection.subscribe("secret");
    }

    @Override
    public void onResume(Connection connection) {
      if (connection.getTags().contains("moderator")) {
        context.getConnections("viewer").forEach(each -> each.close(4003, ""));
      }
    }

    @Override
    public Response onRequest(Request request) {
      switch (toText(request.body())) {
        case "close-tagged" ->
            context.getConnections("viewer").forEach(each -> each.close(4003, ""));
        case "close-all" -> context.getConnections().forEach(each -> each.close(4003, ""));
        case "close-others" ->
            context.getConnections("other").forEach(each -> each.close(4003, ""));
        case "unsubscribe" ->
            context.getConnections("viewer").forEach(each -> each.unsubscribe("secret"));
        default -> {
          return super.onRequest(request);
        }
      }
      if (request.method().equals("POST")) {
        storage.put("revoked", new byte[0]);
      }
      return Response.noContent();
    }
  }

  @BeforeEach
  void waitUntilViewerIsIdle() {
    viewer.waitFor(ServerFrame.Synced.class);
    fleet.runFor(Duration.ofSeconds(4));
  }

  @ParameterizedTest
  @CsvSource({"POST, close-tagged", "POST, close-all", "POST, unsubscribe", "GET, close-tagged"})
  void doesNotResumeAViewerThatWasRevokedDuringFailover(String method, String command) {
    owner.kill();
    fleet.request(FIRST, method, command, null, null);
    assertThat(viewer.getFrames(ServerFrame.Welcome.class)).hasSize(1);

    checkViewerIsExcluded();
  }

  @Test
  void doesNotResumeAViewerThatOnResumeWouldHaveClosed() {
    TestSocket moderator = fleet.connect(FIRST, "moderator");
    moderator.send("tag moderator");
    fleet.runFor(Duration.ofSeconds(4));
    owner.kill();
    moderator.startSend("get");
    // The moderator is a viewer too.
    assertThat(moderator.waitFor(ServerFrame.Close.class).error().code()).isEqualTo("closed_4003");
    assertThat(viewer.getFrames(ServerFrame.Welcome.class)).hasSize(1);

    checkViewerIsExcluded();
  }

  @ParameterizedTest
  @CsvSource({"POST, close-tagged", "POST, unsubscribe", "GET, close-tagged", "GET, unsubscribe"})
  void doesNotResumeAViewerWhoseRevocationWasLostWithTheOwner(String method, String command) {
    fleet.fleet.getNetwork().blockLinks(List.of(owner.getIndex()), List.of(gateway.getIndex()));
    var outcomes = new ArrayList<InvocationResult.Final>();
    owner.submitRequest(
        FIRST,
        new Invocation.Http(
            Principal.ANONYMOUS,
            method,
            "/",
            "",
            List.of(),
            ObjectFleet.toBytes(command),
            null,
            null),
        outcomes::add);
    fleet.waitUntil("the revocation is confirmed", () -> !outcomes.isEmpty());
    owner.kill();
    fleet.runFor(Duration.ofSeconds(5));
    fleet.fleet.getNetwork().unblockLinks();

    checkViewerIsExcluded();
  }

  @ParameterizedTest
  @CsvSource({
    "close;put secret 1;broadcast m;broadcast-to viewer m, State Confirm Close",
    "put secret 1;broadcast m;close, Change Message Confirm Close",
    "unsubscribe secret;put secret 1, State Confirm",
    "put secret 1;unsubscribe secret, Change State Confirm",
    "unsubscribe secret;put secret 1;subscribe secret, State State Synced Confirm"
  })
  void sendsNothingThatAHandlerDoesAfterARevocation(String script, String expectedFrames) {
    viewer.frames.clear();
    viewer.send(script);

    assertThat(viewer.frames)
        .extracting(frame -> frame.getClass().getSimpleName())
        .containsExactly(expectedFrames.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({"subscribe other", "unsubscribe public"})
  void syncsTheRemainingPrefixAfterAnotherStartsOrEnds(String script) {
    viewer.send("subscribe public");
    viewer.frames.clear();

    var confirm = (ServerFrame.Confirm) viewer.send(script);

    assertThat(viewer.getFrames(ServerFrame.Synced.class))
        .contains(new ServerFrame.Synced("secret", confirm.position()));
  }

  @Test
  void keepsTheOtherPrefixesOfAWriteThatFollowsAnUnsubscribe() {
    viewer.send("subscribe public");
    viewer.send("unsubscribe secret;put secret 1;put public 1");

    assertThat(viewer.getFrames(ServerFrame.Change.class))
        .flatExtracting(ServerFrame.Change::operations)
        .extracting(operation -> ((ChangeOperation.Put) operation).key())
        .containsExactly("public");
  }

  @Test
  void resumesAViewerThatNoRevocationConcerns() {
    owner.kill();
    fleet.post(FIRST, "close-others");
    assertThat(fleet.get(FIRST, "get-connection-count").body()).isEqualTo("0");
    fleet.waitUntil(
        "the viewer is resumed", () -> viewer.getFrames(ServerFrame.Synced.class).size() == 2);
    fleet.post(FIRST, "put secret 1");

    assertThat(viewer.waitFor(ServerFrame.Change.class).operations()).hasSize(1);
    assertThat(fleet.get(FIRST, "get-connection-count").body()).isEqualTo("1");
  }

  @Test
  void resumesAViewerThatWasAttachedWhenItWasListed() {
    fleet.restartOwner(FIRST);
    TestSocket listed = fleet.connect(FIRST, "listed");
    listed.send("count-connections");
    fleet.restartOwner(FIRST);
    listed.send("get");

    assertThat(listed.getFrames(ServerFrame.Welcome.class)).hasSize(2);
  }

  private void checkViewerIsExcluded() {
    fleet.runFor(Duration.ofSeconds(5));
    fleet.post(FIRST, "put secret 1;put revoked 1");
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(viewer.getFrames(ServerFrame.Change.class)).isEmpty();
    assertThat(viewer.getFrames(ServerFrame.Close.class))
        .singleElement()
        .matches(close -> close.error().isRetryable());
    assertThat(fleet.connect(FIRST, "viewer").waitFor(ServerFrame.Close.class).error().code())
        .isEqualTo("revoked");
  }
}
