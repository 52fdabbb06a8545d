package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.history.Takeovers;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Backs up the prefix {@code test}, which no node runs on, to {@code backup}. */
abstract class BackupFixtureTest extends EmulatedBucketTest {
  static final ObjectId LARGE = new ObjectId("board", "large");
  static final ObjectKey LARGE_KEY = ObjectKey.of(LARGE);
  static final String[] KEEP_ONLY_LATEST = {"--keep-generations", "1", "--grace-period", "0s"};

  Result runBackup(String... options) {
    return runWithBackup("test", "backup", options);
  }

  Result runRestore(String bucketPrefix, String... arguments) {
    return runWithBackup(bucketPrefix, "restore-backup", arguments);
  }

  void createCluster() throws IOException {
    createClusterIdentity("test");
    run("import", writeBoards("boards.jsonl", 20, "v").toString());
    appendValue("first");
  }

  /** Stores each entry of a resource as a key. Its first directory is the bucket's prefix. */
  void uploadArchive(String resourceName) throws IOException {
    var sessions = new HashMap<String, BucketSession>();
    try (var zip = new ZipInputStream(getClass().getResourceAsStream(resourceName))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String[] parts = entry.getName().split("/", 2);
        sessions
            .computeIfAbsent(parts[0], this::openSession)
            .writeKey(parts[1], null, zip.readAllBytes());
      }
    } finally {
      sessions.values().forEach(BucketSession::close);
    }
  }

  void createClusterIdentity(String bucketPrefix) {
    createClusterIdentity(bucketPrefix, FormatVersion.MIN_ENABLED);
  }

  void createClusterIdentity(String bucketPrefix, int format) {
    try (BucketSession session = openSession(bucketPrefix)) {
      session.writeKey(
          ClusterIdentity.KEY,
          null,
          Json.encode(new ClusterIdentity(UUID.randomUUID(), 1), format));
    }
  }

  /** Adds a chunk of about 100,000 bytes, stamped in 1970. */
  void appendValue(String key) {
    try (BucketSession session = openSession("test")) {
      Head head = session.readHead(LARGE_KEY).head();
      var value = new byte[100_000];
      new Random(head.epoch()).nextBytes(value);
      var position = new Position(head.epoch() + 1, head.getLastPosition().sequence() + 1);
      appendRecords(
          session,
          LARGE,
          List.of(new WriteRecord(position, 1, "user", 1, List.of(new Operation.Put(key, value)))));
    }
  }

  /** Leaves what {@code tenure delete} does. */
  void deleteObject(ObjectKey key) {
    try (BucketSession session = openSession("test")) {
      StoredHead stored = session.readHead(key);
      Head head = stored.head();
      long epoch = Math.max(head.epoch(), session.readClusterIdentity().orElseThrow().firstEpoch());
      var claim =
          new Claim(
              null, epoch + 1, 0, List.of(), new Takeovers(0, 0), Long.MAX_VALUE, AppliedWork.NONE);
      Head tombstone = new Head(head.revision(), null, claim, 0, Manifest.EMPTY).createTombstone();
      session.writeKey(
          HistoryKeys.getHeadKey(key), stored.etag(), tombstone.encode(key, UUID.randomUUID()));
      session.collectGarbage(key, tombstone);
    }
  }

  /** Takes the step that lets this release write to a cluster of an earlier format. */
  void enableFormat5() {
    checkSuccess(run("enable-format", "5"));
  }

  /** Stores the fields that a witness has in the formats before 5. */
  void storeWitness(HeadWitness full) {
    var witness =
        new HeadWitness(full.epoch(), full.lastPosition(), full.owner(), full.baseEpoch());
    try (BucketSession session = openSession("test")) {
      session.runOperation(
          onDone -> new HeadCommitter(session.getStore(), LARGE_KEY).raiseWitness(witness, onDone));
    }
  }

  void storeCurrentWitness() {
    try (BucketSession session = openSession("test")) {
      HeadWitness witness = HeadWitness.of(session.readHead(LARGE_KEY).head());
      session.runOperation(
          onDone -> new HeadCommitter(session.getStore(), LARGE_KEY).raiseWitness(witness, onDone));
    }
  }

  /** Decides as a command does, without its wait for the open logs. */
  OwnerResolver.Resolution resolveOwner() {
    try (BucketSession session = openSession("test")) {
      var owners = new OwnerResolver(session.getStore(), SegmentReader.NO_WAIT);
      return session.read(callback -> owners.resolveOwner(LARGE_KEY, callback));
    }
  }

  void deleteKey(String bucketPrefix, String key) {
    try (BucketSession session = openSession(bucketPrefix)) {
      session.deleteKey(key);
    }
  }

  /** Returns all that {@code history} prints about an object, which must succeed. */
  String readHistory(String bucketPrefix, String object, String... options) {
    Result result =
        runOnPrefix(
            bucketPrefix,
            Stream.concat(
                    Stream.of("history", object, "--json", "--limit", "0"), Stream.of(options))
                .toArray(String[]::new));
    checkSuccess(result);
    return result.output();
  }

  /** Adds a member whose log has one record. */
  static IncarnationId writeLog(BucketSession session, ObjectKey key, Position position) {
    return writeLog(session, key, position, null);
  }

  /** With a {@code closure}, no command waits for the log. */
  static IncarnationId writeLog(
      BucketSession session, ObjectKey key, Position position, Lease.@Nullable Closure closure) {
    var incarnation = new IncarnationId(UUID.randomUUID());
    var peer = new Peer(UUID.randomUUID(), UUID.randomUUID(), "node", "zone", "127.0.0.1:1", "");
    var lease =
        new Lease(
            incarnation,
            peer,
            "",
            30_000,
            closure == null ? Lease.State.ACTIVE : Lease.State.CLOSED,
            peer.processId(),
            1,
            List.of(),
            0,
            new LogPoint(0, 0),
            new LogPoint(1, 1),
            0,
            0,
            closure,
            null);
    var entry = new ByteWriter();
    key.write(entry);
    byte[] bytes =
        entry.writeBytes(new WriteRecord(position, 1, "user", 1, List.of()).encode()).toByteArray();
    var run = new EntryRun(0, List.of(new LogEntry(bytes, 0, bytes.length)));
    session.writeKey(
        Segment.getKey(incarnation, 0),
        null,
        new Segment(incarnation, 0, Segment.Kind.DATA, run).encode());
    session.writeKey(Lease.getKey(incarnation), null, lease.encode());
    session.writeKey(
        MemberKeys.getKey(lease.getMember()), null, Json.encode(SupportedVersions.LOCAL));
    return incarnation;
  }

  static void checkSuccess(Result result) {
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  static void checkFailure(Result result, String expectedMessage) {
    assertThat(result.errorOutput()).contains(expectedMessage);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private Result runWithBackup(String bucketPrefix, String command, String... arguments) {
    return runOnPrefix(
        bucketPrefix,
        Stream.concat(
                Stream.of(command, "--json", "--backup-bucket", "s3://tenure/backup"),
                Stream.of(arguments))
            .toArray(String[]::new));
  }
}
