package dev.tenure.core.storage.head;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.Lineage;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.RunSource;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@link LossReport}s of one object, and the records that its head lacks.
 *
 * <p>Thread: the event loop.
 */
public final class LossReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossReporter.class);
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int SALVAGE_PAGE_BYTES = 256 << 10;

  private final HeadContext context;
  private final NodeContext node;
  private final ObjectKey objectKey;
  private final Map<Long, Pending<Boolean>> reportsByEpoch = new HashMap<>();

  public LossReporter(HeadContext context, ObjectKey objectKey) {
    this.context = context;
    this.node = context.node();
    this.objectKey = objectKey;
  }

  /**
   * Stores a client's unverified {@code position}, once for each epoch and a bounded number of
   * times. {@code onDone} runs afterwards, or after a timeout that does not end the upload.
   */
  public void reportLoss(Position position, Position survivingPosition, Runnable onDone) {
    if (reportsByEpoch.size() < LossReport.MAX_SLOTS_PER_OBJECT
        || reportsByEpoch.containsKey(position.epoch())) {
      reportsByEpoch
          .computeIfAbsent(position.epoch(), _ -> storeClientReport(position, survivingPosition))
          .await(_ -> onDone.run());
    } else {
      onDone.run();
    }
  }

  /** Makes {@code status} check the object's head. */
  public void reportDamage(HeadStatus.Damaged damaged, Runnable onStored) {
    storeNodeReport(
        damaged.witness().epoch(), damaged.getHead().getLastPosition(), damaged.reason(), onStored);
  }

  /**
   * Reports that the current {@code head} lacks the committed write at {@code position}, whose
   * epoch has ended. The object then counts as damaged, unless it has continued in a later epoch.
   *
   * @param log the closed log that has the write, or null if an image shows it
   */
  void reportMissingWrite(
      Head head, Position position, @Nullable IncarnationId log, Runnable onStored) {
    String evidence = (log == null ? "an image" : "log " + log) + " at " + position;
    Position surviving = head.getLineage().findForkPosition(position);
    Runnable report = () -> storeNodeReport(position.epoch(), surviving, evidence, onStored);
    HeadWitness.read(
        context.backgroundStore(),
        objectKey,
        witness -> raiseWitness(witness.extendTo(position, log), report));
  }

  /**
   * Reports and salvages the records of the closed {@code log} that {@code head} lacks, except
   * those before a completed deletion.
   *
   * @param missingEnds the last position of each epoch that has such records, in ascending order
   */
  public void salvageMissingRecords(
      Head head, IncarnationId log, List<Position> missingEnds, Runnable onStored) {
    var epochs = new LinkedHashMap<Long, LoggedEpoch>();
    BiConsumer<List<byte[]>, Runnable> summarizePage =
        (records, next) ->
            node.scheduler()
                .runInBackground(
                    () -> LoggedEpoch.summarizeRecords(records),
                    page -> {
                      epochs.merge(page.last().epoch(), page, LoggedEpoch::appendPage);
                      next.run();
                    });
    Runnable salvage =
        () -> {
          long deletedEpoch = LoggedEpoch.findDeletedEpoch(List.copyOf(epochs.values()));
          Countdown.runAll(
              missingEnds.stream().filter(end -> end.epoch() > deletedEpoch).toList(),
              1,
              (end, next) -> salvageTail(log, findMissingStart(head, end), next),
              onStored);
        };
    Countdown.runAll(
        missingEnds,
        1,
        (end, next) ->
            visitPages(log, findMissingStart(head, end), SALVAGE_PAGE_BYTES, summarizePage, next),
        () ->
            recordInheritance(
                log, epochs, () -> reportMissingWrite(head, missingEnds.getLast(), log, salvage)));
  }

  /**
   * Reports and salvages the records of {@code owned} that {@code current} lacks, unless the log
   * ends first. Its drain then does so.
   */
  void salvageOwnWrites(OwnedHead owned, Head current, boolean mayHaveSuccessor, Runnable onDone) {
    History history = owned.getHistory();
    Position last = history.getLast().position();
    // While the log is open, only an import or a recovery can have declared this epoch as lost.
    Lineage lineage = current.getLineage();
    boolean isMissing =
        lineage.hasLost(last)
            || (!mayHaveSuccessor
                && current.isLive()
                && !Objects.requireNonNullElse(lineage.findSurvivingPosition(last), last)
                    .equals(last));
    if (!isMissing) {
      onDone.run();
      return;
    }
    List<RunSource> runs = history.getLocalRuns().stream().filter(run -> run.length() > 0).toList();
    Runnable salvage = () -> Countdown.runAll(runs, 1, this::salvageRun, onDone);
    Position surviving = lineage.findForkPosition(last);
    Runnable report =
        () -> storeNodeReport(last.epoch(), surviving, "its previous owner at " + last, salvage);
    owned.waitForCommit(() -> owned.getLog().waitForBarrier(report));
  }

  /** A run is unreadable only if the log ends. */
  private void salvageRun(RunSource source, Runnable onStored) {
    source.readRun(
        result -> {
          if (result instanceof Success<RecordRun>(RecordRun run)) {
            node.scheduler()
                .runInBackground(
                    run::listEncodedRecords,
                    records -> context.salvageStore().storeRecords(objectKey, records, onStored));
          }
        });
  }

  private void raiseWitness(HeadWitness witness, Runnable onStored) {
    new HeadCommitter(context.backgroundStore(), objectKey).raiseWitness(witness, onStored);
  }

  private static Position findMissingStart(Head head, Position end) {
    Position surviving = head.getLineage().findForkPosition(end);
    return new Position(end.epoch(), surviving.epoch() == end.epoch() ? surviving.sequence() : 0);
  }

  /** No head links an heir's epoch to its predecessor before the claim, so a repair needs this. */
  private void recordInheritance(
      IncarnationId log, Map<Long, LoggedEpoch> epochs, Runnable onStored) {
    BiConsumer<HeadWitness, Succession> linkEpoch =
        (witness, succession) -> {
          HeirLog heirLog = succession.findHeirLog(objectKey, witness.epoch());
          LoggedEpoch inherited =
              heirLog != null && heirLog.incarnation().equals(log)
                  ? epochs.get(heirLog.epoch())
                  : null;
          if (inherited == null) {
            onStored.run();
          } else {
            raiseWitness(witness.extendToHeir(inherited.first(), log), onStored);
          }
        };
    Consumer<HeadWitness> onWitness =
        witness -> {
          if (witness.owner() == null || !witness.isFromHead()) {
            onStored.run();
          } else {
            node.cluster()
                .readSuccession(witness.owner(), found -> linkEpoch.accept(witness, found));
          }
        };
    HeadWitness.read(context.backgroundStore(), objectKey, onWitness);
  }

  /** Salvages the records of the closed {@code log} that follow {@code after} in its epoch. */
  public void salvageTail(IncarnationId log, Position after, Runnable onStored) {
    BiConsumer<List<byte[]>, Runnable> salvage =
        (records, next) -> context.salvageStore().storeRecords(objectKey, records, next);
    visitPages(log, after, SALVAGE_PAGE_BYTES, salvage, onStored);
  }

  private void visitPages(
      IncarnationId log,
      Position after,
      long maxBytes,
      BiConsumer<List<byte[]>, Runnable> visitor,
      Runnable onDone) {
    Consumer<TailPage> onPage =
        page -> {
          List<byte[]> records = page.records();
          Position end = records.isEmpty() ? after : WriteRecord.peekPosition(records.getLast());
          long nextBytes = Math.max(SALVAGE_PAGE_BYTES, page.nextRecordBytes());
          Runnable next =
              page.isLast() ? onDone : () -> visitPages(log, end, nextBytes, visitor, onDone);
          if (records.isEmpty()) {
            next.run();
          } else {
            visitor.accept(records, next);
          }
        };
    node.cluster().fetchTail(log, objectKey, after, maxBytes, onPage);
  }

  private Pending<Boolean> storeClientReport(Position position, Position survivingPosition) {
    LOGGER.info(
        "a client has presented a position that is not in the history: objectKey={}, position={}, survivingPosition={}",
        objectKey,
        position,
        survivingPosition);
    node.events().recordEvent("client_position_unknown");
    var isStored = new Pending<Boolean>();
    node.scheduler().schedule(STORE_TIMEOUT_NANOS, () -> isStored.complete(false));
    storeReport(position, survivingPosition, () -> isStored.complete(true));
    return isStored;
  }

  private void storeNodeReport(
      long epoch, Position survivingPosition, String evidence, Runnable onStored) {
    LOGGER.error(
        "the bucket's head lacks confirmed writes: objectKey={}, survivingPosition={}, evidence={}",
        objectKey,
        survivingPosition,
        evidence);
    node.events().recordEvent("loss_reported");
    storeReport(new Position(epoch, 0), survivingPosition, onStored);
  }

  private void storeReport(Position position, Position survivingPosition, Runnable onStored) {
    new LossReport(
            objectKey.toString(), position, survivingPosition, node.scheduler().getWallMillis())
        .store(node.objectBucket(), onStored);
  }
}
