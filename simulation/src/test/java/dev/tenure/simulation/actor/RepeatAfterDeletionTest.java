package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that an object has applied does not apply again after the object's deletion. */
class RepeatAfterDeletionTest {
  private final ObjectFleet fleet = ObjectFleet.start(Calling::new);
  private Runnable onDelivery = () -> {};
  private Runnable onRequest = () -> {};

  private final class Calling extends ScriptedObject {
    Calling(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      onRequest.run();
      if (!toText(request.body()).equals("call-and-delete")) {
        return super.onRequest(request);
      }
      context.deleteObject();
      return context.call(SECOND, toBytes("append calls x")).respondWith(_ -> Response.noContent());
    }

    @Override
    public void onDelivery(ObjectId sender, byte[] payload) {
      super.onDelivery(sender, payload);
      fleet.world.schedule(0, onDelivery);
      onDelivery = () -> {};
    }
  }

  @Test
  void continuesABatchAfterTheMessageThatDeletesItsTarget() {
    checkBatchWithDeletion();
  }

  private void checkBatchWithDeletion() {
    fleet.post(SECOND, "send first put old 1;send first delete-object;send first append new 1");
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(fleet.getEventCount("object_deleted")).isEqualTo(1);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("new=1");
  }

  @Test
  void skipsADeletingMessageThatTheNextOwnerOfItsSenderRepeats() {
    SimulatedNode targetOwner = fleet.findOwner(FIRST);
    ObjectId sender =
        IntStream.range(0, 100)
            .mapToObj(index -> new ObjectId("test", "sender-" + index))
            .filter(id -> !fleet.findOwner(id).equals(targetOwner))
            .findFirst()
            .orElseThrow();
    onDelivery = fleet.findOwner(sender)::kill;

    fleet.submit(sender, "POST", "send first delete-object", null, null);
    fleet.waitUntil("the target is deleted", () -> fleet.getEventCount("object_deleted") == 1);
    fleet.post(FIRST, "put a 1");
    fleet.post(sender, "send first put b 2");
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAnUnknownOutcomeForADeferredRequestThatADeletionEnds(boolean hasLastPosition) {
    Position position = fleet.post(FIRST, "put a 1").position();
    var answers =
        fleet.submit(FIRST, "POST", "call-and-delete", "key", hasLastPosition ? position : null);
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(answers).singleElement().matches(each -> each.body().startsWith("outcome_unknown"));
    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("calls=x");
  }

  @Test
  void reportsAnUnknownOutcomeIfTheRepeatOfAnInterruptedRequestDiverges() {
    Position position = fleet.post(FIRST, "put a 1").position();
    SimulatedNode owner = fleet.findOwner(FIRST);
    SimulatedNode gateway = fleet.fleet.getNodes().get((owner.getIndex() + 1) % 3);
    fleet.submit(gateway, FIRST, "GET", "get", null, null);
    fleet.runFor(Duration.ofMillis(200));
    onRequest =
        () ->
            fleet
                .fleet
                .getNetwork()
                .blockLinks(List.of(owner.getIndex()), List.of(gateway.getIndex()));

    var answers = fleet.submit(gateway, FIRST, "POST", "delete-object", "key", position);
    fleet.waitUntil("the object is deleted", () -> fleet.getEventCount("object_deleted") == 1);
    owner.kill();
    fleet.waitUntil("the request is answered", () -> !answers.isEmpty());

    assertThat(answers.getFirst().body()).isEqualTo("history_diverged: unknown");
  }

  @Test
  void refusesAnIdempotencyKeyOfAnEarlierObjectOfTheName() {
    fleet.request(FIRST, "POST", "delete-object", "key", null);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.post(FIRST, "delete-object");
    fleet.runFor(Duration.ofSeconds(1));
    fleet.post(FIRST, "put a 1");
    fleet.findOwner(FIRST).shutDown(() -> {});
    fleet.runFor(Duration.ofSeconds(30));

    checkRefused(fleet.request(FIRST, "POST", "delete-object", "key", null));
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesAnIdempotencyKeyOfAnObjectThatAnImportHasReplaced(int exportedSequence) {
    fleet.request(FIRST, "POST", "append a 1", "key", null);
    fleet.executeCommand(FIRST, new ObjectCommand.Delete());
    var batch =
        new OperationBatch(ObjectImporter.PRINCIPAL, List.of(new Operation.Put("a", toBytes("1"))));

    fleet.importObject(
        new ObjectImporter.Source(
            FIRST,
            1,
            new Position(exportedSequence, exportedSequence),
            List.of(batch),
            AppliedWork.NONE));

    checkRefused(fleet.request(FIRST, "POST", "append a 1", "key", null));
  }

  @Test
  void readsTheIdempotencyKeysOfAReleasedObjectFromItsSnapshotAndRecords() {
    fleet.request(FIRST, "POST", "fill a 2000000", "in-snapshot", null);
    waitUntilReleased();
    fleet.request(FIRST, "POST", "fill b 100000", "in-chunk", null);
    waitUntilReleased();
    fleet.request(FIRST, "POST", "put c 1", "inline", null);
    waitUntilReleased();
    assertThat(fleet.readHead(FIRST).manifest().getSnapshotSequence()).isEqualTo(1);

    fleet.executeCommand(FIRST, new ObjectCommand.Delete());

    checkRefused(fleet.request(FIRST, "POST", "fill a 2000000", "in-snapshot", null));
    checkRefused(fleet.request(FIRST, "POST", "fill b 100000", "in-chunk", null));
    checkRefused(fleet.request(FIRST, "POST", "put c 1", "inline", null));
  }

  @Test
  void doesNotApplyTheResendOfAClientWithoutAPosition() {
    fleet.connect(FIRST, "client").send("delete-object");
    fleet.runFor(Duration.ofSeconds(1));
    fleet.post(FIRST, "put a 1");

    TestSocket socket = fleet.connect(FIRST, "client");
    socket.startSend("delete-object");

    assertThat(socket.waitFor(ServerFrame.Close.class).error().code())
        .isEqualTo("deduplication_expired");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void continuesABatchWithADeletionInThePreviousFormat() {
    restartInPreviousFormat();

    checkBatchWithDeletion();
  }

  @Test
  void keepsTheInboxInATombstoneBeforeTheNodesHavePolledTheEnabledFormat() {
    BucketStore bucket = fleet.fleet.getBucket();
    byte[] enabled = bucket.getBody(ClusterIdentity.KEY);
    restartInPreviousFormat();
    fleet.post(SECOND, "send first put a 1");
    fleet.runFor(Duration.ofSeconds(1));

    bucket.put(ClusterIdentity.KEY, bucket.getEtag(ClusterIdentity.KEY), enabled);
    fleet.executeCommand(FIRST, new ObjectCommand.Delete());

    assertThat(findDeletedInboxEntry()).isNotNull();
  }

  @Test
  void keepsTheInboxIfTheFormatIsEnabledDuringTheDeletion() {
    BucketStore bucket = fleet.fleet.getBucket();
    byte[] enabled = bucket.getBody(ClusterIdentity.KEY);
    restartInPreviousFormat();
    fleet.post(SECOND, "send first put a 1");
    fleet.runFor(Duration.ofSeconds(1));
    fleet.setUnavailablePrefix(HistoryKeys.getHeadKey(ObjectKey.of(FIRST)));
    fleet.submit(FIRST, "POST", "delete-object", null, null);
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(fleet.getEventCount("object_deleted")).isZero();

    bucket.put(ClusterIdentity.KEY, bucket.getEtag(ClusterIdentity.KEY), enabled);
    fleet.setUnavailablePrefix(null);
    fleet.waitUntil("the object is deleted", () -> fleet.getEventCount("object_deleted") == 1);

    assertThat(findDeletedInboxEntry()).as("the inbox of the tombstone").isNotNull();
  }

  @Test
  void refusesAnIdempotencyKeyOfADeletedObjectBeforeTheFormatIsEnabled() {
    restartInPreviousFormat();
    fleet.request(FIRST, "POST", "put a 1", "key", null);

    checkRepeatAfterDeletion("put a 1", "key");
  }

  @Test
  void refusesTheWorkThatADamagedChunkMayHaveApplied() {
    fleet.request(FIRST, "POST", "fill a 100000;put a 1", "in-chunk", null);
    waitUntilReleased();
    fleet.request(FIRST, "POST", "put b 1", "inline", null);
    long sentMillis = fleet.world.getWallMillis();
    damageAndDelete(".chunk");

    checkRefused(fleet.request(FIRST, "POST", "put b 1", "inline", null));
    checkRefused(fleet.request(FIRST, "POST", "fill a 100000;put a 1", "in-chunk", null));
    var hello =
        new ClientFrame.Hello(
            "client",
            "",
            Position.START,
            0,
            fleet.world.getWallMillis() - sentMillis + 120_000,
            List.of());
    assertThat(fleet.connect(FIRST, hello).waitFor(ServerFrame.Close.class).error().code())
        .isEqualTo("deduplication_expired");
    fleet.connect(FIRST, "other").send("put c 1");
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("c=1");
  }

  @Test
  void readsTheIdempotencyKeysOfADamagedSnapshotFromTheChunks() {
    fleet.request(FIRST, "POST", "fill a 2000000", "in-snapshot", null);
    damageAndDelete(".snapshot");

    checkRefused(fleet.request(FIRST, "POST", "fill a 2000000", "in-snapshot", null));
    assertThat(fleet.post(FIRST, "put b 1").status()).isEqualTo(200);
  }

  private void damageAndDelete(String keySuffix) {
    waitUntilReleased();
    BucketStore bucket = fleet.fleet.getBucket();
    bucket.listKeys(HistoryKeys.BLOB_PREFIX).stream()
        .filter(key -> key.contains(keySuffix))
        .forEach(bucket::corruptBody);
    assertThat(fleet.executeCommand(FIRST, new ObjectCommand.Delete()))
        .isInstanceOf(ObjectCommand.Done.class);
  }

  private void checkRepeatAfterDeletion(String script, String idempotencyKey) {
    assertThat(fleet.executeCommand(FIRST, new ObjectCommand.Delete()))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(fleet.get(FIRST, "get").body()).isEmpty();

    fleet.request(FIRST, "POST", script, idempotencyKey, null);

    assertThat(fleet.get(FIRST, "get").body()).as("the state after the repeat").isEmpty();
  }

  private void restartInPreviousFormat() {
    StoredFormats.restartWithFormat(fleet, FormatVersion.MIN_ENABLED, FormatVersion.V6);
  }

  private void waitUntilReleased() {
    fleet.waitUntil("the object is released", () -> fleet.readHead(FIRST).owner() == null);
  }

  private static void checkRefused(Answer answer) {
    assertThat(answer.body()).startsWith("deduplication_expired");
  }

  private byte[] findDeletedInboxEntry() {
    ClusterIdentity cluster =
        ClusterIdentity.decode(fleet.fleet.getBucket().getBody(ClusterIdentity.KEY));
    return fleet
        .readHead(FIRST)
        .claim()
        .appliedWork()
        .findInboxEntry(SystemKeys.getInboxKey(cluster.clusterId(), SECOND));
  }
}
