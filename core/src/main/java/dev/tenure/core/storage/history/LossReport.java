package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.MalformedDataException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * States that a write is missing which no deletion or declared loss explains (P4, R18). Nothing
 * proves that a client's position existed, so clients' reports occupy a fixed number of create-only
 * slots, of which each object may use a few. A node's report has a key of its own.
 *
 * @param objectKey the object's hash, so that a report reveals nothing about a deleted object
 * @param position the position that a client presented. A loss that a node found has sequence 0,
 *     and the epoch of the lost writes, or an upper bound, or 0 if that is unknown.
 */
public record LossReport(
    String objectKey, Position position, Position survivingPosition, long timeMillis) {
  public static final String PREFIX = LossRecord.PREFIX + "reported/";
  public static final int SLOT_COUNT = 1024;
  public static final int MAX_SLOTS_PER_OBJECT = 4;

  private static final Pattern NODE_KEY = Pattern.compile(PREFIX + "([0-9a-f]{32})-[0-9]+[.]json");

  public static LossReport decode(String key, byte[] stored) {
    return Json.decode(key, stored, LossReport.class);
  }

  public static String getNodeKey(String objectKey, long epoch) {
    return PREFIX + objectKey + "-" + epoch + ".json";
  }

  /** Returns the object of a node's report; empty for any other key. */
  public static Optional<ObjectKey> parseNodeKey(String key) {
    Matcher matcher = NODE_KEY.matcher(key);
    return matcher.matches() ? Optional.of(ObjectKey.parse(matcher.group(1))) : Optional.empty();
  }

  public boolean isFoundByNode() {
    return position.sequence() == 0;
  }

  /**
   * Stores the report, unless its object and epoch have one, or it is a client's and has no slot.
   */
  public void store(BucketClient bucket, Runnable onDone) {
    var writer = new ConditionalWriter(bucket);
    String nodeKey = getNodeKey(objectKey, position.epoch());
    if (isFoundByNode()) {
      writer.createOrRepair(nodeKey, Json.encode(this), _ -> onDone.run());
    } else {
      bucket.get(
          nodeKey,
          found -> {
            if (found.filter(stored -> isSameLoss(nodeKey, stored.body())).isPresent()) {
              onDone.run();
            } else {
              storeInSlot(writer, 0, onDone);
            }
          });
    }
  }

  private void storeInSlot(ConditionalWriter writer, int probeCount, Runnable onDone) {
    int slot = Math.floorMod(ObjectKey.parse(objectKey).low() + probeCount, SLOT_COUNT);
    String key = String.format(Locale.ROOT, "%s%04d.json", PREFIX, slot);
    writer.write(
        key,
        null,
        Json.encode(this),
        outcome -> {
          if (outcome instanceof ConditionalWriter.Superseded(Bucket.Found found)
              && probeCount + 1 < MAX_SLOTS_PER_OBJECT
              && !isSameLoss(key, found.body())) {
            storeInSlot(writer, probeCount + 1, onDone);
          } else {
            onDone.run();
          }
        });
  }

  private boolean isSameLoss(String key, byte[] stored) {
    try {
      LossReport other = decode(key, stored);
      return other.objectKey.equals(objectKey) && other.position.epoch() == position.epoch();
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
