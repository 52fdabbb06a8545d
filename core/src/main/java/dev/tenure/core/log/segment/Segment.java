package dev.tenure.core.log.segment;

import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Verdict;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A run of one log in the bucket. It starts at the offset where the previous slot ends. */
public record Segment(IncarnationId incarnation, long slot, Kind kind, EntryRun run) {
  public static final String PREFIX = "logs/";

  /** An encoding holds the content, the compressor's output and the stored bytes. */
  public static final int ENCODING_COPY_COUNT = 3;

  private static final Pattern KEY_PATTERN =
      Pattern.compile(PREFIX + "([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})/[0-9]{12}");
  private static final Envelope ENVELOPE = new Envelope("segment", "TNSG", 64 << 20);
  private static final int INCARNATION_AND_KIND_BYTES = 17;

  /** Every kind but {@link #DATA} fences the owner, so its key is never deleted (R9). */
  public enum Kind {
    /** Written by the owner. */
    DATA,
    /** Written by a recoverer that has more entries than fit in one segment. */
    RECOVERED,
    FINAL_COMPLETE,
    FINAL_POSSIBLE_LOSS;

    public static Kind getFinalKind(Verdict verdict) {
      return verdict == Verdict.COMPLETE ? FINAL_COMPLETE : FINAL_POSSIBLE_LOSS;
    }

    public boolean isFinal() {
      return this == FINAL_COMPLETE || this == FINAL_POSSIBLE_LOSS;
    }
  }

  public static String getPrefix(IncarnationId incarnation) {
    return PREFIX + incarnation + "/";
  }

  public static String getKey(IncarnationId incarnation, long slot) {
    return getPrefix(incarnation) + String.format(Locale.ROOT, "%012d", slot);
  }

  /** Returns the log of a segment's key, or nothing for any other key. */
  public static Optional<IncarnationId> parseIncarnation(String key) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    return matcher.matches()
        ? Optional.of(new IncarnationId(UUID.fromString(matcher.group(1))))
        : Optional.empty();
  }

  public LogPoint getEndPoint() {
    return new LogPoint(run.getEndOffset(), slot + 1);
  }

  /** Returns this segment with the same end offset and no entries. */
  public Segment removeEntries() {
    return new Segment(incarnation, slot, kind, new EntryRun(run.getEndOffset(), List.of()));
  }

  public byte[] encode() {
    return ENVELOPE.wrap(writeContent());
  }

  /**
   * Returns a segment with the entries that {@code damaged} had, if they are a prefix of {@code
   * available}. The content length in the header selects the prefix. The checksum, or else all
   * bytes before it that remain, verify it and the kind. If they fit several kinds, the result is
   * {@link Kind#RECOVERED}, which neither removes a fence nor ends the log.
   */
  public static Optional<Segment> rebuild(
      IncarnationId incarnation, long slot, EntryRun available, byte[] damaged) {
    return findRun(slot, available, Envelope.readDeclaredContentSize(damaged))
        .flatMap(run -> selectKind(kind -> new Segment(incarnation, slot, kind, run), damaged));
  }

  private static Optional<EntryRun> findRun(long slot, EntryRun available, long contentSize) {
    int minCount = 0;
    int maxCount = available.entries().size();
    while (minCount < maxCount) {
      int entryCount = (minCount + maxCount) >>> 1;
      if (getContentSize(slot, getPrefixRun(available, entryCount)) < contentSize) {
        minCount = entryCount + 1;
      } else {
        maxCount = entryCount;
      }
    }
    EntryRun run = getPrefixRun(available, minCount);
    return getContentSize(slot, run) == contentSize && contentSize <= ENVELOPE.maxContentBytes()
        ? Optional.of(run)
        : Optional.empty();
  }

  private static Optional<Segment> selectKind(Function<Kind, Segment> factory, byte[] damaged) {
    Optional<Kind> selected = Optional.empty();
    for (Kind kind : Kind.values()) {
      byte[] encoded = factory.apply(kind).encode();
      if (Envelope.hasSameChecksum(encoded, damaged)) {
        return Optional.of(factory.apply(kind));
      }
      if (Envelope.hasSamePrefix(encoded, damaged)) {
        selected = Optional.of(selected.isEmpty() ? kind : Kind.RECOVERED);
      }
    }
    return selected.map(factory);
  }

  private static long getContentSize(long slot, EntryRun run) {
    return run.getEncodedSize() + ByteWriter.getVarintSize(slot) + INCARNATION_AND_KIND_BYTES;
  }

  private static EntryRun getPrefixRun(EntryRun run, int entryCount) {
    return new EntryRun(run.startOffset(), run.entries().subList(0, entryCount));
  }

  private ByteWriter writeContent() {
    var writer = new ByteWriter(Math.toIntExact(getContentSize(slot, run)) + 32);
    run.write(writer.writeUuid(incarnation.value()).writeVarint(slot).writeEnum(kind));
    return writer;
  }

  /** Returns the size of the largest array that {@link #decode} holds for {@code stored}. */
  static long getMaxDecodedSize(byte[] stored) {
    return Math.max(
        stored.length,
        Math.min(Envelope.readDeclaredContentSize(stored), ENVELOPE.maxContentBytes()));
  }

  /** Throws a {@link MalformedDataException} that names {@code key} if the bytes are damaged. */
  public static Segment decode(String key, byte[] stored) {
    ByteReader reader = ENVELOPE.unwrap(key, stored);
    try {
      var segment =
          new Segment(
              new IncarnationId(reader.readUuid()),
              reader.readVarint(),
              reader.readEnum(Kind.values()),
              EntryRun.read(reader));
      reader.expectEnd();
      return segment;
    } catch (MalformedDataException e) {
      throw new MalformedDataException("cannot read segment " + key + ": " + e.getMessage(), e);
    }
  }
}
