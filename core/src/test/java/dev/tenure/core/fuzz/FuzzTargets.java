package dev.tenure.core.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.log.journal.JournalFormat;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.storage.history.HistoryFuzzTargets;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.run.RunFuzzTargets;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ClientFrameValidator;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The targets for every binary and stored format. */
final class FuzzTargets {
  private static final long JOURNAL_SALT = 0x1122334455667788L;
  private static final int JOURNAL_HEADER_BYTES = 16;
  private static final UUID ID = new UUID(1, 2);
  private static final IncarnationId INCARNATION = new IncarnationId(ID);
  private static final Peer PEER = new Peer(ID, ID, "node-1", "zone", "127.0.0.1:7011", "00");

  private FuzzTargets() {}

  static List<FuzzTarget> list() {
    List<FuzzTarget> targets = new ArrayList<>(HistoryFuzzTargets.list());
    targets.addAll(RunFuzzTargets.list());
    targets.addAll(
        List.of(
            createClientFrames(),
            createServerFrames(),
            createRecord(),
            createJournal(),
            createSegment(),
            createEnvelope(),
            createLease(),
            createLossRecord(),
            createKeys(),
            MessageParsers.createTarget()));
    return targets;
  }

  private static FuzzTarget createClientFrames() {
    var position = new Position(1, 2);
    return new FuzzTarget(
        "client-frames",
        Stream.of(
                new ClientFrame.Hello(
                    "client",
                    "token",
                    position,
                    3,
                    4,
                    List.of(new ClientFrame.Mirror("", position))),
                new ClientFrame.Send(5, 4, new byte[3]),
                new ClientFrame.Query(6, new byte[3]),
                new ClientFrame.Ephemeral("cursor", new byte[3]),
                new ClientFrame.Refresh("token"),
                new ClientFrame.Ping(7))
            .map(ClientFrameCodec::encode)
            .toList(),
        input -> {
          for (ClientFrame frame : ClientFrameCodec.decodeAll(input)) {
            ClientFrameValidator.findViolation(frame);
            FuzzTarget.checkRoundTrip(
                ClientFrameCodec.encode(frame),
                bytes -> ClientFrameCodec.encode(ClientFrameCodec.decodeAll(bytes).getFirst()));
          }
        });
  }

  /** Each seed is a frame of one type whose fields are all zero. */
  private static FuzzTarget createServerFrames() {
    return new FuzzTarget(
        "server-frames",
        IntStream.rangeClosed(ServerFrameCodec.WELCOME, ServerFrameCodec.CLOSE)
            .mapToObj(type -> new ByteWriter().writeByte(type).writeBytes(new byte[24]))
            .map(ByteWriter::toByteArray)
            .toList(),
        input -> {
          for (ServerFrame frame : ServerFrameCodec.decodeAll(input)) {
            FuzzTarget.checkRoundTrip(
                ServerFrameCodec.encode(frame),
                bytes -> ServerFrameCodec.encode(ServerFrameCodec.decodeAll(bytes).getFirst()));
          }
        });
  }

  private static FuzzTarget createRecord() {
    return new FuzzTarget(
        "record",
        Samples.RECORDS.stream().map(WriteRecord::encode).toList(),
        input -> {
          WriteRecord record = WriteRecord.decode(input);
          FuzzTarget.checkRoundTrip(record.encode(), bytes -> WriteRecord.decode(bytes).encode());
          ObjectState state = Samples.createState();
          // A reader checks a record's position before it applies the record.
          var next = new Position(1, state.getPosition().sequence() + 1);
          state.apply(
              new WriteRecord(
                  next,
                  record.timeMillis(),
                  record.principal(),
                  record.schemaVersion(),
                  record.operations()));
          Samples.useState(state);
        });
  }

  private static EntryRun createRun() {
    var batch = new ByteWriter();
    Samples.RECORDS
        .subList(0, 2)
        .forEach(r -> LogEntry.writeRecord(batch, Samples.KEY, r.encode()));
    return new EntryRun(5, List.of(new LogEntry(batch.getBuffer(), 0, batch.size())));
  }

  private static void useRun(EntryRun run) {
    var index = new RecordIndex(run.entries());
    index
        .getObjectKeys()
        .forEach(key -> index.getTail(key, new Position(1, 0), 1000).forEach(WriteRecord::decode));
  }

