package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection resumes with its last committed state, or not at all. */
class ResumptionTest {
  private static final int MEMORY_LIMIT_BYTES = 4 << 20;

  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActivationConfig.create(Duration.ofMinutes(1), null, MEMORY_LIMIT_BYTES, 1L << 30),
          ActorConfig.createDefault(),
          ObjectDefinition.of("test", Resuming::new));
  private final SimulatedNode owner = fleet.findOwner(FIRST);
  private final TestSocket socket = fleet.connect(FIRST, "client");
  private String resumeScript = "get";
  private boolean dropsOutput;
  private boolean listsTagOnActivate;
  private int closeCount;

  private final class Resuming extends ScriptedObject {
    Resuming(ObjectContext context) {
      super(context);
    }

    @Override
    public void onActivate() {
      if (listsTagOnActivate) {
        context.getConnections("member").forEach(each -> each.close(4003, ""));
      }
    }

    @Override
    public void onResume(Connection connection) {
      runScript(toBytes(resumeScript), connection);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      super.onMessage(connection, message);
      if (dropsOutput) {
        blockOutput();
        dropsOutput = false;
      }
    }

    @Override
    public void onClose(Connection connection) {
      closeCount++;
    }
  }

  @Test
  void doesNotResumeASocketThatWasClosedAfterHibernation() {
    socket.send("fill ballast " + MEMORY_LIMIT_BYTES * 9 / 10);
    fleet.waitUntil("the object hibernates", () -> fleet.getEventCount("object_hibernated") > 0);

    sendAndKillOwner("close");

    checkNotResumed();
  }

  @Test
  void doesNotFenceAResumedConnectionForItsEarlierEnd() {
    var replaced = new DirectAttachment(fleet, "other", null);
    TestSocket successor = fleet.connect(FIRST, "other");
    successor.send("get");
    successor.disconnect();
    fleet.waitUntil("both connections have ended", () -> closeCount == 2);
    var resumed = new DirectAttachment(fleet, "other", replaced.getSavedState());
    socket.send("fill ballast " + MEMORY_LIMIT_BYTES * 9 / 10);
    fleet.waitUntil("the object hibernates", () -> fleet.getEventCount("object_hibernated") > 0);
    socket.send("put ballast 0;count-connections");
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(resumed.hasFailed()).isFalse();

    fleet.restartOwner(FIRST);

    assertThat(new DirectAttachment(fleet, "other", resumed.getSavedState()).hasFailed())
        .as("the resumption after the failover has failed")
        .isFalse();
  }

  @Test
  void resumesOnlyTheListedSocketIfTheOutputOfALookupIsLost() {
    socket.send("attach 1");
    var detached = new DirectAttachment(fleet, "other", null);
    detached.dropLink();

    sendAndKillOwner("count-connections");

    assertThat(socket.getFrames(ServerFrame.Close.class)).isEmpty();
    assertThat(describe(socket)).isEqualTo("[]1");
    assertThat(new DirectAttachment(fleet, "other", detached.getSavedState()).hasFailed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotResumeAListedSocketThatALaterLookupHasMissed(boolean isAtNextOwner) {
    new DirectAttachment(fleet, "detached", null).dropLink();
    var listed = new DirectAttachment(fleet, "other", null);
    socket.send("count-connections");
    if (isAtNextOwner) {
      fleet.restartOwner(FIRST);
    } else {
      listed.dropLink();
    }

    socket.send("count-connections");

    assertThat(new DirectAttachment(fleet, "other", listed.getSavedState()).hasFailed()).isTrue();
  }

  @Test
  void doesNotResumeASocketThatItsOwnMessageChangedAndClosed() {
    sendAndKillOwner("attach a;close");

    checkNotResumed();
  }

  @Test
  void doesNotResumeASocketWhoseLostChangeWasPurged() {
    socket.send("subscribe a");

    sendAndKillOwner("unsubscribe a;put a 1;purge");

    checkNotResumed();
  }

  @Test
  void doesNotResumeAReplacedSocketThatALookupHasMissed() {
    socket.send("get");
    blockOutput();
    var hello = new ClientFrame.Hello("client", "", Position.START, 1, 0, List.of());
    new TestSocket(fleet, owner, FIRST, hello).send("count-connections;close");

    killOwner();

    checkNotResumed();
  }

  @Test
  void doesNotResumeAReplacedSocketWhoseLoggedChangeWasDropped() {
    socket.send("subscribe a");
    blockOutput();
    socket.startSend("unsubscribe a");
    fleet.runFor(Duration.ofMillis(20));
    var hello = new ClientFrame.Hello("client", "", Position.START, 1, 0, List.of());
    var successor = new TestSocket(fleet, owner, FIRST, hello);
    successor.send("unsubscribe a");
    successor.write(new ClientFrame.Send(3, 2, toBytes("get")));
    successor.waitForAnswer(3);

    killOwner();

    checkNotResumed();
  }

  @Test
  void doesNotResumeOnTheNextObjectOfTheName() {
    sendAndKillOwner("delete-object");

    assertThat(socket.getFrames(ServerFrame.Welcome.class)).hasSize(1);
    assertThat(socket.waitFor(ServerFrame.Close.class).error().code()).isEqualTo("object_deleted");
  }

  @Test
  void doesNotResumeASocketWhoseLoggedTagALookupHasMissed() {
    listsTagOnActivate = true;

    sendAndKillOwner("tag member");

    checkNotResumed();
  }

  @Test
  void doesNotRestoreASubscriptionThatOnResumeHasEnded() {
    socket.send("subscribe a");
    resumeScript = "unsubscribe a";

    socket.waitForAnswer(sendAndKillOwner("attach 1;tag active"));
    socket.send("put a 1");

    assertThat(socket.getFrames(ServerFrame.Change.class)).isEmpty();
  }

  @Test
  void doesNotCatchUpASubscriptionThatAnUnansweredMessageHasEnded() {
    socket.send("subscribe a");

    socket.waitForAnswer(sendAndKillOwner("unsubscribe a;put a 1"));

    assertThat(socket.getFrames(ServerFrame.Change.class)).isEmpty();
    assertThat(socket.getFrames(ServerFrame.State.class))
        .allMatch(each -> each.entries().isEmpty());
  }

  @Test
  void keepsTheChangeOfAnUnansweredMessageIfOnResumeChangesTheConnection() {
    resumeScript = "tag resumed";

    socket.waitForAnswer(sendAndKillOwner("attach 1"));

    assertThat(describe(socket)).isEqualTo("[resumed]1");
  }

  /** The larger count exceeds the number of fences that an object stores. */
  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void resumesBystandersAfterManyCloses(int visitorCount) {
    List<TestSocket> bystanders =
        IntStream.range(0, 10).mapToObj(index -> fleet.connect(FIRST, "b" + index)).toList();
    bystanders.forEach(each -> each.send("attach seated"));
    for (int index = 0; index < visitorCount; index++) {
      var hello = new ClientFrame.Hello("visitor" + index, "", Position.START, 0, 0, List.of());
      new TestSocket(fleet, owner, FIRST, hello).send("close");
    }

    fleet.restartOwner(FIRST);
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(bystanders)
        .allMatch(each -> each.closeCode == 0 && describe(each).equals("[]seated"));
  }

  /** Commits {@code script}, of which the gateway learns nothing, and returns its number. */
  private long sendAndKillOwner(String script) {
    socket.waitFor(ServerFrame.Welcome.class);
    dropsOutput = true;
    long number = socket.startSend(script);
    fleet.waitUntil("the message has run", () -> !dropsOutput);
    var answers = fleet.submit(owner, FIRST, "POST", "put later 1", null, null);
    fleet.waitUntil("the message is committed", () -> !answers.isEmpty());
    killOwner();
    return number;
  }

  private void blockOutput() {
    int gatewayIndex = owner.getIndex() == 0 ? 1 : 0;
    fleet.fleet.getNetwork().blockLinks(List.of(owner.getIndex()), List.of(gatewayIndex));
  }

  private void killOwner() {
    owner.kill();
    fleet.runFor(Duration.ofSeconds(5));
    fleet.fleet.getNetwork().unblockLinks();
    fleet.runFor(Duration.ofSeconds(20));
  }

  private void checkNotResumed() {
    assertThat(socket.getFrames(ServerFrame.Welcome.class)).hasSize(1);
    assertThat(socket.getFrames(ServerFrame.Close.class))
        .singleElement()
        .matches(close -> close.error().isRetryable());
  }

  private static String describe(TestSocket target) {
    return toText(((ServerFrame.Confirm) target.send("describe-connection")).reply());
  }
}
