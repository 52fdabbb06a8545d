package dev.tenure.cli.common;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.CommandEnvironment.StoreConnection;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.Liveness;
import dev.tenure.core.cluster.lease.LivenessProbe;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.cluster.startup.FormatGate;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.BucketHistories;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.CutHold;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.ReachableBlobs;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.HeadInstaller;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.core.storage.maintenance.OwnerResolver;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.node.admin.BucketStatus;
import dev.tenure.node.admin.BucketStatusReader;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.probe.BucketMarkers;
import dev.tenure.node.s3.BucketOptions;
import dev.tenure.node.s3.LoopBucket;
import dev.tenure.node.s3.S3Config;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.SupportedVersions;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Blocking access to the core's history classes, for the commands that need only the bucket. The
 * core retries forever; a session gives up when the bucket keeps failing.
 *
 * <p>Thread: any but the loop's.
 */
public final class BucketSession implements AutoCloseable {
  public static final int MAX_CONCURRENT_REQUESTS = CommandEnvironment.MAX_CONCURRENT_REQUESTS;

  /** Long enough for the recovery of a node that has just failed. */
  public static final long LOG_TIMEOUT_MILLIS = 10_000;

  private static final long OUTAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long REFUSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Bucket.Failure UNSETTLED_WRITE =
      new Bucket.Failure(409, "conditional writes are rejected, although their keys are unchanged");

  private static final int MAX_READ_ATTEMPTS = 20;
  private static final int SPOOL_BUFFER_BYTES = 16 << 20;

  /** A history read failed for a reason that repeating it does not change. */
  public static final class HistoryException extends OperatorException {
    private static final long serialVersionUID = 1L;

    public HistoryException(String message) {
      super(message);
    }
  }

  private final S3Config config;
  private final CommandEnvironment environment = CommandEnvironment.getCurrent();
  private final StoreConnection connection;
  private final Scheduler loop;
  private final Bucket port;
  private final BucketClient bucket;
  private final HistoryStore store;
  private volatile Predicate<ObjectKey> objectFilter = _ -> true;
  private volatile FileSpool spool = new FileSpool(SPOOL_BUFFER_BYTES);
  private volatile BucketHistories histories;
  private volatile @Nullable String outage;

  private BucketSession(S3Config config, StoreConnection connection, Bucket source) {
    this.config = config;
    this.connection = connection;
    this.loop = connection.loop();
    this.port = source;
    var random = environment.getRandom();
    bucket =
        new BucketClient(
            port, loop, random, MAX_CONCURRENT_REQUESTS, BucketClient.Urgency.BACKGROUND);
    bucket.setAttemptObserver(
        new PrefixFailureDetector(
            OUTAGE_TIMEOUT_NANOS,
            loop,
            (prefix, failure) ->
                outage =
                    "requests to %s keep failing: %s (keys %s*)"
                        .formatted(
                            config.url(),
                            Objects.requireNonNullElse(failure, UNSETTLED_WRITE).reason(),
                            prefix)));
    store = new HistoryStore(bucket, loop, random);
    histories = new BucketHistories(store, new BucketHistories.Scope(objectFilter, spool));
    loop.execute(() -> watchFailures(loop.getMonotonicNanos(), 0));
  }

  public static BucketSession openPossiblyEmpty(S3Config config) {
    StoreConnection connection = CommandEnvironment.getCurrent().openStore(config);
    return new BucketSession(config, connection, connection.bucket());
  }

  /**
   * Opens a bucket that Tenure has written to, so that a mistyped prefix does not pass as empty.
   */
  public static BucketSession open(BucketOptions options) {
    var session = openPossiblyEmpty(options.toConfig());
    try {
      session.checkNotEmpty();
      return session;
    } catch (OperatorException e) {
      session.close();
      throw e;
    }
  }

  /**
   * Returns a session whose requests pass through {@code decorator}'s bucket, on the loop. Closing
   * either session closes both.
   */
  public BucketSession createView(UnaryOperator<Bucket> decorator) {
    return new BucketSession(
        config, connection, new LoopBucket(decorator.apply(port), loop::execute));
  }

  /**
   * Makes later reads of objects include every write that was confirmed before this call, or tell
   * that they may not. See {@link SegmentReader} for {@code logTimeoutMillis}.
   */
  public BucketHistories refreshLogs(long logTimeoutMillis, @Nullable CutHold hold) {
    histories = new BucketHistories(store, replaceSpool(), logTimeoutMillis, hold);
    return histories;
  }

