package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.RefusedException;
import dev.tenure.wire.ServerFrame;
import org.junit.jupiter.api.Test;

class TemporaryRefusalTest {
  private boolean isRefusing;

  @Test
  void letsAnOpenSocketRetryIfOnActivateRefusesWith503() {
    ObjectFleet fleet =
        ObjectFleet.start(
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onActivate() {
                    if (isRefusing) {
                      throw new RefusedException(503, "not_ready", "a service is down");
                    }
                  }
                });
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("throw");
    isRefusing = true;

    socket.startSend("put a 1");

    assertThat(socket.waitFor(ServerFrame.Close.class).error())
        .matches(error -> error.code().equals("not_ready") && error.isRetryable());
  }
}
