package dev.tenure.node.heap;

import java.util.Map;

/**
 * Sizes Netty's pool of direct buffers. By default it keeps up to 8 MiB for each size class and
 * thread after they are freed, which came to 100 MiB of a container of 1 GiB. See
 * journal/decisions/memory-by-construction.md.
 */
public final class DirectBufferPool {
  /** The heap of a container of about 2 GiB. A larger one has room for the default. */
  private static final long MAX_SMALL_HEAP_BYTES = 1280L << 20;

  /** Large buffers are not pooled, and small ones keep their thread's cache for the write path. */
  private static final Map<String, String> SMALL_POOL_SETTINGS =
      Map.of(
          "lowMemory", "true",
          "disableThreadLocalMagazinesOnLowMemory", "false",
          "threadLocalChunkCacheMaxBytes", Integer.toString(512 << 10),
          "threadLocalChunkCacheMinBytes", Integer.toString(128 << 10),
          "chunkReuseQueueCapacity", "2");

  private DirectBufferPool() {}

  /** It precedes the first use of Netty, and keeps what the operator has set. */
  public static void fitToHeap() {
    if (Runtime.getRuntime().maxMemory() <= MAX_SMALL_HEAP_BYTES) {
      SMALL_POOL_SETTINGS.forEach(
          (name, value) -> System.getProperties().putIfAbsent("io.netty.allocator." + name, value));
    }
  }
}