  /**
   * Keeps only the records of {@code ids} from the logs, unless the list is empty. It precedes all
   * reads of objects.
   */
  public void selectObjects(List<ObjectId> ids) {
    if (!ids.isEmpty()) {
      selectObjects(ids.stream().map(ObjectKey::of).collect(Collectors.toSet())::contains);
    }
  }

  public void selectObjects(Predicate<ObjectKey> filter) {
    objectFilter = filter;
    histories = new BucketHistories(store, replaceSpool());
  }

  private BucketHistories.Scope replaceSpool() {
    spool.close();
    spool = new FileSpool(SPOOL_BUFFER_BYTES);
    return new BucketHistories.Scope(objectFilter, spool);
  }

  /** Whether the last read of the prefix's origin has shown that a replication wrote it. */
  public boolean isReplica() {
    return connection.isReplica().getAsBoolean();
  }

  /** Returns this machine's time, or the store's if the two differ by over a minute. */
  public long getStoreMillis() {
    return connection.storeClock().getAsLong();
  }

  public S3Config getConfig() {
    return config;
  }

  /** Throws for a backup, and for a cluster whose enabled format this release does not write. */
  public void checkWritable() {
    if (readKey(BucketMarkers.BACKUP_KEY).isPresent()) {
      throw new OperatorException(
          config.url() + " holds a backup, which only 'tenure backup' changes");
    }
    Optional<byte[]> clusterBody = readKey(ClusterIdentity.KEY).map(Bucket.Found::body);
    Optional<String> refusal = clusterBody.flatMap(FormatGate::findRefusal);
    if (refusal.isPresent()) {
      throw new OperatorException(refusal.get());
    }
  }

  /**
   * Returns the highest stored format that a command may write. That of a new cluster is the
   * newest.
   */
  public int getEnabledFormat() {
    int newest = SupportedVersions.LOCAL.maxFormat();
    return readKey(
            ClusterIdentity.KEY,
            body -> Json.findFormatVersion(body).orElse(FormatVersion.MIN_ENABLED))
        .orElse(newest);
  }

  /** Like {@link #checkWritable}, and creates the cluster on a prefix without one. */
  public void requireCluster() {
    checkWritable();
    if (readKey(ClusterIdentity.KEY).isEmpty()) {
      if (readKey(BucketMarkers.RESTORE_KEY).isPresent()) {
        throw new OperatorException(
            this + " holds an unfinished restore; run 'tenure restore-backup' again");
      } else if (!waitForResult(listPage(Lease.PREFIX, "")).entries().isEmpty()
          && readKey(ClusterIdentity.KEY).isEmpty()) {
        throw new OperatorException(
            "%s has lost its %s; put that key back".formatted(this, ClusterIdentity.KEY));
      }
      var created = new ClusterIdentity(environment.createUuid(), Math.max(1, getStoreMillis()));
      writeKey(
          ClusterIdentity.KEY, null, Json.encode(created, SupportedVersions.LOCAL.maxFormat()));
    }
  }

  public HeadInstaller createInstaller(ClusterIdentity cluster) {
    return new HeadInstaller(
        store, cluster, new OwnerResolver(store, LOG_TIMEOUT_MILLIS, objectFilter));
  }

  public BucketClient getBucketClient() {
    return bucket;
  }

  public BucketStatus readBucketStatus() {
    Duration timeout = Duration.ofNanos(OUTAGE_TIMEOUT_NANOS);
    return await(callback -> BucketStatusReader.readStatus(bucket, loop, null, timeout, callback));
  }

  /**
   * Blocks until each of {@code leases} is renewed, or has missed at least two renewals. The bucket
   * may reject the writes of a single key, so a lease that stays active is watched for its whole
   * revocation timeout.
   */
  public Map<IncarnationId, Liveness> probeLiveness(List<Lease> leases) {
    long intervalNanos =
        ClusterConfig.getRenewalIntervalNanos(LivenessProbe.findLongestDuration(leases));
    Duration timeout = Duration.ofNanos(Math.max(MIN_SILENCE_TIMEOUT_NANOS, 2 * intervalNanos));
    Map<IncarnationId, Liveness> results = new LinkedHashMap<>(watchLeases(leases, timeout));

    List<Lease> silentLeases =
        leases.stream()
            .filter(lease -> results.get(lease.incarnation()) == Liveness.DOWN)
            .filter(lease -> lease.getRevocationTimeout().compareTo(timeout) > 0)
            .filter(lease -> isLeaseActive(lease.incarnation()))
            .toList();
    if (!silentLeases.isEmpty()) {
      Duration remainingTimeout =
          Collections.max(silentLeases.stream().map(Lease::getRevocationTimeout).toList())
              .minus(timeout);
      results.putAll(watchLeases(silentLeases, remainingTimeout));
    }
    return results;
  }

