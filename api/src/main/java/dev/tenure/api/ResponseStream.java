package dev.tenure.api;

/**
 * The body of an HTTP response, which any later handler of the same instance may continue. Each
 * call belongs to the current transaction, and has no effect on a stream that has ended.
 *
 * <p>A failover, a move and the discarding of the instance end it with an error, which no client
 * takes for a complete response. Until it ends, its object stays in memory.
 */
public interface ResponseStream {
  /**
   * Appends up to 4 MiB, without waiting. A client that is 16 MiB behind is disconnected, so a
   * large body needs {@link #awaitCapacity}.
   */
  void write(byte[] bytes);

  /**
   * Completes when the client has taken enough of the earlier writes, with the number of bytes that
   * can be written without a queue. It fails when the stream has ended.
   */
  Pending<Integer> awaitCapacity();

  /** Completes the response. */
  void end();

  /** Ends the response with an error. */
  void abort();

  /** Returns false once the client has left, or the stream's end has been committed. */
  boolean isOpen();
}
