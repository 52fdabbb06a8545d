package dev.tenure.emulator.s3;

import java.io.Closeable;
import java.io.IOException;

/** What answers a request once the faults have let it through. Any thread may call, and block. */
public interface Backend extends Closeable {
  S3Response execute(S3Request request, Deviations deviations)
      throws IOException, InterruptedException;

  /** Returns false if only {@link Deviations#NONE} can be honored. */
  boolean supportsDeviations();
}
