package dev.tenure.simulation.port;

import dev.tenure.core.port.Bucket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The content of the bucket, with the semantics of S3 and no faults. */
public final class BucketStore {
  /** Sees every change just after it is applied. */
  public interface Observer {
    /** {@code previousBody} is null for a new key, and {@code body} is null for a deletion. */
    void handleChange(String key, byte @Nullable [] previousBody, byte @Nullable [] body);
  }

  private record StoredObject(byte[] body, String etag, long modifiedMillis) {}

  private final World world;
  private final TreeMap<String, StoredObject> objects = new TreeMap<>();
  private final Set<String> deletedKeys = new HashSet<>();
  private final List<Observer> observers = new ArrayList<>();
  private final BucketUsage usage = new BucketUsage();
  private @Nullable BucketCapacity capacity;
  private int byteScale = 1;

  public BucketStore(World world) {
    this.world = world;
  }

  public BucketUsage getUsage() {
    return usage;
  }

  /** Limits the throughput of all clients together. Null, the default, is no limit. */
  public void setCapacity(@Nullable BucketCapacity newCapacity) {
    capacity = newCapacity;
  }

  /** Declares that one byte of a body stands for {@code scale} bytes. */
  public void setByteScale(int scale) {
    byteScale = scale;
  }

  int getByteScale() {
    return byteScale;
  }

  @Nullable BucketCapacity getCapacity() {
    return capacity;
  }

  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  public byte @Nullable [] findBody(String key) {
    StoredObject object = objects.get(key);
    return object == null ? null : object.body();
  }

  public byte[] getBody(String key) {
    return Objects.requireNonNull(findBody(key), key);
  }

  public String getEtag(String key) {
    return Objects.requireNonNull(objects.get(key), key).etag();
  }

  /** Whether {@code key} has ever been deleted. */
  public boolean wasDeleted(String key) {
    return deletedKeys.contains(key);
  }

  public List<String> listKeys(String prefix) {
    return List.copyOf(objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
  }

  Bucket.GetResult get(String key) {
    StoredObject object = objects.get(key);
    if (object == null) {
      return new Bucket.Absent();
    }
    return new Bucket.Found(object.body().clone(), object.etag());
  }

  public Bucket.PutResult put(String key, @Nullable String expectedEtag, byte[] body) {
    StoredObject current = objects.get(key);
    if (!Objects.equals(expectedEtag, current == null ? null : current.etag())) {
      return new Bucket.Rejected(current == null ? 404 : 412);
    }
    var stored = new StoredObject(body, computeEtag(body), world.getWallMillis());
    objects.put(key, stored);
    world.addToDigest(body);
    observers.forEach(
        each -> each.handleChange(key, current == null ? null : current.body(), body));
    return new Bucket.Stored(stored.etag());
  }

  /** Flips a bit in the body of {@code key}. The observers are not told. */
  public void corruptBody(String key) {
    byte[] body = getBody(key).clone();
    body[body.length / 2] ^= 1;
    objects.put(key, new StoredObject(body, computeEtag(body), world.getWallMillis()));
  }

  /** Gives {@code key} another ETag, as a store with encryption does when it is written again. */
  public void replaceEtag(String key) {
    objects.put(key, new StoredObject(getBody(key), getEtag(key) + "-2", world.getWallMillis()));
  }

  /** Returns the bodies of the keys with {@code prefix}. */
  public Map<String, byte[]> copyKeys(String prefix) {
    var bodies = new TreeMap<String, byte[]>();
    listKeys(prefix).forEach(key -> bodies.put(key, getBody(key)));
    return bodies;
  }

  /**
   * Replaces all keys with {@code prefix} by {@code bodies}, as a deletion or a rollback from
   * outside the cluster does. The observers are not told.
   */
  public void replaceKeys(String prefix, Map<String, byte[]> bodies) {
    listKeys(prefix).forEach(objects::remove);
    bodies.forEach(
        (key, body) ->
            objects.put(key, new StoredObject(body, computeEtag(body), world.getWallMillis())));
  }

  Bucket.Page list(String prefix, String startAfter, int maxPageSize) {
    boolean startsAtPrefix = startAfter.compareTo(prefix) < 0;
    var entries = new ArrayList<Bucket.Entry>();
    for (var entry :
        objects.tailMap(startsAtPrefix ? prefix : startAfter, startsAtPrefix).entrySet()) {
      if (!entry.getKey().startsWith(prefix)) {
        break;
      } else if (entries.size() == maxPageSize) {
        return new Bucket.Page(entries, true);
      }
      StoredObject object = entry.getValue();
      entries.add(
          new Bucket.Entry(
              entry.getKey(), object.body().length, object.modifiedMillis(), object.etag()));
    }
    return new Bucket.Page(entries, false);
  }

  public Bucket.Deleted delete(String key) {
    StoredObject removed = objects.remove(key);
    deletedKeys.add(key);
    if (removed != null) {
      observers.forEach(observer -> observer.handleChange(key, removed.body(), null));
    }
    return new Bucket.Deleted();
  }

  /** As in S3, equal bodies have equal ETags. This is 64-bit FNV-1a. */
  private static String computeEtag(byte[] body) {
    long hash = 0xcbf29ce484222325L;
    for (byte value : body) {
      hash = (hash ^ (value & 0xff)) * 0x100000001b3L;
    }
    return Long.toHexString(hash);
  }
}
