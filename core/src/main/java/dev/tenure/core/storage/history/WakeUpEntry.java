package dev.tenure.core.storage.history;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.RandomIds;
import dev.tenure.wire.ByteWriter;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A request to activate an object at a time. Its key is {@code wakeups/TIME/OBJECT_KEY-RANDOM}, so
 * a listing is in time order. It holds no name, so that it reveals nothing about an object that is
 * deleted later.
 */
public record WakeUpEntry(ObjectKey objectKey, long timeMillis) {
  public static final String PREFIX = "wakeups/";

  /** The time of work that is due by every node's clock, whatever the clock of its writer says. */
  public static final long AT_ONCE = 0;

  /** The largest time that the 15 digits of a key hold. */
  public static final long MAX_TIME_MILLIS = 999_999_999_999_999L;

  private static final Pattern KEY_PATTERN =
      Pattern.compile("wakeups/([0-9]{15})/([0-9a-f]{32})-.+");
  private static final String DELETION_INFIX = "-delete-";
  private static final Pattern DELETION_PATTERN =
      Pattern.compile(DELETION_INFIX + "([0-9]{1,18})$");
  private static final String EPOCH_INFIX = "-epoch-";
  private static final Pattern EPOCH_PATTERN =
      Pattern.compile(EPOCH_INFIX + "([0-9]{1,18})" + DELETION_INFIX);
  private static final Envelope ENVELOPE = new Envelope("wake-up entry", "TNWU", 0);

  /** Returns empty for a key that Tenure did not write. */
  public static Optional<WakeUpEntry> parseKey(String key) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    return matcher.matches()
        ? Optional.of(
            new WakeUpEntry(ObjectKey.parse(matcher.group(2)), Long.parseLong(matcher.group(1))))
        : Optional.empty();
  }

  /** Returns the revision of {@link #writeDeletion}, or empty for any other key. */
  public static OptionalLong parseDeletedRevision(String key) {
    Matcher matcher = DELETION_PATTERN.matcher(key);
    return matcher.find()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /** Returns the epoch of {@link #writeDeletion}, or {@link Long#MAX_VALUE} if the key has none. */
  public static long parseMaxDeletedEpoch(String key) {
    Matcher matcher = EPOCH_PATTERN.matcher(key);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : Long.MAX_VALUE;
  }

  /** Stores the entry under a new key. */
  public void write(BucketClient bucket, RandomGenerator random, Runnable onDone) {
    write(bucket, RandomIds.createId(random).toString(), onDone);
  }

  /** Stores a request to finish the deletion whose tombstone replaces {@code head}. */
  public void writeDeletion(
      BucketClient bucket, RandomGenerator random, Head head, Runnable onDone) {
    write(
        bucket,
        RandomIds.createId(random) + EPOCH_INFIX + head.epoch() + DELETION_INFIX + head.revision(),
        onDone);
  }

  private void write(BucketClient bucket, String suffix, Runnable onDone) {
    String key =
        String.format(
            Locale.ROOT,
            "%s%015d/%s-%s",
            PREFIX,
            Math.clamp(timeMillis, 0, MAX_TIME_MILLIS),
            objectKey,
            suffix);
    new ConditionalWriter(bucket)
        .createOrRepair(key, ENVELOPE.wrap(new ByteWriter()), _ -> onDone.run());
  }
}
