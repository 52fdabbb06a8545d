package dev.tenure.cli.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.core.history.BucketHistories.StoredObject;
import dev.tenure.core.history.HistoryPoint;
import dev.tenure.core.state.ObjectState;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.disk.FileOperations;
import dev.tenure.node.s3.BucketOptions;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** Writes objects in the import format, from the bucket alone. */
@Command(
    name = "export",
    description = "Write objects as JSON Lines, in the format that import reads.")
public final class ExportCommand implements Callable<Integer> {
  private record Report(long exported, long failed, List<ObjectScan.ObjectError> errors) {}

  @Mixin private BucketOptions bucket = new BucketOptions();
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
        "%d objects exported to %s,  %d failed"
            .formatted(report.exported(), result, report.failed()));
    return report;
  }

  private Report export(BucketSession session, Writer target) {
    var scan = new ObjectScan(session, output.getErr());
    try (var writer = new ObjectFileWriter(target)) {
      scan.visit(
          objects.getIds(),
          "export",
          key -> session.readObject(key, object -> exportObject(session, object, writer)));
      return new Report(writer.getObjectCount(), scan.getErrorCount(), scan.getErrors());
    }
  }

  private Position exportObject(
      BucketSession session, StoredObject object, ObjectFileWriter writer) {
    return memory.runWithin(
        object.history().estimateRestoreBytes(),
        () -> {
          ObjectState state = session.readState(object, point);
          if (state.getPosition().sequence() > 0 || !objects.getIds().isEmpty()) {
            writer.writeObject(requireNonNull(object.head().id()), state);
          }
          return state.getPosition();
        });
  }
}
