/** The listeners of this process's clients, by the key of the node that holds their socket. */
const listenersByNode = new Map<string, Set<() => void>>();
const lastFailoverMillis = new Map<string, number>();
const FAILOVER_MILLIS = 3000;

/** Calls `listener` when another client has left the node for a new owner, until the result runs. */
export function addFailoverListener(nodeKey: string, listener: () => void): () => void {
  const listeners = listenersByNode.get(nodeKey) ?? new Set();
  listenersByNode.set(nodeKey, listeners.add(listener));
  return () => {
    if (listeners.delete(listener) && listeners.size === 0) {
      listenersByNode.delete(nodeKey);
      lastFailoverMillis.delete(nodeKey);
    }
  };
}

/** Calls the node's listeners, once for all the clients that leave it together. */
export function reportFailover(nodeKey: string): void {
  const listeners = listenersByNode.get(nodeKey);
  if (listeners !== undefined) {
    const elapsedMillis = performance.now() - (lastFailoverMillis.get(nodeKey) ?? -Infinity);
    lastFailoverMillis.set(nodeKey, performance.now());
    if (elapsedMillis > FAILOVER_MILLIS) {
      listeners.forEach((listener) => listener());
    }
  }
}