  private boolean isLeaseActive(IncarnationId incarnation) {
    return Lease.decodeIfActive(incarnation, readKey(Lease.getKey(incarnation))).isPresent();
  }

  private Map<IncarnationId, Liveness> watchLeases(List<Lease> leases, Duration timeout) {
    return await(
        callback ->
            new LivenessProbe(bucket, loop, environment.getRandom(), timeout, callback)
                .watchLeases(leases));
  }

  /** Like {@link #readBucketStatus}, with the liveness of the active nodes that match. */
  public BucketStatus probeBucketStatus(Predicate<Peer> filter) {
    BucketStatus status = readBucketStatus();
    List<Lease> leases =
        status.leases().stream()
            .filter(lease -> lease.state() == Lease.State.ACTIVE && filter.test(lease.owner()))
            .toList();
    if (leases.isEmpty() || !status.errors().isEmpty()) {
      return status;
    }

    // Nodes may start and stop during the probe.
    Map<IncarnationId, Liveness> results = probeLiveness(leases);
    return readBucketStatus().withLiveness(results);
  }

  /** Returns the leases of the logs that may have entries which are not in the bucket. */
  public List<Lease> readOpenLeases() {
    BucketStatus status = readBucketStatus();
    if (!status.errors().isEmpty() && readClusterIdentity().isPresent()) {
      throw new OperatorException(String.join("; ", status.errors()));
    }
    return status.leases().stream().filter(lease -> !lease.isClosed()).toList();
  }

  public void prefetchLog(IncarnationId incarnation) {
    loop.execute(() -> histories.prefetchLog(incarnation));
  }

  public HistoryStore getStore() {
    return store;
  }

  public HistoryReader getReader() {
    return new HistoryReader(store);
  }

  /** Runs an operation on the loop, and waits for its result. */
  public <T> T await(Consumer<Consumer<T>> operation) {
    return waitForResult(startOperation(operation));
  }

  /** Like {@link #await}, for an operation without a result. */
  public void runOperation(Consumer<Runnable> operation) {
    this.<Boolean>await(callback -> operation.accept(() -> callback.accept(true)));
  }

  public <T> T waitForResult(CompletableFuture<T> result) {
    while (true) {
      try {
        return environment.waitFor(result, Duration.ofSeconds(1));
      } catch (TimeoutException e) {
        if (outage != null) {
          throw new OperatorException(outage, e);
        }
      } catch (InterruptedException | ExecutionException e) {
        throw new OperatorException("the bucket operation was interrupted", e);
      }
    }
  }

  /** Like {@link #await}, and throws a {@link HistoryException} for a failure. */
  public <T> T read(Consumer<Consumer<HistoryResult<T>>> operation) {
    return switch (await(operation)) {
      case Success<T>(T value) -> value;
      case Failure<T> failure ->
          throw spool
              .findFailure()
              .map(OperatorException::new)
              .orElseGet(() -> new HistoryException(failure.message()));
    };
  }

  public HeadWitness readWitness(ObjectKey objectKey) {
    return await(callback -> HeadWitness.read(store, objectKey, callback));
  }

  /** Like {@link #readHead}, and throws if the bucket has lost the head or rolled it back. */
  public StoredHead readIntactHead(ObjectKey objectKey) {
    return read(new HeadCheck(store, objectKey)::readIntactHead);
  }

  public StoredHead readHead(ObjectKey objectKey) {
    return read(callback -> store.readHead(objectKey, callback));
  }

  /**
   * Applies {@code reader} to an object, if it exists. A failure is repeated while the head keeps
   * changing, because a running cluster deletes superseded snapshots.
   */
  public <T> Optional<T> readObject(ObjectKey objectKey, Function<StoredObject, T> reader) {
    return readObjectOrTombstone(
        objectKey,
        object -> object.head().isLive() ? Optional.of(reader.apply(object)) : Optional.empty());
  }

