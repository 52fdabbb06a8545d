package dev.tenure.core.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.lease.Lease;
import dev.tenure.core.lease.LeaseDirectory;
import dev.tenure.core.lease.StoredLease;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gives objects their tails of closed logs: from this node's copy, else from a member of the
 * ensemble, else from segments.
 *
 * <p>Thread: the loop.
 */
final class TailService {
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long LOADING_REPLY_NANOS = CALL_TIMEOUT_NANOS / 4;

  private enum PageKind {
    LAST,
    PARTIAL,
    /** The server is still loading the log, and the client asks again. */
    LOADING,
    /** The log is drained, and the earlier pages are void. */
    DRAINED
  }

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Map<IncarnationId, ClosedLog> closedLogs = new HashMap<>();
  private final Map<IncarnationId, Pending<RecordIndex>> localIndexes = new HashMap<>();
  private final Map<IncarnationId, Set<Peer>> failedServers = new HashMap<>();

  TailService(RecoveryContext context) {
    this.context = context;
    this.cluster = context.cluster();
    cluster
        .messenger()
        .registerCall(Service.READ_TAIL, (_, request, reply) -> serve(request, reply));
  }

  void fetchTail(
      IncarnationId incarnation, ObjectKey key, Position after, Consumer<List<byte[]>> callback) {
    getClosedLease(
        incarnation, lease -> new TailFetch(lease, key, after, callback).requestPage(after));
  }

  /** Loads the log on this node. The index is empty if the log is drained. */
  void getIndex(Lease closed, Consumer<RecordIndex> callback) {
    if (isDrained(closed)) {
      callback.accept(new RecordIndex(List.of()));
      return;
    }
    ClosedLog log = closedLogs.get(closed.incarnation());
    if (log == null) {
      log = new ClosedLog(context, closed, indexLocalEntries(closed));
      closedLogs.put(closed.incarnation(), log);
      log.load();
    }
    log.getIndex(callback);
  }

  /**
   * Indexes this disk's entries of a log that is no longer active, once. Called at the revocation,
   * it overlaps the recovery's bucket requests, and leaves few entries to index at the close.
   */
  Pending<RecordIndex> indexLocalEntries(Lease lease) {
    return localIndexes.computeIfAbsent(
        lease.incarnation(),
        incarnation -> {
          long floorOffset = lease.floor().offset();
          EntryWindow entries = context.copies().mergeEntries(incarnation, floorOffset);
          var index = new Pending<RecordIndex>();
          cluster
              .scheduler()
              .runUrgently(
                  () -> new RecordIndex(entries.getRun(floorOffset, Integer.MAX_VALUE).entries()),
                  index::complete);
          return index;
        });
  }

  void handleDrained(IncarnationId incarnation) {
    localIndexes.remove(incarnation);
    failedServers.remove(incarnation);
    ClosedLog log = closedLogs.remove(incarnation);
    if (log != null) {
      log.handleDrained();
    }
  }

  private boolean isDrained(Lease lease) {
    LeaseDirectory.Observation known = context.leases().find(lease.incarnation());
    return (known == null ? lease : known.getLease()).state() == Lease.State.DRAINED;
  }

  /** The caller knows that the lease is closed, so a read that starts now shows it. */
  private void getClosedLease(IncarnationId incarnation, Consumer<Lease> callback) {
    LeaseDirectory.Observation known = context.leases().find(incarnation);
    if (known != null && known.getLease().isClosed()) {
      callback.accept(known.getLease());
    } else {
      context.leases().readAgain(incarnation, (StoredLease read) -> callback.accept(read.lease()));
    }
  }

