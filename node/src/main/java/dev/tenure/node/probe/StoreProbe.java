package dev.tenure.node.probe;

import dev.tenure.core.port.Bucket.Absent;
import dev.tenure.core.port.Bucket.Deleted;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Bucket.Page;
import dev.tenure.core.port.Bucket.PutResult;
import dev.tenure.core.port.Bucket.Rejected;
import dev.tenure.core.port.Bucket.Stored;
import dev.tenure.node.common.BlockingTasks;
import dev.tenure.node.probe.CheckResult.Status;
import dev.tenure.node.s3.BlockingBucket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a store provides what the protocol relies on, using fresh keys under {@code probe/}.
 *
 * <p>Invariant: preconditions are reported as not enforced only if two different bodies were
 * accepted under one precondition. No fault of a correct store can produce that. A pass is evidence
 * and not proof, since a race can be missed.
 *
 * <p>Thread: the checks run in parallel, each on its own thread and keys.
 */
public final class StoreProbe {
  private interface Check {
    /** Returns the detail of a pass. */
    String run(ProbeRetries retries) throws CheckException;
  }

  /** Connections that the checks use at most, with {@code writerCount} writers in each race. */
  public static int getConnectionCount(int writerCount) {
    return 2 * writerCount + 2;
  }

  private static final Executor THREAD_PER_TASK = BlockingTasks.EXECUTOR;
  private static final String NOT_AN_ETAG = "\"00000000000000000000000000000000\"";

  private final BlockingBucket bucket;
  private final int writerCount;
  private final int roundCount;
  private final Duration timeout;
  private final String keyPrefix = "probe/" + UUID.randomUUID() + "/";
  private final Set<String> usedKeys = ConcurrentHashMap.newKeySet();

  /** Each kind of race runs {@code roundCount} times. {@code timeout} bounds a check's retries. */
  public StoreProbe(BlockingBucket bucket, int writerCount, int roundCount, Duration timeout) {
    this.bucket = bucket;
    this.writerCount = writerCount;
    this.roundCount = roundCount;
    this.timeout = timeout;
  }

  /** Checks conditional writes, reads and listing: three sequential round trips per round. */
  public List<CheckResult> runRequiredChecks() {
    return Stream.of(
            startCheck("create-only write", this::checkCreate),
            startCheck("compare-and-swap", this::checkCompareAndSwap),
            startCheck("read and list", this::checkReads))
        .map(CompletableFuture::join)
        .toList();
  }

  /** Checks a behavior that the protocol needs only if someone deletes a lease or a head. */
  public CheckResult runMissingKeyCheck() {
    return startCheck("If-Match on a missing key", this::checkMissingKey).join();
  }

  /** Checks that a listing is in key order, also across directories, and honors start-after. */
  public CheckResult runListingCheck() {
    return startCheck("listing order", this::checkListing).join();
  }

  /** Deletes the keys of the checks so far, which is the check of that permission. */
  public CheckResult deleteKeys() {
    return startCheck("delete", this::checkDelete).join();
  }

  /** Writes and deletes a key. It passes only if the store then keeps no version of it. */
  CompletableFuture<CheckResult> startErasureCheck() {
    return startCheck(
        "erasure",
        retries -> {
          writeOnce(createKey(), null, 1, retries);
          return checkDelete(retries);
        });
  }

