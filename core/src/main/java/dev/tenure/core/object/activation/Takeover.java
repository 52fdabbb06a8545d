package dev.tenure.core.object.activation;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.storage.head.LossReporter;
import dev.tenure.core.storage.head.TrailingClaim;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.RecordRun;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.history.Tail;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a claim and a drain share when a head names a closed incarnation (R12). The tail
 * may be larger than this node's memory, so it is fetched in pages, and what exceeds a window is
 * uploaded as chunks. They become part of the history with the one CAS that follows. If the log's
 * heir has closed too, its tail follows (R22).
 *
 * <p>Invariant: a page is reserved before it is requested, unless it is the first and small. A
 * takeover waits for memory only while it holds none. Thread: the event loop.
 */
public final class Takeover {
  private static final int MAX_WINDOW_BYTES = 16 << 20;

  /** Most tails end within it. Full windows for all of them would exhaust a node's budget. */
  private static final int INITIAL_WINDOW_BYTES = 1 << 20;

  private static final int WINDOW_GROWTH_FACTOR = 4;

  /** A first page may wait for minutes, so those with a window get only this share of a budget. */
  private static final int INITIAL_WINDOW_DIVISOR = 16;

  /** A page is held as a peer's frame, as records and as runs. */
  private static final int COPY_COUNT = 3;

  private final HostContext<?> host;
  private final HistoryStore store;
  private final ObjectKey objectKey;

  private final MemoryAccount memory;
  private final long windowBytes;
  private Reservation reservation;

  /**
   * The stored head, until the tail of the heir is fetched: then that revision as the heir
   * continues it.
   */
  private Head baseHead;

  /** The log that follows the one which is being fetched. */
  private @Nullable HeirLog nextLog;

  /** Whether a repair may have removed records that those of the heir continue (R10). */
  private boolean mayHaveGap;

  private boolean hasSalvagedTail;

  /** The stored manifest with the part of the tail that is uploaded. */
  private Manifest manifest;

  /** The records after {@link #manifest}: encoded while more follow, and then as runs. */
  private List<byte[]> encodedRecords = new ArrayList<>();

  private List<RecordRun> runs = List.of();
  private Position lastPosition;
  private int schemaVersion;
  private boolean needsWakeUp;

  private boolean isClosed;

  public Takeover(
      HostContext<?> host,
      HistoryStore store,
      ObjectKey objectKey,
      Head head,
      @Nullable HeirLog heirLog) {
    this.host = host;
    this.store = store;
    this.objectKey = objectKey;
    baseHead = head;
    nextLog = heirLog;
    memory = host.node().memory();
    windowBytes = Math.min(MAX_WINDOW_BYTES, memory.getBudget().getLimitBytes() / 64);
    reservation = new Reservation(memory.getBudget(), MemoryPurpose.TAIL);
    manifest = head.manifest();
    lastPosition = head.getTailStart();
    schemaVersion = head.schemaVersion();
  }

  /**
   * Fetches the tail, and passes on the history that includes it. It fails if the head is stale,
   * because the owner checkpointed and raised its floor after the head was read, or if the bucket
   * has rolled it back (R18).
   */
  public void fetchTail(Consumer<HistoryResult<History>> callback) {
    MemoryBudget budget = memory.getBudget();
    long initialBytes = Math.min(INITIAL_WINDOW_BYTES, windowBytes);
    boolean hasWindow =
        !isClosed
            && initialBytes > budget.getSmallBytes()
            && budget.getUsedBytes(MemoryPurpose.TAIL)
                < budget.getLimitBytes() / INITIAL_WINDOW_DIVISOR
            && reservation.tryGrowTo(COPY_COUNT * initialBytes);
    requestPage(hasWindow ? initialBytes : budget.getSmallBytes(), callback);
  }

  /** Returns the highest schema version of the head and the tail. */
  int getSchemaVersion() {
    return schemaVersion;
  }

  /**
   * Whether the heir's records do not continue the history, so that the next head declares a loss.
   */
  public boolean hasSalvagedTail() {
    return hasSalvagedTail;
  }

