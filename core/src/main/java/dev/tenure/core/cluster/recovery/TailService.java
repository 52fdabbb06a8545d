package dev.tenure.core.cluster.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.log.LogIndex;
import dev.tenure.core.log.SortedBlock;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.PeerProtocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Gives objects their tails of closed logs: from this node's copy, else from a member of the
 * ensemble, else from segments.
 *
 * <p>Thread: the log's loop.
 */
final class TailService {
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long LOADING_REPLY_NANOS = CALL_TIMEOUT_NANOS / 4;
  private static final long RETRY_DELAY_NANOS = CALL_TIMEOUT_NANOS / 4;
  private static final int MAX_TIMEOUT_DOUBLINGS = 2;

  /** Ends the calls for a page that always fails, while its server answers those for others. */
  private static final int MAX_FAILURE_COUNT = 30;

  private enum PageKind {
    RECORDS,
    /** The server is still loading the log, and the client asks again. */
    LOADING,
    /** The server would have to read most of the log, and was not asked to. */
    INCOMPLETE,
    /** The tail exceeds the server's memory, so the client reads it from segments itself. */
    OVERSIZED,
    /** An operator has declared a loss in the log, which the client takes for complete (R10). */
    STALE_LEASE,
    /** Like {@link #LOADING}, while the load waits for a damaged segment. From protocol 5 on. */
    DAMAGED
  }

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Map<IncarnationId, ClosedLog> closedLogs = new HashMap<>();
  private final CopyIndexer indexer;
  private final IndexFiles files;
  private final ScanCache scanCache;
  private final TailScanner scanner;
  private final Map<IncarnationId, TailServers> serversByLog = new HashMap<>();
  private final Map<IncarnationId, Boolean> isCopyCompleteByLog = new HashMap<>();

  TailService(RecoveryContext context, CopyIndexer indexer, IndexFiles files) {
    this.files = files;
    this.indexer = indexer;
    this.scanCache = new ScanCache(context.cluster());
    this.scanner = new TailScanner(context, scanCache);
    this.context = context;
    this.cluster = context.cluster();
    cluster.messenger().registerCall(Service.READ_TAIL, this::serve);
  }

  void fetchTail(
      IncarnationId incarnation,
      ObjectKey key,
      Position after,
      long maxBytes,
      Consumer<TailPage> callback) {
    var request = new PageRequest(incarnation, key, after, maxBytes);
    getClosedLease(incarnation, lease -> new PageFetch(lease, request, callback).requestPage());
  }

  /** Loads the log, or its part with {@code hash}, on this node. A drained log has no records. */
  void loadIndex(Lease closed, long hash, Consumer<TailSource.Loaded> callback) {
    indexer.awaitFiles(
        () -> {
          if (isDrained(closed)) {
            callback.accept(TailSource.Loaded.DRAINED);
          } else {
            closedLogs
                .computeIfAbsent(closed.incarnation(), _ -> openLog(closed))
                .loadIndex(hash, callback);
          }
        });
  }

  /**
   * Reads and converts a page off the loop. The page is empty if the tail is oversized.
   *
   * @param retry runs in place of {@code callback} if an index file is unreadable
   */
  private <T> void readPage(
      TailSource.Loaded loaded,
      PageRequest request,
      long stopBytes,
      Function<Optional<TailPage>, T> convert,
      Consumer<T> callback,
      Runnable retry) {
    if (loaded.oversizedEpochEnds().containsKey(request.key())) {
      // A search needs no scan, because it only asks whether a record exists.
      boolean isSearch = request.after().equals(Position.START);
      callback.accept(convert.apply(Optional.of(new TailPage(List.of(), 1)).filter(_ -> isSearch)));
      return;
    }
    Runnable onUnreadable =
        () -> {
          handleUnreadableFile(request.incarnation(), loaded);
          retry.run();
        };
    files.readSlices(
        loaded.index().listSlices(request.key(), request.after(), stopBytes),
        contents ->
            cluster
                .scheduler()
                .runUrgently(
                    () ->
                        IndexFiles.decode(
                                () -> selectPage(loaded.index(), request, stopBytes, contents))
                            .map(page -> convert.apply(Optional.of(page))),
                    page -> page.ifPresentOrElse(callback, onUnreadable)));
  }

  private static TailPage selectPage(
      LogIndex index,
      PageRequest request,
      long stopBytes,
      Map<SortedBlock.Slice, byte[]> contents) {
    List<byte[]> records = index.getTail(request.key(), request.after(), stopBytes, contents);
    return TailPage.select(records, request.maxBytes(), TailPage.sumLengths(records) < stopBytes);
  }

