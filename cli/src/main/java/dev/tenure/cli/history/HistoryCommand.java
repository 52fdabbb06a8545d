package dev.tenure.cli.history;

import dev.tenure.cli.backup.SourceOptions;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints a range of one object's writes. */
@Command(name = "history", description = "List an object's writes, oldest first.")
public final class HistoryCommand implements Runnable {
  private static final long PAGE_BYTES = 8 << 20;

  @Mixin private SourceOptions bucket = new SourceOptions();
  @Mixin private Output output = new Output();

  @Mixin private ObjectArgument argument = new ObjectArgument();

  @Option(
      names = "--after",
      paramLabel = Converters.POINT_LABEL,
      converter = Converters.ToPoint.class,
      description = {Converters.POINT_HELP, "0.0 is the start. Default: the last writes."})
  private @Nullable HistoryPoint after;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most writes to show; 0 shows all. Default: 50.")
  private long limit = 50;

  @Override
  public void run() {
    if (limit < 0) {
      throw new IllegalArgumentException("--limit must be >= 0, got " + limit);
    }
    try (var session = bucket.openSession()) {
      ClockCheck.checkPoint(session, after);
      session.selectObjects(List.of(argument.getId()));
      History history = session.readExisting(argument.getId(), StoredObject::history);
      long sequence = findStart(session, history);
      long remainingCount = history.getLast().sequence() - sequence;
      long lastSequence =
          sequence + (limit == 0 ? remainingCount : Math.min(limit, remainingCount));
      try (Output.Listing listing = output.startListing()) {
        while (sequence < lastSequence) {
          sequence = printPage(session, history, sequence, lastSequence, listing);
        }
      }
    }
  }

  private long findStart(BucketSession session, History history) {
    Mark start = history.manifest().getStart();
    HistoryPoint point = after;
    if (point == null) {
      return Math.max(start.sequence(), limit == 0 ? 0 : history.getLast().sequence() - limit);
    }
    return session.findPrefixEnd(history, point).sequence();
  }

  private static long printPage(
      BucketSession session,
      History history,
      long afterSequence,
      long lastSequence,
      Output.Listing listing) {
    List<WriteRecord> records = session.readRecords(history, afterSequence, PAGE_BYTES);
    records.stream()
        .limit(lastSequence - afterSequence)
        .map(WriteView::create)
        .forEach(write -> listing.add(write, write.describe()));
    return afterSequence + records.size();
  }
}
