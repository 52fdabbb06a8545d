package dev.tenure.cli.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.object.model.AlarmRetry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.HostWrites;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.ExportedEpochs;
import dev.tenure.core.storage.maintenance.ObjectImporter.Source;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.ClientWindow;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.Operation.Put;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.node.common.OperatorException;
import java.io.ByteArrayInputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.assertj.core.util.Lists;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectFileTest {
  private static final String LINE =
      "{\"type\":\"board\",\"name\":\"größe\",\"entries\":[{\"key\":\"a\",\"text\":\"é\"}]}";

  @Property(tries = 200, seed = "1")
  void readsBackWhatItWrites(@ForAll long seed) {
    var random = new Random(seed);
    var state = new ObjectState();
    var operations = new ArrayList<Operation>();
    for (int count = random.nextInt(10); count > 0; count--) {
      var value = new byte[random.nextInt(200)];
      random.nextBytes(value);
      operations.add(new Put(drawText(random), value));
    }
    state.apply(new WriteRecord(new Position(1, 1), 0, "user", 3, operations));
    var id = new ObjectId("board", "n" + drawText(random));
    var text = new StringWriter();
    try (var writer = new ObjectFileWriter(text)) {
      writer.writeObject(createLine(id, state));
    }

    Source source = readAll(text.toString().getBytes(StandardCharsets.UTF_8)).getFirst();

    assertThat(text.toString()).containsOnlyOnce("\n");
    assertThat(source.id()).isEqualTo(id);
    assertThat(source.schemaVersion()).isEqualTo(3);
    assertThat(replay(source).snapshot().encode(1 << 20))
        .containsExactlyElementsOf(state.snapshot().encode(1 << 20));
  }

  @Test
  void carriesAlarmsOutboxAndHostState() {
    byte[] bytes = {1, 2};
    var state = new ObjectState();
    applyRecord(state, "ada", new Operation.IdempotentRequest("expired", bytes));
    while (!state.isIdempotencyKeyExpired("ada", "expired")) {
      applyRecord(state, "ada");
    }
    var delivery =
        new OutboxEntry.Delivery(
            3, new ObjectId("audit", "a/b"), new UUID(1, 2), new Position(4, 3), bytes, true);
    applyRecord(
        state,
        "ada",
        new Operation.SetAlarm("last", WakeUpEntry.MAX_TIME_MILLIS, new byte[0]),
        new Operation.SetAlarm("failing", 9, new AlarmRetry(5, 2).encode()),
        new Operation.AddOutboxEntry(3, delivery.encode()),
        new Operation.AddOutboxEntry(
            4, new OutboxEntry.OutsideTask(4, new UUID(3, 4), "hook", bytes).encode()),
        new Operation.AddOutboxEntry(5, bytes),
        new Operation.RemoveOutboxEntry(5),
        new Operation.SystemPut("migration", bytes),
        new Operation.IdempotentRequest("recent", bytes));
    for (int number = 1; number <= 5; number++) {
      applyRecord(
          state,
          "bob",
          new Operation.ClientMessage("tab", number, Math.min(2, number - 1), new byte[number]));
    }
    var text = new StringWriter();
    try (var writer = new ObjectFileWriter(text)) {
      writer.writeObject(createLine(new ObjectId("board", "b"), state));
    }

    ObjectState copy = replay(readAll(text.toString().getBytes(StandardCharsets.UTF_8)).getFirst());

    assertThat(copy.scanAlarms())
        .toIterable()
        .usingRecursiveComparison()
        .isEqualTo(Lists.newArrayList(state.scanAlarms()));
    assertThat(copy.scanOutbox(0))
        .toIterable()
        .usingRecursiveComparison()
        .isEqualTo(Lists.newArrayList(state.scanOutbox(0)));
    assertThat(copy.getNextOutboxId()).isEqualTo(6);
    assertThat(copy.getSystemValue("migration")).isEqualTo(bytes);
    assertThat(copy.isIdempotencyKeyExpired("ada", "expired")).isTrue();
    assertThat(requireNonNull(copy.getIdempotentResponse("ada", "recent")).bytes())
        .isEqualTo(bytes);
    ClientWindow window = requireNonNull(copy.getClient("bob", "tab"));
    assertThat(window.getLastNumber()).isEqualTo(5);
    assertThat(window.getOutcomeCount()).isEqualTo(3);
    assertThat(requireNonNull(window.getOutcome(3)).bytes()).hasSize(3);
  }

  @Property(tries = 3000, seed = "1")
  void reportsAnyBadInputWithTheFileName(@ForAll long seed) {
    var random = new Random(seed);
    byte[] bytes = (LINE + "\n" + LINE).getBytes(StandardCharsets.UTF_8);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    try {
      readAll(Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length)));
    } catch (OperatorException e) {
      assertThat(e).hasMessageStartingWith("input");
    }
  }

  @Test
  void acceptsTheFormsThatEditorsAndToolsProduce() {
    List<byte[]> variants =
        List.of(
            ((char) 0xfeff + LINE + "\r\n\r\n").getBytes(StandardCharsets.UTF_8),
            LINE.getBytes(StandardCharsets.UTF_16),
            ("[\n" + LINE.replace(",", ",\n  ") + "\n]").getBytes(StandardCharsets.UTF_8));
    for (byte[] variant : variants) {
      assertThat(readAll(variant))
          .singleElement()
          .satisfies(
              source -> {
                assertThat(source.id().name()).isEqualTo("größe");
                assertThat(replay(source).getValue("a"))
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo("é");
              });
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "entries"      | "entires"                          | unknown field "entires"
          "board"        | "Board"                            | object type must match
          "größe"        | 17                                 | "name" must be a string
          "text":"é"     | "base64":"a$b"                     | invalid base64
          "text":"é"     | "text":"a","base64":""             | exactly one of
          "text":"é"     | "text":"a"},{"key":"a","text":"b"  | key "a" occurs twice
          "type":"board" | "formatVersion":99,"type":"board"  | format version is 99
          "type":"board" | "schemaVersion":1.5,"type":"board" | "schemaVersion" must be an integer
          "type":"board" | "type":"board","type":"note"       | invalid JSON
          }]}            | }]                                 | invalid JSON
          }]}            | }],"hostState":["AAAAAAAA"]}       | checksum mismatch
          }]}            | }],"alarms":[{"time":"2027-01-31"}]} | "time" must be a time with a zone
          }]}            | }],"outbox":[{"id":1,"text":""}]}  | "target" must be a string
          """)
  void namesTheLineAndTheCauseOfAnError(String original, String replacement, String message) {
    byte[] bytes =
        (LINE + "\n" + LINE.replace(original, replacement)).getBytes(StandardCharsets.UTF_8);

    assertThatThrownBy(() -> readAll(bytes))
        .hasMessageStartingWith("input, line 2: ")
        .hasMessageContaining(message);
  }

  /** Each record is an hour after the last, so that deduplication entries age. */
  private static void applyRecord(ObjectState state, String principal, Operation... operations) {
    var position = new Position(1, state.getPosition().sequence() + 1);
    state.apply(
        new WriteRecord(
            position, state.getTimeMillis() + 3_600_000, principal, 1, List.of(operations)));
  }

  static ObjectState replay(Source source) {
    var state = new ObjectState();
    HostWrites.createRecords(new Position(1, 1), 0, source.schemaVersion(), source.batches())
        .forEach(state::apply);
    return state;
  }

  private static String drawText(Random random) {
    int[] codePoints = {'a', '"', '\\', '\n', 0, '/', 0xe9, 0x2028, 0x1f600};
    int[] drawn =
        random
            .ints(random.nextInt(8), 0, codePoints.length)
            .map(index -> codePoints[index])
            .toArray();
    return new String(drawn, 0, drawn.length);
  }

  static List<Source> readAll(byte[] bytes) {
    try (var reader = new ObjectFileReader("input", new ByteArrayInputStream(bytes))) {
      return Stream.generate(reader::readObject)
          .takeWhile(Optional::isPresent)
          .map(Optional::get)
          .map(Source.class::cast)
          .toList();
    }
  }

  static ExportLine createLine(ObjectId id, ObjectState state) {
    return new ExportLine.LiveObject(id, state, AppliedWork.NONE, ExportedEpochs.NONE, null);
  }
}
