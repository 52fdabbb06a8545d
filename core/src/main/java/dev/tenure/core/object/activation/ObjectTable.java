package dev.tenure.core.object.activation;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.InvariantViolationException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The claimed objects of one incarnation, by id and in an array that is copied without touching
 * them.
 *
 * <p>Invariant: {@code indexes} maps each object's id to its index in {@code objects}. Thread: the
 * shard.
 */
final class ObjectTable<R extends ResidentObject> {
  private final Map<ObjectId, Integer> indexes = new HashMap<>();
  private final List<ClaimedObject<R>> objects = new ArrayList<>();

  @Nullable ClaimedObject<R> findObject(ObjectId objectId) {
    Integer index = indexes.get(objectId);
    return index == null ? null : objects.get(index);
  }

  int getCount() {
    return objects.size();
  }

  List<ClaimedObject<R>> copyObjects() {
    return new ArrayList<>(objects);
  }

  void add(ClaimedObject<R> object) {
    if (indexes.putIfAbsent(object.getId(), objects.size()) != null) {
      throw new InvariantViolationException("object is claimed twice: id=" + object.getId());
    }
    objects.add(object);
  }

  /** Does nothing if {@code object} has been removed already. */
  void remove(ClaimedObject<R> object) {
    if (!object.equals(findObject(object.getId()))) {
      return;
    }
    int index = Objects.requireNonNull(indexes.remove(object.getId()));
    ClaimedObject<R> last = objects.removeLast();
    if (index < objects.size()) {
      objects.set(index, last);
      indexes.put(last.getId(), index);
    }
  }
}
