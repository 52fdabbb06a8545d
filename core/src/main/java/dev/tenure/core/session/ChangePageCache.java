package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.output.ChangeFilter;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ServerFrameCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an object's records for the subscribers that resume. After a failover they all ask for
 * about the same range at once, so one read is in flight and its page is kept and encoded for all
 * of them.
 *
 * <p>Invariant: a run is reserved while the cache or a transfer holds it.
 *
 * <p>Thread: the shard.
 */
final class ChangePageCache {
  private static final int PIECES_PER_PAGE = 16;
  private static final int RECORD_OVERHEAD_BYTES = 64;
  private static final int OPERATION_OVERHEAD_BYTES = 16;

  /** A run is held as records, and encoded. */
  private static final long RUN_COPY_COUNT = 2;

  private static final long LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();

  private final SessionContext context;
  private final ChangeHistory history;
  private final TaskLimiter reads = new TaskLimiter(1);
  private List<Run> page = List.of();
  private Cancellable expiry = Cancellable.NONE;
  private boolean isReadingLocally;

  /**
   * Consecutive records of about half a piece, and their Changes under the prefixes last asked for.
   */
  static final class Run {
    private final List<WriteRecord> records;
    private final int byteCount;

    private int holderCount;
    private List<String> encodedPrefixes = List.of();
    private @Nullable EncodedFrame encoded;

    private Run(List<WriteRecord> records, int byteCount) {
      this.records = records;
      this.byteCount = byteCount;
    }

    List<WriteRecord> getRecords() {
      return records;
    }

    long getLastSequence() {
      return records.getLast().position().sequence();
    }

    /**
     * Returns the Changes in a range of this run. Sessions that need all of it share the result.
     */
    SessionEvent.Frame encodeChanges(
        List<String> prefixes, long afterSequence, long throughSequence) {
      long baseSequence = getLastSequence() - records.size();
      List<WriteRecord> selected =
          records.subList(
              (int) (afterSequence - baseSequence), (int) (throughSequence - baseSequence));
      if (selected.size() < records.size()) {
        return new SessionEvent.Frame(encodeRecords(selected, prefixes), false);
      }
      if (encoded == null || !prefixes.equals(encodedPrefixes)) {
        encodedPrefixes = prefixes;
        encoded = encodeRecords(records, prefixes);
      }
      return new SessionEvent.Frame(encoded, true);
    }

    private static EncodedFrame encodeRecords(List<WriteRecord> selected, List<String> prefixes) {
      var writer = new ByteWriter();
      Position lastPosition = Position.START;
      for (WriteRecord record : selected) {
        EncodedFrame whole = ChangeEncoder.encodeChange(record, _ -> true);
        EncodedFrame change = whole == null ? null : ChangeFilter.restrictChange(whole, prefixes);
        if (change != null) {
          writer.writeRaw(change.toByteArray());
          lastPosition = change.getPosition();
        }
      }
      return EncodedFrame.wrapRun(
          writer.toByteArray(), writer.size(), ServerFrameCodec.CHANGE, lastPosition);
    }
  }

  ChangePageCache(SessionContext context, ChangeHistory history) {
    this.context = context;
    this.history = history;
  }

  /**
   * Passes on the next runs with records after {@code afterSequence}, or none if they cannot be
   * read, have no memory, or are no longer needed when the read could start. The callback may run
   * inside this call.
   */
  void readAfter(long afterSequence, BooleanSupplier isNeeded, Consumer<List<Run>> callback) {
    reads.submit(
        onDone -> {
          Runnable finish =
              () -> {
                callback.accept(findAfter(afterSequence));
                onDone.run();
              };
          if (isNeeded.getAsBoolean() && findAfter(afterSequence).isEmpty()) {
            readPage(afterSequence, finish);
          } else {
            finish.run();
          }
        });
  }

  /** Whether a read is in flight that needs no bucket request. */
  boolean isReadingLocally() {
    return isReadingLocally;
  }

