package dev.tenure.core.object.activation;

import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.SnapshotDecoder;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ByteReader;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An offer that this node has accepted, with the copy of the object's state. The copy may include
 * uncommitted writes, so a load uses it only if the head contains its position.
 *
 * <p>Invariant (R19): this incarnation has neither claimed nor started the object since it accepted
 * the offer, because an activation takes the offer before it does either.
 *
 * <p>Thread: the shard.
 */
public final class IncomingMove {
  static final long NOT_PREPARED = Long.MAX_VALUE;

  private final long offerId;
  private final LoadMemory memory;
  private final HistoryStore store;

  /** Parts are decoded off the loop in the order of their arrival, and then rolled forward. */
  private final TaskLimiter queue = new TaskLimiter(1);

  /** Null while a part is being decoded, after one has failed, and once the state is loaded. */
  private @Nullable SnapshotDecoder decoder = new SnapshotDecoder();

  private @Nullable StateSnapshot state;
  private Pending<Optional<Bucket.Found>> witness = new Pending<>();
  private long senderEpoch = NOT_PREPARED;

  public IncomingMove(long offerId, LoadMemory memory, HistoryStore store) {
    this.offerId = offerId;
    this.memory = memory;
    this.store = store;
  }

  public long getOfferId() {
    return offerId;
  }

  LoadMemory getMemory() {
    return memory;
  }

  /** Returns the state at the head of the last {@link #prepare}, or null unless that succeeded. */
  @Nullable StateSnapshot findPreparedState() {
    return isPrepared() ? state : null;
  }

  /** Returns the read that the last {@link #prepare} has made, so that no client waits for it. */
  Pending<Optional<Bucket.Found>> getWitness() {
    return witness;
  }

  /**
   * Returns the epoch of the prepared head, or {@link #NOT_PREPARED}. A head of a later epoch that
   * names this incarnation was written after the offer was accepted, so no handler has run in it.
   */
  long getSenderEpoch() {
    return senderEpoch;
  }

  public boolean isPrepared() {
    return senderEpoch != NOT_PREPARED;
  }

  public void addPart(byte[] encoded, Consumer<Boolean> callback) {
    queue.submit(onEnded -> decodePart(encoded, callback.andThen(_ -> onEnded.run())));
  }

  /**
   * Loads the state at {@code head}, which the sender wrote after the offer was accepted. Without a
   * complete copy, it loads an image or reads the bucket.
   */
  public void prepare(
      Ownership<?> ownership, ObjectKey key, Head head, Consumer<Boolean> onPrepared) {
    HostContext<?> host = ownership.getHost();
    witness = new HeadCommitter(host.urgentStore(), key).prefetchWitness(null);
    Consumer<Boolean> callback = isLoaded -> witness.await(_ -> onPrepared.accept(isLoaded));
    queue.submit(
        onEnded -> {
          StateSnapshot base =
              decoder != null && decoder.isComplete() ? decoder.getSnapshot() : state;
          decoder = null;
          senderEpoch = NOT_PREPARED;
          ownership
              .getLoader()
              .loadState(
                  new History(key, head.manifest()),
                  base,
                  memory,
                  result -> {
                    if (result instanceof HistoryResult.Success<ObjectState>(ObjectState loaded)) {
                      state = loaded.snapshot();
                      senderEpoch = head.epoch();
                    }
                    callback.accept(isPrepared());
                    onEnded.run();
                  });
        });
  }

  private void decodePart(byte[] encoded, Consumer<Boolean> callback) {
    SnapshotDecoder borrowed = decoder;
    if (borrowed == null) {
      callback.accept(false);
      return;
    }
    decoder = null;
    store.compute(
        () -> {
          borrowed.addPart(new ByteReader(encoded));
          return borrowed;
        },
        result -> {
          decoder = result instanceof HistoryResult.Success ? borrowed : null;
          callback.accept(decoder != null);
        });
  }
}