  /** Another follower's files are quicker than segments, so this copy counts as incomplete. */
  private void handleUnreadableFile(IncarnationId incarnation, TailSource.Loaded loaded) {
    ClosedLog log = closedLogs.get(incarnation);
    if (log != null) {
      cluster.events().recordEvent("index_file_unreadable");
      isCopyCompleteByLog.put(incarnation, false);
      log.handleUnreadableFile(loaded);
    }
  }

  private ClosedLog openLog(Lease closed) {
    var log =
        new ClosedLog(context, closed, indexer.getIndex(closed.incarnation()), files, scanCache);
    log.load();
    return log;
  }

  /** Opens the connections for the tails of a log while it is still being recovered. */
  void connectToServers(Lease revoked) {
    for (Lease.Copy copy : revoked.ensemble()) {
      if (!copy.peer().equals(revoked.owner())) {
        cluster
            .messenger()
            .call(
                context.membership().findCurrentProcess(copy.peer()),
                Lane.BULK,
                Service.ECHO,
                new ByteWriter(0),
                CALL_TIMEOUT_NANOS,
                _ -> {});
      }
    }
  }

  void handleDrained(IncarnationId incarnation) {
    scanner.handleDrained(incarnation);
    serversByLog.remove(incarnation);
    isCopyCompleteByLog.remove(incarnation);
    TailSource log = closedLogs.remove(incarnation);
    if (log != null) {
      log.handleDrained();
    }
  }

  /** Whether the last read of the log's segments has failed, on this node or on its server. */
  boolean isDamaged(IncarnationId incarnation) {
    TailServers servers = serversByLog.get(incarnation);
    return context.damagedLogs().isDamaged(incarnation)
        || (servers != null && servers.hasReportedDamage());
  }

  private boolean isDrained(Lease lease) {
    LeaseDirectory.Observation known = context.leases().find(lease.incarnation());
    return (known == null ? lease : known.getLease()).state() == Lease.State.DRAINED;
  }

  /** Until the index files are listed, it counts on none of them. */
  Coverage getCoverage(Lease closed) {
    if (indexer.areFilesLoaded() && canServeQuickly(closed)) {
      return Coverage.INDEXED;
    }
    return context.copies().getCopies(closed.incarnation()).stream()
            .anyMatch(copy -> copy.isComplete(closed.floor().offset(), closed.uploaded().offset()))
        ? Coverage.JOURNAL
        : Coverage.PARTIAL;
  }

  /** Starts the pass over the journal before the first request, if one is needed. */
  void preloadFromJournal(Lease closed) {
    if (!closedLogs.containsKey(closed.incarnation())
        && indexer.areFilesLoaded()
        && getCoverage(closed) == Coverage.JOURNAL) {
      loadIndex(closed, Long.MIN_VALUE, _ -> {});
    }
  }

  private boolean canServeQuickly(Lease lease) {
    TailSource log = closedLogs.get(lease.incarnation());
    long floorOffset = lease.floor().offset();
    return isDrained(lease)
        || lease.getClosure().endOffset() == floorOffset
        || (log != null && log.isLoaded())
        || isCopyCompleteByLog.computeIfAbsent(
            lease.incarnation(),
            incarnation -> {
              long indexedEnd = indexer.getIndex(incarnation).findGap(floorOffset);
              return context.copies().getCopies(incarnation).stream()
                  .anyMatch(
                      copy -> copy.getEntries().findGap(indexedEnd) >= lease.uploaded().offset());
            });
  }

  /**
   * The caller knows that the lease is closed, so a read that starts now shows it. The callback
   * also waits until it is known what this disk has indexed.
   */
  private void getClosedLease(IncarnationId incarnation, Consumer<Lease> onLease) {
    context
        .leases()
        .readUnlessClosed(incarnation, lease -> indexer.awaitFiles(() -> onLease.accept(lease)));
  }

  private void serve(Peer sender, ByteReader message, Consumer<ByteWriter> reply) {
    PageRequest request = PageRequest.read(message);
    boolean mayLoad = message.readBoolean();
    boolean expectsCompleteLog = message.readBoolean();
    long deadlineNanos = cluster.getNowNanos() + LOADING_REPLY_NANOS;
    Cancellable loadingReply =
        cluster
            .scheduler()
            .schedule(LOADING_REPLY_NANOS, () -> reply.accept(encodeDelay(sender, request)));
    Consumer<Runnable> replyIfInTime =
        action -> {
          if (cluster.getNowNanos() - deadlineNanos < 0) {
            loadingReply.cancel();
            getClosedLease(
                request.incarnation(),
                latest -> {
                  if (expectsCompleteLog && !isComplete(latest)) {
                    reply.accept(encodeKind(PageKind.STALE_LEASE));
                  } else {
                    action.run();
                  }
                });
          }
        };
    getClosedLease(
        request.incarnation(),
        lease -> {
          Coverage coverage = getCoverage(lease);
          if (mayLoad || coverage == Coverage.INDEXED) {
            loadIndex(
                lease,
                request.key().high(),
                loaded ->
                    replyIfInTime.accept(
                        () ->
                            readPage(
                                loaded,
                                request,
                                Math.min(request.maxBytes() + 1, MAX_PAGE_BYTES),
                                TailService::encodePage,
                                reply,
                                () -> reply.accept(encodeKind(PageKind.LOADING)))));
          } else {
            replyIfInTime.accept(
                () ->
                    reply.accept(
                        encodeKind(PageKind.INCOMPLETE)
                            .writeBoolean(coverage == Coverage.JOURNAL)));
          }
        });
  }

