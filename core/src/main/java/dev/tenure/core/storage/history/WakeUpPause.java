package dev.tenure.core.storage.history;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Asks the nodes to postpone an object's {@link WakeUpEntry}s, whose claims would starve a command
 * that replaces its head. Its key sorts before all entries, so a scan reads it without a request.
 * Safety does not depend on it.
 */
public record WakeUpPause(ObjectKey objectKey) {
  private static final String PREFIX = WakeUpEntry.PREFIX + "-paused/";
  private static final Pattern KEY_PATTERN = Pattern.compile(PREFIX + "([0-9a-f]{32})-.+");

  record Body(UUID id) {}

  public static Optional<WakeUpPause> parseKey(String key) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    return matcher.matches()
        ? Optional.of(new WakeUpPause(ObjectKey.parse(matcher.group(1))))
        : Optional.empty();
  }

  /** A new {@code id} starts the nodes' timeout again. */
  public void storeKey(BucketClient bucket, UUID id, Runnable onDone) {
    new ConditionalWriter(bucket)
        .createOrRepair(getKeyPrefix() + id, Json.encode(new Body(id)), _ -> onDone.run());
  }

  public void deleteKey(BucketClient bucket, UUID id, Runnable onDone) {
    bucket.delete(getKeyPrefix() + id, onDone);
  }

  /** Also deletes the keys of interrupted commands. */
  public void deleteKeys(BucketClient bucket, Runnable onDone) {
    bucket.listAll(
        getKeyPrefix(),
        entries ->
            Countdown.runAll(
                entries.stream().map(Bucket.Entry::key).toList(), bucket::delete, onDone));
  }

  private String getKeyPrefix() {
    return PREFIX + objectKey + "-";
  }
}
