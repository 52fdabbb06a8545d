package dev.tenure.core.session.output;

import dev.tenure.core.session.endpoint.EncodedFrame;

/**
 * The sending half of a client's WebSocket. No method calls back into the core, and calls after the
 * socket has closed are ignored.
 *
 * <p>Thread: the socket's shard.
 */
public interface OutputSocket {
  /** What one {@link #writeChunk} sends at most, without headers. */
  int CHUNK_BYTES = 64 << 10;

  /** Queues a frame or a plain message, which other sockets may share. */
  void queueFrame(EncodedFrame frame);

  /** Returns about the size of what is queued, and 0 only if nothing is. */
  int getQueuedBytes();

  /** Whether the previous chunk has left. The socket reports when this becomes true again. */
  boolean isWritable();

  /** Sends the start of the queue with one system call, and returns the number of bytes. */
  int writeChunk();
}
