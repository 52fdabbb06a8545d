package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.wire.MalformedDataException;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Makes erasures keep the histories that one backup or export reads (R20), and renews itself until
 * it is released.
 *
 * <p>Invariant: one request creates the key, and no other can. If the key exists, it has therefore
 * existed ever since, whatever the clocks say.
 *
 * <p>Thread: the event loop.
 */
public final class CutHold {
  private static final long RENEWAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long FIRST_RENEWAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long RENEWAL_RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(50).toNanos();

  /** The attempts span about 10 s. */
  private static final int MAX_ATTEMPT_COUNT = 20;

  /**
   * @param nonce changes the ETag, by which {@link HoldSweeper} sees a renewal
   * @param ageNanos the key had existed for at least this long when this body was sent
   */
  record Body(UUID nonce, long ageNanos) {}

  private final HistoryStore store;
  private final ConditionalWriter writer;
  private final long firstEpoch;
  private final UUID id;
  private final TaskLimiter renewals = new TaskLimiter(1);
  private Cancellable timer = Cancellable.NONE;
  private long creationNanos;
  private boolean isReleased;

  private CutHold(HistoryStore store, long firstEpoch) {
    this.store = store;
    this.writer = new ConditionalWriter(store.getBucket());
    this.firstEpoch = firstEpoch;
    this.id = RandomIds.createId(store.getRandom());
  }

  /** Creates a hold in the cluster with {@code firstEpoch}, unless the bucket accepts no write. */
  public static void acquire(
      HistoryStore store, long firstEpoch, Consumer<Optional<CutHold>> callback) {
    new CutHold(store, firstEpoch).createKey(1, callback);
  }

  /** Reports whether every erasure since the creation of the hold has seen it. */
  public void checkIntact(Consumer<Boolean> callback) {
    store.getBucket().get(getKey(), found -> callback.accept(found.isPresent()));
  }

  /** Reports whether the request at {@code position} is one of the {@link LateRequests}. */
  public void checkLateRequest(ObjectKey objectKey, Position position, Consumer<Boolean> callback) {
    store
        .getBucket()
        .get(
            HoldKeys.getRequestKey(id, objectKey, position),
            found -> callback.accept(found.isPresent()));
  }

  /** Reports how long a hold has existed at least. That is 0 if it is missing or unreadable. */
  static void readAgeNanos(HistoryStore store, UUID holdId, Consumer<Long> callback) {
    String key = HoldKeys.getHoldKey(holdId);
    store
        .getBucket()
        .get(
            key,
            found ->
                callback.accept(
                    found.map(stored -> decodeAgeNanos(key, stored.body())).orElse(0L)));
  }

  /** The hold of a command of release 0.3.0 has no age. */
  private static long decodeAgeNanos(String key, byte[] body) {
    try {
      return Json.decode(key, body, Body.class).ageNanos();
    } catch (MalformedDataException _) {
      return 0;
    }
  }

  /** Ends the hold. If the bucket fails, the hold expires instead. */
  public void release(Runnable onDone) {
    isReleased = true;
    timer.cancel();
    // Some stores create a missing key on If-Match.
    renewals.submit(
        onEnded ->
            writer.deleteOnce(
                getKey(),
                () -> {
                  onEnded.run();
                  onDone.run();
                }));
  }

  /**
   * Reads the head that an erasure has stored for this hold. One that {@code current} does not show
   * yet has an owner or a wake-up entry.
   */
  void findHeldHead(
      ObjectKey objectKey, Head current, Consumer<HistoryResult<Optional<Head>>> callback) {
    if (current.isTombstone()
        || current.owner() != null
        || current.claim().indexedWakeUpMillis() != Long.MAX_VALUE
        || current.erasureLimit().deletedEpoch() >= firstEpoch
        || current.manifest().getStart().sequence() > 0) {
      new HeldHeads(store).readHead(id, objectKey, callback);
    } else {
      callback.accept(new Success<>(Optional.empty()));
    }
  }

  /** A failed request may be applied later, so each attempt has an id of its own. */
  private void createKey(int attemptNumber, Consumer<Optional<CutHold>> callback) {
    writer.writeOnce(
        getKey(),
        null,
        createBody(0),
        result -> {
          if (result instanceof Bucket.Stored) {
            creationNanos = store.getScheduler().getMonotonicNanos();
            scheduleRenewal(RENEWAL_NANOS);
            callback.accept(Optional.of(this));
            return;
          }
          release(() -> {});
          if (attemptNumber == MAX_ATTEMPT_COUNT
              || (result instanceof Bucket.Failure failure && failure.isAccessDenied())) {
            callback.accept(Optional.empty());
          } else {
            store
                .getScheduler()
                .schedule(
                    attemptNumber * RETRY_NANOS,
                    () -> new CutHold(store, firstEpoch).createKey(attemptNumber + 1, callback));
          }
        });
  }

  /** The first renewals double the age, which owners need for {@link LateRequests}. */
  private void scheduleRenewal(long maxDelayNanos) {
    long delayNanos = Math.clamp(getAgeNanos(), FIRST_RENEWAL_NANOS, maxDelayNanos);
    timer = store.getScheduler().schedule(delayNanos, this::renewKey);
  }

  private long getAgeNanos() {
    return store.getScheduler().getMonotonicNanos() - creationNanos;
  }

  private void renewKey() {
    scheduleRenewal(RENEWAL_NANOS);
    store
        .getBucket()
        .get(
            getKey(),
            found ->
                found
                    .filter(_ -> !isReleased)
                    .map(Bucket.Found::etag)
                    .ifPresent(this::writeRenewal));
  }

  private void writeRenewal(String etag) {
    renewals.submit(
        onEnded ->
            writer.writeOnce(
                getKey(),
                etag,
                createBody(getAgeNanos()),
                result -> {
                  if (!(result instanceof Bucket.Stored) && !isReleased) {
                    timer.cancel();
                    scheduleRenewal(RENEWAL_RETRY_NANOS);
                  }
                  onEnded.run();
                }));
  }

  private byte[] createBody(long ageNanos) {
    return Json.encode(new Body(RandomIds.createId(store.getRandom()), ageNanos));
  }

  private String getKey() {
    return HoldKeys.getHoldKey(id);
  }
}