  /** Like {@link #readObject}, and also passes on a head without an id. */
  public <T> T readObjectOrTombstone(ObjectKey objectKey, Function<StoredObject, T> reader) {
    return retryWhileHeadChanges(
        objectKey,
        () -> this.<StoredObject>read(callback -> histories.readObject(objectKey, callback)),
        StoredObject::head,
        reader);
  }

  /**
   * Applies {@code action} to what {@code loader} reads, and again if it fails and the head has
   * changed.
   */
  public <S, T> T retryWhileHeadChanges(
      ObjectKey objectKey, Supplier<S> loader, Function<S, Head> getHead, Function<S, T> action) {
    for (int attempt = 1; ; attempt++) {
      S loaded = loader.get();
      try {
        return action.apply(loaded);
      } catch (HistoryException e) {
        if (attempt == MAX_READ_ATTEMPTS
            || readHead(objectKey).head().revision() == getHead.apply(loaded).revision()) {
          throw e;
        }
      }
    }
  }

  /** Like {@link #readObject}, and throws if the object does not exist. */
  public <T> T readExisting(ObjectId id, Function<StoredObject, T> reader) {
    return readObject(ObjectKey.of(id), reader)
        .orElseThrow(() -> new HistoryException("object " + id + " does not exist"));
  }

  public Mark findPrefixEnd(History history, HistoryPoint point) {
    return this.<HistoryReader.Prefix>read(
            callback -> getReader().findPrefix(history, point, callback))
        .last();
  }

  /** Like {@link #findPrefixEnd}, and returns the start of the history for an earlier point. */
  public Mark findRetainedPrefixEnd(History history, HistoryPoint point) {
    Mark start = history.manifest().getStart();
    return point.includes(start) ? findPrefixEnd(history, point) : start;
  }

  public List<WriteRecord> readRecords(History history, long afterSequence, long maxBytes) {
    return read(callback -> getReader().readRecords(history, afterSequence, maxBytes, callback));
  }

  /** Returns the state at {@code point}, or the latest one if that is null. */
  public ObjectState readState(StoredObject object, @Nullable HistoryPoint point) {
    return point == null
        ? readLatestState(object.history())
        : read(callback -> getReader().readState(object.history(), point, callback));
  }

  public ObjectState readLatestState(History history) {
    return read(callback -> getReader().readLatestState(history, callback));
  }

  public Optional<Bucket.Found> readKey(String key) {
    return await(callback -> bucket.get(key, callback));
  }

  /** Reads and decodes a key, and throws a {@link HistoryException} if it is damaged. */
  public <T> Optional<T> readKey(String key, Function<byte[], T> decoder) {
    return readKey(key).map(found -> decodeBody(found.body(), decoder));
  }

  /** Like {@link #readKey(String, Function)}, and also throws if the key is missing. */
  public <T> T readRequiredKey(String key, Function<byte[], T> decoder) {
    return readKey(key, decoder)
        .orElseThrow(() -> new HistoryException("bucket object " + key + " is missing"));
  }

  public static <T> T decodeBody(byte[] body, Function<byte[], T> decoder) {
    try {
      return decoder.apply(body);
    } catch (MalformedDataException e) {
      throw new HistoryException(String.valueOf(e.getMessage()));
    }
  }

  public List<Bucket.Entry> listEntries(String prefix) {
    return await(callback -> bucket.listAll(prefix, callback));
  }

  /** Visits the keys in order, and holds one page of them at a time. */
  public void visitEntries(String prefix, Consumer<Bucket.Entry> visitor) {
    Bucket.Page page = waitForResult(listPage(prefix, ""));
    page.entries().forEach(visitor);
    while (page.truncated()) {
      page = waitForResult(listPage(prefix, page.entries().getLast().key()));
      page.entries().forEach(visitor);
    }
  }

  /** Returns the keys of the blobs that {@code head} reaches. */
  public Set<String> listBlobs(ObjectKey objectKey, Head head) {
    return this.<ReachableBlobs>read(
            callback -> ReachableBlobs.findBlobs(store, objectKey, head.manifest(), callback))
        .getKeys();
  }

  /** Returns the object's id, or the key of its head if it is deleted or its name is lost. */
  public String readObjectName(ObjectKey objectKey) {
    HistoryResult<StoredHead> result = await(callback -> store.readHead(objectKey, callback));
    ObjectId id =
        result instanceof Success<StoredHead>(StoredHead stored) && stored.etag() != null
            ? stored.head().id()
            : readWitness(objectKey).id();
    return Objects.toString(id, HistoryKeys.getHeadKey(objectKey));
  }

