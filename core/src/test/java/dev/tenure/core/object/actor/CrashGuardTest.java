package dev.tenure.core.object.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Principal;
import dev.tenure.core.object.turn.AlarmWork;
import dev.tenure.core.object.turn.HttpWork;
import dev.tenure.core.object.turn.OpenWork;
import dev.tenure.core.object.turn.SendWork;
import dev.tenure.core.object.turn.SocketWork;
import dev.tenure.core.object.turn.Work;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.wire.ClientFrame;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crash markers store fingerprints, so those of stored format 2 must not change. */
class CrashGuardTest {
  private static final byte[] PAYLOAD = {1, 2, 3};
  private static final int PAYLOAD_HASH = 30_817;
  private static final int EMPTY_PAYLOAD_HASH = 1;

  @Test
  void computesTheStoredFingerprintsOfClientsAndAlarms() {
    var http =
        new Invocation.Http(Principal.ANONYMOUS, "PUT", "/a", "b", List.of(), PAYLOAD, null, null);

    checkFingerprint(
        new HttpWork(null, http, false), "HttpWork", Objects.hash("PUT", "/a", "b", PAYLOAD_HASH));
    checkFingerprint(
        new SendWork(null, new ClientFrame.Send(7, 6, PAYLOAD)), "SendWork", PAYLOAD_HASH);
    checkFingerprint(
        new SocketWork.Query(null, new ClientFrame.Query(7, PAYLOAD)),
        "SocketWork$Query",
        PAYLOAD_HASH);
    checkFingerprint(
        new SocketWork.Plain(null, new PlainMessage(PAYLOAD, false)),
        "SocketWork$Plain",
        PAYLOAD_HASH);
    checkFingerprint(new OpenWork(null, null, "", 0, 0), "SocketWork$Open", EMPTY_PAYLOAD_HASH);
    checkFingerprint(new SocketWork.Close(null, null), "SocketWork$Close", EMPTY_PAYLOAD_HASH);
    checkFingerprint(AlarmWork.FIRST, "AlarmWork", EMPTY_PAYLOAD_HASH);
  }

  /** The other items that run a handler. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CallWork",
        "DeletionWork",
        "DeliveryWork",
        "PendingResult$Continuation",
        "SalvageWork",
        "TaskAttempt$ResultWork",
        "WakeUpWork"
      })
  void keepsTheClassNameThatAFingerprintHashes(String name) throws ClassNotFoundException {
    assertThat(Class.forName(Work.class.getPackageName() + "." + name)).isAssignableTo(Work.class);
  }

  private static void checkFingerprint(Work work, String storedName, int contentHash) {
    assertThat(CrashGuard.computeFingerprint(work))
        .as(storedName)
        .isEqualTo(31 * ("dev.tenure.core.object.actor." + storedName).hashCode() + contentHash);
  }
}
