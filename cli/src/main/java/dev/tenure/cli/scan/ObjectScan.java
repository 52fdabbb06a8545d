package dev.tenure.cli.scan;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.Output;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Sha256;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ByteReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Visits objects concurrently, and collects the errors of those that cannot be read. */
public final class ObjectScan {
  public static final long NO_VERSION = 0;

  private static final int MAX_REPORTED_ERRORS = 1000;

  /** An object that could not be processed. {@code object} is its name, or its head's key. */
  public record ObjectError(String object, String error) {}

  private final BucketSession session;
  private final PrintWriter errorOutput;
  private final List<ObjectError> errors = new ArrayList<>();
  private final Set<String> failedObjects = new HashSet<>();
  private long errorCount;

  public ObjectScan(BucketSession session, PrintWriter errorOutput) {
    this.session = session;
    this.errorOutput = errorOutput;
  }

  /** Returns a hash of a head's ETag, by which a listing shows that the head is unchanged. */
  public static long computeVersion(String etag) {
    return new ByteReader(Sha256.computeDigest(etag.getBytes(StandardCharsets.UTF_8))).readLong();
  }

  /** Returns {@link #NO_VERSION} for a head with an owner, whose log may hold later writes. */
  public static long computeReleasedVersion(StoredHead stored) {
    String etag = stored.etag();
    return etag == null || stored.head().owner() != null ? NO_VERSION : computeVersion(etag);
  }

  /** Visits {@code objects}, each of which must exist, or every head if the list is empty. */
  public void visit(List<ObjectId> objects, String label, Consumer<ObjectKey> visitor) {
    visit(
        objects,
        (_, _) -> true,
        label,
        key -> {
          if (!objects.isEmpty()) {
            checkExistence(session.readIntactHead(key).head());
          }
          visitor.accept(key);
        });
  }

  void visit(
      List<ObjectId> objects,
      BiPredicate<ObjectKey, String> headFilter,
      String label,
      Consumer<ObjectKey> visitor) {
    try (var progress = new Progress(errorOutput, label);
        var workers = new Workers()) {
      if (objects.isEmpty()) {
        visitAllHeads(workers, progress, headFilter, visitor);
      }
      for (ObjectId id : new LinkedHashSet<>(objects)) {
        workers.submit(() -> runChecked(id.toString(), () -> visitor.accept(ObjectKey.of(id))));
      }
    }
  }

  /** Visits exactly {@code keys}, whether or not they have heads. */
  public void visitKeys(Collection<ObjectKey> keys, String label, Consumer<ObjectKey> visitor) {
    var doneCount = new AtomicLong();
    // The size of a concurrent queue takes linear time.
    double keyCount = keys.size();
    try (var progress = new Progress(errorOutput, label)) {
      Workers.runAll(
          keys,
          key -> {
            runChecked(HistoryKeys.getHeadKey(key), () -> visitor.accept(key));
            progress.countObject(doneCount.incrementAndGet() / keyCount);
          });
    }
  }

  public synchronized void addError(String object, String message) {
    errorCount++;
    failedObjects.add(object);
    if (errors.size() < MAX_REPORTED_ERRORS) {
      errors.add(new ObjectError(object, message));
    }
    errorOutput.println(Output.escape(object + ": " + message));
  }

  public synchronized long getErrorCount() {
    return errorCount;
  }

  /** An object may have several errors. */
  public synchronized int getFailedObjectCount() {
    return failedObjects.size();
  }

  /** Returns the first errors. All of them have been printed on standard error. */
  public synchronized List<ObjectError> getErrors() {
    return List.copyOf(errors);
  }

  public int getExitCode() {
    return getErrorCount() == 0 ? 0 : 1;
  }

  static void checkExistence(Head head) {
    if (head.id() == null) {
      throw new BucketSession.HistoryException(
          head.revision() == 0 ? "does not exist" : "was deleted");
    }
  }

  private void visitAllHeads(
      Workers workers,
      Progress progress,
      BiPredicate<ObjectKey, String> headFilter,
      Consumer<ObjectKey> visitor) {
    Bucket.Page page = session.waitForResult(session.listHeads(""));
    while (true) {
      List<Bucket.Entry> entries = page.entries();
      Optional<CompletableFuture<Bucket.Page>> nextPage =
          page.truncated()
              ? Optional.of(session.listHeads(entries.getLast().key()))
              : Optional.empty();
      for (Bucket.Entry entry : entries) {
        HistoryKeys.parseHeadKey(entry.key())
            .filter(key -> headFilter.test(key, entry.etag()))
            .ifPresent(
                key ->
                    workers.submit(
                        () -> {
                          runChecked(entry.key(), () -> visitor.accept(key));
                          // Keys are hashes in ascending order, so their value is the progress.
                          progress.countObject((key.high() >>> 11) / (double) (1L << 53));
                        }));
      }
      if (nextPage.isEmpty()) {
        return;
      }
      page = session.waitForResult(nextPage.get());
    }
  }

  /** Runs {@code task}, and reports damaged data as an error of {@code object}. */
  public void runChecked(String object, Runnable task) {
    try {
      task.run();
    } catch (BucketSession.HistoryException e) {
      addError(object, String.valueOf(e.getMessage()));
    }
  }
}
