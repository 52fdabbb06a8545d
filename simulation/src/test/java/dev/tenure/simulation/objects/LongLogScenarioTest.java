package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.log.journal.CopyStore;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.Volume;
import dev.tenure.wire.ByteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Logs that are many times as long as their part of the heap, and the pace of their checkpoints.
 */
class LongLogScenarioTest {
  private static final int HEAP_LOG_BYTES = 256 << 10;
  private static final int OBJECT_COUNT = 60;
  private static final int VALUE_BYTES = 4000;

  private final Map<ObjectId, Position> lastPositions = new LinkedHashMap<>();

  @Test
  void failoverReadsTheTailsFromIndexFiles() {
    NoteFleet notes = writeLongLogs(3);
    SimulatedNode owner = notes.findOwner(NoteFleet.getId(0));
    IncarnationId log = owner.getLogStatus().incarnation();
    assertThat(owner.getLogStatus().retainedBytes()).isGreaterThan(4L * HEAP_LOG_BYTES);
    for (SimulatedNode node : notes.fleet.getNodes()) {
      assertThat(getLogHeapBytes(node)).isLessThan(2L * HEAP_LOG_BYTES);
    }
    long writtenCount = notes.getEventCount("index_file_written");

    owner.kill();

    checkObjects(notes);
    assertThat(notes.getEventCount("tail_filled_from_segments")).isZero();
    assertThat(notes.getEventCount("log_scanned")).isZero();
    assertThat(notes.getEventCount("index_file_written")).isEqualTo(writtenCount);
    notes.fleet.runFor(Duration.ofMinutes(2));
    assertThat(notes.fleet.getReadyNodes())
        .flatMap(node -> node.getDirectory().getImages().listFiles())
        .noneMatch(name -> name.contains(log.value().toString()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restartReadsNeitherSegmentsNorTheWholeJournal(int nodeCount) {
    NoteFleet notes = writeLongLogs(nodeCount);
    long fileCount =
        notes.fleet.getNodes().stream()
            .mapToLong(node -> node.getDirectory().getJournal().listFiles().size())
            .sum();

    notes.fleet.getNodes().forEach(SimulatedNode::kill);
    restartNodes(notes);

    checkObjects(notes);
    assertThat(notes.getEventCount("journal_file_skipped")).isGreaterThan(fileCount / 2);
    assertThat(notes.getEventCount("tail_filled_from_segments")).isZero();
    assertThat(notes.getEventCount("log_scanned")).isZero();
  }

  @Test
  void restartLoadsTheOwnLogAndOnlyTheEndOfFollowedLogs() {
    NoteFleet notes = writeLogsThatFitInTheHeap();
    List<SimulatedNode> nodes = notes.fleet.getNodes();
    long followingBytes = getLogHeapBytes(nodes.getFirst());
    long ownBytes = nodes.getFirst().getLogStatus().retainedBytes();
    nodes.forEach(SimulatedNode::kill);

    nodes.getFirst().start();
    notes.fleet.runFor(Duration.ofSeconds(2));

    assertThat(getLogHeapBytes(nodes.getFirst())).isBetween(ownBytes, followingBytes * 2 / 3);
    nodes.stream().skip(1).forEach(SimulatedNode::start);
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
    checkObjects(notes);
    assertThat(notes.getEventCount("journal_file_skipped")).isZero();
    assertThat(notes.getEventCount("tail_filled_from_segments")).isZero();
  }

  @Test
  void restartedFollowersReadTheLogOfALostOwnerFromTheirJournals() {
    NoteFleet notes = writeLogsThatFitInTheHeap();
    notes.fleet.getNodes().forEach(SimulatedNode::kill);

    notes.fleet.getNodes().stream().skip(1).forEach(SimulatedNode::start);
    notes.fleet.runFor(Duration.ofSeconds(30));

    checkObjects(notes);
    assertThat(notes.getEventCount("tail_filled_from_segments")).isZero();
    assertThat(notes.getEventCount("loss_declared")).isZero();
  }

  private NoteFleet writeLogsThatFitInTheHeap() {
    NoteFleet notes = createFleet(3, 16L << 20, 64L << 20, 4L << 20);
    writeRounds(notes, 8);
    notes.fleet.runFor(Duration.ofSeconds(5));
    return notes;
  }

  @Test
  void restartWithoutIndexFilesReadsTheJournal() {
    NoteFleet notes = writeLongLogs(1);
    SimulatedNode node = notes.fleet.getNodes().getFirst();
    node.kill();
    node.getDirectory().getImages().replaceFiles(Map.of());

    restartNodes(notes);

    checkObjects(notes);
    assertThat(notes.getEventCount("tail_filled_from_segments")).isZero();
    assertThat(notes.getEventCount("log_scanned")).isZero();
  }

  @Test
  void restartIgnoresIndexFilesWithTheContentOfOthers() {
    NoteFleet notes = writeLongLogs(1);
    SimulatedNode node = notes.fleet.getNodes().getFirst();
    node.kill();
    Map<String, byte[]> files = new TreeMap<>(node.getDirectory().getImages().copyFiles());
    var firstByLength = new HashMap<Integer, byte[]>();
    files.replaceAll(
        (name, content) ->
            name.startsWith("index-")
                ? firstByLength.computeIfAbsent(content.length, _ -> content)
                : content);
    assertThat(files.keySet())
        .filteredOn(name -> name.startsWith("index-"))
        .hasSizeGreaterThan(firstByLength.size());
    node.getDirectory().getImages().replaceFiles(files);

    restartNodes(notes);

    checkObjects(notes);
  }

  @Test
  void nodeWithoutACopyReadsTheSegmentsInOnePass() {
    NoteFleet notes = writeLongLogs(1);
    SimulatedNode node = notes.fleet.getNodes().getFirst();
    node.kill();
    node.setDirectory(notes.fleet.createDataDirectory());
    node.start();
    notes.fleet.runFor(Duration.ofMinutes(12));

    checkObjects(notes);
    assertThat(notes.getEventCount("tail_filled_from_segments")).isEqualTo(1);
    assertThat(notes.getEventCount("log_scanned")).isZero();
  }

  @Test
  void summaryOmitsAJournalFileWithAFailedWrite() {
    NoteFleet notes = writeLongLogs(1);
    DataDirectory directory = notes.fleet.getNodes().getFirst().getDirectory();
    writeRounds(notes, 1);
    String failedName = directory.getJournal().getSyncedExtents().getLast().fileName();
    directory.getJournal().failedSyncRate = 1;
    notes.put(NoteFleet.getId(0), "key", "");
    directory.getJournal().clearFaults();

    writeRounds(notes, 12);

    List<String> names = directory.getJournal().listFiles().stream().sorted().toList();
    String laterName = names.get(names.indexOf(failedName) + 3);
    assertThat(notes.getEventCount("journal_write_failed")).isPositive();
    assertThat(listSummarizedFiles(directory)).contains(laterName).doesNotContain(failedName);
  }

  @Test
  void restartSurvivesDamageInTheJournalFilesThatItSkips() {
    NoteFleet notes = writeLongLogs(1);
    SimulatedNode node = notes.fleet.getNodes().getFirst();
    node.kill();
    damageFiles(node.getDirectory().getJournal(), "journal-000000000003");
    Map<String, byte[]> caches = new LinkedHashMap<>(node.getDirectory().getImages().copyFiles());
    caches.keySet().removeIf(name -> name.startsWith("index-"));
    node.getDirectory().getImages().replaceFiles(caches);

    restartNodes(notes);

    checkObjects(notes);
    assertThat(notes.getEventCount("journal_file_skipped")).isPositive();
    assertThat(notes.getEventCount("journal_corrupt")).isPositive();
    assertThat(notes.getEventCount("loss_declared")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged", "deleted", "stalled"})
  void failoverSurvivesUnreadableIndexFiles(String fault) {
    NoteFleet notes = writeLongLogs(3);
    for (SimulatedNode node : notes.fleet.getNodes()) {
      Volume volume = node.getDirectory().getImages();
      switch (fault) {
        case "damaged" -> damageFiles(volume, "index-");
        case "deleted" -> volume.replaceFiles(Map.of());
        default -> volume.maxLatencyMillis = 3_600_000;
      }
    }

    notes.findOwner(NoteFleet.getId(0)).kill();

    checkObjects(notes);
    assertThat(notes.getEventCount("index_file_unreadable")).isPositive();
  }

  @Test
  void onlyNodeRebuildsItsIndexIfTheFilesBecomeUnreadable() {
    NoteFleet notes = writeLongLogs(1);
    SimulatedNode node = notes.fleet.getNodes().getFirst();
    node.kill();
    damageFiles(node.getDirectory().getImages(), "index-");

    restartNodes(notes);

    checkObjects(notes);
    assertThat(notes.getEventCount("index_file_unreadable")).isPositive();
    assertThat(notes.getEventCount("log_scanned")).isZero();
  }

  @Test
  void spreadsEachRoundOfCheckpointsOverTheWholeTarget() {
    int targetBytes = 4 << 20;
    NoteFleet notes = createFleet(1, targetBytes, 4L * targetBytes);
    List<Long> counts = new ArrayList<>();

    // Each step is about a quarter of the target.
    for (int step = 0; step < 12; step++) {
      long previousCount = countCheckpoints(notes);
      writeRounds(notes, 4);
      counts.add(countCheckpoints(notes) - previousCount);
    }

    assertThat(counts).allSatisfy(count -> assertThat(count).isBetween(5L, OBJECT_COUNT * 4L / 10));
  }

  /** A node's batches shrink as its code is compiled, so their count says little about bytes. */
  @Test
  void logStaysNearItsTargetWhenBatchesShrink() {
    int targetBytes = 2 << 20;
    NoteFleet notes = createFleet(1, targetBytes, 2L * targetBytes);
    writeRounds(notes, 1);
    SimulatedNode node = notes.fleet.getNodes().getFirst();
    long maxBytes = 0;

    for (int valueBytes : List.of(100_000, 2_000)) {
      for (long byteCount = 0; byteCount < targetBytes; byteCount += valueBytes) {
        notes.put(NoteFleet.getId(0), "key", "x".repeat(valueBytes));
        notes.fleet.runFor(Duration.ofMillis(valueBytes / 100));
        maxBytes = Math.max(maxBytes, node.getLogStatus().retainedBytes());
      }
    }

    assertThat(maxBytes).isLessThan(targetBytes * 5L / 4);
  }

  private static NoteFleet createFleet(int nodeCount, long targetBytes, long maxBytes) {
    return createFleet(nodeCount, targetBytes, maxBytes, HEAP_LOG_BYTES);
  }

  private static NoteFleet createFleet(
      int nodeCount, long targetBytes, long maxBytes, long heapLogBytes) {
    return new NoteFleet(
        nodeCount,
        SimulationConfigs.createDefaultConfig(
                Duration.ofMinutes(10), targetBytes, maxBytes, heapLogBytes)
            .cluster(),
        ActivationConfig.create(Duration.ofDays(1), null, 4L << 30, 0));
  }

  /** Writes 6 MB. Some objects have checkpointed, so their tails start inside the log. */
  private NoteFleet writeLongLogs(int nodeCount) {
    NoteFleet notes = createFleet(nodeCount, 16L << 20, 64L << 20);
    writeRounds(notes, 24);
    notes.fleet.runFor(Duration.ofSeconds(5));
    return notes;
  }

  private void writeRounds(NoteFleet notes, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      for (ObjectId id : IntStream.range(0, OBJECT_COUNT).mapToObj(NoteFleet::getId).toList()) {
        lastPositions.put(id, notes.put(id, "key", createValue(id)));
        notes.fleet.runFor(Duration.ofMillis(50));
      }
    }
  }

  private static List<String> listSummarizedFiles(DataDirectory directory) {
    String name = "journal-summary";
    ByteReader reader =
        new Envelope("journal summary", "TNJS", 1 << 20)
            .unwrap(name, directory.getImages().copyFiles().get(name));
    var fileNames = new ArrayList<String>();
    while (reader.hasRemaining()) {
      fileNames.add(reader.readString());
      reader.skip(reader.readLength());
    }
    return fileNames;
  }

  private static String createValue(ObjectId id) {
    return id.name() + "x".repeat(VALUE_BYTES);
  }

  /** A takeover refuses a tail with a gap, so the last position stands for all writes. */
  private void checkObjects(NoteFleet notes) {
    lastPositions.forEach(
        (id, position) -> {
          InvocationResult.Final result = notes.request(id, "GET", "key", "", null);
          assertThat(NoteFleet.expectAnswer(result).position()).isEqualTo(position);
          assertThat(notes.get(id, "key")).isEqualTo(createValue(id));
        });
  }

  private static void restartNodes(NoteFleet notes) {
    notes.fleet.getNodes().forEach(SimulatedNode::start);
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
  }

  private static void damageFiles(Volume volume, String prefix) {
    Map<String, byte[]> files = volume.copyFiles();
    files.forEach(
        (name, content) -> {
          if (name.startsWith(prefix)) {
            content[content.length / 2] ^= 1;
          }
        });
    volume.replaceFiles(files);
  }

  private static long countCheckpoints(NoteFleet notes) {
    return notes.getEventCount("checkpoint") + notes.getEventCount("checkpoint_with_snapshot");
  }

  private static long getLogHeapBytes(SimulatedNode node) {
    return FieldSupport.extraction()
        .fieldValue("cluster.roles.copies", CopyStore.class, node.getCore())
        .getWeight();
  }
}
