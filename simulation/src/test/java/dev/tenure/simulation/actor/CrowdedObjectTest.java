package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An object with many subscribers, whose output leaves in frames. */
class CrowdedObjectTest {
  private static final int SOCKET_COUNT = 60;
  private static final int WRITE_COUNT = 300;

  private final ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
  private final List<TestSocket> sockets = new ArrayList<>();

  private void connectSubscribers() {
    for (int index = 0; index < SOCKET_COUNT; index++) {
      sockets.add(fleet.connect(FIRST, "client-" + index));
      sockets.getLast().send("subscribe " + (index % 2 == 0 ? "a" : "ab"));
    }
  }

  private void startWrites(int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      sockets.get(index % 10).startSend("append ab x");
      if (index % 7 == 0) {
        fleet.runFor(Duration.ofNanos(100_000));
      }
    }
  }

  @Test
  void showsEveryWriteOnceAndInOrderAcrossAFailover() {
    connectSubscribers();
    startWrites(WRITE_COUNT / 2);
    fleet.restartOwner(FIRST);
    startWrites(WRITE_COUNT / 2);

    for (TestSocket socket : sockets) {
      fleet.waitUntil("the mirror is complete", () -> getMirroredLength(socket) >= WRITE_COUNT);
    }
    fleet.runFor(Duration.ofSeconds(1));
    for (TestSocket socket : sockets) {
      assertThat(getMirroredLength(socket)).isEqualTo(WRITE_COUNT);
      assertThat(socket.getFrames(ServerFrame.Change.class))
          .extracting(change -> change.position().sequence())
          .isSorted()
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void sendsAChangeBeforeItsConfirmAndKeepsMessagesInOrder() {
    connectSubscribers();
    TestSocket writer = sockets.getFirst();
    writer.frames.clear();

    writer.startSend("put a 1");
    writer.startSend("put a 2;broadcast hello");
    writer.send("put a 3");

    assertThat(writer.frames)
        .extracting(frame -> frame.getClass().getSimpleName())
        .containsExactly("Change", "Confirm", "Change", "Message", "Confirm", "Change", "Confirm");
  }

  /** Returns the length of the one value in the mirror. Each Change appends one byte. */
  private static int getMirroredLength(TestSocket socket) {
    int length = 0;
    for (ServerFrame frame : socket.frames) {
      if (frame instanceof ServerFrame.State state && !state.entries().isEmpty()) {
        length = state.entries().getFirst().value().length;
      } else if (frame instanceof ServerFrame.Change) {
        length++;
      }
    }
    return length;
  }
}
