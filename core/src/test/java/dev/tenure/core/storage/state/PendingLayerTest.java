package dev.tenure.core.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.storage.run.FakeBlobs;
import dev.tenure.core.storage.run.RunFailure;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A state that runs before its keys have arrived. */
class PendingLayerTest {
  private static final Position POSITION = new Position(1, 1);

  private final FakeBlobs blobs = new FakeBlobs(1, 1 << 30);
  private final RunSession session = blobs.openSession();
  private final AtomicInteger missCount = new AtomicInteger();
  private final AtomicInteger wakeUpCount = new AtomicInteger();
  private final PendingLayer pending = new PendingLayer(0, missCount::incrementAndGet);

  @Test
  void servesAStrokeAtOnceAndOlderKeysAfterTheLoad() {
    var state = new LayeredState(List.of(pending));
    var reader = new LayeredReader(state, session);
    state.apply(new Operation.Put("new", encodeText("1")), POSITION);
    state.apply(new Operation.Append("new", encodeText("2")), POSITION);
    state.apply(new Operation.Append("a", encodeText("+")), POSITION);
    state.apply(new Operation.DeleteRange("b", "c"), POSITION);

    assertThat(reader.findKey("new")).isEqualTo(Step.DONE);
    assertThat(reader.getValueLength()).isEqualTo(2);
    assertThat(reader.findKey("b")).isEqualTo(Step.DONE);
    assertThat(reader.getValueLength()).isEqualTo(-1);
    assertThat(missCount).hasValue(0);

    var scanner = new LayeredScanner(state.fork(), session, "", null, false);
    assertThat(reader.findKey("a")).isEqualTo(Step.MISS);
    assertThat(scanner.advance()).isEqualTo(Step.MISS);
    session.whenFetched(wakeUpCount::incrementAndGet);
    assertThat(missCount).hasValue(1);
    assertThat(wakeUpCount).hasValue(0);

    pending.complete(createSnapshot("a", "b", "c"));

    assertThat(wakeUpCount).hasValue(1);
    assertThat(reader.findKey("a")).isEqualTo(Step.DONE);
    assertThat(reader.getValueLength()).isEqualTo(2);
    assertThat(readRest(scanner)).containsExactly("a=a+", "c=c", "new=12");
  }

  @Test
  void appliesReplayedChunksBetweenTheMemtableAndTheOlderLayers() {
    var base = new PendingLayer(0, () -> {});
    base.complete(createSnapshot("a", "b", "c", "d"));
    var state = new LayeredState(List.of(pending, base));
    state.apply(new Operation.Append("a", encodeText("2")), POSITION);
    state.apply(new Operation.Append("c", encodeText("3")), POSITION);
    var scanner = new LayeredScanner(state, session, "", null, true);
    assertThat(scanner.advance()).isEqualTo(Step.MISS);

    var replayed = new LayeredState(List.of(base));
    replayed.apply(new Operation.Append("a", encodeText("1")), POSITION);
    replayed.apply(new Operation.DeleteRange("b", "d"), POSITION);
    replayed.apply(new Operation.Put("e", encodeText("4")), POSITION);
    pending.complete(replayed);

    assertThat(readRest(scanner)).containsExactly("e=4", "d=d", "c=3", "a=a12");
  }

  @Test
  void failsReadsUntilTheNextAttempt() {
    var reader = new LayeredReader(new LayeredState(List.of(pending)), session);
    assertThat(reader.findKey("a")).isEqualTo(Step.MISS);
    session.whenFetched(wakeUpCount::incrementAndGet);
    var outage = new RunFailure.Unavailable("chunk", "timeout");

    pending.setFailure(outage);
    assertThat(wakeUpCount).hasValue(1);
    assertThat(reader.findKey("a")).isEqualTo(Step.FAILED);
    assertThat(session.getFailure()).isEqualTo(outage);

    pending.setFailure(null);
    assertThat(reader.findKey("b")).isEqualTo(Step.MISS);
    assertThat(missCount).hasValue(2);
  }

  private List<String> readRest(LayeredScanner scanner) {
    var entries = new ArrayList<String>();
    while (true) {
      blobs.completeSteps(session, scanner::advance);
      Entry entry = scanner.copyEntry();
      if (entry == null) {
        return entries;
      }
      entries.add(entry.key() + "=" + new String(entry.value(), UTF_8));
    }
  }

  private static StateSnapshot createSnapshot(String... keys) {
    var state = new ObjectState();
    List<Operation> puts =
        Stream.of(keys).<Operation>map(key -> new Operation.Put(key, encodeText(key))).toList();
    state.apply(new WriteRecord(POSITION, 1, "", 1, puts));
    return state.snapshot();
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}
