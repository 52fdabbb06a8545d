package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.backup.Generation;
import dev.tenure.cli.backup.SourceOptions;
import dev.tenure.cli.backup.StoredBackup;
import dev.tenure.cli.common.Output;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.Mark;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists objects from their heads, in no particular order. */
@Command(name = "list", description = "List objects, as of their last checkpoints.")
public final class ListCommand implements Callable<Integer> {
  private record Item(
      String type,
      String name,
      String position,
      @Nullable String lastWriteTime,
      long historyBytes,
      @Nullable IncarnationId owner) {}

  private record GenerationItem(long generation, String time, List<String> warnings) {}

  @Mixin private SourceOptions bucket = new SourceOptions();
  @Mixin private Output output = new Output();

  @Option(
      names = "--prefix",
      paramLabel = "TYPE/NAME",
      description = "Only objects that start with this, such as board/.")
  private String prefix = "";

  @Option(names = "--generations", description = "List the generations of a backup instead.")
  private boolean listsGenerations;

  @Override
  public Integer call() {
    if (listsGenerations) {
      listGenerations();
      return 0;
    }
    try (var session = bucket.openSession();
        Output.Listing listing = output.startListing()) {
      var scan = new ObjectScan(session, output.getErr());
      scan.visit(List.of(), "list", key -> addItem(listing, session.readHead(key).head()));
      return scan.getExitCode();
    }
  }

  private void listGenerations() {
    try (var session = bucket.openPrefix()) {
      List<Generation> generations = new StoredBackup(session).getGenerations();
      output.print(
          generations.stream()
              .map(
                  each ->
                      new GenerationItem(
                          each.number(), Output.formatTime(each.timeMillis()), each.warnings()))
              .toList(),
          generations.stream().map(Generation::describe).toArray(String[]::new));
    }
  }

  private void addItem(Output.Listing listing, Head head) {
    ObjectId id = head.id();
    if (id == null || !id.toString().startsWith(prefix)) {
      return;
    }
    Mark last = head.manifest().getLast();
    String time = last.sequence() == 0 ? null : Output.formatTime(last.timeMillis());
    long byteCount = head.manifest().estimateBytesAfter(0);
    listing.add(
        new Item(id.type(), id.name(), last.position().toString(), time, byteCount, head.owner()),
        "%-12s %-24s %12d  %-8s %s"
            .formatted(
                last.position(),
                time == null ? "-" : time,
                byteCount,
                head.owner() == null ? "released" : "claimed",
                id));
  }
}
