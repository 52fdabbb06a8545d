package dev.tenure.core.cluster.membership;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.MalformedDataException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation's statement in the bucket of whether it may own objects. A node that cannot reach
 * it reads this before it opens a name without a witness (R18).
 *
 * <p>Invariant: the key precedes the member key, and changes only from withheld to granted. No
 * object is accepted before the grant is stored. Thread: the log's loop, except for {@link #read}.
 */
public final class OwnershipPermit {
  static final String PREFIX = "permits/";

  public enum State {
    /** The incarnation has been withdrawn since its start. */
    WITHHELD,
    GRANTED,
    /** The incarnation is drained, the bucket has lost the key, or its release stored none. */
    ABSENT
  }

  private record Body(boolean mayOwnObjects) {}

  private final BucketClient bucket;
  private final String key;
  private @Nullable String etag;
  private boolean isWriting;
  private boolean isGranted;

  public OwnershipPermit(BucketClient bucket, IncarnationId incarnation) {
    this.bucket = bucket;
    this.key = getKey(incarnation);
  }

  public static String getKey(IncarnationId incarnation) {
    return PREFIX + incarnation;
  }

  public static void read(
      BucketClient bucket, IncarnationId incarnation, Consumer<State> callback) {
    String key = getKey(incarnation);
    bucket.get(
        key,
        found ->
            callback.accept(found.map(value -> decode(key, value.body())).orElse(State.ABSENT)));
  }

  public boolean isGranted() {
    return isGranted;
  }

  /** Does nothing during another write, or after the grant. */
  public void write(boolean mayOwnObjects, Runnable onStored) {
    if (isWriting || isGranted) {
      return;
    }
    isWriting = true;
    new ConditionalWriter(bucket)
        .writeOrRecreate(
            key,
            etag,
            Json.encode(new Body(mayOwnObjects)),
            () -> {},
            outcome -> {
              isWriting = false;
              switch (outcome) {
                case ConditionalWriter.Applied(String appliedEtag) -> {
                  etag = appliedEtag;
                  isGranted = mayOwnObjects;
                  onStored.run();
                }
                case ConditionalWriter.Superseded(Bucket.Found current) -> {
                  etag = current.etag();
                  write(mayOwnObjects, onStored);
                }
              }
            });
  }

  /** A damaged {@code body} counts as granted. */
  public static State decode(String key, byte[] body) {
    try {
      return Json.decode(key, body, Body.class).mayOwnObjects() ? State.GRANTED : State.WITHHELD;
    } catch (MalformedDataException _) {
      return State.GRANTED;
    }
  }
}