  /** Moves one holder from {@code oldRuns} to {@code newRuns}, and returns the latter. */
  List<Run> replaceRuns(List<Run> oldRuns, List<Run> newRuns) {
    for (Run run : newRuns) {
      if (run.holderCount++ == 0) {
        context.memory().addBytes(MemoryPurpose.FEED, RUN_COPY_COUNT * run.byteCount);
      }
    }
    for (Run run : oldRuns) {
      if (--run.holderCount == 0) {
        context.memory().release(MemoryPurpose.FEED, RUN_COPY_COUNT * run.byteCount);
      }
    }
    return newRuns;
  }

  /** Clients decide how long runs are held, so they leave half of their pool to other work. */
  private boolean hasRoomFor(List<Run> runs) {
    long byteCount = RUN_COPY_COUNT * sumBytes(runs);
    MemoryBudget budget = context.memory().getBudget();
    return context.memory().hasRoomFor(MemoryPurpose.FEED, byteCount)
        && (byteCount <= budget.getSmallBytes() || !budget.isHalfFull(MemoryPurpose.FEED));
  }

  private static long sumBytes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.byteCount).sum();
  }

  private void readPage(long afterSequence, Runnable onDone) {
    context.events().recordEvent("subscription_read_changes");
    isReadingLocally = history.isLocalAfter(afterSequence);
    history.readRecords(
        afterSequence,
        getMaxPageBytes(),
        records -> {
          isReadingLocally = false;
          List<Run> runs = splitIntoRuns(records);
          if (!runs.isEmpty() && hasRoomFor(runs)) {
            storeRuns(afterSequence, runs);
            expiry.cancel();
            expiry =
                context
                    .scheduler()
                    .schedule(LIFETIME_NANOS, () -> page = replaceRuns(page, List.of()));
          }
          onDone.run();
        });
  }

  /** A later subscriber also needs the writes since the page was read, which must not evict it. */
  private void storeRuns(long afterSequence, List<Run> runs) {
    List<Run> joined = Stream.concat(page.stream(), runs.stream()).toList();
    boolean extendsPage =
        !page.isEmpty()
            && page.getLast().getLastSequence() == afterSequence
            && sumBytes(joined) <= getMaxPageBytes();
    page = replaceRuns(page, extendsPage ? joined : runs);
  }

  private long getMaxPageBytes() {
    return (long) PIECES_PER_PAGE * context.limits().pieceBytes();
  }

  private List<Run> splitIntoRuns(List<WriteRecord> records) {
    var runs = new ArrayList<Run>();
    for (int index = 0, startIndex = 0, byteCount = 0; index < records.size(); index++) {
      byteCount += RECORD_OVERHEAD_BYTES;
      for (Operation operation : records.get(index).operations()) {
        byteCount += OPERATION_OVERHEAD_BYTES;
        byteCount +=
            switch (operation) {
              case Operation.Put put -> put.key().length() + put.value().length;
              case Operation.Append append -> append.key().length() + append.suffix().length;
              case Operation.Delete delete -> delete.key().length();
              case Operation.ClientMessage message -> message.outcome().length;
              case Operation.IdempotentRequest request -> request.response().length;
              case Operation.AddOutboxEntry entry -> entry.payload().length;
              default -> 0;
            };
      }
      if (byteCount >= context.limits().pieceBytes() / 2 || index == records.size() - 1) {
        runs.add(new Run(List.copyOf(records.subList(startIndex, index + 1)), byteCount));
        startIndex = index + 1;
        byteCount = 0;
      }
    }
    return runs;
  }

  private List<Run> findAfter(long afterSequence) {
    for (int index = 0; index < page.size(); index++) {
      Run run = page.get(index);
      long missingCount = run.getLastSequence() - afterSequence;
      if (missingCount > 0 && missingCount <= run.records.size()) {
        return List.copyOf(page.subList(index, page.size()));
      }
    }
    return List.of();
  }
}