  private ByteWriter encodeDelay(Peer client, PageRequest request) {
    return encodeKind(
        context.damagedLogs().isDamaged(request.incarnation())
                && cluster.messenger().sharesProtocol(client, PeerProtocol.V5)
            ? PageKind.DAMAGED
            : PageKind.LOADING);
  }

  private static boolean isComplete(Lease closed) {
    return closed.getClosure().verdict() == Verdict.COMPLETE;
  }

  private static ByteWriter encodePage(Optional<TailPage> page) {
    return page.isEmpty()
        ? encodeKind(PageKind.OVERSIZED)
        : page.get().write(encodeKind(PageKind.RECORDS));
  }

  private static ByteWriter encodeKind(PageKind kind) {
    return new ByteWriter().writeEnum(kind);
  }

  private final class PageFetch {
    private final Lease lease;
    private final PageRequest request;
    private final Consumer<TailPage> callback;
    private int failureCount;
    private boolean hasWaited;

    PageFetch(Lease lease, PageRequest request, Consumer<TailPage> callback) {
      this.lease = lease;
      this.request = request;
      this.callback = callback;
    }

    void requestPage() {
      if (scanner.hasScanned(request)) {
        scanPage();
        return;
      }
      Optional<Peer> server = chooseServer();
      if (server.isEmpty()) {
        loadIndex(
            lease,
            request.key().high(),
            loaded ->
                readPage(
                    loaded,
                    request,
                    request.maxBytes() + 1,
                    Function.identity(),
                    page -> page.ifPresentOrElse(callback, this::scanPage),
                    this::requestPage));
        return;
      }
      if (getServers().isFailing(server.get()) && !hasWaited) {
        hasWaited = true;
        cluster.scheduler().schedule(RETRY_DELAY_NANOS, this::requestPage);
      } else {
        hasWaited = false;
        callServer(server.get());
      }
    }

    /** An empty result means this node. */
    private Optional<Peer> chooseServer() {
      Coverage coverage = getCoverage(lease);
      if (coverage == Coverage.INDEXED || failureCount >= MAX_FAILURE_COUNT) {
        return Optional.empty();
      }
      getServers().recordIncomplete(cluster.localPeer(), coverage);
      return getServers().chooseServer(lease, request.key());
    }

    /** The timeout doubles after each failure, so that a slow server's work is not discarded. */
    private void callServer(Peer server) {
      cluster
          .messenger()
          .call(
              server,
              Lane.BULK,
              Service.READ_TAIL,
              request
                  .encode()
                  .writeBoolean(getServers().isIncomplete(server))
                  .writeBoolean(isComplete(lease)),
              CALL_TIMEOUT_NANOS << Math.min(failureCount, MAX_TIMEOUT_DOUBLINGS),
              page -> {
                if (page.isPresent()) {
                  handlePage(server, page.get());
                } else {
                  failureCount++;
                  getServers().recordFailure(server);
                  requestPage();
                }
              });
    }

    /** Nothing is kept for a drained log. */
    private TailServers getServers() {
      return isDrained(lease)
          ? new TailServers(context)
          : serversByLog.computeIfAbsent(lease.incarnation(), _ -> new TailServers(context));
    }

    private void scanPage() {
      scanner.readPage(lease, request, callback);
    }

    private void handlePage(Peer server, ByteReader page) {
      PageKind kind = page.readEnum(PageKind.values());
      getServers().recordReply(server, kind == PageKind.DAMAGED);
      switch (kind) {
        case RECORDS -> callback.accept(TailPage.read(page));
        case LOADING, DAMAGED -> requestPage();
        case INCOMPLETE -> {
          cluster.events().recordEvent("tail_server_incomplete");
          boolean hasJournal = page.readBoolean();
          getServers().recordIncomplete(server, hasJournal ? Coverage.JOURNAL : Coverage.PARTIAL);
          requestPage();
        }
        case OVERSIZED -> scanPage();
        case STALE_LEASE ->
            context
                .leases()
                .readAgain(
                    lease.incarnation(),
                    current -> new PageFetch(current.lease(), request, callback).requestPage());
      }
    }
  }
}
