package dev.tenure.core.storage.run;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Compactor} step by step in the background, and uploads its parts meanwhile. It
 * reports once, when it has no upload in flight, and has closed its compactor and its session.
 *
 * <p>Thread: the loop.
 */
public final class CompactionJob implements Cancellable {
  /** S3 takes a part in about three times the time of its merge. */
  private static final int MAX_UPLOAD_COUNT = 3;

  public sealed interface Result {}

  /** Every part is stored. {@code run} is empty if no entry remains. */
  public record Completed(Optional<RunRef> run) implements Result {}

  /**
   * The parts of {@code progress} are stored, and a new compactor may continue there.
   *
   * @param failure null after {@link #cancel}
   */
  public record Suspended(RunProgress progress, @Nullable RunFailure failure) implements Result {}

  /** Other bytes have the key of a part, so the run needs another name. */
  public record Conflicted(String key) implements Result {}

  private final Scheduler loop;
  private final ConditionalWriter bucket;
  private final RunSession session;
  private final Compactor compactor;
  private final Consumer<Result> callback;
  private int uploadCount;
  private boolean isStepRunning;
  private boolean isWaitingForFetch;
  private boolean isCancelled;
  private boolean isComplete;
  private boolean isClosed;
  private boolean hasReported;
  private @Nullable RunFailure failure;
  private @Nullable Conflicted conflict;

  private CompactionJob(
      Scheduler loop,
      ConditionalWriter bucket,
      RunSession session,
      Compactor compactor,
      Consumer<Result> callback) {
    this.loop = loop;
    this.bucket = bucket;
    this.session = session;
    this.compactor = compactor;
    this.callback = callback;
  }

  /** {@code session} is that of {@code compactor}. */
  public static CompactionJob start(
      Scheduler loop,
      ConditionalWriter bucket,
      RunSession session,
      Compactor compactor,
      Consumer<Result> callback) {
    var job = new CompactionJob(loop, bucket, session, compactor, callback);
    job.advance();
    return job;
  }

  /** Starts no further step. The report follows the end of the uploads in flight. */
  @Override
  public void cancel() {
    isCancelled = true;
    loop.execute(this::advance);
  }

  private void advance() {
    if (isStepRunning || hasReported) {
      return;
    }
    if (isComplete || isCancelled || failure != null || conflict != null) {
      // An outage may delay the uploads, and must not keep the buffers of the inputs meanwhile.
      closeCompactor();
      if (uploadCount == 0) {
        hasReported = true;
        callback.accept(createResult());
      }
    } else if (!isWaitingForFetch && uploadCount < MAX_UPLOAD_COUNT) {
      isStepRunning = true;
      loop.runInBackground(compactor::writePart, this::handleStep);
    }
  }

  private void handleStep(Step step) {
    isStepRunning = false;
    switch (step) {
      case DONE -> uploadPart(compactor.takePart());
      case YIELD -> {}
      case MISS -> {
        isWaitingForFetch = true;
        session.whenFetched(() -> loop.execute(this::handleFetch));
      }
      case FAILED -> failure = session.getFailure();
    }
    advance();
  }

  private void handleFetch() {
    isWaitingForFetch = false;
    advance();
  }

  private void uploadPart(@Nullable RunPart part) {
    if (part == null) {
      isComplete = true;
      return;
    }
    uploadCount++;
    bucket.write(
        part.key(),
        null,
        part.body(),
        outcome -> {
          uploadCount--;
          part.reservation().release();
          if (outcome instanceof ConditionalWriter.Superseded) {
            conflict = new Conflicted(part.key());
          }
          advance();
        });
  }

  private void closeCompactor() {
    if (!isClosed) {
      isClosed = true;
      compactor.close();
      session.close();
    }
  }

  private Result createResult() {
    if (conflict != null) {
      return conflict;
    }
    RunProgress progress = compactor.getProgress();
    return isComplete ? new Completed(progress.findRun()) : new Suspended(progress, failure);
  }
}
