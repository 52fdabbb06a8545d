package dev.tenure.api;

import java.util.OptionalLong;

/** The body of an HTTP request, of any size. Its client sends only as fast as it is read. */
public interface RequestBody {
  /** Returns the size that the client has declared, if it has. */
  OptionalLong getLength();

  /**
   * Returns the next 1 byte to 4 MiB, or an empty array at the end of the body. One read may be in
   * progress at a time. It fails if the body is incomplete, or the response is complete.
   */
  Pending<byte[]> readChunk();
}
