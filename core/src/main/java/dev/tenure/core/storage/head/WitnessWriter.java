package dev.tenure.core.storage.head;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The CAS of a witness, which merges it with the stored one, so that a witness only rises. Each
 * callback gets false if the stored one refuses the write, or has a later epoch.
 *
 * <p>Thread: the event loop.
 */
record WitnessWriter(BucketClient bucket, ObjectKey objectKey) {
  void raiseWitness(
      HeadWitness witness, Predicate<HeadWitness> isRefusing, Consumer<Boolean> callback) {
    readVersion().await(found -> writeWitness(witness, found, isRefusing, callback));
  }

  /**
   * Stores the witness of {@code head}, unless the stored one is ahead of that head.
   *
   * @param previousEpoch no epoch above it is known to precede {@code head}. A witness of one may
   *     be from a claim of an earlier head that the bucket has put back, and refuses {@code head}
   *     too.
   * @param version an earlier read of the witness, which may be stale
   */
  void confirmHead(
      Head head,
      long previousEpoch,
      Pending<Optional<Bucket.Found>> version,
      Consumer<Boolean> callback) {
    Predicate<HeadWitness> isRefusing =
        stored ->
            stored.isAheadOf(head) || (stored.lacksEpochOf(head) && stored.epoch() > previousEpoch);
    version.await(found -> writeWitness(HeadWitness.of(head), found, isRefusing, callback));
  }

  Pending<Optional<Bucket.Found>> readVersion() {
    var version = new Pending<Optional<Bucket.Found>>();
    bucket.get(HistoryKeys.getWitnessKey(objectKey), version::complete);
    return version;
  }

  void writeWitness(
      HeadWitness witness,
      Optional<Bucket.Found> expected,
      Predicate<HeadWitness> isRefusing,
      Consumer<Boolean> callback) {
    HeadWitness stored = HeadWitness.decode(expected);
    if (isRefusing.test(stored)) {
      callback.accept(false);
      return;
    }
    HeadWitness merged = witness.mergeWith(stored);
    boolean isLatestEpoch = stored.epoch() <= witness.epoch();
    if (merged.equals(stored)) {
      callback.accept(isLatestEpoch);
      return;
    }
    new ConditionalWriter(bucket)
        .writeOrRecreate(
            HistoryKeys.getWitnessKey(objectKey),
            expected.map(Bucket.Found::etag).orElse(null),
            merged.encode(),
            () -> {},
            outcome -> {
              if (outcome instanceof ConditionalWriter.Superseded(Bucket.Found current)) {
                writeWitness(witness, Optional.of(current), isRefusing, callback);
              } else {
                callback.accept(isLatestEpoch);
              }
            });
  }
}
