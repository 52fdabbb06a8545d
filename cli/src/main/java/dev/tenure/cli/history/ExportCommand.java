package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.backup.SourceOptions;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.common.TypeRecords;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.MemoryBudget;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.maintenance.ExportedEpochs;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.disk.FileOperations;
import dev.tenure.node.script.TypeRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** Writes a consistent cut of objects in the import format, from the bucket alone. */
@Command(
    name = "export",
    description = "Write objects as JSON Lines, in the format that import reads.")
public final class ExportCommand implements Callable<Integer> {

  private record Report(
      boolean ok,
      long exported,
      long failed,
      List<String> warnings,
      List<ObjectScan.ObjectError> errors) {}

  @Mixin private SourceOptions bucket = new SourceOptions();
  @Mixin private Output output = new Output();

  @Mixin private ObjectSelection objects = new ObjectSelection();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "A file to create. Default: standard output, without a summary.")
  private @Nullable Path file;

  @Option(
      names = "--at",
      paramLabel = Converters.POINT_LABEL,
      converter = Converters.ToPoint.class,
      description = Converters.POINT_HELP)
  private @Nullable HistoryPoint point;

  @Option(
      names = "--allow-incomplete",
      description =
          "Export what the bucket holds, without waiting for the nodes' logs. Confirmed writes may be missing.")
  private boolean allowsIncomplete;

  private final MemoryBudget memory = new MemoryBudget();

  @Override
  public Integer call() throws IOException {
    if (point instanceof HistoryPoint.AtPosition && objects.getIds().size() != 1) {
      throw new IllegalArgumentException("--at with a position needs exactly one TYPE/NAME");
    }
    if (file != null && Files.exists(file)) {
      throw new OperatorException("--output: " + file + " exists already");
    }
    if (file != null && !Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
      throw new OperatorException("--output: the directory of " + file + " does not exist");
    }
    try (var session = bucket.openSession()) {
      session.selectObjects(objects.getIds());
      Report report = file == null ? exportToStandardOutput(session) : exportToFile(session, file);
      return report.ok() ? 0 : 1;
    }
  }

  private Report exportToStandardOutput(BucketSession session) throws IOException {
    Path path = Files.createTempFile("tenure-export-", ".partial", FileOperations.PRIVATE_FILE);
    try (FileChannel channel =
        FileChannel.open(
            path,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      Report report = exportToChannel(session, channel, path);
      Channels.newReader(channel.position(0), StandardCharsets.UTF_8).transferTo(output.getOut());
      output.flushOutput();
      return report;
    }
  }

  private Report exportToFile(BucketSession session, Path path) throws IOException {
    try (var partial = new PartialFile(path)) {
      Report report = exportToChannel(session, partial.getChannel(), partial.getPath());
      Path result = partial.finishFile(report.ok());
      output.print(
          report,
          "%d objects exported to %s, %d failed"
              .formatted(report.exported(), result, report.failed()));
      return report;
    }
  }

  private Report exportToChannel(BucketSession session, FileChannel channel, Path path) {
    try {
      return export(session, new ExportBuffer(channel));
    } catch (JacksonException e) {
      throw new OperatorException("cannot write " + path + ": " + e.getOriginalMessage(), e);
    } catch (UncheckedIOException e) {
      throw new OperatorException("cannot write " + path + ": " + e.getCause(), e);
    } catch (IOException e) {
      throw new OperatorException("cannot write " + path + ": " + e, e);
    }
  }

  private Report export(BucketSession session, ExportBuffer buffer) throws IOException {
    var scan = new ObjectScan(session, output.getErr());
    long logTimeoutMillis =
        allowsIncomplete ? SegmentReader.NO_WAIT : BucketSession.LOG_TIMEOUT_MILLIS;
    var cut = new ConsistentCut(session, scan, objects.getIds(), logTimeoutMillis);
    TypeRecord types = TypeRecords.read(session);
    ConsistentCut.Visitor visitor =
        (object, position) -> exportObject(session, types, object, position, buffer);
    if (point instanceof HistoryPoint.AtPosition(Position position)) {
      cut.visitAtPosition(position, "export", visitor);

    } else if (point instanceof HistoryPoint.AtTime time) {
      if (!allowsIncomplete) {
        ClockCheck.checkOffset(session, "--allow-incomplete selects by the stamps anyway");
      }
      cut.visitAt(time, "export", visitor);
    } else {
      cut.visitCurrent((_, _) -> Optional.empty(), "export", visitor);
    }
    List<String> warnings = cut.describeDefects();
    warnings.forEach(line -> output.getErr().println("warning: " + Output.escape(line)));
    boolean isAccepted = warnings.isEmpty() || allowsIncomplete;
    if (!isAccepted) {
      boolean isRetryable = point == null || cut.hasIncompleteLog();
      output
          .getErr()
          .printf(
              "the export is incomplete; run it %s, or with --allow-incomplete%n",
              isRetryable ? "again" : "with a later --at");
    }
    return new Report(
        isAccepted && scan.getErrorCount() == 0,
        buffer.finishFile(),
        scan.getErrorCount(),
        warnings,
        scan.getErrors());
  }

  /** Of an object that is deleted, or is not named and has no writes, only applied work remains. */
  private void exportObject(
      BucketSession session,
      TypeRecord types,
      StoredObject object,
      Position position,
      ExportBuffer buffer) {
    ObjectKey key = object.history().objectKey();
    Claim claim = object.head().claim();
    ObjectId id = object.head().id();
    buffer.removeLine(key);

    if (id != null && (position.sequence() > 0 || !objects.getIds().isEmpty())) {
      memory.runWithin(
          object.history().estimateRestoreBytes(),
          () -> {
            ObjectState state = session.readState(object, new HistoryPoint.AtPosition(position));
            buffer.addLine(
                key,
                new ExportLine.LiveObject(
                    id,
                    state,
                    claim.appliedWork(),
                    ExportedEpochs.create(object.history(), state.getPosition()),
                    types.idSchemes().get(id.type())));
            return state;
          });
    } else if (!claim.appliedWork().isEmpty()) {
      buffer.addLine(key, new ExportLine.DeletedName(key, claim.baseEpoch(), claim.appliedWork()));
    }
  }
}
