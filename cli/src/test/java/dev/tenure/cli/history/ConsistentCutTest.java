package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Accounts pass coins to each other, with clocks that differ by far more than a message takes. */
class ConsistentCutTest extends EmulatedBucketTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final int ACCOUNT_COUNT = 6;
  private static final int STEP_COUNT = 3000;
  private static final int MAX_SKEW_MILLIS = 200;

  private final List<Account> accounts = new ArrayList<>();

  private static final class Account {
    final ObjectId id;
    final long skewMillis;
    final List<WriteRecord> records = new ArrayList<>();
    final ArrayDeque<OutboxEntry.Delivery> unapplied = new ArrayDeque<>();
    final ArrayDeque<OutboxEntry.Delivery> unremoved = new ArrayDeque<>();
    long balance;
    long sentCount;

    Account(int index, long skewMillis) {
      this.id = new ObjectId("account", String.valueOf(index));
      this.skewMillis = skewMillis;
    }

    void addRecord(long timeMillis, long difference, Operation operation) {
      balance += difference;
      var put = new Operation.Put("balance", Codec.STRING.encode(String.valueOf(balance)));
      records.add(
          new WriteRecord(
              new Position(1, records.size() + 1),
              timeMillis + skewMillis,
              "user",
              1,
              List.of(put, operation)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void neitherLosesNorCreatesACoinAndGoesBackNoFurtherThanTheSkew(long seed) {
    var random = new Random(seed);
    long startMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      accounts.add(new Account(index, random.nextInt(MAX_SKEW_MILLIS)));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(random, startMillis + step);
    }
    try (BucketSession session = openSession("test")) {
      accounts.forEach(account -> appendRecords(session, account.id, account.records));
    }

    for (long cutMillis = startMillis + 700;
        cutMillis < startMillis + STEP_COUNT;
        cutMillis += 700) {
      checkExport(cutMillis);
    }
  }

  private void runStep(Random random, long timeMillis) {
    Account sender = accounts.get(random.nextInt(ACCOUNT_COUNT));
    if (!sender.unremoved.isEmpty() && random.nextBoolean()) {
      sender.addRecord(
          timeMillis, 0, new Operation.RemoveOutboxEntry(sender.unremoved.remove().id()));
    } else if (!sender.unapplied.isEmpty() && random.nextInt(3) > 0) {
      OutboxEntry.Delivery message = sender.unapplied.remove();
      var inboxEntry =
          new Operation.SystemPut(
              "inbox/" + CLUSTER_ID + "/" + sender.id,
              new ByteWriter().writePosition(message.order()).toByteArray());
      accounts.get(Integer.parseInt(message.target().name())).addRecord(timeMillis, 1, inboxEntry);
      sender.unremoved.add(message);
    } else {
      long id = ++sender.sentCount;
      var message =
          new OutboxEntry.Delivery(
              id,
              accounts.get(random.nextInt(ACCOUNT_COUNT)).id,
              CLUSTER_ID,
              new Position(1, id),
              new byte[0],
              false);
      sender.addRecord(timeMillis, -1, new Operation.AddOutboxEntry(id, message.encode()));
      sender.unapplied.add(message);
    }
  }

  private void checkExport(long cutMillis) {
    List<JsonNode> objects =
        run("export", "--at", Instant.ofEpochMilli(cutMillis).toString())
            .output()
            .lines()
            .map(JsonMapper.shared()::readTree)
            .toList();
    var applied = new HashSet<String>();
    var inOutbox = new HashSet<String>();
    long total = 0;
    for (JsonNode object : objects) {
      Account account = accounts.get(Integer.parseInt(object.path("name").asString()));
      int sequence = (int) Position.parse(object.path("position").asString()).sequence();
      total +=
          Long.parseLong(
              Codec.STRING.decode(object.path("entries").path(0).path("base64").binaryValue()));
      object
          .path("outbox")
          .forEach(entry -> inOutbox.add(account.id + " " + entry.path("order").asString()));
      for (WriteRecord record : account.records.subList(0, sequence)) {
        if (record.operations().getLast()
            instanceof Operation.SystemPut(String key, byte[] order)) {
          applied.add(key.split("/", 3)[2] + " " + new ByteReader(order).readPosition());
        }
      }
      assertThat(account.records.subList(sequence, account.records.size()))
          .allMatch(record -> record.timeMillis() > cutMillis - MAX_SKEW_MILLIS);
    }
    inOutbox.removeAll(applied);
    assertThat(objects).hasSize(ACCOUNT_COUNT);
    assertThat(total + inOutbox.size()).as("coins created at %d", cutMillis).isZero();
  }
}
