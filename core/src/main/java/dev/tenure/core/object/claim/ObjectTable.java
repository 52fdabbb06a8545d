package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.InvariantViolationException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Values by object id, in a list that can be iterated while it changes, without a copy.
 *
 * <p>Invariant: a removed node keeps its link to the older nodes, so an iterator that is at it
 * continues. Thread: the shard.
 */
final class ObjectTable<V> {
  private static final class Node<V> {
    final V value;
    @Nullable Node<V> newer;
    @Nullable Node<V> older;

    Node(V value) {
      this.value = value;
    }
  }

  private final Map<ObjectId, Node<V>> nodes = new HashMap<>();
  private @Nullable Node<V> newest;

  @Nullable V findValue(ObjectId objectId) {
    Node<V> node = nodes.get(objectId);
    return node == null ? null : node.value;
  }

  int getCount() {
    return nodes.size();
  }

  /**
   * Returns each value that the table has now and keeps, once. It may also return one that is
   * removed meanwhile.
   */
  Iterator<V> iterateValues() {
    return new Iterator<>() {
      private @Nullable Node<V> nextNode = newest;

      @Override
      public boolean hasNext() {
        return nextNode != null;
      }

      @Override
      public V next() {
        Node<V> node = nextNode;
        if (node == null) {
          throw new NoSuchElementException();
        }
        nextNode = node.older;
        return node.value;
      }
    };
  }

  void add(ObjectId objectId, V value) {
    var node = new Node<>(value);
    if (nodes.putIfAbsent(objectId, node) != null) {
      throw new InvariantViolationException("object is claimed twice: id=" + objectId);
    }
    node.older = newest;
    if (newest != null) {
      newest.newer = node;
    }
    newest = node;
  }

  /** Does nothing if {@code objectId} has been removed already. */
  void remove(ObjectId objectId) {
    Node<V> node = nodes.remove(objectId);
    if (node == null) {
      return;
    }
    if (node.older != null) {
      node.older.newer = node.newer;
    }
    if (node.newer == null) {
      newest = node.older;
    } else {
      node.newer.older = node.older;
    }
  }
}