  /**
   * Throws a {@link HistoryException} if one of {@code keys}, all under {@code prefix}, is missing.
   */
  public void checkKeysExist(String prefix, Set<String> keys) {
    var missingKeys = new TreeSet<>(keys);
    if (!keys.isEmpty()) {
      listKeys(prefix).forEach(missingKeys::remove);
    }
    if (!missingKeys.isEmpty()) {
      throw new HistoryException("bucket object " + missingKeys.getFirst() + " is missing");
    }
  }

  public List<String> listKeys(String prefix) {
    return listEntries(prefix).stream().map(Bucket.Entry::key).toList();
  }

  /**
   * Returns false if another writer's body has replaced {@code expectedEtag}, or has created the
   * key.
   */
  public boolean writeKey(String key, @Nullable String expectedEtag, byte[] body) {
    return this.<ConditionalWriter.Outcome>await(
            callback -> new ConditionalWriter(bucket).write(key, expectedEtag, body, callback))
        instanceof ConditionalWriter.Applied;
  }

  public HistoryCollector.Collected collectGarbage(ObjectKey objectKey, Head head) {
    return read(callback -> new HistoryCollector(store).collectGarbage(objectKey, head, callback));
  }

  /** Ignores the empty keys by which a store's console marks a directory. */
  public boolean isEmpty() {
    Bucket.Page page = waitForResult(listPage("", ""));
    return !page.truncated()
        && page.entries().stream()
            .allMatch(
                entry -> entry.size() == 0 && (entry.key().isEmpty() || entry.key().endsWith("/")));
  }

  public void deleteKey(String key) {
    runOperation(onDeleted -> bucket.delete(key, onDeleted));
  }

  /** Returns empty before the first node has started. */
  public Optional<ClusterIdentity> readClusterIdentity() {
    return readKey(ClusterIdentity.KEY, ClusterIdentity::decode);
  }

  /** Returns the lowest epoch of the cluster, or 1 before the first node has started. */
  public long readFirstEpoch() {
    return readClusterIdentity().map(ClusterIdentity::firstEpoch).orElse(1L);
  }

  public CompletableFuture<Bucket.Page> listPage(String prefix, String startAfter) {
    return startOperation(callback -> bucket.listPage(prefix, startAfter, callback));
  }

  public CompletableFuture<Bucket.Page> listHeads(String startAfter) {
    return listPage(HistoryKeys.HEAD_PREFIX, startAfter);
  }

  @Override
  public String toString() {
    return config.url().toString();
  }

  @Override
  public void close() {
    connection.closer().run();
    spool.close();
  }

  private <T> CompletableFuture<T> startOperation(Consumer<Consumer<T>> operation) {
    var result = new CompletableFuture<T>();
    loop.execute(() -> operation.accept(result::complete));
    return result;
  }

  private void checkNotEmpty() {
    if (readKey(ClusterIdentity.KEY).isEmpty()
        && readKey(BucketMarkers.BACKUP_KEY).isEmpty()
        && waitForResult(listHeads("")).entries().isEmpty()) {
      throw new OperatorException(
          config.url() + " holds no cluster and no objects; check --bucket");
    }
  }

  private Bucket.@Nullable Failure findCurrentFailure() {
    if (bucket.getConsecutiveFailureCount() > 0) {
      return bucket.getLastFailure();
    }
    return bucket.hasRetriedSinceSuccess() ? UNSETTLED_WRITE : null;
  }

  private void watchFailures(long healthyNanos, int previousFailureCount) {
    long nowNanos = loop.getMonotonicNanos();
    Bucket.Failure failure = findCurrentFailure();
    int failureCount = bucket.getConsecutiveFailureCount();
    // On a slow link, the retry after a timeout can make progress for any time.
    if (failure != null && (failure.status() != 0 || failureCount != previousFailureCount)) {
      boolean isRefusal = failure.isProbableRefusal();
      if (nowNanos - healthyNanos >= (isRefusal ? REFUSAL_TIMEOUT_NANOS : OUTAGE_TIMEOUT_NANOS)) {
        outage = "requests to %s keep failing: %s".formatted(config.url(), failure.reason());
      }
    }
    loop.schedule(
        POLL_NANOS, () -> watchFailures(failure == null ? nowNanos : healthyNanos, failureCount));
  }
}