  /** Releases the memory. A fetch in progress ends without a result. */
  public void close() {
    isClosed = true;
    reservation.release();
  }

  private void requestPage(long maxBytes, Consumer<HistoryResult<History>> callback) {
    host.cluster()
        .fetchTail(
            requireNonNull(baseHead.owner()),
            objectKey,
            lastPosition,
            maxBytes,
            page -> addPage(page, callback));
  }

  private void addPage(TailPage page, Consumer<HistoryResult<History>> callback) {
    if (isClosed) {
      return;
    }
    if (mayHaveGap && !page.records().isEmpty()) {
      mayHaveGap = false;
      if (WriteRecord.peekPosition(page.records().getFirst()).sequence()
          > lastPosition.sequence() + 1) {
        hasSalvagedTail = true;
        new LossReporter(host.heads(), objectKey)
            .salvageTail(
                requireNonNull(baseHead.owner()),
                lastPosition,
                () -> addPage(TailPage.END, callback));
        return;
      }
    }
    encodedRecords.addAll(page.records());
    long heldBytes = TailPage.sumLengths(encodedRecords);
    if (page.isLast()) {
      reservation.resizeTo(Math.min(reservation.getByteCount(), COPY_COUNT * heldBytes));
      decodeRecords(callback, () -> finishLog(callback));
      return;
    }
    if (!page.records().isEmpty()) {
      lastPosition = new ByteReader(page.records().getLast()).readPosition();
    }
    long neededBytes = heldBytes + page.nextRecordBytes();
    long grownBytes =
        Math.min(windowBytes, Math.max(INITIAL_WINDOW_BYTES, WINDOW_GROWTH_FACTOR * neededBytes));
    if (neededBytes <= windowBytes && reservation.tryGrowTo(COPY_COUNT * grownBytes)) {
      requestPage(grownBytes - heldBytes, callback);
    } else if (reservation.getByteCount() == 0 || heldBytes == 0) {
      reserveWindow(page.nextRecordBytes(), callback);
    } else if (neededBytes <= windowBytes) {
      // Only the first window is partial, and its records cannot be held during the wait.
      host.recordEvent("tail_fetch_restarted");
      encodedRecords = new ArrayList<>();
      lastPosition = baseHead.getTailStart();
      reserveWindow(page.nextRecordBytes(), callback);
    } else {
      decodeRecords(
          callback, () -> uploadRuns(() -> reserveWindow(page.nextRecordBytes(), callback)));
    }
  }

  private void finishLog(Consumer<HistoryResult<History>> callback) {
    HeirLog heirLog = nextLog;
    if (heirLog == null) {
      callback.accept(new HistoryResult.Success<>(new History(objectKey, manifest, runs)));
      return;
    }
    nextLog = null;
    readVerdict(
        verdict ->
            appendRuns(
                host.config().history().inlineBytes(),
                extended -> {
                  host.recordEvent("heir_tail_fetched");
                  mayHaveGap = verdict == Verdict.POSSIBLE_LOSS;
                  needsWakeUp = needsWakeUp(verdict);
                  baseHead =
                      baseHead.passToHeir(
                          extended,
                          schemaVersion,
                          verdict,
                          host.scheduler().getWallMillis(),
                          heirLog);
                  manifest = extended;
                  runs = List.of();
                  lastPosition = baseHead.getTailStart();
                  reservation.release();
                  fetchTail(callback);
                }));
  }

  private void reserveWindow(int nextRecordBytes, Consumer<HistoryResult<History>> callback) {
    long pageBytes = Math.max(windowBytes, nextRecordBytes);
    reservation.release();
    memory.reserveEventually(
        MemoryPurpose.TAIL,
        COPY_COUNT * pageBytes,
        granted -> {
          reservation = granted;
          if (isClosed) {
            granted.release();
          } else {
            requestPage(pageBytes, callback);
          }
        });
  }

