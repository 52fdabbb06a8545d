package dev.tenure.cli.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.history.BucketHistories.StoredObject;
import dev.tenure.core.history.HistoryPoint;
import dev.tenure.core.state.ObjectState;
import dev.tenure.node.config.OperatorException;
import dev.tenure.node.disk.FileOperations;
import dev.tenure.node.s3.BucketOptions;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;

/** Writes objects' keys in the import format, from the bucket alone. */
@Command(
    name = "export",
    description = "Write objects as JSON Lines, in the format that import reads.")
public final class ExportCommand implements Callable<Integer> {
  private record Report(
      long exported, long withOmissions, long failed, List<ObjectScan.ObjectError> errors) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @Parameters(
      paramLabel = "TYPE/NAME",
      converter = Converters.ToObjectId.class,
      description = "Default: all objects.")
  private List<ObjectId> objects = new ArrayList<>();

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

  private final MemoryBudget memory = new MemoryBudget();
  private final AtomicLong incompleteCount = new AtomicLong();

  @Override
  public Integer call() throws IOException {
    if (point instanceof HistoryPoint.AtPosition && objects.size() != 1) {
      throw new IllegalArgumentException("--at with a position needs exactly one TYPE/NAME");
    }
    if (file != null && Files.exists(file)) {
      throw new OperatorException("--output: " + file + " exists already");
    }
    try (var session = BucketSession.open(bucket)) {
      Report report = file == null ? exportToStandardOutput(session) : exportToFile(session, file);
      return report.failed() == 0 ? 0 : 1;
    }
  }

  private Report exportToStandardOutput(BucketSession session) {
    Report report = export(session, output.getOut());
    if (output.getOut().checkError() || System.out.checkError()) {
      throw new OperatorException("cannot write to standard output; the export is incomplete");
    }
    return report;
  }

  /**
   * The file gets its name only when it is complete, so a partial export cannot pass as a backup.
   */
  private Report exportToFile(BucketSession session, Path path) throws IOException {
    Path partial = path.resolveSibling(path.getFileName() + ".partial");
    Report report;
    try (Writer writer = Files.newBufferedWriter(partial)) {
      report = export(session, writer);
    } catch (JacksonException e) {
      throw new OperatorException("cannot write " + partial + ": " + e.getOriginalMessage(), e);
    }
    FileOperations.syncPath(partial);
    Path result = report.failed() == 0 ? Files.move(partial, path) : partial;
    FileOperations.syncPath(Objects.requireNonNull(result.toAbsolutePath().getParent()));
    output.print(
        report,
        "%d objects exported to %s, %d without their alarms or outbox, %d failed"
            .formatted(report.exported(), result, report.withOmissions(), report.failed()));
    return report;
  }

  private Report export(BucketSession session, Writer target) {
    var scan = new ObjectScan(session, output.getErr());
    try (var writer = new ObjectFileWriter(target)) {
      scan.visit(
          objects,
          "export",
          key -> session.readObject(key, object -> exportObject(session, object, writer)));
      return new Report(
          writer.getObjectCount(), incompleteCount.get(), scan.getErrorCount(), scan.getErrors());
    }
  }

  private Position exportObject(
      BucketSession session, StoredObject object, ObjectFileWriter writer) {
    return memory.runWithin(
        object.history().estimateRestoreBytes(),
        () -> {
          ObjectState state = session.readState(object, point);
          if (state.getPosition().sequence() > 0 || !objects.isEmpty()) {
            ObjectId id = requireNonNull(object.head().id());
            Omissions omissions = writer.writeObject(id, state);
            if (!omissions.isEmpty()) {
              incompleteCount.incrementAndGet();
              output.getErr().println(Output.escape("warning: " + omissions.describe(id)));
            }
          }
          return state.getPosition();
        });
  }
}