  private CompletableFuture<CheckResult> startCheck(String name, Check check) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return new CheckResult(name, Status.PASS, check.run(new ProbeRetries(timeout)));
          } catch (CheckException e) {
            return e.toResult(name);
          }
        },
        THREAD_PER_TASK);
  }

  private String checkCreate(ProbeRetries retries) throws CheckException {
    String key = "";
    for (int round = 0; round < roundCount; round++) {
      key = createKey();
      writeOnce(key, null, writerCount, retries);
    }
    expectRejection(key, null, retries);
    return describeRaces();
  }

  private String checkCompareAndSwap(ProbeRetries retries) throws CheckException {
    String key = "";
    String staleEtag = "";
    for (int round = 0; round < roundCount; round++) {
      key = createKey();
      staleEtag = writeOnce(key, null, 1, retries).etag();
      writeOnce(key, staleEtag, writerCount, retries);
    }
    expectRejection(key, staleEtag, retries);
    return describeRaces();
  }

  private String describeRaces() {
    return "one winner among %d concurrent writers in each of %d races; a later write is rejected"
        .formatted(writerCount, roundCount);
  }

  /** Races distinct bodies until one of them is stored, and returns that version. */
  private Found writeOnce(
      String key, @Nullable String expectedEtag, int concurrency, ProbeRetries retries)
      throws CheckException {
    while (true) {
      List<byte[]> bodies = Stream.generate(StoreProbe::createBody).limit(concurrency).toList();
      List<PutResult> results = bucket.putConcurrently(key, expectedEtag, bodies);
      List<PutResult> accepted = results.stream().filter(Stored.class::isInstance).toList();
      if (accepted.size() > 1) {
        throw new CheckException(
            Status.FAIL,
            "the store accepted %d of %d concurrent writes with %s; at most one may succeed"
                .formatted(accepted.size(), concurrency, describeCondition(expectedEtag)));
      }
      if (!accepted.isEmpty() && accepted.getFirst() instanceof Stored stored) {
        return new Found(bodies.get(results.indexOf(stored)), stored.etag());
      }
      if (bucket.get(key) instanceof Found found && !found.etag().equals(expectedEtag)) {
        return found;
      }
      String hint =
          expectedEtag != null && results.getFirst() instanceof Rejected
              ? " (try --unquoted-etags)"
              : "";
      retries.waitAfter("PUT with " + describeCondition(expectedEtag) + hint, results.getFirst());
    }
  }

  private void expectRejection(String key, @Nullable String expectedEtag, ProbeRetries retries)
      throws CheckException {
    if (isAccepted(key, expectedEtag, retries)) {
      throw new CheckException(
          Status.FAIL,
          "the store ignores preconditions: it accepted a second write with "
              + describeCondition(expectedEtag));
    }
  }

  /** A 409 says nothing about the precondition, so it is retried like any failure. */
  private boolean isAccepted(String key, @Nullable String expectedEtag, ProbeRetries retries)
      throws CheckException {
    return retries.repeat(
        "PUT with " + describeCondition(expectedEtag),
        () -> bucket.put(key, expectedEtag, createBody()),
        result ->
            switch (result) {
              case Stored _ -> Boolean.TRUE;
              case Rejected rejected -> rejected.status() == 409 ? null : Boolean.FALSE;
              case Failure _ -> null;
            });
  }

  private String checkReads(ProbeRetries retries) throws CheckException {
    String key = createKey();
    byte[] body = writeOnce(key, null, 1, retries).body();
    if (!(waitForAnswer("GET", () -> bucket.get(key), retries) instanceof Found found)
        || !Arrays.equals(found.body(), body)) {
      throw new CheckException(Status.FAIL, "GET did not return what was just written");
    }
    if (!(waitForAnswer("LIST", () -> bucket.list(key, ""), retries) instanceof Page page)
        || page.entries().stream().noneMatch(entry -> entry.key().equals(key))) {
      throw new CheckException(Status.FAIL, "LIST did not return a key that was just written");
    }
    return "a GET and a LIST reflect the preceding write";
  }

  private String checkListing(ProbeRetries retries) throws CheckException {
    String prefix = keyPrefix + "order/";
    // A store that walks directories returns a/b before a-b.
    List<String> keys =
        Stream.of("z", "a/b", "a0", "B", "a-b", "m/n/o").map(prefix::concat).toList();
    usedKeys.addAll(keys);
    for (String key : keys) {
      writeOnce(key, null, 1, retries);
    }
    String startAfter = "";
    for (String expectedKey : keys.stream().sorted().toList()) {
      String previousKey = startAfter;
      if (!(waitForAnswer("LIST", () -> bucket.list(prefix, previousKey), retries)
              instanceof Page page)
          || page.entries().isEmpty()
          || !page.entries().getFirst().key().equals(expectedKey)) {
        throw new CheckException(
            Status.FAIL,
            "LIST after '%s' does not start with '%s'".formatted(previousKey, expectedKey));
      }
      startAfter = expectedKey;
    }
    return "keys are listed in order, from start-after on";
  }

  private String checkMissingKey(ProbeRetries retries) throws CheckException {
    if (isAccepted(createKey(), NOT_AN_ETAG, retries)) {
      throw new CheckException(
          Status.WARN,
          "the store creates the key; Tenure is safe as long as nothing else deletes its keys");
    }
    return "rejected";
  }

  private String checkDelete(ProbeRetries retries) throws CheckException {
    boolean keepsVersions = false;
    for (String key : List.copyOf(usedKeys)) {
      keepsVersions |=
          waitForAnswer("DELETE", () -> bucket.delete(key), retries) instanceof Deleted deleted
              && deleted.keepsVersions();
      usedKeys.remove(key);
    }
    // Without the permission to list, S3 answers 403 instead of 404 for a missing key.
    String unusedKey = keyPrefix + "absent";
    if (!(waitForAnswer("GET of a missing key", () -> bucket.get(unusedKey), retries)
        instanceof Absent)) {
      throw new CheckException(Status.FAIL, "GET returned a key that was never written");
    }
    if (keepsVersions) {
      throw new CheckException(
          Status.WARN,
          "the bucket is versioned and refuses to delete versions, so it keeps deleted and purged data until they expire; allow s3:ListBucketVersions and s3:DeleteObjectVersion");
    }
    return "permitted; a missing key reads as absent";
  }

  private static <R> R waitForAnswer(String operation, Supplier<R> request, ProbeRetries retries)
      throws CheckException {
    return retries.repeat(operation, request, result -> result instanceof Failure ? null : result);
  }

  private String createKey() {
    String key = keyPrefix + UUID.randomUUID();
    usedKeys.add(key);
    return key;
  }

  private static byte[] createBody() {
    return UUID.randomUUID().toString().getBytes(StandardCharsets.US_ASCII);
  }

  private static String describeCondition(@Nullable String expectedEtag) {
    return expectedEtag == null ? "If-None-Match: *" : "If-Match on one ETag";
  }
}