  private void decodeRecords(Consumer<HistoryResult<History>> onFailure, Runnable onDecoded) {
    Head head = baseHead.advance(manifest, 0);
    List<byte[]> records = encodedRecords;
    encodedRecords = new ArrayList<>();
    int chunkBytes = host.config().history().chunkBytes();
    store.compute(
        () -> Tail.decode(head, records, chunkBytes),
        HistoryResult.<Tail, History>chain(
            onFailure,
            tail -> {
              runs = tail.runs();
              schemaVersion = Math.max(schemaVersion, tail.schemaVersion());
              needsWakeUp |= tail.needsWakeUp();
              onDecoded.run();
            }));
  }

  private void uploadRuns(Runnable onUploaded) {
    host.recordEvent("tail_window_uploaded");
    appendRuns(
        0,
        extended -> {
          manifest = extended;
          runs = List.of();
          onUploaded.run();
        });
  }

  private void appendRuns(int inlineBytes, Consumer<Manifest> callback) {
    new BlobUploader(store, host.config().history(), objectKey, baseHead.revision())
        .appendRuns(manifest, runs, null, inlineBytes, callback);
  }

  /** Uploads what the next head needs, and returns that head: with the tail and with no owner. */
  public void prepareHead(int inlineBytes, Consumer<Head> callback) {
    readVerdict(
        verdict ->
            uploadTail(hasSalvagedTail ? Verdict.POSSIBLE_LOSS : verdict, inlineBytes, callback));
  }

  /**
   * Prepares the claim that follows the start of an inherited object, and writes nothing. The
   * result is empty if the tail needs an upload or may be incomplete.
   */
  void prepareInheritance(
      StoredHead stored, HeirLog heirLog, Consumer<Optional<TrailingClaim>> callback) {
    readVerdict(
        verdict ->
            callback.accept(
                verdict == Verdict.COMPLETE
                        && manifest.getLast().equals(stored.head().manifest().getLast())
                        && manifest.inline().length() + RecordRun.sumLengths(runs)
                            <= memory
                                .getBudget()
                                .limitInlineBytes(host.config().history().claimInlineBytes())
                    ? Optional.of(
                        new TrailingClaim(
                            stored,
                            manifest.appendInline(runs, host.config().history().maxEpochCount()),
                            schemaVersion,
                            heirLog,
                            host.scheduler().getWallMillis(),
                            needsWakeUp))
                    : Optional.empty()));
  }

  /** An operator may have ended the log at a damaged segment while the fetch waited for it. */
  private void readVerdict(Consumer<Verdict> callback) {
    host.cluster()
        .resolveIncarnation(
            requireNonNull(baseHead.owner()),
            resolution -> {
              if (resolution instanceof Cluster.Closed closed) {
                callback.accept(closed.verdict());
              } else {
                readVerdict(callback);
              }
            });
  }

  /**
   * The owner may have let the head's entry fire without a checkpoint, for a record of the tail.
   */
  private boolean needsWakeUp(Verdict verdict) {
    return needsWakeUp
        || (verdict == Verdict.POSSIBLE_LOSS
            && baseHead.claim().indexedWakeUpMillis() != ResidentObject.NO_WAKE_UP);
  }

  private void uploadTail(Verdict verdict, int inlineBytes, Consumer<Head> callback) {
    long nowMillis = host.scheduler().getWallMillis();
    long indexedMillis = baseHead.claim().indexedWakeUpMillis();
    boolean writesWakeUp = needsWakeUp(verdict);
    var nextHead = new Pending<Head>();
    appendRuns(
        inlineBytes,
        extended ->
            nextHead.complete(
                baseHead
                    .advance(extended, schemaVersion)
                    .withoutClosedOwner(verdict, nowMillis)
                    .withIndexedWakeUp(writesWakeUp ? nowMillis : indexedMillis)));
    if (verdict == Verdict.POSSIBLE_LOSS) {
      host.recordEvent("loss_entry_prepared");
    }
    if (writesWakeUp) {
      host.factory()
          .writeWakeUp(requireNonNull(baseHead.id()), nowMillis, () -> nextHead.await(callback));
    } else {
      nextHead.await(callback);
    }
  }
}
