package dev.tenure.core.log.journal;

import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.TimedDisk;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the extents of the journal files whose entries have left the heap, so that the next start
 * need not read those files. It is a cache: a file that it does not list is read.
 *
 * <p>Invariant: it lists only retired files, which get no further extent, and with every extent
 * that a copy still needs. It omits a file with a failed write, whose entries a later process may
 * read and count as synced. Thread: the log's loop.
 */
final class JournalSummary {
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalSummary.class);

  private static final String FILE_NAME = "journal-summary";
  private static final Envelope ENVELOPE = new Envelope("journal summary", "TNJS", 256 << 20);
  static final int FILES_PER_WRITE = 4;

  /** Bounds the work on the loop for one pass. */
  private static final int MAX_FILES_PER_PASS = 8;

  record Row(IncarnationId incarnation, long copyId, Extent extent) {}

  private final JournalContext context;
  private final Map<JournalFile, byte[]> encodedByFile = new LinkedHashMap<>();
  private int unwrittenCount;
  private boolean isWriting;

  JournalSummary(JournalContext context) {
    this.context = context;
  }

  /** Passes on the encoded rows by file name, which are none if the summary is unreadable. */
  static void load(TimedDisk indexDisk, Consumer<Map<String, byte[]>> callback) {
    indexDisk.readFile(
        FILE_NAME,
        result ->
            callback.accept(
                result instanceof Disk.Success(byte[] stored) ? decode(stored) : Map.of()));
  }

  private static Map<String, byte[]> decode(byte[] stored) {
    var encodedByName = new HashMap<String, byte[]>();
    try {
      for (ByteReader reader = ENVELOPE.unwrap(FILE_NAME, stored); reader.hasRemaining(); ) {
        encodedByName.put(reader.readString(), reader.readBytes());
      }
    } catch (MalformedDataException e) {
      LOGGER.warn("reading the whole journal: {}", e.getMessage());
    }
    return encodedByName;
  }

  static List<Row> decodeRows(JournalFile file, byte[] encoded) {
    var rows = new ArrayList<Row>();
    for (var reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      rows.add(
          new Row(
              new IncarnationId(reader.readUuid()),
              reader.readVarint(),
              Extent.read(file, reader)));
    }
    return rows;
  }

  void update(List<JournalFile> retiredFiles, List<LogCopy> copies) {
    encodedByFile.keySet().removeIf(JournalFile::isObsolete);
    List<JournalFile> added =
        retiredFiles.stream()
            .filter(
                file -> file.hasEvictedEntries() && !file.isObsolete() && !file.hasFailedWrite())
            .filter(file -> !encodedByFile.containsKey(file))
            .limit(MAX_FILES_PER_PASS)
            .toList();
    added.forEach(file -> encodedByFile.put(file, encodeRows(file, copies)));
    unwrittenCount += added.size();
    // The share keeps the bytes written linear in the length of a backlog.
    if (!isWriting
        && added.size() < MAX_FILES_PER_PASS
        && unwrittenCount >= FILES_PER_WRITE + encodedByFile.size() / 64) {
      writeSummary();
    }
  }

  private static byte[] encodeRows(JournalFile file, List<LogCopy> copies) {
    var writer = new ByteWriter();
    for (LogCopy copy : copies) {
      copy.getExtents()
          .streamExtents()
          .filter(extent -> extent.file.equals(file))
          .forEach(
              extent -> {
                copy.updateRecordCount(extent);
                extent.write(
                    writer.writeUuid(copy.getIncarnation().value()).writeVarint(copy.getCopyId()));
              });
    }
    return writer.toByteArray();
  }

  private void writeSummary() {
    isWriting = true;
    unwrittenCount = 0;
    var snapshot = new LinkedHashMap<>(encodedByFile);
    context
        .scheduler()
        .runInBackground(
            () -> {
              var writer = new ByteWriter();
              snapshot.forEach((file, rows) -> writer.writeString(file.getName()).writeBytes(rows));
              return ENVELOPE.wrap(writer);
            },
            stored -> context.indexDisk().writeFile(FILE_NAME, stored, _ -> isWriting = false));
  }
}
