package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.RefusedException;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tags, attachments, presence, ephemeral frames, plain sockets and hibernation. */
class ConnectionTest {
  private static final int MEMORY_LIMIT_BYTES = 1 << 20;

  private final List<String> calls = new ArrayList<>();
  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActivationConfig.create(Duration.ofMinutes(1), null, MEMORY_LIMIT_BYTES, 1L << 30),
          ActorConfig.createDefault(),
          ObjectDefinition.of("test", Recording::new));

  private final class Recording extends ScriptedObject {
    Recording(ObjectContext context) {
      super(context);
    }

    @Override
    public void onActivate() {
      calls.add("activate");
    }

    @Override
    public void onDeactivate() {
      calls.add("deactivate");
    }

    @Override
    public void onOpen(Connection connection) {
      if (storage.containsKey("locked")) {
        throw new RefusedException("locked", "the object is locked");
      }
      calls.add("open");
    }

    @Override
    public void onResume(Connection connection) {
      calls.add("resume");
    }

    @Override
    public void onClose(Connection connection) {
      calls.add("close");
    }
  }

  @Test
  void keepsTagsAttachmentAndSubscriptionsAcrossFailover() {
    TestSocket tagged = fleet.connect(FIRST, "tagged");
    TestSocket other = fleet.connect(FIRST, "other");
    tagged.send("tag editor;attach state;subscribe a");
    other.send("get");
    calls.clear();
    fleet.restartOwner(FIRST);

    var confirm = (ServerFrame.Confirm) tagged.send("describe-connection");
    other.send("put a 1;broadcast-to editor hello");

    assertThat(toText(confirm.reply())).isEqualTo("[editor]state");
    tagged.waitFor(ServerFrame.Message.class);
    assertThat(tagged.getFrames(ServerFrame.Change.class)).hasSize(1);
    assertThat(other.getMessages()).isEmpty();
    assertThat(calls).containsExactly("activate", "resume", "resume");
  }

  @Test
  void restoresAConnectionChangeThatCommittedJustBeforeItsOwnerCrashed() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("get");
    SimulatedNode owner = fleet.findOwner(FIRST);
    long writeTotal = owner.getShardStatus().actors().writeTotal();
    long epoch = fleet.readHead(FIRST).epoch();
    long number = socket.startSend("append a x;tag editor");
    fleet.waitUntil(
        "the handler has run", () -> owner.getShardStatus().actors().writeTotal() > writeTotal);
    List<Integer> others =
        fleet.fleet.getNodes().stream()
            .filter(node -> !node.equals(owner))
            .map(SimulatedNode::getIndex)
            .toList();
    fleet.fleet.getNetwork().blockLinks(others, List.of(owner.getIndex()));
    fleet.runFor(Duration.ofMillis(5));
    assertThat(socket.getFrames(ServerFrame.Confirm.class)).hasSize(1);
    owner.kill();
    fleet.fleet.getNetwork().unblockLinks();

    assertThat(((ServerFrame.Confirm) socket.waitForAnswer(number)).position().epoch())
        .isEqualTo(epoch);
    assertThat(toText(((ServerFrame.Confirm) socket.send("describe-connection")).reply()))
        .isEqualTo("[editor]");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=x");
  }

  @Test
  void leavesMemoryWhileItsSocketsStayOpen() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("tag editor;subscribe a;put a 1;fill ballast " + MEMORY_LIMIT_BYTES * 9 / 10);
    calls.clear();
    fleet.waitUntil("the object hibernates", () -> calls.contains("deactivate"));
    socket.frames.clear();

    fleet.post(FIRST, "append a 2;broadcast-to editor hello");

    socket.waitFor(ServerFrame.Message.class);
    assertThat(fleet.getEventCount("object_hibernated")).isEqualTo(1);
    assertThat(socket.frames).hasSize(2).first().isInstanceOf(ServerFrame.Change.class);
    assertThat(fleet.get(FIRST, "get").body()).startsWith("a=12 ballast=");
    assertThat(calls).containsExactly("deactivate", "activate");
  }

  @Test
  void announcesPresenceToEarlierAndLaterConnections() {
    TestSocket early = fleet.connect(FIRST, "early");
    early.send("get");
    TestSocket subject = fleet.connect(FIRST, "subject");
    subject.send("present red");
    TestSocket late = fleet.connect(FIRST, "late");
    late.send("get");
    long subjectId = subject.waitFor(ServerFrame.Welcome.class).connectionId();
    subject.disconnect();

    for (TestSocket observer : List.of(early, late)) {
      assertThat(
              observer.waitFor(ServerFrame.Presence.class, frame -> !frame.joined()).connectionId())
          .isEqualTo(subjectId);
      assertThat(toText(observer.getFrames(ServerFrame.Presence.class).getFirst().info()))
          .isEqualTo("red");
    }
    assertThat(calls).containsOnlyOnce("close");
  }

  @Test
  void relaysTheLatestEphemeralFrameWithoutAWrite() {
    TestSocket sender = fleet.connect(FIRST, "sender");
    TestSocket muted = fleet.connect(FIRST, "muted");
    sender.send("get");
    muted.send("mute");
    Position position = fleet.get(FIRST, "get").position();

    muted.write(new ClientFrame.Ephemeral("cursor", toBytes("muted")));
    for (int index = 0; index <= 100; index++) {
      sender.write(new ClientFrame.Ephemeral("cursor", toBytes("" + index)));
    }

    muted.waitFor(ServerFrame.EphemeralFrom.class, frame -> toText(frame.payload()).equals("100"));
    assertThat(fleet.get(FIRST, "get").position()).isEqualTo(position);
    assertThat(muted.getFrames(ServerFrame.EphemeralFrom.class)).hasSizeLessThan(100);
    assertThat(sender.getFrames(ServerFrame.EphemeralFrom.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4403, false", "1009, false", "1013, true"})
  void reportsTheCodeAndReasonOfAnApplicationsClose(int code, boolean isRetryable) {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.startSend("close " + code);
    fleet.waitUntil("the socket is closed", () -> socket.closeCode == code);

    var error = socket.getFrames(ServerFrame.Close.class).getFirst().error();
    assertThat(error.code()).isEqualTo("closed_" + code);
    assertThat(error.message()).isEqualTo("done");
    assertThat(error.isRetryable()).isEqualTo(isRetryable);
  }

  @Test
  void confirmsAMessageBeforeTheCloseThatItCausesAndSkipsLaterOnes() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.startSend("put a 1;close");
    socket.startSend("put a 2");
    fleet.waitUntil("onClose has run", () -> socket.closeCode != 0 && calls.contains("close"));

    assertThat(socket.closeCode).isEqualTo(4000);
    assertThat(socket.getFrames(ServerFrame.Confirm.class)).hasSize(1);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void refusesASocketWhoseOnOpenThrows() {
    fleet.post(FIRST, "put locked 1");
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.startSend("put a 1");

    assertThat(socket.waitFor(ServerFrame.Close.class).error().code()).isEqualTo("locked");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("locked=1");
    assertThat(fleet.get(FIRST, "count-connections").body()).isEqualTo("0");
    assertThat(calls).doesNotContain("close");
  }

  @Test
  void passesPlainFramesAndClosesWith1012WhenTheOwnerChanges() {
    TestSocket socket = fleet.connect(FIRST, (ClientFrame.Hello) null);
    socket.writePlain("put a 1;broadcast hello;get");
    fleet.waitUntil("both frames arrive", () -> socket.plainMessages.size() == 2);
    fleet.restartOwner(FIRST);

    assertThat(socket.plainMessages).containsExactly("hello", "a=1");
    assertThat(socket.closeCode).isEqualTo(1012);
  }
}