  /** The input is read both as a frame's body and, around that frame, as a damaged file. */
  private static FuzzTarget createJournal() {
    var seed = new ByteWriter();
    var item = new JournalFormat.Item(JournalFormat.Kind.ENTRIES, INCARNATION, 1, 5, createRun());
    JournalFormat.writeFrame(seed, JOURNAL_SALT, List.of(item));
    return new FuzzTarget(
        "journal",
        List.of(Arrays.copyOfRange(seed.getBuffer(), JOURNAL_HEADER_BYTES, seed.size())),
        input -> {
          byte[] checked = new ByteWriter().writeInt(input.length).writeRaw(input).toByteArray();
          ByteWriter file = new ByteWriter().writeRaw(input).writeLong(JOURNAL_SALT);
          file.writeInt(Envelope.computeChecksum(checked, 0, checked.length)).writeRaw(checked);
          file.writeLong(JOURNAL_SALT).writeRaw(input);
          JournalFormat.readFrames(file.toByteArray(), JOURNAL_SALT)
              .forEach(frame -> frame.items().forEach(parsed -> useRun(parsed.run())));
        });
  }

  private static FuzzTarget createSegment() {
    return FuzzTarget.createEnveloped(
        "segment",
        new Segment(INCARNATION, 3, Segment.Kind.DATA, createRun()).encode(),
        stored -> useRun(Segment.decode("key", stored).run()));
  }

  /** Reaches the envelope's header and the decompressor. */
  private static FuzzTarget createEnvelope() {
    var envelope = new Envelope("fuzz", "FUZZ", 1 << 16);
    byte[] stored = envelope.wrap(new ByteWriter().writeString("abc".repeat(100)));
    return new FuzzTarget(
        "envelope",
        List.of(Arrays.copyOf(stored, stored.length - Integer.BYTES)),
        input -> {
          int checksum = Envelope.computeChecksum(input, 0, input.length);
          envelope.unwrap("key", new ByteWriter().writeRaw(input).writeInt(checksum).toByteArray());
        });
  }

  private static FuzzTarget createLease() {
    var point = new LogPoint(1, 2);
    return createJsonTarget(
        "lease",
        new Lease(
            INCARNATION,
            PEER,
            "version",
            30_000,
            Lease.State.CLOSED,
            ID,
            3,
            List.of(new Lease.Copy(1, PEER, 4)),
            1,
            point,
            point,
            6,
            7,
            new Lease.Closure(2, 2, 5, Verdict.COMPLETE),
            Succession.NONE),
        stored -> {
          Lease lease = Lease.decode(INCARNATION, Optional.of(new Found(stored, "")));
          lease.dependsOn(2);
          MemberKeys.getKey(lease.getMember());
        });
  }

  private static FuzzTarget createLossRecord() {
    return createJsonTarget(
        "loss-record",
        new LossRecord(INCARNATION, "node-1", 1, Verdict.COMPLETE, 2, List.of(ID), List.of("key")),
        stored -> LossRecord.decode("key", stored).salvageKeys().forEach(Objects::requireNonNull));
  }

  /** The input is read both as a whole document and as a value with a correct checksum. */
  private static FuzzTarget createJsonTarget(String name, Object value, Consumer<byte[]> parser) {
    var document = new FuzzTarget(name, List.of(), parser);
    ObjectNode fields = Json.MAPPER.valueToTree(value);
    List<byte[]> seeds =
        new ArrayList<>(List.of(Json.MAPPER.writeValueAsBytes(value), Json.encode(value)));
    // Byte mutations rarely replace exactly one value.
    for (String field : fields.propertyNames()) {
      seeds.add(Json.MAPPER.writeValueAsBytes(fields.deepCopy().putNull(field)));
    }
    return new FuzzTarget(
        name,
        seeds,
        input -> {
          document.run(input);
          byte[] stored;
          try {
            JsonNode valueNode = Json.MAPPER.readTree(input);
            stored = Json.encode(valueNode);
          } catch (JacksonException e) {
            throw new MalformedDataException("the input is not JSON", e);
          }
          parser.accept(stored);
        });
  }

  private static FuzzTarget createKeys() {
    return new FuzzTarget(
        "bucket-keys",
        Stream.of(
                MemberKeys.getKey(new Member(INCARNATION, PEER)),
                HistoryKeys.getHeadKey(Samples.KEY))
            .map(key -> key.getBytes(UTF_8))
            .toList(),
        input -> {
          MemberKeys.parseKey(new String(input, UTF_8));
          HistoryKeys.parseHeadKey(new String(input, UTF_8));
        });
  }
}
