package dev.tenure.core.log.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tenure.api.Position;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class SegmentTest {
  private static final IncarnationId INCARNATION = new IncarnationId(new UUID(1, 2));
  private static final String KEY = Segment.getKey(INCARNATION, 7);
  private static final int HEADER_BYTES = 6;
  private static final ObjectKey FIRST_OBJECT = new ObjectKey(1, 1);
  private static final ObjectKey SECOND_OBJECT = new ObjectKey(2, 2);

  @Property(seed = "1")
  void decodesWhatItEncodes(
      @ForAll @Size(max = 8) List<byte[]> payloads, @ForAll Segment.Kind kind) {
    Segment decoded = Segment.decode(KEY, createSegment(kind, payloads).encode());

    assertThat(decoded.kind()).isEqualTo(kind);
    assertThat(decoded.getEndPoint().offset()).isEqualTo(100 + payloads.size());
    assertThat(decoded.run().entries().stream().map(e -> e.createReader().readRaw(e.length())))
        .containsExactlyElementsOf(payloads);
  }

  @Property(seed = "1")
  void namesTheKeyOfADamagedSegment(
      @ForAll @Size(max = 8) List<byte[]> payloads,
      @ForAll @IntRange(max = 100_000) int position,
      @ForAll @IntRange(min = 1, max = 255) int mask) {
    byte[] stored = createSegment(Segment.Kind.DATA, payloads).encode();
    stored[position % stored.length] ^= (byte) mask;

    assertThatThrownBy(() -> Segment.decode(KEY, stored))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(KEY);
  }

  @Property(seed = "1")
  void rebuildsADamagedSegmentOnlyFromAllOfItsEntries(
      @ForAll @Size(min = 1, max = 8) List<byte[]> payloads,
      @ForAll @IntRange(max = 8) int countSeed,
      @ForAll Segment.Kind kind) {
    int entryCount = countSeed % (payloads.size() + 1);
    byte[] original = createSegment(kind, payloads.subList(0, entryCount)).encode();
    byte[] damaged = original.clone();
    damaged[damaged.length / 2] ^= 1;

    for (int availableCount = 0; availableCount <= payloads.size(); availableCount++) {
      EntryRun available = createSegment(kind, payloads.subList(0, availableCount)).run();
      assertThat(
              Segment.rebuild(INCARNATION, 7, available, damaged).map(Segment::encode).orElse(null))
          .isEqualTo(availableCount < entryCount ? null : original);
    }
  }

  @Example
  void rebuildsNothingFromOtherEntriesOrWithoutTheContentLength() {
    Segment segment = createSegment(Segment.Kind.DATA, List.of(new byte[] {1}));
    EntryRun otherRun = createSegment(Segment.Kind.DATA, List.of(new byte[] {2})).run();
    byte[] stored = segment.encode();

    assertThat(Segment.rebuild(INCARNATION, 7, otherRun, stored)).isEmpty();
    for (int length = 0; length < HEADER_BYTES; length++) {
      assertThat(Segment.rebuild(INCARNATION, 7, segment.run(), Arrays.copyOf(stored, length)))
          .isEmpty();
    }
  }

  @Property
  void rebuildsATruncatedSegmentOnlyFromAllOfItsEntries(@ForAll Segment.Kind kind) {
    List<byte[]> payloads = List.of(new byte[] {1}, new byte[] {2}, new byte[] {3});
    EntryRun available = createSegment(kind, payloads).run();
    EntryRun tooShort = createSegment(kind, payloads.subList(0, 1)).run();
    Segment original = createSegment(kind, payloads.subList(0, 2));
    byte[] stored = original.encode();
    var kinds = new ArrayList<Segment.Kind>();

    for (int length = HEADER_BYTES; length < stored.length; length++) {
      byte[] truncated = Arrays.copyOf(stored, length);
      Segment rebuilt = Segment.rebuild(INCARNATION, 7, available, truncated).orElseThrow();
      assertThat(rebuilt.run()).isEqualTo(original.run());
      assertThat(Segment.rebuild(INCARNATION, 7, tooShort, truncated)).isEmpty();
      kinds.add(rebuilt.kind());
    }

    assertThat(kinds)
        .startsWith(Segment.Kind.RECOVERED)
        .endsWith(kind)
        .containsOnly(Segment.Kind.RECOVERED, kind);
  }

  /** Every heap pads an entry of this length to 4 MiB, which must not size the buffers. */
  @Example
  void rebuildAllocatesOnlyTheBuffersOfOneEncoding() {
    List<byte[]> payloads = Collections.nCopies(100, new byte[2_200_000]);
    byte[] damaged = createSegment(Segment.Kind.DATA, payloads.subList(0, 5)).encode();
    damaged[damaged.length / 2] ^= 1;
    EntryRun available = createSegment(Segment.Kind.DATA, payloads).run();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    Segment rebuilt = Segment.rebuild(INCARNATION, 7, available, damaged).orElseThrow();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(27_000_000);
    assertThat(rebuilt.run().entries()).hasSize(5);
  }

  @Example
  void aTailHoldsOneEpochOfOneObjectAfterASequence() {
    List<byte[]> tail =
        new RecordIndex(createEntries()).getTail(FIRST_OBJECT, new Position(2, 5), Long.MAX_VALUE);

    assertThat(tail.stream().map(record -> new ByteReader(record).readPosition()))
        .containsExactly(new Position(2, 6), new Position(2, 7));
  }

  private static List<LogEntry> createEntries() {
    var entries = new ArrayList<LogEntry>();
    for (int sequence = 1; sequence <= 9; sequence++) {
      var batch = new ByteWriter();
      byte[] record =
          new ByteWriter().writePosition(new Position(1 + sequence / 4, sequence)).toByteArray();
      LogEntry.writeRecord(batch, SECOND_OBJECT, record);
      LogEntry.writeRecord(batch, FIRST_OBJECT, record);
      entries.add(new LogEntry(batch.getBuffer(), 0, batch.size()));
    }

    return entries;
  }

  private static Segment createSegment(Segment.Kind kind, List<byte[]> payloads) {
    List<LogEntry> entries = payloads.stream().map(p -> new LogEntry(p, 0, p.length)).toList();
    return new Segment(INCARNATION, 7, kind, new EntryRun(100, entries));
  }
}