  private void serve(ByteReader request, Consumer<ByteWriter> reply) {
    var incarnation = new IncarnationId(request.readUuid());
    ObjectKey key = ObjectKey.read(request);
    Position after = request.readPosition();
    long deadlineNanos = cluster.getNowNanos() + LOADING_REPLY_NANOS;
    Cancellable loadingReply =
        cluster
            .scheduler()
            .schedule(
                LOADING_REPLY_NANOS, () -> reply.accept(encodePage(PageKind.LOADING, List.of())));
    getClosedLease(
        incarnation,
        lease ->
            getIndex(
                lease,
                index -> {
                  if (cluster.getNowNanos() - deadlineNanos < 0) {
                    loadingReply.cancel();
                    cluster
                        .scheduler()
                        .runUrgently(
                            () -> index.getTail(key, after, MAX_PAGE_BYTES),
                            page -> reply.accept(encodePage(getPageKind(lease, page), page)));
                  }
                }));
  }

  private PageKind getPageKind(Lease lease, List<byte[]> page) {
    if (isDrained(lease)) {
      return PageKind.DRAINED;
    }
    long byteCount = page.stream().mapToLong(record -> record.length).sum();
    return byteCount >= MAX_PAGE_BYTES ? PageKind.PARTIAL : PageKind.LAST;
  }

  private static ByteWriter encodePage(PageKind kind, List<byte[]> records) {
    var writer = new ByteWriter().writeEnum(kind);
    records.forEach(writer::writeBytes);
    return writer;
  }

  private final class TailFetch {
    private final Lease lease;
    private final ObjectKey key;
    private final Position after;
    private final Consumer<List<byte[]>> callback;
    private final List<byte[]> records = new ArrayList<>();

    TailFetch(Lease lease, ObjectKey key, Position after, Consumer<List<byte[]>> callback) {
      this.lease = lease;
      this.key = key;
      this.after = after;
      this.callback = callback;
    }

    void requestPage(Position cursor) {
      Optional<Peer> server = chooseServer();
      if (server.isEmpty()) {
        getIndex(
            lease,
            index ->
                cluster
                    .scheduler()
                    .runUrgently(() -> index.getTail(key, after, Long.MAX_VALUE), callback));
        return;
      }
      var request = new ByteWriter().writeUuid(lease.incarnation().value());
      key.write(request);
      cluster
          .messenger()
          .call(
              server.get(),
              Lane.BULK,
              Service.READ_TAIL,
              request.writePosition(cursor),
              CALL_TIMEOUT_NANOS,
              page -> {
                if (page.isPresent()) {
                  handlePage(page.get(), cursor);
                } else {
                  failedServers
                      .computeIfAbsent(lease.incarnation(), _ -> new HashSet<>())
                      .add(server.get());
                  requestPage(cursor);
                }
              });
    }

    private void handlePage(ByteReader page, Position cursor) {
      PageKind kind = page.readEnum(PageKind.values());
      while (page.hasRemaining()) {
        records.add(page.readBytes());
      }
      switch (kind) {
        case LAST -> callback.accept(records);
        case PARTIAL -> requestPage(new ByteReader(records.getLast()).readPosition());
        case LOADING -> requestPage(cursor);
        case DRAINED -> callback.accept(List.of());
      }
    }

    /** Spreads the objects over the followers, which have just sealed, and asks the owner last. */
    private Optional<Peer> chooseServer() {
      if (isDrained(lease)
          || lease.getClosure().endOffset() == lease.floor().offset()
          || closedLogs.containsKey(lease.incarnation())
          || !context.copies().getCopies(lease.incarnation()).isEmpty()) {
        return Optional.empty();
      }
      Set<Peer> failed = failedServers.getOrDefault(lease.incarnation(), Set.of());
      List<Peer> servers =
          lease.ensemble().stream()
              .map(copy -> context.membership().findCurrentProcess(copy.peer()))
              .filter(peer -> !failed.contains(peer))
              .toList();
      List<Peer> followers = servers.stream().filter(peer -> !peer.equals(lease.owner())).toList();
      return followers.isEmpty()
          ? servers.stream().findFirst()
          : Optional.of(followers.get(Math.floorMod(key.hashCode(), followers.size())));
    }
  }
}
