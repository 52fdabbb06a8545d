package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which returning viewers get removed values from an owner that has never seen them. */
class SubscriptionTicketTest {
  private static final Principal USER = Principal.named("user");

  private final ObjectFleet fleet =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public void onOpen(Connection connection) {
                  if (storage.containsKey("refused")) {
                    throw new RefusedException("forbidden", "the client is revoked");
                  } else if (!storage.containsKey("unsubscribed")) {
                    connection.subscribe(storage.containsKey("widened") ? "s" : "s/");
                  }
                }
              });
  private Position mirrored;
  private byte[] ticket = new byte[0];

  @BeforeEach
  void fillObject() {
    fleet.runFor(Duration.ofSeconds(5));
    mirrored = fleet.post(FIRST, "fill s/large 10000").position();
  }

  @ParameterizedTest
  @CsvSource({"0, 1, true", "600, 230, true", "0, 301, false"})
  void continuesASubscriptionForFiveMinutes(
      int onlineSeconds, int offlineSeconds, boolean continues) {
    TestSocket viewer = subscribe(FIRST, USER);
    for (int second = 0; second < onlineSeconds; second += 4) {
      viewer.write(new ClientFrame.Ping(1));
      fleet.runFor(Duration.ofSeconds(4));
    }
    ticket = viewer.getFrames(ServerFrame.SubscriptionTicket.class).getLast().ticket();
    viewer.disconnect();
    fleet.runFor(Duration.ofSeconds(offlineSeconds));
    failOverAndRemoveSecret();

    assertThat(readsSecret(USER, "client", "s/")).isEqualTo(continues);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "100, true"})
  void expiresWithTheToken(int tokenSeconds, boolean continues) {
    Instant expiry = Instant.ofEpochMilli(fleet.world.getWallMillis()).plusSeconds(tokenSeconds);
    subscribe(FIRST, USER.withExpiry(expiry)).disconnect();
    fleet.runFor(Duration.ofSeconds(20));
    failOverAndRemoveSecret();

    assertThat(readsSecret(USER, "client", "s/")).isEqualTo(continues);
  }

  @Test
  void appliesOnlyToItsPrincipalAndClient() {
    subscribe(FIRST, USER).disconnect();
    failOverAndRemoveSecret();

    assertThat(readsSecret(Principal.named("other"), "client", "s/")).isFalse();
    assertThat(readsSecret(USER, "other", "s/")).isFalse();
    assertThat(readsSecret(USER, "client", "s/")).isTrue();
  }

  @Test
  void appliesOnlyToItsPrefixes() {
    subscribe(FIRST, USER).disconnect();
    fleet.post(FIRST, "put widened 1");
    failOverAndRemoveSecret();

    assertThat(readsSecret(USER, "client", "s")).isFalse();
  }

  @Test
  void appliesOnlyToItsObject() {
    subscribe(SECOND, USER).disconnect();
    failOverAndRemoveSecret();

    assertThat(readsSecret(USER, "client", "s/")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "16, false", "26, false", "31, false", "50, false", "20, true"})
  void isVoidIfItIsChangedOrTruncated(int index, boolean isTruncated) {
    subscribe(FIRST, USER).disconnect();
    failOverAndRemoveSecret();
    ticket[index] ^= 1;
    ticket = isTruncated ? Arrays.copyOf(ticket, index) : ticket;

    assertThat(readsSecret(USER, "client", "s/")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"close", "unsubscribe s/"})
  void isVoidOnceTheObjectHasEndedItsSubscription(String command) {
    TestSocket viewer = subscribe(FIRST, USER);
    viewer.send(command);
    viewer.disconnect();
    failOverAndRemoveSecret();

    assertThat(readsSecret(USER, "client", "s/")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"refused, true", "unsubscribed, true", "refused, false", "unsubscribed, false"})
  void isVoidAfterAnOpenWithoutTheSubscription(String revocationKey, boolean failsOver) {
    fleet.connect(FIRST, "bystander");
    subscribe(FIRST, USER).disconnect();
    fleet.post(FIRST, "put " + revocationKey + " 1");
    if (failsOver) {
      failOver();
    }
    TestSocket revoked = openSocket(FIRST, USER, "client", List.of());
    fleet.runFor(Duration.ofSeconds(1));
    revoked.disconnect();
    fleet.post(FIRST, "remove " + revocationKey);
    removeSecret();

    assertThat(readsSecret(USER, "client", "s/")).isFalse();
  }

  @Test
  void isVoidForALaterObjectOfTheSameName() {
    subscribe(FIRST, USER).disconnect();
    fleet.post(FIRST, "delete-object");
    fleet.runFor(Duration.ofSeconds(5));
    mirrored = fleet.post(FIRST, "fill s/large 10000").position();
    removeSecret();

    assertThat(readsSecret(USER, "client", "s/")).isFalse();
  }

  private TestSocket subscribe(ObjectId objectId, Principal principal) {
    TestSocket viewer = openSocket(objectId, principal, "client", List.of());
    ticket = viewer.waitFor(ServerFrame.SubscriptionTicket.class).ticket();
    return viewer;
  }

  private void failOver() {
    fleet.findOwner(FIRST).kill();
    fleet.runFor(Duration.ofSeconds(1));
  }

  private void failOverAndRemoveSecret() {
    failOver();
    removeSecret();
  }

  private void removeSecret() {
    fleet.post(FIRST, "put s/a secret");
    fleet.post(FIRST, "remove s/a");
  }

  private boolean readsSecret(Principal principal, String clientId, String prefix) {
    var mirror = new ClientFrame.Mirror(prefix, mirrored);
    TestSocket socket = openSocket(FIRST, principal, clientId, List.of(mirror));
    socket.waitFor(ServerFrame.Synced.class);
    return !socket.getFrames(ServerFrame.Change.class).isEmpty();
  }

  private TestSocket openSocket(
      ObjectId objectId, Principal principal, String clientId, List<ClientFrame.Mirror> mirrors) {
    var hello = new ClientFrame.Hello(clientId, "", Position.START, 0, 0, mirrors);
    return new TestSocket(
        fleet, fleet.findOwner(objectId), objectId, principal, hello.withResumption(false, ticket));
  }
}
